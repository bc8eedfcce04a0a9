package keystore

import (
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const lifetimeMarkFileName = "peak-lifetime"

// A LifetimeMark holds the longest certificate lifetime that the replica has seen in force, and the first log size at which it did.
type LifetimeMark struct {
	Lifetime time.Duration
	LogSize  int64
}

// Wire implements the stored encoding.
func (m *LifetimeMark) Wire(c *wire.Codec) {
	c.Version(1)
	schema.WireDuration(c, &m.Lifetime)
	wire.Int64(c, &m.LogSize)
}

// ReadLifetimeMark returns the mark in a key directory, or the zero mark if there is none.
func ReadLifetimeMark(directory disk.FS) (LifetimeMark, error) {
	return readMark[LifetimeMark](directory, lifetimeMarkFileName)
}

// WriteLifetimeMark replaces the mark durably.
func WriteLifetimeMark(directory disk.FS, mark LifetimeMark) error {
	return disk.WriteFile(directory, lifetimeMarkFileName, appendChecksum(wire.Marshal(&mark)), 0o600)
}
