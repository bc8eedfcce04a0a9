package agent

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

const (
	generationPrefix  = credentials.GenerationPrefix
	temporaryLinkName = ".link.tmp"
	// defaultID leaves a file the user or group with which it was created.
	defaultID = -1
	// generationRetention is how long a reader may still open a generation that has been replaced.
	generationRetention = 5 * time.Second
)

// A fileStore replaces the files of one instance in a single atomic step.
//
// Each set of files is an immutable generation directory. The link "current" selects one, and each
// visible name links into "current", so one rename switches them all. The previous generation, and any
// that was replaced within generationRetention, is kept for readers that have resolved "current" and
// not yet opened every file. The modification time of a generation says when it was replaced.
//
// Each write resolves the owner and the directory again, so it succeeds once they are usable.
type fileStore struct {
	name     schema.InstanceName
	settings *config.Files
	claims   *directoryClaims
	claim    directoryClaim
	// syncDirectory makes the links durable.
	syncDirectory func(*os.File) error
	// hasWriteFailed says that the files may look current and yet not be durable.
	hasWriteFailed bool
	// backupPaths has the copies that writes have made of a user's files, until the caller reports them.
	backupPaths []string
	// generation is the one that the last successful write has made or found current.
	generation string
}

func (c *directoryClaims) newFileStore(name schema.InstanceName, settings *config.Files) *fileStore {
	return &fileStore{name: name, settings: settings, claims: c, syncDirectory: (*os.File).Sync}
}

// NewFileWriter returns a function that replaces the files in directory in one step, as the agent does for an instance.
func NewFileWriter(name schema.InstanceName, directory string) func(files map[string][]byte) error {
	return new(directoryClaims).newFileStore(name, &config.Files{Directory: directory}).write
}

// write makes files, keyed by name, the current generation. A crash leaves either generation whole.
func (s *fileStore) write(files map[string][]byte) error {
	directory, err := s.openDirectory(createDirectory)
	if err != nil {
		return err
	}
	defer directory.root.Close()
	if !s.hasWriteFailed && directory.isCurrent(files) {
		// This follows most restarts. The previous process may have ended before its sync.
		err = applyToDirectory(directory.root, ".", s.syncDirectory)
	} else {
		var backupPaths []string
		backupPaths, err = directory.backUpUserFiles(files)
		s.backupPaths = append(s.backupPaths, backupPaths...)
		if err == nil {
			err = directory.replaceGeneration(files, s.syncDirectory)
		}
	}
	if err == nil && files[credentials.KeyFile] != nil {
		err = directory.restrictPreviousKeys(files)
	}
	if err == nil {
		s.generation, err = directory.root.Readlink(credentials.CurrentLink)
	}
	s.hasWriteFailed = err != nil
	if err != nil {
		return fmt.Errorf("%s: %w", s.settings.Directory, err)
	}
	return nil
}

// checkWritable returns the error that would keep write from starting. It changes nothing.
func (s *fileStore) checkWritable() error {
	errCreatable := errors.New("the directory can be created")
	directory, err := s.openDirectory(func(parent *os.Root, name string) error {
		if err := unix.Access(parent.Name(), unix.W_OK); err != nil {
			return &fs.PathError{Op: "mkdir", Path: name, Err: err}
		}
		return errCreatable
	})
	if errors.Is(err, errCreatable) {
		return nil
	} else if err != nil {
		return err
	}
	defer directory.root.Close()
	if err := unix.Access(directory.root.Name(), unix.W_OK); err != nil {
		return &fs.PathError{Op: "write", Path: s.settings.Directory, Err: err}
	}
	return nil
}

func (s *fileStore) openDirectory(onAbsent func(parent *os.Root, name string) error) (*credentialDirectory, error) {
	keyMode, modeErr := s.settings.ParseKeyMode()
	owner, ownerErr := lookupOwnership(s.settings.Owner, s.settings.Group, ownership{defaultID, defaultID})
	if err := errors.Join(modeErr, ownerErr); err != nil {
		return nil, err
	}
	root, err := (&pathResolver{onAbsent: onAbsent}).openDirectory(s.settings.Directory)
	if err != nil {
		return nil, err
	}
	if err = s.checkOwner(root); err == nil {
		err = credentials.CheckReplaceable(root, slices.Concat(credentials.IssuedFiles, []string{credentials.RevocationListFile, credentials.CurrentLink}, s.settings.Extra)...)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &credentialDirectory{root, keyMode, owner}, nil
}

// A credentialDirectory is the directory of a fileStore during one write. No link in it leads outside.
type credentialDirectory struct {
	root    *os.Root
	keyMode fs.FileMode
	owner   ownership
}

func (d *credentialDirectory) replaceGeneration(files map[string][]byte, syncDirectory func(*os.File) error) error {
	generation := fmt.Sprint(generationPrefix, rand.Uint32())
	if err := d.root.Mkdir(generation, 0o700); err != nil {
		return err
	}
	previous, _ := d.root.Readlink(credentials.CurrentLink)
	err := d.fillGeneration(generation, files)
	if err == nil && previous == "" {
		previous, err = credentials.MoveCopiedGeneration(d.root)
	}
	if err == nil {
		d.markReplaced(previous) // The first mark is for a crash, and the second for a slow rename.
		err = d.replaceLink(credentials.CurrentLink, generation)
		d.markReplaced(previous)
	}
	if err != nil {
		return errors.Join(err, d.root.RemoveAll(generation))
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if err := d.replaceLink(name, filepath.Join(credentials.CurrentLink, name)); err != nil {
			return err
		}
	}
	for _, name := range d.listObsoleteLinks(files) {
		if err := d.root.Remove(name); err != nil {
			return err
		}
	}
	if err := applyToDirectory(d.root, ".", syncDirectory); err != nil {
		return err
	}
	return d.removeGenerationsExcept(generation, previous)
}

func (d *credentialDirectory) markReplaced(generation string) {
	if strings.HasPrefix(generation, generationPrefix) {
		_ = d.root.Chtimes(generation, time.Time{}, time.Now()) // It fails only if the agent has not created generation.
	}
}

// mayHaveReaders reports whether generation was published, and replaced within generationRetention.
func (d *credentialDirectory) mayHaveReaders(generation string) bool {
	info, err := d.root.Lstat(generation)
	// A file system may round the time down to a second.
	return err == nil && info.Mode().Perm() == directoryMode && time.Since(info.ModTime()).Abs() < generationRetention+time.Second
}

// backUpUserFiles keeps what a write of files would replace, unless Septet has written it.
func (d *credentialDirectory) backUpUserFiles(files map[string][]byte) (backupPaths []string, err error) {
	files = maps.Clone(files)
	files[credentials.CurrentLink] = nil
	return credentials.BackUpFiles(d.root, files)
}

// restrictPreviousKeys leaves no private key in a retained generation with an owner, group or mode that
// the current one has lost. It changes no file's owner, since a workload may have put that file there.
func (d *credentialDirectory) restrictPreviousKeys(files map[string][]byte) error {
	currentKey, err := d.root.Stat(filepath.Join(credentials.CurrentLink, credentials.KeyFile))
	if err != nil {
		return err
	}
	isRestricted := func(path string) bool {
		info, err := d.root.Lstat(path)
		return err != nil || getAccess(info) == getAccess(currentKey)
	}
	// The agent may have adopted the key of which it has made a backup.
	key := files[credentials.KeyFile]
	if backup := credentials.FormatBackupName(credentials.KeyFile, string(key)); !isRestricted(backup) && d.hasContent(backup, key) {
		if d.replaceWithCurrentFile(backup, credentials.KeyFile) != nil { // The file system may lack hard links.
			if err := d.root.Chmod(backup, 0); err != nil {
				return err
			}
		}
	}
	return d.forEachGeneration(func(generation string) (err error) {
		if _, err := d.root.Readlink(generation); err == nil {
			return nil // The agent has not created it.
		}
		for _, name := range []string{credentials.KeyFile, config.CombinedFile, config.KeyStoreFile} {
			path := filepath.Join(generation, name)
			if isRestricted(path) {
				continue
			}
			// A reader of that generation still gets a matching set.
			isLinked := d.hasContent(filepath.Join(generation, credentials.CertificateFile), files[credentials.CertificateFile]) &&
				d.replaceWithCurrentFile(path, name) == nil
			if !isLinked && (!d.mayHaveReaders(generation) || d.replaceWithRestrictedCopy(generation, name, getAccess(currentKey)) != nil) {
				err = errors.Join(err, d.root.Remove(path))
			}
		}
		return err
	})
}

// replaceWithCurrentFile makes path a hard link to name in the current generation.
func (d *credentialDirectory) replaceWithCurrentFile(path, name string) error {
	_ = d.root.Remove(temporaryLinkName) // It exists only after a crash.
	if err := d.root.Link(filepath.Join(credentials.CurrentLink, name), temporaryLinkName); err != nil {
		return err
	}
	return d.root.Rename(temporaryLinkName, path)
}

// isCurrent reports whether each visible name already links to its content, with its mode and owner.
func (d *credentialDirectory) isCurrent(files map[string][]byte) bool {
	for name, content := range files {
		if target, _ := d.root.Readlink(name); target != filepath.Join(credentials.CurrentLink, name) || !d.isUnchanged(name, content) {
			return false
		}
	}
	return len(d.listObsoleteLinks(files)) == 0
}

// listObsoleteLinks returns the extra files that an earlier write has linked and that are not in files.
func (d *credentialDirectory) listObsoleteLinks(files map[string][]byte) []string {
	return slices.DeleteFunc(slices.Clone(config.ExtraFiles), func(name string) bool {
		target, _ := d.root.Readlink(name)
		return files[name] != nil || target != filepath.Join(credentials.CurrentLink, name)
	})
}

// isUnchanged reports whether the current generation's file has content, with its mode and owner.
func (d *credentialDirectory) isUnchanged(name string, content []byte) bool {
	file, err := credentials.OpenRegularFile(d.root, filepath.Join(credentials.CurrentLink, name))
	if err != nil {
		return false
	}
	defer file.Close()
	expectedOwner := ownership{selectID(d.owner.userID, os.Geteuid()), selectID(d.owner.groupID, os.Getegid())}
	info, err := file.Stat()
	return err == nil && info.Mode() == d.getMode(name) && getOwnership(info) == expectedOwner && info.Size() == int64(len(content)) && hasPrefix(file, content)
}

// hasContent reports whether the file at path begins with content.
func (d *credentialDirectory) hasContent(path string, content []byte) bool {
	file, err := credentials.OpenRegularFile(d.root, path)
	if err != nil {
		return false
	}
	defer file.Close()
	return hasPrefix(file, content)
}

func hasPrefix(file io.Reader, content []byte) bool {
	stored := make([]byte, len(content))
	_, err := io.ReadFull(file, stored)
	return err == nil && bytes.Equal(stored, content)
}

func selectID(configuredID, agentID int) int {
	if configuredID == defaultID {
		return agentID
	}
	return configuredID
}

func (d *credentialDirectory) getMode(name string) fs.FileMode {
	if credentials.HasPrivateKey(name) {
		return d.keyMode
	}
	return 0o644
}

// concurrentWriteSlots bounds the threads that all deliveries add to their own, since each write to a hung volume keeps one.
var concurrentWriteSlots = make(chan struct{}, maxStalledCalls)

// fillGeneration writes the files, and opens the directory to readers only once all are final.
// They are written concurrently, since on a busy disk each sync in a sequence delays the delivery.
// An unchanged file is already durable, and is hard-linked if the file system allows that.
func (d *credentialDirectory) fillGeneration(generation string, files map[string][]byte) error {
	var writes errgroup.Group
	var err error
	for name, content := range files {
		if d.isUnchanged(name, content) && d.root.Link(filepath.Join(credentials.CurrentLink, name), filepath.Join(generation, name)) == nil {
			continue
		}
		writeFile := func() error {
			return createFile(d.root, filepath.Join(generation, name), content, fileAccess{d.owner, d.getMode(name)})
		}
		select {
		case concurrentWriteSlots <- struct{}{}:
			writes.Go(func() error {
				defer func() { <-concurrentWriteSlots }()
				return writeFile()
			})
		default:
			err = errors.Join(err, writeFile())
		}
	}
	if err := errors.Join(err, writes.Wait()); err != nil {
		return err
	}
	return applyToDirectory(d.root, generation, publishDirectory)
}

func createFile(root *os.Root, path string, content []byte, access fileAccess) error {
	file, err := root.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Chown(access.owner.userID, access.owner.groupID), file.Chmod(access.mode), file.Sync(), file.Close())
}

func (d *credentialDirectory) replaceLink(name, target string) error {
	if existing, _ := d.root.Readlink(name); existing == target {
		return nil
	}
	_ = d.root.Remove(temporaryLinkName) // It exists only after a crash.
	if err := d.root.Symlink(target, temporaryLinkName); err != nil {
		return err
	}
	return d.root.Rename(temporaryLinkName, name)
}

func (d *credentialDirectory) removeGenerationsExcept(retained ...string) error {
	return d.forEachGeneration(func(generation string) error {
		if slices.Contains(retained, generation) || d.mayHaveReaders(generation) {
			return nil
		}
		return d.root.RemoveAll(generation)
	})
}

// forEachGeneration calls apply with the name of each generation, and joins the errors.
func (d *credentialDirectory) forEachGeneration(apply func(generation string) error) error {
	return applyToDirectory(d.root, ".", func(directory *os.File) error {
		names, err := directory.Readdirnames(0)
		for _, name := range names {
			if strings.HasPrefix(name, generationPrefix) {
				err = errors.Join(err, apply(name))
			}
		}
		return err
	})
}
