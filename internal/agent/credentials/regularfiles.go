package credentials

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
)

// These exist during WriteRegularFiles, and after a crash until its next call.
const (
	lockFile         = ".septet-issue.lock"
	stagingDirectory = ".septet-issue"
	// switchLink selects stagingDirectory's subdirectory "old" or "new".
	switchLink    = stagingDirectory + "/current"
	oldDirectory  = stagingDirectory + "/old"
	newDirectory  = stagingDirectory + "/new"
	temporaryLink = stagingDirectory + "/link"
	// rootFromOld is the path from oldDirectory to the directory of the files.
	rootFromOld = "../../"
)

// readerGracePeriod is how long an open that has read a link may take to reach its target.
const readerGracePeriod = 100 * time.Millisecond

// WriteRegularFiles replaces a credential in directory with files, keyed by name, and returns the result
// of BackUpFiles. Ctx bounds the wait for another call.
//
// The result is regular files, which can be copied elsewhere. A crash leaves either set whole: the names
// first become links through switchLink to the old content, one rename switches them all, and each link
// is then replaced with its target.
func WriteRegularFiles(ctx context.Context, directory string, files map[string][]byte) (backupPaths []string, err error) {
	lock, err := disk.LockPath(ctx, filepath.Join(directory, lockFile), os.O_CREATE|syscall.O_NOFOLLOW)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	defer os.Remove(lock.Name())
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	writer := &regularFileWriter{root: root, files: files}
	for _, step := range writer.listSteps() {
		if err := step(); err != nil {
			return writer.backupPaths, errors.Join(err, writer.replaceLinksWithTargets())
		}
	}
	return writer.backupPaths, nil
}

type regularFileWriter struct {
	root        *os.Root
	files       map[string][]byte
	backupPaths []string
	// lacksLinks is set on a file system such as FAT, where the files are renamed one by one.
	lacksLinks bool
}

// listSteps returns the steps of a write. After each, the visible names hold one whole set.
func (w *regularFileWriter) listSteps() []func() error {
	steps := []func() error{w.replaceLinksWithTargets, w.stageFiles, w.recordFiles}
	for _, name := range slices.Sorted(maps.Keys(w.files)) {
		steps = append(steps, func() error { return w.replaceWithLink(name) })
	}
	return append(steps, w.switchFiles, w.replaceLinksWithTargets)
}

func (w *regularFileWriter) stageFiles() (err error) {
	directories := []string{stagingDirectory, oldDirectory, newDirectory}
	for _, name := range directories {
		if err := w.root.Mkdir(name, 0o755); err != nil {
			return err
		}
	}
	for name, content := range w.files {
		if err := w.createFile(name, content); err != nil {
			return err
		}
	}
	for _, name := range directories { // This clears the set-group-ID bit, so it follows the files.
		_ = w.root.Chmod(name, 0o755) // Readers pass through it, whatever the umask. FAT may refuse.
	}
	w.backupPaths, err = BackUpFiles(w.root, w.files)
	if err != nil {
		return err
	}
	err = w.root.Symlink(filepath.Base(oldDirectory), switchLink)
	for name := range w.files {
		if err == nil {
			err = w.stageOldFile(name)
		}
	}
	if w.lacksLinks = errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported); w.lacksLinks {
		return nil
	}
	return errors.Join(err, syncDirectory(w.root, oldDirectory), syncDirectory(w.root, newDirectory), syncDirectory(w.root, stagingDirectory))
}

// stageOldFile makes name in oldDirectory resolve to the same file as the visible name.
func (w *regularFileWriter) stageOldFile(name string) error {
	if target, err := w.root.Readlink(name); err == nil {
		if !filepath.IsAbs(target) {
			target = rootFromOld + target
		}
		return w.root.Symlink(target, filepath.Join(oldDirectory, name))
	}
	if !isRegularFile(w.root, name) {
		return nil
	}
	return w.root.Link(name, filepath.Join(oldDirectory, name))
}

func (w *regularFileWriter) createFile(name string, content []byte) error {
	mode := fs.FileMode(0o644)
	if HasPrivateKey(name) {
		mode = 0o600
	}
	file, err := w.root.OpenFile(filepath.Join(newDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Chmod(mode), file.Sync(), file.Close())
}

// recordFiles makes the new files replaceable before they are visible. The old ones remain so.
func (w *regularFileWriter) recordFiles() error {
	digests := ""
	for _, name := range IssuedFiles {
		for _, text := range []string{readRecordedText(w.root, name), string(w.files[name])} {
			if text != "" {
				digests += formatDigest(text)
			}
		}
	}
	return disk.WritePath(filepath.Join(w.root.Name(), generatedKeysFile), []byte(digests), 0o600)
}

func (w *regularFileWriter) replaceWithLink(name string) error {
	if w.lacksLinks {
		return nil
	}
	return w.replaceLink(name, filepath.Join(switchLink, name))
}

func (w *regularFileWriter) switchFiles() (err error) {
	if w.lacksLinks {
		for name := range w.files {
			err = errors.Join(err, w.root.Rename(filepath.Join(newDirectory, name), name))
		}
		return err
	}
	if err := syncDirectory(w.root, "."); err != nil {
		return err
	}
	return w.replaceLink(switchLink, filepath.Base(newDirectory))
}

func (w *regularFileWriter) replaceLink(name, target string) error {
	if err := w.root.Symlink(target, temporaryLink); err != nil {
		return err
	}
	return w.root.Rename(temporaryLink, name)
}

// replaceLinksWithTargets removes stagingDirectory, and changes the content of no visible name.
func (w *regularFileWriter) replaceLinksWithTargets() error {
	switch err := syncDirectory(w.root, stagingDirectory); { // The switch is durable before any rename.
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	mayHaveReaders := false
	for _, name := range IssuedFiles {
		if target, _ := w.root.Readlink(name); target != filepath.Join(switchLink, name) {
			continue
		}
		if err := w.replaceLinkWithTarget(name); err != nil {
			return err
		}
		_, err := w.root.Lstat(filepath.Join(oldDirectory, name))
		mayHaveReaders = mayHaveReaders || err == nil
	}
	if err := syncDirectory(w.root, "."); err != nil {
		return err
	}
	if mayHaveReaders {
		time.Sleep(readerGracePeriod)
	}
	return w.root.RemoveAll(stagingDirectory)
}

// replaceLinkWithTarget keeps the target too, for a reader that has just read the link.
func (w *regularFileWriter) replaceLinkWithTarget(name string) error {
	target := filepath.Join(switchLink, name)
	_ = w.root.Remove(temporaryLink) // It exists only after a crash.
	if usersTarget, err := w.root.Readlink(target); err == nil {
		return w.replaceLink(name, strings.TrimPrefix(usersTarget, rootFromOld))
	}
	if w.root.Link(target, temporaryLink) == nil { // A rename needs neither space nor access to the file.
		target = temporaryLink
	}
	err := w.root.Rename(target, name)
	if errors.Is(err, fs.ErrNotExist) { // The old set lacks the file.
		return w.root.Remove(name)
	}
	return err
}

func syncDirectory(root *os.Root, name string) error {
	directory, err := root.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
