package keystore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// No peer has a copy of the key directory's files, so a reader corrects one flipped bit. Up to maxSearchLength it tries
// each, which takes quadratic time. A longer file ends with its syndrome, which locates the bit.
const (
	maxSearchLength = 16 << 10
	syndromeLength  = 4
)

func appendChecksum(encoded []byte) []byte {
	checksum := sha256.Sum256(encoded)
	encoded = append(encoded, checksum[:]...)
	if len(encoded) > maxSearchLength {
		return binary.BigEndian.AppendUint32(encoded, computeSyndrome(encoded))
	}
	return encoded
}

// computeSyndrome returns the XOR of the indexes of the set bits, so a flip changes it by the index of its bit.
func computeSyndrome(data []byte) (syndrome uint32) {
	var columns byte
	for offset, value := range data {
		columns ^= value
		syndrome ^= uint32(8 * offset * (bits.OnesCount8(value) & 1))
	}
	for bit := range uint32(8) {
		syndrome ^= bit * uint32(columns>>bit&1)
	}
	return syndrome
}

// splitChecksum is the inverse of appendChecksum. It may modify data.
func splitChecksum(data []byte) (encoded []byte, isIntact bool) {
	encoded, isIntact = verifyChecksum(data) // Release 717bba9d writes no syndrome.
	if !isIntact && len(data) > maxSearchLength {
		data, stored := data[:len(data)-syndromeLength], binary.BigEndian.Uint32(data[len(data)-syndromeLength:])
		if encoded, isIntact = verifyChecksum(data); isIntact {
			return encoded, true
		}
		return tryBitFlip(data, int(computeSyndrome(data)^stored)%(8*len(data)))
	}
	for bit := 0; !isIntact && bit < 8*len(data); bit++ {
		encoded, isIntact = tryBitFlip(data, bit)
	}
	return encoded, isIntact
}

// tryBitFlip keeps the flip only if the checksum is then valid.
func tryBitFlip(data []byte, bit int) (encoded []byte, isIntact bool) {
	data[bit/8] ^= 1 << (bit % 8)
	if encoded, isIntact = verifyChecksum(data); !isIntact {
		data[bit/8] ^= 1 << (bit % 8)
	}
	return encoded, isIntact
}

func verifyChecksum(data []byte) (encoded []byte, isIntact bool) {
	encoded = data[:max(0, len(data)-sha256.Size)]
	checksum := sha256.Sum256(encoded)
	return encoded, bytes.Equal(checksum[:], data[len(encoded):])
}
