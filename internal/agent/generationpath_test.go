package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestDirectoryInAGenerationIsRefused(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, newUnsharedStore(&config.Files{Directory: directory}).write(makeGeneration(1)))
	current, link := filepath.Join(directory, credentials.CurrentLink), filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, os.Symlink(current, link))
	for _, path := range []string{current, filepath.Join(current, "absent"), credentials.ResolveGeneration(directory), link} {
		store := newUnsharedStore(&config.Files{Directory: path})
		expectError(t, store.checkWritable(), "is a generation of")
		expectError(t, store.write(makeGeneration(2)), "is a generation of")
	}
	for name, expected := range makeGeneration(1) {
		if content, err := os.ReadFile(filepath.Join(directory, name)); string(content) != string(expected) {
			t.Errorf("%s holds %q after %v, expected %q", name, content, err, expected)
		}
	}
}
