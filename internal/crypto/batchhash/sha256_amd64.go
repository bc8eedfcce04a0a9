//go:build goexperiment.simd

package batchhash

import (
	"simd/archsimd"
	"sync"
)

// A workspace256 has one lane for each message. Its size is a power of two, so the allocator aligns
// it to cache lines, which the stack does not. The words are signed because Go 1.26 fuses three-way logic only for those.
type workspace256 struct {
	words, spare   [16]archsimd.Int32x16
	state, digests [16]archsimd.Int32x16
}

var (
	workspaces256 = sync.Pool{New: func() any { return new(workspace256) }}
	byteSwap256   = makeByteSwap(4)
	// The indexes with which ConcatPermute interleaves the lower and the upper halves of two vectors.
	lowerHalves256 = [16]uint32{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23}
	upperHalves256 = [16]uint32{8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31}
)

// sumLanes256 hashes at most 16 messages.
func sumLanes256(digests *[laneCount256][32]byte, messages [][]byte) {
	w, _ := workspaces256.Get().(*workspace256)
	c := getConstants()
	var lastBlocks, upperBitCounts, lowerBitCounts [laneCount256]int32
	blockCount := 0
	for lane, message := range messages {
		count, bitCount := countBlocks256(len(message)), 8*uint64(len(message))
		lastBlocks[lane], upperBitCounts[lane], lowerBitCounts[lane] = int32(count-1), int32(bitCount>>32), int32(bitCount)
		blockCount = max(blockCount, count)
	}
	for i, word := range &c.initial {
		w.state[i] = archsimd.BroadcastInt32x16(int32(word >> 32))
	}
	for block := range blockCount {
		byteSwap := archsimd.LoadInt8x64(&byteSwap256)
		for lane, message := range messages {
			w.words[lane] = loadPadded(message, 64*block).PermuteOrZeroGrouped(byteSwap).AsInt32x16()
		}
		transpose256(&w.words, &w.spare)
		isLast := archsimd.LoadInt32x16(&lastBlocks).Equal(archsimd.BroadcastInt32x16(int32(block)))
		w.words[14] = archsimd.LoadInt32x16(&upperBitCounts).Merge(w.words[14], isLast)
		w.words[15] = archsimd.LoadInt32x16(&lowerBitCounts).Merge(w.words[15], isLast)
		w.compress(c)
		for i := range 8 {
			w.digests[i] = w.state[i].Merge(w.digests[i], isLast)
		}
	}
	transpose256(&w.digests, &w.spare)
	byteSwap := archsimd.LoadInt8x64(&byteSwap256)
	for lane := range messages {
		w.digests[lane].AsUint8x64().PermuteOrZeroGrouped(byteSwap).GetLo().Store(&digests[lane])
	}
	archsimd.ClearAVXUpperBits()
	*w = workspace256{}
	workspaces256.Put(w)
}

// transpose256 interleaves the rows four times, and overwrites spare.
func transpose256(rows, spare *[16]archsimd.Int32x16) {
	lower, upper := archsimd.LoadUint32x16(&lowerHalves256), archsimd.LoadUint32x16(&upperHalves256)
	for range 2 {
		for i := range 4 {
			a, b := rows[i].ConcatPermute(rows[i+8], lower), rows[i].ConcatPermute(rows[i+8], upper)
			c, d := rows[i+4].ConcatPermute(rows[i+12], lower), rows[i+4].ConcatPermute(rows[i+12], upper)
			spare[4*i], spare[4*i+1] = a.ConcatPermute(c, lower), a.ConcatPermute(c, upper)
			spare[4*i+2], spare[4*i+3] = b.ConcatPermute(d, lower), b.ConcatPermute(d, upper)
		}
		rows, spare = spare, rows
	}
}

// compress adds the block in words to state, as in FIPS 180-4, section 6.2.2.
func (w *workspace256) compress(constants *constants) {
	s, words := &w.state, &w.words
	// ShiftAllRight would load its count with an SSE instruction, which makes this loop 30 times as slow.
	three, ten := archsimd.BroadcastUint32x16(3), archsimd.BroadcastUint32x16(10)
	a, b, c, d, e, f, g, h := s[0], s[1], s[2], s[3], s[4], s[5], s[6], s[7]
	for t, constant := range constants.rounds[:64] {
		word := words[t&15]
		if t >= 16 {
			x, y := words[(t+1)&15], words[(t+14)&15]
			word = word.Add(x.RotateAllRight(7).Xor(x.RotateAllRight(18)).Xor(x.AsUint32x16().ShiftRight(three).AsInt32x16())).Add(words[(t+9)&15]).
				Add(y.RotateAllRight(17).Xor(y.RotateAllRight(19)).Xor(y.AsUint32x16().ShiftRight(ten).AsInt32x16()))
			words[t&15] = word
		}
		first := h.Add(word.Add(archsimd.BroadcastInt32x16(int32(constant >> 32)))).Add(f.Xor(g).And(e).Xor(g)).
			Add(e.RotateAllRight(6).Xor(e.RotateAllRight(11)).Xor(e.RotateAllRight(25)))
		second := a.RotateAllRight(2).Xor(a.RotateAllRight(13)).Xor(a.RotateAllRight(22)).Add(a.Or(b).And(c).Or(a.And(b)))
		a, b, c, d, e, f, g, h = first.Add(second), a, b, c, d.Add(first), e, f, g
	}
	s[0], s[1], s[2], s[3] = s[0].Add(a), s[1].Add(b), s[2].Add(c), s[3].Add(d)
	s[4], s[5], s[6], s[7] = s[4].Add(e), s[5].Add(f), s[6].Add(g), s[7].Add(h)
}
