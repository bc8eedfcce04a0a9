package curve

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"

	"github.com/lomafreight/septet/internal/base/workcount"
)

const (
	// baseWidth is the window of MultiplyBase. A wider one saves additions and lengthens each scan.
	baseWidth = 5
	// rowLength is the number of magnitudes that a digit can have, zero included.
	rowLength = 1<<(baseWidth-1) + 1
)

// A baseRow holds the multiples 0 to rowLength-1 of one point, as scaled addends.
type baseRow struct{ yPlusX, yMinusX, t2D coordinateColumn }

// A coordinateColumn holds one coordinate of each multiple, in machine words.
type coordinateColumn [rowLength][4]uint64

// getBaseTable returns a row for each digit: that at index i is for 2^(i·baseWidth) times the base point.
var getBaseTable = sync.OnceValue(func() []baseRow {
	table := make([]baseRow, countDigits(baseWidth))
	point := basePoint
	for i := range table {
		multiples := [rowLength]Point{identity}
		for j := 1; j < rowLength; j++ {
			multiples[j].Add(&multiples[j-1], &point)
		}
		Normalize(multiples[:])
		for j := range multiples {
			entry := new(addend).setPublicPoint(&multiples[j])
			table[i].yPlusX.store(j, &entry.yPlusX)
			table[i].yMinusX.store(j, &entry.yMinusX)
			table[i].t2D.store(j, &entry.t2D)
		}
		point.multiplyByPowerOfTwo(&point, baseWidth)
	}
	return table
})

func (c *coordinateColumn) store(index int, element *fp.Elt) {
	for word := range c[index] {
		c[index][word] = binary.LittleEndian.Uint64(element[8*word:])
	}
}

// load sets element to the one entry whose mask is all ones. It reads every entry, four per
// iteration after the first.
func (c *coordinateColumn) load(element *fp.Elt, masks *[rowLength]uint64) {
	w0, w1, w2, w3 := c[0][0]&masks[0], c[0][1]&masks[0], c[0][2]&masks[0], c[0][3]&masks[0]
	for i := 1; i <= rowLength-4; i += 4 {
		e, m0, m1, m2, m3 := c[i:i+4], masks[i], masks[i+1], masks[i+2], masks[i+3]
		w0 |= e[0][0]&m0 | e[1][0]&m1 | e[2][0]&m2 | e[3][0]&m3
		w1 |= e[0][1]&m0 | e[1][1]&m1 | e[2][1]&m2 | e[3][1]&m3
		w2 |= e[0][2]&m0 | e[1][2]&m1 | e[2][2]&m2 | e[3][2]&m3
		w3 |= e[0][3]&m0 | e[1][3]&m1 | e[2][3]&m2 | e[3][3]&m3
	}
	binary.LittleEndian.PutUint64(element[0:], w0)
	binary.LittleEndian.PutUint64(element[8:], w1)
	binary.LittleEndian.PutUint64(element[16:], w2)
	binary.LittleEndian.PutUint64(element[24:], w3)
}

// MultiplyBase sets p to scalar times the base point and returns p. No branch and no memory address
// depends on scalar.
func (p *Point) MultiplyBase(scalar *edwards25519.Scalar) *Point {
	workcount.Add(workcount.BaseMultiplication, 1)
	digits, table := newScalarBits(scalar), getBaseTable()
	entry := addend{z2: one, isScaled: true}
	var masks [rowLength]uint64
	var sum completedPoint
	*p = identity
	for i := range table {
		digit := digits.getSignedDigit(i, baseWidth)
		signMask := digit >> (bits.UintSize - 1)
		magnitude, isNegative := (digit^signMask)-signMask, uint(signMask&1)
		for j := range masks {
			masks[j] = uint64((int64(j^magnitude) - 1) >> 63) // all ones only if j equals magnitude
		}
		table[i].yPlusX.load(&entry.yPlusX, &masks)
		table[i].yMinusX.load(&entry.yMinusX, &masks)
		table[i].t2D.load(&entry.t2D, &masks)
		// These are the two exchanges with which add subtracts, without its branch.
		fp.Cswap(&entry.yPlusX, &entry.yMinusX, isNegative)
		sum.add(p, &entry, false)
		fp.Cswap(&sum.f, &sum.g, isNegative)
		p.setCompleted(&sum)
	}
	return p
}

// MultiplyBaseAll is MultiplyBase for each scalar. With vector code, that is two to six times as fast.
func MultiplyBaseAll(scalars []edwards25519.Scalar) []Point {
	products := make([]Point, len(scalars))
	for start := 0; start < len(scalars); start += baseGroupSize {
		group := scalars[start:min(start+baseGroupSize, len(scalars))]
		if hasLanes && len(group) > 1 {
			workcount.Add(workcount.BaseMultiplication, len(group)) // the simulator's time must not depend on the build
			if hasWideLanes {
				multiplyBaseWide(products[start:][:len(group)], group)
			} else {
				multiplyBaseLanes(products[start:], group)
			}
			continue
		}
		for i := range group {
			products[start+i].MultiplyBase(&group[i])
		}
	}
	return products
}
