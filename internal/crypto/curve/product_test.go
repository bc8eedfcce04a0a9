package curve

import (
	"testing"

	"filippo.io/edwards25519"
)

func generateFactors(count int) (scalars []edwards25519.Scalar, points []Point, references []*edwards25519.Point) {
	for _, scalar := range generateScalars(count) {
		scalars = append(scalars, *scalar)
	}
	points, references = generatePoints(count)
	return scalars, points, references
}

func TestMultiplyAllMatchesLibrary(t *testing.T) {
	scalars, points, references := generateFactors(420)
	for _, groupLength := range []int{1, 3, 4, 6, 7, 60} {
		for start := 0; start < len(points); start += groupLength {
			for i, product := range MultiplyAll(scalars[start:start+groupLength], points[start:start+groupLength]) {
				checkPoint(t, "product", product, new(edwards25519.Point).ScalarMult(&scalars[start+i], references[start+i]))
			}
		}
	}
}

func BenchmarkMultiplyAll(b *testing.B) {
	scalars, points, _ := generateFactors(128)
	for b.Loop() {
		MultiplyAll(scalars[96:], points[96:])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*32), "ns/product")
}
