package audittest

import (
	"math"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// A paddedLog is the entries in head, followed by copies of the last one.
type paddedLog struct {
	head [][]byte
	// paddingHashes has the hash of a subtree of copies, by height.
	paddingHashes map[int]tlog.Hash
}

func (p *paddedLog) getEntry(index int64) []byte {
	return p.head[min(index, int64(len(p.head))-1)]
}

func (p *paddedLog) computeHash(height int, number int64) tlog.Hash {
	if height == 0 {
		return tlog.RecordHash(p.getEntry(number))
	}
	isPadding := number<<height >= int64(len(p.head))
	if hash, found := p.paddingHashes[height]; found && isPadding {
		return hash
	}
	hash := tlog.NodeHash(p.computeHash(height-1, 2*number), p.computeHash(height-1, 2*number+1))
	if isPadding {
		p.paddingHashes[height] = hash
	}
	return hash
}

func (p *paddedLog) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, p.computeHash(tlog.SplitStoredHashIndex(index)))
	}
	return hashes, nil
}

func (p *paddedLog) readTile(tile tlog.Tile) ([]byte, error) {
	if tile.L != logstore.BundleLevel {
		return tlog.ReadTileData(tile, p)
	}
	var entries [][]byte
	for offset := range int64(tile.W) {
		entries = append(entries, p.getEntry(tile.N*logstore.TileWidth+offset))
	}
	return logstore.EncodeBundle(entries), nil
}

// SkipEntries advances the published log to size with entries that do not replay, and serves a snapshot after them. It stores only
// the hash tiles on the paths of the earlier entries and of the last, and prunes the bodies.
func (l *Log) SkipEntries(size int64) {
	oldSize := l.Store.Size()
	padded := &paddedLog{head: testutil.Must(l.Store.ReadEntries(0, oldSize, math.MaxInt)), paddingHashes: map[int]tlog.Hash{}}
	tree := tlog.Tree{N: size, Hash: testutil.Must(tlog.TreeHash(size, padded))}
	testutil.Must(0, l.Store.Install(tree, testutil.Must(logstore.BuildEdge(size, padded.readTile))))
	for level := 5; level >= 0; level-- {
		shift := logstore.TileHeight * (level + 1)
		if tile := (tlog.Tile{H: logstore.TileHeight, L: level, N: (oldSize - 1) >> shift, W: logstore.TileWidth}); (tile.N+1)<<shift < size {
			testutil.Must(0, l.Store.Fill(tile, testutil.Must(padded.readTile(tile))))
		}
	}
	image := testutil.Must(l.Machine.View().BuildImage())
	image.LogSize = size
	l.Machine = testutil.Must(image.Restore(l.chain.Genesis()))
	l.Execute()
	l.Publish()
	l.SaveSnapshot()
	testutil.Must(0, l.Store.Prune(l.Store.Size()))
}
