//go:build goexperiment.simd

package curve

import (
	"encoding/binary"
	"simd/archsimd"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// This is field arithmetic on four elements at once, with the 32-bit products of AVX2. See journal/vector-code.md.
//
// While the vector registers are in use, an SSE instruction can cost hundreds of cycles. The compiler emits those
// for copies of arrays and for the count of ShiftAllRight, so this code has neither.

const laneCount, limbCount = 4, 10

// limbOffsets has the least significant bit of each limb, which is 25.5 times its index, rounded up.
var limbOffsets = [limbCount + 1]uint{0, 26, 51, 77, 102, 128, 153, 179, 204, 230, 255}

func getLimbWidth(index int) uint { return limbOffsets[index+1] - limbOffsets[index] }

// A laneElement holds one field element in each lane. It has magnitude m if each limb is at most 1.01·m times 2 to the
// power of its width. So a sum has the sum of its terms' magnitudes.
type laneElement [limbCount]archsimd.Uint64x4

// A laneMultiplier holds constants and scratch memory. Call init before its other methods.
type laneMultiplier struct {
	// plain has limb j of a factor at index 9+j, and 19 times it at index j-1, since 2^255 is 19 in the field.
	// In doubled the odd limbs count twice, as they do in a product with another odd limb.
	plain, doubled [2*limbCount - 1]archsimd.Uint64x4
	// widths and masks are those of an even and of an odd limb.
	widths, masks  [2]archsimd.Uint64x4
	nineteen, four archsimd.Uint64x4
	// twoPrimes is 0 in the field. It has magnitude 2, and no limb below that of an element of magnitude 1.
	twoPrimes laneElement
}

func (m *laneMultiplier) init() {
	for parity := range 2 {
		m.widths[parity], m.masks[parity] = archsimd.BroadcastUint64x4(uint64(getLimbWidth(parity))), archsimd.BroadcastUint64x4(1<<getLimbWidth(parity)-1)
	}
	for i := range m.twoPrimes {
		m.twoPrimes[i] = m.masks[i%2].Add(m.masks[i%2])
	}
	m.twoPrimes[0], m.nineteen, m.four = archsimd.BroadcastUint64x4(2*(1<<26-19)), archsimd.BroadcastUint64x4(19), archsimd.BroadcastUint64x4(4)
}

func (m *laneMultiplier) splitLimb(sum archsimd.Uint64x4, parity int) (limb, carry archsimd.Uint64x4) {
	return sum.And(m.masks[parity]), sum.ShiftRight(m.widths[parity])
}

// mul multiplies the lower halves of the lanes.
func mul(x *archsimd.Uint64x4, y archsimd.Uint32x8) archsimd.Uint64x4 {
	return x.AsUint32x8().MulEvenWiden(y)
}

// multiply sets h to f·g with magnitude 1. It may alias both. The magnitude of g must be at most 3 and that of f at most 5,
// so that no factor exceeds 32 bits and no sum 64. The upper halves of the lanes of f are ignored.
func (m *laneMultiplier) multiply(h, f, g *laneElement) {
	m.setFactor(g)
	m.multiplyAgain(h, f)
}

func (m *laneMultiplier) setFactor(g *laneElement) {
	p, d, nineteen := &m.plain, &m.doubled, m.nineteen.AsUint32x8()
	p[9], d[9] = g[0], g[0]
	var x, y archsimd.Uint64x4
	x, y = g[1], mul(&g[1], nineteen)
	p[10], p[0], d[10], d[0] = x, y, x.Add(x), y.Add(y)
	x, y = g[2], mul(&g[2], nineteen)
	p[11], p[1], d[11], d[1] = x, y, x, y
	x, y = g[3], mul(&g[3], nineteen)
	p[12], p[2], d[12], d[2] = x, y, x.Add(x), y.Add(y)
	x, y = g[4], mul(&g[4], nineteen)
	p[13], p[3], d[13], d[3] = x, y, x, y
	x, y = g[5], mul(&g[5], nineteen)
	p[14], p[4], d[14], d[4] = x, y, x.Add(x), y.Add(y)
	x, y = g[6], mul(&g[6], nineteen)
	p[15], p[5], d[15], d[5] = x, y, x, y
	x, y = g[7], mul(&g[7], nineteen)
	p[16], p[6], d[16], d[6] = x, y, x.Add(x), y.Add(y)
	x, y = g[8], mul(&g[8], nineteen)
	p[17], p[7], d[17], d[7] = x, y, x, y
	x, y = g[9], mul(&g[9], nineteen)
	p[18], p[8], d[18], d[8] = x, y, x.Add(x), y.Add(y)
}

// multiplyAgain is multiply with the g of the last call. The columns are unrolled because the compiler spills the
// vectors that a loop carries.
func (m *laneMultiplier) multiplyAgain(h, f *laneElement) {
	p, d := &m.plain, &m.doubled
	f0, f1, f2, f3, f4 := f[0].AsUint32x8(), f[1].AsUint32x8(), f[2].AsUint32x8(), f[3].AsUint32x8(), f[4].AsUint32x8()
	f5, f6, f7, f8, f9 := f[5].AsUint32x8(), f[6].AsUint32x8(), f[7].AsUint32x8(), f[8].AsUint32x8(), f[9].AsUint32x8()
	var sum, carry archsimd.Uint64x4
	sum = mul(&d[9], f0).Add(mul(&d[8], f1)).Add(mul(&d[7], f2)).Add(mul(&d[6], f3))
	sum = sum.Add(mul(&d[5], f4)).Add(mul(&d[4], f5)).Add(mul(&d[3], f6))
	h[0], carry = m.splitLimb(sum.Add(mul(&d[2], f7)).Add(mul(&d[1], f8)).Add(mul(&d[0], f9)), 0)
	sum = mul(&p[10], f0).Add(mul(&p[9], f1)).Add(mul(&p[8], f2)).Add(mul(&p[7], f3))
	sum = sum.Add(mul(&p[6], f4)).Add(mul(&p[5], f5)).Add(mul(&p[4], f6))
	h[1], carry = m.splitLimb(sum.Add(mul(&p[3], f7)).Add(mul(&p[2], f8)).Add(mul(&p[1], f9)).Add(carry), 1)
	sum = mul(&d[11], f0).Add(mul(&d[10], f1)).Add(mul(&d[9], f2)).Add(mul(&d[8], f3))
	sum = sum.Add(mul(&d[7], f4)).Add(mul(&d[6], f5)).Add(mul(&d[5], f6))
	h[2], carry = m.splitLimb(sum.Add(mul(&d[4], f7)).Add(mul(&d[3], f8)).Add(mul(&d[2], f9)).Add(carry), 0)
	sum = mul(&p[12], f0).Add(mul(&p[11], f1)).Add(mul(&p[10], f2)).Add(mul(&p[9], f3))
	sum = sum.Add(mul(&p[8], f4)).Add(mul(&p[7], f5)).Add(mul(&p[6], f6))
	h[3], carry = m.splitLimb(sum.Add(mul(&p[5], f7)).Add(mul(&p[4], f8)).Add(mul(&p[3], f9)).Add(carry), 1)
	sum = mul(&d[13], f0).Add(mul(&d[12], f1)).Add(mul(&d[11], f2)).Add(mul(&d[10], f3))
	sum = sum.Add(mul(&d[9], f4)).Add(mul(&d[8], f5)).Add(mul(&d[7], f6))
	h[4], carry = m.splitLimb(sum.Add(mul(&d[6], f7)).Add(mul(&d[5], f8)).Add(mul(&d[4], f9)).Add(carry), 0)
	sum = mul(&p[14], f0).Add(mul(&p[13], f1)).Add(mul(&p[12], f2)).Add(mul(&p[11], f3))
	sum = sum.Add(mul(&p[10], f4)).Add(mul(&p[9], f5)).Add(mul(&p[8], f6))
	h[5], carry = m.splitLimb(sum.Add(mul(&p[7], f7)).Add(mul(&p[6], f8)).Add(mul(&p[5], f9)).Add(carry), 1)
	sum = mul(&d[15], f0).Add(mul(&d[14], f1)).Add(mul(&d[13], f2)).Add(mul(&d[12], f3))
	sum = sum.Add(mul(&d[11], f4)).Add(mul(&d[10], f5)).Add(mul(&d[9], f6))
	h[6], carry = m.splitLimb(sum.Add(mul(&d[8], f7)).Add(mul(&d[7], f8)).Add(mul(&d[6], f9)).Add(carry), 0)
	sum = mul(&p[16], f0).Add(mul(&p[15], f1)).Add(mul(&p[14], f2)).Add(mul(&p[13], f3))
	sum = sum.Add(mul(&p[12], f4)).Add(mul(&p[11], f5)).Add(mul(&p[10], f6))
	h[7], carry = m.splitLimb(sum.Add(mul(&p[9], f7)).Add(mul(&p[8], f8)).Add(mul(&p[7], f9)).Add(carry), 1)
	sum = mul(&d[17], f0).Add(mul(&d[16], f1)).Add(mul(&d[15], f2)).Add(mul(&d[14], f3))
	sum = sum.Add(mul(&d[13], f4)).Add(mul(&d[12], f5)).Add(mul(&d[11], f6))
	h[8], carry = m.splitLimb(sum.Add(mul(&d[10], f7)).Add(mul(&d[9], f8)).Add(mul(&d[8], f9)).Add(carry), 0)
	sum = mul(&p[18], f0).Add(mul(&p[17], f1)).Add(mul(&p[16], f2)).Add(mul(&p[15], f3))
	sum = sum.Add(mul(&p[14], f4)).Add(mul(&p[13], f5)).Add(mul(&p[12], f6))
	h[9], carry = m.splitLimb(sum.Add(mul(&p[11], f7)).Add(mul(&p[10], f8)).Add(mul(&p[9], f9)).Add(carry), 1)
	m.wrapCarry(h, carry)
}

// square is multiply(h, f, f) in 55 products for 100: the two that limbs i and j contribute to a column are equal.
func (m *laneMultiplier) square(h, f *laneElement) {
	m.setFactor(f)
	p, d := &m.plain, &m.doubled
	f0, f1, f2, f3, f4 := f[0].AsUint32x8(), f[1].AsUint32x8(), f[2].AsUint32x8(), f[3].AsUint32x8(), f[4].AsUint32x8()
	f5, f6, f7, f8, f9 := f[5].AsUint32x8(), f[6].AsUint32x8(), f[7].AsUint32x8(), f[8].AsUint32x8(), f[9].AsUint32x8()
	var half, carry archsimd.Uint64x4
	half = mul(&d[8], f1).Add(mul(&d[7], f2)).Add(mul(&d[6], f3)).Add(mul(&d[5], f4))
	h[0], carry = m.splitLimb(half.Add(half).Add(mul(&d[9], f0)).Add(mul(&d[4], f5)), 0)
	half = mul(&p[10], f0).Add(mul(&p[8], f2)).Add(mul(&p[7], f3)).Add(mul(&p[6], f4)).Add(mul(&p[5], f5))
	h[1], carry = m.splitLimb(half.Add(half).Add(carry), 1)
	half = mul(&d[11], f0).Add(mul(&d[8], f3)).Add(mul(&d[7], f4)).Add(mul(&d[6], f5))
	h[2], carry = m.splitLimb(half.Add(half).Add(mul(&d[10], f1)).Add(mul(&d[5], f6)).Add(carry), 0)
	half = mul(&p[12], f0).Add(mul(&p[11], f1)).Add(mul(&p[8], f4)).Add(mul(&p[7], f5)).Add(mul(&p[6], f6))
	h[3], carry = m.splitLimb(half.Add(half).Add(carry), 1)
	half = mul(&d[13], f0).Add(mul(&d[12], f1)).Add(mul(&d[8], f5)).Add(mul(&d[7], f6))
	h[4], carry = m.splitLimb(half.Add(half).Add(mul(&d[11], f2)).Add(mul(&d[6], f7)).Add(carry), 0)
	half = mul(&p[14], f0).Add(mul(&p[13], f1)).Add(mul(&p[12], f2)).Add(mul(&p[8], f6)).Add(mul(&p[7], f7))
	h[5], carry = m.splitLimb(half.Add(half).Add(carry), 1)
	half = mul(&d[15], f0).Add(mul(&d[14], f1)).Add(mul(&d[13], f2)).Add(mul(&d[8], f7))
	h[6], carry = m.splitLimb(half.Add(half).Add(mul(&d[12], f3)).Add(mul(&d[7], f8)).Add(carry), 0)
	half = mul(&p[16], f0).Add(mul(&p[15], f1)).Add(mul(&p[14], f2)).Add(mul(&p[13], f3)).Add(mul(&p[8], f8))
	h[7], carry = m.splitLimb(half.Add(half).Add(carry), 1)
	half = mul(&d[17], f0).Add(mul(&d[16], f1)).Add(mul(&d[15], f2)).Add(mul(&d[14], f3))
	h[8], carry = m.splitLimb(half.Add(half).Add(mul(&d[13], f4)).Add(mul(&d[8], f9)).Add(carry), 0)
	half = mul(&p[18], f0).Add(mul(&p[17], f1)).Add(mul(&p[16], f2)).Add(mul(&p[15], f3)).Add(mul(&p[14], f4))
	h[9], carry = m.splitLimb(half.Add(half).Add(carry), 1)
	m.wrapCarry(h, carry)
}

// wrapCarry adds 19 times the carry out of the last limb to the first.
func (m *laneMultiplier) wrapCarry(h *laneElement, carry archsimd.Uint64x4) {
	h[0], carry = m.splitLimb(h[0].Add(carry).Add(carry.Add(carry)).Add(carry.ShiftLeft(m.four)), 0)
	h[1] = h[1].Add(carry)
}

// laneLimbs is a laneElement as integers.
type laneLimbs [limbCount][laneCount]uint64

func (h *laneElement) store(limbs *laneLimbs) {
	for i := range h {
		h[i].Store(&limbs[i])
	}
}

func (h *laneElement) load(limbs *laneLimbs) {
	for i := range h {
		h[i] = archsimd.LoadUint64x4(&limbs[i])
	}
}

func (l *laneLimbs) setLane(lane int, element fp.Elt) {
	for i, limb := range splitLimbs(element) {
		l[i][lane] = uint64(limb)
	}
}

// joinLimbs returns one lane of an element of magnitude 1.
func (l *laneLimbs) joinLimbs(lane int) (element fp.Elt) {
	var words [5]uint64
	var carry uint64
	for i, offset := range limbOffsets[:limbCount] {
		limb := l[i][lane] + carry
		if i < limbCount-1 {
			carry, limb = limb>>getLimbWidth(i), limb&(1<<getLimbWidth(i)-1)
		}
		words[offset/64] |= limb << (offset % 64)
		words[offset/64+1] |= limb >> (64 - offset%64)
	}
	for i, word := range words[:4] {
		binary.LittleEndian.PutUint64(element[8*i:], word)
	}
	return element
}

// splitLimbs returns the limbs of element, with magnitude 1.
func splitLimbs(element fp.Elt) (limbs [limbCount]uint32) {
	fp.Modp(&element)
	var padded [len(element) + 8]byte
	copy(padded[:], element[:])
	for i, offset := range limbOffsets[:limbCount] {
		limbs[i] = uint32(binary.LittleEndian.Uint64(padded[offset/8:]) >> (offset % 8) & (1<<getLimbWidth(i) - 1))
	}
	return limbs
}
