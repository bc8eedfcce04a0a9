package keystore

import (
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const memberIDMarkFileName = "peak-member-id"

// A MemberIDMark holds the highest member ID that the replica has seen assigned, and the first log size at which it did.
type MemberIDMark struct {
	LastMemberID schema.MemberID
	LogSize      int64
}

// Wire implements the stored encoding.
func (m *MemberIDMark) Wire(c *wire.Codec) {
	c.Version(1)
	m.LastMemberID.Wire(c)
	wire.Int64(c, &m.LogSize)
}

// ReadMemberIDMark returns the mark in a key directory, or the zero mark if there is none.
func ReadMemberIDMark(directory disk.FS) (MemberIDMark, error) {
	return readMark[MemberIDMark](directory, memberIDMarkFileName)
}

// WriteMemberIDMark replaces the mark durably.
func WriteMemberIDMark(directory disk.FS, mark MemberIDMark) error {
	return disk.WriteFile(directory, memberIDMarkFileName, appendChecksum(wire.Marshal(&mark)), 0o600)
}
