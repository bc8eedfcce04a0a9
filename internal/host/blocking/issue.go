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

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/crypto/pkcs10"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// IssueRequest is client.IssueRequest, which documents it.
type IssueRequest struct {
	Name      schema.InstanceName
	PublicKey crypto.PublicKey
	CSR       *x509.CertificateRequest
	Address   string
	Options   schema.EndpointOptions
}

// A Certificate is an issued certificate with the proof that it is in the log.
type Certificate struct {
	Leaf, Root *x509.Certificate
	Receipt    *schema.Receipt
	// Bundle has the roots that the holder must trust to accept its peers until Leaf expires.
	Bundle *verify.Bundle
}

// Issue returns a certificate once its signature and its receipt are verified. It also extends
// the lease of the instance's endpoint. Its errors are Submit's.
func (c *Client) Issue(ctx context.Context, request IssueRequest) (*Certificate, error) {
	return c.issueCertificate(ctx, request, commitOnce)
}

func (c *Client) issueCertificate(ctx context.Context, request IssueRequest, policy commitPolicy) (*Certificate, error) {
	publicKeyInfo, err := request.encodePublicKey()
	if err != nil {
		return nil, err
	}
	if err := validateEndpoint(request.Name, request.Address); err != nil {
		return nil, err
	}
	options, err := c.completeOptions(ctx, request.Address, request.Options)
	if err != nil {
		return nil, err
	}
	certificate := new(Certificate)
	var committed *schema.Request
	checkCertificate := func(chain *verify.Chain, signed *schema.Request, reply *protocol.Committed) (err error) {
		if reply.Receipt.Head.OriginSignature == nil {
			return invalid.Errorf("receipt lacks the origin signature")
		}
		committed = signed
		certificate.Leaf, err = chain.VerifyCertificate(reply.Signed, &reply.Receipt, signed)
		return err
	}
	certificate.Receipt, err = c.executeEndpointRequest(ctx, options, policy, checkCertificate, func(options *schema.EndpointOptions) schema.Operation {
		return &schema.Issue{Name: request.Name, PublicKeyInfo: publicKeyInfo, Address: request.Address, Options: options, AcceptsTerms: true}
	})
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.attachBundle(ctx, certificate), c.checkSerialIsKept(certificate.Receipt.Index)); err != nil {
		return nil, c.newOutcomeUnknownError(committed, err)
	}
	return certificate, nil
}

func (r *IssueRequest) encodePublicKey() ([]byte, error) {
	publicKey := r.PublicKey
	if (publicKey == nil) == (r.CSR == nil) {
		return nil, invalid.Errorf("an IssueRequest needs exactly one of PublicKey and CSR")
	}
	if r.CSR != nil {
		if err := pkcs10.CheckSignature(r.CSR); err != nil {
			return nil, invalid.Errorf("CSR does not prove possession of its key: %w", err)
		}
		publicKey = r.CSR.PublicKey
	}
	der, err := x509.MarshalPKIXPublicKey(publicKey)
	if err != nil {
		return nil, invalid.Errorf("encode public key: %w", err)
	}
	return der, invalid.MarkError(pki.CheckPublicKeyInfo(der))
}

// GenerateKey returns a leaf key of type p256, p384, rsa2048, rsa4096 or ed25519. The empty type is p256.
func GenerateKey(keyType string) (crypto.Signer, error) {
	switch keyType {
	case "", "p256":
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	case "p384":
		return ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	case "rsa2048":
		return rsa.GenerateKey(rand.Reader, 2048)
	case "rsa4096":
		return rsa.GenerateKey(rand.Reader, 4096)
	case "ed25519":
		return GenerateSigningKey(), nil
	default:
		return nil, invalid.Errorf("key type is %q, expected p256, p384, rsa2048, rsa4096 or ed25519", keyType)
	}
}

// GenerateSigningKey returns a new host, token, operator or admin key.
func GenerateSigningKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// adaptToStateVersion returns operation without the fields that the state version of head lacks.
func adaptToStateVersion(operation schema.Operation, head *schema.Head) schema.Operation {
	if issue, isIssue := operation.(*schema.Issue); isIssue && head.Seal.StateVersion == 1 {
		adapted := *issue
		adapted.AcceptsTerms = false
		return &adapted
	}
	return operation
}
