package state

import "github.com/lomafreight/septet/internal/base/wire"

// A valueBuffer holds short-lived encodings in a few allocations. The zero value is ready to use.
type valueBuffer struct {
	free        []byte
	chunkLength int
}

// encodeValue returns the encoding of message, which nothing overwrites.
func (b *valueBuffer) encodeValue(message wire.Message) []byte {
	const minFreeLength, maxChunkLength = 384, 32 << 10
	if len(b.free) < minFreeLength {
		b.chunkLength = min(2*b.chunkLength+2*minFreeLength, maxChunkLength)
		b.free = make([]byte, b.chunkLength)
	}
	value := wire.Append(b.free[:0], message)
	if len(value) <= len(b.free) { // otherwise it has an allocation of its own
		b.free = b.free[len(value):]
	}
	return value[:len(value):len(value)]
}
