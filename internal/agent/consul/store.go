package consul

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/schema"
)

const fileSuffix = ".json"

func formatFileName(id string) string {
	return fmt.Sprintf("%x%s", sha256.Sum256([]byte(id)), fileSuffix)
}

// saveRegistration writes a file that only the agent can read, since a check may have a secret header.
func (r *Registry) saveRegistration(s *registration) error {
	r.mutex.Lock()
	encoded, err := json.Marshal(s)
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	directory, err := disk.MakeDirectory(r.Directory)
	if err != nil {
		return err
	}
	return disk.WriteFile(directory, formatFileName(s.Definition.ID), encoded, 0o600)
}

func (r *Registry) deleteRegistration(id string) error {
	directory, err := disk.MakeDirectory(r.Directory)
	if err != nil {
		return err
	}
	return errors.Join(disk.RemoveIfExists(directory, formatFileName(id)), directory.Sync())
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
