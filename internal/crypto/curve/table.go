package curve

import (
	"sync"

	"filippo.io/edwards25519"
)

// The windows of a Table, which takes 105 kB, and of the one for the base point, which takes 528 kB.
const tableWidth, publicBaseWidth = 5, 8

// A Table holds the multiples of one public point with which a product needs no doubling.
type Table struct {
	width int
	// multiples has a row for each digit, with the magnitudes 1 to 2^(width-1).
	multiples []addend
}

var getPublicBaseTable = sync.OnceValue(func() *Table { return newTable(basePoint, publicBaseWidth) })

// NewTable returns the Table of point.
func NewTable(point *Point) *Table { return newTable(*point, tableWidth) }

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

func (t *Table) addProduct(sum *Point, scalar *edwards25519.Scalar) {
	digits := newScalarBits(scalar)
	var completed completedPoint
	for i := range countDigits(t.width) {
		if digit := digits.getSignedDigit(i, t.width); digit != 0 {
			sum.setCompleted(completed.add(sum, &t.multiples[i<<(t.width-1)+max(digit, -digit)-1], digit < 0))
		}
	}
}
