package curve

import (
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func TestMultiplyBaseAllMatchesLibrary(t *testing.T) {
	var scalars []edwards25519.Scalar
	for _, scalar := range generateScalars(2000) {
		scalars = append(scalars, *scalar)
	}
	for _, groupLength := range []int{3, 6, 9, 64} {
		for group := range slices.Chunk(scalars, groupLength) {
			for i, product := range MultiplyBaseAll(group) {
				checkPoint(t, "product", product, new(edwards25519.Point).ScalarBaseMult(&group[i]))
			}
		}
	}
}

func BenchmarkMultiplyBase(b *testing.B) {
	for scalar := generateScalars(100)[99]; b.Loop(); {
		new(Point).MultiplyBase(scalar)
	}
}

func BenchmarkMultiplyBaseAll(b *testing.B) {
	scalars := make([]edwards25519.Scalar, 64)
	for b.Loop() {
		MultiplyBaseAll(scalars)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(scalars)), "ns/product")
}
