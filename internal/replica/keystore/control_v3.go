package keystore

import (
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// Programs of state version 3 kept parts of the control record in these files, each with the log size of its change.
const (
	adminsFileName     = "admins"
	lifetimeFileName   = "peak-lifetime"
	memberIDFileName   = "peak-member-id"
	retirementFileName = "root-retirement"
)

// A LegacyValue was first in force at LogSize. Both are zero if its file is absent.
type LegacyValue[T any] struct {
	Value   T
	LogSize int64
}

// LegacyControl holds the content of those files.
type LegacyControl struct {
	Admins       LegacyValue[schema.Admins]
	Lifetime     LegacyValue[time.Duration]
	LastMemberID LegacyValue[schema.MemberID]
	Retirement   LegacyValue[schema.ReportLostRetirement]
}

// GetLogSize returns the size from which a log has all of the values.
func (l *LegacyControl) GetLogSize() int64 {
	return max(l.Admins.LogSize, l.Lifetime.LogSize, l.LastMemberID.LogSize, l.Retirement.LogSize)
}

// A wireFunc is a wire.Message.
type wireFunc func(*wire.Codec)

func (f wireFunc) Wire(c *wire.Codec) { f(c) }

func (v *LegacyValue[T]) read(directory disk.FS, name string, codeValue func(*wire.Codec, *T)) error {
	err := decodeFile(directory, name, wireFunc(func(c *wire.Codec) {
		c.Version(1)
		codeValue(c, &v.Value)
		wire.Int64(c, &v.LogSize)
		if name == retirementFileName {
			new(schema.Timestamp).Wire(c)
		}
	}))
	if err != nil {
		*v = LegacyValue[T]{}
	}
	return err
}

// ReadLegacyControl returns the values of the intact files, also with an error.
func (s *Store) ReadLegacyControl() (legacy LegacyControl, err error) {
	err = errors.Join(
		legacy.Admins.read(s.directory, adminsFileName, func(c *wire.Codec, admins *schema.Admins) { admins.Wire(c) }),
		legacy.Lifetime.read(s.directory, lifetimeFileName, schema.WireDuration),
		legacy.LastMemberID.read(s.directory, memberIDFileName, wire.Uint16),
		legacy.Retirement.read(s.directory, retirementFileName, func(c *wire.Codec, retirement *schema.ReportLostRetirement) { retirement.Wire(c) }),
	)
	return legacy, err
}

// RemoveLegacyFiles removes those files, and two others that only the earlier form of recovery has read. Call it once the Record covers them.
func (s *Store) RemoveLegacyFiles() (err error) {
	for _, name := range []string{adminsFileName, lifetimeFileName, memberIDFileName, retirementFileName, "returned-sizes", "view"} {
		if disk.Exists(s.directory, name) {
			err = errors.Join(err, disk.RemoveIfExists(s.directory, name))
		}
	}
	return err
}
