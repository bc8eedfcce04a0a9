package config

import (
	"crypto/x509"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// NormalizeIssuer accepts any letter case, and the empty issuer.
func NormalizeIssuer(text string) (schema.IssuerKind, error) {
	kind := schema.IssuerKind(strings.ToLower(strings.TrimSpace(text)))
	return kind, kind.Validate()
}

// NormalizeExtraNames returns the canonical spelling of each DNS name and IP address, once.
func NormalizeExtraNames(texts []string) (names []string, err error) {
	for _, text := range texts {
		name := strings.TrimSuffix(NormalizeName(text), ".")
		if address, err := netip.ParseAddr(strings.Trim(name, "[]")); err == nil && address.Zone() == "" {
			name = address.Unmap().String()
		}
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names, schema.ValidateExtraNames(names)
}

// NormalizeCertificateGrant gives the issuers and the DNS suffixes of grant their canonical spelling and order.
func NormalizeCertificateGrant(grant *schema.Grant) {
	normalize := func(texts []string) (normalized []string) {
		for _, text := range texts {
			normalized = append(normalized, strings.Trim(NormalizeName(text), "."))
		}
		return slices.Compact(slices.Sorted(slices.Values(normalized)))
	}
	grant.Issuers, grant.DNSSuffixes = normalize(grant.Issuers), normalize(grant.DNSSuffixes)
}

// TrustsRSA reports whether the instance gets the RSA roots and their CRLs.
func (s *Service) TrustsRSA() bool { return s.TrustRSA || s.Issuer == schema.IssuerRSA }

// LoadCertificates reads one DER certificate, or any number in PEM.
func LoadCertificates(path string) ([]*x509.Certificate, error) {
	der, err := ReadPEMOrDER(path, "CERTIFICATE")
	if err != nil {
		blocks, err := ReadPEM(path, "CERTIFICATE")
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			der = append(der, block.Bytes...)
		}
	}
	certificates, err := x509.ParseCertificates(der)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificates, nil
}
