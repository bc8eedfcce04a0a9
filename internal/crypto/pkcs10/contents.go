package pkcs10

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"slices"
	"strings"
)

var (
	oidKeyUsage         = asn1.ObjectIdentifier{2, 5, 29, 15}
	oidAltNames         = asn1.ObjectIdentifier{2, 5, 29, 17}
	oidBasicConstraints = asn1.ObjectIdentifier{2, 5, 29, 19}
	oidExtendedKeyUsage = asn1.ObjectIdentifier{2, 5, 29, 37}
	oidServerAuth       = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 3, 1}
	oidClientAuth       = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 3, 2}
)

// descriptiveExtensions holds the prefixes of the OIDs that tools add unasked, and that grant or restrict nothing in TLS.
var descriptiveExtensions = []asn1.ObjectIdentifier{
	{2, 5, 29, 14}, {2, 5, 29, 35}, // key identifiers
	{2, 16, 840, 1, 113730, 1},    // Netscape's certificate type and comment
	{1, 3, 6, 1, 4, 1, 311},       // Microsoft's templates
	{1, 2, 840, 113549, 1, 9, 15}, // S/MIME capabilities
}

// The bits of the key usages of a CA. The others are tolerated, since openssl.cnf asks for them with every type of key.
const bitCertificateSign, bitCRLSign = 5, 6

// The tags of the GeneralName types that crypto/x509 parses.
const tagEmail, tagDNSName, tagURI, tagIPAddress = 1, 2, 6, 7

// CheckContents returns an error that lists what request asks for, and a TLS leaf certificate with dnsNames and uri, which may be empty, lacks.
// A common name counts as a name only if it has a dot, since tools require one and people enter any word.
func CheckContents(request *x509.CertificateRequest, dnsNames []string, uri string) error {
	var missing []string
	isCertified := func(name string) bool {
		return slices.Contains(dnsNames, strings.ToLower(strings.TrimSuffix(name, ".")))
	}
	if name := request.Subject.CommonName; strings.Contains(name, ".") && !strings.Contains(name, " ") && !isCertified(name) && name != uri {
		missing = append(missing, fmt.Sprintf("the common name %q", name))
	}
	for _, name := range request.DNSNames {
		if !isCertified(name) {
			missing = append(missing, fmt.Sprintf("the DNS name %q", name))
		}
	}
	for _, address := range request.IPAddresses {
		if !isCertified(address.String()) {
			missing = append(missing, fmt.Sprint("the IP address ", address))
		}
	}
	for _, address := range request.EmailAddresses {
		missing = append(missing, fmt.Sprintf("the email address %q", address))
	}
	for _, requested := range request.URIs {
		if requested.String() != uri {
			missing = append(missing, fmt.Sprintf("the URI %q", requested))
		}
	}
	for _, extension := range request.Extensions {
		unsupported, err := listUnsupportedValues(extension)
		if err != nil {
			return fmt.Errorf("extension %v of the CSR is malformed: %w", extension.Id, err)
		}
		missing = append(missing, unsupported...)
	}
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("the CSR asks for %s, but the certificate would be a TLS leaf with only the names %s",
		strings.Join(missing, ", "), strings.TrimSuffix(strings.Join(dnsNames, ", ")+" and "+uri, " and "))
}

// listUnsupportedValues describes the parts of an extension that crypto/x509 does not parse and that no leaf has.
func listUnsupportedValues(extension pkix.Extension) (unsupported []string, err error) {
	id, der := extension.Id, extension.Value
	isPrefix := func(prefix asn1.ObjectIdentifier) bool { return prefix.Equal(id[:min(len(id), len(prefix))]) }
	switch {
	case id.Equal(oidKeyUsage):
		var usages asn1.BitString
		if _, err = asn1.Unmarshal(der, &usages); usages.At(bitCertificateSign)+usages.At(bitCRLSign) > 0 {
			unsupported = append(unsupported, "the key usage keyCertSign or cRLSign")
		}
	case id.Equal(oidAltNames):
		var names []asn1.RawValue
		_, err = asn1.Unmarshal(der, &names)
		for _, name := range names {
			if !slices.Contains([]int{tagEmail, tagDNSName, tagURI, tagIPAddress}, name.Tag) {
				unsupported = append(unsupported, fmt.Sprint("an alternative name of type ", name.Tag))
			}
		}
	case id.Equal(oidBasicConstraints):
		var constraints struct {
			IsCA bool `asn1:"optional"`
		}
		if _, err = asn1.Unmarshal(der, &constraints); constraints.IsCA {
			unsupported = append(unsupported, "a CA certificate")
		}
	case id.Equal(oidExtendedKeyUsage):
		var usages []asn1.ObjectIdentifier
		_, err = asn1.Unmarshal(der, &usages)
		for _, usage := range usages {
			if !usage.Equal(oidServerAuth) && !usage.Equal(oidClientAuth) {
				unsupported = append(unsupported, fmt.Sprint("the extended key usage ", usage))
			}
		}
	case extension.Critical || !slices.ContainsFunc(descriptiveExtensions, isPrefix):
		unsupported = append(unsupported, fmt.Sprint("the extension ", id))
	}
	return unsupported, err
}
