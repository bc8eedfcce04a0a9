//go:build goexperiment.simd

package curve

import (
	"encoding/binary"
	"simd/archsimd"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// This is field arithmetic on eight elements at once, with AVX-512. Go has no wide integer product for those vectors, so a
// column of a product is computed twice: its low 64 bits with integers that wrap, and its high bits with floating point.
// No operation's time depends on its operands: the floating-point values are zero or normal. See journal/wide-field.md.
//
// While the vector registers are in use, an SSE instruction can cost hundreds of cycles, so this code copies no array.

var hasWideLanes = archsimd.X86.AVX512()

const (
	wideLaneCount, wideLimbCount, wideLimbWidth = 8, 5, 51
	wideLimbMask                                = 1<<wideLimbWidth - 1
)

// A wideElement holds one field element in each lane, in signed limbs. It has magnitude m if the absolute value of each
// limb is at most 1.01·m·2^51. So a sum or difference has the sum of its terms' magnitudes.
type wideElement [wideLimbCount]archsimd.Int64x8

// A wideMultiplier holds constants and scratch memory, which unlike the stack is aligned. Call init before its other methods.
type wideMultiplier struct {
	mask, nineteen             archsimd.Int64x8
	floatNineteen, inverseBase archsimd.Float64x8
	// quotients has the estimate of each column, divided by 2^51. lowWords has its low 64 bits.
	quotients, lowWords wideElement
}

func (m *wideMultiplier) init() {
	m.mask, m.nineteen = archsimd.BroadcastInt64x8(wideLimbMask), archsimd.BroadcastInt64x8(19)
	m.floatNineteen, m.inverseBase = m.nineteen.ConvertToFloat64(), archsimd.BroadcastFloat64x8(1.0/(1<<wideLimbWidth))
}

func (m *wideMultiplier) divideByBase(column archsimd.Float64x8) archsimd.Int64x8 {
	return column.Mul(m.inverseBase).ConvertToInt64()
}

// multiply sets h to f·g with magnitude 1. It may alias both, and the product m of their magnitudes must be at most 16.
//
// The terms of a column sum to at most 78.6·m·2^102 in absolute value. Its estimate has passed at most eight roundings, so
// the estimated quotient by 2^51 leaves a remainder below (158·m+1)·2^51. The quotient that it receives from the column
// before it is below 97·m·2^51. Their sum is thus below 2^63, and the low 64 bits determine it.
func (m *wideMultiplier) multiply(h, f, g *wideElement) {
	q := &m.quotients
	a0, a1, a2, a3, a4 := f[0].ConvertToFloat64(), f[1].ConvertToFloat64(), f[2].ConvertToFloat64(), f[3].ConvertToFloat64(), f[4].ConvertToFloat64()
	b0, b1, b2, b3, b4 := g[0].ConvertToFloat64(), g[1].ConvertToFloat64(), g[2].ConvertToFloat64(), g[3].ConvertToFloat64(), g[4].ConvertToFloat64()
	q[4] = m.divideByBase(a4.MulAdd(b0, a3.MulAdd(b1, a2.MulAdd(b2, a1.MulAdd(b3, a0.Mul(b4))))))
	b4 = b4.Mul(m.floatNineteen)
	q[3] = m.divideByBase(a4.MulAdd(b4, a3.MulAdd(b0, a2.MulAdd(b1, a1.MulAdd(b2, a0.Mul(b3))))))
	b3 = b3.Mul(m.floatNineteen)
	q[2] = m.divideByBase(a4.MulAdd(b3, a3.MulAdd(b4, a2.MulAdd(b0, a1.MulAdd(b1, a0.Mul(b2))))))
	b2 = b2.Mul(m.floatNineteen)
	q[1] = m.divideByBase(a4.MulAdd(b2, a3.MulAdd(b3, a2.MulAdd(b4, a1.MulAdd(b0, a0.Mul(b1))))))
	b1 = b1.Mul(m.floatNineteen)
	q[0] = m.divideByBase(a4.MulAdd(b1, a3.MulAdd(b2, a2.MulAdd(b3, a1.MulAdd(b4, a0.Mul(b0))))))

	s := &m.lowWords
	f0, f1, f2, f3, f4 := f[0], f[1], f[2], f[3], f[4]
	g0, g1, g2, g3, g4 := g[0], g[1], g[2], g[3], g[4]
	s[4] = f0.Mul(g4).Add(f1.Mul(g3)).Add(f2.Mul(g2)).Add(f3.Mul(g1)).Add(f4.Mul(g0))
	g4 = g4.Mul(m.nineteen)
	s[3] = f0.Mul(g3).Add(f1.Mul(g2)).Add(f2.Mul(g1)).Add(f3.Mul(g0)).Add(f4.Mul(g4))
	g3 = g3.Mul(m.nineteen)
	s[2] = f0.Mul(g2).Add(f1.Mul(g1)).Add(f2.Mul(g0)).Add(f3.Mul(g4)).Add(f4.Mul(g3))
	g2 = g2.Mul(m.nineteen)
	s[1] = f0.Mul(g1).Add(f1.Mul(g0)).Add(f2.Mul(g4)).Add(f3.Mul(g3)).Add(f4.Mul(g2))
	g1 = g1.Mul(m.nineteen)
	s[0] = f0.Mul(g0).Add(f1.Mul(g4)).Add(f2.Mul(g3)).Add(f3.Mul(g2)).Add(f4.Mul(g1))
	m.reduceColumns(h)
}

// square is multiply with f as both factors.
func (m *wideMultiplier) square(h, f *wideElement) {
	q := &m.quotients
	a0, a1, a2, a3, a4 := f[0].ConvertToFloat64(), f[1].ConvertToFloat64(), f[2].ConvertToFloat64(), f[3].ConvertToFloat64(), f[4].ConvertToFloat64()
	b0, b1, b2 := a0.Add(a0), a1.Add(a1), a2.Add(a2)
	q[4] = m.divideByBase(a2.MulAdd(a2, b1.MulAdd(a3, b0.Mul(a4))))
	c3, c4 := a3.Mul(m.floatNineteen), a4.Mul(m.floatNineteen)
	q[3] = m.divideByBase(a4.MulAdd(c4, b1.MulAdd(a2, b0.Mul(a3))))
	q[2] = m.divideByBase(a3.Add(a3).MulAdd(c4, a1.MulAdd(a1, b0.Mul(a2))))
	q[1] = m.divideByBase(a3.MulAdd(c3, b2.MulAdd(c4, b0.Mul(a1))))
	q[0] = m.divideByBase(b2.MulAdd(c3, b1.MulAdd(c4, a0.Mul(a0))))

	s := &m.lowWords
	f0, f1, f2, f3, f4 := f[0], f[1], f[2], f[3], f[4]
	d0, d1, d2 := f0.Add(f0), f1.Add(f1), f2.Add(f2)
	s[4] = d0.Mul(f4).Add(d1.Mul(f3)).Add(f2.Mul(f2))
	e3, e4 := f3.Mul(m.nineteen), f4.Mul(m.nineteen)
	s[3] = d0.Mul(f3).Add(d1.Mul(f2)).Add(f4.Mul(e4))
	s[2] = d0.Mul(f2).Add(f1.Mul(f1)).Add(f3.Add(f3).Mul(e4))
	s[1] = d0.Mul(f1).Add(d2.Mul(e4)).Add(f3.Mul(e3))
	s[0] = f0.Mul(f0).Add(d1.Mul(e4)).Add(d2.Mul(e3))
	m.reduceColumns(h)
}

func (m *wideMultiplier) reduceColumns(h *wideElement) {
	q, s := &m.quotients, &m.lowWords
	s0 := s[0].Sub(q[0].ShiftAllLeft(wideLimbWidth)).Add(q[4].Mul(m.nineteen))
	s1 := s[1].Sub(q[1].ShiftAllLeft(wideLimbWidth)).Add(q[0])
	s2 := s[2].Sub(q[2].ShiftAllLeft(wideLimbWidth)).Add(q[1])
	s3 := s[3].Sub(q[3].ShiftAllLeft(wideLimbWidth)).Add(q[2])
	s4 := s[4].Sub(q[4].ShiftAllLeft(wideLimbWidth)).Add(q[3])
	h[0] = s0.And(m.mask).Add(s4.ShiftAllRight(wideLimbWidth).Mul(m.nineteen))
	h[1] = s1.And(m.mask).Add(s0.ShiftAllRight(wideLimbWidth))
	h[2] = s2.And(m.mask).Add(s1.ShiftAllRight(wideLimbWidth))
	h[3] = s3.And(m.mask).Add(s2.ShiftAllRight(wideLimbWidth))
	h[4] = s4.And(m.mask).Add(s3.ShiftAllRight(wideLimbWidth))
}

// raiseForSquareRoot sets h to f to the power of (p-5)/8, which is 2^252 - 3. Neither may be in scratch, and they must differ.
// The comments give the number of ones in each exponent.
func (m *wideMultiplier) raiseForSquareRoot(h, f *wideElement, scratch *[3]wideElement) {
	ten, fifty, other := &scratch[0], &scratch[1], &scratch[2]
	m.extendPower(h, f, 1, f)            // 2
	m.extendPower(other, h, 2, h)        // 4
	m.extendPower(h, other, 1, f)        // 5
	m.extendPower(ten, h, 5, h)          // 10
	m.extendPower(h, ten, 10, ten)       // 20
	m.extendPower(other, h, 20, h)       // 40
	m.extendPower(fifty, other, 10, ten) // 50
	m.extendPower(h, fifty, 50, fifty)   // 100
	m.extendPower(other, h, 100, h)      // 200
	m.extendPower(h, other, 50, fifty)   // 250
	m.extendPower(h, h, 2, f)
}

// extendPower sets h to g times f to the power of 2^count. H must not be g.
func (m *wideMultiplier) extendPower(h, f *wideElement, count int, g *wideElement) {
	m.square(h, f)
	for range count - 1 {
		m.square(h, h)
	}
	m.multiply(h, h, g)
}

// setInteger sets every lane to value, which must be small.
func (h *wideElement) setInteger(value int64) {
	var zero archsimd.Int64x8
	h[0], h[1], h[2], h[3], h[4] = archsimd.BroadcastInt64x8(value), zero, zero, zero, zero
}

// wideLimbs is a wideElement as integers.
type wideLimbs [wideLimbCount][wideLaneCount]int64

func (h *wideElement) load(limbs *wideLimbs) {
	for k := range h {
		h[k] = archsimd.LoadInt64x8(&limbs[k])
	}
}

func (h *wideElement) store(limbs *wideLimbs) {
	for k := range h {
		h[k].Store(&limbs[k])
	}
}

// setLane gives the lane magnitude 1.
func (l *wideLimbs) setLane(lane int, element *fp.Elt) {
	w0, w1 := binary.LittleEndian.Uint64(element[0:]), binary.LittleEndian.Uint64(element[8:])
	w2, w3 := binary.LittleEndian.Uint64(element[16:]), binary.LittleEndian.Uint64(element[24:])
	l[0][lane] = int64(w0&wideLimbMask + 19*(w3>>63))
	l[1][lane] = int64((w0>>51 | w1<<13) & wideLimbMask)
	l[2][lane] = int64((w1>>38 | w2<<26) & wideLimbMask)
	l[3][lane] = int64((w2>>25 | w3<<39) & wideLimbMask)
	l[4][lane] = int64(w3 >> 12 & wideLimbMask)
}

// getLane sets element to a lane of magnitude 1.
func (l *wideLimbs) getLane(lane int, element *fp.Elt) {
	// Adding 2·p makes the limbs positive. The bits from 255 on then move to the lowest limb.
	l4 := uint64(l[4][lane] + 2*wideLimbMask)
	l0 := uint64(l[0][lane]+2*(wideLimbMask-18)) + 19*(l4>>wideLimbWidth)
	l1 := uint64(l[1][lane]+2*wideLimbMask) + l0>>wideLimbWidth
	l2 := uint64(l[2][lane]+2*wideLimbMask) + l1>>wideLimbWidth
	l3 := uint64(l[3][lane]+2*wideLimbMask) + l2>>wideLimbWidth
	l4 = l4&wideLimbMask + l3>>wideLimbWidth
	binary.LittleEndian.PutUint64(element[0:], l0&wideLimbMask|l1<<51)
	binary.LittleEndian.PutUint64(element[8:], l1&wideLimbMask>>13|l2<<38)
	binary.LittleEndian.PutUint64(element[16:], l2&wideLimbMask>>26|l3<<25)
	binary.LittleEndian.PutUint64(element[24:], l3&wideLimbMask>>39|l4<<12)
}
