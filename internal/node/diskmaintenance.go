package node

import (
	"errors"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/ledger"
	"github.com/lomafreight/septet/internal/logstore"
	"github.com/lomafreight/septet/internal/sched"
	"github.com/lomafreight/septet/schema"
)

const (
	// A snapshot is due when replay since the last would cost about a second, counting a batch as
	// batchReplayCost entries. A backlog of requests postpones it, up to a factor.
	snapshotReplayCost  = 100_000
	batchReplayCost     = 8
	maxSnapshotDeferral = 8
	// maxUncompressedEntries take about 80 MiB of memory.
	maxUncompressedEntries = 200_000
	// scrubTileCount tiles are verified per maintenance run: 120 million entries in about 4 hours.
	scrubTileCount   = 64
	scrubPassPause   = 10 * time.Second
	maxTilesPerFetch = 64
)

// The diskMaintenance does the background work on the disk: it compresses the log, saves heads and
// snapshots, prunes, finds damage, and fills missing or damaged tiles from peers.
type diskMaintenance struct {
	*Node
	maintaining               bool
	savedHead, savedPublished *schema.Head
	compressedSize            int64
	nextScrub                 time.Duration

	snapshotting, snapshotRequired bool
	snapshotSeal                   schema.Seal
	snapshotSize                   int64

	fetch   fetch
	filling bool
}

func (c *diskMaintenance) restore(stored *ledger.Stored) {
	c.savedHead, c.savedPublished = stored.Head, stored.Published
	c.snapshotSeal, c.snapshotSize = stored.SnapshotSeal, stored.SnapshotSize
}

func (c *diskMaintenance) maintain() {
	c.saveSnapshotIfDue()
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
	saveHeads := head != nil && (head != c.savedHead || published != c.savedPublished)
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

// saveSnapshotIfDue saves a snapshot and then prunes. Each retention period starts with one.
func (c *diskMaintenance) saveSnapshotIfDue() {
	head, view, chain := c.committer.head, c.committer.view, c.chain
	if c.snapshotting || getHeadSize(head) <= c.snapshotSize {
		return
	}
	threshold := int64(snapshotReplayCost)
	if c.intake.isBusy() {
		threshold *= maxSnapshotDeferral
	}
	replayCost := head.Size - c.snapshotSize + batchReplayCost*int64(head.Seal.Slot-c.snapshotSeal.Slot)
	retention := view.Parameters().Retention
	startsPeriod := ledger.GetPeriod(head.Seal.Age, retention) != ledger.GetPeriod(c.snapshotSeal.Age, retention)
	if replayCost < threshold && !startsPeriod && !c.snapshotRequired {
		return
	}
	c.snapshotting, c.snapshotRequired = true, false
	var err error
	c.scheduler.Go(sched.Urgent, func() {
		if err = c.ledger.SaveSnapshot(head, view); err == nil {
			err = c.ledger.Prune(chain, head.Seal.Age, retention)
		}
	}, func() {
		c.snapshotting, c.snapshotSeal, c.snapshotSize = false, head.Seal, head.Size
		c.succeeded(err)
	})
}

// repair asks the next peer for tiles that a snapshot skipped or that were found damaged.
func (c *diskMaintenance) repair() {
	now := c.scheduler.Now()
	if c.filling || c.fetch.isOutstanding(now) {
		return
	}
	request := new(FetchTiles)
	for _, tile := range c.ledger.Log.NextMissing(maxTilesPerFetch) {
		request.Tiles = append(request.Tiles, Tile{Level: uint8(tile.L - logstore.BundleLevel), Index: tile.N})
	}
	if source := c.peers.selectSource(c.fetch.source, 1); source != nil && len(request.Tiles) > 0 {
		c.fetch.begin(source.ID, now)
		c.peers.send(source.ID, request)
	}
}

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
	view := c.committer.view
	var err error
	var filledCount int64
	c.scheduler.Go(sched.Bulk, func() {
		before := c.ledger.Log.Stats().MissingTileCount
		for _, tile := range reply.Tiles {
			if err = c.ledger.Log.Fill(tile.toTlog(), tile.Data); err != nil {
				break
			}
		}
		filledCount = before - c.ledger.Log.Stats().MissingTileCount
		if len(reply.Tiles) == 0 {
			err = c.ledger.AbandonExpiredBackfill(view.Seal().Age, view.Parameters().Retention)
		}
	}, func() {
		// A failed write is not lost here: it fails the next Maintain too.
		if c.filling = false; errors.Is(err, logstore.ErrMismatch) {
			c.peers.reportFault(from, err)
		}
		if filledCount > 0 {
			c.repair()
		}
	})
}
