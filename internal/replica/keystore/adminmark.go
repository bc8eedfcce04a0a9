package keystore

import (
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const adminMarkFileName = "admins"

// An AdminMark holds the latest admins that the replica has seen in force, and a log size at which they were.
type AdminMark struct {
	Admins  schema.Admins
	LogSize int64
}

// Wire implements the stored encoding.
func (m *AdminMark) Wire(c *wire.Codec) {
	c.Version(1)
	m.Admins.Wire(c)
	wire.Int64(c, &m.LogSize)
}

// ReadAdminMark returns the mark in a key directory, or the zero mark if there is none.
func ReadAdminMark(directory disk.FS) (AdminMark, error) {
	return readMark[AdminMark](directory, adminMarkFileName)
}

// WriteAdminMark replaces the mark durably.
func WriteAdminMark(directory disk.FS, mark AdminMark) error {
	return disk.WriteFile(directory, adminMarkFileName, appendChecksum(wire.Marshal(&mark)), 0o600)
}
