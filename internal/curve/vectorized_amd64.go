//go:build !purego

package curve

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

// vectorized is the implementation that computes eight elements of a batch at once.
type vectorized struct{}

func selectImplementation() implementation {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA {
		return vectorized{}
	}
	return portable{}
}

// A scratch is the memory of one call, which is too large to allocate each time.
type scratch struct {
	*workspace
	groups []extended
	tables []addendTable
}

var scratchPool = sync.Pool{New: func() any { return &scratch{workspace: new(workspace)} }}

// computeGroups returns count points. It calls compute for each eight, with the index of the first.
func computeGroups(count int, compute func(s *scratch, result *extended, first int)) []Point {
	s, _ := scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	groupCount := (count + laneCount - 1) / laneCount
	s.groups = slices.Grow(s.groups[:0], groupCount)[:groupCount]
	for i := range s.groups {
		compute(s, &s.groups[i], i*laneCount)
	}
	return s.normalizeGroups(s.groups, count)
}

// encodeScalars returns scalars[lane·stride] for each lane, or zero past the end of scalars.
func encodeScalars(scalars []edwards25519.Scalar, stride int) (encodings [laneCount][32]byte) {
	for lane := 0; lane < laneCount && lane*stride < len(scalars); lane++ {
		encodings[lane] = [32]byte(scalars[lane*stride].Bytes())
	}
	return encodings
}

// signedDigits are the hexadecimal digits of one scalar per lane, from -8 to 7, lowest first.
type signedDigits [digitCount][laneCount]int8

func (d *signedDigits) setScalars(scalars [laneCount][32]byte) {
	for lane := range scalars {
		var carry int8
		for position := range d { // a scalar is below 2²⁵³, so the last digit carries nothing
			digit := int8(scalars[lane][position/2]>>(position%2*4)&15) + carry
			carry = (digit + maxMagnitude) >> 4
			d[position][lane] = digit - carry<<4
		}
	}
}

func (vectorized) multiplyBase(scalars []edwards25519.Scalar) []Point {
	return computeGroups(len(scalars), func(s *scratch, product *extended, first int) {
		encodings := encodeScalars(scalars[first:], 1)
		product.setIdentity()
		s.addFixedProduct(product, basePoint.getTable(), &encodings)
		clear(encodings[:])
		*s.workspace = workspace{}
	})
}

func (vectorized) multiplyByCofactor(points []Point) []Point {
	return computeGroups(len(points), func(s *scratch, product *extended, first int) {
		product.loadPoints(points[first:], 1)
		s.doublePoint(product, 3)
	})
}

// sumProducts is Straus's method with signed 4-bit windows: the terms of a sum share its doublings.
func (vectorized) sumProducts(termCount int, addends []Point, scalars []edwards25519.Scalar, points []Point) []Point {
	digits := make([]signedDigits, termCount)
	return computeGroups(len(points)/termCount, func(s *scratch, sum *extended, first int) {
		s.tables = slices.Grow(s.tables[:0], termCount)[:termCount]
		for term := range termCount {
			digits[term].setScalars(encodeScalars(scalars[first*termCount+term:], termCount))
			s.point.loadPoints(points[first*termCount+term:], termCount)
			s.fillTable(&s.tables[term])
		}
		sum.setIdentity()
		for position := digitCount - 1; position >= 0; position-- {
			for term := range termCount {
				selectAddend(&s.addend, &s.tables[term], &digits[term][position])
				s.addPoint(sum, &s.addend, false)
			}
			if position > 0 {
				s.doublePoint(sum, 4)
			}
		}
		for term := range termCount {
			s.point.loadPoints(addends[first*termCount+term:], termCount)
			s.addend.setPoint(&s.point)
			s.addPoint(sum, &s.addend, false)
		}
	})
}

func (vectorized) addBaseProducts(scalars []edwards25519.Scalar, points []*FixedPoint, baseScalars []edwards25519.Scalar) []Point {
	return computeGroups(len(points), func(s *scratch, sum *extended, first int) {
		encodings := encodeScalars(baseScalars[first:], 1)
		sum.setIdentity()
		s.addFixedProduct(sum, basePoint.getTable(), &encodings)

		// Each distinct point takes one pass, in which the lanes of the others add zero.
		group := points[first:min(first+laneCount, len(points))]
		for firstLane, point := range group {
			if slices.Index(group, point) < firstLane {
				continue
			}
			encodings = encodeScalars(scalars[first:], 1)
			for lane := range group {
				if group[lane] != point {
					encodings[lane] = [32]byte{}
				}
			}
			s.addFixedProduct(sum, point.getTable(), &encodings)
		}
	})
}

// sqrtMinusOne is a square root of -1.
var sqrtMinusOne, _ = new(field.Element).SqrtRatio(new(field.Element).Negate(fieldOne), fieldOne)

// decompress follows section 5.1.3 of RFC 8032: x² = u/v, and u·(u·v)^((p-5)/8) is a root of ±u/v.
func (vectorized) decompress(encodings [][32]byte) ([]Point, []bool) {
	points, isOnCurve := make([]Point, len(encodings)), make([]bool, len(encodings))
	s, _ := scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	x, y, u, v, square, minusU := &s.point.x, &s.point.y, &s.point.z, &s.point.t, &s.g, &s.h
	for first := 0; first < len(encodings); first += laneCount {
		group := encodings[first:min(first+laneCount, len(encodings))]
		*y = *oneElement
		for lane := range group {
			y.setLane(lane, &group[lane])
		}
		multiply(square, y, y)
		subtract(u, square, oneElement)
		subtract(minusU, oneElement, square)
		multiply(v, square, dElement)
		add(v, v, oneElement)
		multiply(x, u, v)
		s.raiseToRootExponent(x)
		multiply(x, x, u)
		multiply(square, x, x)
		multiply(square, square, v)

		for lane := range group {
			encoding := x.getLane(lane)
			root := decodeElement(&encoding)
			switch square.getLane(lane) {
			case u.getLane(lane):
			case minusU.getLane(lane):
				root.Multiply(&root, sqrtMinusOne)
			default:
				points[first+lane] = identity
				continue
			}
			if root.IsNegative() != int(group[lane][31]>>7) {
				root.Negate(&root)
			}
			points[first+lane], isOnCurve[first+lane] = Point{[32]byte(root.Bytes()), y.getLane(lane)}, true
		}
	}
	return points, isOnCurve
}

// raiseToRootExponent raises x to (p-5)/8 = 4·(2²⁵⁰ - 1) + 1. It uses w.a and w.b.
func (w *workspace) raiseToRootExponent(x *element) {
	shiftAndMultiply := func(shift int, factor *element) {
		for range shift {
			multiply(&w.a, &w.a, &w.a)
		}
		multiply(&w.a, &w.a, factor)
	}
	// The exponent of w.a is oneCount one bits. That count grows along the binary digits of 250.
	w.a = *x
	for oneCount, bit := 1, 6; bit >= 0; bit-- {
		w.b = w.a
		shiftAndMultiply(oneCount, &w.b)
		if oneCount *= 2; 250>>bit&1 == 1 {
			shiftAndMultiply(1, x)
			oneCount++
		}
	}
	shiftAndMultiply(2, x)
	*x = w.a
}
