package memdisk

import (
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/lomafreight/septet/internal/base/disk"
)

// A directory implements disk.FS for the paths that begin with prefix.
type directory struct {
	disk   *Disk
	prefix string
}

// run calls operation on the path of name, under the disk's mutex.
func (d directory) run(operationName, name string, operation func(path string) error) error {
	d.disk.mutex.Lock()
	defer d.disk.mutex.Unlock()
	err := ErrPowerLoss
	if !d.disk.poweredOff {
		err = operation(d.prefix + name)
	}
	if err != nil {
		return &fs.PathError{Op: operationName, Path: d.prefix + name, Err: err}
	}
	return nil
}

func (d directory) changeLink(oldPath, newPath string, node *inode) error {
	if node == nil {
		return fs.ErrNotExist
	}
	if err := d.disk.beginOperation(false); err != nil {
		return err
	}
	change := link{d.prefix, oldPath, newPath, node}
	change.apply(d.disk.files)
	d.disk.pendingLinks = append(d.disk.pendingLinks, change)
	return nil
}

func (d directory) Open(name string) (opened disk.File, err error) {
	err = d.run("open", name, func(path string) error {
		node := d.disk.files[path]
		if node == nil {
			return fs.ErrNotExist
		}
		opened = &file{directory: d, name: name, inode: node, bootCount: d.disk.bootCount}
		return nil
	})
	return opened, err
}

// OpenUncached reads what the device would hold after a sync.
func (d directory) OpenUncached(name string) (disk.Reader, error) {
	opened, err := d.Open(name)
	if uncached, isFile := opened.(*file); isFile {
		uncached.isUncached = true
	}
	return opened, err
}

func (d directory) Create(name string, _ fs.FileMode) (disk.File, error) {
	err := d.run("create", name, func(path string) error {
		if d.disk.files[path] != nil {
			return fs.ErrExist
		}
		return d.changeLink("", path, newInode(nil))
	})
	if err != nil {
		return nil, err
	}
	return d.Open(name)
}

func (d directory) ReadFile(name string) (content []byte, err error) {
	err = d.run("read", name, func(path string) error {
		node := d.disk.files[path]
		if node == nil {
			return fs.ErrNotExist
		}
		if node.isUnreadable(0, len(node.content)) {
			return syscall.EIO
		}
		content = slices.Clone(node.content)
		return nil
	})
	return content, err
}

func (d directory) Rename(oldName, newName string) error {
	return d.run("rename", oldName, func(path string) error {
		return d.changeLink(path, d.prefix+newName, d.disk.files[path])
	})
}

func (d directory) Remove(name string) error {
	return d.run("remove", name, func(path string) error { return d.changeLink(path, "", d.disk.files[path]) })
}

func (d directory) List() (names []string, err error) {
	err = d.run("list", "", func(prefix string) error {
		paths := slices.AppendSeq(slices.Collect(maps.Keys(d.disk.files)), maps.Keys(d.disk.subdirectories))
		for _, path := range paths {
			if name, found := strings.CutPrefix(path, prefix); found && !strings.Contains(name, "/") {
				names = append(names, name)
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

func (d directory) Sync() error {
	return d.run("sync", "", func(prefix string) error {
		if err := d.disk.beginOperation(true); err != nil {
			return err
		}
		var remaining []link
		for _, pending := range d.disk.pendingLinks {
			if pending.prefix == prefix {
				pending.apply(d.disk.durableFiles)
			} else {
				remaining = append(remaining, pending)
			}
		}
		d.disk.pendingLinks = remaining
		return nil
	})
}

func (d directory) Sub(name string) (disk.FS, error) {
	return directory{d.disk, d.prefix + name + "/"}, d.run("mkdir", name, func(path string) error {
		d.disk.subdirectories[path] = true
		return nil
	})
}
