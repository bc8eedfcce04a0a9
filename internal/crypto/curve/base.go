package curve

import (
	"crypto/subtle"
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

// load sets element to the one entry whose mask is all ones. It reads every entry.
func (c *coordinateColumn) load(element *fp.Elt, masks *[rowLength]uint64) {
	var w0, w1, w2, w3 uint64
	for i := range c {
		entry, mask := &c[i], masks[i]
		w0 |= entry[0] & mask
		w1 |= entry[1] & mask
		w2 |= entry[2] & mask
		w3 |= entry[3] & mask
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
			masks[j] = -uint64(subtle.ConstantTimeEq(int32(j), int32(magnitude)))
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
