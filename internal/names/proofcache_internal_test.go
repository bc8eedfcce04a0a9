package names

import (
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
)

// A hashLog holds the stored hashes of a log.
type hashLog []tlog.Hash

func (l *hashLog) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, (*l)[index])
	}
	return hashes, nil
}

func TestProofCacheDerivesEveryProofToTheLatestSize(t *testing.T) {
	const entryCount = 1100
	log := new(hashLog)
	for index := range int64(entryCount) {
		hashes, _ := tlog.StoredHashes(index, []byte{byte(index), byte(index >> 8)}, log)
		*log = append(*log, hashes...)
	}
	prove := func(oldSize, newSize int64) schema.Proof {
		proof, err := tlog.ProveTree(newSize, oldSize, log)
		if err != nil {
			t.Fatal(err)
		}
		return schema.Proof(proof)
	}
	for seed := range uint64(18) {
		random, maxStep := rand.New(rand.NewPCG(seed, 1)), int64(1)<<(seed%9)
		cache, sizes := proofCache{}, []int64{1 + random.Int64N(maxStep)}
		for len(sizes) < 40 {
			last := sizes[len(sizes)-1]
			next := last + 1 + random.Int64N(maxStep)
			if next > entryCount {
				break
			}
			root, _ := tlog.TreeHash(last, log)
			cache.addProof(schema.Tree{Size: last, Root: root}, next, prove(last, next), 0)
			// The proof from any other size may be missing, but is never wrong.
			for _, size := range append(slices.Clone(sizes), 1+random.Int64N(next-1)) {
				if proof := cache.deriveProof(size, next); (proof != nil || slices.Contains(sizes, size)) && !slices.Equal(proof, prove(size, next)) {
					t.Fatalf("seed %d: proof from %d to %d is %v, expected %v", seed, size, next, proof, prove(size, next))
				}
			}
			sizes = append(sizes, next)
		}
	}
}
