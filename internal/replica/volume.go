package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/node"
)

const (
	// stagingName is the subdirectory of a volume that receives the copy of a voter's data.
	stagingName = "incoming.tmp"
	// replacedPrefix begins the name of the subdirectory that keeps what the volume held before.
	replacedPrefix = "replaced-"
	// copyRetryDelay follows a failed copy, which may have filled the volume.
	copyRetryDelay = time.Minute
)

var errVolumeMounted = errors.New("a volume with a replica's data has been mounted at data_directory")

// A dataDirectory is the directory that a replica has open, even if a volume is mounted over its path.
//
// Invariant: a voter leaves it only for a complete copy, so any number of volumes may be mounted at once.
type dataDirectory struct {
	path, keys disk.Directory
	logger     *slog.Logger
	pinned     disk.PinnedDirectory
	lock       io.Closer

	// fault, unless nil, says why a new process would not find pinned.
	fault atomic.Pointer[error]
	// staged is the copy on the volume and volumeLock the lock of that volume. Both are nil until a copy begins.
	staged     *disk.TreeCopy
	volumeLock io.Closer
	nextCopy   time.Time
}

// open pins and locks the directory that the path names now.
func (d *dataDirectory) open() (err error) {
	if _, err := disk.MakeDirectory(string(d.path)); err != nil {
		return err
	}
	d.pinned, err = d.path.Pin()
	if err != nil {
		return err
	}
	d.lock, err = d.pinned.Lock()
	if err != nil {
		return errors.Join(err, d.pinned.Close())
	}
	d.fault.Store(nil)
	_ = os.RemoveAll(d.getStagingPath()) // a crash may have left it, and it only takes space
	return nil
}

func (d *dataDirectory) close() {
	d.discardCopy()
	if d.lock != nil {
		_ = errors.Join(d.lock.Close(), d.pinned.Close()) // neither has unwritten data
		d.lock = nil
	}
}

func (d *dataDirectory) getStagingPath() string { return filepath.Join(string(d.path), stagingName) }

// getFault is safe for concurrent use.
func (d *dataDirectory) getFault() error {
	if fault := d.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

func (d *dataDirectory) setFault(cause error) {
	fault := fmt.Errorf("data_directory no longer names the directory in use: %w", cause)
	d.fault.Store(&fault)
}

// watchForVolume stops the process with errVolumeMounted once it can switch to the directory at the path.
func (p *process) watchForVolume(data *dataDirectory) {
	for !data.prepareSwitch() {
		select {
		case <-p.ctx.Done():
			return
		case <-time.After(env.MaintenanceInterval):
		}
	}
	p.stop(errVolumeMounted)
}

// prepareSwitch reports whether the path names another data directory to which the replica may switch.
// For a voter it first brings the copy on that volume up to date.
func (d *dataDirectory) prepareSwitch() bool {
	switch {
	case !d.pinned.IsReplaced():
		d.fault.Store(nil)
		return false
	case time.Now().Before(d.nextCopy):
		return false
	case !node.HasWAL(d.path):
		d.setFault(errors.New("it holds no replica's data"))
		return false
	case !node.HoldsVotes(d.keys, d.pinned):
		d.discardCopy()
		return true
	}
	d.setFault(errors.New("the data is being copied to the new volume"))
	return d.checkCopy(d.updateCopy())
}

func (d *dataDirectory) updateCopy() (err error) {
	if d.staged == nil {
		if err := node.CheckSameReplica(d.pinned, d.path); err != nil {
			return err
		}
		d.volumeLock, err = d.path.Lock()
		if err != nil {
			return err
		}
		d.staged = &disk.TreeCopy{Source: d.pinned, Names: node.ListDataNames(), Target: disk.Directory(d.getStagingPath())}
	}
	return d.staged.Update()
}

// checkCopy reports whether err is nil. Otherwise the replica stays on the pinned directory.
func (d *dataDirectory) checkCopy(err error) bool {
	if err != nil {
		d.logger.Error("cannot move the data to the volume at data_directory", "error", err, "retry_delay", copyRetryDelay)
		d.setFault(fmt.Errorf("move the data: %w", err))
		d.nextCopy = time.Now().Add(copyRetryDelay)
		d.discardCopy()
	}
	return err == nil
}

func (d *dataDirectory) discardCopy() {
	if d.staged != nil {
		_ = errors.Join(os.RemoveAll(d.getStagingPath()), d.volumeLock.Close()) // open removes it otherwise
		d.staged, d.volumeLock = nil, nil
	}
}

// switchToVolume opens the directory at the path if prepareSwitch allows that. The node must be closed.
func (d *dataDirectory) switchToVolume() error {
	if !d.prepareSwitch() || d.staged != nil && !d.checkCopy(d.installCopy()) {
		return nil
	}
	d.close()
	return d.open()
}

// installCopy keeps the volume's data aside, since it may hold entries that no member has, and puts the copy in
// its place. The volume has no WAL in between, so after a crash the replica is a learner.
func (d *dataDirectory) installCopy() error {
	replacedPath, err := os.MkdirTemp(string(d.path), replacedPrefix)
	if err != nil {
		return err
	}
	names := node.ListDataNames()
	if err := moveEntries(d.path, disk.Directory(replacedPath), names); err != nil {
		return err
	}
	slices.Reverse(names)
	if err := moveEntries(d.staged.Target, d.path, names); err != nil {
		return err
	}
	d.logger.Warn("moved the data to the volume; delete its earlier content once it is not needed", "earlier_content", replacedPath)
	return nil
}

// moveEntries makes each move durable before the next, and skips absent names.
func moveEntries(source, target disk.Directory, names []string) error {
	for _, name := range names {
		err := os.Rename(filepath.Join(string(source), name), filepath.Join(string(target), name))
		if err == nil {
			err = errors.Join(target.Sync(), source.Sync())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
