package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

func bootIdentityHost(t *testing.T, lifetime time.Duration, count int) (*Cluster, *Workload, *IdentityHost) {
	t.Helper()
	cluster := newCluster(t)
	cluster.Genesis.Parameters = schema.DefaultParameters(lifetime)
	workload, err := cluster.Boot(0)
	require(t, err)
	h := cluster.StartIdentityHost(workload.Key, count)
	require(t, h.WaitUntilRenewed(10*time.Second))
	return cluster, workload, h
}

// getMaxRenewalCount returns how often the certificate can reach 40% of its lifetime within duration. It is backdated.
func getMaxRenewalCount(credential *renewal.Credential, duration time.Duration) int {
	leaf := credential.Leaf
	minInterval := leaf.NotBefore.Add(leaf.NotAfter.Sub(leaf.NotBefore) * 4 / 10).Sub(credential.Receipt.Head.Seal.Time.Time())
	return 1 + int(duration/minInterval)
}

func TestIdentitiesStayValidBesideTwoLiars(t *testing.T) {
	const lifetime, identityCount = 20 * time.Second, 4
	cluster, _, h := bootIdentityHost(t, lifetime, identityCount)
	cluster.Lie(cluster.Replicas[5:], "forge-receipts", "false-refusals", "forge-names", "discard-requests")
	h.Prefer(cluster.Replicas[5:]...)
	for end := cluster.Now() + 2*lifetime; cluster.Now() < end; {
		require(t, cluster.RunFor(100*time.Millisecond))
		for index, identity := range h.Identities {
			if credential, err := identity.GetUsableCredential(); credential == nil {
				t.Fatalf("identity %d has no valid certificate at %v: %v", index, cluster.Now(), err)
			}
		}
	}
	if maxCount := identityCount * (1 + getMaxRenewalCount(h.Credentials[0], 2*lifetime)); h.IssueCount > maxCount {
		t.Errorf("the host has obtained %d certificates in two lifetimes, expected at most %d", h.IssueCount, maxCount)
	}
}

func TestIdentitiesReturnAfterAnOutageThatOutlastsTheirCertificates(t *testing.T) {
	cluster, _, h := bootIdentityHost(t, 6*time.Hour, 4)
	crashAll(cluster.Replicas...)
	cluster.ClockOffset += 7 * time.Hour
	h.Restart()
	require(t, cluster.RunFor(2*time.Minute))
	startAll(cluster.Replicas...)
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	require(t, h.WaitUntilRenewed(5*time.Second))
}

func TestRevokedCertificateIsReplacedAlsoIfTheHostWasStopped(t *testing.T) {
	cluster, workload, h := bootIdentityHost(t, 6*time.Hour, 2)
	for index, isStopped := range []bool{false, true} {
		revoked := h.Credentials[index]
		if isStopped {
			h.Crash()
		}
		require(t, workload.Administer(&schema.RevokeCertificate{Name: h.GetInstanceName(index), Index: revoked.Receipt.Index, KeepInstance: true}))
		if isStopped {
			h.Restart()
		}
		require(t, cluster.RunUntil(names.MaxStaleness, "the certificate is replaced", func() bool {
			credential, _ := h.Identities[index].GetUsableCredential()
			if isStopped && credential == revoked {
				t.Fatal("the restarted host offers the revoked certificate")
			}
			return credential != nil && credential != revoked
		}))
	}
	if h.IssueCount != 4 {
		t.Errorf("the host has obtained %d certificates, expected 4", h.IssueCount)
	}
}

func TestWrongHostClockNeitherDelaysNorRepeatsARenewal(t *testing.T) {
	const lifetime = 20 * time.Second
	cluster, _, h := bootIdentityHost(t, lifetime, 1)
	for _, offset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		h.ClockOffset, h.IssueCount = offset, 0
		require(t, cluster.RunFor(lifetime))
		if maxCount := getMaxRenewalCount(h.Credentials[0], lifetime); h.IssueCount < 1 || h.IssueCount > maxCount {
			t.Errorf("with a clock offset of %v the host has obtained %d certificates in a lifetime, expected 1 to %d", offset, h.IssueCount, maxCount)
		}
	}
}
