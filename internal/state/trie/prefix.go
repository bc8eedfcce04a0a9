package trie

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/lomafreight/septet/internal/base/wire"
)

// KeyBits is the length of a Key in bits.
const KeyBits = 256

// A Key identifies a leaf. Keys are ordered as big-endian integers.
type Key = [KeyBits / 8]byte

// A Prefix is the set of keys that start with the same bits. The zero Prefix contains every key.
// Two equal sets compare equal with ==.
type Prefix struct {
	key    Key // zero after length bits
	length uint16
}

// NewPrefix returns the first length bits of key. Length must be in [0, KeyBits].
func NewPrefix(key Key, length int) Prefix {
	if length < KeyBits {
		key[length/8] &^= 0xff >> (length % 8)
		clear(key[length/8+1:])
	}
	return Prefix{key, uint16(length)}
}

// BytePrefix returns the prefix of the keys that start with leading, of at most 32 bytes.
func BytePrefix(leading []byte) Prefix {
	var key Key
	length := copy(key[:], leading)
	return NewPrefix(key, 8*length)
}

// Len returns the length in bits.
func (p Prefix) Len() int { return int(p.length) }

// First returns the smallest key in the prefix.
func (p Prefix) First() Key { return p.key }

// Contains reports whether every key in other is in p.
func (p Prefix) Contains(other Prefix) bool {
	return p.length <= other.length && countCommonBits(&p.key, &other.key) >= p.Len()
}

// Compare orders prefixes by first key, then by length, so a prefix precedes those it contains.
func (p Prefix) Compare(other Prefix) int {
	return cmp.Or(bytes.Compare(p.key[:], other.key[:]), cmp.Compare(p.length, other.length))
}

func (p Prefix) String() string { return fmt.Sprintf("%x/%d", p.key[:(p.length+7)/8], p.length) }

// Wire implements the canonical encoding.
func (p *Prefix) Wire(c *wire.Codec) {
	wire.Uint16(c, &p.length)
	if p.length > KeyBits {
		c.Fail(fmt.Errorf("prefix has %d bits, expected at most %d", p.length, KeyBits))
		return
	}
	c.Fixed(p.key[:(p.length+7)/8])
	if *p != NewPrefix(p.key, p.Len()) {
		c.Fail(fmt.Errorf("prefix %v has bits set beyond its length", *p))
	}
}

// getBit returns the bit of key at index, where index 0 is the most significant.
func getBit(key *Key, index int) int { return int(key[index/8]>>(7-index%8)) & 1 }

// countCommonBits returns the length of the longest common prefix of a and b.
func countCommonBits(a, b *Key) int {
	for offset := 0; offset < len(a); offset += 8 {
		if difference := binary.BigEndian.Uint64(a[offset:]) ^ binary.BigEndian.Uint64(b[offset:]); difference != 0 {
			return 8*offset + bits.LeadingZeros64(difference)
		}
	}
	return KeyBits
}
