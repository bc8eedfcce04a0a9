//go:build goexperiment.simd

package curve

import "simd/archsimd"

var hasVectors = archsimd.X86.AVX2()

// loadWithVectors is load with AVX2, in which a coordinate is one vector.
func (r *baseRow) loadWithVectors(entry *addend, index int) {
	var yPlusX, yMinusX, t2D, current archsimd.Uint64x4
	selected, step := archsimd.BroadcastUint64x4(uint64(index)), archsimd.BroadcastUint64x4(1)
	for j := range rowLength {
		mask := current.Equal(selected).ToInt64x4().AsUint64x4()
		yPlusX = yPlusX.Or(archsimd.LoadUint64x4(&r.yPlusX[j]).And(mask))
		yMinusX = yMinusX.Or(archsimd.LoadUint64x4(&r.yMinusX[j]).And(mask))
		t2D = t2D.Or(archsimd.LoadUint64x4(&r.t2D[j]).And(mask))
		current = current.Add(step)
	}
	yPlusX.AsUint8x32().Store((*[32]byte)(&entry.yPlusX))
	yMinusX.AsUint8x32().Store((*[32]byte)(&entry.yMinusX))
	t2D.AsUint8x32().Store((*[32]byte)(&entry.t2D))
	archsimd.ClearAVXUpperBits()
}
