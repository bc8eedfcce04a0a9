package logstore

import (
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"
)

// TreeAt returns the root that the log had at size.
func (s *Store) TreeAt(size int64) (tlog.Tree, error) {
	r := s.newReader()
	defer r.close()
	if err := checkRange("size", size, 0, r.window.tree.N); err != nil {
		return tlog.Tree{}, err
	}
	root, err := tlog.TreeHash(size, r)
	return tlog.Tree{N: size, Hash: root}, err
}

// ProveInclusion returns the proof that the entry at index is in the tree of the given size.
func (s *Store) ProveInclusion(index, size int64) ([]tlog.Hash, error) {
	r := s.newReader()
	defer r.close()
	if err := errors.Join(checkRange("size", size, 1, r.window.tree.N), checkRange("index", index, 0, size-1)); err != nil {
		return nil, err
	}
	// This is tlog.ProveRecord, which spends most of its time on converting positions to indexes.
	depth := bits.Len64(uint64(size - 1))
	proof := make([]tlog.Hash, 0, depth)
	for height := range depth {
		if start := (index>>height ^ 1) << height; start < size {
			sibling, err := r.hashRange(start, min(start+1<<height, size))
			if err != nil {
				return nil, err
			}
			proof = append(proof, sibling)
		}
	}
	return proof, nil
}

// hashRange returns the root of the entries in [start, end). Start must be a multiple of a power of two that is at least their count.
func (r *reader) hashRange(start, end int64) (root tlog.Hash, _ error) {
	for remaining := end; remaining > start; {
		height := bits.TrailingZeros64(uint64(remaining - start))
		node, err := r.readNode(height, remaining>>height-1)
		if err != nil {
			return root, err
		}
		if remaining < end {
			node = tlog.NodeHash(node, root)
		}
		root, remaining = node, remaining-1<<height
	}
	return root, nil
}

// ProveConsistency returns the proof that the tree of oldSize is a prefix of the tree of size. The
// proof is empty if oldSize is 0 or size.
func (s *Store) ProveConsistency(oldSize, size int64) ([]tlog.Hash, error) {
	r := s.newReader()
	defer r.close()
	err := errors.Join(checkRange("size", size, 0, r.window.tree.N), checkRange("oldSize", oldSize, 0, size))
	if err != nil || oldSize == 0 {
		return nil, err
	}
	return tlog.ProveTree(size, oldSize, r)
}

// ReadEntry returns the entry at index. The caller must not modify it.
func (s *Store) ReadEntry(index int64) ([]byte, error) {
	if err := checkRange("index", index, 0, s.Size()-1); err != nil {
		return nil, err
	}
	entries, err := s.ReadEntries(index, index+1, 0)
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}

// ReadEntries returns the entries in [start, end), which the caller must not modify. It stops
// early before their total length exceeds maxBytes, but never before the first entry.
func (s *Store) ReadEntries(start, end int64, maxBytes int) ([][]byte, error) {
	r := s.newReader()
	defer r.close()
	if err := errors.Join(checkRange("end", end, 0, r.window.tree.N), checkRange("start", start, 0, end)); err != nil {
		return nil, err
	}
	var result [][]byte
	for start < end {
		number := start / TileWidth
		entries, err := r.readEntries(number, int(start%TileWidth), int(min(end-number*TileWidth, TileWidth)))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			maxBytes -= len(entry)
			if maxBytes < 0 && len(result) > 0 {
				return result, nil
			}
			result = append(result, entry)
		}
		start += int64(len(entries))
	}
	return result, nil
}

// ReadTile returns a hash tile or an entry bundle of any width, in the C2SP tlog-tiles format.
func (s *Store) ReadTile(tile tlog.Tile) ([]byte, error) {
	r := s.newReader()
	defer r.close()
	if !ContainsTile(r.window.tree.N, tile) {
		return nil, fmt.Errorf("%w: tile %+v is not in a log of size %d", ErrOutOfRange, tile, r.window.tree.N)
	}
	return r.readTile(tile)
}
