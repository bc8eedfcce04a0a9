package issuer

import "github.com/lomafreight/septet/internal/crypto/frost"

// A nonceStore holds a signer's newest nonce blocks for one lane. The seed of a used nonce reveals
// the share, so the store is a ring buffer: it never moves a block, and evicts by overwriting.
type nonceStore struct {
	blocks []frost.NonceBlock // the length is a power of two
	nextID uint64
}

// addBlock stores block and returns its ID.
func (s *nonceStore) addBlock(block *frost.NonceBlock) uint64 {
	id := s.nextID
	s.nextID++
	*s.findBlock(id) = *block
	return id
}

// findBlock returns nil unless id is among the newest len(s.blocks).
func (s *nonceStore) findBlock(id uint64) *frost.NonceBlock {
	capacity := uint64(len(s.blocks))
	if s.nextID-1-id >= capacity {
		return nil
	}
	return &s.blocks[id%capacity]
}

// takeNonces removes the nonces of ranges. It returns nil if one is missing, as is the second
// occurrence of a repeated nonce.
func (s *nonceStore) takeNonces(ranges []NonceRange) []frost.NonceBlock {
	taken := make([]frost.NonceBlock, len(ranges))
	for i, nonceRange := range ranges {
		found := false
		if block := s.findBlock(nonceRange.BlockID); block != nil {
			taken[i], found = block.TakeRange(nonceRange.FirstIndex, nonceRange.Count)
		}
		if !found {
			clear(taken)
			return nil
		}
	}
	return taken
}
