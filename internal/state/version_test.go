package state

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"slices"
	"testing"

	"golang.org/x/crypto/cryptobyte"
)

// The file holds a random history with refused requests, as batches with 2-byte lengths. The digest
// is that of the entries which the first release derives from it. Neither may ever change.
func TestVersion1RulesDeriveTheReleasedEntries(t *testing.T) {
	h := newHarness(t, useVersion1)
	file, err := os.ReadFile("testdata/version1-batches")
	h.requireNoError(err)
	digest := sha256.New()
	for input, payload := cryptobyte.String(file), cryptobyte.String(nil); input.ReadUint16LengthPrefixed(&payload); {
		batch, err := ParseBatch(payload)
		h.requireNoError(err)
		digest.Write(slices.Concat(h.machine.Execute(batch.Proposer, batch.Time, VerifyRequests(h.hash, batch.Requests)).Entries...))
	}
	requireEqual(t, "digest of the entries", hex.EncodeToString(digest.Sum(nil)), "fc448c9e086d1eb8f6c092074f1201bf0c20c7e53b28456e8bb23fdb37bc42a1")
}
