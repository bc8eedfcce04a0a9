// Package batchhash computes the SHA-256 or SHA-512 digests of many independent messages. A build with
// GOEXPERIMENT=simd hashes 16 or 8 of them at once on a processor with AVX-512, and otherwise four
// SHA-256 messages with the SHA extensions. Go has the experiment off by default, and releases turn it on. See journal/vector-code.md.
//
// Invariant: the digests are those of crypto/sha256 and crypto/sha512 in every build. The time depends on
// the lengths of the messages and not on their content, of which no copy remains in memory.
package batchhash

import (
	"crypto/sha256"
	"crypto/sha512"
)

// Sum256 sets digests[i] to the SHA-256 digest of messages[i]. It is fastest for at least 16 messages of
// similar lengths. Digests must not overlap messages.
func Sum256[Digest ~[sha256.Size]byte](digests []Digest, messages [][]byte) {
	for start := 0; start < len(messages); start += laneCount256 {
		group := messages[start:min(start+laneCount256, len(messages))]
		if isVectorFaster256(group) {
			var lanes [laneCount256][sha256.Size]byte
			sumLanes256(&lanes, group)
			for i := range group {
				digests[start+i] = lanes[i]
			}
			continue
		}
		clearUpperBits()
		if isInterleavingFaster(group) {
			sumInterleaved(digests[start:], group)
			continue
		}
		for i, message := range group {
			digests[start+i] = sha256.Sum256(message)
		}
	}
}

// Sum512 is Sum256 for SHA-512.
func Sum512(digests [][sha512.Size]byte, messages [][]byte) {
	for start := 0; start < len(messages); start += laneCount512 {
		group := messages[start:min(start+laneCount512, len(messages))]
		if isVectorFaster512(group) {
			sumLanes512(digests[start:start+len(group)], group)
			continue
		}
		for i, message := range group {
			digests[start+i] = sha512.Sum512(message)
		}
	}
}

// The number of words of each function in a 512-bit vector.
const laneCount256, laneCount512 = 16, 8

// A Buffer collects messages in one allocation, which Reset keeps. The zero value is empty.
type Buffer struct {
	// Bytes is the concatenation of the messages. The caller appends to it, and then calls EndMessage.
	Bytes    []byte
	ends     []int
	messages [][]byte
}

// EndMessage makes the bytes since the last call a message.
func (b *Buffer) EndMessage() { b.ends = append(b.ends, len(b.Bytes)) }

// ListMessages returns the messages, which are valid until the next change of b.
func (b *Buffer) ListMessages() [][]byte {
	b.messages = b.messages[:0]
	start := 0
	for _, end := range b.ends {
		b.messages, start = append(b.messages, b.Bytes[start:end:end]), end
	}
	return b.messages
}

// Reset removes all messages.
func (b *Buffer) Reset() { b.Bytes, b.ends = b.Bytes[:0], b.ends[:0] }
