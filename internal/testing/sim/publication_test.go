package sim

import (
	"crypto/ed25519"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func TestCheckpointCoversAConfirmedRevocationWithoutAQuorum(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	issue := workload.buildIssue("web", 1)
	submission := workload.Submit(issue, []ed25519.PrivateKey{workload.Key}, nil)
	require(t, cluster.RunUntil(5*time.Second, "the certificate is issued", submission.HasEnded))
	expectPublicationWithoutAQuorum(t, cluster, workload, &schema.RevokeInstance{Name: issue.Name})
}

func TestCheckpointCoversAConfirmedControlRequestWithoutAQuorum(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	expectPublicationWithoutAQuorum(t, cluster, workload, &schema.RefreshShares{})
}

// submitRevocation returns a pending revocation, and the size of the log before it.
func submitRevocation(t *testing.T, cluster *Cluster, workload *Workload, beforeSubmit func()) (revocation *Submission, size int64) {
	t.Helper()
	issue := workload.buildIssue("web", 1)
	require(t, cluster.RunUntil(5*time.Second, "the certificate is issued", workload.Submit(issue, []ed25519.PrivateKey{workload.Key}, nil).HasEnded))
	require(t, cluster.RunFor(2*time.Second))
	beforeSubmit()
	return workload.Submit(&schema.RevokeInstance{Name: issue.Name}, cluster.AdminKeys[:2], nil), cluster.Replicas[0].Node.CommittedSize()
}

func TestCheckpointCoversAConfirmedRevocationAfterACrashOfAllReplicas(t *testing.T) {
	for _, firstRestarted := range []int{0, 4} {
		t.Run(strconv.Itoa(firstRestarted), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
			revocation, size := submitRevocation(t, cluster, workload, func() {})
			require(t, cluster.RunUntil(5*time.Second, "the revocation is confirmed", revocation.HasEnded))
			crashAll(cluster.Replicas...)
			restarted := cluster.Replicas[firstRestarted:][:3]
			startAll(restarted...)
			require(t, cluster.RunFor(5*time.Second))
			expectLargerCheckpoints(t, restarted, size)
		})
	}
}

func TestRevocationIsNotConfirmedBeforeItsCheckpointIsStored(t *testing.T) {
	for name, isDropped := range map[string]func(any) bool{
		"signature":       isType[*peermsg.Signing],
		"request":         isType[*peermsg.StoreCheckpoint],
		"acknowledgement": isType[*peermsg.CheckpointStored],
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
			revocation, size := submitRevocation(t, cluster, workload, func() {
				dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool { return isDropped(outer) })
			})
			require(t, cluster.RunFor(3*time.Second))
			if committedSize := cluster.Replicas[0].Node.CommittedSize(); revocation.HasEnded() || committedSize <= size {
				t.Fatalf("HasEnded = %v at size %d, expected a revocation that has committed after size %d and is unanswered", revocation.HasEnded(), committedSize, size)
			}
			cluster.Network.Intercept = nil
			require(t, cluster.RunUntil(time.Minute, "the revocation is confirmed", revocation.HasEnded))
			expectLargerCheckpoints(t, cluster.Replicas, size)
		})
	}
}

// expectPublicationWithoutAQuorum crashes three replicas as soon as operation is confirmed.
func expectPublicationWithoutAQuorum(t *testing.T, cluster *Cluster, workload *Workload, operation schema.Operation) {
	t.Helper()
	require(t, cluster.RunFor(time.Second))
	size := cluster.Replicas[0].Node.CommittedSize()
	require(t, cluster.RunUntil(5*time.Second, "the request is confirmed", workload.Submit(operation, cluster.AdminKeys[:2], nil).HasEnded))
	crashAll(cluster.Replicas[4:]...)
	require(t, cluster.RunFor(2*time.Second))
	expectLargerCheckpoints(t, cluster.Replicas[:4], size)
}

func expectLargerCheckpoints(t *testing.T, survivors []*Replica, size int64) {
	t.Helper()
	for _, survivor := range survivors {
		if publishedSize := readCheckpointSize(t, survivor); publishedSize <= size {
			t.Errorf("the checkpoint of %s has size %d, expected more than %d", survivor.Name, publishedSize, size)
		}
	}
}

func readCheckpointSize(t *testing.T, replica *Replica) int64 {
	t.Helper()
	size, err := strconv.ParseInt(strings.Split(string(readCheckpoint(t, replica)), "\n")[1], 10, 64)
	require(t, err)
	return size
}

func TestKnownBugCheckpointOfStateVersion4OmitsAConfirmedRevocationAfterACrash(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 4)
	revocation, size := submitRevocation(t, cluster, workload, func() {})
	require(t, cluster.RunUntil(5*time.Second, "the revocation is confirmed", revocation.HasEnded))
	crashAll(cluster.Replicas...)
	isOmitted := func(replica *Replica) bool {
		startAll(replica)
		defer crashAll(replica)
		require(t, cluster.RunFor(5*time.Second))
		return readCheckpointSize(t, replica) <= size
	}
	if !slices.ContainsFunc(cluster.Replicas, isOmitted) {
		t.Error("every checkpoint has the revocation, so the bug is fixed: invert this test, and remove the known issue")
	}
}
