package sim

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const shortRetention = 10 * time.Second

// bootWithRetention starts a parallel test's cluster, whose certificate lifetime is also retention.
func bootWithRetention(t *testing.T, retention time.Duration) (*Cluster, *Workload) {
	t.Helper()
	skipIfShortened(t)
	t.Parallel()
	parameters := schema.DefaultParameters(retention)
	parameters.Retention = retention
	options := Options{Seed: *seedFlag, Parameters: parameters}
	if *logFlag {
		options.Log = os.Stderr
	}
	cluster := New(options)
	workload, err := cluster.Boot(0)
	require(t, err)
	return cluster, workload
}

// bootPruningCluster returns a cluster that logs about one bundle per retention period.
func bootPruningCluster(t *testing.T) (*Cluster, *Workload) {
	t.Helper()
	cluster, workload := bootWithRetention(t, shortRetention)
	var issueBurst func()
	issueBurst = func() {
		for range 10 {
			workload.Issue()
		}
		// Registrations fill the bundle without threshold signatures.
		workload.FloodRegistrations(cluster.Replicas[0], 30)
		if workload.StartedCount < 500 {
			cluster.After(time.Second, issueBurst)
		}
	}
	issueBurst()
	return cluster, workload
}

// requireNothingYoungPruned compares the last pruned entry's age with the newest seal's.
func requireNothingYoungPruned(t *testing.T, cluster *Cluster, replica *Replica, retention time.Duration) {
	t.Helper()
	first, entries := replica.Node.Log().FirstIndex(), cluster.Entries()
	if first == 0 {
		return
	}
	getAge := func(index int64) time.Duration {
		entry, err := schema.ParseEntry(entries[index+int64(slices.IndexFunc(entries[index:], schema.IsSeal))])
		require(t, err)
		seal, _ := entry.(*schema.Seal)
		return seal.Age
	}
	if age := getAge(int64(len(entries))-1) - getAge(first-1); age < retention {
		t.Fatalf("%s pruned entry %d at an age of %v", replica.Name, first-1, age)
	}
}

func TestPruningOverManyCyclesWithPowerLoss(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	faultTarget := cluster.Replicas[6]
	for range 25 {
		// The fault is armed just before the target's second maintenance run, which prunes.
		faultTarget.Crash()
		faultTarget.Start()
		require(t, cluster.RunFor(2*time.Second-time.Millisecond))
		faultTarget.Data.FailAt(cluster.Random.IntN(40), memdisk.PowerLoss)
		require(t, cluster.RunFor(20*time.Millisecond))
		for _, replica := range cluster.Replicas {
			if replica.Node != nil {
				requireNothingYoungPruned(t, cluster, replica, shortRetention)
			}
		}
	}
	faultTarget.Crash()
	faultTarget.Start()
	require(t, cluster.RunFor(2*time.Second))
	require(t, workload.Drain(20*time.Second, cluster.Replicas...))

	oldest, newest := workload.Issued[0], workload.Issued[len(workload.Issued)-1]
	for _, replica := range cluster.Replicas {
		log, chain := replica.Node.Log(), replica.Node.Chain()
		if _, err := log.ReadEntry(oldest.Receipt.Index); !errors.Is(err, logstore.ErrPruned) || log.FirstIndex() < 4*logstore.TileWidth {
			t.Fatalf("%s starts at index %d, and reading the oldest certificate gives %v", replica.Name, log.FirstIndex(), err)
		}
		_, err := chain.VerifyCertificate(oldest.Signed, &oldest.Receipt, nil)
		require(t, err)
		proof, err := log.ProveConsistency(oldest.Receipt.Head.Size, newest.Receipt.Head.Size)
		require(t, err)
		require(t, verify.CheckConsistency(oldest.Receipt.Head.Tree, newest.Receipt.Head.Tree, proof))
		requireReplayFromSnapshot(t, replica)
	}
}

func requireReplayFromSnapshot(t *testing.T, replica *Replica) {
	t.Helper()
	snapshot, err := replica.Node.OpenReplayStart()
	require(t, err)
	defer snapshot.Close()
	head, machine, err := ledger.ReadSnapshot(snapshot, replica.Node.Chain())
	require(t, err)
	entries, err := replica.Node.Log().ReadEntries(head.Size, replica.Node.Log().Size(), 1<<30)
	require(t, err)
	for len(entries) > 0 {
		length := slices.IndexFunc(entries, schema.IsSeal) + 1
		_, err := machine.Replay(entries[:length], state.CheckSignatures)
		require(t, err)
		entries = entries[length:]
	}
}

func TestEmptyReplicaJoinsAPrunedLogThroughASnapshot(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	require(t, cluster.RunUntil(time.Minute, "entries are pruned", func() bool {
		return !slices.ContainsFunc(cluster.Replicas, func(r *Replica) bool { return r.Node.Log().FirstIndex() < 2*logstore.TileWidth })
	}))
	joiner := cluster.Replicas[3]
	joiner.WipeData()
	requireRejoin(t, workload, joiner)
	if installed := joiner.Node.Stats().SnapshotsInstalled; installed != 1 {
		t.Errorf("%d snapshots were installed, expected 1", installed)
	}
	require(t, cluster.RunUntil(5*time.Second, "the backfill has ended", func() bool { return joiner.Node.Log().Stats().MissingTileCount == 0 }))
	requireNothingYoungPruned(t, cluster, joiner, shortRetention)
	joiner.Crash()
	joiner.Start()
	require(t, cluster.WaitUntilServing(5*time.Second, joiner))
	if installed := joiner.Node.Stats().SnapshotsInstalled; installed != 0 {
		t.Errorf("a restart installed %d snapshots", installed)
	}
}

func TestRetryOfAPrunedCertificateIsRefusedWithItsIndex(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	replica := cluster.Replicas[2]
	require(t, cluster.RunUntil(time.Minute, "entries are pruned", func() bool { return replica.Node.Log().FirstIndex() > 0 }))
	entry, err := schema.ParseEntry(workload.Issued[0].Receipt.Entry)
	require(t, err)
	logged, _ := entry.(*schema.CertificateEntry)
	workload.Call(replica, &protocol.Submit{Request: logged.Request.Marshal()}, func(_ protocol.Message, callErr error) { err = callErr })
	require(t, cluster.RunFor(callTimeout))
	if refusal, isRefusal := errors.AsType[*schema.Refusal](err); !isRefusal || refusal.Code != schema.Conflict {
		t.Errorf("the retry ends with %v, expected a final refusal on which no client signs again", err)
	}
	testutil.ExpectErrorText(t, err, fmt.Sprint("committed at index ", workload.Issued[0].Receipt.Index))
}

func TestRetryOfAPrunedChangeGetsItsReceipt(t *testing.T) {
	cluster, workload := bootPruningCluster(t)
	replica := cluster.Replicas[2]
	require(t, cluster.RunUntil(time.Minute, "entries are pruned", func() bool { return replica.Node.Log().FirstIndex() > 0 }))
	var request *schema.Request
	index := slices.IndexFunc(cluster.Entries(), func(encoded []byte) bool {
		entry, err := schema.ParseEntry(encoded)
		require(t, err)
		request = schema.RequestOf(entry)
		return request != nil && len(request.Approvals) > 0
	})
	var reply protocol.Message
	var err error
	submitRequest := func() {
		workload.Call(replica, &protocol.Submit{Request: request.Marshal()}, func(message protocol.Message, callErr error) { reply, err = message, callErr })
		require(t, cluster.RunFor(callTimeout))
	}
	submitRequest()
	committed, isCommitted := reply.(*protocol.Committed)
	if !isCommitted || committed.Receipt.Index != int64(index) {
		t.Fatalf("the retry ends with %v and error %v, expected a receipt for index %d", reply, err, index)
	}
	require(t, workload.chain.VerifyCommit(&committed.Receipt, request))

	request.Approvals = nil
	submitRequest()
	testutil.ExpectErrorText(t, err, fmt.Sprint("conflict: the request has already committed at index ", index))
}
