package history

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"golang.org/x/mod/sumdb/tlog"
)

// A decoder reads the notation of docs/formats.md. After an error it returns zero values.
type decoder struct {
	input []byte
	err   error
}

// decode applies read to data, and rejects trailing bytes.
func decode[T any](data []byte, read func(*decoder) T) (T, error) {
	d := &decoder{input: data}
	value := read(d)
	if len(d.input) > 0 {
		d.setError(fmt.Errorf("%d trailing bytes", len(d.input)))
	}
	return value, d.err
}

func (d *decoder) setError(err error) {
	if d.err == nil {
		d.input, d.err = nil, err
	}
}

// getBytesSince returns what has been read since d.input was start.
func (d *decoder) getBytesSince(start []byte) []byte { return start[:len(start)-len(d.input)] }

func (d *decoder) readFixed(length int) []byte {
	if length > len(d.input) {
		d.setError(errors.New("input is truncated"))
		return make([]byte, length)
	}
	value := d.input[:length:length]
	d.input = d.input[length:]
	return value
}

func (d *decoder) readUnsigned(width int) (value uint64) {
	for _, b := range d.readFixed(width) {
		value = value<<8 | uint64(b)
	}
	return value
}

func (d *decoder) readInt64() int64 {
	value := d.readUnsigned(8)
	if value > math.MaxInt64 {
		d.setError(fmt.Errorf("i64 %#x has its top bit set", value))
		return 0
	}
	return int64(value)
}

func (d *decoder) readVersion() {
	if version := d.readUnsigned(1); version != 1 {
		d.setError(fmt.Errorf("version is %d, expected 1", version))
	}
}

func (d *decoder) readLength(maxLength uint64) int {
	width := 4
	if maxLength <= math.MaxUint8 {
		width = 1
	} else if maxLength <= math.MaxUint16 {
		width = 2
	}
	length := d.readUnsigned(width)
	if length > maxLength {
		d.setError(fmt.Errorf("length is %d, expected at most %d", length, maxLength))
		return 0
	}
	return int(length)
}

// readMarker consumes the byte 0xff if it is next.
func (d *decoder) readMarker() bool { return d.readPrefix(0xff) }

// readPrefix consumes marker if it is next.
func (d *decoder) readPrefix(marker byte) (isPresent bool) {
	d.input, isPresent = bytes.CutPrefix(d.input, []byte{marker})
	return isPresent
}

// readOptionalStrings reads a list of strings that follows marker, if that is next.
func (d *decoder) readOptionalStrings(marker byte, maxLength, maxCount uint64) []string {
	if !d.readPrefix(marker) {
		return nil
	}
	return readList(d, maxCount, func(d *decoder) string { return d.readString(maxLength) })
}

// readPresence reads the first byte of an optional value.
func (d *decoder) readPresence() bool { return d.readLength(1) == 1 }

func (d *decoder) readBytes(maxLength uint64) []byte  { return d.readFixed(d.readLength(maxLength)) }
func (d *decoder) readString(maxLength uint64) string { return string(d.readBytes(maxLength)) }
func (d *decoder) readLabel() string                  { return d.readString(63) }
func (d *decoder) readHash() tlog.Hash                { return tlog.Hash(d.readFixed(32)) }
func (d *decoder) readKey() publicKey                 { return publicKey(d.readFixed(32)) }
func (d *decoder) readSignature() []byte              { return d.readFixed(64) }
func (d *decoder) readProof() []tlog.Hash             { return readList(d, 128, (*decoder).readHash) }

func readList[T any](d *decoder, maxCount uint64, read func(*decoder) T) (elements []T) {
	for count := d.readLength(maxCount); count > 0 && d.err == nil; count-- {
		elements = append(elements, read(d))
	}
	return elements
}
