package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/credentials"
	"github.com/lomafreight/septet/internal/disk"
)

const (
	generationPrefix = ".generation-"
	reloadTimeout    = 30 * time.Second
)

// A fileStore replaces the files of one instance in a single atomic step.
//
// Each set of files is an immutable generation directory. The link "current" selects one, and each
// visible name links into "current", so one rename switches them all. The previous generation is
// kept for readers that have resolved "current" and not yet opened every file.
type fileStore struct {
	settings         *config.Files
	keyMode          fs.FileMode
	ownerID, groupID int // -1 keeps the agent's
}

func newFileStore(settings *config.Files) (*fileStore, error) {
	store := &fileStore{settings: settings, ownerID: -1, groupID: -1}
	var err error
	if store.keyMode, err = settings.ParseKeyMode(); err != nil {
		return nil, err
	}
	if settings.Owner != "" {
		if store.ownerID, err = lookupUserID(settings.Owner); err != nil {
			return nil, err
		}
	}
	if settings.Group != "" {
		if store.groupID, err = lookupGroupID(settings.Group); err != nil {
			return nil, err
		}
	}
	return store, os.MkdirAll(settings.Directory, 0o755)
}

func lookupUserID(name string) (int, error) {
	if id, err := strconv.ParseUint(name, 10, 31); err == nil {
		return int(id), nil
	}
	account, err := user.Lookup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(account.Uid)
}

func lookupGroupID(name string) (int, error) {
	if id, err := strconv.ParseUint(name, 10, 31); err == nil {
		return int(id), nil
	}
	group, err := user.LookupGroup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(group.Gid)
}

// getPath returns the path of a file in the store's directory.
func (s *fileStore) getPath(elements ...string) string {
	return filepath.Join(s.settings.Directory, filepath.Join(elements...))
}

// write makes files, keyed by name, the current generation. A crash leaves either generation whole.
func (s *fileStore) write(files map[string][]byte) error {
	if s.isCurrent(files) {
		return nil // as after most restarts
	}
	if err := os.MkdirAll(s.settings.Directory, 0o755); err != nil {
		return err
	}
	if err := credentials.CheckKeyReplaceable(s.settings.Directory); err != nil {
		return err
	}
	generation, err := os.MkdirTemp(s.settings.Directory, generationPrefix)
	if err != nil {
		return err
	}
	previous, _ := os.Readlink(s.getPath(credentials.CurrentLink))
	if err = s.fillGeneration(generation, files); err == nil {
		err = s.replaceLink(credentials.CurrentLink, filepath.Base(generation))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(generation))
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if err := s.replaceLink(name, filepath.Join(credentials.CurrentLink, name)); err != nil {
			return err
		}
	}
	if err := disk.Directory(s.settings.Directory).Sync(); err != nil {
		return err
	}
	return s.removeGenerationsExcept(filepath.Base(generation), previous)
}

// isCurrent reports whether each visible name already links to its content, with its mode and owner.
func (s *fileStore) isCurrent(files map[string][]byte) bool {
	for name, content := range files {
		if target, _ := os.Readlink(s.getPath(name)); target != filepath.Join(credentials.CurrentLink, name) || !s.isUnchanged(name, content) {
			return false
		}
	}
	return true
}

// isUnchanged reports whether the current generation's file has content, with its mode and owner.
func (s *fileStore) isUnchanged(name string, content []byte) bool {
	var info unix.Stat_t
	path := s.getPath(credentials.CurrentLink, name)
	if unix.Lstat(path, &info) != nil || info.Mode&unix.S_IFMT != unix.S_IFREG || info.Size != int64(len(content)) ||
		fs.FileMode(info.Mode).Perm() != s.getMode(name) ||
		int(info.Uid) != selectID(s.ownerID, os.Geteuid()) || int(info.Gid) != selectID(s.groupID, os.Getegid()) {
		return false
	}
	stored, err := os.ReadFile(path)
	return err == nil && bytes.Equal(stored, content)
}

func selectID(configuredID, agentID int) int {
	if configuredID < 0 {
		return agentID
	}
	return configuredID
}

func (s *fileStore) getMode(name string) fs.FileMode {
	if name == credentials.KeyFile {
		return s.keyMode
	}
	return 0o644
}

// fillGeneration writes the files, and opens the directory to readers only once all are final.
// They are written concurrently, since on a busy disk each sync in a sequence delays the delivery.
// An unchanged file is already durable, and is hard-linked if the file system allows that.
func (s *fileStore) fillGeneration(generation string, files map[string][]byte) error {
	var writes errgroup.Group
	for name, content := range files {
		if !s.isUnchanged(name, content) || os.Link(s.getPath(credentials.CurrentLink, name), filepath.Join(generation, name)) != nil {
			writes.Go(func() error { return s.createFile(generation, name, content) })
		}
	}
	if err := errors.Join(writes.Wait(), os.Chmod(generation, 0o755)); err != nil {
		return err
	}
	return disk.Directory(generation).Sync()
}

func (s *fileStore) createFile(generation, name string, content []byte) error {
	file, err := disk.Directory(generation).Create(name, s.getMode(name))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, os.Lchown(filepath.Join(generation, name), s.ownerID, s.groupID), file.Sync(), file.Close())
}

func (s *fileStore) replaceLink(name, target string) error {
	if existing, _ := os.Readlink(s.getPath(name)); existing == target {
		return nil
	}
	temporary := s.getPath(".link.tmp")
	_ = os.Remove(temporary) // It exists only after a crash.
	if err := os.Symlink(target, temporary); err != nil {
		return err
	}
	return os.Rename(temporary, s.getPath(name))
}

func (s *fileStore) removeGenerationsExcept(retained ...string) error {
	entries, err := os.ReadDir(s.settings.Directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), generationPrefix) && !slices.Contains(retained, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(s.getPath(entry.Name())))
		}
	}
	return err
}

// reload tells the workload that its files have changed.
func (s *fileStore) reload(ctx context.Context) error {
	return errors.Join(s.runReloadCommand(ctx), s.sendReloadSignal())
}

func (s *fileStore) runReloadCommand(ctx context.Context) error {
	arguments := s.settings.ReloadCommand
	if len(arguments) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reloadTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.WaitDelay = s.settings.Directory, time.Second
	// ErrWaitDelay means that the command succeeded and left a daemon that holds its output.
	if output, err := command.CombinedOutput(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("reload command %q: %w: %.500s", arguments, err, strings.TrimSpace(string(output)))
	}
	return nil
}

// sendReloadSignal succeeds if the workload is not running, since it reads the files when it starts.
func (s *fileStore) sendReloadSignal() error {
	if s.settings.PIDFile == "" {
		return nil
	}
	text, err := config.ReadText(s.settings.PIDFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	pid, ok := parsePID(text)
	if !ok {
		return fmt.Errorf("%s does not hold a positive process ID", s.settings.PIDFile)
	}
	if err := syscall.Kill(pid, s.settings.ParseReloadSignal()); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send %s to process %d: %w", s.settings.ReloadSignal, pid, err)
	}
	return nil
}

// parsePID rejects zero and negative IDs, which would signal whole process groups.
func parsePID(text string) (pid int, ok bool) {
	parsed, err := strconv.ParseInt(strings.TrimSpace(text), 10, 32)
	return int(parsed), err == nil && parsed > 0
}
