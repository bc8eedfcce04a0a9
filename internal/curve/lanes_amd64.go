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
	zeroElement = new(element)
	oneElement  = broadcastElement(fieldOne)
	dElement    = broadcastElement(curveD)
	basePoint   = NewFixedPoint(edwards25519.NewGeneratorPoint())
)

// An extended holds the points (x/z, y/z), with t = x·y/z.
type extended struct{ x, y, z, t element }

// An addend holds y+x, y-x, 2·d·t and 2·z of an extended, or any multiple of the four.
type addend struct{ sum, difference, t, z element }

// An addendTable holds the addends of 0 to 8 times one point per lane.
type addendTable struct{ sum, difference, t, z [maxMagnitude + 1]element }

// A fixedTable holds, for each digit position w, the addends of 0 to 15 times 16ʷ times one point,
// scaled so that z is 1.
type fixedTable [digitCount]struct{ sum, difference, t sharedTable }

// A workspace holds temporaries. It is allocated on the heap, which aligns it to cache lines.
type workspace struct {
	a, b, c, d, e, f, g, h element
	addend                 addend
	point                  extended
	signs                  [2]element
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

// addPoint adds w.addend to p. If isAffine, the z of the addend is taken to be 1.
func (w *workspace) addPoint(p *extended, isAffine bool) {
	subtract(&w.a, &p.y, &p.x)
	add(&w.b, &p.y, &p.x)
	multiply(&w.c, &p.t, &w.addend.t)
	z := &p.z
	if !isAffine {
		z = &w.d
		multiply(z, &p.z, &w.addend.z)
	}
	multiply(&w.a, &w.a, &w.addend.difference)
	multiply(&w.b, &w.b, &w.addend.sum)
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
	w.addend.setPoint(&w.point)
	w.point.setIdentity()
	for multiple := range maxMagnitude + 1 {
		if multiple > 0 {
			w.addPoint(&w.point, false)
		}
		p := &w.point
		add(&table.sum[multiple], &p.y, &p.x)
		subtract(&table.difference[multiple], &p.y, &p.x)
		multiply(&w.a, &p.t, dElement)
		add(&table.t[multiple], &w.a, &w.a)
		add(&table.z[multiple], &p.z, &p.z)
	}
}

// addMultiple adds digits[lane] times the point of table to p, for digits from -8 to 8.
func (w *workspace) addMultiple(p *extended, table *addendTable, digits *[laneCount]int8) {
	var isNegative, isPositive vector
	for lane, digit := range digits {
		w.indexes[lane] = uint64(max(digit, -digit))
		isNegative[lane] = uint64(uint8(digit) >> 7)
		isPositive[lane] = 1 - isNegative[lane]
	}
	// Negating a point exchanges its sum and difference, and negates t.
	selectElement(&w.signs[0], &table.sum[0], len(table.sum), &w.indexes)
	selectElement(&w.signs[1], &table.difference[0], len(table.difference), &w.indexes)
	selectElement(&w.addend.z, &table.z[0], len(table.z), &w.indexes)
	selectElement(&w.addend.sum, &w.signs[0], len(w.signs), &isNegative)
	selectElement(&w.addend.difference, &w.signs[0], len(w.signs), &isPositive)
	selectElement(&w.signs[0], &table.t[0], len(table.t), &w.indexes)
	subtract(&w.signs[1], zeroElement, &w.signs[0])
	selectElement(&w.addend.t, &w.signs[0], len(w.signs), &isNegative)
	w.addPoint(p, false)
}

// addFixedProduct adds scalars[lane] times the point of table to p, in constant time.
func (w *workspace) addFixedProduct(p *extended, table *fixedTable, scalars *[laneCount][32]byte) {
	for position := range table {
		for lane := range scalars {
			w.indexes[lane] = uint64(scalars[lane][position/2] >> (position % 2 * 4))
		}
		permuteElement(&w.addend.sum, &table[position].sum, &w.indexes)
		permuteElement(&w.addend.difference, &table[position].difference, &w.indexes)
		permuteElement(&w.addend.t, &table[position].t, &w.indexes)
		w.addPoint(p, true)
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
	half := new(field.Element).Add(fieldOne, fieldOne)
	halfElement := broadcastElement(half.Invert(half))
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
