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

// A scalar is written in 37 odd digits from -127 to 127, so that no addend is the identity.
const (
	oddDigitWidth                    = 7
	oddDigitCount, oddMagnitudeCount = (254 + oddDigitWidth - 1) / oddDigitWidth, 1 << (oddDigitWidth - 1)
)

// A laneRow holds the odd multiples of one point as scaled addends: for each of yPlusX, yMinusX and t2D, each limb of
// each multiple. Eight vectors hold a limb of all multiples, so a lookup is a permutation of registers.
type laneRow [3][limbCount][oddMagnitudeCount / 8][8]uint32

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

// baseGroupSize scalars share each lookup: those in the lower halves of the lanes, and those in the upper halves.
const baseGroupSize = 2 * laneCount

// A baseWorkspace is allocated, because the stack is not aligned for vectors.
type baseWorkspace struct {
	laneMultiplier
	// sums has the point of each half.
	sums [2]lanePoint
	// The letters are those of completedPoint.
	e, f, g, h laneElement
	addend     [3]laneElement
	// windows has the digit d as (d + 127) / 2, and the scalars of one lane next to each other.
	windows [oddDigitCount][baseGroupSize]uint32
	results [2][4]laneLimbs
}

type lanePoint struct{ x, y, z, t laneElement }

var baseWorkspaces = sync.Pool{New: func() any { return new(baseWorkspace) }}

// groupOrder is little-endian.
var groupOrder = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// setScalar takes k, the odd one of scalar and scalar plus the group order. Its digits are 2·w - 127
// for each window w of (k + 2^259 - 1) / 2, so the last one is positive.
func (w *baseWorkspace) setScalar(index int, scalar *edwards25519.Scalar) {
	odd := newScalarBits(scalar)
	defer clear(odd[:])
	isEvenMask, overflow := uint64(odd[0]&1)-1, uint64(0)
	for i, word := range groupOrder {
		word, overflow = bits.Add64(binary.LittleEndian.Uint64(odd[8*i:]), word&isEvenMask, overflow)
		binary.LittleEndian.PutUint64(odd[8*i:], word)
	}
	odd[oddDigitCount*oddDigitWidth/8] |= 1 << (oddDigitCount * oddDigitWidth % 8)
	for i := range w.windows {
		w.windows[i][index%laneCount*2+index/laneCount] = uint32(odd.getWindow(1+i*oddDigitWidth, oddDigitWidth))
	}
}

// multiplyBaseLanes is MultiplyBase for at most baseGroupSize scalars.
func multiplyBaseLanes(products []Point, scalars []edwards25519.Scalar) {
	table := getLaneTable()
	w, _ := baseWorkspaces.Get().(*baseWorkspace)
	for i := range scalars {
		w.setScalar(i, &scalars[i])
	}
	w.sumDigits(table, w.sums[:(len(scalars)+laneCount-1)/laneCount])
	archsimd.ClearAVXUpperBits()
	for i := range scalars {
		result, lane := &w.results[i/laneCount], i%laneCount
		products[i] = Point{result[0].joinLimbs(lane), result[1].joinLimbs(lane), result[2].joinLimbs(lane), result[3].joinLimbs(lane)}
	}
	*w = baseWorkspace{}
	baseWorkspaces.Put(w)
}

// sumDigits starts from zeros, and sets results. It adds only magnitudes, and keeps a sum negated while its last digit was negative.
func (w *baseWorkspace) sumDigits(table *[oddDigitCount]laneRow, sums []lanePoint) {
	w.init()
	for half := range sums {
		sums[half].y[0], sums[half].z[0] = archsimd.BroadcastUint64x4(1), archsimd.BroadcastUint64x4(1)
	}
	for i := range table {
		window, signOffset := archsimd.LoadUint32x8(&w.windows[i]), archsimd.BroadcastUint32x8(oddDigitWidth-1)
		signChanges := window.Xor(archsimd.LoadUint32x8(&w.windows[max(i-1, 0)])).ShiftRight(signOffset).AsUint64x4()
		w.loadAddend(&table[i], window.Xor(window.ShiftRight(signOffset).Sub(archsimd.BroadcastUint32x8(1))))
		w.addAddend(&sums[0], signChanges)
		if len(sums) > 1 {
			halfWidth := archsimd.BroadcastUint64x4(32)
			for k := range limbCount {
				w.addend[0][k], w.addend[1][k], w.addend[2][k] = w.addend[0][k].ShiftRight(halfWidth), w.addend[1][k].ShiftRight(halfWidth), w.addend[2][k].ShiftRight(halfWidth)
			}
			w.addAddend(&sums[1], signChanges.ShiftRight(halfWidth))
		}
	}
	for half := range sums {
		sums[half].x.store(&w.results[half][0])
		sums[half].y.store(&w.results[half][1])
		sums[half].z.store(&w.results[half][2])
		sums[half].t.store(&w.results[half][3])
	}
}

// addAddend adds the lower halves of addend to sum. It first negates the lanes of sum whose lowest bit in signChanges is set.
func (w *baseWorkspace) addAddend(sum *lanePoint, signChanges archsimd.Uint64x4) {
	var zero archsimd.Uint64x4
	signChange := zero.Sub(signChanges.And(archsimd.BroadcastUint64x4(1)))
	// The two exchanges negate the sum.
	for k := range limbCount {
		w.e[k], w.h[k] = exchangeLanes(sum.y[k].Add(w.twoPrimes[k]).Sub(sum.x[k]), sum.y[k].Add(sum.x[k]), signChange)
	}
	w.multiply(&w.h, &w.addend[0], &w.h)     // B
	w.multiply(&w.e, &w.addend[1], &w.e)     // A
	w.multiply(&sum.t, &w.addend[2], &sum.t) // C
	for k := range limbCount {
		w.f[k], w.g[k] = exchangeLanes(sum.z[k].Add(w.twoPrimes[k]).Sub(sum.t[k]), sum.z[k].Add(sum.t[k]), signChange)
		w.e[k], w.h[k] = w.h[k].Add(w.twoPrimes[k]).Sub(w.e[k]), w.h[k].Add(w.e[k])
	}
	// Two products in turn share their second factor.
	w.multiply(&sum.x, &w.e, &w.f)
	w.multiplyAgain(&sum.z, &w.g)
	w.multiply(&sum.y, &w.g, &w.h)
	w.multiplyAgain(&sum.t, &w.e)
}

// exchangeLanes returns a and b, exchanged in the lanes in which mask is all ones.
func exchangeLanes(a, b, mask archsimd.Uint64x4) (archsimd.Uint64x4, archsimd.Uint64x4) {
	difference := a.Xor(b).And(mask)
	return a.Xor(difference), b.Xor(difference)
}

// loadAddend selects in each half of a lane the multiple whose index is in the low six bits of indexes. It reads the whole row.
func (w *baseWorkspace) loadAddend(row *laneRow, indexes archsimd.Uint32x8) {
	vectorIndexes := indexes.And(archsimd.BroadcastUint32x8(oddMagnitudeCount - 8))
	m0, m1, m2, m3 := maskEqual(vectorIndexes, 0), maskEqual(vectorIndexes, 8), maskEqual(vectorIndexes, 16), maskEqual(vectorIndexes, 24)
	m4, m5, m6, m7 := maskEqual(vectorIndexes, 32), maskEqual(vectorIndexes, 40), maskEqual(vectorIndexes, 48), maskEqual(vectorIndexes, 56)
	for coordinate := range row {
		limbs, addend := &row[coordinate], &w.addend[coordinate]
		for k := range limbCount {
			v := &limbs[k]
			limb := selectLimb(&v[0], indexes, m0).Or(selectLimb(&v[1], indexes, m1)).Or(selectLimb(&v[2], indexes, m2)).Or(selectLimb(&v[3], indexes, m3))
			limb = limb.Or(selectLimb(&v[4], indexes, m4)).Or(selectLimb(&v[5], indexes, m5)).Or(selectLimb(&v[6], indexes, m6)).Or(selectLimb(&v[7], indexes, m7))
			addend[k] = limb.AsUint64x4()
		}
	}
}

// maskEqual returns all ones in the elements that hold value.
func maskEqual(elements archsimd.Uint32x8, value uint32) archsimd.Uint32x8 {
	return elements.Equal(archsimd.BroadcastUint32x8(value)).ToInt32x8().AsUint32x8()
}

func selectLimb(vector *[8]uint32, indexes, mask archsimd.Uint32x8) archsimd.Uint32x8 {
	return archsimd.LoadUint32x8(vector).Permute(indexes).And(mask)
}
