package consul

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/schema"
)

const (
	fileSuffix        = ".json"
	fileCheckInterval = time.Second
)

func formatFileName(id string) string {
	return fmt.Sprintf("%x%s", sha256.Sum256([]byte(id)), fileSuffix)
}

// saveResults returns nil once the file of s has every result from before the call.
func (r *Registry) saveResults(ctx context.Context, s *serviceState) error {
	if err := s.fileLock.lock(ctx); err != nil {
		return err
	}
	defer s.fileLock.unlock()
	r.mutex.Lock()
	isUnsaved, current := s.isUnsaved, s.current
	r.mutex.Unlock()
	if !isUnsaved {
		return nil
	}
	return r.saveRegistration(s, current)
}

// saveRegistration makes saved, which is s.current or s.next, the file of s. Nil deletes that. The caller holds fileLock.
func (r *Registry) saveRegistration(s *serviceState, saved *registration) (err error) {
	var encoded []byte
	r.mutex.Lock()
	s.inheritResults()
	s.isUnsaved = false
	if saved != nil {
		encoded, err = json.Marshal(saved)
	}
	r.mutex.Unlock()
	if err == nil {
		err = r.replaceFile(formatFileName(s.id), encoded)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		err = fmt.Errorf("the change is not stored: %w", err)
		s.isUnsaved = true // A failed write may still have replaced the file.
		if s.saveErr == nil {
			r.Logger.Warn("cannot store a registration", "id", s.id, "error", err)
		}
	}
	s.saveErr = err
	return err
}

// replaceFile deletes the file if content is nil. Only the agent can read it, since a check may have a secret header.
func (r *Registry) replaceFile(name string, content []byte) error {
	directory, err := disk.MakeDirectory(r.Directory)
	switch {
	case err != nil:
		return err
	case content == nil:
		return errors.Join(disk.RemoveIfExists(directory, name), directory.Sync())
	default:
		return disk.WriteFile(directory, name, content, 0o600)
	}
}

// markMissingFiles makes maintainFiles write each registration whose file has been deleted.
func (r *Registry) markMissingFiles() {
	entries, err := os.ReadDir(r.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // The files may still exist.
		return
	}
	isPresent := make(map[string]bool, len(entries))
	for _, entry := range entries {
		isPresent[entry.Name()] = true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, s := range r.services {
		s.isUnsaved = s.isUnsaved || s.current != nil && !isPresent[formatFileName(id)]
	}
}

// loadRegistrations skips a damaged file, and leaves it as it is: its caller registers the service again.
func (r *Registry) loadRegistrations() (stored []*registration, err error) {
	entries, err := os.ReadDir(r.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), fileSuffix) {
			continue
		}
		path := filepath.Join(r.Directory, entry.Name())
		if s, err := loadRegistration(path); err == nil {
			stored = append(stored, s)
		} else {
			r.Logger.Error("ignoring a stored registration", "path", path, "error", err)
		}
	}
	return stored, nil
}

func loadRegistration(path string) (*registration, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := new(registration)
	if err := json.Unmarshal(encoded, s); err != nil {
		return nil, err
	}
	if formatFileName(s.Definition.ID) != filepath.Base(path) || slices.ContainsFunc(s.Checks, func(c *check) bool {
		return c == nil || c.Definition == nil || c.Definition.ServiceID != s.Definition.ID || c.Definition.normalize() != nil || c.Status.validate() != nil
	}) {
		return nil, errors.New("the file has another service, or an invalid check")
	}
	_, addressErr := schema.ParseServiceAddress(s.Address)
	_, definitionErr := s.Definition.normalize()
	return s, errors.Join(s.Name.Validate(), addressErr, definitionErr)
}
