package blocking

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/pkcs10"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
)

// IssueRequest is client.IssueRequest, which documents it.
type IssueRequest struct {
	Name       schema.InstanceName
	PublicKey  crypto.PublicKey
	CSR        *x509.CertificateRequest
	Address    string
	Options    schema.EndpointOptions
	Lifetime   time.Duration
	Issuer     schema.IssuerKind
	ExtraNames []string
}

// Issue returns a certificate once its signature and its receipt are verified.
func (c *Client) Issue(ctx context.Context, request IssueRequest) (*renewal.Certificate, error) {
	publicKeyInfo, err := request.encodePublicKey()
	if err == nil {
		err = validateEndpoint(request.Name, request.Address)
	}
	if err == nil && request.CSR != nil {
		err = c.checkCSRContents(ctx, &request)
	}
	issue := &schema.Issue{Name: request.Name, PublicKeyInfo: publicKeyInfo, Address: request.Address, AcceptsTerms: true, Lifetime: request.Lifetime}
	issue.UsesRSA, issue.ExtraNames = request.Issuer == schema.IssuerRSA, request.ExtraNames
	err = cmp.Or(err, request.Issuer.Validate(), schema.ValidateExtraNames(request.ExtraNames))
	if !request.Options.Equal(nil) {
		issue.Options = &request.Options
	}
	if err = cmp.Or(err, issue.Options.Validate(request.Address), schema.ValidateLifetime("Lifetime", request.Lifetime)); err != nil {
		return nil, err
	}
	return Await(ctx, c, func(scope *sched.Scope, done func(*renewal.Certificate, error)) {
		c.core.IssueCertificate(scope, issue, done)
	})
}

func (r *IssueRequest) encodePublicKey() ([]byte, error) {
	if (r.PublicKey == nil) == (r.CSR == nil) {
		return nil, invalid.Errorf("an IssueRequest needs exactly one of PublicKey and CSR")
	}
	if r.CSR == nil {
		return renewal.EncodePublicKey(r.PublicKey)
	}
	if err := pkcs10.CheckSignature(r.CSR); err != nil {
		return nil, invalid.Errorf("CSR does not prove possession of its key: %w", err)
	}
	return renewal.EncodePublicKey(r.CSR.PublicKey)
}

// checkCSRContents refuses a CSR that asks for a name or an extension that the certificate would lack.
func (c *Client) checkCSRContents(ctx context.Context, request *IssueRequest) error {
	if err := c.EnsureChain(ctx); err != nil {
		return err
	}
	domain, name := c.Chain().Genesis().Domain, request.Name
	dnsNames := []string{schema.ServiceDNSName(domain, name.Service), schema.InstanceDNSName(domain, name)}
	for _, alias := range request.Options.Aliases {
		dnsNames = append(dnsNames, schema.AliasDNSName(domain, alias))
	}
	return invalid.MarkError(pkcs10.CheckContents(request.CSR, append(dnsNames, request.ExtraNames...), pki.FormatSPIFFEID(domain, name.Service)))
}

// GenerateKey returns a leaf key of type p256, p384, p521, rsa2048, rsa3072, rsa4096 or ed25519. The empty type is p256.
func GenerateKey(keyType string) (crypto.Signer, error) {
	switch keyType {
	case "", "p256":
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	case "p384":
		return ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	case "p521":
		return ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
	case "rsa2048":
		return rsa.GenerateKey(rand.Reader, 2048)
	case "rsa3072":
		return rsa.GenerateKey(rand.Reader, 3072)
	case "rsa4096":
		return rsa.GenerateKey(rand.Reader, 4096)
	case "ed25519":
		return GenerateSigningKey(), nil
	default:
		return nil, invalid.Errorf("key type is %q, expected p256, p384, p521, rsa2048, rsa3072, rsa4096 or ed25519", keyType)
	}
}

// GenerateSigningKey returns a new host, token, operator or admin key.
func GenerateSigningKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}
