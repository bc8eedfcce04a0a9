package statesync

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// The backfill fetches the tiles that a snapshot skipped or that were found damaged, from all
// sources at once. Each source makes its own passes over the missing tiles and leaves out those that
// another is fetching, so a tile that any correct source holds is found. A bundle that more than f
// members have pruned is not fetched.
type backfill struct {
	*Config
	// getFirstRequiredIndex returns the index from which pruned entries are needed again.
	getFirstRequiredIndex func() int64
	sources               map[schema.MemberID]*tileSource
	// storedCount counts the tiles since the ledger last held the retained log.
	storedCount int64
	// lastProgress is when a tile was last stored, or the ledger held the retained log.
	lastProgress time.Duration
}

type tileSource struct {
	timer     fetchTimer
	requested []tlog.Tile
	// isFilling is set while a job stores the reply.
	isFilling bool
	// cursor is the tile after which the source's pass continues, or nil at the start of a pass.
	cursor *tlog.Tile
}

func newBackfill(config *Config, getFirstRequiredIndex func() int64) *backfill {
	return &backfill{
		Config: config, getFirstRequiredIndex: getFirstRequiredIndex,
		sources: map[schema.MemberID]*tileSource{}, lastProgress: config.Scheduler.Now(),
	}
}

// requestTiles gives work to every idle source.
func (b *backfill) requestTiles() {
	if b.Ledger.HoldsRetainedLog() {
		b.storedCount, b.lastProgress = 0, b.Scheduler.Now()
	}
	if len(b.Ledger.Log.NextMissing(1)) == 0 && len(b.listRequiredBundles()) == 0 {
		clear(b.sources)
		return
	}
	ids := b.listSourcesWithSize(1)
	for _, id := range ids {
		if b.sources[id] == nil {
			b.sources[id] = new(tileSource)
		}
	}
	// The source that was asked longest ago chooses first, or two that refuse could keep a tile assigned.
	slices.SortStableFunc(ids, func(x, y schema.MemberID) int { return cmp.Compare(b.sources[x].timer.start, b.sources[y].timer.start) })
	for _, id := range ids {
		b.requestFrom(id)
	}
}

func (b *backfill) requestFrom(id schema.MemberID) {
	source, now := b.sources[id], b.Scheduler.Now()
	if source == nil || source.isFilling || source.timer.isOutstanding(now) {
		return
	}
	source.requested = b.selectTiles(source.cursor, math.MaxInt64)
	if len(source.requested) == 0 && source.cursor == nil {
		source.requested = b.selectTiles(nil, fetchHedgeDelay)
	}
	if len(source.requested) == 0 {
		source.cursor = nil
		return
	}
	request := new(peermsg.FetchTiles)
	for _, tile := range source.requested {
		request.Tiles = append(request.Tiles, peermsg.Tile{Level: uint8(tile.L - logstore.BundleLevel), Index: tile.N})
	}
	source.cursor = &source.requested[len(source.requested)-1]
	source.timer.recordRequest(now)
	b.Peers.Send(id, request)
}

// selectTiles returns the next tiles after cursor, without those that are being stored or were
// requested less than maxRequestAge ago.
func (b *backfill) selectTiles(cursor *tlog.Tile, maxRequestAge time.Duration) []tlog.Tile {
	now, isAssigned := b.Scheduler.Now(), map[tlog.Tile]bool{}
	for _, source := range b.sources {
		if source.isFilling || source.timer.isOutstanding(now) && now-source.timer.start < maxRequestAge {
			for _, tile := range source.requested {
				isAssigned[tile] = true
			}
		}
	}
	firstBundle := b.getCommonFirstIndex() / logstore.TileWidth
	tiles := b.Ledger.Log.NextFillable(cursor, len(isAssigned)+peermsg.MaxTilesPerFetch)
	tiles = slices.DeleteFunc(tiles, func(tile tlog.Tile) bool { return tile.L == logstore.BundleLevel && tile.N < firstBundle })
	if len(tiles) == 0 && cursor == nil {
		tiles = b.listRequiredBundles()
	}
	tiles = slices.DeleteFunc(tiles, func(tile tlog.Tile) bool { return isAssigned[tile] })
	return tiles[:min(len(tiles), peermsg.MaxTilesPerFetch)]
}

// listRequiredBundles returns the next pruned bundles that are needed again, last first.
func (b *backfill) listRequiredBundles() (tiles []tlog.Tile) {
	first, required := b.Ledger.Log.FirstIndex()/logstore.TileWidth, b.getFirstRequiredIndex()/logstore.TileWidth
	for number := first - 1; number >= max(required, first-peermsg.MaxTilesPerFetch); number-- {
		tiles = append(tiles, (&peermsg.Tile{Index: number}).ToTlog())
	}
	return tiles
}

// receiveTiles also takes a reply whose request has timed out.
func (b *backfill) receiveTiles(from schema.MemberID, reply *peermsg.Tiles) {
	source := b.sources[from]
	if source == nil || source.isFilling || !source.timer.isRunning {
		return
	}
	source.timer.recordReply(b.Scheduler.Now())
	if len(reply.Tiles) == 0 {
		return // the next poll continues the pass
	}
	source.isFilling = true
	firstRequired := b.getFirstRequiredIndex() / logstore.TileWidth
	var storedCount int
	var err error
	b.Scheduler.Go(sched.Bulk, func() { storedCount, err = storeTiles(b.Ledger.Log, reply.Tiles, firstRequired) }, func() {
		source.isFilling = false
		// A failed write is not lost here: it fails the next Maintain too.
		if errors.Is(err, logstore.ErrMismatch) || errors.Is(err, logstore.ErrOutOfRange) {
			b.Peers.ReportFault(from, err)
		}
		if storedCount == 0 {
			return
		}
		b.storedCount, b.lastProgress = b.storedCount+int64(storedCount), b.Scheduler.Now()
		// The reply may have reached peermsg.MaxFetchBytes before the last tile.
		if index := slices.Index(source.requested, reply.Tiles[len(reply.Tiles)-1].ToTlog()); index >= 0 {
			source.cursor = &source.requested[index]
		}
		b.requestFrom(from)
	})
}

// storeTiles stores the tiles that are missing, and the pruned bundles from firstRequired on.
func storeTiles(log *logstore.Store, tiles []peermsg.Tile, firstRequired int64) (storedCount int, err error) {
	var missing []logstore.TileData
	for _, tile := range tiles {
		if tile.Level > 0 || tile.Index < firstRequired || tile.Index != log.FirstIndex()/logstore.TileWidth-1 {
			missing = append(missing, logstore.TileData{Tile: tile.ToTlog(), Data: tile.Data})
			continue
		}
		if err := log.Unprune(tile.Index, tile.Data); err != nil {
			return storedCount, err
		}
		storedCount++
	}
	filledCount, err := log.FillTiles(missing)
	return storedCount + filledCount, err
}
