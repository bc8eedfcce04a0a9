//go:build goexperiment.simd

package curve

import (
	"math/big"
	"math/rand/v2"
	"simd/archsimd"
	"slices"
	"testing"

	fp "github.com/cloudflare/circl/math/fp25519"
)

func getMaxLimb(index, magnitude int) uint64 {
	return uint64(magnitude) * 101 << getLimbWidth(index) / 100
}

// drawElement returns an element of the given magnitude, whose limbs are extreme in three lanes, and its value in each lane.
func drawElement(random *rand.Rand, magnitude int) (element *laneElement, values [laneCount]big.Int) {
	element = new(laneElement)
	for i := range element {
		limit := getMaxLimb(i, magnitude)
		lanes := [laneCount]uint64{limit, limit * random.Uint64N(2), limit - random.Uint64N(4), random.Uint64N(limit)}
		for lane, limb := range lanes {
			values[lane].Add(&values[lane], new(big.Int).Lsh(new(big.Int).SetUint64(limb), limbOffsets[i]))
		}
		element[i] = archsimd.LoadUint64x4(&lanes)
	}
	return element, values
}

// Lane 0 has the largest value in every limb, so it reaches the largest value of every sum.
func TestLaneProductsOfExtremeLimbsMatchBigIntegers(t *testing.T) {
	if !hasLanes {
		t.Log("the processor lacks AVX2, so it runs the portable code")
		return
	}
	random, multiplier := rand.New(rand.NewPCG(1, 0)), new(laneMultiplier)
	multiplier.init()
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for round := range 4000 {
		f, fValues := drawElement(random, 5)
		g, gValues := drawElement(random, 3)
		if round%2 == 0 {
			multiplier.multiply(f, f, g)
		} else {
			f, fValues = g, gValues
			multiplier.square(f, f)
		}
		var limbs laneLimbs
		f.store(&limbs)
		for lane := range laneCount {
			product := limbs.joinLimbs(lane)
			fp.Modp(&product)
			slices.Reverse(product[:])
			expected := new(big.Int).Mul(&fValues[lane], &gValues[lane])
			if actual := new(big.Int).SetBytes(product[:]); actual.Cmp(expected.Mod(expected, prime)) != 0 {
				t.Fatalf("round %d: product in lane %d is %x, expected %x", round, lane, actual, expected)
			}
		}
		for i := range limbs {
			if slices.Max(limbs[i][:]) > getMaxLimb(i, 1) {
				t.Fatalf("round %d: limb %d is %v, expected at most %d", round, i, limbs[i], getMaxLimb(i, 1))
			}
		}
	}
}
