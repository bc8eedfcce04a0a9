package keystore

import (
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const retirementMarkFileName = "root-retirement"

// A RetirementMark holds the latest retirement of a root that the replica has seen, and the first log size and seal time at which it did.
type RetirementMark struct {
	Retirement schema.ReportLostRetirement
	LogSize    int64
	SealTime   schema.Timestamp
}

// Wire implements the stored encoding.
func (m *RetirementMark) Wire(c *wire.Codec) {
	c.Version(1)
	m.Retirement.Wire(c)
	wire.Int64(c, &m.LogSize)
	m.SealTime.Wire(c)
}

// ReadRetirementMark returns the mark in a key directory, or the zero mark if there is none.
func ReadRetirementMark(directory disk.FS) (RetirementMark, error) {
	return readMark[RetirementMark](directory, retirementMarkFileName)
}

// WriteRetirementMark replaces the mark durably.
func WriteRetirementMark(directory disk.FS, mark RetirementMark) error {
	return disk.WriteFile(directory, retirementMarkFileName, appendChecksum(wire.Marshal(&mark)), 0o600)
}
