package protocol

import (
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
)

// BackfillStatus is the progress of a replica that does not hold the retained log yet.
type BackfillStatus struct {
	// StoredTiles counts the tiles fetched since the backfill, or the process, started.
	StoredTiles  int64 `json:"stored_tiles"`
	MissingTiles int64 `json:"missing_tiles"`
	// LacksSnapshot is set while the replica needs a snapshot from which its entries replay.
	LacksSnapshot bool `json:"lacks_snapshot"`
}

// Wire implements wire.Message.
func (b *BackfillStatus) Wire(c *wire.Codec) {
	wire.Int64(c, &b.StoredTiles)
	wire.Int64(c, &b.MissingTiles)
	c.Bool(&b.LacksSnapshot)
}

func (b *BackfillStatus) String() string {
	description := fmt.Sprintf("%d of %d tiles", b.StoredTiles, b.StoredTiles+b.MissingTiles)
	if b.LacksSnapshot {
		description += ", and a snapshot is missing"
	}
	return description
}
