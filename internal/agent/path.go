package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const (
	// directoryMode lets every workload reach its files, whatever the agent's umask.
	directoryMode fs.FileMode = 0o755
	// maxLinkCount is the limit of Linux on the symbolic links in one path.
	maxLinkCount = 40
)

// A pathResolver opens one absolute path on behalf of a workload that may own a part of it.
//
// It follows a symbolic link only if no user but root and the agent's could have put it there. It
// opens each element relative to its parent's descriptor, so a concurrent rename cannot redirect it.
type pathResolver struct {
	// onAbsent, unless nil, is called for an element that does not exist, and may create it.
	onAbsent  func(parent *os.Root, name string) error
	linkCount int
}

// openParent returns the directory that holds path's target, and the target's information.
func (r *pathResolver) openParent(path string) (*os.Root, fs.FileInfo, error) {
	parent, err := r.openDirectory(filepath.Dir(path))
	if err != nil {
		return nil, nil, err
	}
	name := filepath.Base(path)
	info, err := parent.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) && r.onAbsent != nil {
		err = r.onAbsent(parent, name)
		if err == nil {
			info, err = parent.Lstat(name)
		}
	}
	if err == nil && info.Mode().Type() != fs.ModeSymlink {
		return parent, info, nil
	}
	defer parent.Close()
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", getRootPath(parent), err)
	}
	r.linkCount++
	if r.linkCount > maxLinkCount {
		return nil, nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
	}
	target, err := readTrustedLink(parent, info)
	if err != nil {
		return nil, nil, err
	}
	return r.openParent(target)
}

func (r *pathResolver) openDirectory(path string) (*os.Root, error) {
	if path == filepath.Dir(path) {
		return os.OpenRoot(path)
	}
	parent, info, err := r.openParent(filepath.Clean(path))
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	// The final dot makes the call fail on a FIFO instead of blocking.
	directory, err := parent.OpenRoot(info.Name() + "/.")
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: errors.Unwrap(err)}
	}
	if opened, err := directory.Stat("."); err != nil || !os.SameFile(info, opened) {
		return nil, errors.Join(fmt.Errorf("%s was replaced while it was opened", path), err, directory.Close())
	}
	return directory, nil
}

func (r *pathResolver) openRegularFile(path string) (*os.File, fs.FileInfo, error) {
	parent, info, err := r.openParent(path)
	if err != nil {
		return nil, nil, err
	}
	defer parent.Close()
	if !info.Mode().IsRegular() {
		return nil, nil, fmt.Errorf("%s is not a regular file", path)
	}
	file, err := parent.OpenFile(info.Name(), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, &fs.PathError{Op: "open", Path: path, Err: errors.Unwrap(err)}
	}
	if opened, err := file.Stat(); err != nil || !os.SameFile(info, opened) {
		return nil, nil, errors.Join(fmt.Errorf("%s was replaced while it was opened", path), err, file.Close())
	}
	return file, info, nil
}

// readTrustedLink returns the absolute target of link, unless an unprivileged user can replace it.
func readTrustedLink(parent *os.Root, link fs.FileInfo) (string, error) {
	directory, err := parent.Stat(".")
	if err != nil {
		return "", err
	}
	isProtectedByStickyBit := directory.Mode()&fs.ModeSticky != 0 && isPrivileged(getOwnership(link).userID)
	if !isPrivileged(getOwnership(directory).userID) || (directory.Mode()&0o022 != 0 && !isProtectedByStickyBit) {
		return "", fmt.Errorf("%s is a symbolic link in a directory that another user can write; configure its target instead", getRootPath(parent, link.Name()))
	}
	target, err := parent.Readlink(link.Name())
	if filepath.IsAbs(target) {
		return filepath.Clean(target), err
	}
	return getRootPath(parent, target), err
}

// getRootPath returns the path of elements in root. For a root from a pathResolver, root's own part has no links.
func getRootPath(root *os.Root, elements ...string) string {
	return filepath.Join(root.Name(), filepath.Join(elements...))
}

// createDirectory durably creates name. After an error it removes it, so that a retry repeats every step.
func createDirectory(parent *os.Root, name string) error {
	err := parent.Mkdir(name, directoryMode)
	if errors.Is(err, fs.ErrExist) {
		return nil // Instances create a common parent concurrently.
	} else if err != nil {
		return err
	}
	err = errors.Join(applyToDirectory(parent, name, publishDirectory), applyToDirectory(parent, ".", (*os.File).Sync))
	if err != nil {
		return errors.Join(err, parent.Remove(name))
	}
	return nil
}

// publishDirectory opens directory to every user and makes its entries durable.
func publishDirectory(directory *os.File) error {
	return errors.Join(directory.Chmod(directoryMode), directory.Sync())
}

func applyToDirectory(root *os.Root, name string, apply func(*os.File) error) error {
	directory, err := root.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	return errors.Join(apply(directory), directory.Close())
}
