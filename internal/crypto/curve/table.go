package curve

import (
	"runtime"
	"sync"

	"filippo.io/edwards25519"
)

// The windows of a Table, which takes 105 kB, and of a wide one, which takes 528 kB.
const tableWidth, wideTableWidth = 5, 8

// A Table holds the multiples of one public point with which a product needs no doubling.
type Table struct {
	width int
	// multiples has a row for each digit, with the magnitudes 1 to 2^(width-1).
	multiples []addend
}

var getPublicBaseTable = sync.OnceValue(func() *Table { return NewWideTable(&basePoint) })

// NewTable returns the Table of point.
func NewTable(point *Point) *Table { return newTable(*point, tableWidth) }

// NewWideTable returns a Table of point that takes five times the memory, and 32 additions for 51.
func NewWideTable(point *Point) *Table { return newTable(*point, wideTableWidth) }

func newTable(point Point, width int) *Table {
	multiples := make([]Point, 0, countDigits(width)<<(width-1))
	for range countDigits(width) {
		multiple := identity
		for range 1 << (width - 1) {
			multiples = append(multiples, *multiple.Add(&multiple, &point))
		}
		point.Add(&multiple, &multiple)
	}
	Normalize(multiples)
	table := &Table{width, make([]addend, len(multiples))}
	for i := range multiples {
		table.multiples[i].setPublicPoint(&multiples[i])
	}
	return table
}

// CombineWithBase returns scalar times the point of t, plus baseScalar times the base point.
func (t *Table) CombineWithBase(scalar, baseScalar *edwards25519.Scalar) Point {
	sum := identity
	t.addProduct(&sum, scalar)
	getPublicBaseTable().addProduct(&sum, baseScalar)
	return sum
}

// addProduct loads all addends before it uses any, so that their cache misses overlap.
func (t *Table) addProduct(sum *Point, scalar *edwards25519.Scalar) {
	var terms [(digitBits + tableWidth - 1) / tableWidth]struct {
		multiple  *addend
		isNegated bool
	}
	digits, termCount := newScalarBits(scalar), 0
	var loaded byte
	for i := range countDigits(t.width) {
		if digit := digits.getSignedDigit(i, t.width); digit != 0 {
			multiple := &t.multiples[i<<(t.width-1)+max(digit, -digit)-1]
			terms[termCount].multiple, terms[termCount].isNegated = multiple, digit < 0
			loaded, termCount = loaded|multiple.yPlusX[0]|multiple.t2D[0]|multiple.z2[len(multiple.z2)-1], termCount+1
		}
	}
	runtime.KeepAlive(loaded)
	var completed completedPoint
	for _, term := range terms[:termCount] {
		sum.setCompleted(completed.add(sum, term.multiple, term.isNegated))
	}
}
