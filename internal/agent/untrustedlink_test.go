package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// createUntrustedLink returns a link to target that a user other than the agent's can replace.
func createUntrustedLink(t *testing.T, target string) string {
	path := filepath.Join(t.TempDir(), "tls")
	testutil.RequireNoError(t, os.Chmod(filepath.Dir(path), 0o775))
	testutil.RequireNoError(t, os.Symlink(target, path))
	return path
}

func TestReloadCommandDoesNotRunBehindAnUntrustedLink(t *testing.T) {
	target := t.TempDir()
	settings := &config.Files{Directory: createUntrustedLink(t, target), ReloadCommand: []string{"sh", "-c", `echo "$PWD" >> reloads`}}
	expectError(t, runReloadCommand(t.Context(), settings), "symbolic link")
	settings.Directory = target
	expectError(t, runReloadCommand(t.Context(), settings), "")
	if content, _ := os.ReadFile(filepath.Join(target, "reloads")); string(content) != testutil.Must(filepath.EvalSymlinks(target))+"\n" {
		t.Errorf("the command ran in %q, expected once in %s", content, target)
	}
}

func TestStoredFilesAreNotReadThroughAnUntrustedLink(t *testing.T) {
	t.Parallel()
	target, linkingDirectory := t.TempDir(), t.TempDir()
	cluster, running := startTestAgent(t, target)
	waitForFiles(t, running, target, 0)
	for _, name := range append([]string{credentials.CurrentLink, credentials.RevocationListFile}, credentials.IssuedFiles...) {
		testutil.RequireNoError(t, os.Symlink(filepath.Join(target, name), filepath.Join(linkingDirectory, name)))
	}
	for _, directory := range []string{createUntrustedLink(t, target), linkingDirectory, target} {
		c := newTestClient(t, cluster, nil)
		testutil.Must(c.GetHead(t.Context()))
		i := &instance{agent: newTestAgent(new(config.Host), c), service: &config.Service{Name: "web", Instance: "w0", KeyType: "p256", Files: &config.Files{Directory: directory}}}
		i.restoreRevocationList(i.getDirectory())
		hasCredential, hasList := i.loadStoredCredential(i.getDirectory()) != nil, i.getSnapshot().revocationList != nil
		if expected := directory == target; hasCredential != expected || hasList != expected {
			t.Errorf("%s: credential is read: %t, CRL is read: %t, expected %t", directory, hasCredential, hasList, expected)
		}
	}
}
