// Package memdisk is an in-memory disk.FS that injects faults, for tests and the simulator.
//
// Invariants: the same seed and sequence of calls give the same results. A crash keeps everything
// that was synced and a random part of the rest, in any order.
package memdisk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/lomafreight/septet/internal/base/disk"
)

// ErrPowerLoss is the result of every call between an injected PowerLoss and Crash, and of every
// call on a file that was opened before a Crash.
var ErrPowerLoss = errors.New("disk lost power")

// A Fault is a failure that FailAt injects.
type Fault int

const (
	// PowerLoss fails the operation and all later calls until Crash. A write may take effect.
	PowerLoss Fault = iota + 1
	// NoSpace fails the operation with ENOSPC. A write stores a prefix of its data.
	NoSpace
	// SyncFailure fails the first sync from the operation on with EIO. As on Linux, the file's
	// unsynced writes stay readable, and no later sync makes them durable.
	SyncFailure
)

// A Disk is the root directory of a simulated disk. It implements disk.FS.
type Disk struct {
	directory

	mutex  sync.Mutex
	random *rand.Rand
	// files and durableFiles map slash-separated paths to files, now and after a crash.
	files, durableFiles map[string]*inode
	subdirectories      map[string]bool
	pendingLinks        []link
	bootCount           int
	poweredOff          bool
	operationCount      int
	fault               Fault
	faultOperation      int
	// fullPrefix is the argument of ExhaustSpace, or nil.
	fullPrefix *string
}

// A link is an unsynced creation (no oldPath), removal (no newPath) or rename.
type link struct {
	prefix, oldPath, newPath string
	inode                    *inode
}

func (l link) apply(files map[string]*inode) {
	delete(files, l.oldPath)
	if l.newPath != "" {
		files[l.newPath] = l.inode
	}
}

// New returns an empty disk whose faults are drawn from seed.
func New(seed uint64) *Disk {
	d := &Disk{
		random:         rand.New(rand.NewPCG(seed, 0)), //nolint:gosec // Faults must be reproducible.
		files:          map[string]*inode{},
		durableFiles:   map[string]*inode{},
		subdirectories: map[string]bool{},
	}
	d.directory = directory{disk: d}
	return d
}

// OperationCount returns the number of writes, truncations, syncs, creations, renames and removals
// so far.
func (d *Disk) OperationCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.operationCount
}

// FailAt injects fault once, after skipCount more operations. It replaces a pending fault.
func (d *Disk) FailAt(skipCount int, fault Fault) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fault, d.faultOperation = fault, d.operationCount+skipCount
}

// ExhaustSpace fails each write to a path that starts with prefix with ENOSPC, until freeSpace is called.
func (d *Disk) ExhaustSpace(prefix string) (freeSpace func()) {
	setPrefix := func(prefix *string) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.fullPrefix = prefix
	}
	setPrefix(&prefix)
	return func() { setPrefix(nil) }
}

// beginOperation counts a mutating operation and returns its injected error.
func (d *Disk) beginOperation(isSync bool) error {
	d.operationCount++
	fault := d.fault
	if fault == 0 || d.operationCount <= d.faultOperation || (fault == SyncFailure && !isSync) {
		return nil
	}
	d.fault = 0
	switch fault {
	case NoSpace:
		return syscall.ENOSPC
	case SyncFailure:
		return syscall.EIO
	default:
		d.poweredOff = true
		return ErrPowerLoss
	}
}

// Crash cuts the power and restores it. Each unsynced write is kept, lost or torn, and each
// unsynced creation, rename or removal is kept or lost. Open files and a pending fault are dropped.
func (d *Disk) Crash() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, pending := range d.pendingLinks {
		if d.random.IntN(2) == 0 {
			pending.apply(d.durableFiles)
		}
	}
	d.files = maps.Clone(d.durableFiles)
	for _, path := range slices.Sorted(maps.Keys(d.files)) {
		d.files[path] = d.files[path].recoverFromCrash(d.random)
	}
	d.durableFiles = maps.Clone(d.files)
	d.pendingLinks, d.poweredOff, d.fault = nil, false, 0
	d.bootCount++
}

// Clone returns an independent disk on which the current content is durable, like a backup.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := New(d.random.Uint64())
	for path, node := range d.files {
		clone.files[path] = newInode(slices.Clone(node.content))
	}
	clone.durableFiles = maps.Clone(clone.files)
	clone.subdirectories = maps.Clone(d.subdirectories)
	return clone
}

// ListPaths returns the sorted, slash-separated paths of all files.
func (d *Disk) ListPaths() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.files))
}

// FlipBit durably inverts one bit of the file at path. A negative bitIndex selects a random bit.
func (d *Disk) FlipBit(path string, bitIndex int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.files[path]
	if node == nil {
		return &fs.PathError{Op: "flip bit", Path: path, Err: fs.ErrNotExist}
	}
	bitCount := 8 * len(node.content)
	if bitCount == 0 || bitIndex >= bitCount {
		return fmt.Errorf("bitIndex %d is outside %s, which has %d bits", bitIndex, path, bitCount)
	}
	if bitIndex < 0 {
		bitIndex = d.random.IntN(bitCount)
	}
	for _, content := range [][]byte{node.content, node.durableContent} {
		if bitIndex/8 < len(content) {
			content[bitIndex/8] ^= 1 << (bitIndex % 8)
		}
	}
	return nil
}

// DamageDevice inverts the durable byte at offset in the file at path. Until a crash, only an uncached read shows that.
func (d *Disk) DamageDevice(path string, offset int) error {
	return d.changeInode(path, offset, func(node *inode) { node.durableContent[offset] ^= 0xff })
}

// FailBlock makes each read or partial write of the block that holds offset in the file at path fail with EIO.
func (d *Disk) FailBlock(path string, offset int) error {
	return d.changeInode(path, offset, func(node *inode) { node.badBlocks = append(node.badBlocks, offset-offset%int(disk.BlockLength)) })
}

func (d *Disk) changeInode(path string, offset int, change func(*inode)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.files[path]
	if node == nil || offset >= len(node.durableContent) {
		return fmt.Errorf("%s has no durable byte at offset %d", path, offset)
	}
	change(node)
	return nil
}
