package dealer

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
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
		if err := o.checkAuthority(certificate, depth); err != nil {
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

// checkAuthority takes the number of CAs between certificate and a leaf.
func (o *Output) checkAuthority(certificate *x509.Certificate, depth int) error {
	const usage = x509.KeyUsageCertSign | x509.KeyUsageCRLSign
	usages := certificate.ExtKeyUsage
	switch {
	case !certificate.IsCA:
		return errors.New("is not that of a CA")
	case depth == 0 && (certificate.KeyUsage&usage != usage || len(certificate.SubjectKeyId) == 0):
		return errors.New("lacks keyCertSign, cRLSign or a subject key identifier")
	case certificate.MaxPathLen >= 0 && certificate.MaxPathLen < depth:
		return fmt.Errorf("allows a path length of %d, expected at least %d", certificate.MaxPathLen, depth)
	case len(usages)+len(certificate.UnknownExtKeyUsage) > 0 && !slices.Contains(usages, x509.ExtKeyUsageAny) &&
		(!slices.Contains(usages, x509.ExtKeyUsageServerAuth) || !slices.Contains(usages, x509.ExtKeyUsageClientAuth)):
		return errors.New("has an extended key usage without serverAuth or clientAuth")
	case !permitsSuffix(certificate.PermittedURIDomains, certificate.ExcludedURIDomains, o.Domain):
		return fmt.Errorf("does not permit the URI spiffe://%s", o.Domain)
	}
	suffixes, networks := o.Permitted.Split()
	for _, suffix := range append(suffixes, o.Domain) {
		if !permitsSuffix(certificate.PermittedDNSDomains, certificate.ExcludedDNSDomains, "a."+suffix) {
			return fmt.Errorf("does not permit the names under %s", suffix)
		}
	}
	for _, network := range networks {
		contains := func(other *net.IPNet) bool {
			return toPrefix(other).Bits() <= network.Bits() && toPrefix(other).Overlaps(network)
		}
		if ranges := certificate.PermittedIPRanges; len(ranges) > 0 && !slices.ContainsFunc(ranges, contains) || slices.ContainsFunc(certificate.ExcludedIPRanges, contains) {
			return fmt.Errorf("does not permit the addresses in %s", network)
		}
	}
	return nil
}

func permitsSuffix(permitted, excluded []string, name string) bool {
	contains := func(subtree string) bool {
		return subtree == "" || schema.IsUnderSuffix(name, strings.ToLower(strings.TrimPrefix(subtree, ".")))
	}
	return (len(permitted) == 0 || slices.ContainsFunc(permitted, contains)) && !slices.ContainsFunc(excluded, contains)
}

func toPrefix(network *net.IPNet) netip.Prefix {
	prefix, _ := netip.ParsePrefix(network.String()) // An invalid one overlaps nothing.
	return prefix
}
