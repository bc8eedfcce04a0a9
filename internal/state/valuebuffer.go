package state

import "github.com/lomafreight/septet/internal/base/wire"

// A valueBuffer holds short-lived encodings in a few allocations. The zero value is ready to use.
type valueBuffer struct{ chunk []byte }

// encodeValue returns the encoding of message, which nothing overwrites until reset.
func (b *valueBuffer) encodeValue(message wire.Message) []byte {
	const minFreeLength, maxChunkLength = 384, 2 << 20
	if cap(b.chunk)-len(b.chunk) < minFreeLength {
		b.chunk = make([]byte, 0, min(2*cap(b.chunk)+2*minFreeLength, maxChunkLength))
	}
	free := b.chunk[len(b.chunk):]
	value := wire.Append(free, message)
	if len(value) <= cap(free) { // otherwise it has an allocation of its own
		b.chunk = b.chunk[:len(b.chunk)+len(value)]
	}
	return value[:len(value):len(value)]
}

func (b *valueBuffer) reset() { b.chunk = b.chunk[:0] }
