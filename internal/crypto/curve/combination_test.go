package curve

import (
	"fmt"
	"testing"
)

// BenchmarkEvaluate has the scalars of a batch check, every second of which has 128 bits.
func BenchmarkEvaluate(b *testing.B) {
	points, _ := generatePoints(512)
	weights := DeriveWeights(nil, len(points)+1)[1:]
	for _, termCount := range []int{3, 5, 7, 9, 17, 64, 512} {
		var sum Combination
		for i := range termCount {
			scalar := weights[i]
			if i%2 == 0 {
				scalar.Invert(&scalar)
			}
			sum.AddTerm(&scalar, &points[i])
		}
		b.Run(fmt.Sprint(termCount), func(b *testing.B) {
			for b.Loop() {
				sum.Evaluate()
			}
		})
	}
}
