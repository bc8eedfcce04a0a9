//go:build goexperiment.simd

package curve

import (
	"encoding/binary"
	"math"
	"math/bits"
	"simd/archsimd"
	"sync"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

var hasLanes = archsimd.X86.AVX512()

// A scalar is written in 43 odd digits from -63 to 63, so that no addend is the identity.
const oddDigitWidth, oddDigitCount, oddMagnitudeCount = 6, 43, 32

// A laneRow holds the odd multiples of one point as scaled addends: for each of yPlusX, yMinusX and t2D and each
// limb, the upper half of each multiple's double. The lower half is zero. Two vectors hold a limb of all multiples,
// so a lookup is a permutation of registers.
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
					encoding := math.Float64bits(limb)
					if uint32(encoding) != 0 {
						panic("curve: a limb of the table has more than 21 significant bits")
					}
					table[i][coordinate][k][j/16][j%16] = uint32(encoding >> 32)
				}
			}
		}
		point.multiplyByPowerOfTwo(&point, oddDigitWidth)
	}
	return table
})

// A baseWorkspace is allocated, because the stack is not aligned to cache lines.
type baseWorkspace struct {
	laneMultiplier
	x, y, z, t laneElement
	// The letters are those of completedPoint.
	e, f, g, h laneElement
	addend     [3]laneElement
	// windows has the digit d as (d + 63) / 2.
	windows [oddDigitCount][laneCount]uint64
}

var baseWorkspaces = sync.Pool{New: func() any { return new(baseWorkspace) }}

// groupOrder is little-endian.
var groupOrder = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// setScalar takes k, the odd one of scalar and scalar plus the group order. Its digits are 2·w - 63
// for each window w of (k + 2^258 - 1) / 2, so the last one is positive.
func (w *baseWorkspace) setScalar(lane int, scalar *edwards25519.Scalar) {
	odd := newScalarBits(scalar)
	defer clear(odd[:])
	isEvenMask, overflow := uint64(odd[0]&1)-1, uint64(0)
	for i, word := range groupOrder {
		word, overflow = bits.Add64(binary.LittleEndian.Uint64(odd[8*i:]), word&isEvenMask, overflow)
		binary.LittleEndian.PutUint64(odd[8*i:], word)
	}
	odd[32] = 1 << 2
	for i := range w.windows {
		w.windows[i][lane] = uint64(odd.getWindow(1+i*oddDigitWidth, oddDigitWidth))
	}
}

// multiplyBaseLanes is MultiplyBase for at most laneCount scalars.
func multiplyBaseLanes(products []Point, scalars []edwards25519.Scalar) {
	c, table := getLaneConstants(), getLaneTable()
	w, _ := baseWorkspaces.Get().(*baseWorkspace)
	for lane := range scalars {
		w.setScalar(lane, &scalars[lane])
	}
	w.sumDigits(c, table)
	w.x.store(c, len(scalars), func(lane int) *fp.Elt { return &products[lane].x })
	w.y.store(c, len(scalars), func(lane int) *fp.Elt { return &products[lane].y })
	w.z.store(c, len(scalars), func(lane int) *fp.Elt { return &products[lane].z })
	w.t.store(c, len(scalars), func(lane int) *fp.Elt { return &products[lane].t })
	archsimd.ClearAVXUpperBits()
	*w = baseWorkspace{}
	baseWorkspaces.Put(w)
}

// sumDigits starts from zeros. It adds only magnitudes, and keeps the sum negated while the last digit was negative.
func (w *baseWorkspace) sumDigits(c *laneConstants, table *[oddDigitCount]laneRow) {
	w.y[0], w.z[0] = archsimd.LoadFloat64x8(&c.units[0]), archsimd.LoadFloat64x8(&c.units[0])
	for i := range table {
		window, previous := archsimd.LoadUint64x8(&w.windows[i]), archsimd.LoadUint64x8(&w.windows[max(i-1, 0)])
		one, topBit := archsimd.BroadcastUint64x8(1), archsimd.BroadcastUint64x8(oddDigitWidth-1)
		negativeMask := window.ShiftRight(topBit).Sub(one)
		w.loadAddend(&table[i], window.Xor(negativeMask))
		signChange := window.Xor(previous).ShiftRight(topBit).ShiftLeft(archsimd.BroadcastUint64x8(63))
		for k := range limbCount {
			x := w.x[k].AsUint64x8().Xor(signChange).AsFloat64x8()
			w.e[k], w.h[k], w.t[k] = w.y[k].Sub(x), w.y[k].Add(x), w.t[k].AsUint64x8().Xor(signChange).AsFloat64x8()
		}
		w.multiply(c, &w.h, &w.h, &w.addend[0]) // B
		w.multiply(c, &w.e, &w.e, &w.addend[1]) // A
		w.multiply(c, &w.t, &w.t, &w.addend[2]) // C
		for k := range limbCount {
			w.e[k], w.f[k], w.g[k], w.h[k] = w.h[k].Sub(w.e[k]), w.z[k].Sub(w.t[k]), w.z[k].Add(w.t[k]), w.h[k].Add(w.e[k])
		}
		w.multiply(c, &w.x, &w.e, &w.f)
		w.multiply(c, &w.y, &w.g, &w.h)
		w.multiply(c, &w.z, &w.f, &w.g)
		w.multiply(c, &w.t, &w.e, &w.h)
	}
}

// loadAddend selects in each lane the multiple whose index is in the low five bits of indexes. It reads the whole row.
func (w *baseWorkspace) loadAddend(row *laneRow, indexes archsimd.Uint64x8) {
	shift := archsimd.BroadcastUint64x8(32)
	for coordinate := range row {
		for k := range limbCount {
			limbs := &row[coordinate][k]
			selected := archsimd.LoadUint32x16(&limbs[0]).ConcatPermute(archsimd.LoadUint32x16(&limbs[1]), indexes.AsUint32x16())
			w.addend[coordinate][k] = selected.AsUint64x8().ShiftLeft(shift).AsFloat64x8()
		}
	}
}
