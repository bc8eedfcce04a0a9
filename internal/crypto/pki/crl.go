package pki

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/schema"
)

// A Revocation is one entry of a CRL.
type Revocation struct {
	// Index is the certificate's log index and serial number.
	Index int64
	// Time is a whole second.
	Time schema.Timestamp
}

// FormatRevocationListName returns the name of the DER CRL of root below a distribution point.
func FormatRevocationListName(root schema.RootID) string { return fmt.Sprintf("%d.crl", root) }

// EncodeRevocationListTBS returns the TBSCertList of entry, with a log index as its CRL
// number. It lists revocations in the given order and ignores entry.TBSHash.
func (p *Profile) EncodeRevocationListTBS(index int64, entry *schema.RevocationListEntry, revocations []Revocation) ([]byte, error) {
	entries, err := EncodeRevocations(revocations)
	before, after, frameErr := p.FrameRevocationListTBS(index, entry, len(entries))
	return slices.Concat(before, entries, after), cmp.Or(err, frameErr)
}

// FrameRevocationListTBS returns the bytes of that TBSCertList around entryLength bytes from EncodeRevocations.
func (p *Profile) FrameRevocationListTBS(index int64, entry *schema.RevocationListEntry, entryLength int) (before, after []byte, err error) {
	p = p.selectIssuer(entry.Issuer)
	b := &builder{output: make([]byte, 0, 192)}
	b.addInteger(1) // version 2
	b.addRaw(algorithmEd25519)
	b.addRaw(p.issuer)
	b.addTime(entry.NotBefore)
	b.addTime(entry.NotAfter)
	prefixLength := len(b.output)
	b.addElement(tagCRLExtensions, func() {
		b.addElement(asn1.SEQUENCE, func() {
			p.addAuthorityKeyID(b)
			b.addExtension(oidCRLNumber, false, func() { b.addIndex(index) })
		})
	})
	before, after = crl.FrameTBS(b.output[:prefixLength], entryLength, b.output[prefixLength:])
	return before, after, b.err
}

// EncodeRevocations returns the DER entries of revocations, in the given order.
func EncodeRevocations(revocations []Revocation) ([]byte, error) {
	b := &builder{output: make([]byte, 0, 24*len(revocations))}
	for _, revocation := range revocations {
		b.addElement(asn1.SEQUENCE, func() {
			b.addIndex(revocation.Index)
			b.addTime(revocation.Time)
		})
	}
	return b.output, b.err
}
