package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/schema"
)

// A member that has acknowledged the ceremony loses its last shares as soon as the others have too.
func TestMemberThatLostItsPendingSharesIsImpaired(t *testing.T) {
	cluster, workload := bootClusterAtStateVersion(t, 1)
	restored, late := cluster.Replicas[5], cluster.Replicas[6]
	restoreBackup := createBackup(restored)
	cluster.Replicas[4].Pause(200 * time.Millisecond) // so that no one batch holds all the encryption keys
	require(t, workload.Administer(&schema.RefreshShares{}))
	require(t, cluster.RunUntil(5*time.Second, late.Name+" has posted its encryption keys", func() bool {
		return restored.Node.CommittedView().Ceremony() != nil && !slices.Contains(restored.Node.Status().CeremonyWaitingFor, late.Name)
	}))
	late.Crash()
	require(t, cluster.RunFor(time.Second))
	restoreBackup()
	require(t, cluster.WaitUntilServing(5*time.Second, restored))
	status := restored.Node.Status()
	if !slices.Equal(status.CeremonyWaitingFor, []string{late.Name}) {
		t.Fatalf("the ceremony waits for %v, expected %s alone", status.CeremonyWaitingFor, late.Name)
	}
	requireImpairments(t, restored, health.LacksShares)
}
