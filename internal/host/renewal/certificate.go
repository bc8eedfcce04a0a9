package renewal

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Certificate is an issued certificate with the proof that it is in the log.
type Certificate struct {
	Leaf, Root *x509.Certificate
	// Intermediates follow Leaf in a handshake. There are none unless Root is an RSA root under another CA.
	Intermediates []*x509.Certificate
	Receipt       *schema.Receipt
	// Bundle has the roots that the holder must trust to accept its peers until Leaf expires.
	Bundle *verify.Bundle
}

// ListChain returns Leaf and Intermediates.
func (c *Certificate) ListChain() []*x509.Certificate {
	return append([]*x509.Certificate{c.Leaf}, c.Intermediates...)
}

// A Credential is a certificate with its private key.
type Credential struct {
	Certificate
	Key crypto.Signer
}

// Issue commits request, which is for a schema.Issue, and returns the certificate once its signature and its receipt are verified.
func (s *Set) Issue(scope *sched.Scope, request submit.Request, done func(*Certificate, error)) {
	request.NeedsCertificate = true
	s.config.Submitter.Execute(scope, request, env.Then(done, func(result *submit.Result) { s.CompleteCertificate(scope, result, done) }))
}

// CompleteCertificate adds the root and the bundle to the result of a request with NeedsCertificate. A rotation relies on
// this: it activates a root once every valid certificate was issued with a bundle that has that root.
func (s *Set) CompleteCertificate(scope *sched.Scope, result *submit.Result, done func(*Certificate, error)) {
	index := result.Receipt.Index
	finish := func(err error) {
		bundle := s.config.Trust.GetBundle()
		root := bundle.FindIssuer(result.Leaf)
		if err != nil {
			err = fmt.Errorf("get the roots for the certificate at index %d: %w", index, err)
		} else if root == nil {
			err = fmt.Errorf("bundle %d lacks the root of the certificate at index %d", bundle.Version, index)
		} else if s.config.Trust.IsHeadDropped(&result.Receipt.Head) {
			err = fmt.Errorf("an admin recovery has dropped the receipt of the certificate at index %d", index)
		}
		if err != nil {
			done(nil, s.config.Submitter.NewOutcomeUnknownError(result.Request, err))
			return
		}
		if root.RSAID != 0 {
			bundle = bundle.WithRSA()
		}
		done(&Certificate{Leaf: result.Leaf, Root: root.Certificate, Intermediates: root.ListIntermediates(), Receipt: result.Receipt, Bundle: bundle}, nil)
	}
	s.config.Revocations.EnsureBundle(scope, result.BundleVersion, finish)
}

// SelectBundle returns the roots that the holder of credential must trust. It may be called from any goroutine.
func (s *Set) SelectBundle(credential *Credential) *verify.Bundle {
	return cmp.Or(s.config.Revocations.SelectBundle(credential.Leaf, credential.Bundle), credential.Bundle, &verify.Bundle{Roots: []verify.Root{{Certificate: credential.Root}}})
}

// EncodePublicKey returns the SubjectPublicKeyInfo of a key that the cluster certifies.
func EncodePublicKey(publicKey crypto.PublicKey) ([]byte, error) {
	if key, isECDSA := publicKey.(*ecdsa.PublicKey); isECDSA { // crypto/x509 encodes by reflection, at ten times the cost
		if der := pki.EncodeECDSAPublicKeyInfo(key); der != nil {
			return der, nil
		}
	}
	der, err := x509.MarshalPKIXPublicKey(publicKey)
	if err != nil {
		return nil, invalid.Errorf("encode public key: %w", err)
	}
	return der, invalid.MarkError(pki.CheckPublicKeyInfo(der))
}

// ParseInstanceName returns the instance that a service certificate names. It verifies nothing.
func ParseInstanceName(certificate *x509.Certificate) (schema.InstanceName, error) {
	for names := certificate.DNSNames; len(names) >= 2; names = names[1:] { // Aliases may precede the two.
		instance, serviceName, _ := strings.Cut(names[1], ".")
		switch labels := strings.SplitN(serviceName, ".", 4); {
		case serviceName != names[0]:
		case len(labels) > 2 && labels[1] == schema.ServiceZone:
			return schema.InstanceName{Service: labels[0], Instance: instance}, nil
		case len(labels) > 3 && labels[2] == schema.NamespaceZone:
			return schema.InstanceName{Service: schema.JoinService(labels[0], labels[1]), Instance: instance}, nil
		}
	}
	return schema.InstanceName{}, invalid.Errorf("certificate for %q is not a service certificate", certificate.DNSNames)
}

func (c *Credential) matchesName(name schema.InstanceName) bool {
	if c.Leaf == nil || c.Root == nil || c.Key == nil {
		return false
	}
	certifiedName, err := ParseInstanceName(c.Leaf)
	publicKey, isComparable := c.Key.Public().(interface{ Equal(crypto.PublicKey) bool })
	return err == nil && certifiedName == name && isComparable && publicKey.Equal(c.Leaf.PublicKey)
}

// exceedsLifetime reports whether a request for lifetime could shorten c. The cluster lengthens one below its minimum, so the
// request in the receipt counts too. A lifetime of 0 sets no limit.
func (c *Credential) exceedsLifetime(lifetime time.Duration) bool {
	if lifetime == 0 || c.Leaf.NotAfter.Sub(c.Leaf.NotBefore) <= lifetime {
		return false
	}
	requested := c.findRequestedLifetime()
	return requested == 0 || requested > lifetime
}

// findRequestedLifetime returns 0 if the request named none, or c has no receipt.
func (c *Credential) findRequestedLifetime() time.Duration {
	if c.Receipt == nil {
		return 0
	}
	parsed, _ := schema.ParseEntry(c.Receipt.Entry)
	if entry, isCertificate := parsed.(*schema.CertificateEntry); isCertificate {
		if issue, isIssue := entry.Request.Operation.(*schema.Issue); isIssue {
			return issue.Lifetime
		}
	}
	return 0
}

// matchesContents requires that c matches some instance.
func (c *Credential) matchesContents(config *IdentityConfig) bool {
	names := slices.Clone(c.Leaf.DNSNames[2:])
	for _, address := range c.Leaf.IPAddresses {
		names = append(names, address.String())
	}
	aliasNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(config.ExtraNames, name) })
	return len(names) == len(aliasNames)+len(config.ExtraNames) && config.UsesRSA == (c.Leaf.SignatureAlgorithm == x509.SHA256WithRSA) &&
		slices.EqualFunc(aliasNames, config.Aliases, func(name, alias string) bool {
			return len(c.Leaf.URIs) > 0 && name == schema.AliasDNSName(c.Leaf.URIs[0].Host, alias) // The SPIFFE ID has the domain.
		})
}
