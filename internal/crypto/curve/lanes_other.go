//go:build !(goexperiment.simd && amd64)

package curve

import "filippo.io/edwards25519"

const hasVectors, hasLanes, laneCount = false, false, 8

func (*baseRow) loadWithVectors(*addend, int) { panic("curve: this build has no vector code") }

func multiplyBaseLanes([]Point, []edwards25519.Scalar) { panic("curve: this build has no vector code") }
