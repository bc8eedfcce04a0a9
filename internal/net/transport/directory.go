package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A Directory is what a replica knows about itself and its peers. The Server keeps its slices, so
// the caller must not modify them afterwards.
type Directory struct {
	Self       schema.MemberID
	SigningKey ed25519.PrivateKey
	// Certificate is the replica's DER transport certificate, for TransportKey. Both may be nil,
	// and the certificate may have expired.
	Certificate  []byte
	TransportKey ed25519.PrivateKey
	// Roots holds the DER certificates of the trusted roots. It is empty before the first is published.
	Roots [][]byte
	// MaxCertificateLead is how far the NotBefore of a valid transport certificate may be ahead of the local clock.
	MaxCertificateLead time.Duration
	// Peers may include Self, which is ignored.
	Peers []Peer
}

// A Peer is another replica: a member, or a learner of a pending membership.
type Peer struct {
	ID schema.MemberID
	// DNSName is the name that its transport certificates must hold.
	DNSName string
	// Addresses are tried in order: the committed one first, then hints.
	Addresses  []string
	SigningKey schema.PublicKey
	// TransportKeys holds its logged keys. A key must stay listed for some time after its successor
	// is logged, because removing it closes its connections at once.
	TransportKeys []schema.PublicKey
}

// errUntrustedPeer marks a certificate or key that the directory does not accept.
var errUntrustedPeer = errors.New("peer is not trusted")

// A trustStore is a parsed Directory. It is immutable.
type trustStore struct {
	Directory
	roots *x509.CertPool
	// signingCertificate is self-signed. transportCertificate is nil if there is none, or no root.
	signingCertificate, transportCertificate *tls.Certificate
	// clientConfig is shared by all client connections, each of which keeps a reference to it.
	clientConfig *tls.Config
	// superseded is closed when a newer trustStore is in force.
	superseded chan struct{}
}

func newTrustStore(directory Directory) (*trustStore, error) {
	t := &trustStore{Directory: directory, roots: x509.NewCertPool(), superseded: make(chan struct{})}
	var err error
	t.signingCertificate, err = createSelfSignedCertificate(directory.SigningKey)
	if err != nil {
		return nil, fmt.Errorf("signing key: %w", err)
	}
	t.clientConfig = newTLSConfig(alpnClient, t.signingCertificate, checkOptionalCertificate)
	if len(directory.Roots) == 0 {
		return t, nil
	}
	for _, der := range directory.Roots {
		root, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, fmt.Errorf("root certificate: %w", err)
		}
		t.roots.AddCert(root)
	}
	if len(directory.Certificate) == 0 {
		return t, nil
	}
	leaf, err := x509.ParseCertificate(directory.Certificate)
	if err != nil {
		return nil, fmt.Errorf("transport certificate: %w", err)
	}
	key, err := getCertificateKey(leaf)
	if err != nil || len(directory.TransportKey) != ed25519.PrivateKeySize || key != schema.PublicKeyOf(directory.TransportKey) {
		return nil, errors.New("transport certificate is not for the transport key")
	}
	t.transportCertificate = &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: directory.TransportKey, Leaf: leaf}
	return t, nil
}

// hasValidityStarted reports whether leaf.NotBefore is at most MaxCertificateLead after now.
func (t *trustStore) hasValidityStarted(leaf *x509.Certificate, now time.Time) bool {
	return !now.Add(t.MaxCertificateLead).Before(leaf.NotBefore)
}

// getValidCertificate returns the replica's transport certificate if it is valid at now, or nil.
func (t *trustStore) getValidCertificate(now time.Time) *tls.Certificate {
	if c := t.transportCertificate; c != nil && t.hasValidityStarted(c.Leaf, now) && now.Before(c.Leaf.NotAfter) {
		return c
	}
	return nil
}

// getValidTransportKey returns the key of getValidCertificate, or the zero key.
func (t *trustStore) getValidTransportKey(now time.Time) schema.PublicKey {
	if t.getValidCertificate(now) == nil {
		return schema.PublicKey{}
	}
	return schema.PublicKeyOf(t.TransportKey)
}

// findPeer returns the first peer that matches, or nil.
func (t *trustStore) findPeer(matches func(*Peer) bool) *Peer {
	for i := range t.Peers {
		if peer := &t.Peers[i]; peer.ID != t.Self && matches(peer) {
			return peer
		}
	}
	return nil
}

func (t *trustStore) getPeer(id schema.MemberID) *Peer {
	return t.findPeer(func(peer *Peer) bool { return peer.ID == id })
}

// A peerIdentity is the result of authenticating a peer.
type peerIdentity struct {
	id schema.MemberID
	// key is a signing key on the recovery channel, and otherwise a transport key.
	key      schema.PublicKey
	recovery bool
	// validity is the period in which all certificates of a normal connection are valid.
	notBefore, notAfter time.Time
}

// restrictValidity shortens the identity's validity to that of certificate.
func (p *peerIdentity) restrictValidity(certificate *x509.Certificate) {
	if certificate.NotBefore.After(p.notBefore) {
		p.notBefore = certificate.NotBefore
	}
	if p.notAfter.IsZero() || certificate.NotAfter.Before(p.notAfter) {
		p.notAfter = certificate.NotAfter
	}
}

// authenticatePeer returns the peer to which leaf belongs.
func (t *trustStore) authenticatePeer(leaf *x509.Certificate, recovery bool, now time.Time) (peerIdentity, error) {
	key, err := getCertificateKey(leaf)
	if err != nil {
		return peerIdentity{}, err
	}
	if recovery {
		peer := t.findPeer(func(peer *Peer) bool { return peer.SigningKey == key })
		if peer == nil {
			return peerIdentity{}, fmt.Errorf("%s is not the signing key of a peer", key)
		}
		return peerIdentity{id: peer.ID, key: key, recovery: true}, nil
	}
	peer := t.findPeer(func(peer *Peer) bool {
		return slices.Contains(leaf.DNSNames, peer.DNSName) && slices.Contains(peer.TransportKeys, key)
	})
	if peer == nil {
		return peerIdentity{}, fmt.Errorf("%s is not a logged transport key of a peer named %q", key, leaf.DNSNames)
	}
	if now.Before(leaf.NotBefore) && t.hasValidityStarted(leaf, now) {
		now = leaf.NotBefore
	}
	chains, err := leaf.Verify(x509.VerifyOptions{Roots: t.roots, CurrentTime: now, DNSName: peer.DNSName})
	if err != nil {
		return peerIdentity{}, fmt.Errorf("certificate of %s: %w", peer.DNSName, err)
	}
	identity := peerIdentity{id: peer.ID, key: key}
	for _, certificate := range chains[0] {
		identity.restrictValidity(certificate)
	}
	return identity, nil
}

// checkIdentity returns an error if a connection that was authenticated earlier must now close.
func (t *trustStore) checkIdentity(identity *peerIdentity) error {
	peer := t.getPeer(identity.id)
	switch {
	case peer == nil:
		return fmt.Errorf("member %d is no longer a peer", identity.id)
	case identity.recovery && peer.SigningKey != identity.key:
		return fmt.Errorf("signing key %s of member %d is retired", identity.key, identity.id)
	case !identity.recovery && !slices.Contains(peer.TransportKeys, identity.key):
		return fmt.Errorf("transport key %s of member %d is retired", identity.key, identity.id)
	case !identity.recovery && t.transportCertificate == nil:
		return errNoCertificate
	default:
		return nil
	}
}
