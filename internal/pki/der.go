package pki

import (
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/schema"
)

// MaxTime is 9999-12-31T23:59:59Z, the last time that X.509 can encode. As a notAfter it means
// that the certificate does not expire (RFC 5280, section 4.1.2.5).
const MaxTime schema.Timestamp = 253402300799000

// Complete DER elements.
const (
	algorithmEd25519 = "\x30\x05\x06\x03\x2b\x65\x70" // AlgorithmIdentifier of 1.3.101.112

	oidCommonName       = "\x06\x03\x55\x04\x03"                     // 2.5.4.3
	oidSubjectKeyID     = "\x06\x03\x55\x1d\x0e"                     // 2.5.29.14
	oidKeyUsage         = "\x06\x03\x55\x1d\x0f"                     // 2.5.29.15
	oidSubjectAltName   = "\x06\x03\x55\x1d\x11"                     // 2.5.29.17
	oidBasicConstraints = "\x06\x03\x55\x1d\x13"                     // 2.5.29.19
	oidCRLNumber        = "\x06\x03\x55\x1d\x14"                     // 2.5.29.20
	oidNameConstraints  = "\x06\x03\x55\x1d\x1e"                     // 2.5.29.30
	oidAuthorityKeyID   = "\x06\x03\x55\x1d\x23"                     // 2.5.29.35
	oidExtendedKeyUsage = "\x06\x03\x55\x1d\x25"                     // 2.5.29.37
	oidServerAuth       = "\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x01" // 1.3.6.1.5.5.7.3.1
	oidClientAuth       = "\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x02" // 1.3.6.1.5.5.7.3.2

	usageSign            = "\x03\x02\x07\x80" // digitalSignature
	usageSignAndEncipher = "\x03\x02\x05\xa0" // digitalSignature, keyEncipherment
	usageAuthority       = "\x03\x02\x01\x06" // keyCertSign, cRLSign
)

// Context-specific tags of RFC 5280.
const (
	tagKeyID     asn1.Tag = 0x80
	tagDNSName   asn1.Tag = 0x82
	tagURI       asn1.Tag = 0x86
	tagIPAddress asn1.Tag = 0x87

	tagVersion           asn1.Tag = 0xa0
	tagExtensions        asn1.Tag = 0xa3
	tagCRLExtensions     asn1.Tag = 0xa0
	tagPermittedSubtrees asn1.Tag = 0xa0
	tagExcludedSubtrees  asn1.Tag = 0xa1
)

// buildConstant returns the output of a continuation that cannot fail.
func buildConstant(add cryptobyte.BuilderContinuation) []byte {
	var b cryptobyte.Builder
	add(&b)
	return b.BytesOrPanic()
}

func addBytes(b *cryptobyte.Builder, tag asn1.Tag, content []byte) {
	b.AddASN1(tag, func(b *cryptobyte.Builder) { b.AddBytes(content) })
}

// addName adds a distinguished name that has only a common name.
func addName(b *cryptobyte.Builder, commonName string) {
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1(asn1.SET, func(b *cryptobyte.Builder) {
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
				b.AddBytes([]byte(oidCommonName))
				addBytes(b, asn1.UTF8String, []byte(commonName))
			})
		})
	})
}

// addTime adds a UTCTime before 2050 and a GeneralizedTime from then on.
func addTime(b *cryptobyte.Builder, timestamp schema.Timestamp) {
	if timestamp < 0 || timestamp > MaxTime || timestamp%1000 != 0 {
		b.SetError(fmt.Errorf("time is %d ms, expected a whole second from 1970 to 9999", timestamp))
		return
	}
	t := timestamp.Time()
	text := t.AppendFormat(make([]byte, 0, 16), "20060102150405Z")
	if t.Year() < 2050 {
		addBytes(b, asn1.UTCTime, text[2:])
	} else {
		addBytes(b, asn1.GeneralizedTime, text)
	}
}

// addIndex adds a log index as a serial or CRL number, which must be positive.
func addIndex(b *cryptobyte.Builder, index int64) {
	if index <= 0 {
		b.SetError(fmt.Errorf("log index is %d, expected a positive value", index))
		return
	}
	b.AddASN1Int64(index)
}

func addExtension(b *cryptobyte.Builder, oid string, critical bool, addValue cryptobyte.BuilderContinuation) {
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddBytes([]byte(oid))
		if critical {
			b.AddASN1Boolean(true)
		}
		b.AddASN1(asn1.OCTET_STRING, addValue)
	})
}

// A generalName is one GeneralName of RFC 5280.
type generalName struct {
	tag   asn1.Tag
	value string
}

func addSubtrees(b *cryptobyte.Builder, tag asn1.Tag, bases ...generalName) {
	b.AddASN1(tag, func(b *cryptobyte.Builder) {
		for _, base := range bases {
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) { addBytes(b, base.tag, []byte(base.value)) })
		}
	})
}
