package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// timestampResolution bounds the interval in which two writes may give a file the same modification time.
const timestampResolution = 2 * time.Second

// A TreeCopy copies part of a directory that is in use. A first Update does most of the work, and a second, once
// the writers have stopped, copies only what has changed.
type TreeCopy struct {
	Source PinnedDirectory
	// Names are the files and subdirectories of Source to copy. Absent ones are skipped.
	Names []string
	// Target holds nothing else.
	Target Directory

	// copied describes each source file as it was before its copy began.
	copied map[string]fs.FileInfo
}

// Update durably makes Target equal to Source. It copies a symbolic link as a link.
func (c *TreeCopy) Update() error {
	if c.copied == nil {
		c.copied = map[string]fs.FileInfo{}
	}
	return c.updateDirectory(".", c.Names)
}

func (c *TreeCopy) updateDirectory(path string, names []string) error {
	target, err := MakeDirectory(c.Target.join(path))
	if err != nil {
		return err
	}
	staleNames, err := target.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		err := c.updateEntry(filepath.Join(path, name))
		if err == nil {
			staleNames = slices.DeleteFunc(staleNames, func(other string) bool { return other == name })
		} else if !errors.Is(err, errSourceAbsent) {
			return err
		}
	}
	for _, name := range staleNames {
		if err := os.RemoveAll(target.join(name)); err != nil {
			return err
		}
	}
	return target.Sync()
}

var errSourceAbsent = errors.New("the source file is absent")

func classifySourceError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errSourceAbsent
	}
	return err
}

func (c *TreeCopy) updateEntry(path string) error {
	source, target := c.Source.root, c.Target.join(path)
	info, err := source.Lstat(c.Source.join(path))
	if err != nil {
		return classifySourceError(err)
	}
	if info.IsDir() {
		names, err := PinnedDirectory{source, c.Source.join(path)}.List()
		if err != nil {
			return err
		}
		return c.updateDirectory(path, names)
	}
	old := c.copied[path]
	if _, err := os.Lstat(target); err == nil && old != nil && os.SameFile(old, info) && old.ModTime().Equal(info.ModTime()) && old.Size() == info.Size() {
		return nil
	}
	delete(c.copied, path)
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	if link, err := source.Readlink(c.Source.join(path)); err == nil {
		return os.Symlink(link, target)
	}
	isSettled := time.Since(info.ModTime()) > timestampResolution
	err = c.copyFile(path, info.Mode().Perm())
	if err == nil && isSettled {
		c.copied[path] = info
	}
	return err
}

func (c *TreeCopy) copyFile(path string, mode fs.FileMode) error {
	input, err := c.Source.root.Open(c.Source.join(path))
	if err != nil {
		return classifySourceError(err)
	}
	defer input.Close()
	output, err := os.OpenFile(c.Target.join(path), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Sync(), output.Close())
}
