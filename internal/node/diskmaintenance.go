package node

import (
	"errors"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/keystore"
	"github.com/lomafreight/septet/internal/ledger"
	"github.com/lomafreight/septet/internal/logstore"
	"github.com/lomafreight/septet/internal/sched"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxUncompressedEntries take about 80 MiB of memory.
	maxUncompressedEntries = 200_000
	// scrubTileCount tiles are verified per maintenance run: 120 million entries in about 4 hours.
	scrubTileCount   = 64
	scrubPassPause   = 10 * time.Second
	maxTilesPerFetch = 64
)

// The diskMaintenance does the background work on the disk: it compresses the log, saves heads,
// finds damage, and fills missing or damaged tiles from peers.
type diskMaintenance struct {
	*Node
	maintaining               bool
	savedHead, savedPublished *schema.Head
	// areHeadsDue forces a rewrite of the heads, which have no checksum.
	areHeadsDue    bool
	compressedSize int64
	nextScrub      time.Duration

	fetch   fetch
	filling bool
	// refusalCount counts the fetches since the last one that stored a tile.
	refusalCount int
}

func (c *diskMaintenance) restore(stored *ledger.Stored) {
	c.savedHead, c.savedPublished = stored.Head, stored.Published
}

func (c *diskMaintenance) maintain() {
	if c.maintaining {
		return
	}
	c.maintaining = true
	// New entries are durable in the log's journal. Their compression can wait for a backlog to drain.
	isIdle := !c.intake.isBusy()
	compress := isIdle || c.executor.tree.Size-c.compressedSize >= maxUncompressedEntries
	if compress {
		c.compressedSize = c.executor.tree.Size
	}
	head, published := c.committer.head, c.publisher.head
	heads := &ledger.Heads{Committed: head, Published: published, Cosigned: c.committer.listNewestCosigned()}
	saveHeads := head != nil && (head != c.savedHead || published != c.savedPublished || c.areHeadsDue)
	c.areHeadsDue = false
	scrub := isIdle && c.scheduler.Now() >= c.nextScrub
	var passCompleted bool
	var err error
	c.scheduler.Go(sched.Urgent, func() {
		if compress {
			err = c.ledger.Log.Maintain()
		}
		if err == nil && saveHeads {
			err = c.ledger.SaveHeads(heads)
		}
		if err == nil && scrub {
			passCompleted, err = c.ledger.Log.Scrub(scrubTileCount)
		}
	}, func() {
		c.maintaining, c.savedHead, c.savedPublished = false, head, published
		if c.succeeded(err) && passCompleted {
			c.nextScrub = c.scheduler.Now() + scrubPassPause
		}
	})
}

// scrubSmallFiles restores from memory the files that start-up reads whole. It runs on the loop, so
// that it overlaps with none of their writes.
func (c *diskMaintenance) scrubSmallFiles() {
	c.areHeadsDue = true
	err := errors.Join(c.ledger.ScrubChain(c.chain), c.evidence.scrub())
	c.succeeded(errors.Join(err, c.ledger.RunScrub("secrets in the key directory", c.keys.Scrub)))
	if !c.consensus.writing {
		scrubViewMark := func() (bool, error) { return keystore.ScrubViewMark(c.config.KeyDirectory, c.consensus.viewMark) }
		c.succeeded(c.ledger.RunScrub("view in the key directory", scrubViewMark))
	}
}

// repair asks the next peer for tiles that a snapshot skipped or that were found damaged, and then
// for the pruned bundles that follow a fetched snapshot.
func (c *diskMaintenance) repair() {
	now := c.scheduler.Now()
	if c.filling || c.fetch.isOutstanding(now) {
		return
	}
	request := new(FetchTiles)
	for _, tile := range c.ledger.Log.NextMissing(maxTilesPerFetch) {
		request.Tiles = append(request.Tiles, Tile{Level: uint8(tile.L - logstore.BundleLevel), Index: tile.N})
	}
	if len(request.Tiles) == 0 {
		first := c.ledger.Log.FirstIndex() / logstore.TileWidth
		for number := first - 1; number >= max(c.snapshots.getFirstRequiredBundle(), first-maxTilesPerFetch); number-- {
			request.Tiles = append(request.Tiles, Tile{Index: number})
		}
	}
	if len(request.Tiles) == 0 {
		c.refusalCount = 0
	} else if source := c.peers.selectSource(c.fetch.source, 1); source != nil {
		c.refusalCount++
		c.fetch.begin(source.ID, now)
		c.peers.send(source.ID, request)
	}
}

// isRefusedByAll reports whether each peer has had its turn since the last tile was stored.
func (c *diskMaintenance) isRefusedByAll() bool { return c.refusalCount > len(c.peers.list) }

func (t *Tile) toTlog() tlog.Tile {
	return tlog.Tile{H: logstore.TileHeight, L: int(t.Level) + logstore.BundleLevel, N: t.Index, W: logstore.TileWidth}
}

func (c *diskMaintenance) serveTiles(to *peer, request *FetchTiles) {
	c.peers.serve(to, func() Message {
		reply, length := new(Tiles), 0
		for _, tile := range request.Tiles {
			data, err := c.ledger.Log.ReadTile(tile.toTlog())
			if err == nil && (length == 0 || length+len(data) <= maxFetchBytes) {
				length += len(data)
				reply.Tiles = append(reply.Tiles, Tile{tile.Level, tile.Index, data})
			}
		}
		return reply
	})
}

func (c *diskMaintenance) receiveTiles(from *peer, reply *Tiles) {
	if !c.fetch.end(from.ID) {
		return
	}
	c.filling = true
	view, log := c.committer.view, c.ledger.Log
	firstRequired, isRefusedByAll := c.snapshots.getFirstRequiredBundle(), c.isRefusedByAll()
	var err error
	var hasStored bool
	c.scheduler.Go(sched.Bulk, func() {
		before := log.Stats()
		for _, tile := range reply.Tiles {
			if tile.Level == 0 && tile.Index >= firstRequired && tile.Index < before.FirstIndex/logstore.TileWidth {
				err = log.Unprune(tile.Index, tile.Data)
			} else {
				err = log.Fill(tile.toTlog(), tile.Data)
			}
			if err != nil {
				break
			}
		}
		after := log.Stats()
		hasStored = after.MissingTileCount < before.MissingTileCount || after.FirstIndex < before.FirstIndex
		if len(reply.Tiles) == 0 && isRefusedByAll {
			err = c.ledger.AbandonExpiredBackfill(view.Seal().Age, view.Parameters().Retention)
		}
	}, func() {
		// A failed write is not lost here: it fails the next Maintain too.
		if c.filling = false; errors.Is(err, logstore.ErrMismatch) {
			c.peers.reportFault(from, err)
		}
		if hasStored {
			c.refusalCount = 0
			c.repair()
		}
	})
}
