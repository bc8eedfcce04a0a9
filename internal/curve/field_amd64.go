//go:build !purego

package curve

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

const (
	laneCount = 8
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// A vector is one 512-bit register.
type vector [laneCount]uint64

// An element is one field element per lane, in five limbs of radix 2⁵¹. Every limb is below 2⁵²,
// which is all that the multiplier reads. The output of an operation may alias its inputs.
type element [5]vector

// A sharedTable is sixteen field elements, of which each lane may pick any.
type sharedTable [2]element

//go:noescape
func multiply(out, a, b *element)

//go:noescape
func add(out, a, b *element)

//go:noescape
func subtract(out, a, b *element)

// permuteElement sets each lane of out to the entry of table at the low four bits of indexes[lane],
// in constant time.
//
//go:noescape
func permuteElement(out *element, table *sharedTable, indexes *vector)

func broadcastElement(value *field.Element) *element {
	e := new(element)
	for lane := range laneCount {
		e.setLane(lane, (*[32]byte)(value.Bytes()))
	}
	return e
}

// setLane decodes a little-endian integer without its top bit.
func (e *element) setLane(lane int, encoding *[32]byte) {
	e[0][lane] = binary.LittleEndian.Uint64(encoding[0:]) & limbMask
	e[1][lane] = binary.LittleEndian.Uint64(encoding[6:]) >> 3 & limbMask
	e[2][lane] = binary.LittleEndian.Uint64(encoding[12:]) >> 6 & limbMask
	e[3][lane] = binary.LittleEndian.Uint64(encoding[19:]) >> 1 & limbMask
	e[4][lane] = binary.LittleEndian.Uint64(encoding[24:]) >> 12 & limbMask
}

// getLane returns the reduced little-endian encoding of a lane.
func (e *element) getLane(lane int) (encoding [32]byte) {
	l0, l1, l2, l3, l4 := e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]
	// The quotient by p = 2²⁵⁵ - 19 is what overflows 255 bits when 19 is added. That is exact for
	// a value below 2p, and every operation leaves one barely above 2²⁵⁵ at most.
	quotient := (l4 + (l3+(l2+(l1+(l0+19)>>limbBits)>>limbBits)>>limbBits)>>limbBits) >> limbBits
	l0 += 19 * quotient
	l1 += l0 >> limbBits
	l2 += l1 >> limbBits
	l3 += l2 >> limbBits
	l4 += l3 >> limbBits
	binary.LittleEndian.PutUint64(encoding[0:], l0&limbMask|l1<<51)
	binary.LittleEndian.PutUint64(encoding[8:], l1&limbMask>>13|l2<<38)
	binary.LittleEndian.PutUint64(encoding[16:], l2&limbMask>>26|l3<<25)
	binary.LittleEndian.PutUint64(encoding[24:], l3&limbMask>>39|l4&limbMask<<12)
	return encoding
}

// invertLanes inverts every lane, none of which may be zero.
func (e *element) invertLanes() {
	var lanes [laneCount]field.Element
	for lane := range lanes {
		encoding := e.getLane(lane)
		lanes[lane] = decodeElement(&encoding)
	}
	invertElements(lanes[:])
	for lane := range lanes {
		e.setLane(lane, (*[32]byte)(lanes[lane].Bytes()))
	}
}
