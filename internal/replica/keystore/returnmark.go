package keystore

import (
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const returnMarkFileName = "returned-sizes"

// A ReturnMark holds the log sizes above StartSize, up to and including that of Tree. The pending recovery with
// RecoveryTime had given them up, and a verified head with Tree covered them before the replica's log did.
type ReturnMark struct {
	RecoveryTime schema.Timestamp
	StartSize    int64
	Tree         schema.Tree
}

// Wire implements the stored encoding.
func (m *ReturnMark) Wire(c *wire.Codec) {
	c.Version(1)
	m.RecoveryTime.Wire(c)
	wire.Int64(c, &m.StartSize)
	m.Tree.Wire(c)
}

// ReadReturnMark returns the mark in a key directory, or the zero mark if there is none.
func ReadReturnMark(directory disk.FS) (ReturnMark, error) {
	return readMark[ReturnMark](directory, returnMarkFileName)
}

// WriteReturnMark replaces the mark durably.
func WriteReturnMark(directory disk.FS, mark ReturnMark) error {
	return disk.WriteFile(directory, returnMarkFileName, appendChecksum(wire.Marshal(&mark)), 0o600)
}
