package frost

import (
	"crypto/sha512"
	"math/bits"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/scratch"
	"github.com/lomafreight/septet/internal/crypto/batchhash"
	"github.com/lomafreight/septet/internal/crypto/curve"
	"github.com/lomafreight/septet/schema"
)

// MaxNonceBlockSize is the largest number of nonces in a NonceBlock.
const MaxNonceBlockSize = 64

const (
	seedDomain  = "septet/v1/frost3/seed"
	nonceDomain = "septet/v1/frost3/nonce"
)

var inverseCofactor = edwards25519.NewScalar().Invert(IdentifierScalar(8))

var (
	nonceInputPool scratch.Pool[nonceInput]
	messagePool    scratch.Pool[[]byte]
	digestPool     scratch.Pool[[sha512.Size]byte]
	scalarPool     scratch.Pool[edwards25519.Scalar]
)

// A Nonce is the secret of a signer's first round. Signing with it more than once reveals the
// secret share, so it is never stored or copied to a second owner. The zero value cannot sign.
type Nonce struct {
	hiding, binding edwards25519.Scalar
	// isHashed says that the nonce is for commit-reveal, and has no binding half.
	isHashed bool
}

// A NonceBlock holds unused nonces as the seed from which they derive. Like a Nonce, it is never
// stored or copied to a second owner. The zero value is empty.
type NonceBlock struct {
	seed [32]byte
	// unusedMask has a bit for each index whose nonce the block holds.
	unusedMask uint64
	// points has the point of each index. It is nil unless the block is from GenerateHashedNonces.
	points *[MaxNonceBlockSize]Eighth
}

func newNonceBlock(share *SecretShare, entropy *[32]byte, count int) NonceBlock {
	var input [len(seedDomain) + 64]byte
	defer clear(input[:])
	copy(input[:], seedDomain)
	copy(input[len(seedDomain):], entropy[:])
	copy(input[len(seedDomain)+32:], share.Scalar.Bytes())
	return NonceBlock{seed: sha512.Sum512_256(input[:]), unusedMask: 1<<count - 1}
}

// GenerateNonces returns a block of count nonces for FROST3, at most MaxNonceBlockSize, and their commitments.
// Entropy must be fresh and secret. The nonces may sign under any key; share only hedges the entropy.
func GenerateNonces(share *SecretShare, entropy *[32]byte, count int) (NonceBlock, []Commitment) {
	block := newNonceBlock(share, entropy, count)
	return block, encodeCommitments(block.deriveEighths(2 * count))
}

// GenerateHashedNonces is GenerateNonces for commit-reveal, where a commitment is the hash of one point.
func GenerateHashedNonces(share *SecretShare, entropy *[32]byte, count int) (NonceBlock, []schema.Hash) {
	block := newNonceBlock(share, entropy, count)
	block.points = new([MaxNonceBlockSize]Eighth)
	for i, coordinates := range curve.Normalize(block.deriveEighths(count)) {
		block.points[i] = Eighth(coordinates)
	}
	hashes := make([]schema.Hash, count)
	hashNoncePoints(hashes, share.ID, block.points[:count])
	return block, hashes
}

// deriveEighths returns an eighth of each of the first scalarCount scalars times the base point.
func (b *NonceBlock) deriveEighths(scalarCount int) []curve.Point {
	inputs := nonceInputPool.Borrow(scalarCount)
	for i := range inputs.Elements {
		b.writeInput(&inputs.Elements[i], i)
	}
	derived := deriveScalars(inputs)
	defer derived.Erase()
	scalars := derived.Elements
	for i := range scalars {
		scalars[i].Multiply(&scalars[i], inverseCofactor)
	}
	return curve.MultiplyBaseAll(scalars)
}

// A nonceInput is what a secret scalar is the hash of.
type nonceInput [len(nonceDomain) + 32 + 1]byte

// writeInput sets input to that of the hashed nonce at scalarIndex. For FROST3 it is the hiding half of nonce
// scalarIndex/2 if scalarIndex is even, and otherwise its binding half.
func (b *NonceBlock) writeInput(input *nonceInput, scalarIndex int) {
	copy(input[:], nonceDomain)
	copy(input[len(nonceDomain):], b.seed[:])
	if b.points != nil {
		scalarIndex += 2 * MaxNonceBlockSize // so that the two schemes have no scalar in common
	}
	input[len(input)-1] = byte(scalarIndex)
}

// deriveScalars erases inputs, and the caller must erase the result.
func deriveScalars(inputs *scratch.Slice[nonceInput]) *scratch.Slice[edwards25519.Scalar] {
	defer inputs.Erase()
	messages, scalars := messagePool.Borrow(len(inputs.Elements)), scalarPool.Borrow(len(inputs.Elements))
	defer messages.Erase()
	for i := range inputs.Elements {
		messages.Elements[i] = inputs.Elements[i][:]
	}
	hashToScalars(scalars.Elements, messages.Elements)
	return scalars
}

// TakeRange moves count nonces from firstIndex to a new block. If b lacks one of them, or count is
// zero, it returns false and changes nothing. It erases the seed of b with the last nonce.
func (b *NonceBlock) TakeRange(firstIndex, count uint8) (NonceBlock, bool) {
	mask := (uint64(1)<<count - 1) << firstIndex
	if count == 0 || bits.OnesCount64(b.unusedMask&mask) != int(count) {
		return NonceBlock{}, false
	}
	taken := NonceBlock{b.seed, mask, b.points}
	b.unusedMask &^= mask
	if b.unusedMask == 0 {
		*b = NonceBlock{}
	}
	return taken, true
}

// listUnusedPoints takes a block whose indexes are consecutive, as in a result of TakeRange.
func (b *NonceBlock) listUnusedPoints() []Eighth {
	return b.points[bits.TrailingZeros64(b.unusedMask):bits.Len64(b.unusedMask)]
}

// ExtractNonces returns all nonces of blocks in order, and erases blocks.
func ExtractNonces(blocks []NonceBlock) []Nonce {
	defer clear(blocks)
	count, scalarCount := 0, 0
	for i := range blocks {
		unusedCount := bits.OnesCount64(blocks[i].unusedMask)
		count, scalarCount = count+unusedCount, scalarCount+unusedCount*blocks[i].countHalves()
	}
	nonces, inputs := make([]Nonce, 0, count), nonceInputPool.Borrow(scalarCount) // growth would leave copies behind
	unwritten := inputs.Elements
	for i := range blocks {
		block := &blocks[i]
		for mask := block.unusedMask; mask != 0; mask &= mask - 1 {
			nonces = append(nonces, Nonce{isHashed: block.points != nil})
			for half := range block.countHalves() {
				block.writeInput(&unwritten[0], block.countHalves()*bits.TrailingZeros64(mask)+half)
				unwritten = unwritten[1:]
			}
		}
	}
	derived := deriveScalars(inputs)
	defer derived.Erase()
	scalars := derived.Elements
	for i := range nonces {
		if nonces[i].hiding, scalars = scalars[0], scalars[1:]; !nonces[i].isHashed {
			nonces[i].binding, scalars = scalars[0], scalars[1:]
		}
	}
	return nonces
}

// countHalves returns the number of scalars in each nonce.
func (b *NonceBlock) countHalves() int {
	if b.points != nil {
		return 1
	}
	return 2
}

// hashToScalars is hashToScalar for each message.
func hashToScalars(scalars []edwards25519.Scalar, messages [][]byte) {
	digests := digestPool.Borrow(len(messages))
	defer digests.Erase()
	batchhash.Sum512(digests.Elements, messages)
	for i := range digests.Elements {
		_, _ = scalars[i].SetUniformBytes(digests.Elements[i][:]) // fails only on a wrong length
	}
}

// hashToScalar sets scalar to the SHA-512 digest of input, modulo the group order.
func hashToScalar(scalar *edwards25519.Scalar, input []byte) {
	digest := sha512.Sum512(input)
	_, _ = scalar.SetUniformBytes(digest[:]) // fails only on a wrong length
}
