//go:build goexperiment.simd

package curve

import (
	"encoding/binary"
	"math/bits"
	"simd/archsimd"
	"sync"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

var hasLanes = archsimd.X86.AVX2()

// A scalar is written in 51 odd digits from -31 to 31, so that no addend is the identity.
const oddDigitWidth, oddDigitCount, oddMagnitudeCount = 5, 51, 16

// A laneRow holds the odd multiples of one point as scaled addends: for each of yPlusX, yMinusX and t2D, each limb of
// each multiple. Two vectors hold a limb of all multiples, so a lookup is a permutation of registers.
type laneRow [3][limbCount][2][oddMagnitudeCount / 2]uint32

// getLaneTable returns a row for each digit.
var getLaneTable = sync.OnceValue(func() *[oddDigitCount]laneRow {
	table, point := new([oddDigitCount]laneRow), basePoint
	for i := range table {
		multiples := [oddMagnitudeCount]Point{point}
		double := new(Point).Add(&point, &point)
		for j := 1; j < len(multiples); j++ {
			multiples[j].Add(&multiples[j-1], double)
		}
		Normalize(multiples[:])
		for j := range multiples {
			entry := new(addend).setPublicPoint(&multiples[j])
			for coordinate, element := range []fp.Elt{entry.yPlusX, entry.yMinusX, entry.t2D} {
				for k, limb := range splitLimbs(element) {
					table[i][coordinate][k][j/8][j%8] = limb
				}
			}
		}
		point.multiplyByPowerOfTwo(&point, oddDigitWidth)
	}
	return table
})

// A baseWorkspace is allocated, because the stack is not aligned for vectors.
type baseWorkspace struct {
	laneMultiplier
	x, y, z, t laneElement
	// The letters are those of completedPoint.
	e, f, g, h laneElement
	addend     [3]laneElement
	// windows has the digit d as (d + 31) / 2.
	windows [oddDigitCount][laneCount]uint64
	results [4]laneLimbs
}

var baseWorkspaces = sync.Pool{New: func() any { return new(baseWorkspace) }}

// groupOrder is little-endian.
var groupOrder = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// setScalar takes k, the odd one of scalar and scalar plus the group order. Its digits are 2·w - 31
// for each window w of (k + 2^255 - 1) / 2, so the last one is positive.
func (w *baseWorkspace) setScalar(lane int, scalar *edwards25519.Scalar) {
	odd := newScalarBits(scalar)
	defer clear(odd[:])
	isEvenMask, overflow := uint64(odd[0]&1)-1, uint64(0)
	for i, word := range groupOrder {
		word, overflow = bits.Add64(binary.LittleEndian.Uint64(odd[8*i:]), word&isEvenMask, overflow)
		binary.LittleEndian.PutUint64(odd[8*i:], word)
	}
	odd[31] |= 0x80
	for i := range w.windows {
		w.windows[i][lane] = uint64(odd.getWindow(1+i*oddDigitWidth, oddDigitWidth))
	}
}

// multiplyBaseLanes is MultiplyBase for at most laneCount scalars.
func multiplyBaseLanes(products []Point, scalars []edwards25519.Scalar) {
	table := getLaneTable()
	w, _ := baseWorkspaces.Get().(*baseWorkspace)
	for lane := range scalars {
		w.setScalar(lane, &scalars[lane])
	}
	w.sumDigits(table)
	archsimd.ClearAVXUpperBits()
	for lane := range scalars {
		products[lane] = Point{w.results[0].joinLimbs(lane), w.results[1].joinLimbs(lane), w.results[2].joinLimbs(lane), w.results[3].joinLimbs(lane)}
	}
	*w = baseWorkspace{}
	baseWorkspaces.Put(w)
}

// sumDigits starts from zeros, and sets results. It adds only magnitudes, and keeps the sum negated while the last digit was negative.
func (w *baseWorkspace) sumDigits(table *[oddDigitCount]laneRow) {
	w.init()
	w.y[0], w.z[0] = archsimd.BroadcastUint64x4(1), archsimd.BroadcastUint64x4(1)
	for i := range table {
		var zero archsimd.Uint64x4
		window, previous := archsimd.LoadUint64x4(&w.windows[i]), archsimd.LoadUint64x4(&w.windows[max(i-1, 0)])
		signChange := zero.Sub(window.Xor(previous).ShiftRight(w.four))
		w.loadAddend(&table[i], window.Xor(window.ShiftRight(w.four).Sub(archsimd.BroadcastUint64x4(1))))
		// The two exchanges negate the sum.
		for k := range limbCount {
			w.e[k], w.h[k] = exchangeLanes(w.y[k].Add(w.twoPrimes[k]).Sub(w.x[k]), w.y[k].Add(w.x[k]), signChange)
		}
		w.multiply(&w.h, &w.addend[0], &w.h) // B
		w.multiply(&w.e, &w.addend[1], &w.e) // A
		w.multiply(&w.t, &w.addend[2], &w.t) // C
		for k := range limbCount {
			w.f[k], w.g[k] = exchangeLanes(w.z[k].Add(w.twoPrimes[k]).Sub(w.t[k]), w.z[k].Add(w.t[k]), signChange)
			w.e[k], w.h[k] = w.h[k].Add(w.twoPrimes[k]).Sub(w.e[k]), w.h[k].Add(w.e[k])
		}
		w.multiply(&w.x, &w.e, &w.f)
		w.multiply(&w.y, &w.g, &w.h)
		w.multiply(&w.z, &w.g, &w.f)
		w.multiply(&w.t, &w.e, &w.h)
	}
	w.x.store(&w.results[0])
	w.y.store(&w.results[1])
	w.z.store(&w.results[2])
	w.t.store(&w.results[3])
}

// exchangeLanes returns a and b, exchanged in the lanes in which mask is all ones.
func exchangeLanes(a, b, mask archsimd.Uint64x4) (archsimd.Uint64x4, archsimd.Uint64x4) {
	difference := a.Xor(b).And(mask)
	return a.Xor(difference), b.Xor(difference)
}

// loadAddend selects in each lane the multiple whose index is in the low four bits of indexes. It reads the whole row,
// and leaves arbitrary upper halves.
func (w *baseWorkspace) loadAddend(row *laneRow, indexes archsimd.Uint64x4) {
	eight := archsimd.BroadcastUint64x4(8)
	isSecond, permutation := indexes.And(eight).Equal(eight).ToInt64x4().AsUint64x4(), indexes.AsUint32x8()
	for coordinate := range row {
		limbs, addend := &row[coordinate], &w.addend[coordinate]
		for k := range limbCount {
			first, second := archsimd.LoadUint32x8(&limbs[k][0]).Permute(permutation), archsimd.LoadUint32x8(&limbs[k][1]).Permute(permutation)
			addend[k], _ = exchangeLanes(first.AsUint64x4(), second.AsUint64x4(), isSecond)
		}
	}
}
