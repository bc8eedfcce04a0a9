package blocking

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/host/statefile"
)

// stateLockTimeout bounds how long a process that was paused during its write delays that of another.
const stateLockTimeout = time.Second

// A fileStorage implements statefile.Storage for the state file with this path.
type fileStorage string

func (f fileStorage) GetName(suffix string) string { return string(f) + suffix }

func (f fileStorage) Read(suffix string) ([]byte, error) { return os.ReadFile(f.GetName(suffix)) }

func (f fileStorage) Update(suffix string, update func() []byte) error {
	if err := os.MkdirAll(filepath.Dir(string(f)), 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), stateLockTimeout)
	defer cancel()
	return disk.UpdatePath(ctx, f.GetName(suffix), 0o644, func() ([]byte, error) { return update(), nil })
}

// RewriteStateFile writes the state file and the address files even if they are unchanged, since they may have been deleted.
func (c *Client) RewriteStateFile() error {
	results := make(chan error, 1)
	c.loop.Post(func() { c.core.SaveFiles(true, func(err error) { results <- err }) })
	select {
	case err := <-results:
		return err
	case <-c.lifetime.Done():
		return ErrClosed
	case <-time.After(statefile.WaitTimeout):
		return fmt.Errorf("the write of %s has not ended within %v", c.config.StateFile, statefile.WaitTimeout)
	}
}
