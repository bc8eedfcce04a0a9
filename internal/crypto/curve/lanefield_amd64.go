//go:build goexperiment.simd

package curve

import (
	"encoding/binary"
	"math"
	"simd/archsimd"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// Go's simd package has no 52-bit integer product, and no 512-bit one of 32 bits. So this field uses the exact
// integer arithmetic of doubles. See journal/vector-code.md.
//
// While the vector registers are in use, an SSE instruction can cost hundreds of cycles. The compiler emits those
// for scalar floats and for copies of arrays, so these functions have neither.

const laneCount, limbCount = 8, 12

// limbOffsets has the least significant bit of each limb, which is 21.25 times its index, rounded up.
var limbOffsets = [limbCount + 1]uint64{0, 22, 43, 64, 85, 107, 128, 149, 170, 192, 213, 234, 255}

// A laneElement holds one field element in each lane, as the sum of its limbs. Limb i is a multiple of 2^limbOffsets[i].
// The element has magnitude m if each limb's absolute value is at most 1.02·m·2^(limbOffsets[i+1]-1). So a sum has
// at most the sum of its terms' magnitudes. No value is subnormal, so each operation takes constant time.
type laneElement [limbCount]archsimd.Float64x8

// laneConstants has each constant in all lanes.
type laneConstants struct {
	// Adding and subtracting rounders[i] rounds to a multiple of 2^limbOffsets[i+1].
	rounders [limbCount][laneCount]float64
	// units[i] is 2^limbOffsets[i].
	units, inverseUnits [limbCount][laneCount]float64
	// wrap is 19·2^-255, which is 1 in the field.
	wrap [laneCount]float64
}

var getLaneConstants = sync.OnceValue(func() *laneConstants {
	c := new(laneConstants)
	for lane := range laneCount {
		for i := range limbCount {
			c.rounders[i][lane] = math.Ldexp(3, 51+int(limbOffsets[i+1]))
			c.units[i][lane], c.inverseUnits[i][lane] = math.Ldexp(1, int(limbOffsets[i])), math.Ldexp(1, -int(limbOffsets[i]))
		}
		c.wrap[lane] = math.Ldexp(19, -255)
	}
	return c
})

// carry moves the bits of low that belong to the next limb into high.
func carry(low, high archsimd.Float64x8, rounder *[laneCount]float64) (archsimd.Float64x8, archsimd.Float64x8) {
	r := archsimd.LoadFloat64x8(rounder)
	excess := low.Add(r).Sub(r)
	return low.Sub(excess), high.Add(excess)
}

// A laneMultiplier has the scratch memory of a product. It must be aligned to cache lines.
type laneMultiplier struct {
	// factor has limb i at index limbCount+i, and times the wrap at index i.
	factor        [2 * limbCount]archsimd.Float64x8
	columns, zero laneElement
}

// multiply sets h to f·g with magnitude 1. It may alias both. Their magnitudes must have a product of at most 8,
// so that no sum exceeds 53 bits.
func (m *laneMultiplier) multiply(c *laneConstants, h, f, g *laneElement) {
	wrap := archsimd.LoadFloat64x8(&c.wrap)
	y := &m.factor
	for i := range limbCount {
		y[i], y[limbCount+i] = g[i].Mul(wrap), g[i]
	}
	m.columns.setProducts((*[6]archsimd.Float64x8)(f[:6]), (*[17]archsimd.Float64x8)(y[7:]), &m.zero)
	m.columns.setProducts((*[6]archsimd.Float64x8)(f[6:]), (*[17]archsimd.Float64x8)(y[1:]), &m.columns)
	s := &m.columns
	h0, h1, h2, h3, h4, h5, h6, h7, h8, h9, h10, h11 := s[0], s[1], s[2], s[3], s[4], s[5], s[6], s[7], s[8], s[9], s[10], s[11]
	// Three chains of carries run side by side, and each ends in the first two limbs of the next.
	r := &c.rounders
	h0, h1 = carry(h0, h1, &r[0])
	h4, h5 = carry(h4, h5, &r[4])
	h8, h9 = carry(h8, h9, &r[8])
	h1, h2 = carry(h1, h2, &r[1])
	h5, h6 = carry(h5, h6, &r[5])
	h9, h10 = carry(h9, h10, &r[9])
	h2, h3 = carry(h2, h3, &r[2])
	h6, h7 = carry(h6, h7, &r[6])
	h10, h11 = carry(h10, h11, &r[10])
	h3, h4 = carry(h3, h4, &r[3])
	h7, h8 = carry(h7, h8, &r[7])
	top := archsimd.LoadFloat64x8(&r[11])
	excess := h11.Add(top).Sub(top)
	h11, h0 = h11.Sub(excess), excess.MulAdd(wrap, h0)
	h0, h1 = carry(h0, h1, &r[0])
	h4, h5 = carry(h4, h5, &r[4])
	h8, h9 = carry(h8, h9, &r[8])
	h[0], h[1], h[2], h[3], h[4], h[5], h[6], h[7], h[8], h[9], h[10], h[11] = h0, h1, h2, h3, h4, h5, h6, h7, h8, h9, h10, h11
}

// store writes each lane of h, whose magnitude must be 1, to the element that getElement returns for it.
func (h *laneElement) store(c *laneConstants, count int, getElement func(lane int) *fp.Elt) {
	// Adding 2^255 - 19 makes the value positive.
	excess := archsimd.BroadcastInt64x8(-19)
	var word archsimd.Int64x8
	var words [laneCount]int64
	for i := range limbCount {
		limb := h[i].Mul(archsimd.LoadFloat64x8(&c.inverseUnits[i])).ConvertToInt64().Add(excess)
		width := archsimd.BroadcastInt64x8(int64(limbOffsets[i+1] - limbOffsets[i]))
		if i < limbCount-1 {
			excess = limb.ShiftRight(width)
			limb = limb.Sub(excess.ShiftLeft(width))
		} else {
			limb = limb.Add(archsimd.BroadcastInt64x8(1).ShiftLeft(width))
		}
		if i%3 == 0 {
			word = limb
		} else {
			word = word.Or(limb.ShiftLeft(archsimd.BroadcastInt64x8(int64(limbOffsets[i] % 64))))
		}
		if i%3 == 2 {
			word.Store(&words)
			for lane := range count {
				binary.LittleEndian.PutUint64(getElement(lane)[i/3*8:], uint64(words[lane]))
			}
		}
	}
}

// splitLimbs returns the limbs of element, with magnitude 1.
func splitLimbs(element fp.Elt) (limbs [limbCount]float64) {
	fp.Modp(&element)
	var integers [limbCount]int64
	var excess int64
	for i := range integers {
		width := limbOffsets[i+1] - limbOffsets[i]
		limb := int64(binary.LittleEndian.Uint64(element[i/3*8:])>>(limbOffsets[i]%64)&(1<<width-1)) + excess
		excess = (limb + 1<<(width-1)) >> width
		integers[i] = limb - excess<<width
	}
	integers[0] += 19 * excess
	for i, limb := range integers {
		limbs[i] = math.Ldexp(float64(limb), int(limbOffsets[i]))
	}
	return limbs
}

// setProducts sets h[k] to sums[k] plus each f[i]·g[k+5-i]. It takes half of a factor, and is unrolled, because the
// compiler allocates only 15 vector registers and spills those that a loop carries.
func (h *laneElement) setProducts(f *[6]archsimd.Float64x8, g *[17]archsimd.Float64x8, sums *laneElement) {
	f0, f1, f2, f3, f4, f5 := f[0], f[1], f[2], f[3], f[4], f[5]
	h[0] = g[5].MulAdd(f0, g[4].MulAdd(f1, g[3].MulAdd(f2, g[2].MulAdd(f3, g[1].MulAdd(f4, g[0].MulAdd(f5, sums[0]))))))
	h[1] = g[6].MulAdd(f0, g[5].MulAdd(f1, g[4].MulAdd(f2, g[3].MulAdd(f3, g[2].MulAdd(f4, g[1].MulAdd(f5, sums[1]))))))
	h[2] = g[7].MulAdd(f0, g[6].MulAdd(f1, g[5].MulAdd(f2, g[4].MulAdd(f3, g[3].MulAdd(f4, g[2].MulAdd(f5, sums[2]))))))
	h[3] = g[8].MulAdd(f0, g[7].MulAdd(f1, g[6].MulAdd(f2, g[5].MulAdd(f3, g[4].MulAdd(f4, g[3].MulAdd(f5, sums[3]))))))
	h[4] = g[9].MulAdd(f0, g[8].MulAdd(f1, g[7].MulAdd(f2, g[6].MulAdd(f3, g[5].MulAdd(f4, g[4].MulAdd(f5, sums[4]))))))
	h[5] = g[10].MulAdd(f0, g[9].MulAdd(f1, g[8].MulAdd(f2, g[7].MulAdd(f3, g[6].MulAdd(f4, g[5].MulAdd(f5, sums[5]))))))
	h[6] = g[11].MulAdd(f0, g[10].MulAdd(f1, g[9].MulAdd(f2, g[8].MulAdd(f3, g[7].MulAdd(f4, g[6].MulAdd(f5, sums[6]))))))
	h[7] = g[12].MulAdd(f0, g[11].MulAdd(f1, g[10].MulAdd(f2, g[9].MulAdd(f3, g[8].MulAdd(f4, g[7].MulAdd(f5, sums[7]))))))
	h[8] = g[13].MulAdd(f0, g[12].MulAdd(f1, g[11].MulAdd(f2, g[10].MulAdd(f3, g[9].MulAdd(f4, g[8].MulAdd(f5, sums[8]))))))
	h[9] = g[14].MulAdd(f0, g[13].MulAdd(f1, g[12].MulAdd(f2, g[11].MulAdd(f3, g[10].MulAdd(f4, g[9].MulAdd(f5, sums[9]))))))
	h[10] = g[15].MulAdd(f0, g[14].MulAdd(f1, g[13].MulAdd(f2, g[12].MulAdd(f3, g[11].MulAdd(f4, g[10].MulAdd(f5, sums[10]))))))
	h[11] = g[16].MulAdd(f0, g[15].MulAdd(f1, g[14].MulAdd(f2, g[13].MulAdd(f3, g[12].MulAdd(f4, g[11].MulAdd(f5, sums[11]))))))
}
