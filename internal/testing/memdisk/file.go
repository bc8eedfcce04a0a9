package memdisk

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"

	"github.com/lomafreight/septet/internal/base/disk"
)

const sectorSize = 512

type inode struct {
	content, durableContent []byte
	pendingWrites           []write
	// badBlocks holds the offsets of the blocks that cannot be read until they are overwritten whole.
	badBlocks []int
}

func (n *inode) isUnreadable(offset, length int) bool {
	return slices.ContainsFunc(n.badBlocks, func(block int) bool { return block < offset+length && offset < block+int(disk.BlockLength) })
}

// readDevice fills buffer, which content has room for, as a sync would leave the device.
func (n *inode) readDevice(buffer []byte, offset int) {
	content := n.durableContent
	if len(n.pendingWrites) > 0 {
		content = slices.Clone(content)
	}
	for _, w := range n.pendingWrites {
		content = w.apply(content)
	}
	clear(buffer)
	copy(buffer, content[min(offset, len(content)):])
}

func newInode(content []byte) *inode {
	return &inode{content: content, durableContent: slices.Clone(content)}
}

// A write stores data at offset, or truncates the file to offset.
type write struct {
	offset     int
	data       []byte
	isTruncate bool
}

func (w write) apply(content []byte) []byte {
	if end := w.offset + len(w.data); end > len(content) {
		content = append(content, make([]byte, end-len(content))...)
	}
	if w.isTruncate {
		return content[:w.offset]
	}
	copy(content[w.offset:], w.data)
	return content
}

func (n *inode) write(w write) {
	n.content = w.apply(n.content)
	n.pendingWrites = append(n.pendingWrites, w)
}

// recoverFromCrash returns the file as a crash leaves it.
func (n *inode) recoverFromCrash(random *rand.Rand) *inode {
	content := slices.Clone(n.durableContent)
	for _, w := range n.pendingWrites {
		switch random.IntN(4) {
		case 0: // Lost.
		case 1: // Kept.
			content = w.apply(content)
		case 2: // A prefix is kept.
			w.data = w.data[:random.IntN(len(w.data)+1)]
			content = w.apply(content)
		default: // Some sectors are kept.
			for len(w.data) > 0 {
				length := min(len(w.data), sectorSize-w.offset%sectorSize)
				if random.IntN(2) == 0 {
					content = write{offset: w.offset, data: w.data[:length]}.apply(content)
				}
				w.offset, w.data = w.offset+length, w.data[length:]
			}
		}
	}
	recovered := newInode(content)
	recovered.badBlocks = slices.Clone(n.badBlocks)
	return recovered
}

// A file implements disk.File.
type file struct {
	directory  directory
	name       string
	inode      *inode
	bootCount  int
	closed     bool
	isUncached bool
}

func (f *file) run(operationName string, offset int64, operation func(d *Disk) error) error {
	return f.directory.run(operationName, f.name, func(string) error {
		switch {
		case f.bootCount != f.directory.disk.bootCount:
			return ErrPowerLoss
		case f.closed:
			return fs.ErrClosed
		case offset < 0:
			return fs.ErrInvalid
		}
		return operation(f.directory.disk)
	})
}

func (f *file) ReadAt(buffer []byte, offset int64) (length int, err error) {
	err = f.run("read", offset, func(*Disk) error {
		if f.inode.isUnreadable(int(offset), len(buffer)) {
			return syscall.EIO
		}
		length = copy(buffer, f.inode.content[min(offset, int64(len(f.inode.content))):])
		if f.isUncached {
			f.inode.readDevice(buffer[:length], int(offset))
		}
		return nil
	})
	if err == nil && length < len(buffer) {
		err = io.EOF
	}
	return length, err
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	err = f.run("write", offset, func(d *Disk) error {
		f.inode.badBlocks = slices.DeleteFunc(f.inode.badBlocks, func(block int) bool {
			return int(offset) <= block && block+int(disk.BlockLength) <= int(offset)+len(data)
		})
		if f.inode.isUnreadable(int(offset), len(data)) {
			return syscall.EIO // as on Linux, which first reads the rest of the block
		}
		err := d.beginOperation(false)
		if err == nil && d.fullPrefix != nil && strings.HasPrefix(f.directory.prefix+f.name, *d.fullPrefix) {
			err = syscall.ENOSPC
		}
		length = len(data)
		if errors.Is(err, syscall.ENOSPC) {
			length = d.random.IntN(max(length, 1))
		}
		if length > 0 {
			f.inode.write(write{offset: int(offset), data: slices.Clone(data[:length])})
		}
		return err
	})
	return length, err
}

func (f *file) Size() (size int64, err error) {
	err = f.run("stat", 0, func(*Disk) error {
		size = int64(len(f.inode.content))
		return nil
	})
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.run("truncate", size, func(d *Disk) error {
		if err := d.beginOperation(false); err != nil {
			return err
		}
		f.inode.write(write{offset: int(size), isTruncate: true})
		return nil
	})
}

func (f *file) Sync() error {
	return f.run("sync", 0, func(d *Disk) error {
		err := d.beginOperation(true)
		if err != nil && !errors.Is(err, syscall.EIO) {
			return err
		}
		for _, w := range f.inode.pendingWrites {
			if err == nil || w.isTruncate {
				f.inode.durableContent = w.apply(f.inode.durableContent)
			}
		}
		f.inode.pendingWrites = nil
		return err
	})
}

func (f *file) Close() error {
	return f.run("close", 0, func(*Disk) error {
		f.closed = true
		return nil
	})
}
