package schema

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
)

func listIndexes(set IndexSet) (indexes []uint32) {
	for position, index := range set.All() {
		indexes = slices.Insert(indexes, position, index)
	}
	return indexes
}

func TestIndexSetMatchesAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var poll, decoded IncarnationPoll
		var expected []uint32
		first, density := []uint32{0, math.MaxUint32 - 100}[random.IntN(2)], random.IntN(11)
		for offset := range uint32(100) {
			if random.IntN(10) < density {
				expected = append(expected, first+offset)
				poll.Indexes.Append(first + offset)
			}
		}
		if err := wire.Unmarshal(wire.Marshal(&poll), &decoded); err != nil || !slices.Equal(listIndexes(decoded.Indexes), expected) || decoded.Indexes.Len() != len(expected) {
			t.Fatalf("decoded set is %v with error %v, expected %v", decoded.Indexes, err, expected)
		}
		for offset := range uint32(101) {
			if index := first + offset; decoded.Indexes.Contains(index) != slices.Contains(expected, index) {
				t.Fatalf("Contains(%d) is wrong for %v", index, expected)
			}
		}
	}
}

func TestInvalidIndexSetHasNoEncoding(t *testing.T) {
	for _, set := range []IndexSet{{{0, 0}}, {{0, 1}, {1, 1}}, {{5, 1}, {2, 1}}, {{math.MaxUint32, 2}}, {{0, MaxIncarnationsPerPoll + 1}}} {
		if _, err := wire.Encode(&IncarnationPoll{Indexes: set}); err == nil {
			t.Errorf("set %v has an encoding", set)
		}
	}
}

func FuzzIncarnationPoll(f *testing.F) {
	f.Add(wire.Marshal(&IncarnationPoll{Indexes: IndexSet{{0, 3}, {300, 200}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var poll IncarnationPoll
		if wire.Unmarshal(encoded, &poll) != nil {
			return
		}
		if indexes := listIndexes(poll.Indexes); !bytes.Equal(wire.Marshal(&poll), encoded) || !slices.IsSorted(indexes) || len(indexes) > MaxIncarnationsPerPoll {
			t.Fatalf("%x decodes to %v, which is not canonical", encoded, poll.Indexes)
		}
	})
}
