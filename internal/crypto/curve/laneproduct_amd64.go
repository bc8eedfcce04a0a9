//go:build goexperiment.simd

package curve

import (
	"simd/archsimd"
	"sync"

	"filippo.io/edwards25519"
)

// The lanes multiply different points in step, so each adds one multiple for every productWidth doublings.
const (
	productWidth      = 5
	productDigitCount = (digitBits + productWidth - 1) / productWidth
)

// A laneAddend holds yPlusX, yMinusX, t2D and z2 of an addend in each lane, with magnitudes of at most 3.
type laneAddend [4]laneElement

// A productWorkspace is allocated, because the stack is not aligned for vectors. It holds no secret.
type productWorkspace struct {
	laneMultiplier
	sum lanePoint
	// The letters are those of completedPoint.
	e, f, g, h laneElement
	curve2D    laneElement
	addend     laneAddend
	// multiples has 0 to 2^(productWidth-1) times the points.
	multiples [1<<(productWidth-1) + 1]laneAddend
	// coordinates has those of the points, and in the end those of the products.
	coordinates  [4]laneLimbs
	curve2DLimbs laneLimbs
	magnitudes   [productDigitCount][laneCount]int
	// signMasks is all ones for a negative digit.
	signMasks [productDigitCount][laneCount]uint64
}

var productWorkspaces = sync.Pool{New: func() any {
	w := new(productWorkspace)
	for lane := range laneCount {
		w.curve2DLimbs.setLane(lane, curve2D)
	}
	return w
}}

// laneMasks has all ones in one lane.
var laneMasks = [laneCount][laneCount]uint64{{0: 1<<64 - 1}, {1: 1<<64 - 1}, {2: 1<<64 - 1}, {3: 1<<64 - 1}}

// multiplyLanes is MultiplyAll for at most laneCount points.
func multiplyLanes(products []Point, scalars []edwards25519.Scalar, points []Point) {
	w, _ := productWorkspaces.Get().(*productWorkspace)
	for lane := range laneCount {
		index := min(lane, len(points)-1)
		w.setInput(lane, &scalars[index], &points[index])
	}
	w.computeProducts()
	archsimd.ClearAVXUpperBits()
	for lane := range products {
		c := &w.coordinates
		products[lane] = Point{c[0].joinLimbs(lane), c[1].joinLimbs(lane), c[2].joinLimbs(lane), c[3].joinLimbs(lane)}
	}
	productWorkspaces.Put(w)
}

func (w *productWorkspace) setInput(lane int, scalar *edwards25519.Scalar, point *Point) {
	w.coordinates[0].setLane(lane, point.x)
	w.coordinates[1].setLane(lane, point.y)
	w.coordinates[2].setLane(lane, point.z)
	w.coordinates[3].setLane(lane, point.t)
	digits := newScalarBits(scalar)
	for i := range productDigitCount {
		digit := digits.getSignedDigit(i, productWidth)
		w.magnitudes[i][lane], w.signMasks[i][lane] = max(digit, -digit), uint64(int64(digit)>>63)
	}
}

func (w *productWorkspace) computeProducts() {
	w.init()
	w.curve2D.load(&w.curve2DLimbs)
	w.setIdentity()
	w.storeAddend(&w.multiples[0])
	sum := [4]*laneElement{&w.sum.x, &w.sum.y, &w.sum.z, &w.sum.t}
	for i := range sum {
		sum[i].load(&w.coordinates[i])
	}
	w.storeAddend(&w.multiples[1])
	for magnitude := 2; magnitude < len(w.multiples); magnitude++ {
		w.add(&w.multiples[1], archsimd.BroadcastUint64x4(0), true)
		w.storeAddend(&w.multiples[magnitude])
	}
	w.setIdentity()
	for i := productDigitCount - 1; i >= 0; i-- {
		w.selectAddend(i)
		w.add(&w.addend, archsimd.LoadUint64x4(&w.signMasks[i]), i == 0)
		for doubling := 1; doubling <= productWidth && i > 0; doubling++ {
			w.double(doubling == productWidth)
		}
	}
	for i := range sum {
		sum[i].store(&w.coordinates[i])
	}
}

func (w *productWorkspace) setIdentity() {
	zero := archsimd.BroadcastUint64x4(0)
	for k := range limbCount {
		w.sum.x[k], w.sum.y[k], w.sum.z[k], w.sum.t[k] = zero, zero, zero, zero
	}
	w.sum.y[0], w.sum.z[0] = archsimd.BroadcastUint64x4(1), archsimd.BroadcastUint64x4(1)
}

// storeAddend sets q to sum.
func (w *productWorkspace) storeAddend(q *laneAddend) {
	p := &w.sum
	for k := range limbCount {
		q[0][k], q[1][k], q[3][k] = p.y[k].Add(p.x[k]), p.y[k].Add(w.twoPrimes[k]).Sub(p.x[k]), p.z[k].Add(p.z[k])
	}
	w.multiply(&q[2], &p.t, &w.curve2D)
}

// selectAddend sets addend to the multiples for the digits at index. Where one is negative, it exchanges yPlusX and yMinusX.
func (w *productWorkspace) selectAddend(index int) {
	m0, m1 := archsimd.LoadUint64x4(&laneMasks[0]), archsimd.LoadUint64x4(&laneMasks[1])
	m2, m3 := archsimd.LoadUint64x4(&laneMasks[2]), archsimd.LoadUint64x4(&laneMasks[3])
	for coordinate := range w.addend {
		s0, s1 := w.getMultiple(index, 0, coordinate), w.getMultiple(index, 1, coordinate)
		s2, s3 := w.getMultiple(index, 2, coordinate), w.getMultiple(index, 3, coordinate)
		for k := range limbCount {
			w.addend[coordinate][k] = s0[k].And(m0).Or(s1[k].And(m1)).Or(s2[k].And(m2).Or(s3[k].And(m3)))
		}
	}
}

func (w *productWorkspace) getMultiple(index, lane, coordinate int) *laneElement {
	if coordinate < 2 {
		coordinate ^= int(w.signMasks[index][lane] & 1)
	}
	return &w.multiples[w.magnitudes[index][lane]][coordinate]
}

// add adds q to sum, with t2D negated in the lanes in which signMask is all ones.
func (w *productWorkspace) add(q *laneAddend, signMask archsimd.Uint64x4, needsT bool) {
	p := &w.sum
	for k := range limbCount {
		w.e[k], w.h[k] = p.y[k].Add(w.twoPrimes[k]).Sub(p.x[k]), p.y[k].Add(p.x[k])
	}
	w.multiply(&w.h, &q[0], &w.h) // B
	w.multiply(&w.e, &q[1], &w.e) // A
	w.multiply(&p.t, &q[2], &p.t) // C
	w.multiply(&p.z, &q[3], &p.z) // D
	for k := range limbCount {
		w.f[k], w.g[k] = exchangeLanes(p.z[k].Add(w.twoPrimes[k]).Sub(p.t[k]), p.z[k].Add(p.t[k]), signMask)
		w.e[k], w.h[k] = w.h[k].Add(w.twoPrimes[k]).Sub(w.e[k]), w.h[k].Add(w.e[k])
	}
	w.completeSum(needsT)
}

// double doubles sum, whose t it does not read. E is a product, since the usual difference of squares would have magnitude 4.
func (w *productWorkspace) double(needsT bool) {
	p := &w.sum
	for k := range limbCount {
		w.e[k], w.f[k] = w.twoPrimes[k].Sub(p.x[k]), p.y[k].Add(p.y[k])
	}
	w.multiply(&w.e, &w.e, &w.f) // E = -2·x·y
	w.square(&p.x, &p.x)         // A
	w.square(&p.y, &p.y)         // B
	w.square(&p.z, &p.z)
	for k := range limbCount {
		g := p.x[k].Add(w.twoPrimes[k]).Sub(p.y[k])
		w.f[k], w.g[k], w.h[k] = g.Add(p.z[k]).Add(p.z[k]), g, p.x[k].Add(p.y[k])
	}
	w.completeSum(needsT)
}

// completeSum is setCompleted, for an f of magnitude 5 at most. Unless needsT, it leaves sum fit only for doubling.
func (w *productWorkspace) completeSum(needsT bool) {
	w.multiply(&w.sum.z, &w.f, &w.g)
	w.multiplyAgain(&w.sum.y, &w.h)
	w.multiply(&w.sum.x, &w.f, &w.e)
	if needsT {
		w.multiplyAgain(&w.sum.t, &w.h)
	}
}
