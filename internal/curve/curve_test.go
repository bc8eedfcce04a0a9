package curve

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// orderEight generates the points of small order.
var orderEight = func() *edwards25519.Point {
	encoding, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	point, _ := new(edwards25519.Point).SetBytes(encoding)
	return point
}()

func listSmallOrderPoints() []Point {
	points := []edwards25519.Point{*edwards25519.NewIdentityPoint()}
	for i := range 7 {
		points = append(points, *new(edwards25519.Point).Add(&points[i], orderEight))
	}
	return normalizePoints(points)
}

// generateScalars mixes uniform scalars with 0, -1 and those whose digits are all the same.
func generateScalars(random *rand.ChaCha8, count int) []edwards25519.Scalar {
	scalars := make([]edwards25519.Scalar, count)
	for i := range scalars {
		var seed [64]byte
		switch choice := random.Uint64(); choice % 8 {
		case 0:
		case 1:
			copy(seed[:], bytes.Repeat([]byte{byte(choice>>8) % 16 * 0x11}, 31))
		case 2:
			seed[0] = 1
		default:
			_, _ = random.Read(seed[:])
		}
		_, _ = scalars[i].SetUniformBytes(seed[:])
		if random.Uint64()%2 == 0 {
			scalars[i].Negate(&scalars[i])
		}
	}
	return scalars
}

// generatePoints returns points of every order.
func generatePoints(random *rand.ChaCha8, count int) []Point {
	small, points := listSmallOrderPoints(), make([]edwards25519.Point, count)
	for i, scalar := range generateScalars(random, count) {
		points[i].Add(points[i].ScalarBaseMult(&scalar), small[random.Uint64()%8].ToExtended())
	}
	return normalizePoints(points)
}

func TestImplementationsAgree(t *testing.T) {
	t.Logf("vectorized: %v", IsVectorized())
	random := rand.NewChaCha8([32]byte{})
	fixed := []*FixedPoint{NewFixedPoint(orderEight)}
	for _, point := range generatePoints(random, 2) {
		fixed = append(fixed, NewFixedPoint(point.ToExtended()))
	}
	for count := range 20 {
		termCount := 1 + count%6
		scalars := generateScalars(random, count*termCount)
		addends, points := generatePoints(random, count*termCount), generatePoints(random, count*termCount)
		baseScalars, keys := generateScalars(random, count), make([]*FixedPoint, count)
		for i := range keys {
			keys[i] = fixed[random.Uint64()%3]
		}
		for name, compute := range map[string]func(implementation) []Point{
			"multiplyBase":       func(i implementation) []Point { return i.multiplyBase(scalars) },
			"multiplyByCofactor": func(i implementation) []Point { return i.multiplyByCofactor(points) },
			"sumProducts":        func(i implementation) []Point { return i.sumProducts(termCount, addends, scalars, points) },
			"addBaseProducts":    func(i implementation) []Point { return i.addBaseProducts(scalars[:count], keys, baseScalars) },
		} {
			if !slices.Equal(compute(active), compute(portable{})) {
				t.Errorf("%s differs from the portable implementation for %d elements", name, count)
			}
		}
	}
}

func FuzzDecompress(f *testing.F) {
	for offset := range byte(21) { // y from 0 and from p-2, with each sign
		for _, sign := range []byte{0, 0x80} {
			f.Add([]byte{0: offset, 31: sign})
			f.Add(slices.Concat([]byte{0xeb + offset}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f | sign}))
		}
	}
	seed := make([]byte, 32*100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(seed)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var encodings [][32]byte
		for ; len(data) >= 32; data = data[32:] {
			encodings = append(encodings, [32]byte(data))
		}
		points, isOnCurve := Decompress(encodings)
		expectedPoints, expectedOnCurve := portable{}.decompress(encodings)
		if !slices.Equal(points, expectedPoints) || !slices.Equal(isOnCurve, expectedOnCurve) {
			t.Error("result differs from the portable implementation")
		}
	})
}

func TestCheckAcceptsExactlyCanonicalPointsOfLargeOrder(t *testing.T) {
	small := listSmallOrderPoints()
	for _, point := range append(generatePoints(rand.NewChaCha8([32]byte{}), 50), small...) {
		if err := point.Check(); (err != nil) != slices.Contains(small, point) {
			t.Errorf("Check(%x) = %v", point, err)
		}
		if encoding := point.Compress(); !bytes.Equal(encoding[:], point.ToExtended().Bytes()) {
			t.Errorf("Compress(%x) = %x", point, encoding)
		}
		offCurve, unreduced := point, point
		offCurve.X[3] ^= 1
		unreduced.Y[31] |= 0x80
		if offCurve.Check() == nil || unreduced.Check() == nil {
			t.Errorf("Check accepts a corruption of %x", point)
		}
	}
}

func BenchmarkBatchOf32(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	scalars, points := make([]edwards25519.Scalar, 160), generatePoints(random, 160)
	for i := range scalars {
		var seed [64]byte
		_, _ = random.Read(seed[:])
		_, _ = scalars[i].SetUniformBytes(seed[:])
	}
	keys := slices.Repeat([]*FixedPoint{NewFixedPoint(points[0].ToExtended())}, 32)
	for _, operation := range []struct {
		name string
		run  func()
	}{
		{"MultiplyBase", func() { MultiplyBase(scalars[:32]) }},
		{"MultiplyByCofactor", func() { MultiplyByCofactor(points[:32]) }},
		{"SumProducts1", func() { SumProducts(1, points[:32], scalars[:32], points[:32]) }},
		{"SumProducts5", func() { SumProducts(5, points, scalars, points) }},
		{"AddBaseProducts", func() { AddBaseProducts(scalars[:32], keys, scalars[32:64]) }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				operation.run()
			}
		})
	}
}
