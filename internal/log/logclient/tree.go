package logclient

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/log/tiles"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// maxCachedTiles bounds the full hash tiles that a Tree keeps.
const maxCachedTiles = 256

// A Tree reads the log under one committed head. It is safe for concurrent use.
//
// The partial hash tiles determine the root, a full hash tile is verified by a hash of the tile
// above it, and a bundle by the level 0 tile that its entries give.
type Tree struct {
	Chain *verify.Chain
	Head  *schema.Head

	client *Client
	// partial holds the partial hash tile of each level that has one.
	partial map[tlog.Tile][]byte
	mutex   sync.Mutex
	cache   map[tlog.Tile][]byte
	// snapshotSizes maps a source to the size of the snapshot that ReadSnapshot took from it.
	snapshotSizes sync.Map
}

// GetTile returns the tile with a level and a number, at its width in a log of the given size.
func GetTile(level int, number, size int64) tlog.Tile {
	count := size >> (logstore.TileHeight * max(level, 0))
	return tlog.Tile{H: logstore.TileHeight, L: level, N: number, W: int(min(count-number*logstore.TileWidth, logstore.TileWidth))}
}

// listPartialTiles returns the partial hash tiles of a log of the given size.
func listPartialTiles(size int64) (partial []tlog.Tile) {
	for level, count := 0, size; count > 0; level, count = level+1, count/logstore.TileWidth {
		if tile := GetTile(level, count/logstore.TileWidth, size); tile.W > 0 {
			partial = append(partial, tile)
		}
	}
	return partial
}

func (c *Client) newTree(chain *verify.Chain, head *schema.Head) *Tree {
	return &Tree{Chain: chain, Head: head, client: c, partial: map[tlog.Tile][]byte{}, cache: map[tlog.Tile][]byte{}}
}

// openTree fetches the partial hash tiles of head, which chain has verified.
func (c *Client) openTree(ctx context.Context, chain *verify.Chain, head *schema.Head) (*Tree, error) {
	if head.Size > logstore.MaxSize {
		return nil, fmt.Errorf("head has size %d, expected at most %d", head.Size, int64(logstore.MaxSize))
	}
	t := c.newTree(chain, head)
	err := c.trySources(ctx, fmt.Sprintf("the tree of size %d", head.Size), func(ctx context.Context, source string) error {
		for _, tile := range listPartialTiles(head.Size) {
			data, err := c.fetchTile(ctx, source, tile)
			if err != nil {
				return c.classifyAbsence(source, err)
			}
			if len(data) != tile.W*tlog.HashSize { // the root covers no byte after these
				return fmt.Errorf("%s has %d bytes, expected %d", tiles.FormatPath(tile), len(data), tile.W*tlog.HashSize)
			}
			t.partial[tile] = data
		}
		root, err := t.GetRoot(ctx, head.Size)
		if err == nil && root != head.Root {
			err = errors.New("its hash tiles do not match the head")
		}
		return err
	})
	return t, err
}

// openPrefix returns the Tree of head, which is a verified prefix of t.
func (t *Tree) openPrefix(ctx context.Context, head *schema.Head) (*Tree, error) {
	prefix := t.client.newTree(t.Chain, head)
	for _, tile := range listPartialTiles(head.Size) {
		data, err := t.ReadTile(ctx, tile)
		if err != nil {
			return nil, err
		}
		prefix.partial[tile] = data
	}
	return prefix, nil
}

// fetchTile returns an unverified tile. A static source may have replaced a partial tile by the full one.
func (c *Client) fetchTile(ctx context.Context, source string, tile tlog.Tile) ([]byte, error) {
	data, err := c.read(ctx, source, tiles.FormatPath(tile), logstore.MaxBundleLength)
	if full := (tlog.Tile{H: tile.H, L: tile.L, N: tile.N, W: logstore.TileWidth}); errors.Is(err, fs.ErrNotExist) && tile != full {
		data, err = c.read(ctx, source, tiles.FormatPath(full), logstore.MaxBundleLength)
		if err == nil {
			return truncateTile(tile, data, full.W)
		}
	}
	if errors.Is(err, fs.ErrNotExist) && tile.L == logstore.BundleLevel {
		return nil, c.explainAbsence(ctx, source, tile.N*logstore.TileWidth, err)
	}
	return data, err
}

// isOutdated reports whether the head of source is too old for a source that follows the log, so that no retry should wait for it.
func (t *Tree) isOutdated(source string) bool {
	head, parameters := t.client.findSourceHead(source), &t.Chain.Genesis().Parameters
	return head != nil && t.Head.Seal.Age-head.Seal.Age > min(parameters.Retention, parameters.HeartbeatInterval()+t.client.timeout)
}

// truncateTile returns tile, given the data of the same tile at a larger width.
func truncateTile(tile tlog.Tile, data []byte, width int) ([]byte, error) {
	if tile.L != logstore.BundleLevel {
		return data[:min(len(data), tile.W*tlog.HashSize)], nil
	}
	entries, err := logstore.SplitBundle(data, width)
	if err != nil {
		return nil, err
	}
	return logstore.EncodeBundle(entries[:tile.W]), nil
}

// ReadTile returns a hash tile or a bundle of any width that the tree contains.
func (t *Tree) ReadTile(ctx context.Context, tile tlog.Tile) ([]byte, error) {
	if !logstore.ContainsTile(t.Head.Size, tile) {
		return nil, fmt.Errorf("%s is not in the tree of size %d", tiles.FormatPath(tile), t.Head.Size)
	}
	if widest := GetTile(tile.L, tile.N, t.Head.Size); widest != tile {
		data, err := t.ReadTile(ctx, widest)
		if err != nil {
			return nil, err
		}
		return truncateTile(tile, data, widest.W)
	}
	if data := t.findCachedTile(tile); data != nil {
		return data, nil
	}
	check, err := t.NewTileChecker(ctx, tile)
	if err != nil {
		return nil, err
	}
	var data []byte
	err = t.client.trySources(ctx, tiles.FormatPath(tile), func(ctx context.Context, source string) (err error) {
		data, err = t.client.fetchTile(ctx, source, tile)
		if err == nil && !check(data) {
			return errors.New("its content does not match the head")
		}
		if tile.L == logstore.BundleLevel && t.isOutdated(source) {
			return err
		}
		return t.client.classifyAbsence(source, err)
	})
	if err != nil {
		return nil, err
	}
	if tile.L != logstore.BundleLevel {
		t.cacheTile(tile, data)
	}
	return data, nil
}

func (t *Tree) findCachedTile(tile tlog.Tile) []byte {
	if tile.W < logstore.TileWidth {
		return t.partial[tile]
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.cache[tile]
}

func (t *Tree) cacheTile(tile tlog.Tile, data []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.cache) == maxCachedTiles {
		clear(t.cache)
	}
	t.cache[tile] = data
}

// NewTileChecker returns a function that reports whether data is the content of a tile from GetTile.
func (t *Tree) NewTileChecker(ctx context.Context, tile tlog.Tile) (func(data []byte) bool, error) {
	level := max(tile.L, 0)
	matches := func(hashes []byte) bool {
		return string(hashes) == string(t.partial[GetTile(level, tile.N, t.Head.Size)])
	}
	if tile.W == logstore.TileWidth {
		parent, err := t.readHash(ctx, tlog.StoredHashIndex((level+1)*logstore.TileHeight, tile.N))
		if err != nil {
			return nil, err
		}
		matches = func(hashes []byte) bool { return len(hashes) == tile.W*tlog.HashSize && hashSubtree(hashes) == parent }
	}
	if tile.L != logstore.BundleLevel {
		return matches, nil
	}
	return func(data []byte) bool {
		entries, err := logstore.SplitBundle(data, tile.W)
		return err == nil && matches(HashEntries(entries))
	}, nil
}

// HashEntries returns the level 0 tile of the entries of a bundle.
func HashEntries(entries [][]byte) []byte {
	hashes := make([]byte, 0, len(entries)*tlog.HashSize)
	for _, entry := range entries {
		hash := tlog.RecordHash(entry)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

// hashSubtree returns the root of a number of hashes that is a power of two.
func hashSubtree(hashes []byte) tlog.Hash {
	if len(hashes) == tlog.HashSize {
		return tlog.Hash(hashes)
	}
	return tlog.NodeHash(hashSubtree(hashes[:len(hashes)/2]), hashSubtree(hashes[len(hashes)/2:]))
}

func (t *Tree) readHash(ctx context.Context, storedIndex int64) (tlog.Hash, error) {
	tile := tlog.TileForIndex(logstore.TileHeight, storedIndex)
	data, err := t.ReadTile(ctx, tile)
	if err != nil {
		return tlog.Hash{}, err
	}
	return tlog.HashFromTile(tile, data, storedIndex)
}

func (t *Tree) newHashReader(ctx context.Context) tlog.HashReaderFunc {
	return func(storedIndexes []int64) (hashes []tlog.Hash, err error) {
		hashes = make([]tlog.Hash, len(storedIndexes))
		for i, storedIndex := range storedIndexes {
			hashes[i], err = t.readHash(ctx, storedIndex)
			if err != nil {
				return nil, err
			}
		}
		return hashes, nil
	}
}

// ReadEntryHashes returns the hashes of the entries from index start to before end, pruned or not.
func (t *Tree) ReadEntryHashes(ctx context.Context, start, end int64) ([]tlog.Hash, error) {
	var storedIndexes []int64
	for index := start; index < end; index++ {
		storedIndexes = append(storedIndexes, tlog.StoredHashIndex(0, index))
	}
	return t.newHashReader(ctx)(storedIndexes)
}

// GetRoot returns the root that the log had at size.
func (t *Tree) GetRoot(ctx context.Context, size int64) (tlog.Hash, error) {
	return tlog.TreeHash(size, t.newHashReader(ctx))
}

// CheckPrefix returns an error unless prefix is a prefix of the tree.
func (t *Tree) CheckPrefix(ctx context.Context, prefix schema.Tree) error {
	if prefix.Size < 1 || prefix.Size > t.Head.Size {
		return fmt.Errorf("size %d is not within the log of %d entries", prefix.Size, t.Head.Size)
	}
	root, err := t.GetRoot(ctx, prefix.Size)
	if err == nil && root != prefix.Root {
		err = fmt.Errorf("the log has root %v at size %d, expected %v", root, prefix.Size, prefix.Root)
	}
	return err
}

// ProveInclusion returns the inclusion proof of the entry at index, pruned or not.
func (t *Tree) ProveInclusion(ctx context.Context, index int64) (schema.Proof, error) {
	proof, err := tlog.ProveRecord(t.Head.Size, index, t.newHashReader(ctx))
	return schema.Proof(proof), err
}

// ProveConsistency returns the proof that the log at oldSize is a prefix of the log at newSize.
func (t *Tree) ProveConsistency(ctx context.Context, oldSize, newSize int64) (schema.Proof, error) {
	proof, err := tlog.ProveTree(newSize, oldSize, t.newHashReader(ctx))
	return schema.Proof(proof), err
}

// ReadBundle returns the entries of the bundle with a number.
func (t *Tree) ReadBundle(ctx context.Context, number int64) ([][]byte, error) {
	tile := GetTile(logstore.BundleLevel, number, t.Head.Size)
	data, err := t.ReadTile(ctx, tile)
	if err != nil {
		return nil, err
	}
	return logstore.SplitBundle(data, tile.W)
}

// readLastBundle returns the part of a bundle that a mirror holds before a gap or at its end, if it has the entry at index. Only that entry is verified.
func (t *Tree) readLastBundle(ctx context.Context, index int64) [][]byte {
	expected, err := t.readHash(ctx, tlog.StoredHashIndex(0, index))
	if err != nil {
		return nil
	}
	path := tiles.FormatPath(GetTile(logstore.BundleLevel, index/logstore.TileWidth, math.MaxInt64)) + LastBundleSuffix
	for _, data := range mapConcurrently(t.client.sources, func(source string) []byte {
		sourcePath := path
		if head := t.client.findSourceHead(source); head != nil && index < head.Size && index/logstore.TileWidth == head.Size/logstore.TileWidth {
			sourcePath = tiles.FormatPath(GetTile(logstore.BundleLevel, index/logstore.TileWidth, head.Size))
		}
		data, _ := t.client.read(ctx, source, sourcePath, logstore.MaxBundleLength)
		return data
	}) {
		if entries, position := SplitPartialBundle(data), int(index%logstore.TileWidth); position < len(entries) && tlog.RecordHash(entries[position]) == expected {
			return entries
		}
	}
	return nil
}

// SplitPartialBundle returns the entries of a partial bundle of unknown width, or nil if data is none.
func SplitPartialBundle(data []byte) [][]byte {
	for width := 1; width < logstore.TileWidth && len(data) > 0; width++ {
		if entries, err := logstore.SplitBundle(data, width); err == nil {
			return entries
		}
	}
	return nil
}

// ReadReceipt returns the receipt for the entry at index, which is below the head's size.
func (t *Tree) ReadReceipt(ctx context.Context, index int64) (*schema.Receipt, error) {
	entries, err := t.ReadBundle(ctx, index/logstore.TileWidth)
	if IsPruned(err) {
		if entries = t.readLastBundle(ctx, index); entries != nil {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	proof, err := t.ProveInclusion(ctx, index)
	return &schema.Receipt{Index: index, Entry: entries[index%logstore.TileWidth], Proof: proof, Head: *t.Head}, err
}
