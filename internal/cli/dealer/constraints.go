package dealer

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// The checks here apply RFC 5280, section 6.1, to every leaf that the root may issue. Where Go and OpenSSL differ, both must accept.
// x509.Certificate.Verify has already checked the signatures, the validity and that each critical extension is known.

// The smallest keys of a CA that stock TLS clients accept.
const minRSABitCount, minCurveBitCount = 2048, 256

// The tags of GeneralName whose constraints are checked.
const tagEmail, tagDNSName, tagURI, tagIPAddress = 1, 2, 6, 7

var (
	oidNameConstraints = asn1.ObjectIdentifier{2, 5, 29, 30}
	oidAuthorityKeyID  = asn1.ObjectIdentifier{2, 5, 29, 35}
	oidEmailAddress    = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 9, 1}
)

// checkAuthority takes the CAs between a leaf and certificate, from the lowest up.
func (o *Output) checkAuthority(certificate *x509.Certificate, subordinates []*x509.Certificate) error {
	const usage = x509.KeyUsageCertSign | x509.KeyUsageCRLSign
	usages, depth := certificate.ExtKeyUsage, len(subordinates)
	switch {
	case !certificate.IsCA:
		return errors.New("is not that of a CA")
	case depth == 0 && (certificate.KeyUsage&usage != usage || len(certificate.SubjectKeyId) == 0):
		return errors.New("lacks keyCertSign, cRLSign or a subject key identifier")
	case certificate.MaxPathLen >= 0 && certificate.MaxPathLen < depth:
		return fmt.Errorf("allows a path length of %d, expected at least %d", certificate.MaxPathLen, depth)
	case len(usages)+len(certificate.UnknownExtKeyUsage) > 0 && // OpenSSL does not take anyExtendedKeyUsage for these.
		(!slices.Contains(usages, x509.ExtKeyUsageServerAuth) || !slices.Contains(usages, x509.ExtKeyUsageClientAuth)):
		return errors.New("has an extended key usage without serverAuth or clientAuth")
	case certificate.RequireExplicitPolicyZero || certificate.RequireExplicitPolicy > 0 && certificate.RequireExplicitPolicy <= depth+1:
		return errors.New("requires an explicit certificate policy, and the leaves have none")
	case hasWeakKey(certificate):
		return fmt.Errorf("has too small a key, expected at least %d bits for RSA and %d for ECDSA", minRSABitCount, minCurveBitCount)
	case depth > 0 && !matchesAuthorityKeyID(subordinates[depth-1], certificate):
		return fmt.Errorf("does not match the authority key identifier of %q", subordinates[depth-1].Subject)
	}
	if err := checkConstraintForms(certificate); err != nil {
		return err
	}
	for _, subordinate := range subordinates {
		if err := checkSubordinateNames(certificate, subordinate); err != nil {
			return err
		}
	}
	return o.checkLeafNames(certificate)
}

func hasWeakKey(certificate *x509.Certificate) bool {
	switch key := certificate.PublicKey.(type) {
	case *rsa.PublicKey:
		return key.N.BitLen() < minRSABitCount
	case *ecdsa.PublicKey:
		return key.Params().BitSize < minCurveBitCount
	default:
		return false
	}
}

// findExtension returns nil if certificate lacks the extension.
func findExtension(certificate *x509.Certificate, id asn1.ObjectIdentifier) []byte {
	for _, extension := range certificate.Extensions {
		if extension.Id.Equal(id) {
			return extension.Value
		}
	}
	return nil
}

// matchesAuthorityKeyID reports whether OpenSSL takes issuer for that of subject. Go ignores a mismatch.
func matchesAuthorityKeyID(subject, issuer *x509.Certificate) bool {
	var identifier struct {
		KeyID  []byte          `asn1:"optional,tag:0"`
		Names  []asn1.RawValue `asn1:"optional,tag:1"`
		Serial *big.Int        `asn1:"optional,tag:2"`
	}
	encoded := findExtension(subject, oidAuthorityKeyID)
	if encoded == nil {
		return true
	}
	_, err := asn1.Unmarshal(encoded, &identifier)
	return err == nil && (len(identifier.KeyID) == 0 || len(issuer.SubjectKeyId) == 0 || bytes.Equal(identifier.KeyID, issuer.SubjectKeyId)) &&
		(len(identifier.Names) == 0 || bytes.Equal(identifier.Names[0].Bytes, issuer.RawIssuer)) &&
		(identifier.Serial == nil || identifier.Serial.Cmp(issuer.SerialNumber) == 0)
}

// checkConstraintForms refuses the name constraints that Go ignores in a non-critical extension, and that OpenSSL enforces.
func checkConstraintForms(certificate *x509.Certificate) error {
	type subtree struct {
		Base    asn1.RawValue
		Minimum int `asn1:"optional,tag:0"`
		Maximum int `asn1:"optional,tag:1,default:-1"`
	}
	var constraints struct {
		Permitted []subtree `asn1:"optional,tag:0"`
		Excluded  []subtree `asn1:"optional,tag:1"`
	}
	encoded := findExtension(certificate, oidNameConstraints)
	if encoded == nil {
		return nil
	}
	if _, err := asn1.Unmarshal(encoded, &constraints); err != nil {
		return fmt.Errorf("has invalid name constraints: %w", err)
	}
	for _, constraint := range slices.Concat(constraints.Permitted, constraints.Excluded) {
		if !slices.Contains([]int{tagEmail, tagDNSName, tagURI, tagIPAddress}, constraint.Base.Tag) {
			return fmt.Errorf("constrains names with the GeneralName tag %d, expected only DNS names, IP addresses, URIs and email addresses", constraint.Base.Tag)
		}
		if constraint.Minimum != 0 || constraint.Maximum != -1 {
			return errors.New("has a name constraint with a minimum or a maximum")
		}
	}
	return nil
}

// checkSubordinateNames covers the names of a lower CA for which OpenSSL is stricter than Go.
func checkSubordinateNames(certificate, subordinate *x509.Certificate) error {
	hasEmail := len(subordinate.EmailAddresses) > 0 ||
		slices.ContainsFunc(subordinate.Subject.Names, func(name pkix.AttributeTypeAndValue) bool { return name.Type.Equal(oidEmailAddress) })
	if hasEmail && len(certificate.PermittedEmailAddresses)+len(certificate.ExcludedEmailAddresses) > 0 {
		return fmt.Errorf("constrains email addresses, which are not checked, and %q has one", subordinate.Subject)
	}
	for _, uri := range subordinate.URIs {
		if !permitsURIHost(certificate, strings.ToLower(uri.Hostname())) {
			return fmt.Errorf("does not permit the URI %s", uri)
		}
	}
	return nil
}

// checkLeafNames requires that certificate permits the whole of each subtree of the plan.
func (o *Output) checkLeafNames(certificate *x509.Certificate) error {
	if !permitsURIHost(certificate, o.Domain) {
		return fmt.Errorf("does not permit the URI spiffe://%s", o.Domain)
	}
	if !permitsDNSSubtree(certificate, "."+o.Domain) { // No leaf has the domain itself.
		return fmt.Errorf("does not permit all names under %s", o.Domain)
	}
	suffixes, networks := o.Permitted.Split()
	for _, suffix := range suffixes {
		if !permitsDNSSubtree(certificate, suffix) {
			return fmt.Errorf("does not permit %s and all names under it", suffix)
		}
	}
	for _, network := range networks {
		overlaps := func(other *net.IPNet) bool { return toPrefix(other).Overlaps(network) }
		contains := func(other *net.IPNet) bool { return overlaps(other) && toPrefix(other).Bits() <= network.Bits() }
		if ranges := certificate.PermittedIPRanges; len(ranges) > 0 && !slices.ContainsFunc(ranges, contains) || slices.ContainsFunc(certificate.ExcludedIPRanges, overlaps) {
			return fmt.Errorf("does not permit all addresses in %s", network)
		}
	}
	return nil
}

// containsSubtree takes DNS names. One with a leading dot stands for the names below it only.
func containsSubtree(outer, inner string) bool {
	outer, inner = strings.ToLower(outer), strings.ToLower(inner)
	if outer == "" || strings.HasPrefix(outer, ".") {
		return strings.HasSuffix(inner, outer)
	}
	return schema.IsUnderSuffix(inner, outer)
}

func permitsDNSSubtree(certificate *x509.Certificate, subtree string) bool {
	contains := func(constraint string) bool { return containsSubtree(constraint, subtree) }
	overlaps := func(constraint string) bool { return contains(constraint) || containsSubtree(subtree, constraint) }
	permitted := certificate.PermittedDNSDomains
	return (len(permitted) == 0 || slices.ContainsFunc(permitted, contains)) && !slices.ContainsFunc(certificate.ExcludedDNSDomains, overlaps)
}

// permitsURIHost takes a constraint without a leading dot for one host if it permits, as OpenSSL does, and for a subtree if it excludes, as Go does.
func permitsURIHost(certificate *x509.Certificate, host string) bool {
	contains := func(constraint string) bool { return containsSubtree(constraint, host) }
	permits := func(constraint string) bool {
		return strings.EqualFold(constraint, host) || strings.HasPrefix(constraint, ".") && contains(constraint)
	}
	permitted := certificate.PermittedURIDomains
	return (len(permitted) == 0 || slices.ContainsFunc(permitted, permits)) && !slices.ContainsFunc(certificate.ExcludedURIDomains, contains)
}

// toPrefix takes a range of a parsed certificate, whose mask is contiguous.
func toPrefix(network *net.IPNet) netip.Prefix {
	address, _ := netip.AddrFromSlice(network.IP)
	bitCount, _ := network.Mask.Size()
	return netip.PrefixFrom(address, bitCount)
}
