//go:build !purego

package curve

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// This file holds the group law on eight points at once, with the formulas of Hisil, Wong, Carter
// and Dawson. They are complete: no pair of points on the curve is a special case.

const (
	digitCount   = 64 // hexadecimal digits of a scalar
	maxMagnitude = 8  // of a signed digit
)

var (
	fieldTwo       = new(field.Element).Add(fieldOne, fieldOne)
	zeroElement    = new(element)
	oneElement     = broadcastElement(fieldOne)
	dElement       = broadcastElement(curveD)
	identityAddend = addend{sum: *oneElement, difference: *oneElement, z: *broadcastElement(fieldTwo)}
	basePoint      = NewFixedPoint(edwards25519.NewGeneratorPoint())
)

// An extended holds the points (x/z, y/z), with t = x·y/z.
type extended struct{ x, y, z, t element }

// An addend holds y+x, y-x, 2·d·t and 2·z of an extended, or any multiple of the four.
type addend struct{ sum, difference, t, z element }

// An addendTable holds the addends of 0 to 8 times one point per lane.
type addendTable [maxMagnitude + 1]addend

// A fixedTable holds, for each digit position w, the addends of 0 to 15 times 16ʷ times one point,
// scaled so that z is 1.
type fixedTable [digitCount]struct{ sum, difference, t sharedTable }

// A workspace holds temporaries. It is allocated on the heap, which aligns it to cache lines.
type workspace struct {
	a, b, c, d, e, f, g, h element
	addend                 addend
	point                  extended
	indexes                vector
}

func (p *extended) setIdentity() {
	p.x, p.y, p.z, p.t = *zeroElement, *oneElement, *oneElement, *zeroElement
}

// loadPoints sets lane i to points[i·stride], or to the identity past the end of points.
func (p *extended) loadPoints(points []Point, stride int) {
	for lane := range laneCount {
		point := &identity
		if lane*stride < len(points) {
			point = &points[lane*stride]
		}
		p.x.setLane(lane, &point.X)
		p.y.setLane(lane, &point.Y)
	}
	p.z = *oneElement
	multiply(&p.t, &p.x, &p.y)
}

func (q *addend) setPoint(p *extended) {
	add(&q.sum, &p.y, &p.x)
	subtract(&q.difference, &p.y, &p.x)
	multiply(&q.t, &p.t, dElement)
	add(&q.t, &q.t, &q.t)
	add(&q.z, &p.z, &p.z)
}

// addPoint adds q to p. If isAffine, the z of q is taken to be 1.
func (w *workspace) addPoint(p *extended, q *addend, isAffine bool) {
	subtract(&w.a, &p.y, &p.x)
	add(&w.b, &p.y, &p.x)
	multiply(&w.c, &p.t, &q.t)
	z := &p.z
	if !isAffine {
		z = &w.d
		multiply(z, &p.z, &q.z)
	}
	multiply(&w.a, &w.a, &q.difference)
	multiply(&w.b, &w.b, &q.sum)
	subtract(&w.f, z, &w.c)
	add(&w.g, z, &w.c)
	subtract(&w.e, &w.b, &w.a)
	add(&w.h, &w.b, &w.a)
	w.completePoint(p)
	multiply(&p.t, &w.e, &w.h)
}

// doublePoint multiplies p by 2 to the power of count, which must be positive.
func (w *workspace) doublePoint(p *extended, count int) {
	for range count {
		multiply(&w.a, &p.x, &p.x)
		multiply(&w.b, &p.y, &p.y)
		multiply(&w.c, &p.z, &p.z)
		multiply(&w.e, &p.x, &p.y)
		subtract(&w.g, &w.b, &w.a)
		add(&w.h, &w.b, &w.a)
		add(&w.c, &w.c, &w.c)
		add(&w.e, &w.e, &w.e)
		subtract(&w.f, &w.c, &w.g)
		w.completePoint(p)
	}
	multiply(&p.t, &w.e, &w.h) // doubling does not read t
}

func (w *workspace) completePoint(p *extended) {
	multiply(&p.y, &w.g, &w.h)
	multiply(&p.x, &w.e, &w.f)
	multiply(&p.z, &w.f, &w.g)
}

// fillTable sets table to the multiples of w.point, which it overwrites.
func (w *workspace) fillTable(table *addendTable) {
	table[0] = identityAddend
	table[1].setPoint(&w.point)
	for multiple := 2; multiple < len(table); multiple++ {
		w.addPoint(&w.point, &table[1], false)
		table[multiple].setPoint(&w.point)
	}
}

// selectAddend sets out to digits[lane] times the point of table, for public digits from -8 to 8.
//
//go:noescape
func selectAddend(out *addend, table *addendTable, digits *[laneCount]int8)

// addFixedProduct adds scalars[lane] times the point of table to p, in constant time.
func (w *workspace) addFixedProduct(p *extended, table *fixedTable, scalars *[laneCount][32]byte) {
	for position := range table {
		for lane := range scalars {
			w.indexes[lane] = uint64(scalars[lane][position/2] >> (position % 2 * 4))
		}
		permuteElement(&w.addend.sum, &table[position].sum, &w.indexes)
		permuteElement(&w.addend.difference, &table[position].difference, &w.indexes)
		permuteElement(&w.addend.t, &table[position].t, &w.indexes)
		w.addPoint(p, &w.addend, true)
	}
}

func buildFixedTable(point edwards25519.Point) *fixedTable {
	const radix = 2 * laneCount
	multiples := make([]edwards25519.Point, digitCount*radix)
	for position := range digitCount {
		sum := edwards25519.NewIdentityPoint()
		for digit := range radix {
			multiples[position*radix+digit] = *sum
			sum.Add(sum, &point)
		}
		point = *sum
	}
	halfElement := broadcastElement(new(field.Element).Invert(fieldTwo))
	points, table, p := normalizePoints(multiples), new(fixedTable), new(extended)
	var q addend
	for i := range 2 * digitCount {
		p.loadPoints(points[i*laneCount:], 1)
		q.setPoint(p)
		multiply(&table[i/2].sum[i%2], &q.sum, halfElement)
		multiply(&table[i/2].difference[i%2], &q.difference, halfElement)
		multiply(&table[i/2].t[i%2], &q.t, halfElement)
	}
	return table
}

// normalizeGroups returns the first count points of groups, by Montgomery's trick. It overwrites groups.
func (w *workspace) normalizeGroups(groups []extended, count int) []Point {
	w.a = *oneElement
	for i := range groups {
		groups[i].t = w.a
		multiply(&w.a, &w.a, &groups[i].z)
	}
	w.a.invertLanes()
	points := make([]Point, count)
	for i := len(groups) - 1; i >= 0; i-- {
		p := &groups[i]
		multiply(&w.b, &w.a, &p.t)
		multiply(&w.a, &w.a, &p.z)
		multiply(&p.x, &p.x, &w.b)
		multiply(&p.y, &p.y, &w.b)
		for lane := range min(laneCount, count-i*laneCount) {
			points[i*laneCount+lane] = Point{p.x.getLane(lane), p.y.getLane(lane)}
		}
	}
	return points
}
