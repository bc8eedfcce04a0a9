package keystore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// The files of the size marks.
const (
	LogSizeFileName = "log-size"
	WALSizeFileName = "wal-size"
	// PeakLogSizeFileName has the mark of the largest log that the replica has lost. It is never lowered.
	PeakLogSizeFileName = "peak-log-size"
)

// A SizeMark is a size that was durable in the data directory. A directory that holds less has been
// rolled back or damaged, and lacks something that the replica may have signed.
type SizeMark struct {
	// Generation is that of the log's last seal, or of the WAL. Sizes are comparable only within one.
	Generation uint64
	Size       int64
	// PeakSealTime is the latest time of a seal that the log has had, in any data directory. It is 0 for the WAL.
	PeakSealTime schema.Timestamp
	// Root is that of the log's tree. It is zero for the WAL, and in a mark of an earlier release.
	Root tlog.Hash
}

// GetTree returns the tree of a log's mark.
func (m SizeMark) GetTree() schema.Tree { return schema.Tree{Size: m.Size, Root: m.Root} }

// IsAfter reports whether a log's mark is of a later generation than other, or of a larger size in the same one.
func (m SizeMark) IsAfter(other SizeMark) bool {
	return cmp.Or(cmp.Compare(m.Generation, other.Generation), cmp.Compare(m.Size, other.Size)) > 0
}

// Wire implements the stored encoding, which has a fixed length.
func (m *SizeMark) Wire(c *wire.Codec) {
	c.Version(2)
	m.wireSizes(c)
	c.Fixed(m.Root[:])
}

func (m *SizeMark) wireSizes(c *wire.Codec) {
	wire.Uint64(c, &m.Generation)
	wire.Int64(c, &m.Size)
	m.PeakSealTime.Wire(c)
}

// A rootlessMark is the encoding of earlier releases.
type rootlessMark struct{ *SizeMark }

func (m rootlessMark) Wire(c *wire.Codec) {
	c.Version(1)
	m.wireSizes(c)
}

// A SizeFile stores a SizeMark in a key directory. Sync may run concurrently with the other methods.
//
// The file holds the latest mark and then the last synced one, each with a checksum, since a power loss may tear the first.
type SizeFile struct {
	Directory disk.FS
	Name      string
	// SyncsEachAdvance makes Advance durable without a Sync.
	SyncsEachAdvance bool

	// isRootless is set from a Read of the shorter encoding until the next Replace. An overwrite would damage both of its copies.
	isRootless bool
	unsynced   atomic.Pointer[SizeMark]
	failure    atomic.Pointer[error]
}

func (m *SizeMark) encode() []byte { return appendChecksum(wire.Marshal(m)) }

// Read returns the stored mark, or the zero mark if there is none.
func (f *SizeFile) Read() (mark SizeMark, err error) {
	data, err := f.Directory.ReadFile(f.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return mark, nil
	}
	for _, format := range []wire.Message{&mark, rootlessMark{&mark}} {
		for stored := range slices.Chunk(data, len(appendChecksum(wire.Marshal(format)))) {
			if encoded, isIntact := splitChecksum(stored); isIntact && wire.Unmarshal(encoded, format) == nil {
				f.isRootless = format != wire.Message(&mark)
				return mark, nil
			}
		}
	}
	return SizeMark{}, errors.Join(fmt.Errorf("file %q in the key directory is corrupt", f.Name), err)
}

// Replace stores mark atomically and durably.
func (f *SizeFile) Replace(mark SizeMark) error {
	err := disk.WriteFile(f.Directory, f.Name, slices.Repeat(mark.encode(), 2), 0o600)
	f.isRootless = f.isRootless && err != nil
	return err
}

// Advance overwrites the mark, which survives the process at once and a power loss after Sync.
// If that fails it replaces the file, and fails only if the mark is not stored.
func (f *SizeFile) Advance(mark SizeMark) error {
	if f.isRootless {
		return f.Replace(mark)
	}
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
