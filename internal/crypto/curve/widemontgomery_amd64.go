//go:build goexperiment.simd

package curve

import (
	"simd/archsimd"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// computeSharedSecretsWide is ComputeSharedSecrets for at most wideLaneCount encodings. It leaves no secret in the workspace.
func computeSharedSecretsWide(secrets [][32]byte, scalar *[32]byte, encodings [][32]byte) {
	w := borrowWideWorkspace()
	defer wideWorkspaces.Put(w)
	for lane := range wideLaneCount {
		numerator, denominator := convertToMontgomery(&encodings[min(lane, len(encodings)-1)])
		w.coordinates[0].setLane(lane, &numerator)
		w.coordinates[2].setLane(lane, &denominator)
	}
	clamped := *scalar
	defer clear(clamped[:])
	clamped[0], clamped[31] = clamped[0]&248, clamped[31]&127|64
	w.init()
	w.sum.x.load(&w.coordinates[0])
	w.sum.z.load(&w.coordinates[2])
	w.divideByZ(&w.sum.y)
	w.runLadder(&clamped)
	w.divideByZ(&w.sum.y)
	w.sum.y.store(&w.coordinates[0])
	archsimd.ClearAVXUpperBits()
	for lane := range encodings {
		secret := (*fp.Elt)(&secrets[lane])
		w.coordinates[0].getLane(lane, secret)
		fp.Modp(secret)
	}
	w.wideState = wideState{}
}

// divideByZ sets quotient to sum.x times sum.z to the power of p-2, which is 8·(p-5)/8 + 3. It overwrites addend and h.
func (w *wideWorkspace) divideByZ(quotient *wideElement) {
	z := &w.sum.z
	w.raiseForSquareRoot(&w.h, z, (*[3]wideElement)(w.addend[:]))
	w.extendPower(&w.h, &w.h, 2, z)
	w.extendPower(&w.h, &w.h, 1, z)
	w.multiply(quotient, &w.sum.x, &w.h)
}

// runLadder sets sum.x/sum.z to the multiple of the u in sum.y. It follows section 5 of RFC 7748, whose names it uses.
func (w *wideWorkspace) runLadder(scalar *[32]byte) {
	x1, x2, z2, x3, z3, a24 := &w.sum.y, &w.sum.x, &w.sum.z, &w.addend[0], &w.addend[1], &w.addend[2]
	a, b, c, d := &w.e, &w.f, &w.g, &w.h
	x2.setInteger(1)
	z2.setInteger(0)
	z3.setInteger(1)
	a24.setInteger(121665)
	for k := range wideLimbCount {
		x3[k] = x1[k]
	}
	var previousBit int64 // The last bit of scalar is 0, so no exchange follows the loop.
	for index := 254; index >= 0; index-- {
		bit := int64(scalar[index/8] >> (index % 8) & 1)
		swap := testBit(archsimd.BroadcastInt64x8(bit^previousBit), 1)
		previousBit = bit
		for k := range wideLimbCount {
			sum2, difference2, sum3, difference3 := x2[k].Add(z2[k]), x2[k].Sub(z2[k]), x3[k].Add(z3[k]), x3[k].Sub(z3[k])
			a[k], b[k] = sum3.Merge(sum2, swap), difference3.Merge(difference2, swap)
			c[k], d[k] = sum2.Merge(sum3, swap), difference2.Merge(difference3, swap)
		}
		w.multiply(d, d, a) // DA
		w.multiply(c, c, b) // CB
		w.square(a, a)      // AA
		w.square(b, b)      // BB
		for k := range wideLimbCount {
			x3[k], z3[k], z2[k] = d[k].Add(c[k]), d[k].Sub(c[k]), a[k].Sub(b[k]) // z2 is E
		}
		w.square(z3, z3)
		w.multiply(c, z2, a24)
		w.square(x3, x3)
		w.multiply(x2, a, b)
		for k := range wideLimbCount {
			c[k] = c[k].Add(a[k])
		}
		w.multiply(z3, z3, x1)
		w.multiply(z2, z2, c)
	}
}
