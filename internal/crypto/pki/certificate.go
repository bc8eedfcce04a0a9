package pki

import (
	"fmt"
	"net"
	"net/netip"
	"strings"

	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/schema"
)

// replicaCommonName contains a space, so that it differs from that of every service.
const replicaCommonName = "Septet replica"

// maxCommonNameLength is ub-common-name of RFC 5280.
const maxCommonNameLength = 64

// HasBareCommonName reports whether the common name of a service's certificates is only the service name.
func (p *Profile) HasBareCommonName(service string) bool {
	oid, value := p.chooseSubject(schema.ServiceDNSName(p.domain, service), service)
	return oid == oidCommonName && value == service
}

// ExceedsCommonNameLength reports whether the first DNS name of the certificate for issue is too long for a common name.
func (p *Profile) ExceedsCommonNameLength(issue *schema.Issue) bool {
	if options := issue.Options.Get(); options.IsAliasSubject && len(options.Aliases) > 0 {
		return len(schema.AliasDNSName(p.domain, options.Aliases[0])) > maxCommonNameLength
	}
	if schema.HasNamespace(issue.Name.Service) {
		return len(schema.ServiceDNSName(p.domain, issue.Name.Service)) > maxCommonNameLength
	}
	return len(issue.Name.Service)+len(p.serviceSuffix) > maxCommonNameLength
}

// chooseSubject returns the last attribute of a service's subject. ACME clients renew under the common
// name, so it is the DNS name, and is absent if that is too long.
func (p *Profile) chooseSubject(dnsName, service string) (oid, value string) {
	switch {
	case len(dnsName) <= maxCommonNameLength:
		return oidCommonName, dnsName
	case p.isVersion1 && len(service) <= maxCommonNameLength:
		return oidCommonName, service
	default:
		return oidUnitName, service
	}
}

// A template holds the fields in which certificates differ.
type template struct {
	// subject is empty for the root, whose subject is the issuer.
	subjectOID, subject string
	// namespace, unless empty, is a unit name before subject.
	namespace     string
	granted       schema.Subject
	publicKeyInfo []byte
	keyUsage      string
	// extensions holds the DER of those between the key usage and the alternative names.
	extensions string
	// altNames ends with zero elements if there are fewer.
	altNames [3 + schema.MaxAliases]generalName
	// extraNames follow altNames.
	extraNames []string
}

// EncodeCertificateTBS returns the TBSCertificate of the entry at index, which is also its serial
// number. It ignores entry.TBSHash, and does not validate the request's names or key. For a JWT it returns the JWS signing input.
func (p *Profile) EncodeCertificateTBS(index int64, entry *schema.CertificateEntry) ([]byte, error) {
	if operation, isJWT := entry.Request.Operation.(*schema.IssueJWT); isJWT {
		return p.encodeJWTSigningInput(operation, entry), nil
	}
	isRSAIssuer := entry.Terms.RSAIssuer.Root != 0
	if p = p.selectIssuer(entry.Terms.Issuer); isRSAIssuer {
		p = p.selectRSAIssuer(&entry.Terms.RSAIssuer)
	}
	t := template{keyUsage: usageSign, extensions: p.leafExtensions, granted: entry.Terms.Subject}
	if entry.Terms.DistributionPoint != "" {
		listName := FormatRevocationListName(entry.Terms.Issuer.Root)
		if isRSAIssuer {
			listName = entry.Terms.RSAIssuer.Root.FormatRevocationListName()
		}
		t.extensions += encodeDistributionPoint(entry.Terms.DistributionPoint + "/" + listName)
	}
	switch operation := entry.Request.Operation.(type) {
	case *schema.Issue:
		// The three names are cut from one string, since each concatenation allocates.
		name := &operation.Name
		joined := name.Instance + "." + name.Service + p.serviceSuffix + p.spiffePrefix + name.Service
		dnsLength := len(joined) - len(p.spiffePrefix) - len(name.Service)
		serviceName, instanceName := joined[len(name.Instance)+1:dnsLength], joined[:dnsLength]
		spiffeID := joined[dnsLength:]
		if schema.HasNamespace(name.Service) {
			instanceName, spiffeID = schema.InstanceDNSName(p.domain, *name), FormatSPIFFEID(p.domain, name.Service)
			serviceName = instanceName[len(name.Instance)+1:]
		}
		t.publicKeyInfo, t.extraNames = operation.PublicKeyInfo, operation.ExtraNames
		if isRSA(t.publicKeyInfo) {
			t.keyUsage = usageSignAndEncipher
		}
		options := operation.Options.Get()
		serviceIndex, aliasIndex := 0, 2
		if options.IsAliasSubject {
			serviceIndex, aliasIndex = len(options.Aliases), 0
		}
		for offset, alias := range options.Aliases {
			t.altNames[aliasIndex+offset] = generalName{tagDNSName, schema.AliasDNSName(p.domain, alias)}
		}
		t.altNames[serviceIndex], t.altNames[serviceIndex+1] = generalName{tagDNSName, serviceName}, generalName{tagDNSName, instanceName}
		t.altNames[2+len(options.Aliases)] = generalName{tagURI, spiffeID}
		t.subjectOID, t.subject = p.chooseSubject(t.altNames[0].value, name.Service)
		if t.subjectOID == oidUnitName && entry.Terms.UsesQualifier {
			t.subjectOID = oidQualifier // It has no length limit, and no grant sets it.
		} else if len(t.subject) > maxCommonNameLength {
			label, namespace := schema.SplitService(t.subject) // A unit name has the same limit. No label ends with a dot.
			t.namespace, t.subject = namespace, label+"."
		}
	case *schema.RenewTransport:
		t.subjectOID, t.subject, t.publicKeyInfo = oidCommonName, replicaCommonName, EncodePublicKeyInfo(operation.TransportKey)
		t.altNames[0] = generalName{tagDNSName, schema.ReplicaDNSName(p.domain, operation.Member)}
	default:
		return nil, fmt.Errorf("operation %T does not issue a certificate", operation)
	}
	return p.encodeTBS(index, &entry.Issuance, &t)
}

// EncodeRootTBS returns the TBSCertificate of the root entry at index. It ignores entry.TBSHash.
func (p *Profile) EncodeRootTBS(index int64, entry *schema.RootEntry) ([]byte, error) {
	p = p.selectIssuer(schema.Issuer{Root: entry.Root, Key: entry.CAKey})
	t := template{
		publicKeyInfo: EncodePublicKeyInfo(entry.CAKey),
		keyUsage:      usageAuthority,
		extensions:    buildConstant(func(b *builder) { p.addRootExtensions(b, entry.Permitted) }),
		altNames:      [3 + schema.MaxAliases]generalName{{tagURI, "spiffe://" + p.domain}},
	}
	return p.encodeTBS(index, &entry.Issuance, &t)
}

func (p *Profile) encodeTBS(index int64, issuance *schema.Issuance, t *template) ([]byte, error) {
	b := &builder{output: make([]byte, 0, 576)}
	b.addElement(asn1.SEQUENCE, func() {
		b.addElement(tagVersion, func() { b.addInteger(2) }) // version 3
		b.addIndex(index)
		b.addRaw(p.algorithm)
		b.addRaw(p.issuer)
		b.addElement(asn1.SEQUENCE, func() {
			b.addTime(issuance.NotBefore)
			b.addTime(issuance.NotAfter)
		})
		if t.subject == "" {
			b.addRaw(p.issuer)
		} else {
			b.addName(attribute{oidOrganizationName, t.granted.Organization}, attribute{oidUnitName, t.granted.OrganizationalUnit}, attribute{oidUnitName, t.namespace}, attribute{t.subjectOID, t.subject})
		}
		b.output = append(b.output, t.publicKeyInfo...)
		b.addElement(tagExtensions, func() {
			b.addElement(asn1.SEQUENCE, func() {
				b.addExtension(oidKeyUsage, true, func() { b.addRaw(t.keyUsage) })
				b.addRaw(t.extensions)
				addAltNames(b, t.altNames[:], t.extraNames)
			})
		})
	})
	return b.output, b.err
}

func addAltNames(b *builder, names []generalName, extraNames []string) {
	b.addExtension(oidSubjectAltName, false, func() {
		b.addElement(asn1.SEQUENCE, func() {
			for _, name := range names {
				if name.tag != 0 {
					b.addString(name.tag, name.value)
				}
			}
			for _, name := range extraNames {
				if address, err := netip.ParseAddr(name); err == nil {
					b.addString(tagIPAddress, string(address.AsSlice()))
				} else {
					b.addString(tagDNSName, name)
				}
			}
		})
	})
}

func encodeDistributionPoint(url string) string {
	return buildConstant(func(b *builder) {
		b.addExtension(oidDistributionPoints, false, func() {
			b.addElement(asn1.SEQUENCE, func() {
				b.addElement(asn1.SEQUENCE, func() {
					b.addElement(tagDistributionPoint, func() {
						b.addElement(tagFullName, func() { b.addString(tagURI, url) })
					})
				})
			})
		})
	})
}

// addLeafExtensions limits a certificate to TLS server and client authentication.
func (p *Profile) addLeafExtensions(b *builder) {
	b.addExtension(oidExtendedKeyUsage, false, func() {
		b.addString(asn1.SEQUENCE, oidServerAuth+oidClientAuth)
	})
	b.addExtension(oidBasicConstraints, true, func() { b.addString(asn1.SEQUENCE, "") })
	p.addAuthorityKeyID(b)
}

// addRootExtensions limits the root to leaves in the domain and in extra. Without a network it excludes every IP address.
func (p *Profile) addRootExtensions(b *builder, extra schema.PermittedNames) {
	b.addExtension(oidBasicConstraints, true, func() {
		b.addElement(asn1.SEQUENCE, func() {
			b.addRaw(booleanTrue)
			b.addInteger(0) // pathLenConstraint
		})
	})
	b.addExtension(oidSubjectKeyID, false, func() { b.addString(asn1.OCTET_STRING, p.keyID) })
	b.addExtension(oidNameConstraints, true, func() {
		b.addElement(asn1.SEQUENCE, func() {
			permitted := []generalName{{tagDNSName, p.domain}}
			if p.isVersion1 { // Rustls rejects every certificate under this constraint.
				permitted = append(permitted, generalName{tagURI, p.domain})
			}
			suffixes, networks := extra.Split()
			for _, suffix := range suffixes {
				permitted = append(permitted, generalName{tagDNSName, suffix})
			}
			for _, network := range networks {
				permitted = append(permitted, generalName{tagIPAddress, string(network.Addr().AsSlice()) + string(net.CIDRMask(network.Bits(), network.Addr().BitLen()))})
			}
			if b.addSubtrees(tagPermittedSubtrees, permitted...); len(networks) > 0 {
				return
			}
			anyIPv4, anyIPv6 := strings.Repeat("\x00", 8), strings.Repeat("\x00", 32) // address and mask
			b.addSubtrees(tagExcludedSubtrees, generalName{tagIPAddress, anyIPv4}, generalName{tagIPAddress, anyIPv6})
		})
	})
}

func (p *Profile) addAuthorityKeyID(b *builder) {
	b.addExtension(oidAuthorityKeyID, false, func() {
		b.addElement(asn1.SEQUENCE, func() { b.addString(tagKeyID, p.keyID) })
	})
}
