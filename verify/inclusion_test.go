package verify

import (
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
)

func TestInclusionCheckAgreesWithTlog(t *testing.T) {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	cache, acceptedCount := new(nodeCache), 0
	compare := func(tree schema.Tree, index int64, entry []byte, proof tlog.RecordProof) {
		t.Helper()
		expected := tlog.CheckRecord(proof, tree.Size, tree.Root, index, tlog.RecordHash(entry)) == nil
		if cache.provesInclusion(tree, index, entry, schema.Proof(proof)) != expected {
			t.Fatalf("result for entry %x at index %d of size %d with %d hashes is %t, expected %t", entry, index, tree.Size, len(proof), !expected, expected)
		}
		if expected {
			acceptedCount++
		}
	}
	const maxSize = 35
	for size := int64(1); size <= maxSize; size++ {
		added, _ := tlog.StoredHashes(size-1, []byte{byte(size - 1)}, reader)
		stored = append(stored, added...)
		root, _ := tlog.TreeHash(size, reader)
		for index := range size {
			tree, entry := schema.Tree{Size: size, Root: root}, []byte{byte(index)}
			proof, _ := tlog.ProveRecord(size, index, reader)
			for other := int64(-1); other <= maxSize+1; other++ {
				compare(tree, other, entry, proof)
				compare(schema.Tree{Size: other, Root: root}, index, entry, proof)
			}
			compare(tree, index, nil, proof)
			compare(tree, index, entry, append(slices.Clone(proof), root))
			for i := range proof {
				corrupted := slices.Clone(proof)
				corrupted[i][i] ^= 1
				compare(tree, index, entry, proof) // fills the cache
				compare(tree, index, entry, corrupted)
				compare(tree, index, entry, proof[:i])
			}
		}
	}
	if minCount := maxSize * (maxSize + 1); acceptedCount < minCount {
		t.Errorf("%d proofs were accepted, expected at least %d", acceptedCount, minCount)
	}
}
