// Package crl handles DER certificate revocation lists (RFC 5280) without decoding their entries, each of which
// takes crypto/x509 several hundred bytes and a microsecond. It checks no signature. See journal/revocation-changes.md.
//
// Invariant: the cluster's lists are in ascending order of serial numbers, which is also that of their entries' bytes.
// For any other input a result may be wrong, and no function panics.
package crl

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// Parts are the ranges of a DER CRL.
type Parts struct {
	// Prefix and Suffix are the fields of the TBSCertList before and after revokedCertificates.
	Prefix, Suffix []byte
	Entries        Entries
	// Signature holds the fields after the TBSCertList.
	Signature []byte

	tbs []byte
}

// Split returns the Parts of der, which alias it.
func Split(der []byte) (parts Parts, err error) {
	input := cryptobyte.String(der)
	var body, tbs, fields, entries cryptobyte.String
	isValid := input.ReadASN1(&body, asn1.SEQUENCE) && body.ReadASN1Element(&tbs, asn1.SEQUENCE)
	parts.tbs, parts.Signature = tbs, body
	isValid = isValid && tbs.ReadASN1(&fields, asn1.SEQUENCE)
	parts.Prefix = fields
	isValid = isValid && fields.SkipOptionalASN1(asn1.INTEGER) && fields.SkipASN1(asn1.SEQUENCE) && fields.SkipASN1(asn1.SEQUENCE)
	for range 2 { // thisUpdate and nextUpdate
		isValid = isValid && fields.SkipOptionalASN1(asn1.UTCTime) && fields.SkipOptionalASN1(asn1.GeneralizedTime)
	}
	parts.Prefix = parts.Prefix[:len(parts.Prefix)-len(fields)]
	if !isValid || !fields.ReadOptionalASN1(&entries, nil, asn1.SEQUENCE) {
		return Parts{}, errors.New("input is not a DER CRL")
	}
	if !input.Empty() {
		return Parts{}, fmt.Errorf("CRL has %d trailing bytes", len(input))
	}
	parts.Entries, parts.Suffix = Entries(entries), fields
	return parts, nil
}

// Join is the inverse of Split.
func (p *Parts) Join() []byte { return p.joinWithChanges(Changes{}) }

// maxHeaderLength is that of the three SEQUENCE headers before the first entry.
const maxHeaderLength = 3 * 10

// joinWithChanges copies the entries only once, since a long list is most of an agent's memory. It leaves room before them
// for the headers, which depend on their length.
func (p *Parts) joinWithChanges(changes Changes) []byte {
	start := maxHeaderLength + len(p.Prefix)
	output := p.Entries.appendMerged(make([]byte, start, start+len(p.Entries)+len(changes.Added)+len(p.Suffix)+len(p.Signature)), changes.Added, true)
	if len(changes.Removed) > 0 {
		output = output[start:].appendMerged(output[:start], changes.Removed, false)
	}
	entryLength := len(output) - start
	before, after := FrameTBS(p.Prefix, entryLength, p.Suffix)
	before = append(encodeSequenceHeader(len(before)+entryLength+len(after)+len(p.Signature)), before...)
	output = output[start-len(before):]
	copy(output, before)
	return append(append(output, after...), p.Signature...)
}

// FrameTBS returns the bytes of a TBSCertList before and after its entryLength bytes of entries. The arguments are those of Parts.
func FrameTBS(prefix []byte, entryLength int, suffix []byte) (before, after []byte) {
	var entryHeader []byte
	if entryLength > 0 {
		entryHeader = encodeSequenceHeader(entryLength)
	}
	header := encodeSequenceHeader(len(prefix) + len(entryHeader) + entryLength + len(suffix))
	return bytes.Join([][]byte{header, prefix, entryHeader}, nil), suffix
}

func encodeSequenceHeader(length int) []byte {
	if length < 0x80 {
		return []byte{byte(asn1.SEQUENCE), byte(length)}
	}
	var digits []byte
	for ; length > 0; length >>= 8 {
		digits = append([]byte{byte(length)}, digits...)
	}
	return append([]byte{byte(asn1.SEQUENCE), 0x80 | byte(len(digits))}, digits...)
}

// ParseWithoutEntries is x509.ParseRevocationList, but leaves RevokedCertificateEntries empty and refuses trailing bytes.
func ParseWithoutEntries(der []byte) (*x509.RevocationList, error) {
	parts, err := Split(der)
	if err != nil {
		return nil, err
	}
	parts.Entries = nil
	list, err := x509.ParseRevocationList(parts.Join())
	if err == nil {
		list.Raw, list.RawTBSRevocationList = der, parts.tbs
	}
	return list, err
}
