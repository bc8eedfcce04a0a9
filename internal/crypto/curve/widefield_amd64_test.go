//go:build goexperiment.simd

package curve

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	fp "github.com/cloudflare/circl/math/fp25519"
)

func getMaxWideLimb(magnitude int) int64 { return int64(magnitude) * 101 << wideLimbWidth / 100 }

// drawWideElement returns an element of the given magnitude, whose limbs are extreme in six lanes, and its value in each lane.
func drawWideElement(random *rand.Rand, magnitude int) (element *wideElement, values [wideLaneCount]big.Int) {
	var limbs wideLimbs
	limit := getMaxWideLimb(magnitude)
	for k := range limbs {
		sign, nearLimit := 2*random.Int64N(2)-1, limit-random.Int64N(1<<random.IntN(40))
		limbs[k] = [wideLaneCount]int64{limit, -limit, sign * limit, nearLimit, sign * nearLimit, limit * random.Int64N(2), random.Int64N(3) - 1, sign * random.Int64N(limit)}
		for lane, limb := range limbs[k] {
			values[lane].Add(&values[lane], new(big.Int).Lsh(big.NewInt(limb), uint(k*wideLimbWidth)))
		}
	}
	element = new(wideElement)
	element.load(&limbs)
	return element, values
}

func TestWideProductsOfExtremeLimbsMatchBigIntegers(t *testing.T) {
	if !hasWideLanes {
		t.Log("the processor lacks AVX-512, so it runs other code")
		return
	}
	random, multiplier := rand.New(rand.NewPCG(1, 0)), new(wideMultiplier)
	multiplier.init()
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for round := range 6000 {
		magnitude := 1 << (round % 5)
		f, fValues := drawWideElement(random, magnitude)
		g, gValues := drawWideElement(random, 16/magnitude)
		if magnitude <= 4 && round%2 == 0 {
			gValues = fValues
			multiplier.square(f, f)
		} else {
			multiplier.multiply(f, f, g)
		}
		var limbs wideLimbs
		f.store(&limbs)
		for lane := range wideLaneCount {
			var product fp.Elt
			limbs.getLane(lane, &product)
			fp.Modp(&product)
			slices.Reverse(product[:])
			expected := new(big.Int).Mul(&fValues[lane], &gValues[lane])
			if actual := new(big.Int).SetBytes(product[:]); actual.Cmp(expected.Mod(expected, prime)) != 0 {
				t.Fatalf("round %d: product in lane %d is %x, expected %x", round, lane, actual, expected)
			}
		}
		for k := range limbs {
			if max(slices.Max(limbs[k][:]), -slices.Min(limbs[k][:])) > getMaxWideLimb(1) {
				t.Fatalf("round %d: limb %d is %v, expected at most %d", round, k, limbs[k], getMaxWideLimb(1))
			}
		}
	}
}

func TestWideLimbsKeepBoundaryElements(t *testing.T) {
	for _, element := range listBoundaryElements() {
		var limbs wideLimbs
		var actual fp.Elt
		limbs.setLane(0, &element)
		limbs.getLane(0, &actual)
		fp.Modp(&actual)
		fp.Modp(&element)
		if actual != element {
			t.Errorf("element is %x, expected %x", actual, element)
		}
	}
}

// The other tests run the code for AVX-512 on a processor that has it. No test of this package is parallel.
func TestArithmeticWithoutWideLanes(t *testing.T) {
	defer func(original bool) { hasWideLanes = original }(hasWideLanes)
	hasWideLanes = false
	t.Run("MultiplyBaseAll", TestMultiplyBaseAllMatchesLibrary)
	t.Run("MultiplyAll", TestMultiplyAllMatchesLibrary)
	t.Run("Combination", TestCombinationMatchesLibrary)
}
