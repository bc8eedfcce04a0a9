package blocking

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// readAddressFile returns the unvalidated addresses in the file named StateFile with suffix. It only reports an unusable file.
func (c *Config) readAddressFile(suffix string) []string {
	if c.StateFile == "" {
		return nil
	}
	text, err := os.ReadFile(c.StateFile + suffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("ignoring an address file", "error", err)
	}
	return strings.Fields(string(text))
}

// writeAddressFile replaces the file named StateFile with suffix. It only reports a failure.
func (c *Config) writeAddressFile(suffix string, addresses []string) {
	path := c.StateFile + suffix
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err == nil {
		err = renameio.WriteFile(path, []byte(strings.Join(addresses, "\n")+"\n"), 0o644)
	}
	if err != nil {
		c.Logger.Warn("cannot write an address file", "file", path, "error", err)
	}
}
