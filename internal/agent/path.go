package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/agent/credentials"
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
	onAbsent func(parent *os.Root, name string) error
	// linkCount counts the links that have been followed.
	linkCount int
}

// openElement opens the target of path with flags. The file's name is a path without links.
func (r *pathResolver) openElement(path string, flags int) (*os.File, error) {
	path = filepath.Clean(path)
	if path == filepath.Dir(path) {
		return os.OpenFile(path, flags, 0)
	}
	parent, err := r.openElement(filepath.Dir(path), searchFlags)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	name := filepath.Base(path)
	path = filepath.Join(parent.Name(), name)
	if err := credentials.CheckOutsideGeneration(path); err != nil {
		return nil, err
	}
	status, err := r.statElement(parent, name)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", parent.Name(), err)
	}
	if status.Mode&unix.S_IFMT != unix.S_IFLNK {
		descriptor, err := unix.Openat(int(parent.Fd()), name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
		return os.NewFile(uintptr(descriptor), path), nil
	}
	if r.linkCount >= maxLinkCount {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
	}
	target, err := readTrustedLink(parent, name, int(status.Uid))
	if err != nil {
		return nil, err
	}
	r.linkCount++
	return r.openElement(target, flags)
}

// statElement returns the status of name itself, after onAbsent has had the chance to create it.
func (r *pathResolver) statElement(parent *os.File, name string) (status unix.Stat_t, err error) {
	err = unix.Fstatat(int(parent.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW)
	if err == nil {
		return status, nil
	}
	if !errors.Is(err, fs.ErrNotExist) || r.onAbsent == nil {
		return status, &fs.PathError{Op: "stat", Path: name, Err: err}
	}
	root, err := reopenAsRoot(parent)
	if err != nil {
		return status, err
	}
	defer root.Close()
	err = r.onAbsent(root, name)
	if err != nil {
		return status, err
	}
	return new(pathResolver).statElement(parent, name)
}

func (r *pathResolver) openDirectory(path string) (*os.Root, error) {
	directory, err := r.openElement(path, searchFlags)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return reopenAsRoot(directory)
}

// reopenAsRoot opens directory again by its name, since an os.Root cannot be made from a descriptor.
func reopenAsRoot(directory *os.File) (*os.Root, error) {
	// The final slash makes the call fail on a FIFO instead of blocking.
	root, err := os.OpenRoot(directory.Name() + "/")
	if err != nil {
		return nil, err
	}
	expected, expectedErr := directory.Stat()
	opened, openedErr := root.Stat(".")
	if !os.SameFile(expected, opened) {
		return nil, errors.Join(fmt.Errorf("%s was replaced while it was opened", directory.Name()), expectedErr, openedErr, root.Close())
	}
	return root, nil
}

// readTrustedLink returns the absolute target of the link name, unless an unprivileged user can replace it.
func readTrustedLink(parent *os.File, name string, linkOwnerID int) (string, error) {
	directory, err := parent.Stat()
	if err != nil {
		return "", err
	}
	path := filepath.Join(parent.Name(), name)
	if isProcessFileSystem(parent) {
		// The text of /proc/PID/root is a path in the mount namespace of that process, which would be looked up in the agent's.
		return "", fmt.Errorf("%s is a link into the mount namespace of a process; configure a directory that is mounted into the container instead", path)
	}
	isProtectedByStickyBit := directory.Mode()&fs.ModeSticky != 0 && isPrivileged(linkOwnerID)
	if !isPrivileged(getOwnership(directory).userID) || (directory.Mode()&0o022 != 0 && !isProtectedByStickyBit) {
		return "", fmt.Errorf("%s is a symbolic link in a directory that another user can write; configure its target instead", path)
	}
	buffer := make([]byte, unix.PathMax)
	length, err := unix.Readlinkat(int(parent.Fd()), name, buffer)
	if err != nil {
		return "", &fs.PathError{Op: "readlink", Path: path, Err: err}
	}
	return joinLinkTarget(parent.Name(), string(buffer[:length])), nil
}

// joinLinkTarget returns the absolute path of target, which is that of a link in directory.
func joinLinkTarget(directory, target string) string {
	if filepath.IsAbs(target) {
		return target
	}
	return filepath.Join(directory, target)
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

// readDirectory calls read with the directory at path, which it opens with a pathResolver.
func readDirectory[T any](path string, read func(*os.Root) (T, error)) (result T, err error) {
	root, err := new(pathResolver).openDirectory(path)
	if err != nil {
		return result, err
	}
	defer root.Close()
	return read(root)
}
