//go:build goexperiment.simd

package curve

import (
	"simd/archsimd"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// A widePoint holds a Point in each lane, with coordinates of magnitude 1.
type widePoint struct{ x, y, z, t wideElement }

// A wideAddend holds yPlusX, yMinusX, t2D and z2 of an addend in each lane, with magnitudes of at most 2.
type wideAddend [4]wideElement

// A wideWorkspace is allocated, because the stack is not aligned for vectors.
type wideWorkspace struct {
	wideState
	wideProductTables
	curve2D      wideElement
	curve2DLimbs wideLimbs
}

// A wideState is the part of a wideWorkspace that may depend on a secret.
type wideState struct {
	wideMultiplier
	// The letters are those of completedPoint.
	e, f, g, h wideElement
	sum        widePoint
	addend     wideAddend
	// coordinates holds points on their way into the lanes and out of them.
	coordinates [4]wideLimbs
	// scalars has the words of the scalar of each lane, least significant first.
	scalars [4][wideLaneCount]uint64
}

var wideWorkspaces = sync.Pool{New: func() any {
	w := new(wideWorkspace)
	for lane := range wideLaneCount {
		w.curve2DLimbs.setLane(lane, &curve2D)
	}
	return w
}}

func borrowWideWorkspace() *wideWorkspace {
	w, _ := wideWorkspaces.Get().(*wideWorkspace)
	return w
}

func (w *wideWorkspace) setLane(lane int, p *Point) {
	w.coordinates[0].setLane(lane, &p.x)
	w.coordinates[1].setLane(lane, &p.y)
	w.coordinates[2].setLane(lane, &p.z)
	w.coordinates[3].setLane(lane, &p.t)
}

// loadSum sets sum to the points of setLane.
func (w *wideWorkspace) loadSum() {
	w.sum.x.load(&w.coordinates[0])
	w.sum.y.load(&w.coordinates[1])
	w.sum.z.load(&w.coordinates[2])
	w.sum.t.load(&w.coordinates[3])
}

// storeSum sets points to the first lanes of sum. It ends the use of the vector registers.
func (w *wideWorkspace) storeSum(points []Point) {
	w.sum.x.store(&w.coordinates[0])
	w.sum.y.store(&w.coordinates[1])
	w.sum.z.store(&w.coordinates[2])
	w.sum.t.store(&w.coordinates[3])
	archsimd.ClearAVXUpperBits()
	for lane := range points {
		w.coordinates[0].getLane(lane, &points[lane].x)
		w.coordinates[1].getLane(lane, &points[lane].y)
		w.coordinates[2].getLane(lane, &points[lane].z)
		w.coordinates[3].getLane(lane, &points[lane].t)
	}
}

func (p *widePoint) setIdentity() {
	p.x.setInteger(0)
	p.y.setInteger(1)
	p.z.setInteger(1)
	p.t.setInteger(0)
}

// prepareAddend sets q to p. Curve2D must be loaded.
func (w *wideWorkspace) prepareAddend(q *wideAddend, p *widePoint) {
	for k := range wideLimbCount {
		q[0][k], q[1][k], q[3][k] = p.y[k].Add(p.x[k]), p.y[k].Sub(p.x[k]), p.z[k].Add(p.z[k])
	}
	w.multiply(&q[2], &p.t, &w.curve2D)
}

// add adds q to p.
func (w *wideWorkspace) add(p *widePoint, q *wideAddend) {
	w.multiply(&p.z, &p.z, &q[3]) // D
	w.addScaled(p, q)
}

// addScaled is add for a q whose z2 is 1, which it does not read.
func (w *wideWorkspace) addScaled(p *widePoint, q *wideAddend) {
	for k := range wideLimbCount {
		w.h[k], w.e[k] = p.y[k].Add(p.x[k]), p.y[k].Sub(p.x[k])
	}
	w.multiply(&p.t, &p.t, &q[2]) // C
	w.multiply(&w.h, &w.h, &q[0]) // B
	w.multiply(&w.e, &w.e, &q[1]) // A
	for k := range wideLimbCount {
		w.f[k], w.g[k] = p.z[k].Sub(p.t[k]), p.z[k].Add(p.t[k])
		w.e[k], w.h[k] = w.h[k].Sub(w.e[k]), w.h[k].Add(w.e[k])
	}
	w.completeWithoutT(p)
	w.multiply(&p.t, &w.e, &w.h)
}

// multiplyByPowerOfTwo doubles p exponent times, which must be positive.
func (w *wideWorkspace) multiplyByPowerOfTwo(p *widePoint, exponent int) {
	for range exponent {
		for k := range wideLimbCount {
			w.e[k] = p.x[k].Add(p.y[k])
		}
		w.square(&p.z, &p.z)
		w.square(&p.y, &p.y) // B
		w.square(&p.x, &p.x) // A
		w.square(&w.e, &w.e)
		for k := range wideLimbCount {
			g, h := p.x[k].Sub(p.y[k]), p.x[k].Add(p.y[k])
			w.e[k], w.f[k], w.g[k], w.h[k] = h.Sub(w.e[k]), g.Add(p.z[k]).Add(p.z[k]), g, h // of magnitudes 3, 4, 2 and 2
		}
		w.completeWithoutT(p)
	}
	w.multiply(&p.t, &w.e, &w.h)
}

func (w *wideWorkspace) completeWithoutT(p *widePoint) {
	w.multiply(&p.z, &w.f, &w.g)
	w.multiply(&p.y, &w.g, &w.h)
	w.multiply(&p.x, &w.e, &w.f)
}

// raiseForSquareRootsWide sets each of at most wideLaneCount elements to its power of (p-5)/8.
func raiseForSquareRootsWide(elements []fp.Elt) {
	w := borrowWideWorkspace()
	defer wideWorkspaces.Put(w)
	limbs := &w.coordinates[0]
	for lane := range wideLaneCount {
		limbs.setLane(lane, &elements[min(lane, len(elements)-1)])
	}
	w.init()
	w.f.load(limbs)
	w.raiseForSquareRoot(&w.h, &w.f, (*[3]wideElement)(w.addend[:]))
	w.h.store(limbs)
	archsimd.ClearAVXUpperBits()
	for lane := range elements {
		limbs.getLane(lane, &elements[lane])
	}
}
