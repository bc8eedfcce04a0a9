package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state"
)

func TestRestoreFromBeforeAddressChangesUsesTheStoredAddresses(t *testing.T) {
	checkRestoreAfterMoves(t, func(w *Workload) { moveMembers(t, w, w.cluster.Replicas...) })
}

func TestRestoreUsesStoredAddressesThatOtherMembersHadInTheLog(t *testing.T) {
	checkRestoreAfterMoves(t, func(w *Workload) {
		unusedAddress := "unused.test:7000"
		for _, replica := range w.cluster.Replicas[:4] {
			formerAddress := replica.Address
			moveMember(t, w, replica, unusedAddress)
			unusedAddress = formerAddress
		}
	})
}

func TestEmptyMembersUseTheStoredAddressesAfterARestore(t *testing.T) {
	checkRestoreAfterMoves(t, func(w *Workload) { moveMembers(t, w, w.cluster.Replicas[:3]...) }, 3, 4, 5, 6)
}

// checkRestoreAfterMoves restores the log from before changeAddresses on all replicas but those at emptyIndexes.
func checkRestoreAfterMoves(t *testing.T, changeAddresses func(*Workload), emptyIndexes ...int) {
	t.Helper()
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	changeAddresses(workload)
	require(t, cluster.RunFor(2*time.Second))

	restoreBackup()
	crashAll(cluster.Replicas...)
	for _, index := range emptyIndexes {
		cluster.Replicas[index].WipeData()
	}
	for _, replica := range cluster.Replicas {
		startWithGenesisHints(replica)
	}
	require(t, cluster.RunFor(5*time.Second))
	call := coverDroppedBranch(cluster, buildRecoveryCall(cluster.Replicas, cluster.Replicas[:1], 1))
	call.Terms.Survivors = nil
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, call))
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
}
