package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"sort"
)

// An IndexSet is a run-length-coded bitmap. Its runs ascend, and are neither empty nor adjacent.
type IndexSet []IndexRun

// An IndexRun holds the Count indexes from First on.
type IndexRun struct{ First, Count uint32 }

func (r IndexRun) getEnd() uint64 { return uint64(r.First) + uint64(r.Count) }

// Append adds index, which must exceed every index of the set.
func (s *IndexSet) Append(index uint32) {
	if last := len(*s) - 1; last >= 0 && (*s)[last].getEnd() == uint64(index) {
		(*s)[last].Count++
	} else {
		*s = append(*s, IndexRun{index, 1})
	}
}

// Contains reports whether index is in the set.
func (s IndexSet) Contains(index uint32) bool {
	position := sort.Search(len(s), func(i int) bool { return s[i].getEnd() > uint64(index) })
	return position < len(s) && s[position].First <= index
}

// Len returns the number of indexes.
func (s IndexSet) Len() (count int) {
	for _, run := range s {
		count += int(run.Count)
	}
	return count
}

// All yields each index in ascending order, after its position in that order.
func (s IndexSet) All() iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		position := 0
		for _, run := range s {
			for offset := range run.Count {
				if !yield(position, run.First+offset) {
					return
				}
				position++
			}
		}
	}
}

// Code implements the canonical encoding of a set of at most maxCount indexes: a byte string with two varints
// for each run, its distance from the end of the previous run and its Count.
func (s *IndexSet) Code(c *Codec, maxCount int) {
	var encoded []byte
	if !c.Decoding() {
		encoded = s.encodeRuns()
	}
	c.Bytes(&encoded, maxCount*(binary.MaxVarintLen32+1))
	decoded := decodeRuns(encoded)
	if !bytes.Equal(decoded.encodeRuns(), encoded) || decoded.Len() > maxCount {
		c.Fail(fmt.Errorf("index set is not canonical, or has more than %d indexes", maxCount))
	} else if c.Decoding() {
		*s = decoded
	}
}

func (s IndexSet) encodeRuns() (encoded []byte) {
	var end uint64
	for _, run := range s {
		encoded, end = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(run.First)-end), uint64(run.Count)), run.getEnd()
	}
	return encoded
}

// decodeRuns returns the runs before the first invalid one.
func decodeRuns(encoded []byte) (set IndexSet) {
	var end uint64
	for reader := bytes.NewReader(encoded); ; {
		distance, distanceErr := binary.ReadUvarint(reader)
		count, countErr := binary.ReadUvarint(reader)
		isOutOfRange := max(distance, count) > math.MaxUint32 || end+distance+count > math.MaxUint32
		if distanceErr != nil || countErr != nil || isOutOfRange || count == 0 || distance == 0 && end > 0 {
			return set
		}
		set, end = append(set, IndexRun{uint32(end + distance), uint32(count)}), end+distance+count
	}
}
