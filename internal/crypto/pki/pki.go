// Package pki encodes the X.509 certificates and revocation lists that the log derives.
//
// Invariant: every to-be-signed structure is a pure function of the genesis, a log entry and its
// index, and its bytes do not depend on the Go version. That is why the package has its own DER
// encoder and its own public key check, and does not use crypto/x509.
package pki

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/schema"
)

// keyIDLength is the length of the root's key identifier, a prefix of a hash of the genesis.
const keyIDLength = 20

// A Profile derives the to-be-signed structures of one cluster. It is safe for concurrent use.
type Profile struct {
	domain string
	keyID  string
	// algorithm is the DER AlgorithmIdentifier of the signature.
	algorithm string
	// issuer and leafExtensions hold DER that is the same in every certificate.
	issuer, leafExtensions string
	// serviceSuffix follows a service in its DNS name, and spiffePrefix precedes it in its SPIFFE ID.
	serviceSuffix, spiffePrefix string
	// isVersion1 is set for a genesis of state version 1, whose profile breaks stock clients in two ways.
	// See journal/certificate-profile.md.
	isVersion1 bool
	// latest caches the result of selectIssuer, whose root is not 0.
	latest *atomic.Pointer[Profile]
	root   schema.Issuer
}

// NewProfile returns the Profile of a valid genesis.
func NewProfile(genesis *schema.Genesis) *Profile {
	hash := genesis.Hash()
	keyID := sha256.Sum256(schema.SignedMessage("key-identifier", hash, nil))
	p := &Profile{isVersion1: genesis.Parameters.StateVersion < 2, latest: new(atomic.Pointer[Profile])}
	p.setDomain(genesis.Domain)
	p.setIssuer("Septet root "+hash.String()[:32], keyID)
	return p
}

// selectIssuer returns the Profile of a root. That of a later root does not depend on the genesis's state
// version, and has a name that follows from its key, since an admin recovery can give two keys one ID.
func (p *Profile) selectIssuer(issuer schema.Issuer) *Profile {
	if issuer.Root == 0 {
		return p
	}
	selected := p.latest.Load()
	if selected == nil || selected.root != issuer {
		keyID := sha256.Sum256(issuer.Key[:])
		selected = &Profile{root: issuer}
		selected.setDomain(p.domain)
		selected.setIssuer(fmt.Sprintf("Septet root %d %x", issuer.Root, keyID[:16]), keyID)
		p.latest.Store(selected)
	}
	return selected
}

func (p *Profile) setIssuer(commonName string, keyID schema.Hash) {
	p.algorithm, p.keyID = algorithmEd25519, string(keyID[:keyIDLength])
	p.issuer = buildConstant(func(b *builder) { b.addName(attribute{oidCommonName, commonName}) })
	p.leafExtensions = buildConstant(p.addLeafExtensions)
}

func (p *Profile) setDomain(domain string) {
	p.domain, p.serviceSuffix, p.spiffePrefix = domain, schema.ServiceDNSName(domain, ""), FormatSPIFFEID(domain, "")
}

// signaturePrefix is the signature algorithm and the header of a BIT STRING of 64 whole bytes.
const signaturePrefix = algorithmEd25519 + "\x03\x41\x00"

// FormatSPIFFEID returns spiffe://<domain>/svc/<service>, or spiffe://<domain>/ns/<namespace>/sa/<label>.
func FormatSPIFFEID(domain, service string) string {
	if label, namespace := schema.SplitService(service); namespace != "" {
		return "spiffe://" + domain + "/ns/" + namespace + "/sa/" + label
	}
	return "spiffe://" + domain + "/svc/" + service
}

// ParseSPIFFEID is the inverse of FormatSPIFFEID. It does not validate the service.
func ParseSPIFFEID(domain, id string) (service string, ok bool) {
	path, ok := strings.CutPrefix(id, "spiffe://"+domain+"/")
	switch segments := strings.Split(path, "/"); {
	case len(segments) == 2:
		service = segments[1]
	case len(segments) == 4:
		service = schema.JoinService(segments[3], segments[1])
	}
	return service, ok && FormatSPIFFEID(domain, service) == id
}

// Assemble returns the DER certificate or CRL made of tbs and its Ed25519 signature.
func Assemble(tbs []byte, signature schema.Signature) []byte {
	b := &builder{output: make([]byte, 0, len(tbs)+96)}
	b.addElement(asn1.SEQUENCE, func() {
		b.output = append(append(append(b.output, tbs...), signaturePrefix...), signature[:]...)
	})
	return b.output
}

// Split is the inverse of Assemble. It does not check the signature, and tbs aliases der.
func Split(der []byte) (tbs []byte, signature schema.Signature, err error) {
	input := cryptobyte.String(der)
	var body, element cryptobyte.String
	if !input.ReadASN1(&body, asn1.SEQUENCE) || !input.Empty() || !body.ReadASN1Element(&element, asn1.SEQUENCE) {
		return nil, signature, errors.New("input is not one DER certificate or CRL")
	}
	if len(body) != len(signaturePrefix)+len(signature) || string(body[:len(signaturePrefix)]) != signaturePrefix {
		return nil, signature, errors.New("certificate or CRL does not end with an Ed25519 signature")
	}
	return element, schema.Signature(body[len(signaturePrefix):]), nil
}
