package blocking

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/schema"
)

var (
	// ErrRevoked matches a TLS handshake in which either certificate is revoked.
	ErrRevoked = revocation.ErrRevoked
	// ErrNoCredential matches a TLS handshake of an Identity before its first certificate.
	ErrNoCredential = errors.New("no certificate yet")
	// ErrNoRevocationList matches a TLS handshake before the client's first CRL.
	ErrNoRevocationList = errors.New("no replica has supplied a CRL, so no peer can be verified")
)

// domainTimeout bounds how long ClientTLSConfig waits for the genesis.
const domainTimeout = 5 * time.Second

// ServerTLSConfig is that of client.Identity, which documents it.
//
// Neither this configuration nor ClientTLSConfig resumes sessions: a peer would keep seeing the certificate
// of the first handshake, also after its revocation.
func (i *Identity) ServerTLSConfig(allowedServices ...string) *tls.Config {
	allowedServices = slices.Clone(allowedServices)
	return &tls.Config{
		MinVersion:             tls.VersionTLS12,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.getTLSCertificate() },
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection:       i.newPeerVerifier(x509.ExtKeyUsageClientAuth, allowedServices),
	}
}

// ClientTLSConfig returns a configuration that presents the identity's latest certificate and
// accepts a server only with a valid, unrevoked certificate for service, whatever address is dialled.
func (i *Identity) ClientTLSConfig(service string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS12,
		ServerName:             i.client.findServerName(service),
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return i.getTLSCertificate() },
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // VerifyConnection checks the chain and the service name.
		VerifyConnection:       i.newPeerVerifier(x509.ExtKeyUsageServerAuth, []string{service}),
	}
}

// findServerName returns the DNS name of service, or "" for a pattern or without the genesis.
func (c *Client) findServerName(service string) string {
	if schema.ValidateService(service) != nil {
		return ""
	}
	if c.Chain() == nil {
		ctx, cancel := context.WithTimeout(context.Background(), domainTimeout)
		defer cancel()
		if c.EnsureChain(ctx) != nil {
			return ""
		}
	}
	return schema.ServiceDNSName(c.Chain().Genesis().Domain, service)
}

// WaitForRevocationList returns the held CRL once IsConfirmingList is false, or ErrNoRevocationList if there is none then.
func (c *Client) WaitForRevocationList(ctx context.Context) (*revocation.List, error) {
	if c.IsConfirmingList() {
		wait, endWait := context.WithCancel(ctx)
		defer endWait()
		c.WatchListState(wait, func() {
			if !c.IsConfirmingList() {
				endWait()
			}
		})
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	if list := c.GetHeldRevocationList(); list != nil {
		return list, nil
	}
	return nil, ErrNoRevocationList
}

func (i *Identity) getTLSCertificate() (*tls.Certificate, error) {
	// The first CRL may revoke a stored credential. Without one, the check of the peer refuses the handshake.
	list, _ := i.client.WaitForRevocationList(context.Background())
	credential, err := i.requireCredential()
	if err != nil {
		return nil, err
	}
	if err := revocation.CheckCertificate(list, i.config.Name, credential.Leaf, i.client.core.Renewals.EstimateTime()); err != nil {
		return nil, errors.Join(err, i.Err())
	}
	return BuildTLSCertificate(credential), nil
}

// BuildTLSCertificate returns the key and the whole chain of credential.
func BuildTLSCertificate(credential *renewal.Credential) *tls.Certificate {
	certificate := &tls.Certificate{PrivateKey: credential.Key, Leaf: credential.Leaf}
	for _, element := range credential.ListChain() {
		certificate.Certificate = append(certificate.Certificate, element.Raw)
	}
	return certificate
}

func (i *Identity) requireCredential() (*renewal.Credential, error) {
	if credential := i.Credential(); credential != nil {
		return credential, nil
	}
	return nil, errors.Join(fmt.Errorf("%s has %w", i.config.Name, ErrNoCredential), i.Err())
}

// newPeerVerifier returns a tls.Config.VerifyConnection. It does
// not trust extra roots, since no grant limits the service names in their certificates.
func (i *Identity) newPeerVerifier(usage x509.ExtKeyUsage, allowedServices []string) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		credential, err := i.requireCredential()
		if err != nil {
			return err
		}
		if len(state.PeerCertificates) == 0 {
			return invalid.Errorf("peer presented no certificate")
		}
		list, err := i.client.WaitForRevocationList(context.Background()) // A tls.Config gives this callback no context.
		if err != nil {
			return err
		}
		peer, roots := state.PeerCertificates[0], x509.NewCertPool()
		bundle := i.SelectBundle(credential)
		trusted := bundle.ListTrustedRoots()
		if i.config.TrustsRSA { // The CA above an RSA root is no anchor here.
			trusted = append(trusted, bundle.RSARoots...)
		}
		for _, root := range trusted {
			roots.AddCert(root.Certificate)
		}
		if _, err := peer.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
			return invalid.Errorf("verify peer certificate: %w", err)
		}
		name, err := renewal.ParseInstanceName(peer)
		if err != nil {
			return err
		}
		if list.IsRevoked(peer) {
			return fmt.Errorf("certificate %d of %s is %w", peer.SerialNumber, name, ErrRevoked)
		}
		if !schema.MatchesService(allowedServices, name.Service) {
			return invalid.Errorf("peer is service %q, expected one of %q", name.Service, allowedServices)
		}
		return nil
	}
}
