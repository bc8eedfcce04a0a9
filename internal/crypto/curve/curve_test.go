package curve

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

var orderEight = testutil.Must(new(edwards25519.Point).SetBytes(testutil.Must(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))))

func reduceScalar(data []byte) *edwards25519.Scalar {
	var wide [64]byte
	copy(wide[:], data)
	return testutil.Must(edwards25519.NewScalar().SetUniformBytes(wide[:]))
}

// generateScalars returns count scalars: first those with extreme digits and carries, then random
// ones of every length.
func generateScalars(count int) []*edwards25519.Scalar {
	scalars := []*edwards25519.Scalar{reduceScalar(nil), reduceScalar([]byte{1})}
	for width := 1; width <= 11; width++ {
		var topBits [32]byte
		for bit := width - 1; bit < 252; bit += width {
			topBits[bit/8] |= 1 << (bit % 8)
		}
		scalars = append(scalars, reduceScalar(topBits[:]))
	}
	for _, scalar := range scalars {
		scalars = append(scalars, edwards25519.NewScalar().Negate(scalar))
	}
	random := rand.NewChaCha8([32]byte{})
	for len(scalars) < count {
		data := make([]byte, 1+len(scalars)%64)
		_, _ = random.Read(data)
		scalars = append(scalars, reduceScalar(data))
	}
	return scalars[:count]
}

// generatePoints returns the same count points in both types. They lie in every coset of the
// prime-order subgroup, some repeat or have small order, and every third is not normalized.
func generatePoints(count int) ([]Point, []*edwards25519.Point) {
	points, references := make([]Point, count), make([]*edwards25519.Point, count)
	torsion := edwards25519.NewIdentityPoint()
	for i := range points {
		references[i] = new(edwards25519.Point).ScalarBaseMult(reduceScalar(bytes.Repeat([]byte{byte(i % 13)}, 64)))
		references[i].Add(references[i], torsion.Add(torsion, orderEight))
		if err := points[i].SetBytes([32]byte(references[i].Bytes())); err != nil {
			panic(err)
		}
		if i%3 == 2 {
			points[i].Add(&points[i], &identity)
		}
	}
	return points, references
}

// checkPoint compares all four coordinates of actual, because an addition reads them all.
func checkPoint(t *testing.T, name string, actual Point, expected *edwards25519.Point) {
	t.Helper()
	sum := new(Point).Add(&actual, &basePoint)
	coordinates := Normalize([]Point{actual, *sum})
	expectedSum := new(edwards25519.Point).Add(expected, edwards25519.NewGeneratorPoint())
	if coordinates[0].Bytes() != [32]byte(expected.Bytes()) || coordinates[1].Bytes() != [32]byte(expectedSum.Bytes()) {
		t.Errorf("%s is %x, expected %x", name, coordinates[0].Bytes(), expected.Bytes())
	}
	if err := new(Point).SetAffine(&coordinates[0]); err != nil {
		t.Errorf("%s: %v", name, err)
	}
	if affineSum := basePoint; affineSum.AddAffine(&coordinates[0]) != nil || Normalize([]Point{affineSum})[0] != coordinates[1] {
		t.Errorf("%s: AddAffine is wrong for %x", name, expected.Bytes())
	}
	if coordinates[0].HasSmallOrder() != (new(edwards25519.Point).MultByCofactor(expected).Equal(edwards25519.NewIdentityPoint()) == 1) {
		t.Errorf("%s: HasSmallOrder is wrong for %x", name, expected.Bytes())
	}
	if actual.IsIdentity() != (expected.Equal(edwards25519.NewIdentityPoint()) == 1) {
		t.Errorf("%s: IsIdentity is wrong for %x", name, expected.Bytes())
	}
}

func TestGroupLawMatchesLibrary(t *testing.T) {
	points, references := generatePoints(8 * 13)
	for i := range points {
		checkPoint(t, "negation", *new(Point).Negate(&points[i]), new(edwards25519.Point).Negate(references[i]))
		checkPoint(t, "cofactor multiple", *new(Point).MultiplyByCofactor(&points[i]), new(edwards25519.Point).MultByCofactor(references[i]))
		for j := i % 13; j < len(points); j += 13 {
			checkPoint(t, "sum", *new(Point).Add(&points[i], &points[j]), new(edwards25519.Point).Add(references[i], references[j]))
		}
	}
	if new(Point).IsIdentity() {
		t.Error("the zero value is the identity")
	}
}

func TestMultiplyBaseMatchesLibrary(t *testing.T) {
	for i, scalar := range generateScalars(500) {
		checkPoint(t, fmt.Sprint("multiple ", i), *new(Point).MultiplyBase(scalar), new(edwards25519.Point).ScalarBaseMult(scalar))
	}
}

func TestCombinationMatchesLibrary(t *testing.T) {
	scalars := generateScalars(600)
	points, references := generatePoints(len(scalars))
	check := func(start, end int, widths ...int) {
		var combination Combination
		for i := start; i < end; i++ {
			combination.AddTerm(scalars[i], &points[i])
		}
		name := fmt.Sprintf("sum of terms %d to %d", start, end)
		expected := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars[start:end], references[start:end])
		checkPoint(t, name, combination.Evaluate(), expected)
		for _, width := range widths {
			checkPoint(t, fmt.Sprint(name, " at width ", width), evaluatePippenger(combination.terms, width), expected)
		}
	}
	for i := range 100 {
		check(i, i+1)
	}
	for _, count := range []int{0, 2, 5, minPippengerTerms - 1, minPippengerTerms} {
		check(0, count, 2, 5, 6, 7, 8, 9, 10, 11)
	}
	for count := range 40 { // These mix scalars of every length, in whole and incomplete groups of lanes.
		check(5*count, 6*count)
	}
	check(0, len(scalars))
}

// listBoundaryElements returns 256-bit values around the multiples of the modulus and of 2^64.
func listBoundaryElements() (elements []fp.Elt) {
	for _, exponent := range []uint{0, 64, 128, 192, 255, 256} {
		for _, offset := range []int64{-39, -38, -37, -20, -19, -18, -2, -1, 0, 1, 18, 19} {
			value := new(big.Int).Lsh(big.NewInt(1), exponent)
			value.Add(value, big.NewInt(offset))
			if value.Sign() >= 0 && value.BitLen() <= 256 {
				var element fp.Elt
				slices.Reverse(value.FillBytes(element[:]))
				elements = append(elements, element)
			}
		}
	}
	return elements
}

// The field library keeps elements below 2^256, not reduced, and random values miss its rare carries.
func TestFieldCarriesMatchBigIntegers(t *testing.T) {
	convert := func(element fp.Elt) *big.Int {
		slices.Reverse(element[:])
		return new(big.Int).SetBytes(element[:])
	}
	for _, a := range listBoundaryElements() {
		for _, b := range listBoundaryElements() {
			actual := [7]fp.Elt{a, b}
			fp.AddSub(&actual[0], &actual[1])
			fp.Add(&actual[2], &a, &b)
			fp.Sub(&actual[3], &a, &b)
			fp.Mul(&actual[4], &a, &b)
			fp.Sqr(&actual[5], &a)
			fp.Neg(&actual[6], &a)
			x, y := convert(a), convert(b)
			sum, difference := new(big.Int).Add(x, y), new(big.Int).Sub(x, y)
			for i, expected := range []*big.Int{sum, difference, sum, difference, new(big.Int).Mul(x, y), new(big.Int).Mul(x, x), new(big.Int).Neg(x)} {
				fp.Modp(&actual[i])
				if convert(actual[i]).Cmp(expected.Mod(expected, convert(fp.P()))) != 0 {
					t.Errorf("operation %d on %v and %v gives %v, expected %#x", i, a, b, actual[i], expected)
				}
			}
		}
	}
}

func FuzzArithmeticMatchesLibrary(f *testing.F) {
	for _, element := range listBoundaryElements() {
		f.Add(slices.Concat(element[:], element[:]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) < 64 {
			return
		}
		var point Point
		if affine := (Affine{[32]byte(data), [32]byte(data[32:])}); point.SetAffine(&affine) == nil {
			encoding := affine.Bytes()
			checkPoint(t, "affine point", point, testutil.Must(new(edwards25519.Point).SetBytes(encoding[:])))
		}
		reference, expectedErr := new(edwards25519.Point).SetBytes(data[:32])
		if err := point.SetBytes([32]byte(data)); (err == nil) != (expectedErr == nil) {
			t.Fatalf("decoding error is %v, expected %v", err, expectedErr)
		} else if err != nil {
			return
		}
		scalar := reduceScalar(data[32:])
		var combination Combination
		combination.AddTerm(scalar, &point)
		combination.AddBaseTerm(scalar)
		expected := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(scalar, reference, scalar)
		checkPoint(t, "Straus's sum", combination.Evaluate(), expected)
		checkPoint(t, "Pippenger's sum", evaluatePippenger(combination.terms, 6), expected)
		checkPoint(t, "base multiple", *point.MultiplyBase(scalar), new(edwards25519.Point).ScalarBaseMult(scalar))
	})
}

func TestAffinePointMustBeReducedAndOnTheCurve(t *testing.T) {
	prime := fp.P()
	primePlusOne, highBit := prime, one
	primePlusOne[0]++
	highBit[31] = 0x80
	base := Normalize([]Point{basePoint})[0]
	for _, invalid := range []Affine{{prime, one}, {Y: primePlusOne}, {Y: highBit}, {}, {base.Y, base.X}, {one, base.Y}} {
		if sum := basePoint; new(Point).SetAffine(&invalid) == nil || sum.AddAffine(&invalid) == nil {
			t.Errorf("point %x was accepted", invalid)
		}
	}
}
