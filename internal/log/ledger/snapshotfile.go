package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A snapshotName is a snapshot file's log size and log age. Names sort by size. The file holds
// what WriteSnapshot writes, then its SHA-256.
type snapshotName struct {
	size int64
	age  time.Duration
}

const (
	snapshotNameFormat = "%019d-%d"
	// pendingName is that of every snapshot until it is complete, so that crashes leave at most one partial file.
	pendingName = "pending"
)

func (n snapshotName) String() string {
	return fmt.Sprintf(snapshotNameFormat, n.size, n.age.Milliseconds())
}

// listSnapshots returns the stored snapshots, oldest first.
func (l *Ledger) listSnapshots() (names []snapshotName, err error) {
	files, err := l.snapshots.List()
	for _, file := range files {
		var size, milliseconds int64
		if _, err := fmt.Sscanf(file, snapshotNameFormat, &size, &milliseconds); err == nil {
			names = append(names, snapshotName{size, time.Duration(milliseconds) * time.Millisecond})
		}
	}
	return names, err
}

// classifySnapshots partitions the stored snapshots, oldest first. An obsolete one is followed by
// pruned entries. An intact one is not known to be damaged.
func (l *Ledger) classifySnapshots() (intact, damaged, obsolete []snapshotName, err error) {
	names, err := l.listSnapshots()
	for _, name := range names {
		if _, isDamaged := l.damagedSnapshots.Load(name); name.size < l.Log.FirstIndex() {
			obsolete = append(obsolete, name)
		} else if isDamaged {
			damaged = append(damaged, name)
		} else {
			intact = append(intact, name)
		}
	}
	return intact, damaged, obsolete, err
}

func (l *Ledger) removeSnapshots(names []snapshotName) error {
	for _, name := range names {
		if err := disk.RemoveIfExists(l.snapshots, name.String()); err != nil {
			return err
		}
		l.damagedSnapshots.Delete(name)
	}
	return nil
}

// SaveSnapshot durably adds a snapshot of view, the state at head.
func (l *Ledger) SaveSnapshot(head *schema.Head, view *state.View) error {
	err := disk.WriteStream(l.snapshots, pendingName, 0o600, func(output io.Writer) error {
		checksum := sha256.New()
		if err := WriteSnapshot(io.MultiWriter(output, checksum, pausingWriter(l.SnapshotThrottle.StartJob())), head, view); err != nil {
			return err
		}
		_, err := output.Write(checksum.Sum(nil))
		return err
	})
	name := snapshotName{head.Size, head.Seal.Age}
	if err == nil {
		err = l.snapshots.Rename(pendingName, name.String())
	}
	if err != nil {
		return fmt.Errorf("save snapshot: %w", err)
	}
	l.damagedSnapshots.Delete(name)
	return l.snapshots.Sync()
}

// A pausingWriter is called for each write, and discards its data.
type pausingWriter func()

func (pause pausingWriter) Write(data []byte) (int, error) {
	pause()
	return len(data), nil
}

// A SnapshotFile is a stored snapshot whose checksum has been verified.
type SnapshotFile struct {
	*io.SectionReader
	io.Closer
}

// OpenReplayStart opens the oldest intact snapshot after which no entry is pruned.
func (l *Ledger) OpenReplayStart() (*SnapshotFile, error) {
	return l.openOldestSnapshot(AgeRange{Max: math.MaxInt64})
}

func (l *Ledger) openOldestSnapshot(ages AgeRange) (*SnapshotFile, error) {
	names, _, _, err := l.classifySnapshots()
	for _, name := range names {
		if ages.Contains(name.age) {
			if file, err := l.openSnapshot(name); err == nil {
				return file, nil
			}
		}
	}
	return nil, errors.Join(fs.ErrNotExist, err)
}

// FindSnapshot returns the head of the oldest intact snapshot in ages after which no entry is pruned.
func (l *Ledger) FindSnapshot(ages AgeRange) (*schema.Head, error) {
	file, err := l.openOldestSnapshot(ages)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadSnapshotHead(file)
}

// ReadSnapshotChunk returns the chunk that is skipCount chunks after cursor in the stored snapshot
// of size. After the last chunk it returns nil.
func (l *Ledger) ReadSnapshotChunk(size int64, cursor state.SnapshotCursor, skipCount int) ([]byte, error) {
	names, _, _, err := l.classifySnapshots()
	index := slices.IndexFunc(names, func(name snapshotName) bool { return name.size == size })
	if index < 0 {
		return nil, errors.Join(fs.ErrNotExist, err)
	}
	file, err := l.snapshots.Open(names[index].String())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	length, err := file.Size()
	if err != nil {
		return nil, err
	}
	return readChunk(io.NewSectionReader(file, 0, max(0, length-sha256.Size)), cursor, skipCount)
}

var errChecksum = errors.New("checksum does not match")

// openSnapshot verifies the file's checksum.
func (l *Ledger) openSnapshot(name snapshotName) (*SnapshotFile, error) {
	file, err := l.snapshots.Open(name.String())
	if err != nil {
		return nil, err
	}
	content, err := l.checkSnapshotFile(name, file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &SnapshotFile{content, file}, nil
}

// checkSnapshotFile is verifyChecksum, and records whether the file is damaged.
func (l *Ledger) checkSnapshotFile(name snapshotName, file disk.Reader) (*io.SectionReader, error) {
	content, err := verifyChecksum(file)
	if err == nil {
		l.damagedSnapshots.Delete(name)
	} else if errors.Is(err, errChecksum) || errors.Is(err, syscall.EIO) {
		_, isKnown := l.damagedSnapshots.Swap(name, nil)
		if !isKnown {
			l.ReportDamage(snapshotsName+"/"+name.String(), err)
		}
	}
	return content, err
}

// verifyChecksum returns the content of a file that ends with the SHA-256 of that content.
func verifyChecksum(file disk.Reader) (*io.SectionReader, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	length := max(0, size-sha256.Size)
	checksum := sha256.New()
	if _, err := io.Copy(checksum, io.NewSectionReader(file, 0, length)); err != nil {
		return nil, err
	}
	stored, err := io.ReadAll(io.NewSectionReader(file, length, sha256.Size))
	if err == nil && !bytes.Equal(checksum.Sum(nil), stored) {
		err = errChecksum
	}
	return io.NewSectionReader(file, 0, length), err
}

// readSnapshot verifies a stored snapshot against its name, the chain and the log, in one pass. The
// head proves the content, so the checksum serves only to tell damage from other failures.
func (l *Ledger) readSnapshot(name snapshotName, genesis *schema.Genesis, waitForChain func() *verify.Chain) (*schema.Head, *state.Machine, error) {
	file, err := l.snapshots.Open(name.String())
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	head, machine, err := restoreSnapshot(io.NewSectionReader(file, 0, math.MaxInt64), genesis, func(*schema.Head) error { return nil })
	if err == nil {
		err = waitForChain().VerifyHead(head)
	}
	if err != nil {
		_, checksumErr := l.checkSnapshotFile(name, file)
		return nil, nil, cmp.Or(checksumErr, err)
	}
	return head, machine, l.checkSnapshotHead(name, head)
}

// verifySnapshot is readSnapshot without the state. The checksum shows that the file holds what
// SaveSnapshot wrote, which was the state of its head.
func (l *Ledger) verifySnapshot(name snapshotName, chain *verify.Chain) (*schema.Head, error) {
	file, err := l.openSnapshot(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	head, _, err := startRestore(file, chain.Genesis(), chain.VerifyHead)
	if err != nil {
		return nil, err
	}
	return head, l.checkSnapshotHead(name, head)
}

// readSnapshotParameters restores only the first chunk.
func (l *Ledger) readSnapshotParameters(name snapshotName, chain *verify.Chain) (*schema.Parameters, error) {
	file, err := l.openSnapshot(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_, restorer, err := startRestore(file, chain.Genesis(), chain.VerifyHead)
	if err == nil {
		err = restoreChunk(file, restorer)
	}
	if err != nil {
		return nil, err
	}
	parameters, found := restorer.FindParameters()
	if !found {
		return nil, errors.New("the first chunk of the snapshot has no parameters")
	}
	return &parameters, nil
}

func (l *Ledger) checkSnapshotHead(name snapshotName, head *schema.Head) error {
	if name != (snapshotName{head.Size, head.Seal.Age}) {
		return fmt.Errorf("snapshot has size %d and age %v, unlike its name", head.Size, head.Seal.Age)
	}
	// A hash tile that awaits repair says nothing against a quorum-signed head.
	if tree, err := l.Log.TreeAt(head.Size); head.Size > l.Log.Size() || err == nil && fromTlog(tree) != head.Tree {
		return fmt.Errorf("the log of %d entries does not contain the snapshot's tree of size %d", l.Log.Size(), head.Size)
	}
	return nil
}

// loadNewestSnapshot restores the newest snapshot that verifies.
func (l *Ledger) loadNewestSnapshot(genesis *schema.Genesis, waitForChain func() *verify.Chain) (*schema.Head, error) {
	names, err := l.listSnapshots()
	for _, name := range slices.Backward(names) {
		head, machine, readErr := l.readSnapshot(name, genesis, waitForChain)
		if readErr != nil {
			err = errors.Join(err, fmt.Errorf("%v: %w", name, readErr))
			continue
		}
		l.machine = machine
		return head, err
	}
	return nil, err
}
