package sim

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"math/big"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// fetchRevocationList returns the verified latest CRL of replica, and the length of its patch to base.
func fetchRevocationList(t *testing.T, w *Workload, replica *Replica, base *x509.RevocationList) (*x509.RevocationList, int) {
	t.Helper()
	var reply *protocol.Committed
	query := protocol.RevocationListQuery{BaseIndex: cmp.Or(base.Number, new(big.Int)).Int64()}
	w.Call(replica, &protocol.GetRevocationList{Query: query}, func(message protocol.Message, err error) {
		require(t, err)
		reply = message.(*protocol.Committed)
	})
	require(t, w.cluster.RunUntil(time.Second, "the CRL is served", func() bool { return reply != nil }))
	der, err := crl.ApplyPatch(base.Raw, reply.Signed)
	require(t, err)
	list, err := w.chain.VerifyRevocationList(der, &reply.Receipt)
	require(t, err)
	return list, len(reply.Signed)
}

func TestRevocationListIsServedWhileEveryBatchReplacesIt(t *testing.T) {
	cluster := newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	const instanceCount = 200
	var submissions []*Submission
	for number := range instanceCount {
		submissions = append(submissions, workload.Submit(workload.buildIssue("web", number), []ed25519.PrivateKey{workload.Key}, nil))
	}
	for _, submission := range submissions {
		require(t, cluster.RunUntil(10*time.Second, "the certificate is issued", submission.HasEnded))
	}
	revokedCount := 0
	for number := range instanceCount {
		cluster.After(time.Duration(number)*5*time.Millisecond, func() {
			revocation := &schema.RevokeInstance{Name: workload.buildIssue("web", number).Name}
			workload.Submit(revocation, cluster.AdminKeys[:2], func(*Submission) { revokedCount++ })
		})
	}
	list, listCount := new(x509.RevocationList), 0
	for step := 0; len(list.RevokedCertificateEntries) < instanceCount; step++ {
		previousCount, expectedCount := len(list.RevokedCertificateEntries), revokedCount
		list, _ = fetchRevocationList(t, workload, cluster.Replicas[0], list)
		if step > 10_000 {
			t.Fatalf("the CRL has %d entries, expected %d", len(list.RevokedCertificateEntries), expectedCount)
		}
		if len(list.RevokedCertificateEntries) > previousCount {
			listCount++
		}
	}
	if listCount < 5 {
		t.Errorf("%d lists were served during a second of revocations, expected at least 5", listCount)
	}
	if _, length := fetchRevocationList(t, workload, cluster.Replicas[1], list); length > len(list.Raw)/10 {
		t.Errorf("patch to the same CRL of %d bytes has %d", len(list.Raw), length)
	}
}

func TestRevokedHostGetsTheRevocationList(t *testing.T) {
	cluster, workload := bootCluster(t)
	require(t, workload.Drain(5*time.Second))
	require(t, workload.Administer(&schema.RevokeHost{Host: workload.getHostName()}))
	require(t, cluster.RunFor(100*time.Millisecond))
	list, _ := fetchRevocationList(t, workload, cluster.Replicas[0], new(x509.RevocationList))
	if count := len(list.RevokedCertificateEntries); count == 0 || count != len(workload.Issued) {
		t.Errorf("the CRL has %d entries, expected %d", count, len(workload.Issued))
	}
	var reply protocol.Message
	session := cluster.Replicas[0].Node.NewSession(schema.PublicKey{1}, func(frame protocol.Frame) { reply = frame.Message })
	session.Handle(protocol.Frame{CallID: 1, Message: &protocol.GetRevocationList{}})
	if _, isList := reply.(*protocol.Committed); !isList {
		t.Errorf("a key that was never enrolled got %+v, expected the CRL", reply)
	}
}

// fetchStaleRevocationList returns the reply of replica to a query that accepts any CRL.
func fetchStaleRevocationList(t *testing.T, cluster *Cluster, replica *Replica) (reply protocol.Message) {
	t.Helper()
	session := replica.Node.NewSession(schema.PublicKey{1}, func(frame protocol.Frame) { reply = frame.Message })
	session.Handle(protocol.Frame{CallID: 1, Message: &protocol.GetRevocationList{Query: protocol.RevocationListQuery{MinIndex: 1}}})
	require(t, cluster.RunUntil(5*time.Second, "the query is answered", func() bool { return reply != nil }))
	if _, isList := reply.(*protocol.Committed); !isList {
		t.Fatalf("%s replied with %+v, expected a CRL", replica.Name, reply)
	}
	return reply
}

func TestRestartWithoutAQuorumKeepsTheRevocationListsAndTheBundle(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	require(t, workload.Administer(&schema.RotateRoot{}))
	require(t, cluster.RunUntil(time.Minute, "the second root is published", func() bool {
		return len(cluster.Replicas[0].Node.CommittedView().Publication().Lists) == 2
	}))
	require(t, cluster.RunFor(3*time.Second))
	expected := fetchStaleRevocationList(t, cluster, cluster.Replicas[0])
	for range 2 {
		crashAll(cluster.Replicas...)
		startAll(cluster.Replicas[:4]...)
		if actual := fetchStaleRevocationList(t, cluster, cluster.Replicas[0]); !bytes.Equal(wire.Marshal(actual), wire.Marshal(expected)) {
			t.Fatalf("the reply after a restart is %+v, expected %+v", actual, expected)
		}
	}
}

func TestRestartWithAQuorumPrefersTheLatestRevocationListToTheStoredOne(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	replica, issue := cluster.Replicas[6], workload.buildIssue("web", 1)
	workload.Avoid(replica)
	require(t, cluster.RunUntil(5*time.Second, "the certificate is issued", workload.Submit(issue, []ed25519.PrivateKey{workload.Key}, nil).HasEnded))
	require(t, cluster.RunFor(2*time.Second))
	replica.Crash()
	require(t, workload.Administer(&schema.RevokeInstance{Name: issue.Name}))
	replica.Start()
	list, err := x509.ParseRevocationList(fetchStaleRevocationList(t, cluster, replica).(*protocol.Committed).Signed)
	require(t, err)
	if count := len(list.RevokedCertificateEntries); count != 1 {
		t.Errorf("the first served CRL has %d entries, expected 1", count)
	}
}
