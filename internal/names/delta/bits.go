package delta

import (
	"errors"
	"math"
	"math/bits"
)

// A bitWriter interleaves bits and whole bytes. Each group of 8 bits, lowest first, occupies the byte
// that was next when its first bit was written, so the other bytes stay aligned.
type bitWriter struct {
	output []byte
	group  bitGroup
}

// A bitGroup is the incomplete group of a bitWriter, if any. Mask is that of its next bit, or 0.
type bitGroup struct {
	index int
	mask  byte
}

func (w *bitWriter) writeBit(bit bool) {
	if w.group.mask == 0 {
		w.group, w.output = bitGroup{len(w.output), 1}, append(w.output, 0)
	}
	var value byte // This form compiles to no branch.
	if bit {
		value = 1
	}
	w.output[w.group.index] |= value * w.group.mask
	w.group.mask <<= 1
}

// writeGolomb writes an exponential-Golomb code, which takes 1 bit for 0 and 2 more for each doubling.
func (w *bitWriter) writeGolomb(value int) {
	value++
	for index := bits.Len(uint(value)) - 2; index >= 0; index-- {
		w.writeBit(true)
		w.writeBit(value>>index&1 == 1)
	}
	w.writeBit(false)
}

func (w *bitWriter) writeSignedGolomb(value int) {
	w.writeGolomb(max(2*value-1, -2*value))
}

// A bitReader reads the output of a bitWriter. Past the end of input it sets err and returns zeros.
type bitReader struct {
	input       []byte
	group, mask byte
	err         error
}

func (r *bitReader) readBit() bool {
	if r.mask == 0 {
		r.group, r.mask = r.readByte(), 1
	}
	bit := r.group&r.mask != 0
	r.mask <<= 1
	return bit
}

func (r *bitReader) readGolomb() int {
	value := 1
	for r.readBit() {
		if value > math.MaxInt32/2 {
			r.fail(errors.New("integer exceeds 31 bits"))
			return 0
		}
		value *= 2
		if r.readBit() {
			value++
		}
	}
	return value - 1
}

func (r *bitReader) readSignedGolomb() int {
	value := r.readGolomb()
	if value%2 == 0 {
		return -value / 2
	}
	return value/2 + 1
}

func (r *bitReader) readByte() byte {
	if data := r.readBytes(1); data != nil {
		return data[0]
	}
	return 0
}

func (r *bitReader) readBytes(length int) (data []byte) {
	if length > len(r.input) {
		r.fail(errors.New("input is truncated"))
		return nil
	}
	data, r.input = r.input[:length], r.input[length:]
	return data
}

func (r *bitReader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}
