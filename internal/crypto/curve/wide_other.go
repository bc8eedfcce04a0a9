//go:build !(goexperiment.simd && amd64)

package curve

import (
	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

const hasWideLanes, wideLaneCount = false, 8

const noWideLanes = "curve: this build has no code for AVX-512"

func evaluateWide([]term) Point                                  { panic(noWideLanes) }
func multiplyWide([]Point, []term)                               { panic(noWideLanes) }
func multiplyBaseWide([]Point, []edwards25519.Scalar)            { panic(noWideLanes) }
func computeSharedSecretsWide([][32]byte, *[32]byte, [][32]byte) { panic(noWideLanes) }
func raiseForSquareRootsWide([]fp.Elt)                           { panic(noWideLanes) }
