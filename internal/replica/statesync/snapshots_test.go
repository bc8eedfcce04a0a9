package statesync_test

import (
	"io/fs"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/statesync"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

const maxSnapshotCount = 2

// A limitedFS has space for maxSnapshotCount snapshots.
type limitedFS struct {
	disk.FS
	holdsSnapshots bool
}

func (d limitedFS) Sub(name string) (disk.FS, error) {
	subdirectory, err := d.FS.Sub(name)
	return limitedFS{subdirectory, name == "snapshots"}, err
}

func (d limitedFS) Create(name string, mode fs.FileMode) (disk.File, error) {
	names, err := d.List()
	if err == nil && d.holdsSnapshots && len(names) >= maxSnapshotCount {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, mode)
}

func newReplicaWithoutSnapshotSpace(t *testing.T) *envtest.Replica {
	r := envtest.NewReplica(t)
	var err error
	r.Ledger, r.Stored, err = ledger.Open(limitedFS{FS: memdisk.New(1)}, r.GetChain().Genesis(), r.Logger)
	r.RequireNoError(err)
	for _, host := range [maxSnapshotCount]string{"first", "second"} {
		head := r.CommitEnrolment(host)
		r.ReplaySource()
		r.RequireNoError(r.Ledger.SaveSnapshot(head, r.GetView()))
	}
	return r
}

// maintainSnapshots requires that one run at head, the end of the log, does not stop r.
func maintainSnapshots(r *envtest.Replica, head *schema.Head) {
	var syncer statesync.Syncer
	syncer.Init(statesync.Config{
		Env: r.Env, Peers: &r.Peers, IsBusy: func() bool { return false },
		GetCommitted: func() (*schema.Head, *state.View) { return head, r.GetView() },
	}, r.Stored)
	syncer.MaintainSnapshots()
	r.Clock.RunFor(time.Second)
	r.RequireNoError(r.Failure)
}

func TestLackOfSpaceForASnapshotDoesNotStopTheReplica(t *testing.T) {
	r := newReplicaWithoutSnapshotSpace(t)
	r.Stored.SnapshotSeal.Age = r.GetView().Parameters().Retention // another period, so a snapshot is due
	var output strings.Builder
	r.Logger = slog.New(slog.NewTextHandler(&output, nil))
	head := r.CommitEnrolment("third")
	r.ReplaySource()
	maintainSnapshots(r, head)
	if !strings.Contains(output.String(), syscall.ENOSPC.Error()) {
		t.Errorf("log is %q, expected a report of %v", output.String(), syscall.ENOSPC)
	}
}

func TestShorterRetentionFreesSpaceForTheNextSnapshot(t *testing.T) {
	r := newReplicaWithoutSnapshotSpace(t)
	parameters := r.GetChain().Genesis().Parameters
	parameters.Retention = parameters.CertificateLifetime
	r.Source.Execute(r.Source.Sign("admin", &schema.SetParameters{Parameters: parameters}))
	for r.Source.Machine.View().Seal().Age <= r.GetView().Seal().Age+parameters.Retention {
		r.Clock.RunFor(time.Minute)
		r.Source.Time = schema.TimestampOf(r.Clock.WallTime())
		r.Source.Execute()
	}
	head := r.Source.Publish()
	r.ReplaySource()

	maintainSnapshots(r, head)
	_, err := r.Ledger.FindSnapshot(ledger.AgeRange{Min: head.Seal.Age, Max: head.Seal.Age})
	r.RequireNoError(err)
}
