//go:build goexperiment.simd

package curve

import (
	"encoding/binary"
	"simd/archsimd"
	"sync"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// A secret scalar is written in 51 digits from 0 to 31.
const wideBaseWidth, wideBaseDigitCount = 5, 51

// A wideBaseRow holds 32 multiples of one point as scaled addends: each of yPlusX, yMinusX and t2D, for
// eight multiples at a time. So a lookup is a permutation of registers.
type wideBaseRow [3][1 << wideBaseWidth / wideLaneCount]wideLimbs

// getWideBaseTable returns a row for each digit.
var getWideBaseTable = sync.OnceValue(func() *[wideBaseDigitCount]wideBaseRow {
	table, point := new([wideBaseDigitCount]wideBaseRow), basePoint
	for i := range table {
		multiples := [1 << wideBaseWidth]Point{identity}
		for j := 1; j < len(multiples); j++ {
			multiples[j].Add(&multiples[j-1], &point)
		}
		Normalize(multiples[:])
		for j := range multiples {
			entry := new(addend).setPublicPoint(&multiples[j])
			for coordinate, element := range []*fp.Elt{&entry.yPlusX, &entry.yMinusX, &entry.t2D} {
				table[i][coordinate][j/wideLaneCount].setLane(j%wideLaneCount, element)
			}
		}
		point.multiplyByPowerOfTwo(&point, wideBaseWidth)
	}
	return table
})

// multiplyBaseWide is MultiplyBase for at most wideLaneCount scalars. It leaves no trace of them in the workspace.
func multiplyBaseWide(products []Point, scalars []edwards25519.Scalar) {
	table, w := getWideBaseTable(), borrowWideWorkspace()
	defer wideWorkspaces.Put(w)
	for lane := range scalars {
		digits := newScalarBits(&scalars[lane])
		for i := range w.scalars {
			w.scalars[i][lane] = binary.LittleEndian.Uint64(digits[8*i:])
		}
		clear(digits[:])
	}
	w.init()
	w.sum.setIdentity()
	for i := range table {
		w.selectBaseMultiples(&table[i])
		w.addScaled(&w.sum, &w.addend)
	}
	w.storeSum(products)
	w.wideState = wideState{}
}

// selectBaseMultiples sets addend to the multiple for the lowest digit of each lane's scalar, and shifts that digit out. It reads the whole row.
func (w *wideWorkspace) selectBaseMultiples(row *wideBaseRow) {
	windows := archsimd.LoadUint64x8(&w.scalars[0])
	var higher archsimd.Uint64x8
	for i := len(w.scalars) - 1; i >= 0; i-- {
		word := archsimd.LoadUint64x8(&w.scalars[i])
		word.ShiftAllRight(wideBaseWidth).Or(higher.ShiftAllLeft(64 - wideBaseWidth)).Store(&w.scalars[i])
		higher = word
	}
	isHigh := testBit(windows.AsInt64x8(), 1<<(wideBaseWidth-1))
	for coordinate := range row {
		parts := &row[coordinate]
		for k := range wideLimbCount {
			// A permutation reads the low four bits of each index.
			low := archsimd.LoadInt64x8(&parts[0][k]).ConcatPermute(archsimd.LoadInt64x8(&parts[1][k]), windows)
			high := archsimd.LoadInt64x8(&parts[2][k]).ConcatPermute(archsimd.LoadInt64x8(&parts[3][k]), windows)
			w.addend[coordinate][k] = high.Merge(low, isHigh)
		}
	}
}
