package dealer

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

// BuildCertification returns the operation, without Root and Delay, that gives the dealing its certificate. Certificates holds
// that and those of the CAs above it, in any order. It refuses a chain under which a stock client would reject a leaf.
func (o *Output) BuildCertification(certificates []*x509.Certificate, now time.Time) (*schema.CertifyRSARoot, error) {
	chain, err := o.buildChain(certificates, now)
	if err != nil {
		return nil, err
	}
	own := chain[0]
	operation := &schema.CertifyRSARoot{Name: own.RawSubject, KeyID: own.SubjectKeyId, NotAfter: schema.TimestampOf(own.NotAfter), Permitted: o.Permitted}
	for depth, certificate := range chain {
		if err := o.checkAuthority(certificate, chain[:depth]); err != nil {
			return nil, fmt.Errorf("certificate of %q %w", certificate.Subject, err)
		}
		operation.Chain = append(operation.Chain, certificate.Raw)
		operation.NotBefore, operation.NotAfter = max(operation.NotBefore, schema.TimestampOf(certificate.NotBefore)), min(operation.NotAfter, schema.TimestampOf(certificate.NotAfter))
	}
	return operation, nil
}

// AnchorCertification replaces the top CA in the chain of operation by anchor, the dealer's self-signed certificate. Workloads then
// trust only the dealt key, so they need no CRL of the CAs above it, and reject its certificates once it is retired.
func (o *Output) AnchorCertification(operation *schema.CertifyRSARoot, anchor *x509.Certificate) error {
	switch {
	case !thresholdrsa.MakeRSAKey(o.Dealing.Modulus).Equal(anchor.PublicKey) || anchor.CheckSignatureFrom(anchor) != nil:
		return fmt.Errorf("the certificate of %q is not the dealer's self-signed one", anchor.Subject)
	case !bytes.Equal(anchor.RawSubject, operation.Name):
		return fmt.Errorf("the CA has changed the subject of the request, expected %q in the same encoding", anchor.Subject)
	case !bytes.Equal(anchor.SubjectKeyId, operation.KeyID):
		return fmt.Errorf("the CA has set the subject key identifier %x, expected the requested %x", operation.KeyID, anchor.SubjectKeyId)
	}
	operation.Chain[len(operation.Chain)-1] = anchor.Raw
	operation.NotBefore = max(operation.NotBefore, schema.TimestampOf(anchor.NotBefore))
	operation.NotAfter = min(operation.NotAfter, schema.TimestampOf(anchor.NotAfter))
	return nil
}

func (o *Output) buildChain(certificates []*x509.Certificate, now time.Time) ([]*x509.Certificate, error) {
	index := slices.IndexFunc(certificates, func(c *x509.Certificate) bool { return thresholdrsa.MakeRSAKey(o.Dealing.Modulus).Equal(c.PublicKey) })
	if index < 0 {
		return nil, errors.New("no certificate has the dealt key")
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), CurrentTime: now}
	if options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageAny}; certificates[index].NotBefore.After(now) {
		options.CurrentTime = certificates[index].NotBefore
	}
	for _, certificate := range certificates {
		if options.Intermediates.AddCert(certificate); bytes.Equal(certificate.RawSubject, certificate.RawIssuer) {
			options.Roots.AddCert(certificate)
		}
	}
	chains, err := certificates[index].Verify(options)
	if err != nil {
		return nil, fmt.Errorf("%w; the files must hold every certificate up to the self-signed root", err)
	}
	return chains[0], nil
}
