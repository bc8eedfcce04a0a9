package state

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"os"
	"slices"
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// Each file holds a random history with refused requests, as batches with 2-byte lengths. Each digest
// is that of the entries which the release derives from the file. Neither may ever change.
func TestVersion1RulesDeriveTheReleasedEntries(t *testing.T) {
	t.Parallel()
	h := newHarness(t, useVersion1)
	file, err := os.ReadFile("testdata/version1-batches")
	h.requireNoError(err)
	requireEqual(t, "digest of the entries", h.executeRecordedBatches(file), "fc448c9e086d1eb8f6c092074f1201bf0c20c7e53b28456e8bb23fdb37bc42a1")
}

// The history starts at state version 1, and covers three weeks of log age.
func TestVersion2RulesDeriveTheReleasedEntries(t *testing.T) {
	t.Parallel()
	h := newHarness(t, useVersion1)
	file := readCompressedFile(t, "testdata/version2-batches.gz")
	requireEqual(t, "digest of the entries", h.executeRecordedBatches(file), "f211e1ec36a73b5912add2ec2c57870067a46a2ca8b41d49b5a54602e5b2be3a")
}

// The file holds the entries, with 2-byte lengths, of the logs that the tests of this package wrote at 846c52b0. They
// include upgrades from versions 1 and 2, standbys, recorded losses, every report of a lost value and skipped epochs.
func TestLogsOfVersion3Replay(t *testing.T) {
	t.Parallel()
	var machine *Machine
	var batch [][]byte
	logCount := 0
	for input, entry := cryptobyte.String(readCompressedFile(t, "testdata/version3-logs.gz")), cryptobyte.String(nil); input.ReadUint16LengthPrefixed(&entry); {
		if batch = append(batch, entry); !schema.IsSeal(entry) {
			continue
		}
		first, err := schema.ParseEntry(batch[0])
		testutil.RequireNoError(t, err)
		if genesis, isGenesis := first.(*schema.Genesis); isGenesis {
			machine, err = ReplayGenesis(genesis, batch)
			logCount++
		} else {
			_, err = machine.Replay(batch, SkipSignatures)
		}
		if batch = nil; err != nil {
			t.Fatalf("log %d: %v", logCount, err)
		}
	}
	requireEqual(t, "log count", logCount, 137)
}

func readCompressedFile(t *testing.T, path string) []byte {
	compressed, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	testutil.RequireNoError(t, err)
	file, err := io.ReadAll(reader)
	testutil.RequireNoError(t, err)
	return file
}

// executeRecordedBatches returns the digest of the entries. A length of 0 stands for an empty batch of the
// first member that advances the age by the maximum step.
func (h *harness) executeRecordedBatches(file []byte) string {
	digest := sha256.New()
	for input, payload := cryptobyte.String(file), cryptobyte.String(nil); input.ReadUint16LengthPrefixed(&payload); {
		batch, err := ParseBatch(payload)
		h.requireNoError(err)
		if view := h.getView(); payload.Empty() {
			batch.Proposer, batch.Time = view.Membership().Members[0].ID, view.Seal().Time+toMilliseconds(view.Parameters().MaxAgeStep())
		}
		digest.Write(slices.Concat(h.machine.Execute(batch.Proposer, batch.Time, VerifyRequests(h.hash, batch.Requests)).Entries...))
	}
	return hex.EncodeToString(digest.Sum(nil))
}
