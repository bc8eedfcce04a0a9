package harness

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// BuildRelease returns the path of the septet program of an earlier commit, which it builds from the repository's history.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	RequirePrograms(t, "git", "tar")
	if Run(t, "git", "cat-file", "-e", commit+"^{commit}").ExitCode != 0 {
		testutil.SkipForMissingRequirement(t, "the checkout lacks commit "+commit)
	}
	directory := t.TempDir()
	// With -trimpath the build cache serves every directory.
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" go.mod go.sum client cmd internal schema verify | tar -x -C "$2"
go build -C "$2" -trimpath -buildvcs=false -o septet ./cmd/septet`
	RunCommand(t, exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", commit, directory)).Expect(0)
	return filepath.Join(directory, "septet")
}
