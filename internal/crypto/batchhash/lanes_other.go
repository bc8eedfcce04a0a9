//go:build !(goexperiment.simd && amd64)

package batchhash

func isVectorFaster256([][]byte) bool { return false }
func isVectorFaster512([][]byte) bool { return false }

func sumLanes256(*[laneCount256][32]byte, [][]byte) {
	panic("batchhash: this build has no vector code")
}
func sumLanes512([][64]byte, [][]byte) { panic("batchhash: this build has no vector code") }

func clearUpperBits() {}

func isInterleavingFaster([][]byte) bool { return false }

func sumInterleaved[Digest ~[32]byte]([]Digest, [][]byte) {
	panic("batchhash: this build has no vector code")
}
