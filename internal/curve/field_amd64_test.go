//go:build !purego

package curve

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// generateElement favours the limbs at which a carry or an overflow would occur.
func generateElement(random *rand.Rand) *element {
	extremes := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, 1<<52 - 1}
	e := new(element)
	for lane := range laneCount {
		common := extremes[random.IntN(len(extremes))]
		for limb := range e {
			e[limb][lane] = []uint64{common, common, common, extremes[random.IntN(len(extremes))], random.Uint64N(1 << 52)}[random.IntN(5)]
		}
	}
	return e
}

func convertLane(e *element, lane int) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(e[:]) {
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limb[lane]))
	}
	return value
}

func TestFieldOperationsMatchIntegers(t *testing.T) {
	if !IsVectorized() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for name, operation := range map[string]struct {
		actual   func(out, a, b *element)
		expected func(out, a, b *big.Int) *big.Int
	}{
		"multiply": {multiply, (*big.Int).Mul},
		"add":      {add, (*big.Int).Add},
		"subtract": {subtract, (*big.Int).Sub},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		for range 3000 {
			a, b, out := generateElement(random), generateElement(random), new(element)
			operation.actual(out, a, b)
			for lane := range laneCount {
				expected := operation.expected(new(big.Int), convertLane(a, lane), convertLane(b, lane))
				encoding := out.getLane(lane)
				slices.Reverse(encoding[:])
				if new(big.Int).SetBytes(encoding[:]).Cmp(expected.Mod(expected, prime)) != 0 {
					t.Fatalf("%s(%x, %x) = %x in lane %d, expected %x", name, a, b, encoding, lane, expected)
				}
				if largest := max(out[0][lane], out[1][lane], out[2][lane], out[3][lane], out[4][lane]); largest >= 1<<51+1<<16 {
					t.Fatalf("%s(%x, %x) leaves the limb %#x", name, a, b, largest)
				}
			}
		}
	}
}
