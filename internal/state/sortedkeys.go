package state

import (
	"iter"
	"slices"

	"github.com/lomafreight/septet/internal/state/trie"
)

// maxSortedBlockLength bounds the keys that one change of a sortedKeySet moves.
const maxSortedBlockLength = 256

// A sortedKeySet holds keys in ascending blocks, none of which is empty.
type sortedKeySet [][]trie.Key

// findKey returns the position of the first key that is not below key, or the end of the last block.
func (s sortedKeySet) findKey(key trie.Key) (blockIndex, offset int) {
	blockIndex, _ = slices.BinarySearchFunc(s[:len(s)-1], key, func(block []trie.Key, key trie.Key) int { return compareKeys(block[len(block)-1], key) })
	offset, _ = slices.BinarySearchFunc(s[blockIndex], key, compareKeys)
	return blockIndex, offset
}

// addKey adds a key that s lacks.
func (s *sortedKeySet) addKey(key trie.Key) {
	if len(*s) == 0 {
		*s = sortedKeySet{{key}}
		return
	}
	index, offset := s.findKey(key)
	block := slices.Insert((*s)[index], offset, key)
	if len(block) <= maxSortedBlockLength {
		(*s)[index] = block
		return
	}
	*s = slices.Replace(*s, index, index+1, slices.Clone(block[:len(block)/2]), slices.Clone(block[len(block)/2:]))
}

// removeKey removes a key that s has.
func (s *sortedKeySet) removeKey(key trie.Key) {
	index, offset := s.findKey(key)
	switch block := slices.Delete((*s)[index], offset, offset+1); {
	case len(block) == 0:
		*s = slices.Delete(*s, index, index+1)
	case len(block) < cap(block)/4:
		(*s)[index] = slices.Clone(block)
	default:
		(*s)[index] = block
	}
}

// scanRange yields the keys from start up to end, which it excludes, in ascending order.
func (s sortedKeySet) scanRange(start, end trie.Key) iter.Seq[trie.Key] {
	return func(yield func(trie.Key) bool) {
		if len(s) == 0 {
			return
		}
		for index, offset := s.findKey(start); index < len(s); index, offset = index+1, 0 {
			for _, key := range s[index][offset:] {
				if compareKeys(key, end) >= 0 || !yield(key) {
					return
				}
			}
		}
	}
}

// scanBelow yields the keys below end in descending order.
func (s sortedKeySet) scanBelow(end trie.Key) iter.Seq[trie.Key] {
	return func(yield func(trie.Key) bool) {
		if len(s) == 0 {
			return
		}
		lastIndex, offset := s.findKey(end)
		for index, block := range slices.Backward(s[:lastIndex+1]) {
			if index == lastIndex {
				block = block[:offset]
			}
			for _, key := range slices.Backward(block) {
				if !yield(key) {
					return
				}
			}
		}
	}
}
