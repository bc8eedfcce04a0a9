//go:build goexperiment.simd

package batchhash

import (
	"encoding/binary"
	"simd/archsimd"
	"sync"
)

// Each round of the SHA extensions waits for the one before it, so the rounds of four messages are interleaved.
// The extensions have only SSE encodings, so this code uses no vector of more than 128 bits.

const interleavedCount = 4

var hasSHA = archsimd.X86.SHA() && archsimd.X86.AVX()

// An interleavedLane is the progress of one message.
type interleavedLane struct {
	// words is the message schedule, four words to an element.
	words [16]archsimd.Uint32x4
	// The instructions take the state in this order, from the highest element.
	abef, cdgh archsimd.Uint32x4
	// tail has the padded blocks.
	tail [128]byte
}

type interleavedWorkspace struct {
	lanes  [interleavedCount]interleavedLane
	rounds [16][4]uint32
	// initial is the first abef and cdgh.
	initial [2][4]uint32
}

var (
	interleavedWorkspaces = sync.Pool{New: func() any {
		w, c := new(interleavedWorkspace), getConstants()
		for i := range 64 {
			w.rounds[i/4][i%4] = uint32(c.rounds[i] >> 32)
		}
		for i, index := range []int{5, 4, 1, 0, 7, 6, 3, 2} {
			w.initial[i/4][i%4] = uint32(c.initial[index] >> 32)
		}
		return w
	}}
	wordReversal   = [16]int8{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12}
	vectorReversal = [16]int8{15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0}
)

// isInterleavingFaster reports whether at least three lanes would be busy on average.
func isInterleavingFaster(messages [][]byte) bool {
	return hasSHA && hasEnoughBlocks(messages, countBlocks256, 3)
}

// sumInterleaved is Sum256 with the SHA extensions. A lane takes the next message as soon as it has ended one.
func sumInterleaved[Digest ~[32]byte](digests []Digest, messages [][]byte) {
	w, _ := interleavedWorkspaces.Get().(*interleavedWorkspace)
	var progress [interleavedCount]struct {
		messageIndex int
		// body has the remaining whole blocks of the message, and tail the padded ones. Both are empty in an idle lane.
		body, tail []byte
	}
	for nextIndex, activeCount := 0, 0; nextIndex < len(messages) || activeCount > 0; {
		for i := range progress {
			p, lane := &progress[i], &w.lanes[i]
			if len(p.tail) == 0 && nextIndex < len(messages) {
				p.messageIndex, nextIndex, activeCount = nextIndex, nextIndex+1, activeCount+1
				p.body, p.tail = lane.padMessage(messages[p.messageIndex])
				lane.abef, lane.cdgh = archsimd.LoadUint32x4(&w.initial[0]), archsimd.LoadUint32x4(&w.initial[1])
			}
		}
		for i := range progress {
			if p := &progress[i]; len(p.body) > 0 {
				w.lanes[i].loadBlock((*[64]byte)(p.body))
			} else if len(p.tail) > 0 {
				w.lanes[i].loadBlock((*[64]byte)(p.tail))
			}
		}
		w.compress()
		for i := range progress {
			switch p := &progress[i]; {
			case len(p.body) > 0:
				p.body = p.body[64:]
			case len(p.tail) > 0:
				if p.tail = p.tail[64:]; len(p.tail) == 0 {
					digests[p.messageIndex], activeCount = w.lanes[i].getDigest(), activeCount-1
				}
			}
		}
	}
	clear(w.lanes[:])
	interleavedWorkspaces.Put(w)
}

// padMessage returns the whole blocks of message, and the one or two padded blocks that follow them.
func (l *interleavedLane) padMessage(message []byte) (body, tail []byte) {
	body, l.tail = message[:len(message)&^63], [128]byte{}
	remainder := copy(l.tail[:], message[len(body):])
	tail = l.tail[:64*countBlocks256(remainder)]
	tail[remainder] = 0x80
	binary.BigEndian.PutUint64(tail[len(tail)-8:], 8*uint64(len(message)))
	return body, tail
}

func (l *interleavedLane) loadBlock(block *[64]byte) {
	reversal := archsimd.LoadInt8x16(&wordReversal)
	for i := range 4 {
		l.words[i] = archsimd.LoadUint8x16Slice(block[16*i:]).PermuteOrZero(reversal).AsUint32x4()
	}
}

func (l *interleavedLane) getDigest() (digest [32]byte) {
	abef, cdgh, reversal := l.abef.AsUint64x2(), l.cdgh.AsUint64x2(), archsimd.LoadInt8x16(&vectorReversal)
	cdgh.InterleaveHi(abef).AsUint8x16().PermuteOrZero(reversal).StoreSlice(digest[:])
	cdgh.InterleaveLo(abef).AsUint8x16().PermuteOrZero(reversal).StoreSlice(digest[16:])
	return digest
}

// extendSchedule takes four elements, and sets the next.
func extendSchedule(w *[5]archsimd.Uint32x4) {
	w[4] = w[0].SHA256Message1(w[1]).Add(w[3].AsUint8x16().ConcatShiftBytesRight(4, w[2].AsUint8x16()).AsUint32x4()).SHA256Message2(w[3])
}

// runRounds runs four rounds.
func runRounds(abef, cdgh, sums archsimd.Uint32x4) (archsimd.Uint32x4, archsimd.Uint32x4) {
	cdgh = cdgh.SHA256TwoRounds(abef, sums)
	return abef.SHA256TwoRounds(cdgh, sums.AsUint64x2().InterleaveHi(sums.AsUint64x2()).AsUint32x4()), cdgh
}

// compress adds the loaded block of each lane to its state, as in FIPS 180-4, section 6.2.2.
func (w *interleavedWorkspace) compress() {
	a, b, c, d := &w.lanes[0], &w.lanes[1], &w.lanes[2], &w.lanes[3]
	a0, a1, b0, b1, c0, c1, d0, d1 := a.abef, a.cdgh, b.abef, b.cdgh, c.abef, c.cdgh, d.abef, d.cdgh
	for i := range 16 {
		constants := archsimd.LoadUint32x4(&w.rounds[i])
		a0, a1 = runRounds(a0, a1, a.words[i].Add(constants))
		b0, b1 = runRounds(b0, b1, b.words[i].Add(constants))
		c0, c1 = runRounds(c0, c1, c.words[i].Add(constants))
		d0, d1 = runRounds(d0, d1, d.words[i].Add(constants))
		if i < 12 {
			extendSchedule((*[5]archsimd.Uint32x4)(a.words[i:]))
			extendSchedule((*[5]archsimd.Uint32x4)(b.words[i:]))
			extendSchedule((*[5]archsimd.Uint32x4)(c.words[i:]))
			extendSchedule((*[5]archsimd.Uint32x4)(d.words[i:]))
		}
	}
	a.abef, a.cdgh, b.abef, b.cdgh = a.abef.Add(a0), a.cdgh.Add(a1), b.abef.Add(b0), b.cdgh.Add(b1)
	c.abef, c.cdgh, d.abef, d.cdgh = c.abef.Add(c0), c.cdgh.Add(c1), d.abef.Add(d0), d.cdgh.Add(d1)
}
