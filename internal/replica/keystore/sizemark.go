package keystore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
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
	// PeakSealTime is the latest time of a seal that the log has had, in any data directory. It is 0 in the other marks.
	PeakSealTime schema.Timestamp
}

// Wire implements the stored encoding, which has a fixed length.
func (m *SizeMark) Wire(c *wire.Codec) {
	c.Version(1)
	wire.Uint64(c, &m.Generation)
	wire.Int64(c, &m.Size)
	m.PeakSealTime.Wire(c)
}

// A SizeFile stores a SizeMark in a key directory. Sync may run concurrently with the other methods.
//
// The file holds the latest mark and then the last synced one, each with a checksum, since a power loss may tear the first.
type SizeFile struct {
	Directory disk.FS
	Name      string
	// SyncsEachAdvance makes Advance durable without a Sync.
	SyncsEachAdvance bool

	unsynced atomic.Pointer[SizeMark]
	failure  atomic.Pointer[error]
}

func (m *SizeMark) encode() []byte { return appendChecksum(wire.Marshal(m)) }

// Read returns the stored mark, or the zero mark if there is none.
func (f *SizeFile) Read() (mark SizeMark, err error) {
	data, err := f.Directory.ReadFile(f.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return mark, nil
	}
	for stored := range slices.Chunk(data, len(mark.encode())) {
		if encoded, isIntact := splitChecksum(stored); isIntact && wire.Unmarshal(encoded, &mark) == nil {
			return mark, nil
		}
	}
	return SizeMark{}, errors.Join(fmt.Errorf("file %q in the key directory is corrupt", f.Name), err)
}

// Replace stores mark atomically and durably.
func (f *SizeFile) Replace(mark SizeMark) error {
	return disk.WriteFile(f.Directory, f.Name, slices.Repeat(mark.encode(), 2), 0o600)
}

// Advance overwrites the mark, which survives the process at once and a power loss after Sync.
// If that fails it replaces the file, and fails only if the mark is not stored.
func (f *SizeFile) Advance(mark SizeMark) error {
	if err := f.overwrite(mark.encode(), 0, f.SyncsEachAdvance); err != nil {
		f.failure.Store(&err)
		if replaceErr := f.Replace(mark); replaceErr != nil {
			return fmt.Errorf("store %q in the key directory: %w; %w", f.Name, err, replaceErr)
		}
	}
	f.unsynced.Store(&mark)
	return nil
}

// Sync makes the last Advance durable. It fails if an overwrite has failed since the previous call.
func (f *SizeFile) Sync() (err error) {
	if mark := f.unsynced.Swap(nil); mark != nil {
		encoded := mark.encode()
		err = f.overwrite(encoded, int64(len(encoded)), true)
	}
	if failure := f.failure.Swap(nil); failure != nil {
		return *failure
	}
	return err
}

func (f *SizeFile) overwrite(data []byte, offset int64, mustSync bool) error {
	file, err := disk.OpenOrCreate(f.Directory, f.Name, 0o600)
	if err != nil {
		return err
	}
	err = disk.OverwriteDamaged(file, data, offset)
	if err == nil && mustSync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
