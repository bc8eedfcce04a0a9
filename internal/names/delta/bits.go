package delta

import (
	"encoding/binary"
	"errors"
	"math"
)

// A bitWriter interleaves bits and whole bytes. Each group of 8 bits, lowest first, occupies the byte
// that was next when its first bit was written, so the other bytes stay aligned.
type bitWriter struct {
	output []byte
	group  bitGroup
}

// A bitGroup is the last group of a bitWriter, which has freeCount unused bits.
type bitGroup struct{ index, freeCount int }

// writeBits writes the count lowest bits of value, whose others are zero.
func (w *bitWriter) writeBits(value uint64, count int) {
	freeCount := w.group.freeCount
	if freeCount > 0 {
		w.output[w.group.index] |= byte(value << (uint(8-freeCount) % 8))
	}
	if w.group.freeCount -= count; count > freeCount {
		end := len(w.output) + (count-freeCount+7)/8
		w.output, w.group = binary.LittleEndian.AppendUint64(w.output, value>>(uint(freeCount)%8))[:end], bitGroup{end - 1, (freeCount - count) & 7}
	}
}

func (w *bitWriter) writeBit(bit bool) {
	var value uint64 // This form compiles to no branch.
	if bit {
		value = 1
	}
	w.writeBits(value, 1)
}

// A golombCode is an exponential-Golomb code, which takes 1 bit for 0 and 2 more for each doubling. Each bit of value+1
// after its highest follows a set bit, and a zero bit ends the code.
type golombCode struct {
	bits  uint64
	count int
}

func computeGolombCode(value int) (code golombCode) {
	for value++; value > 1; value /= 2 {
		code = golombCode{code.bits<<2 | uint64(value&1)<<1 | 1, code.count + 2}
	}
	code.count++
	return code
}

var shortGolombCodes = func() (codes [128]golombCode) {
	for value := range codes {
		codes[value] = computeGolombCode(value)
	}
	return codes
}()

// getGolombCode takes a value below 1<<32 - 1.
func getGolombCode(value int) golombCode {
	if uint(value) < uint(len(shortGolombCodes)) {
		return shortGolombCodes[value]
	}
	return computeGolombCode(value)
}

func getSignedGolombCode(value int) golombCode { return getGolombCode(max(2*value-1, -2*value)) }

func (w *bitWriter) writeGolomb(value int) {
	code := getGolombCode(value)
	w.writeBits(code.bits, code.count)
}

func (w *bitWriter) writeSignedGolomb(value int) { w.writeGolomb(max(2*value-1, -2*value)) }

// A bitReader reads the output of a bitWriter. Past the end of input it sets err and returns zeros.
type bitReader struct {
	input []byte
	// group holds the unread bits of the last group below a set bit, or is 0.
	group uint
	err   error
}

var errTruncated = errors.New("input is truncated")

// readBit returns 0 or 1.
func (r *bitReader) readBit() uint {
	if r.group <= 1 {
		r.readGroup()
	}
	bit := r.group & 1
	r.group >>= 1
	return bit
}

func (r *bitReader) readGroup() {
	if r.group = 1 << 8; len(r.input) == 0 {
		r.fail(errTruncated)
		return
	}
	r.group, r.input = r.group|uint(r.input[0]), r.input[1:]
}

func (r *bitReader) readGolomb() int {
	value := 1
	for r.readBit() == 1 {
		if value > math.MaxInt32/2 {
			r.fail(errors.New("integer exceeds 31 bits"))
			return 0
		}
		value = 2*value + int(r.readBit())
	}
	return value - 1
}

func (r *bitReader) readSignedGolomb() int {
	value := r.readGolomb()
	return (value + 1) >> 1 * (2*(value&1) - 1)
}

func (r *bitReader) readBytes(length int) (data []byte) {
	if length > len(r.input) {
		r.fail(errTruncated)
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
