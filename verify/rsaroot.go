package verify

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/schema"
)

// parseRSARoot checks no signature, since the log holds the chain.
func parseRSARoot(root *schema.RSARoot) (Root, error) {
	chain, err := x509.ParseCertificates(slices.Concat(root.Chain...))
	if err != nil || len(chain) == 0 || chain[0].PublicKeyAlgorithm != x509.RSA {
		return Root{}, invalid.Errorf("RSA root %d has no certificate of an RSA key: %v", root.ID, err)
	}
	return Root{Certificate: chain[0], Status: root.Status, RSAID: root.ID, Parents: chain[1:]}, nil
}

// GetAnchor returns the self-signed certificate that a workload trusts for r.
func (r *Root) GetAnchor() *x509.Certificate {
	if len(r.Parents) == 0 {
		return r.Certificate
	}
	return r.Parents[len(r.Parents)-1]
}

// ListIntermediates returns what the holder of a certificate of r presents after it: the chain of r without the anchor.
func (r *Root) ListIntermediates() []*x509.Certificate {
	return append([]*x509.Certificate{r.Certificate}, r.Parents...)[:len(r.Parents)]
}

// IsBelow reports whether authority has signed a certificate in the chain of r.
func (r *Root) IsBelow(authority *x509.Certificate) bool {
	return slices.ContainsFunc(append([]*x509.Certificate{r.Certificate}, r.Parents...), func(certificate *x509.Certificate) bool {
		return bytes.Equal(certificate.RawIssuer, authority.RawSubject) && certificate.CheckSignatureFrom(authority) == nil
	})
}

// GetRSAIssuer is for an element of Bundle.RSARoots.
func (r *Root) GetRSAIssuer() schema.RSAIssuer {
	return schema.RSAIssuer{Root: r.RSAID, Name: string(r.RawSubject), KeyID: string(r.SubjectKeyId), Modulus: string(r.PublicKey.(*rsa.PublicKey).N.Bytes())}
}

// WithRSA returns the bundle of a workload that trusts the RSA roots too. B may be nil.
func (b *Bundle) WithRSA() *Bundle {
	if b == nil || b.TrustsRSA {
		return b
	}
	trusting := *b
	trusting.TrustsRSA = true
	return &trusting
}

// FindRSARoot returns nil for a root that the bundle lacks.
func (b *Bundle) FindRSARoot(id schema.RSARootID) *Root {
	if index := slices.IndexFunc(b.RSARoots, func(root Root) bool { return root.RSAID == id }); index >= 0 {
		return &b.RSARoots[index]
	}
	return nil
}

// findRSAIssuer compares the key identifier too, since a CA may give successive roots one name.
func (b *Bundle) findRSAIssuer(leaf *x509.Certificate) *Root {
	index := slices.IndexFunc(b.RSARoots, func(root Root) bool {
		return bytes.Equal(root.RawSubject, leaf.RawIssuer) && bytes.Equal(root.SubjectKeyId, leaf.AuthorityKeyId)
	})
	if index < 0 {
		return nil
	}
	return &b.RSARoots[index]
}

// HasRetired is IsRetired for the root or the JWT key in terms. A bundle drops an RSA root when that retires.
func (b *Bundle) HasRetired(terms *schema.CertificateTerms) bool {
	if id := terms.RSAIssuer.Root; id != 0 {
		return b.Version > terms.BundleVersion && b.FindRSARoot(id) == nil && !b.HasJWTKey(id)
	}
	return b.IsRetired(terms.Issuer.Root)
}
