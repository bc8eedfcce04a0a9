package curve

import (
	"math/bits"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/scratch"
	"github.com/lomafreight/septet/internal/base/workcount"
)

const (
	// minPippengerTerms is the number of terms from which Pippenger's method beats Straus's.
	minPippengerTerms = 120
	// minWideTerms is the number of terms from which eight lanes beat both, although their doublings take longer.
	minWideTerms = 6
	// strausWidth is the width of the non-adjacent form, whose digits are odd and below 2^(strausWidth-1).
	strausWidth = 5
)

var (
	tablePool  scratch.Pool[oddMultiples]
	digitPool  scratch.Pool[int8]
	addendPool scratch.Pool[addend]
)

// A Combination is a sum of public points times public scalars. Its running time depends on them.
// The zero value is the empty sum.
type Combination struct{ terms []term }

type term struct {
	scalar scalarBits
	point  *Point
}

// Grow makes room for termCount more terms.
func (c *Combination) Grow(termCount int) { c.terms = slices.Grow(c.terms, termCount) }

// AddTerm adds scalar times point. It copies scalar and retains point.
func (c *Combination) AddTerm(scalar *edwards25519.Scalar, point *Point) {
	c.terms = append(c.terms, term{newScalarBits(scalar), point})
}

// AddBaseTerm adds scalar times the base point.
func (c *Combination) AddBaseTerm(scalar *edwards25519.Scalar) { c.AddTerm(scalar, &basePoint) }

// Evaluate returns the sum.
func (c *Combination) Evaluate() Point {
	workcount.Add(workcount.MultiscalarProduct, 1)
	workcount.Add(workcount.MultiscalarTerm, len(c.terms))
	if hasWideLanes && len(c.terms) >= minWideTerms {
		return evaluateWide(c.terms)
	}
	if len(c.terms) < minPippengerTerms {
		return evaluateStraus(c.terms)
	}
	return evaluatePippenger(c.terms, bits.Len(uint(len(c.terms)))*2/3+1)
}

// MultiplyAll returns each public point times its public scalar. With vector code, that is faster than a Combination for each.
func MultiplyAll(scalars []edwards25519.Scalar, points []Point) []Point {
	workcount.Add(workcount.MultiscalarProduct, len(points)) // the simulator's time must not depend on the build
	workcount.Add(workcount.MultiscalarTerm, len(points))
	products := make([]Point, len(points))
	start := 0
	for ; hasWideLanes && len(points)-start > 1; start += wideLaneCount {
		terms := make([]term, 0, wideLaneCount)
		for i := start; i < min(start+wideLaneCount, len(points)); i++ {
			terms = append(terms, term{newScalarBits(&scalars[i]), &points[i]})
		}
		multiplyWide(products[start:][:len(terms)], terms)
	}
	for ; hasLanes && len(points)-start >= laneCount-1; start += laneCount {
		end := min(start+laneCount, len(points))
		multiplyLanes(products[start:end], scalars[start:end], points[start:end])
	}
	for i := start; i < len(points); i++ {
		products[i] = evaluateStraus([]term{{newScalarBits(&scalars[i]), &points[i]}})
	}
	return products
}

// oddMultiples holds 1, 3, 5, … times one point.
type oddMultiples [1 << (strausWidth - 2)]addend

func (m *oddMultiples) setPoint(p *Point) {
	var double, multiple Point
	var sum completedPoint
	double.multiplyByPowerOfTwo(p, 1)
	m[0].setPublicPoint(p)
	for i := 1; i < len(m); i++ {
		m[i].setPoint(multiple.setCompleted(sum.add(&double, &m[i-1], false)))
	}
}

// evaluateStraus shares the doublings, and adds a multiple of each point about every sixth bit.
func evaluateStraus(terms []term) (result Point) {
	borrowedTables, borrowedDigits := tablePool.Borrow(len(terms)), digitPool.Borrow(digitBits*len(terms))
	defer borrowedTables.Release()
	defer borrowedDigits.Erase() // The next user expects zeros.
	// digits has those of all terms for bit 0, then for bit 1, and so on.
	tables, digits := borrowedTables.Elements, borrowedDigits.Elements
	topBit := -1
	for i := range terms {
		tables[i].setPoint(terms[i].point)
		for bit, carry := 0, 0; bit < digitBits; bit++ {
			if window := terms[i].scalar.getWindow(bit, strausWidth) + carry; window&1 == 1 {
				carry = window >> (strausWidth - 1)
				digits[bit*len(terms)+i] = int8(window - carry<<strausWidth)
				topBit = max(topBit, bit)
				bit += strausWidth - 1
			}
		}
	}
	sum := completedPoint{f: one, g: one, h: one} // the identity
	for bit := topBit; bit >= 0; bit-- {
		sum.double(result.setCompletedWithoutT(&sum))
		for i, digit := range digits[bit*len(terms):][:len(terms)] {
			if digit != 0 {
				sum.add(result.setCompleted(&sum), &tables[i][max(digit, -digit)/2], digit < 0)
			}
		}
	}
	return *result.setCompleted(&sum)
}

// A bucket is a sum of points whose first addition is free.
type bucket struct {
	sum     Point
	isInUse bool
}

func (b *bucket) addBucket(other *bucket) {
	if !b.isInUse {
		*b = *other
	} else if other.isInUse {
		b.sum.Add(&b.sum, &other.sum)
	}
}

// evaluatePippenger adds each point once for every width bits of its scalar, to the bucket of that
// digit. Multiplying the buckets by their digits costs the same for any number of terms.
func evaluatePippenger(terms []term, width int) Point {
	borrowed := addendPool.Borrow(len(terms))
	defer borrowed.Release()
	addends := borrowed.Elements
	for i := range terms {
		addends[i].setPublicPoint(terms[i].point)
	}
	buckets := make([]bucket, 1<<(width-1)) // for the magnitudes from 1
	total := bucket{identity, true}
	var sum completedPoint
	for index := countDigits(width) - 1; index >= 0; index-- {
		for i := range terms {
			digit := terms[i].scalar.getSignedDigit(index, width)
			if digit == 0 {
				continue
			}
			if b := &buckets[max(digit, -digit)-1]; b.isInUse {
				b.sum.setCompleted(sum.add(&b.sum, &addends[i], digit < 0))
			} else if *b = (bucket{*terms[i].point, true}); digit < 0 {
				b.sum.Negate(&b.sum)
			}
		}
		// The bucket of magnitude m is in m of the suffix sums.
		total.sum.multiplyByPowerOfTwo(&total.sum, width)
		var suffix bucket
		for i := len(buckets) - 1; i >= 0; i-- {
			suffix.addBucket(&buckets[i])
			total.addBucket(&suffix)
			buckets[i].isInUse = false
		}
	}
	return total.sum
}
