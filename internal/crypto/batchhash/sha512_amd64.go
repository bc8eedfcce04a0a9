//go:build goexperiment.simd

package batchhash

import (
	"simd/archsimd"
	"sync"
)

// A workspace512 is a workspace256 for SHA-512, whose block fills two vectors.
type workspace512 struct {
	words          [16]archsimd.Int64x8
	state, digests [8]archsimd.Int64x8
}

var (
	workspaces512  = sync.Pool{New: func() any { return new(workspace512) }}
	byteSwap512    = makeByteSwap(8)
	lowerHalves512 = [8]uint64{0, 8, 1, 9, 2, 10, 3, 11}
	upperHalves512 = [8]uint64{4, 12, 5, 13, 6, 14, 7, 15}
)

// sumLanes512 hashes at most 8 messages.
func sumLanes512(digests [][64]byte, messages [][]byte) {
	w, _ := workspaces512.Get().(*workspace512)
	c := getConstants()
	var lastBlocks, bitCounts [laneCount512]int64
	blockCount := 0
	for lane, message := range messages {
		count := countBlocks512(len(message))
		lastBlocks[lane], bitCounts[lane], blockCount = int64(count-1), 8*int64(len(message)), max(blockCount, count)
	}
	for i, word := range &c.initial {
		w.state[i] = archsimd.BroadcastInt64x8(int64(word))
	}
	for block := range blockCount {
		byteSwap := archsimd.LoadInt8x64(&byteSwap512)
		for lane, message := range messages {
			w.words[lane] = loadPadded(message, 128*block).PermuteOrZeroGrouped(byteSwap).AsInt64x8()
			w.words[8+lane] = loadPadded(message, 128*block+64).PermuteOrZeroGrouped(byteSwap).AsInt64x8()
		}
		transpose512((*[8]archsimd.Int64x8)(w.words[:8]))
		transpose512((*[8]archsimd.Int64x8)(w.words[8:]))
		isLast := archsimd.LoadInt64x8(&lastBlocks).Equal(archsimd.BroadcastInt64x8(int64(block)))
		w.words[15] = archsimd.LoadInt64x8(&bitCounts).Merge(w.words[15], isLast)
		w.compress(c)
		for i := range w.digests {
			w.digests[i] = w.state[i].Merge(w.digests[i], isLast)
		}
	}
	transpose512(&w.digests)
	byteSwap := archsimd.LoadInt8x64(&byteSwap512)
	for lane := range messages {
		w.digests[lane].AsUint8x64().PermuteOrZeroGrouped(byteSwap).Store(&digests[lane])
	}
	archsimd.ClearAVXUpperBits()
	*w = workspace512{}
	workspaces512.Put(w)
}

// transpose512 interleaves the rows three times.
func transpose512(rows *[8]archsimd.Int64x8) {
	lower, upper := archsimd.LoadUint64x8(&lowerHalves512), archsimd.LoadUint64x8(&upperHalves512)
	a, b, c, d, e, f, g, h := rows[0], rows[1], rows[2], rows[3], rows[4], rows[5], rows[6], rows[7]
	for range 3 {
		a, b, c, d, e, f, g, h = a.ConcatPermute(e, lower), a.ConcatPermute(e, upper), b.ConcatPermute(f, lower), b.ConcatPermute(f, upper),
			c.ConcatPermute(g, lower), c.ConcatPermute(g, upper), d.ConcatPermute(h, lower), d.ConcatPermute(h, upper)
	}
	rows[0], rows[1], rows[2], rows[3], rows[4], rows[5], rows[6], rows[7] = a, b, c, d, e, f, g, h
}

// compress adds the block in words to state, as in FIPS 180-4, section 6.4.2.
func (w *workspace512) compress(constants *constants) {
	s, words := &w.state, &w.words
	six, seven := archsimd.BroadcastUint64x8(6), archsimd.BroadcastUint64x8(7)
	a, b, c, d, e, f, g, h := s[0], s[1], s[2], s[3], s[4], s[5], s[6], s[7]
	for t, constant := range &constants.rounds {
		word := words[t&15]
		if t >= 16 {
			x, y := words[(t+1)&15], words[(t+14)&15]
			word = word.Add(x.RotateAllRight(1).Xor(x.RotateAllRight(8)).Xor(x.AsUint64x8().ShiftRight(seven).AsInt64x8())).Add(words[(t+9)&15]).
				Add(y.RotateAllRight(19).Xor(y.RotateAllRight(61)).Xor(y.AsUint64x8().ShiftRight(six).AsInt64x8()))
			words[t&15] = word
		}
		first := h.Add(word.Add(archsimd.BroadcastInt64x8(int64(constant)))).Add(f.Xor(g).And(e).Xor(g)).
			Add(e.RotateAllRight(14).Xor(e.RotateAllRight(18)).Xor(e.RotateAllRight(41)))
		second := a.RotateAllRight(28).Xor(a.RotateAllRight(34)).Xor(a.RotateAllRight(39)).Add(a.Or(b).And(c).Or(a.And(b)))
		a, b, c, d, e, f, g, h = first.Add(second), a, b, c, d.Add(first), e, f, g
	}
	s[0], s[1], s[2], s[3] = s[0].Add(a), s[1].Add(b), s[2].Add(c), s[3].Add(d)
	s[4], s[5], s[6], s[7] = s[4].Add(e), s[5].Add(f), s[6].Add(g), s[7].Add(h)
}
