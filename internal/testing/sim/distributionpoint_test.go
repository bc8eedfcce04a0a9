package sim

import (
	"crypto/ed25519"
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// maxReplacedListAge is how long docs/roots.md lets a distribution point serve a replaced CRL.
const maxReplacedListAge = 8 * time.Second

// countServedRevocations returns the number of entries of the CRL at the distribution point of replica, or -1 if it serves none.
func countServedRevocations(t *testing.T, replica *Replica) int {
	t.Helper()
	der, err := replica.Node.FindRevocationList("0.crl")
	if err != nil {
		return -1
	}
	list, err := x509.ParseRevocationList(der)
	require(t, err)
	return len(list.RevokedCertificateEntries)
}

// issueAndRevoke adds the entry number to the CRL.
func issueAndRevoke(t *testing.T, workload *Workload, number int) {
	t.Helper()
	issue := workload.buildIssue("web", number)
	require(t, workload.cluster.RunUntil(10*time.Second, "the certificate is issued", workload.Submit(issue, []ed25519.PrivateKey{workload.Key}, nil).HasEnded))
	require(t, workload.Administer(&schema.RevokeInstance{Name: issue.Name}))
}

// dropFetches keeps every replica from catching up.
func dropFetches(cluster *Cluster) {
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return isType[*peermsg.FetchEntries](outer) || isType[*peermsg.FetchSnapshot](outer)
	})
}

// dropSignatures keeps coordinator from completing a threshold signature.
func dropSignatures(cluster *Cluster, coordinator *Replica) {
	dropMessages(cluster, func(to *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return to == coordinator && isType[*peermsg.Signing](outer)
	})
}

// hideEntriesWithLiars keeps victims from executing entries, while the first two replicas announce size 0 to them.
func hideEntriesWithLiars(cluster *Cluster, victims []*Replica) {
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		outer, inner := decodePayload(payload)
		announce, isAnnounce := outer.(*peermsg.Announce)
		switch isLiar := slices.Contains(cluster.Replicas[:2], from); {
		case !slices.Contains(victims, to):
		case isLiar && isAnnounce:
			announce.Size = 0
			payload = peermsg.Messages.Marshal(announce)
		case isLiar || inner != nil || isType[*peermsg.Entries](outer) || isType[*peermsg.SnapshotPart](outer):
			return nil
		}
		return [][]byte{payload}
	}
}

// partitionWithLiars lets victims hear only each other and two liars, which commit with the other replicas.
func partitionWithLiars(cluster *Cluster, victims []*Replica) {
	hideEntriesWithLiars(cluster, victims)
	correct := cluster.Replicas[2:]
	cluster.Network.IsBlocked = func(from, to *Replica) bool {
		return slices.Contains(correct, from) && slices.Contains(correct, to) && slices.Contains(victims, from) != slices.Contains(victims, to)
	}
}

func TestRestartedReplicaServesNoReplacedRevocationList(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	replica := cluster.Replicas[6]
	workload.Avoid(replica)
	replica.Crash()
	issueAndRevoke(t, workload, 1)
	require(t, cluster.RunFor(2*time.Second))
	dropFetches(cluster)
	cluster.After(3*time.Second, func() { cluster.Network.Intercept = nil })
	replica.Start()
	require(t, cluster.RunUntil(20*time.Second, "a CRL is served", func() bool { return countServedRevocations(t, replica) >= 0 }))
	if count := countServedRevocations(t, replica); count != 1 {
		t.Errorf("the first served CRL has %d entries, expected 1", count)
	}
}

func TestReplicaThatMissesARevocationStopsServingItsList(t *testing.T) {
	for name, isolate := range map[string]func(*Cluster, []*Replica){
		"partition": func(cluster *Cluster, minority []*Replica) {
			cluster.Network.IsBlocked = func(from, to *Replica) bool { return slices.Contains(minority, from) != slices.Contains(minority, to) }
		},
		"lag": func(cluster *Cluster, minority []*Replica) {
			dropMessages(cluster, func(to *Replica, outer peermsg.Message, inner pbft.Message) bool {
				return slices.Contains(minority, to) && (inner != nil || isType[*peermsg.Entries](outer) || isType[*peermsg.SnapshotPart](outer))
			})
		},
		"lag behind liars":                func(cluster *Cluster, minority []*Replica) { hideEntriesWithLiars(cluster, minority[:1]) },
		"partition with liars":            func(cluster *Cluster, minority []*Replica) { partitionWithLiars(cluster, minority[:1]) },
		"partition with liars and a peer": partitionWithLiars,
		"no signature": func(cluster *Cluster, minority []*Replica) {
			dropSignatures(cluster, minority[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
			minority := cluster.Replicas[5:]
			workload.Avoid(minority...)
			if count := countServedRevocations(t, minority[0]); count != 0 {
				t.Fatalf("the count of served revocations is %d, expected 0", count)
			}
			isolate(cluster, minority)
			issueAndRevoke(t, workload, 1)
			require(t, cluster.RunFor(maxReplacedListAge))
			if own, other := countServedRevocations(t, minority[0]), countServedRevocations(t, cluster.Replicas[0]); own != -1 || other != 1 {
				t.Errorf("the counts of served revocations are %d and %d, expected no list and 1", own, other)
			}
			cluster.Network.IsBlocked, cluster.Network.Intercept = nil, nil
			require(t, cluster.RunUntil(10*time.Second, "the new CRL is served", func() bool { return countServedRevocations(t, minority[0]) == 1 }))
		})
	}
}

// Four members cannot tell an outage from a partition in which two of them lie and commit with the other three.
func TestDistributionPointNeedsAQuorum(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	issueAndRevoke(t, workload, 1)
	require(t, cluster.RunFor(2*time.Second))
	crashAll(cluster.Replicas[5:]...)
	require(t, cluster.RunFor(2*maxReplacedListAge))
	if count := countServedRevocations(t, cluster.Replicas[0]); count != 1 {
		t.Errorf("with five members the count of served revocations is %d, expected 1", count)
	}
	cluster.Replicas[4].Crash()
	require(t, cluster.RunFor(maxReplacedListAge))
	if count := countServedRevocations(t, cluster.Replicas[0]); count != -1 {
		t.Errorf("with four members the count of served revocations is %d, expected no list", count)
	}
	cluster.Replicas[4].Start()
	require(t, cluster.RunUntil(10*time.Second, "the CRL is served again", func() bool { return countServedRevocations(t, cluster.Replicas[0]) == 1 }))
}

// The committed state of the replica has a replaced CRL while it catches up, which its restarted peers can no longer sign.
func TestReturningReplicaWaitsForNoSignatureOfAReplacedList(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	returning, others := cluster.Replicas[6], cluster.Replicas[:6]
	workload.Avoid(returning)
	dropSignatures(cluster, returning)
	issueAndRevoke(t, workload, 1)
	require(t, cluster.RunFor(2*time.Second))
	returning.Crash()
	issueAndRevoke(t, workload, 2)
	for range ledger.MaxRecentBatches { // a start remembers the CRLs of that many batches
		workload.FloodRegistrations(others[0], 1)
		require(t, cluster.RunFor(50*time.Millisecond))
	}
	require(t, cluster.RunFor(2*time.Second))
	for _, replica := range others {
		replica.Crash()
		replica.Start()
		require(t, cluster.WaitUntilServing(10*time.Second, replica))
	}
	dropFetches(cluster)
	cluster.After(time.Second, func() { cluster.Network.Intercept = nil })
	returning.Start()
	require(t, cluster.WaitUntilServing(10*time.Second, returning))
	require(t, cluster.RunUntil(2*time.Second, "the latest CRL is served", func() bool { return countServedRevocations(t, returning) == 2 }))
}
