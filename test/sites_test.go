package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// A limit of the bandwidth makes the program start again in a network namespace, which has ports of its own.
func TestSitesKeepsItsDirectoryUnderALimitedBandwidth(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "unshare", "ip", "tc")
	if os.Geteuid() != 0 {
		testutil.SkipForMissingRequirement(t, "a network namespace needs root")
	}
	harness.AcquireSlots(t, 1)
	directory := filepath.Join(t.TempDir(), "cluster")
	result := harness.Run(t, harness.BuildProgram(t, "septet-fleet"), "sites", "--bandwidth", "100", "--dir", directory, "--", "--no-such-flag")
	if _, err := os.Stat(filepath.Join(directory, "r1")); err != nil {
		t.Errorf("the cluster has not started in --dir: %v\n%+v", err, result)
	}
}
