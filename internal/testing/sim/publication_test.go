package sim

import (
	"crypto/ed25519"
	"crypto/x509"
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

func TestRestartedReplicaServesNoReplacedRevocationList(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	replica, issue := cluster.Replicas[6], workload.buildIssue("web", 1)
	workload.Avoid(replica)
	require(t, cluster.RunUntil(5*time.Second, "the certificate is issued", workload.Submit(issue, []ed25519.PrivateKey{workload.Key}, nil).HasEnded))
	require(t, cluster.RunFor(2*time.Second))
	replica.Crash()
	require(t, workload.Administer(&schema.RevokeInstance{Name: issue.Name}))
	require(t, cluster.RunFor(2*time.Second))
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return isType[*peermsg.FetchEntries](outer) || isType[*peermsg.FetchSnapshot](outer)
	})
	cluster.After(3*time.Second, func() { cluster.Network.Intercept = nil })
	replica.Start()
	var der []byte
	require(t, cluster.RunUntil(20*time.Second, "a CRL is served", func() bool {
		der = replica.Node.FindRevocationList("0.crl")
		return der != nil
	}))
	list, err := x509.ParseRevocationList(der)
	require(t, err)
	if count := len(list.RevokedCertificateEntries); count != 1 {
		t.Errorf("the first served CRL has %d entries, expected 1", count)
	}
}
