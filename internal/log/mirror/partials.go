package mirror

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"os"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/log/tiles"
)

// repairPartialTiles verifies every stored partial tile that the head covers, since a client may hold any
// earlier checkpoint. It runs after the head's own tiles are repaired.
func (m *mirror) repairPartialTiles(ctx context.Context) error {
	return fs.WalkDir(os.DirFS(m.Directory), "tile", func(path string, _ fs.DirEntry, err error) error {
		if tile, parseErr := tiles.ParsePath(path); err == nil && parseErr == nil && tile.W < logstore.TileWidth && logstore.ContainsTile(m.tree.Head.Size, tile) {
			err = m.repairPartialTile(ctx, tile)
		}
		return cmp.Or(err, ctx.Err())
	})
}

// repairPartialTile takes a bundle's entries from the mirror's wider copy, because the sources may have pruned them.
func (m *mirror) repairPartialTile(ctx context.Context, tile tlog.Tile) error {
	path, hashTile := tiles.FormatPath(tile), tile
	hashTile.L = max(tile.L, 0)
	hashes, err := m.tree.ReadTile(ctx, hashTile)
	if err != nil {
		return err
	}
	if tile == hashTile {
		return m.writeFile(path, hashes)
	}
	widestPath := tiles.FormatPath(logclient.GetTile(tile.L, tile.N, m.tree.Head.Size))
	for _, candidatePath := range []string{path, widestPath, widestPath + logclient.LastBundleSuffix} {
		data := m.readFile(candidatePath)
		entries, err := logstore.SplitBundle(data, logstore.TileWidth)
		if err != nil {
			entries = logclient.SplitPartialBundle(data)
		}
		if len(entries) >= tile.W && bytes.Equal(logclient.HashEntries(entries[:tile.W]), hashes) {
			return m.writeFile(path, logstore.EncodeBundle(entries[:tile.W]))
		}
	}
	_, err = m.quarantineFile(path) // the lack of a wider copy is already reported
	return err
}
