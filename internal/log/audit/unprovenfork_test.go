package audit

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// A branch is one side of a fork that follows more recoveries than the latest records hold.
type branch struct {
	*fixture
	// incompleteMirror lacks the evicted records, so a pass that reads it proves no fork.
	intactMirror, incompleteMirror string
}

// createBranch calls extend after the recoveries, which are the same on every branch.
func createBranch(t *testing.T, extend func(*fixture)) branch {
	f := newLegacyFixture(t)
	directory := createMirrorAfterRecoveries(t, f, f, protocol.MaxRecoveryRecords+1)
	extend(f)
	intactMirror := f.syncMirror(t.TempDir(), f.syncMirror(directory, f.url))
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, logclient.EvictedRecoveriesPath)))
	return branch{f, intactMirror, directory}
}

func createLongerBranch(t *testing.T) branch {
	return createBranch(t, func(f *fixture) { f.issue("web", 20) })
}

func createShorterBranch(t *testing.T) branch {
	return createBranch(t, func(f *fixture) { f.issue("payments", 1) })
}

func requireIncompletePass(t *testing.T, o outcome) {
	t.Helper()
	if !errors.Is(o.err, ErrIncomplete) {
		t.Fatalf("error is %v with the events %v, expected an incomplete pass", o.err, o.events)
	}
}

func TestHeadOfAnUnprovenForkIsKeptForTheNextPass(t *testing.T) {
	t.Parallel()
	longer, shorter := createLongerBranch(t), createShorterBranch(t)
	for _, hasEarlierPass := range []bool{false, true} {
		config := Config{Directory: t.TempDir()}
		if hasEarlierPass {
			longer.expectSuccess(longer.runAudit(config, longer.intactMirror), 0)
		}
		withHead := Config{Directory: config.Directory, HeadPaths: []string{shorter.writeCheckpoint(shorter.GetHead())}}
		requireIncompletePass(t, longer.runAudit(withHead, longer.incompleteMirror))
		requireIncompletePass(t, longer.runAudit(config, longer.incompleteMirror))
		longer.expectProof(longer.runAuditWithMembers(7, config, longer.intactMirror), evidence.KindFork, "contradicts")
	}
}

func TestLongerBranchOfAnUnprovenForkIsKeptForTheNextPass(t *testing.T) {
	t.Parallel()
	longer, shorter, config := createLongerBranch(t), createShorterBranch(t), Config{Directory: t.TempDir()}
	shorter.runAudit(config, shorter.intactMirror)
	requireIncompletePass(t, longer.runAudit(config, longer.incompleteMirror))
	requireIncompletePass(t, shorter.runAuditWithTimeout(retryTimeout, config, shorter.intactMirror))
}

// No key of the audited branch verifies the kept head, so it proves nothing. It must still fail every pass.
func TestUnprovenForkWithARotatedKeyIsKept(t *testing.T) {
	t.Parallel()
	longer, config := createLongerBranch(t), Config{Directory: t.TempDir()}
	rotated := createBranch(t, func(f *fixture) {
		f.RotateKey(0)
		f.issue("payments", 1)
		f.GetHead().OriginSignature = nil
	})
	requireIncompletePass(t, longer.runAudit(config, longer.incompleteMirror, rotated.incompleteMirror))
	for range 2 {
		requireIncompletePass(t, longer.runAuditWithMembers(7, config, longer.intactMirror))
	}
}
