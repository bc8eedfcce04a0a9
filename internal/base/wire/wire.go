// Package wire is the canonical binary encoding of everything that Septet signs, hashes, stores
// or sends.
//
// A type describes its layout once, in a Wire method that serves both directions. Integers are
// big-endian and of fixed width. A byte string or list has a length prefix of 1, 2 or 4 bytes,
// the smallest that holds its declared maximum, as in the TLS presentation language.
//
// Invariants: a value has exactly one encoding; decoding never panics, rejects trailing bytes
// and allocates in proportion to its input. Decoded byte strings alias the input.
package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
)

// ErrTruncated reports input that ends inside a value.
var ErrTruncated = errors.New("input is truncated")

// A Message describes its layout by passing each of its fields to the Codec, in order.
// While encoding, Wire must not write to the message, which may be shared between goroutines.
type Message interface {
	Wire(c *Codec)
}

// A Codec either encodes or decodes. It keeps the first error and ignores later fields.
type Codec struct {
	output []byte
	// offset is the length of the input that is consumed. Advancing it needs no write barrier.
	input    []byte
	offset   int
	decoding bool
	err      error
	// elementCount counts the list elements since LimitElements. It has no limit while maxElementCount is 0.
	elementCount, maxElementCount int
	// generator is nil except in Generate.
	generator *generator
}

// encoders holds Codecs with their buffers, so that an encoding costs one allocation of its exact
// length instead of a series of growing ones.
var encoders = sync.Pool{New: func() any { return new(Codec) }}

// maxPooledLength keeps a rare large message from pinning its buffer.
const maxPooledLength = 1 << 20

// Encode returns the encoding of message, or an error if a field exceeds its maximum.
func Encode(message Message) ([]byte, error) {
	c, _ := encoders.Get().(*Codec)
	message.Wire(c)
	if cap(c.output) > maxPooledLength {
		return c.output, c.err
	}
	defer c.releaseEncoder()
	return append([]byte{}, c.output...), c.err
}

// Hash returns the SHA-256 digest of prefix and the encoding of message. It panics where Append does.
func Hash(prefix []byte, message Message) [sha256.Size]byte {
	digest, err := TryHash(prefix, message)
	mustEncode(message, nil, err)
	return digest
}

// TryHash is Hash, and returns an error where Encode does.
func TryHash(prefix []byte, message Message) ([sha256.Size]byte, error) {
	c, _ := encoders.Get().(*Codec)
	defer c.releaseEncoder()
	c.output = append(c.output, prefix...)
	message.Wire(c)
	return sha256.Sum256(c.output), c.err
}

func (c *Codec) releaseEncoder() {
	*c = Codec{output: c.output[:0]}
	encoders.Put(c)
}

// Append appends the encoding of message to output. It panics if a field exceeds its maximum;
// use Encode for values that have been neither decoded nor validated.
func Append(output []byte, message Message) []byte {
	output, err := TryAppend(output, message)
	return mustEncode(message, output, err)
}

// TryAppend is Append, and returns an error where Encode does.
func TryAppend(output []byte, message Message) ([]byte, error) {
	c := runCodec(Codec{output: output}, message)
	return c.output, c.err
}

// codecs holds Codecs without buffers. One on the stack would escape through the Message interface.
var codecs = sync.Pool{New: func() any { return new(Codec) }}

// runCodec passes message to a Codec that starts as initial, and returns its final state.
func runCodec(initial Codec, message Message) (final Codec) {
	c, _ := codecs.Get().(*Codec)
	*c = initial
	message.Wire(c)
	final, *c = *c, Codec{}
	codecs.Put(c)
	return final
}

// Marshal returns the encoding of message. It panics where Append does.
func Marshal(message Message) []byte {
	encoded, err := Encode(message)
	return mustEncode(message, encoded, err)
}

func mustEncode(message Message, encoded []byte, err error) []byte {
	if err != nil {
		panic(fmt.Sprintf("wire: encode %T: %v", message, err))
	}
	return encoded
}

// Unmarshal decodes all of data into message.
func Unmarshal(data []byte, message Message) error {
	c := runCodec(Codec{input: data, decoding: true}, message)
	if c.err == nil && c.countUnread() > 0 {
		c.err = fmt.Errorf("%d trailing bytes", c.countUnread())
	}
	if c.err != nil {
		return fmt.Errorf("decode %T: %w", message, c.err)
	}
	return nil
}

// Decoding reports whether the Codec writes to the fields that it is given.
func (c *Codec) Decoding() bool { return c.decoding }

// Err returns the first error so far.
func (c *Codec) Err() error { return c.err }

// Fail records err, unless it is nil or an error is already recorded.
func (c *Codec) Fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

// LimitElements fails the Codec if the lists that follow, at any depth, have more than maxCount elements together.
// Nested lists need it, since their maxima multiply and an element can take far more memory than input.
func (c *Codec) LimitElements(maxCount int) { c.elementCount, c.maxElementCount = 0, maxCount }

// countElements returns count, or the number of elements that LimitElements still allows.
func (c *Codec) countElements(count int) int {
	if remaining := c.maxElementCount - c.elementCount; c.maxElementCount > 0 && count > remaining {
		c.Fail(fmt.Errorf("lists have %d elements together, expected at most %d", c.elementCount+count, c.maxElementCount))
		count = remaining
	}
	c.elementCount += count
	return count
}

// Version codes a one-byte format version and rejects any other.
func (c *Codec) Version(expected uint8) {
	version := expected
	Uint8(c, &version)
	if version != expected {
		c.Fail(fmt.Errorf("format version is %d, expected %d", version, expected))
	}
}

// Bool codes a boolean as the byte 0 or 1.
func (c *Codec) Bool(value *bool) {
	var encoded uint8
	if *value {
		encoded = 1
	}
	Uint8(c, &encoded)
	if encoded > 1 {
		c.Fail(fmt.Errorf("boolean is %d, expected 0 or 1", encoded))
	}
	if c.decoding {
		*value = encoded == 1 && (c.generator == nil || !c.generator.ClearsBools)
	}
}

// Marker codes prefix if *isPresent, and otherwise nothing. It extends a structure that does not end
// its encoding, and whose earlier form never starts with prefix.
func (c *Codec) Marker(isPresent *bool, prefix string) {
	if c.generator != nil {
		if *isPresent = !c.generator.OmitsMarkers; *isPresent {
			c.read(len(prefix))
		}
	} else if c.decoding {
		if *isPresent = bytes.HasPrefix(c.input[c.offset:], []byte(prefix)); *isPresent {
			c.offset += len(prefix)
		}
	} else if *isPresent {
		c.output = append(c.output, prefix...)
	}
}

// Fixed codes len(value) bytes without a prefix.
func (c *Codec) Fixed(value []byte) {
	if c.decoding {
		copy(value, c.read(len(value)))
	} else {
		c.output = append(c.output, value...)
	}
}

// Bytes codes a byte string of at most maxLength bytes. An empty string decodes as nil.
func (c *Codec) Bytes(value *[]byte, maxLength int) {
	length := c.codeStringLength(len(*value), maxLength)
	if c.decoding {
		*value = c.read(length)
	} else {
		c.output = append(c.output, *value...)
	}
}

// String codes a string of at most maxLength bytes.
func (c *Codec) String(value *string, maxLength int) {
	length := c.codeStringLength(len(*value), maxLength)
	if c.decoding {
		*value = string(c.read(length))
	} else {
		c.output = append(c.output, *value...)
	}
}

// Uint8 codes an 8-bit integer.
func Uint8[T ~uint8](c *Codec, value *T) { codeInteger(c, value, 1) }

// Uint16 codes a 16-bit integer.
func Uint16[T ~uint16](c *Codec, value *T) { codeInteger(c, value, 2) }

// Uint32 codes a 32-bit integer.
func Uint32[T ~uint32](c *Codec, value *T) { codeInteger(c, value, 4) }

// Uint64 codes a 64-bit integer.
func Uint64[T ~uint64](c *Codec, value *T) { codeInteger(c, value, 8) }

// Int64 codes a non-negative signed integer, such as a log index or a time.Duration, in 8 bytes.
func Int64[T ~int64](c *Codec, value *T) {
	codeInteger(c, value, 8)
	if *value < 0 {
		c.Fail(fmt.Errorf("integer is %d, expected a non-negative value", int64(*value)))
	}
}

// Slice codes at most maxCount elements with codeElement, which must consume at least one byte.
func Slice[T any](c *Codec, elements *[]T, maxCount int, codeElement func(*Codec, *T)) {
	count := c.countElements(c.codeLength(len(*elements), maxCount))
	if !c.decoding {
		for i := range *elements {
			codeElement(c, &(*elements)[i])
		}
		return
	}
	*elements = nil
	if c.generator != nil {
		generateElements(c, elements, count, codeElement)
		return
	}
	if count > 0 && c.err == nil {
		// The count is untrusted: preallocate no more than the remaining input can justify.
		*elements = make([]T, 0, min(count, 1+c.countUnread()/16))
	}
	for i := 0; i < count && c.err == nil; i++ {
		var zero T
		*elements = append(*elements, zero)
		codeElement(c, &(*elements)[i])
	}
}

// Pointer constrains P to be a *T that is a Message.
type Pointer[T any] interface {
	*T
	Message
}

// List codes at most maxCount messages.
func List[T any, P Pointer[T]](c *Codec, elements *[]T, maxCount int) {
	Slice(c, elements, maxCount, func(c *Codec, element *T) { P(element).Wire(c) })
}

// ByteStrings codes at most maxCount byte strings of at most maxLength bytes each.
func ByteStrings(c *Codec, elements *[][]byte, maxCount, maxLength int) {
	Slice(c, elements, maxCount, func(c *Codec, element *[]byte) { c.Bytes(element, maxLength) })
}

// Strings codes at most maxCount strings of at most maxLength bytes each.
func Strings(c *Codec, elements *[]string, maxCount, maxLength int) {
	Slice(c, elements, maxCount, func(c *Codec, element *string) { c.String(element, maxLength) })
}

// Optional codes a presence byte, then the message if *value is not nil.
func Optional[T any, P Pointer[T]](c *Codec, value **T) {
	present := *value != nil
	c.Bool(&present)
	if c.decoding {
		*value = nil
		if present = present || c.generator != nil; present {
			*value = new(T)
		}
	}
	if present {
		P(*value).Wire(c)
	}
}

// MarkedList codes nothing for an empty list, and otherwise prefix and what codeList codes. See Marker.
func MarkedList[T any](c *Codec, list *[]T, prefix string, codeList func()) {
	isPresent := len(*list) > 0
	if c.Marker(&isPresent, prefix); isPresent {
		if codeList(); len(*list) == 0 {
			c.Fail(errors.New("optional list is empty, expected it to be omitted"))
		}
	} else if c.decoding {
		*list = nil
	}
}

// Extension codes the fields that a later version has added to a structure, which must end the
// encoding. The zero value takes no bytes, so the encodings of the earlier version stay valid.
func Extension[T comparable](c *Codec, value *T, codeValue func(*Codec, *T)) {
	var zero T
	switch {
	case !c.decoding && *value == zero:
	case c.decoding && c.countUnread() == 0 && c.generator == nil:
		*value = zero
	default:
		codeValue(c, value)
		if *value == zero {
			c.Fail(errors.New("trailing bytes encode an empty extension"))
		}
	}
}

func codeInteger[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64](c *Codec, value *T, width int) {
	if !c.decoding {
		if width == 8 {
			c.output = binary.BigEndian.AppendUint64(c.output, uint64(*value))
			return
		}
		for shift := 8 * (width - 1); shift >= 0; shift -= 8 {
			c.output = append(c.output, byte(uint64(*value)>>shift))
		}
		return
	}
	data := c.read(width)
	if len(data) == 8 {
		*value = T(binary.BigEndian.Uint64(data))
		return
	}
	var decoded uint64
	for _, b := range data {
		decoded = decoded<<8 | uint64(b)
	}
	*value = T(decoded)
}

func (c *Codec) codeStringLength(length, maxLength int) int {
	length = c.codeLength(length, maxLength)
	if c.generator != nil {
		return c.generator.chooseStringLength(length)
	}
	return length
}

// codeLength codes a length prefix and returns the length, or 0 after an error.
func (c *Codec) codeLength(length, maxLength int) int {
	width := 4
	switch {
	case maxLength <= math.MaxUint8:
		width = 1
	case maxLength <= math.MaxUint16:
		width = 2
	}
	coded := uint64(length)
	codeInteger(c, &coded, width)
	if c.generator != nil {
		return maxLength
	}
	if coded > uint64(maxLength) {
		c.Fail(fmt.Errorf("length %d exceeds the maximum of %d", coded, maxLength))
		return 0
	}
	return int(coded)
}

// read consumes length bytes of input. It returns nil after an error.
func (c *Codec) read(length int) []byte {
	if c.err != nil || length == 0 {
		if c.generator != nil {
			return c.generator.read(length)
		}
		return nil
	}
	if uint(length) > uint(c.countUnread()) {
		c.err = ErrTruncated
		return nil
	}
	c.offset += length
	return c.input[c.offset-length : c.offset : c.offset]
}

func (c *Codec) countUnread() int { return len(c.input) - c.offset }
