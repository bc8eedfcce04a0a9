package sim

import (
	"crypto/ed25519"
	"strconv"
	"strings"
	"testing"
	"time"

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

// expectPublicationWithoutAQuorum crashes three replicas as soon as operation is confirmed.
func expectPublicationWithoutAQuorum(t *testing.T, cluster *Cluster, workload *Workload, operation schema.Operation) {
	t.Helper()
	require(t, cluster.RunFor(time.Second))
	size := cluster.Replicas[0].Node.CommittedSize()
	require(t, cluster.RunUntil(5*time.Second, "the request is confirmed", workload.Submit(operation, cluster.AdminKeys[:2], nil).HasEnded))
	crashAll(cluster.Replicas[4:]...)
	require(t, cluster.RunFor(2*time.Second))
	for _, survivor := range cluster.Replicas[:4] {
		publishedSize, err := strconv.ParseInt(strings.Split(string(readCheckpoint(t, survivor)), "\n")[1], 10, 64)
		if err != nil || publishedSize <= size {
			t.Errorf("the checkpoint of %s has size %d and error %v, expected more than %d", survivor.Name, publishedSize, err, size)
		}
	}
}
