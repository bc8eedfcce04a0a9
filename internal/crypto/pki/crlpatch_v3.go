package pki

import (
	"bytes"
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// DiffRevocationLists returns the patch from the TBSCertList base, which may be nil, to the DER CRL
// target. Its length follows the entries that were added, not those that both lists have.
//
// A patch is a sequence of steps. Each has three 4-byte lengths, of a literal to append, of base to
// skip and of base to append, and then the literal.
func DiffRevocationLists(base, target []byte) (patch []byte) {
	baseOffset, baseEntries := findRevocations(base)
	targetOffset, targetEntries := findRevocations(target)
	// The steps so far cover base up to baseEnd and target up to targetEnd.
	baseEnd, targetEnd := 0, 0
	addStep := func(literal []byte, skipLength, copyLength int) {
		for _, length := range []int{len(literal), skipLength, copyLength} {
			patch = binary.BigEndian.AppendUint32(patch, uint32(length))
		}
		patch = append(patch, literal...)
		baseEnd, targetEnd = baseEnd+skipLength+copyLength, targetEnd+len(literal)+copyLength
	}
	// DER entries in ascending order of serial numbers are also in ascending order of bytes.
	for i, j := 0, 0; i < len(baseEntries) && j < len(targetEntries); {
		baseEntry, targetEntry := getFirstEntry(baseEntries[i:]), getFirstEntry(targetEntries[j:])
		switch bytes.Compare(baseEntry, targetEntry) {
		case -1:
			i += len(baseEntry)
		case +1:
			j += len(targetEntry)
		default:
			length := measureCommonEntries(baseEntries[i:], targetEntries[j:])
			addStep(target[targetEnd:targetOffset+j], baseOffset+i-baseEnd, length)
			i, j = i+length, j+length
		}
	}
	addStep(target[targetEnd:], 0, 0)
	return patch
}

// PatchRevocationList applies an untrusted patch to base. The result is no longer than both together.
func PatchRevocationList(base, patch []byte) ([]byte, error) {
	target := make([]byte, 0, len(base)+len(patch))
	for source, steps := cryptobyte.String(base), cryptobyte.String(patch); !steps.Empty(); {
		var literalLength, skipLength, copyLength uint32
		if !steps.ReadUint32(&literalLength) || !steps.ReadUint32(&skipLength) || !steps.ReadUint32(&copyLength) ||
			uint64(literalLength) > uint64(len(steps)) || uint64(skipLength)+uint64(copyLength) > uint64(len(source)) {
			return nil, errors.New("CRL patch is truncated or exceeds its base")
		}
		target = append(append(target, steps[:literalLength]...), source[skipLength:][:copyLength]...)
		source, steps = source[skipLength:][copyLength:], steps[literalLength:]
	}
	return target, nil
}

// findRevocations returns the content of revokedCertificates in a CRL or a TBSCertList, and its offset.
func findRevocations(der []byte) (offset int, entries []byte) {
	input := cryptobyte.String(der)
	if tbs, _, err := Split(der); err == nil {
		input = tbs
	}
	var fields, content cryptobyte.String
	var tag asn1.Tag
	isValid := input.ReadASN1(&fields, asn1.SEQUENCE)
	for range 5 { // version, signature, issuer, thisUpdate and nextUpdate
		isValid = isValid && fields.ReadAnyASN1(&content, &tag)
	}
	if !isValid || !fields.ReadASN1(&content, asn1.SEQUENCE) {
		return 0, nil
	}
	return cap(der) - cap(content), content // content is a subslice of der
}

// getFirstEntry returns a prefix of entries that is not empty. An entry's length takes one byte.
func getFirstEntry(entries []byte) []byte {
	if len(entries) < 2 {
		return entries
	}
	return entries[:min(2+int(entries[1]), len(entries))]
}

// measureCommonEntries returns the length of the entries with which both a and b start.
func measureCommonEntries(a, b []byte) (length int) {
	for length < len(a) {
		entry := getFirstEntry(a[length:])
		if !bytes.HasPrefix(b[length:], entry) {
			break
		}
		length += len(entry)
	}
	return length
}
