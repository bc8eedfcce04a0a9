package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrLocked reports that another process holds a directory's lock.
var ErrLocked = errors.New("directory is in use by another process")

// A Directory is the FS at an operating-system path.
type Directory string

// MakeDirectory durably creates path and its absent parents with mode 0700.
func MakeDirectory(path string) (Directory, error) {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	info, err := os.Stat(path)
	switch {
	case err == nil && info.IsDir():
		return Directory(path), nil
	case err == nil:
		return "", &fs.PathError{Op: "mkdir", Path: path, Err: syscall.ENOTDIR}
	case !errors.Is(err, fs.ErrNotExist) || parent == path:
		return "", err
	}
	if _, err := MakeDirectory(parent); err != nil {
		return "", err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return Directory(path), Directory(parent).Sync()
}

// Lock takes the directory's exclusive lock, or fails with ErrLocked. The lock lasts until the
// result is closed or the process ends; the caller must keep the result reachable.
func (d Directory) Lock() (io.Closer, error) {
	handle, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	return lockHandle(handle, string(d))
}

// lockHandle closes handle if it fails.
func lockHandle(handle *os.File, path string) (io.Closer, error) {
	if err := syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), handle.Close())
	}
	return handle, nil
}

func (d Directory) join(name string) string { return filepath.Join(string(d), name) }

// Open implements FS.
func (d Directory) Open(name string) (File, error) { return openFile(os.OpenFile, d.join(name)) }

// OpenUncached implements FS.
func (d Directory) OpenUncached(name string) (Reader, error) {
	return openUncached(os.OpenFile, d.join(name))
}

type openFunc func(path string, flags int, mode fs.FileMode) (*os.File, error)

func openFile(open openFunc, path string) (File, error) {
	file, err := open(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Create implements FS.
func (d Directory) Create(name string, mode fs.FileMode) (File, error) {
	return createFile(os.OpenFile, d.join(name), mode)
}

func createFile(open openFunc, path string, mode fs.FileMode) (File, error) {
	file, err := open(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return nil, err
	}
	if err := file.Chmod(mode); err != nil { // Undo the umask.
		return nil, errors.Join(err, file.Close())
	}
	return osFile{file}, nil
}

// ReadFile implements FS.
func (d Directory) ReadFile(name string) ([]byte, error) { return os.ReadFile(d.join(name)) }

// Rename implements FS.
func (d Directory) Rename(oldName, newName string) error {
	return os.Rename(d.join(oldName), d.join(newName))
}

// Remove implements FS.
func (d Directory) Remove(name string) error { return os.Remove(d.join(name)) }

// List implements FS.
func (d Directory) List() ([]string, error) { return listNames(os.ReadDir(string(d))) }

func listNames(entries []fs.DirEntry, err error) ([]string, error) {
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, nil
}

// Sync implements FS.
func (d Directory) Sync() error { return syncAndClose(os.Open(string(d))) }

func syncAndClose(handle *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// Sub implements FS.
func (d Directory) Sub(name string) (FS, error) {
	subdirectory, err := MakeDirectory(d.join(name))
	if err != nil {
		return nil, err
	}
	// An earlier process may have created the subdirectory and crashed before it synced d.
	return subdirectory, d.Sync()
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
