package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A postdatedBranch is a dropped branch whose heads are dated after its recovery, which is pending until survivor starts.
type postdatedBranch struct {
	cluster  *Cluster
	lost     []*Replica
	survivor *Replica
	leader   *Replica
	client   *Client
	// head is of the recovered epoch. chainReply has the link that ends that epoch, and a head of the next.
	head       *schema.Head
	chainReply *protocol.ChainReply
}

// dropPostdatedBranch abandons a leader whose clock was ahead by two thirds of max_clock_skew, and drops its key rotation.
func dropPostdatedBranch(t *testing.T, stateVersion uint16, truncates bool) *postdatedBranch {
	t.Helper()
	branch := losePostdatedBranch(t, stateVersion)
	if recoveryTime := schema.TimestampOf(branch.survivor.getWallTime()); branch.head.Seal.Time <= recoveryTime {
		t.Fatalf("the dropped head has time %v, expected it to follow the recovery's time %v", branch.head.Seal.Time, recoveryTime)
	}
	branch.submitRecovery(t, truncates)
	return branch
}

// losePostdatedBranch performs the steps of dropPostdatedBranch that precede the recovery.
func losePostdatedBranch(t *testing.T, stateVersion uint16) *postdatedBranch {
	t.Helper()
	cluster, workload := bootIdleCluster(t, stateVersion)
	leader := findLeader(t, cluster)
	backups := slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return r == leader })
	branch := &postdatedBranch{cluster: cluster, lost: backups[:5], survivor: backups[5], leader: leader, client: workload.Client}
	kept := slices.Clone(cluster.Entries())
	branch.survivor.Crash()
	workload.Avoid(branch.survivor)
	leader.ClockOffset = cluster.Genesis.Parameters.MaxClockSkew * 2 / 3
	workload.FloodRegistrations(leader, 20)
	require(t, cluster.RunFor(time.Second))
	branch.head = getCommittedHead(leader)
	rotate(t, workload, leader)
	workload.FloodRegistrations(leader, 20)
	require(t, cluster.RunFor(2*time.Second))
	branch.chainReply = leader.Node.BuildChainReply(&protocol.GetChain{})

	crashAll(cluster.Replicas...)
	resetChecker(cluster, kept)
	for _, replica := range branch.lost {
		replica.cosignedSize = 0
	}
	branch.survivor.Start()
	restartAsLearners(t, cluster, branch.lost)
	return branch
}

// submitRecovery dates the recovery by the clock of the survivor, and stops that member.
func (branch *postdatedBranch) submitRecovery(t *testing.T, truncates bool) {
	t.Helper()
	cluster := branch.cluster
	call := buildRecoveryCall(branch.lost, []*Replica{branch.survivor}, branch.chainReply.Head.Size)
	call.Terms.Abandoned = []string{branch.leader.Name}
	if !truncates {
		call.Terms.Head = nil
	}
	branch.survivor.Crash()
	signRecoveryCall(cluster, call)
	if truncates {
		_ = sendRecoveryCall(t, branch.client, branch.lost, call) // the learners truncate and restart first
		require(t, cluster.RunFor(time.Second))
	}
	require(t, sendRecoveryCall(t, branch.client, branch.lost, call))
}

func TestPendingRecoveryIgnoresADroppedLinkThatIsDatedAfterIt(t *testing.T) {
	for _, truncates := range []bool{false, true} {
		t.Run(fmt.Sprint("truncates=", truncates), func(t *testing.T) {
			branch := dropPostdatedBranch(t, 3, truncates)
			learner := branch.lost[0]
			learner.Node.ReceiveChain(branch.chainReply)
			if epoch := learner.Node.Chain().Epoch(); epoch != branch.head.Seal.Epoch {
				t.Fatalf("%s is in epoch %d, expected the recovered epoch %d", learner.Name, epoch, branch.head.Seal.Epoch)
			}
			branch.survivor.Start()
			waitForMargin(t, branch.cluster, 1)
		})
	}
}

func TestDroppedHeadThatIsDatedAfterTheRecoveryIsNoEvidence(t *testing.T) {
	branch := dropPostdatedBranch(t, 3, false)
	branch.survivor.Start()
	waitForMargin(t, branch.cluster, 1)
	require(t, branch.cluster.RunFor(time.Second))
	sendHead(branch.chainReply.Head, branch.lost...)
	for _, replica := range branch.lost {
		if stored := replica.Node.Status().Evidence; len(stored) > 0 {
			t.Errorf("%s holds the evidence %v, expected none", replica.Name, stored)
		}
	}
}

func TestDroppedHeadDoesNotStallARecoveryThatFollowsThePeakSealTime(t *testing.T) {
	branch := losePostdatedBranch(t, 3)
	crashAll(branch.lost...)
	restartAsLearners(t, branch.cluster, branch.lost) // the time must outlive the lowered size mark
	for _, learner := range branch.lost {
		if actual, expected := learner.Node.Status().PeakSealTime, branch.chainReply.Head.Seal.Time.Time(); actual.Before(expected) {
			t.Fatalf("%s has PeakSealTime %v, expected at least %v", learner.Name, actual, expected)
		}
	}
	require(t, branch.cluster.RunFor(branch.lost[0].Node.Status().PeakSealTime.Sub(branch.survivor.getWallTime())))
	branch.submitRecovery(t, true)
	sendHead(branch.head, branch.lost[0])
	branch.survivor.Start()
	waitForMargin(t, branch.cluster, 1)
}

// The recovery should complete. `septet recover` dates one so early only after the clocks were set back.
// See journal/bugs/recovery/dropped-branch-dated-after-recovery.md.
func TestKnownBugDroppedHeadThatIsDatedAfterTheRecoveryStallsIt(t *testing.T) {
	branch := dropPostdatedBranch(t, 3, true)
	sendHead(branch.head, branch.lost[0])
	branch.survivor.Start()
	require(t, branch.cluster.RunFor(15*time.Second))
	if epoch := branch.survivor.Node.Chain().Epoch(); epoch != branch.head.Seal.Epoch {
		t.Errorf("%s has reached epoch %d, %s", branch.survivor.Name, epoch, bugIsFixed)
	}
}
