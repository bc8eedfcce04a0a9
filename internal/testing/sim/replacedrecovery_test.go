package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// newReturningEntriesFixture returns running participants, and a recovery without a truncation that gives up a certificate,
// which only the stopped abandoned members hold, and uncommittedCount later indexes.
func newReturningEntriesFixture(t *testing.T, uncommittedCount int64) (*lossFixture, *protocol.Recover) {
	t.Helper()
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	f := &lossFixture{Workload: workload, lost: cluster.Replicas[:3], abandoned: cluster.Replicas[3:5], survivors: cluster.Replicas[5:]}
	return f, f.loseCertificate(t, uncommittedCount)
}

// loseCertificate is newReturningEntriesFixture for the roles of f, whose cluster is idle.
func (f *lossFixture) loseCertificate(t *testing.T, uncommittedCount int64) *protocol.Recover {
	t.Helper()
	cluster, workload := f.cluster, f.Workload
	crashAll(f.survivors...)
	workload.Avoid(f.survivors...)
	workload.Issue()
	require(t, workload.Drain(10*time.Second, f.lost...))
	require(t, cluster.RunFor(2*time.Second))
	f.longHead = getCommittedHead(f.abandoned[0])
	crashAll(cluster.Replicas...)
	startAll(f.survivors...)
	restartAsLearners(t, cluster, f.lost)
	require(t, cluster.RunFor(2*time.Second))
	call := buildRecoveryCall(f.lost, f.survivors, 0)
	call.Terms.Abandoned, call.Terms.LostSize = listNames(f.abandoned), f.longHead.Size+uncommittedCount
	return call
}

// stallRecovery submits first after a crash of the second survivor, whose vote it needs.
func (f *lossFixture) stallRecovery(t *testing.T, first *protocol.Recover) {
	t.Helper()
	f.survivors[1].Crash()
	signRecoveryCall(f.cluster, first)
	require(t, sendRecoveryCall(t, f.Client, f.lost, first))
	require(t, f.cluster.RunFor(time.Second))
}

func (f *lossFixture) waitForReturnedEntries(t *testing.T) {
	t.Helper()
	startAll(f.abandoned...)
	require(t, f.cluster.RunUntil(20*time.Second, "the running members hold the returned entries", func() bool {
		return !slices.ContainsFunc(f.cluster.Replicas, func(r *Replica) bool { return r.Node != nil && r.Node.Status().Size < f.longHead.Size })
	}))
}

// replaceRecovery abandons the second survivor, and requires that the returned certificate stays valid although first is replayed.
func (f *lossFixture) replaceRecovery(t *testing.T, first *protocol.Recover) {
	t.Helper()
	survivors := slices.Concat(f.abandoned, f.survivors[:1])
	call, participants := buildRecoveryCall(f.lost, survivors, 0), slices.Concat(f.lost, survivors)
	call.Terms.Abandoned = listNames(f.survivors[1:])
	if first.Terms.LostSize > call.Tree.Size {
		call.Terms.LostSize = first.Terms.LostSize
	}
	require(t, submitSignedRecovery(t, f.Client, f.lost, call))
	require(t, f.cluster.RunUntil(15*time.Second, "a batch commits", func() bool { return f.lost[0].Node.Status().Size > call.Tree.Size }))
	spreadRecovery(first, f.survivors[0], f.lost...)
	waitForMargin(t, f.cluster, 1)
	crashAll(participants...)
	startAll(participants...)
	waitForMargin(t, f.cluster, 1)
	for index := first.Tree.Size; index < first.Terms.LostSize; index++ {
		if actual, expected := isRevoked(t, f.lost[0], index), index >= call.Tree.Size; actual != expected {
			t.Fatalf("isRevoked is %t for index %d, expected %t after a recovery to size %d", actual, index, expected, call.Tree.Size)
		}
	}
}

func TestRecoveryIsRefusedOnceItsLostEntriesHaveReturned(t *testing.T) {
	for _, uncommittedCount := range []int64{0, 50} {
		t.Run(fmt.Sprint(uncommittedCount), func(t *testing.T) {
			f, first := newReturningEntriesFixture(t, uncommittedCount)
			f.survivors[1].Crash()
			f.waitForReturnedEntries(t)
			if err := submitSignedRecovery(t, f.Client, f.lost, first); !strings.Contains(fmt.Sprint(err), "which the recovery gives up") {
				t.Fatalf("the recovery returned %v, expected a refusal that names the returned entries", err)
			}
			f.replaceRecovery(t, first)
		})
	}
}

func TestReplacementOfAStalledRecoveryKeepsTheReturnedCertificates(t *testing.T) {
	for _, uncommittedCount := range []int64{0, 50} {
		t.Run(fmt.Sprint(uncommittedCount), func(t *testing.T) {
			f, first := newReturningEntriesFixture(t, uncommittedCount)
			f.stallRecovery(t, first)
			f.waitForReturnedEntries(t)
			f.replaceRecovery(t, first)
		})
	}
}

func TestReturnedCertificatesStayValidIfMembersRestartBeforeTheReplacement(t *testing.T) {
	for _, uncommittedCount := range []int64{0, 50} {
		for _, restartCount := range []int{1, 3, 6} {
			t.Run(fmt.Sprintf("uncommittedCount=%d,restartCount=%d", uncommittedCount, restartCount), func(t *testing.T) {
				f, first := newReturningEntriesFixture(t, uncommittedCount)
				f.stallRecovery(t, first)
				f.waitForReturnedEntries(t)
				crashAll(f.cluster.Replicas[:restartCount]...)
				startAll(f.cluster.Replicas[:restartCount]...)
				require(t, f.cluster.RunFor(3*time.Second))
				f.replaceRecovery(t, first)
			})
		}
	}
}

// The abandoned members restore the quorum while the learners are still in their initial view, in which they abstain.
func TestLearnersQueueNoRecordLossWhileASurvivorIsAbsent(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	f := &lossFixture{Workload: workload, survivors: cluster.Replicas[:2], lost: cluster.Replicas[2:5], abandoned: cluster.Replicas[5:]}
	first := f.loseCertificate(t, 0)
	f.survivors[1].Crash()
	signRecoveryCall(f.cluster, first)
	require(t, sendRecoveryCall(t, f.Client, f.lost[:2], first))
	require(t, f.cluster.RunFor(time.Second))
	f.waitForReturnedEntries(t)
	f.replaceRecovery(t, first)
	if entryCount := countRecordLosses(t, f.cluster, first); entryCount != 0 {
		t.Errorf("the log has %d RecordLoss entries of the replaced recovery, expected none", entryCount)
	}
}

// The learners submit their RecordLoss while they hear the second survivor, which crashes before any batch commits.
func TestQueuedRecordLossRevokesNothingAfterAReplacement(t *testing.T) {
	for _, uncommittedCount := range []int64{0, 50} {
		for _, isFetchedFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("uncommittedCount=%d,isFetchedFirst=%t", uncommittedCount, isFetchedFirst), func(t *testing.T) {
				f, first := newReturningEntriesFixture(t, uncommittedCount)
				dropMessages(f.cluster, func(_ *Replica, _ peermsg.Message, inner pbft.Message) bool {
					return isType[*pbft.Proposal](inner) || isType[*pbft.Vote](inner) || isType[*pbft.Echo](inner)
				})
				f.stallRecovery(t, first)
				if isFetchedFirst {
					f.waitForReturnedEntries(t)
					crashAll(f.abandoned...)
				}
				startAll(f.survivors[1])
				require(t, f.cluster.RunFor(10*time.Second))
				f.survivors[1].Crash()
				f.waitForReturnedEntries(t)
				require(t, f.cluster.RunFor(20*time.Second)) // the view ends, and the next needs the survivor
				f.cluster.Network.Intercept = nil
				f.replaceRecovery(t, first)
				if countRecordLosses(t, f.cluster, first) == 0 {
					t.Error("the log has no RecordLoss of the first recovery, expected the queued requests")
				}
			})
		}
	}
}

func countRecordLosses(t *testing.T, cluster *Cluster, call *protocol.Recover) (entryCount int) {
	t.Helper()
	for _, encoded := range cluster.Entries() {
		entry, err := schema.ParseEntry(encoded)
		require(t, err)
		if request := schema.RequestOf(entry); request != nil {
			if operation, isRecordLoss := request.Operation.(*schema.RecordLoss); isRecordLoss && operation.Recovery.Terms.Time == call.Terms.Time {
				entryCount++
			}
		}
	}
	return entryCount
}

func TestPartitionedMemberFetchesNoDroppedBranch(t *testing.T) {
	for _, liarCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("liarCount=%d", liarCount), func(t *testing.T) { checkPartitionedMember(t, liarCount) })
	}
}

// checkPartitionedMember lets liarCount participants announce across the partition that they have executed no batch since the recovery.
func checkPartitionedMember(t *testing.T, liarCount int) {
	f := newLossFixture(t)
	cluster, partitioned, abandoned := f.cluster, f.abandoned[0], f.abandoned[1]
	partitioned.cosignedSize = 0
	restartAsLearners(t, cluster, f.abandoned[:1])
	f.startParticipants(t)
	learners := slices.Concat(f.lost, f.abandoned[:1])
	call := buildRecoveryCall(learners, f.survivors, 0)
	call.Terms.Abandoned, call.Terms.LostSize = []string{abandoned.Name}, f.longHead.Size
	f.survivors[1].Crash()
	require(t, submitSignedRecovery(t, f.Client, learners, call))
	cluster.Network.IsBlocked = func(from, to *Replica) bool {
		return slices.Contains(f.abandoned, from) != slices.Contains(f.abandoned, to)
	}
	startAll(f.survivors[1])
	require(t, cluster.WaitUntilServing(30*time.Second, slices.Concat(f.lost, f.survivors)...))
	startAll(abandoned)
	abandoned.process.checkedSize = f.longHead.Size // its entries are those of the dropped branch
	announce := &peermsg.Announce{Epoch: call.Terms.Epoch, Size: call.Tree.Size, ExecutedSlot: getCommittedHead(partitioned).Seal.Slot}
	for range 15 {
		for _, liar := range f.lost[:liarCount] {
			deliverAfter(0, liar, partitioned, announce)
		}
		require(t, cluster.RunFor(time.Second))
	}
	if size := partitioned.Node.Log().Size(); size != call.Tree.Size {
		t.Fatalf("%s has %d entries, expected the %d that the recovery keeps", partitioned.Name, size, call.Tree.Size)
	}
	abandoned.Crash()
	cluster.Network.IsBlocked = nil
	require(t, cluster.WaitUntilServing(30*time.Second, partitioned))
}
