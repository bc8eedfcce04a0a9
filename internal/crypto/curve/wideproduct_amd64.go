//go:build goexperiment.simd

package curve

import (
	"encoding/binary"
	"math/bits"
	"simd/archsimd"
	"slices"
)

// Each lane multiplies its own point, with digits from -8 to 7. Adding wideDigitOffset to each word of a scalar
// turns the digit d into the window d+8.
const (
	wideDigitWidth, wideDigitCount, wideDigitsPerWord = 4, 64, 16
	wideDigitOffset                                   = 0x8888888888888888
	maxWideMagnitude                                  = 1 << (wideDigitWidth - 1)
)

// wideProductTables is the part of a wideWorkspace for public points.
type wideProductTables struct {
	// multiples has 0 to maxWideMagnitude times the points of one group.
	multiples [maxWideMagnitude + 1]wideAddend
	// digitSums has, for each digit index, the sum of the multiples of the earlier groups. So all groups share the doublings,
	// and only the multiples of one need to be in the processor's cache.
	digitSums [wideDigitCount]widePoint
}

// evaluateWide returns the sum of terms, which it reorders and which must not be empty.
func evaluateWide(terms []term) Point {
	// Batch checks have many scalars of 128 bits, which take half the additions if they share their groups.
	shortCount := 0
	for i := range terms {
		if [16]byte(terms[i].scalar[16:]) == [16]byte{} {
			terms[i], terms[shortCount] = terms[shortCount], terms[i]
			shortCount++
		}
	}
	slices.Reverse(terms) // The incomplete group is then a short one.
	w, summedCount := borrowWideWorkspace(), 0
	defer wideWorkspaces.Put(w)
	for group := range slices.Chunk(terms[min(wideLaneCount, len(terms)):], wideLaneCount) {
		digitCount := w.prepareGroup(group)
		for ; summedCount < digitCount; summedCount++ {
			w.digitSums[summedCount].setIdentity()
		}
		for index := range digitCount {
			w.selectMultiples(index)
			w.add(&w.digitSums[index], &w.addend)
		}
		archsimd.ClearAVXUpperBits()
	}
	var sums [wideLaneCount]Point
	w.sumDigits(w.prepareGroup(terms[:min(wideLaneCount, len(terms))]), summedCount)
	w.storeSum(sums[:])
	for lane := 1; lane < len(sums); lane++ {
		sums[0].Add(&sums[0], &sums[lane])
	}
	return sums[0]
}

// multiplyWide sets each of products to one of at most wideLaneCount terms.
func multiplyWide(products []Point, terms []term) {
	w := borrowWideWorkspace()
	defer wideWorkspaces.Put(w)
	w.sumDigits(w.prepareGroup(terms), 0)
	w.storeSum(products)
}

// prepareGroup sets scalars and multiples for at most wideLaneCount terms. It returns a digit index from which all digits are zero.
func (w *wideWorkspace) prepareGroup(group []term) (digitCount int) {
	for lane := range wideLaneCount {
		input := term{point: &identity}
		if lane < len(group) {
			input = group[lane]
		}
		w.setLane(lane, input.point)
		var carry uint64 // A scalar is below 2^253, so none leaves the last word.
		for i := range w.scalars {
			w.scalars[i][lane], carry = bits.Add64(binary.LittleEndian.Uint64(input.scalar[8*i:]), wideDigitOffset, carry)
			if length := bits.Len64(w.scalars[i][lane] ^ wideDigitOffset); length > 0 {
				digitCount = max(digitCount, i*wideDigitsPerWord+(length+wideDigitWidth-1)/wideDigitWidth)
			}
		}
	}
	w.init()
	w.curve2D.load(&w.curve2DLimbs)
	w.sum.setIdentity()
	w.prepareAddend(&w.multiples[0], &w.sum)
	w.loadSum()
	w.prepareAddend(&w.multiples[1], &w.sum)
	for magnitude := 2; magnitude <= maxWideMagnitude; magnitude++ {
		w.add(&w.sum, &w.multiples[1])
		w.prepareAddend(&w.multiples[magnitude], &w.sum)
	}
	return digitCount
}

// sumDigits sets sum to the products of the prepared group, plus the first summedCount digitSums times their weights.
func (w *wideWorkspace) sumDigits(digitCount, summedCount int) {
	w.sum.setIdentity()
	for index := max(digitCount, summedCount) - 1; index >= 0; index-- {
		w.selectMultiples(index)
		w.add(&w.sum, &w.addend)
		if index < summedCount {
			w.prepareAddend(&w.addend, &w.digitSums[index])
			w.add(&w.sum, &w.addend)
		}
		if index > 0 {
			w.multiplyByPowerOfTwo(&w.sum, wideDigitWidth)
		}
	}
}

// selectMultiples sets addend to the multiple for the digit at index, in each lane.
func (w *wideWorkspace) selectMultiples(index int) {
	words := archsimd.LoadUint64x8(&w.scalars[index/wideDigitsPerWord])
	windows := words.ShiftRight(archsimd.BroadcastUint64x8(uint64(index % wideDigitsPerWord * wideDigitWidth))).AsInt64x8()
	digits := windows.And(archsimd.BroadcastInt64x8(1<<wideDigitWidth - 1)).Sub(archsimd.BroadcastInt64x8(maxWideMagnitude))
	var zero archsimd.Int64x8
	magnitudes := digits.Abs()
	bit0, bit1, bit2, bit3 := testBit(magnitudes, 1), testBit(magnitudes, 2), testBit(magnitudes, 4), testBit(magnitudes, 8)
	m := &w.multiples
	for c := range w.addend {
		for k := range wideLimbCount {
			low := m[3][c][k].Merge(m[2][c][k], bit0).Merge(m[1][c][k].Merge(m[0][c][k], bit0), bit1)
			high := m[7][c][k].Merge(m[6][c][k], bit0).Merge(m[5][c][k].Merge(m[4][c][k], bit0), bit1)
			w.addend[c][k] = m[8][c][k].Merge(high.Merge(low, bit2), bit3)
		}
	}
	q, isNegative := &w.addend, digits.Less(zero)
	for k := range wideLimbCount {
		q[0][k], q[1][k], q[2][k] = q[1][k].Merge(q[0][k], isNegative), q[0][k].Merge(q[1][k], isNegative), zero.Sub(q[2][k]).Merge(q[2][k], isNegative)
	}
}

// testBit returns the lanes of values that have the one bit of mask.
func testBit(values archsimd.Int64x8, mask int64) archsimd.Mask64x8 {
	masks := archsimd.BroadcastInt64x8(mask)
	return values.And(masks).Equal(masks)
}
