package logstore

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

var (
	// ErrMissing reports a tile that the store does not hold yet.
	ErrMissing = errors.New("not stored")
	// ErrCorrupt reports stored bytes that fail verification.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrPruned reports entries that are older than the retention period.
	ErrPruned = errors.New("pruned")
	// ErrOutOfRange reports an index, size or tile that is not in the log.
	ErrOutOfRange = errors.New("out of range")
	// ErrMismatch reports data passed to Install or Fill that fails verification.
	ErrMismatch = errors.New("data does not match the tree")
)

// A TileError names the tile that a call needed and could not read. Err is ErrMissing, ErrCorrupt
// or ErrPruned. NextMissing lists the tile in the first two cases.
type TileError struct {
	Tile tlog.Tile
	Err  error
}

func (e *TileError) Error() string { return fmt.Sprintf("%s: %v", describeTile(e.Tile), e.Err) }
func (e *TileError) Unwrap() error { return e.Err }

func describeTile(tile tlog.Tile) string {
	if tile.L == BundleLevel {
		return fmt.Sprintf("bundle %d (entries %d to %d)", tile.N, tile.N*TileWidth, tile.N*TileWidth+int64(tile.W)-1)
	}
	return fmt.Sprintf("hash tile %d of level %d", tile.N, tile.L)
}

func checkRange(name string, value, minimum, maximum int64) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%w: %s is %d, expected %d to %d", ErrOutOfRange, name, value, minimum, maximum)
	}
	return nil
}
