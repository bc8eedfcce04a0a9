//go:build goexperiment.simd

package batchhash

import (
	"math/big"
	"simd/archsimd"
	"sync"
)

var hasAVX512 = archsimd.X86.AVX512()

// clearUpperBits precedes the SHA extensions. In this build the runtime leaves the upper halves of the vector
// registers in use after each preemption, which makes them 30 times as slow on some processors.
func clearUpperBits() {
	if archsimd.X86.AVX() {
		archsimd.ClearAVXUpperBits()
	}
}

// One block in every lane takes as long as this many blocks of a single message.
const vectorCost256, vectorCost512 = 10, 2

func isVectorFaster256(group [][]byte) bool {
	return hasAVX512 && hasEnoughBlocks(group, countBlocks256, vectorCost256)
}

func isVectorFaster512(group [][]byte) bool {
	return hasAVX512 && hasEnoughBlocks(group, countBlocks512, vectorCost512)
}

func hasEnoughBlocks(group [][]byte, countBlocks func(length int) int, vectorCost int) bool {
	total, longest := 0, 0
	for _, message := range group {
		total, longest = total+len(message), max(longest, len(message))
	}
	return countBlocks(total/len(group))*len(group) > countBlocks(longest)*vectorCost
}

// A padded message ends with the byte 0x80, zeros, and its length in 8 or 16 bytes.
func countBlocks256(length int) int { return (length+8)/64 + 1 }
func countBlocks512(length int) int { return (length+16)/128 + 1 }

// terminators has the first byte of the padding at index 64.
var terminators = [129]byte{64: 0x80}

// loadPadded returns 64 bytes from offset of message and its padding, without the length.
func loadPadded(message []byte, offset int) archsimd.Uint8x64 {
	remainder := len(message) - offset
	switch {
	case remainder >= 64:
		return archsimd.LoadUint8x64Slice(message[offset:])
	case remainder >= 0:
		return archsimd.LoadUint8x64SlicePart(message[offset:]).Or(archsimd.LoadUint8x64Slice(terminators[64-remainder:]))
	default:
		return archsimd.Uint8x64{}
	}
}

// makeByteSwap returns the indexes with which PermuteOrZeroGrouped reverses each word of wordLength bytes.
func makeByteSwap(wordLength int) (indexes [64]int8) {
	for i := range indexes {
		indexes[i] = int8(i%16 ^ (wordLength - 1))
	}
	return indexes
}

// constants holds those of FIPS 180-4, sections 4.2.3 and 5.3.5. SHA-256 uses the upper halves.
type constants struct {
	initial [8]uint64
	rounds  [80]uint64
}

// getConstants derives the first 64 fractional bits of the square roots and the cube roots of the first primes.
var getConstants = sync.OnceValue(func() *constants {
	c, prime := new(constants), big.NewInt(1)
	for i := range c.rounds {
		for prime.Add(prime, big.NewInt(1)); !prime.ProbablyPrime(0); {
			prime.Add(prime, big.NewInt(1))
		}
		c.rounds[i] = computeRootFraction(prime, 3)
		if i < len(c.initial) {
			c.initial[i] = computeRootFraction(prime, 2)
		}
	}
	return c
})

// computeRootFraction uses Newton's method from above, for a value below 512.
func computeRootFraction(value *big.Int, degree int64) uint64 {
	scaled, root := new(big.Int).Lsh(value, uint(64*degree)), new(big.Int).Lsh(big.NewInt(8), 64)
	for {
		next := new(big.Int).Exp(root, big.NewInt(degree-1), nil)
		next.Div(scaled, next).Add(next, new(big.Int).Mul(root, big.NewInt(degree-1))).Div(next, big.NewInt(degree))
		if next.Cmp(root) >= 0 {
			return root.Mod(root, new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
		}
		root = next
	}
}
