package pki

import (
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/schema"
)

// A Revocation is one entry of a CRL.
type Revocation struct {
	// Index is the certificate's log index and serial number.
	Index int64
	// Time is a whole second.
	Time schema.Timestamp
}

// EncodeRevocationListTBS returns the TBSCertList of the entry at index, which is also its CRL
// number. It lists revocations in the given order and ignores entry.TBSHash.
func (p *Profile) EncodeRevocationListTBS(index int64, entry *schema.RevocationListEntry, revocations []Revocation) ([]byte, error) {
	b := cryptobyte.NewBuilder(make([]byte, 0, 192+24*len(revocations)))
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1Int64(1) // version 2
		b.AddBytes([]byte(algorithmEd25519))
		b.AddBytes(p.issuer)
		addTime(b, entry.NotBefore)
		addTime(b, entry.NotAfter)
		if len(revocations) > 0 {
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) { addRevocations(b, revocations) })
		}
		b.AddASN1(tagCRLExtensions, func(b *cryptobyte.Builder) {
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
				b.AddBytes(p.authorityKeyID)
				addExtension(b, oidCRLNumber, false, func(b *cryptobyte.Builder) { addIndex(b, index) })
			})
		})
	})
	return b.Bytes()
}

func addRevocations(b *cryptobyte.Builder, revocations []Revocation) {
	for _, revocation := range revocations {
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			addIndex(b, revocation.Index)
			addTime(b, revocation.Time)
		})
	}
}
