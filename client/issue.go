package client

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
)

// An IssueRequest describes a certificate. Exactly one of PublicKey and CSR is set.
type IssueRequest struct {
	Name schema.InstanceName
	// PublicKey is a P-256, P-384, Ed25519 or RSA key that the caller knows the instance to hold.
	PublicKey crypto.PublicKey
	// CSR supplies the key with a proof of possession. It must ask for no name or extension that the certificate lacks.
	CSR *x509.CertificateRequest
	// Address, unless empty, is an IP:port that the same request registers for the instance.
	Address string
	// Options describe the endpoint further, and need state version 2. Leave Sender and IsMonitored unset.
	Options schema.EndpointOptions
	// Lifetime, unless 0, is NotAfter minus NotBefore, in whole seconds and at least 10. The certificate gets the
	// cluster's or the grant's lifetime if that is shorter, and never less than five times max_clock_skew. It needs state version 4.
	Lifetime time.Duration
	// Issuer is schema.IssuerFROST, which is the default, or schema.IssuerRSA. The grant must allow it.
	Issuer schema.IssuerKind
	// ExtraNames holds IP addresses, and DNS names outside the cluster's domain. The grant and the root must allow each.
	ExtraNames []string
}

// A Certificate is an issued certificate with the proof that it is in the log.
//
// Its fields are:
//
//	Leaf, Root *x509.Certificate
//	Intermediates []*x509.Certificate // those of an RSA root under another CA; ListChain returns Leaf and these
//	Receipt    *schema.Receipt
//	Bundle     *verify.Bundle // the roots that the holder must trust to accept its peers until Leaf expires
type Certificate = renewal.Certificate

// Issue returns a certificate once its signature and its receipt are verified. It also extends
// the lease of the instance's endpoint. Its errors are Submit's.
func (c *Client) Issue(ctx context.Context, request IssueRequest) (*Certificate, error) {
	return c.inner.Issue(ctx, blocking.IssueRequest(request))
}

// GenerateKey returns a leaf key of type p256, p384, p521, rsa2048, rsa3072, rsa4096 or ed25519. The empty type is p256.
func GenerateKey(keyType string) (crypto.Signer, error) {
	return blocking.GenerateKey(keyType)
}

// GenerateSigningKey returns a new host, token, operator or admin key.
func GenerateSigningKey() ed25519.PrivateKey {
	return blocking.GenerateSigningKey()
}
