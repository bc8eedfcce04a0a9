package pki

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/schema"
)

// MaxTime is 9999-12-31T23:59:59Z, the last time that X.509 can encode. As a notAfter it means
// that the certificate does not expire (RFC 5280, section 4.1.2.5).
const MaxTime schema.Timestamp = 253402300799000

// Complete DER elements.
const (
	booleanTrue      = "\x01\x01\xff"
	algorithmEd25519 = "\x30\x05\x06\x03\x2b\x65\x70" // AlgorithmIdentifier of 1.3.101.112

	oidCommonName         = "\x06\x03\x55\x04\x03"                     // 2.5.4.3
	oidOrganizationName   = "\x06\x03\x55\x04\x0a"                     // 2.5.4.10
	oidUnitName           = "\x06\x03\x55\x04\x0b"                     // 2.5.4.11
	oidQualifier          = "\x06\x03\x55\x04\x2e"                     // 2.5.4.46, dnQualifier
	oidSubjectKeyID       = "\x06\x03\x55\x1d\x0e"                     // 2.5.29.14
	oidKeyUsage           = "\x06\x03\x55\x1d\x0f"                     // 2.5.29.15
	oidSubjectAltName     = "\x06\x03\x55\x1d\x11"                     // 2.5.29.17
	oidBasicConstraints   = "\x06\x03\x55\x1d\x13"                     // 2.5.29.19
	oidCRLNumber          = "\x06\x03\x55\x1d\x14"                     // 2.5.29.20
	oidNameConstraints    = "\x06\x03\x55\x1d\x1e"                     // 2.5.29.30
	oidDistributionPoints = "\x06\x03\x55\x1d\x1f"                     // 2.5.29.31
	oidAuthorityKeyID     = "\x06\x03\x55\x1d\x23"                     // 2.5.29.35
	oidExtendedKeyUsage   = "\x06\x03\x55\x1d\x25"                     // 2.5.29.37
	oidServerAuth         = "\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x01" // 1.3.6.1.5.5.7.3.1
	oidClientAuth         = "\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x02" // 1.3.6.1.5.5.7.3.2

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
	tagDistributionPoint asn1.Tag = 0xa0
	tagFullName          asn1.Tag = 0xa0
	tagPermittedSubtrees asn1.Tag = 0xa0
	tagExcludedSubtrees  asn1.Tag = 0xa1
)

// A builder appends DER to one buffer. It stands in for cryptobyte.Builder, which allocates for
// every nested element: see journal/der-encoder.md.
type builder struct {
	output []byte
	err    error
}

// buildConstant returns the output of a function that cannot fail.
func buildConstant(add func(*builder)) string {
	var b builder
	add(&b)
	return string(b.output)
}

func (b *builder) addRaw(der string) { b.output = append(b.output, der...) }

// addElement adds the element whose content addContent adds.
func (b *builder) addElement(tag asn1.Tag, addContent func()) {
	b.output = append(b.output, byte(tag), 0)
	start := len(b.output)
	addContent()
	length := uint64(len(b.output) - start)
	if length < 0x80 {
		b.output[start-1] = byte(length)
		return
	}
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], length)
	width := (bits.Len64(length) + 7) / 8
	b.output[start-1] = 0x80 | byte(width)
	b.output = slices.Insert(b.output, start, digits[8-width:]...)
}

func (b *builder) addString(tag asn1.Tag, content string) {
	b.addElement(tag, func() { b.addRaw(content) })
}

// addInteger adds a non-negative INTEGER, whose first bit must be zero.
func (b *builder) addInteger(value int64) {
	b.addElement(asn1.INTEGER, func() {
		for shift := bits.Len64(uint64(value)) / 8 * 8; shift >= 0; shift -= 8 {
			b.output = append(b.output, byte(value>>shift))
		}
	})
}

// addIndex adds a log index as a serial or CRL number, which must be positive.
func (b *builder) addIndex(index int64) {
	if index <= 0 {
		b.err = fmt.Errorf("log index is %d, expected a positive value", index)
		return
	}
	b.addInteger(index)
}

// An attribute is one relative distinguished name.
type attribute struct{ oid, value string }

// addName adds the distinguished name of those attributes whose value is not empty.
func (b *builder) addName(attributes ...attribute) {
	b.addElement(asn1.SEQUENCE, func() {
		for _, added := range attributes {
			if added.value == "" {
				continue
			}
			tag := asn1.UTF8String
			if added.oid == oidQualifier {
				tag = asn1.PrintableString
			}
			b.addElement(asn1.SET, func() {
				b.addElement(asn1.SEQUENCE, func() {
					b.addRaw(added.oid)
					b.addString(tag, added.value)
				})
			})
		}
	})
}

// addTime adds a UTCTime before 2050 and a GeneralizedTime from then on.
func (b *builder) addTime(timestamp schema.Timestamp) {
	if timestamp < 0 || timestamp > MaxTime || timestamp%1000 != 0 {
		b.err = fmt.Errorf("time is %d ms, expected a whole second from 1970 to 9999", timestamp)
		return
	}
	t := timestamp.Time().UTC()
	year, month, day := t.Date()
	hour, minute, second := t.Clock()
	tag, fields := asn1.GeneralizedTime, []int{year / 100, year % 100, int(month), day, hour, minute, second}
	if year < 2050 {
		tag, fields = asn1.UTCTime, fields[1:]
	}
	b.output = append(b.output, byte(tag), byte(2*len(fields)+1))
	for _, field := range fields {
		b.output = append(b.output, byte('0'+field/10), byte('0'+field%10))
	}
	b.output = append(b.output, 'Z')
}

func (b *builder) addExtension(oid string, critical bool, addValue func()) {
	b.addElement(asn1.SEQUENCE, func() {
		b.addRaw(oid)
		if critical {
			b.addRaw(booleanTrue)
		}
		b.addElement(asn1.OCTET_STRING, addValue)
	})
}

// A generalName is one GeneralName of RFC 5280.
type generalName struct {
	tag   asn1.Tag
	value string
}

func (b *builder) addSubtrees(tag asn1.Tag, bases ...generalName) {
	b.addElement(tag, func() {
		for _, base := range bases {
			b.addElement(asn1.SEQUENCE, func() { b.addString(base.tag, base.value) })
		}
	})
}
