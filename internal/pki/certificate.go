package pki

import (
	"fmt"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/schema"
)

// replicaCommonName contains a space, so that it differs from that of every service.
const replicaCommonName = "Septet replica"

// A template holds the fields in which certificates differ.
type template struct {
	// commonName is empty for the root, whose subject is the issuer.
	commonName    string
	publicKeyInfo []byte
	keyUsage      string
	altNames      []generalName
}

// EncodeCertificateTBS returns the TBSCertificate of the entry at index, which is also its serial
// number. It ignores entry.TBSHash, and does not validate the request's names or key.
func (p *Profile) EncodeCertificateTBS(index int64, entry *schema.CertificateEntry) ([]byte, error) {
	t := template{keyUsage: usageSign}
	switch operation := entry.Request.Operation.(type) {
	case *schema.Issue:
		t.commonName, t.publicKeyInfo = operation.Name.Service, operation.PublicKeyInfo
		if isRSA(t.publicKeyInfo) {
			t.keyUsage = usageSignAndEncipher
		}
		t.altNames = []generalName{
			{tagDNSName, schema.ServiceDNSName(p.domain, operation.Name.Service)},
			{tagDNSName, schema.InstanceDNSName(p.domain, operation.Name)},
			{tagURI, FormatSPIFFEID(p.domain, operation.Name.Service)},
		}
	case *schema.RenewTransport:
		t.commonName, t.publicKeyInfo = replicaCommonName, EncodePublicKeyInfo(operation.TransportKey)
		t.altNames = []generalName{{tagDNSName, schema.ReplicaDNSName(p.domain, operation.Member)}}
	default:
		return nil, fmt.Errorf("operation %T does not issue a certificate", operation)
	}
	return p.encodeTBS(index, &entry.Issuance, &t, func(b *cryptobyte.Builder) {
		b.AddBytes(p.leafConstraints)
		b.AddBytes(p.authorityKeyID)
	})
}

// EncodeRootTBS returns the TBSCertificate of the root entry at index. It ignores entry.TBSHash.
func (p *Profile) EncodeRootTBS(index int64, entry *schema.RootEntry) ([]byte, error) {
	t := template{
		publicKeyInfo: EncodePublicKeyInfo(entry.CAKey),
		keyUsage:      usageAuthority,
		altNames:      []generalName{{tagURI, "spiffe://" + p.domain}},
	}
	return p.encodeTBS(index, &entry.Issuance, &t, p.addRootConstraints)
}

func (p *Profile) encodeTBS(index int64, issuance *schema.Issuance, t *template, addExtensions cryptobyte.BuilderContinuation) ([]byte, error) {
	b := cryptobyte.NewBuilder(make([]byte, 0, 576))
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		addBytes(b, tagVersion, []byte{0x02, 0x01, 0x02}) // INTEGER 2 is version 3
		addIndex(b, index)
		b.AddBytes([]byte(algorithmEd25519))
		b.AddBytes(p.issuer)
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			addTime(b, issuance.NotBefore)
			addTime(b, issuance.NotAfter)
		})
		if t.commonName == "" {
			b.AddBytes(p.issuer)
		} else {
			addName(b, t.commonName)
		}
		b.AddBytes(t.publicKeyInfo)
		b.AddASN1(tagExtensions, func(b *cryptobyte.Builder) {
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
				addExtension(b, oidKeyUsage, true, func(b *cryptobyte.Builder) { b.AddBytes([]byte(t.keyUsage)) })
				addExtensions(b)
				addAltNames(b, t.altNames)
			})
		})
	})
	return b.Bytes()
}

func addAltNames(b *cryptobyte.Builder, names []generalName) {
	addExtension(b, oidSubjectAltName, false, func(b *cryptobyte.Builder) {
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			for _, name := range names {
				addBytes(b, name.tag, []byte(name.value))
			}
		})
	})
}

// addLeafConstraints limits a certificate to TLS server and client authentication.
func addLeafConstraints(b *cryptobyte.Builder) {
	addExtension(b, oidExtendedKeyUsage, false, func(b *cryptobyte.Builder) {
		addBytes(b, asn1.SEQUENCE, []byte(oidServerAuth+oidClientAuth))
	})
	addExtension(b, oidBasicConstraints, true, func(b *cryptobyte.Builder) { addBytes(b, asn1.SEQUENCE, nil) })
}

// addRootConstraints limits the root to leaves in the domain, without IP addresses.
func (p *Profile) addRootConstraints(b *cryptobyte.Builder) {
	addExtension(b, oidBasicConstraints, true, func(b *cryptobyte.Builder) {
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			b.AddASN1Boolean(true)
			b.AddASN1Int64(0) // pathLenConstraint
		})
	})
	addExtension(b, oidSubjectKeyID, false, func(b *cryptobyte.Builder) { b.AddASN1OctetString(p.keyID) })
	addExtension(b, oidNameConstraints, true, func(b *cryptobyte.Builder) {
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			addSubtrees(b, tagPermittedSubtrees, generalName{tagDNSName, p.domain}, generalName{tagURI, p.domain})
			anyIPv4, anyIPv6 := strings.Repeat("\x00", 8), strings.Repeat("\x00", 32) // address and mask
			addSubtrees(b, tagExcludedSubtrees, generalName{tagIPAddress, anyIPv4}, generalName{tagIPAddress, anyIPv6})
		})
	})
}
