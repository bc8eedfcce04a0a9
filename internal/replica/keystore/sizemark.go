package keystore

import (
	"errors"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
)

// The files of the size marks.
const (
	LogSizeFileName = "log-size"
	WALSizeFileName = "wal-size"
)

// A SizeMark is a size that was durable in the data directory. A directory that holds less has been
// rolled back or damaged, and lacks something that the replica may have signed.
type SizeMark struct {
	// Generation is that of the WAL, whose sizes are comparable only between two rewrites. It is 0 for the log.
	Generation uint64
	Size       int64
}

// Wire implements the stored encoding, which has a fixed length.
func (m *SizeMark) Wire(c *wire.Codec) {
	c.Version(1)
	wire.Uint64(c, &m.Generation)
	wire.Int64(c, &m.Size)
}

// A SizeFile stores one SizeMark in a key directory. Sync may run concurrently with the other methods.
type SizeFile struct {
	Directory disk.FS
	Name      string

	isUnsynced atomic.Bool
	failure    atomic.Pointer[error]
}

// Read returns the stored mark, or the zero mark if there is none.
func (f *SizeFile) Read() (SizeMark, error) { return readMark[SizeMark](f.Directory, f.Name) }

// Replace stores mark atomically and durably.
func (f *SizeFile) Replace(mark SizeMark) error {
	return disk.WriteFile(f.Directory, f.Name, appendChecksum(wire.Marshal(&mark)), 0o600)
}

// Advance overwrites the mark without a sync, so it survives the process at once and a power loss after Sync.
// Sync reports a failure, which need not stop the replica, since the earlier mark is still true.
func (f *SizeFile) Advance(mark SizeMark) {
	file, err := disk.OpenOrCreate(f.Directory, f.Name, 0o600)
	if err == nil {
		_, err = file.WriteAt(appendChecksum(wire.Marshal(&mark)), 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		f.failure.Store(&err)
	}
	f.isUnsynced.Store(true)
}

// Sync makes the last Advance durable. It fails if one has failed since the previous call.
func (f *SizeFile) Sync() error {
	if failure := f.failure.Swap(nil); failure != nil {
		return *failure
	}
	if !f.isUnsynced.Swap(false) {
		return nil
	}
	file, err := disk.OpenOrCreate(f.Directory, f.Name, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
