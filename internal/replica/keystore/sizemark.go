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

// A SizeFile stores a SizeMark in a key directory. TakeFailure may run concurrently with the other methods.
//
// The file holds two marks, each with a checksum, of which the later applies. A power loss may tear the one that is being overwritten.
type SizeFile struct {
	Directory disk.FS
	Name      string

	// latest is the mark of the last Advance, or nil before the first and after a Replace.
	latest *SizeMark
	// nextCopyIndex selects the copy that is not needed, as of the last Read or Advance.
	nextCopyIndex int
	// isRootless is set from a Read of the shorter encoding until the next Replace. An overwrite would damage both of its copies.
	isRootless bool
	failure    atomic.Pointer[error]
}

func (m *SizeMark) encode() []byte { return appendChecksum(wire.Marshal(m)) }

// Read returns the stored mark, or the zero mark if there is none.
func (f *SizeFile) Read() (mark SizeMark, err error) {
	data, err := f.Directory.ReadFile(f.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return mark, nil
	}
	var decoded SizeMark
	for _, format := range []wire.Message{&decoded, rootlessMark{&decoded}} {
		isFound := false
		for index, stored := range slices.Collect(slices.Chunk(data, len(appendChecksum(wire.Marshal(format))))) {
			encoded, isIntact := splitChecksum(stored)
			if isIntact && wire.Unmarshal(encoded, format) == nil && (!isFound || decoded.IsAfter(mark)) {
				mark, isFound, f.nextCopyIndex = decoded, true, (index+1)%2
			}
		}
		if isFound {
			f.isRootless = format != wire.Message(&decoded)
			return mark, nil
		}
	}
	return SizeMark{}, errors.Join(fmt.Errorf("file %q in the key directory is corrupt", f.Name), err)
}

// Replace stores mark atomically and durably.
func (f *SizeFile) Replace(mark SizeMark) error {
	err := disk.WriteFile(f.Directory, f.Name, slices.Repeat(mark.encode(), 2), 0o600)
	f.isRootless, f.latest = f.isRootless && err != nil, nil
	return err
}

// Advance stores mark durably. It overwrites the file, which needs no free space. If that fails it replaces the file, and
// fails only if the mark is not stored.
func (f *SizeFile) Advance(mark SizeMark) error {
	if f.isRootless {
		return f.Replace(mark)
	}
	err := f.overwriteCopies(mark)
	if err == nil {
		f.latest = &mark
		return nil
	}
	f.failure.Store(&err)
	if replaceErr := f.Replace(mark); replaceErr != nil {
		return fmt.Errorf("store %q in the key directory: %w; %w", f.Name, err, replaceErr)
	}
	return nil
}

// overwriteCopies writes one copy if mark follows the other, and otherwise both.
func (f *SizeFile) overwriteCopies(mark SizeMark) error {
	if f.latest == nil || !mark.IsAfter(*f.latest) {
		if err := f.overwriteNextCopy(mark.encode()); err != nil {
			return err
		}
	}
	return f.overwriteNextCopy(mark.encode())
}

// TakeFailure returns the error of an overwrite that has failed since the previous call, or nil.
func (f *SizeFile) TakeFailure() error {
	if failure := f.failure.Swap(nil); failure != nil {
		return *failure
	}
	return nil
}

func (f *SizeFile) overwriteNextCopy(data []byte) error {
	offset := int64(f.nextCopyIndex * len(data))
	f.nextCopyIndex = 1 - f.nextCopyIndex
	file, err := disk.OpenOrCreate(f.Directory, f.Name, 0o600)
	if err != nil {
		return err
	}
	err = disk.OverwriteDamaged(file, data, offset)
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
