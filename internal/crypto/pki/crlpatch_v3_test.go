package pki

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func encodeUnsignedList(t testing.TB, indexes []int64) (tbs, der []byte) {
	const now = 1_800_000_000_000
	var revocations []Revocation
	for _, index := range indexes {
		revocations = append(revocations, Revocation{Index: index, Time: now})
	}
	entry := &schema.RevocationListEntry{Issuance: schema.Issuance{NotBefore: now, NotAfter: now}}
	tbs, err := NewProfile(&schema.Genesis{Domain: "example.test"}).EncodeRevocationListTBS(1, entry, revocations)
	if err != nil {
		t.Fatal(err)
	}
	return tbs, Assemble(tbs, schema.Signature{1})
}

func drawIndexes(random *rand.Rand, maxIndex int64, probability float64) (indexes []int64) {
	for index := range maxIndex {
		if random.Float64() < probability {
			indexes = append(indexes, index+1)
		}
	}
	return indexes
}

func TestPatchRestoresAnyRevocationList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		base, _ := encodeUnsignedList(t, drawIndexes(random, random.Int64N(300), random.Float64()))
		_, expected := encodeUnsignedList(t, drawIndexes(random, random.Int64N(300), random.Float64()))
		for _, base := range [][]byte{base, nil} {
			patched, err := PatchRevocationList(base, DiffRevocationLists(base, expected))
			if err != nil || !bytes.Equal(patched, expected) {
				t.Fatalf("patched list is %x with error %v, expected %x", patched, err, expected)
			}
		}
	}
}

func TestPatchLengthFollowsTheChange(t *testing.T) {
	indexes := drawIndexes(rand.New(rand.NewPCG(1, 2)), 40_000, 0.5)
	base, _ := encodeUnsignedList(t, slices.Delete(slices.Clone(indexes), 9000, 9001))
	_, target := encodeUnsignedList(t, indexes[500:])
	patch := DiffRevocationLists(base, target)
	t.Logf("the CRL has %d bytes and the patch %d", len(target), len(patch))
	if len(patch) > 400 {
		t.Errorf("patch for one new and 500 expired entries has %d bytes, expected at most 400", len(patch))
	}
}

func FuzzPatchRevocationList(f *testing.F) {
	base, _ := encodeUnsignedList(f, []int64{1, 2, 300})
	_, target := encodeUnsignedList(f, []int64{2, 3, 300})
	f.Add(base, target)
	f.Add(base, DiffRevocationLists(base, target))
	f.Fuzz(func(t *testing.T, base, input []byte) {
		if patched, _ := PatchRevocationList(base, input); len(patched) > len(base)+len(input) {
			t.Errorf("result has %d bytes, expected at most %d", len(patched), len(base)+len(input))
		}
		if patched, err := PatchRevocationList(base, DiffRevocationLists(base, input)); err != nil || !bytes.Equal(patched, input) {
			t.Errorf("patched list is %x with error %v, expected %x", patched, err, input)
		}
	})
}
