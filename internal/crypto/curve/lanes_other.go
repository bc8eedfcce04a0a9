//go:build !(goexperiment.simd && amd64)

package curve

import "filippo.io/edwards25519"

const hasLanes, baseGroupSize = false, 8

func multiplyBaseLanes([]Point, []edwards25519.Scalar) { panic("curve: this build has no vector code") }

const laneCount = 4

func multiplyLanes([]Point, []edwards25519.Scalar, []Point) {
	panic("curve: this build has no vector code")
}
