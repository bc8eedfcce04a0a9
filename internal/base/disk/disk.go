// Package disk is the file-system interface of everything that Septet stores. Directory implements
// it on the operating system, and package memdisk implements it for fault injection.
//
// Invariants that callers must assume: a write is durable only after File.Sync, and a creation,
// rename or removal only after FS.Sync. Until then a crash keeps any part of them, in any order.
// After a failed Sync, reads may return data that will never be durable.
package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"
)

// An FS is one directory. Names have no separators. It is safe for concurrent use, and errors for
// absent files match fs.ErrNotExist.
type FS interface {
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenUncached opens an existing file whose reads bypass the page cache, which may hide damage on the device.
	OpenUncached(name string) (Reader, error)
	// Create creates a file with exactly the given mode. It fails with fs.ErrExist if name exists.
	Create(name string, mode fs.FileMode) (File, error)
	// ReadFile returns the content of a file. It needs no write permission.
	ReadFile(name string) ([]byte, error)
	// Rename atomically replaces newName with oldName.
	Rename(oldName, newName string) error
	Remove(name string) error
	// List returns the sorted names of the files and subdirectories.
	List() ([]string, error)
	// Sync makes earlier creations, renames and removals in this directory durable.
	Sync() error
	// Sub returns a subdirectory, which it creates durably if it is absent.
	Sub(name string) (FS, error)
}

// A File is an open file. It is safe for concurrent use. Unwritten ranges read as zeros.
type File interface {
	Reader
	io.WriterAt
	Truncate(size int64) error
	// Sync makes the content and size durable, like fdatasync.
	Sync() error
}

// WriteFile replaces name with data, atomically and durably: a crash leaves the old or the new
// content. A crash may also leave the temporary file ".NAME.tmp", which the next call replaces, so
// calls for one name must not overlap.
func WriteFile(directory FS, name string, data []byte, mode fs.FileMode) error {
	return WriteStream(directory, name, mode, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// WriteStream is WriteFile for content that write produces in parts.
func WriteStream(directory FS, name string, mode fs.FileMode, write func(io.Writer) error) error {
	temporaryName := formatTemporaryName(name)
	if err := RemoveIfExists(directory, temporaryName); err != nil {
		return err
	}
	file, err := directory.Create(temporaryName, mode)
	if err != nil {
		return err
	}
	err = write(io.NewOffsetWriter(file, 0))
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = directory.Rename(temporaryName, name)
	}
	if err != nil {
		_ = directory.Remove(temporaryName) // The next call removes it if this fails too.
		return fmt.Errorf("write %s: %w", name, err)
	}
	return directory.Sync()
}

func formatTemporaryName(name string) string { return "." + name + ".tmp" }

// ScrubFile replaces name with expected if its content on the device differs or is unreadable. It
// leaves an absent file absent, since only an operator removes one.
func ScrubFile(directory FS, name string, expected []byte, mode fs.FileMode) (wasDamaged bool, err error) {
	data, err := readUncached(directory, name)
	defer clear(data) // it may be secret
	if err == nil && bytes.Equal(data, expected) || err != nil && !errors.Is(err, syscall.EIO) {
		return false, nil
	}
	return true, WriteFile(directory, name, expected, mode)
}

// WritePath is WriteFile for an operating-system path whose directory exists.
func WritePath(path string, data []byte, mode fs.FileMode) error {
	return WriteFile(Directory(filepath.Dir(path)), filepath.Base(path), data, mode)
}

// RemoveIfExists removes name. An absent file is not an error.
func RemoveIfExists(directory FS, name string) error {
	if err := directory.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// OpenOrCreate opens name, and creates it with mode if it is absent.
func OpenOrCreate(directory FS, name string, mode fs.FileMode) (File, error) {
	file, err := directory.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return directory.Create(name, mode)
	}
	return file, err
}
