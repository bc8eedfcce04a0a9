package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
)

// A PinnedDirectory is the FS of an open directory. Unlike a Directory, it never reaches a file system
// that is mounted at its path later. It resolves a symbolic link by path.
type PinnedDirectory struct {
	root *os.Root
	// subpath is relative to root.
	subpath string
}

// Pin opens the directory. The caller closes the result.
func (d Directory) Pin() (PinnedDirectory, error) {
	root, err := os.OpenRoot(string(d))
	return PinnedDirectory{root, "."}, err
}

// Close also closes every subdirectory.
func (d PinnedDirectory) Close() error { return d.root.Close() }

// IsReplaced reports whether the path given to Pin now names another directory, or none.
func (d PinnedDirectory) IsReplaced() bool {
	pinned, pinnedErr := d.root.Stat(".")
	current, currentErr := os.Stat(d.root.Name())
	return errors.Is(currentErr, fs.ErrNotExist) || pinnedErr == nil && currentErr == nil && !os.SameFile(pinned, current)
}

// Lock is Directory.Lock.
func (d PinnedDirectory) Lock() (io.Closer, error) {
	handle, err := d.root.Open(d.subpath)
	if err != nil {
		return nil, err
	}
	return lockHandle(handle, d.root.Name())
}

// resolveLink returns the path of the target if name is a symbolic link, which os.Root may refuse to follow.
func (d PinnedDirectory) resolveLink(name string) (target string, isLink bool) {
	target, err := d.root.Readlink(d.join(name))
	if err == nil && !filepath.IsAbs(target) {
		target = d.root.Name() + "/" + d.subpath + "/" + target // Join would resolve ".." lexically
	}
	return target, err == nil
}

func (d PinnedDirectory) openEntry(name string, flags int, mode fs.FileMode) (*os.File, error) {
	file, err := d.root.OpenFile(d.join(name), flags, mode)
	if err != nil {
		if target, isLink := d.resolveLink(name); isLink {
			return os.OpenFile(target, flags, mode)
		}
	}
	return file, err
}

func (d PinnedDirectory) join(name string) string { return path.Join(d.subpath, name) }

// Open implements FS.
func (d PinnedDirectory) Open(name string) (File, error) { return openFile(d.openEntry, name) }

// OpenUncached implements FS.
func (d PinnedDirectory) OpenUncached(name string) (Reader, error) {
	return openUncached(d.openEntry, name)
}

// Create implements FS.
func (d PinnedDirectory) Create(name string, mode fs.FileMode) (File, error) {
	return createFile(d.root.OpenFile, d.join(name), mode)
}

// ReadFile implements FS.
func (d PinnedDirectory) ReadFile(name string) ([]byte, error) {
	if target, isLink := d.resolveLink(name); isLink {
		return os.ReadFile(target)
	}
	return d.root.ReadFile(d.join(name))
}

// Rename implements FS.
func (d PinnedDirectory) Rename(oldName, newName string) error {
	return d.root.Rename(d.join(oldName), d.join(newName))
}

// Remove implements FS.
func (d PinnedDirectory) Remove(name string) error { return d.root.Remove(d.join(name)) }

// List implements FS.
func (d PinnedDirectory) List() ([]string, error) {
	return listNames(fs.ReadDir(d.root.FS(), d.subpath))
}

// Sync implements FS.
func (d PinnedDirectory) Sync() error { return syncAndClose(d.root.Open(d.subpath)) }

// Sub implements FS.
func (d PinnedDirectory) Sub(name string) (FS, error) {
	if link, isLink := d.resolveLink(name); isLink { // the subdirectory is on another volume
		target, err := filepath.EvalSymlinks(link)
		return Directory(target), err
	}
	if err := d.root.MkdirAll(d.join(name), 0o700); err != nil {
		return nil, err
	}
	return PinnedDirectory{d.root, d.join(name)}, d.Sync()
}
