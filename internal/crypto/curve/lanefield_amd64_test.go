//go:build goexperiment.simd

package curve

import (
	"math"
	"math/big"
	"math/rand/v2"
	"simd/archsimd"
	"slices"
	"testing"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// getMaxLimb returns the largest absolute value of a limb at magnitude, in its units.
func getMaxLimb(index, magnitude int) int64 {
	return int64(magnitude) * 102 << (limbOffsets[index+1] - limbOffsets[index] - 1) / 100
}

func TestNoColumnOfALaneProductExceedsTheRangeOfItsCarry(t *testing.T) {
	for column := range limbCount {
		var sum float64
		for i := range limbCount {
			j := (column - i + limbCount) % limbCount
			term := math.Ldexp(float64(getMaxLimb(i, 8)*getMaxLimb(j, 1)), int(limbOffsets[i]+limbOffsets[j])-int(limbOffsets[column]))
			if i > column {
				term *= math.Ldexp(19, -255)
			}
			sum += term
		}
		if sum += 1 << 40; sum >= 1<<53 { // with the carry of the previous column
			t.Errorf("column %d can reach 2^%.2f of its units, expected less than 2^53", column, math.Log2(sum))
		}
	}
}

// drawElement returns an element whose limbs are extreme in most lanes, and its value in each lane.
func drawElement(random *rand.Rand, magnitude int) (element *laneElement, values [laneCount]big.Int) {
	element = new(laneElement)
	for i := range element {
		var lanes [laneCount]float64
		for lane := range lanes {
			limb := getMaxLimb(i, magnitude)
			switch {
			case lane >= 6:
				limb = random.Int64N(2*limb+1) - limb
			case lane == 1 || lane > 1 && random.IntN(2) == 0:
				limb = -limb
			}
			lanes[lane] = math.Ldexp(float64(limb), int(limbOffsets[i]))
			values[lane].Add(&values[lane], new(big.Int).Lsh(big.NewInt(limb), uint(limbOffsets[i])))
		}
		element[i] = archsimd.LoadFloat64x8(&lanes)
	}
	return element, values
}

func TestLaneProductsOfExtremeLimbsMatchBigIntegers(t *testing.T) {
	if !hasLanes {
		t.Log("the processor lacks AVX-512, so it runs the portable code")
		return
	}
	random, c := rand.New(rand.NewPCG(1, 0)), getLaneConstants()
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for round := range 2000 {
		f, fValues := drawElement(random, 1<<(round%4))
		g, gValues := drawElement(random, 8>>(round%4))
		new(laneMultiplier).multiply(c, f, f, g)
		var stored [laneCount]fp.Elt
		f.store(c, laneCount, func(lane int) *fp.Elt { return &stored[lane] })
		for lane := range stored {
			fp.Modp(&stored[lane])
			slices.Reverse(stored[lane][:])
			expected := new(big.Int).Mul(&fValues[lane], &gValues[lane])
			if actual := new(big.Int).SetBytes(stored[lane][:]); actual.Cmp(expected.Mod(expected, prime)) != 0 {
				t.Fatalf("round %d: product in lane %d is %x, expected %x", round, lane, actual, expected)
			}
		}
		for i := range f {
			var limbs [laneCount]float64
			f[i].Store(&limbs)
			if limit := math.Ldexp(float64(getMaxLimb(i, 1)), int(limbOffsets[i])); slices.Max(limbs[:]) > limit || slices.Min(limbs[:]) < -limit {
				t.Fatalf("round %d: limb %d is %v, expected an absolute value of at most %v", round, i, limbs, limit)
			}
		}
	}
}
