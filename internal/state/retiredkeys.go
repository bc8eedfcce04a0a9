package state

import (
	"encoding/binary"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
)

// From state version 3 on, the record of a retired host key or of a join token leaves a 64-bit fingerprint when it
// expires, so the key is never registered again. The fingerprints are in a tree of pages. A full page has 16 children,
// which the next four bits of a fingerprint select. See journal/bugs/authorization/retired-key-forgotten.md.
const fingerprintsPerPage = 512

type retiredKeyPage struct{ Fingerprints []uint64 }

func (p *retiredKeyPage) Wire(c *wire.Codec) {
	wire.Slice(c, &p.Fingerprints, fingerprintsPerPage, wire.Uint64)
}

// computeFingerprint takes the key of a principal or token record. Both have the same hash after their first byte.
func computeFingerprint(recordKey trie.Key) uint64 { return binary.BigEndian.Uint64(recordKey[1:]) }

// findRetiredKeyPage returns the page that has fingerprint, or else the page that must take it.
func findRetiredKeyPage(records recordSource, fingerprint uint64) (key trie.Key, page *retiredKeyPage, found bool) {
	for prefixBits := 0; ; prefixBits += 4 { // a page with a prefix of 64 bits is never full
		key = kindRetiredKeyPage.orderedKey(int64(fingerprint >> (64 - prefixBits)))
		key[9] = byte(prefixBits)
		page, _ = loadRecord[retiredKeyPage](records, key)
		if found = slices.Contains(page.Fingerprints, fingerprint); found || len(page.Fingerprints) < fingerprintsPerPage {
			return key, page, found
		}
	}
}

// expireKeyRecord replaces a principal or token record by its fingerprint.
func (t *transaction) expireKeyRecord(recordKey trie.Key) {
	if recordKind(recordKey[0]) == kindToken {
		t.noteTokenChange(recordKey)
	}
	t.records.Delete(recordKey)
	if t.rules.KeepsKeyFingerprints {
		t.storeFingerprint(recordKey)
	}
}

// makeModulusKey returns the key whose fingerprint stands for an RSA key. No record has that key.
func makeModulusKey(modulus []byte) trie.Key { return kindPrincipal.hashKey(modulus) }

func (t *transaction) storeFingerprint(recordKey trie.Key) {
	fingerprint := computeFingerprint(recordKey)
	if key, page, found := findRetiredKeyPage(t.records, fingerprint); !found {
		page.Fingerprints = append(page.Fingerprints, fingerprint)
		t.storeRecord(key, page)
	}
}

func (t *transaction) hasFingerprint(recordKey trie.Key) bool {
	_, _, found := findRetiredKeyPage(t.records, computeFingerprint(recordKey))
	return found
}
