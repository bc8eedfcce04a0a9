package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

// These tests cover recoveries that are abandoned, replaced or interrupted. The checker reports each vote against a promise.

func requirePhase(t *testing.T, expected protocol.RecoveryPhase, members ...*Replica) {
	t.Helper()
	for _, member := range members {
		if phase := getRecoveryStatus(t, member).Phase; phase != expected {
			t.Fatalf("%s is in the phase %q, expected %q", member.Name, phase, expected)
		}
	}
}

func TestMemberSignsOnePlanPerGeneration(t *testing.T) {
	f := newLossFixture(t, nil)
	f.startParticipants(t)
	cluster, signers := f.cluster, f.listParticipants()[:4]
	first := editAndApprove(cluster, planRecovery(t, cluster, acceptLoss(f.abandoned...)), func(r *protocol.SignRecovery) { r.Plan.Generation = 2 })
	collectSignatures(t, first, signers...)
	crashAll(signers...)
	startAll(signers...)
	requireRefusal(t, editAndApprove(cluster, first, func(r *protocol.SignRecovery) { r.Plan.LostSize++ }), "generation", signers...)
	requireRefusal(t, editAndApprove(cluster, first, func(r *protocol.SignRecovery) { r.Plan.Generation = 1 }), "generation", signers...)
	submitRecovery(t, cluster, first)
	requireRecovered(t, f.Workload, 0)
}

// The volumes return after the admins have signed. A liar shows the plan to some members before the next commit.
func TestUnusedRecoveryDoesNotStopTheCluster(t *testing.T) {
	for _, lostCount := range []int64{0, 10} {
		for _, signerCount := range []int{2, 3} {
			t.Run(fmt.Sprintf("lostCount=%d,signerCount=%d", lostCount, signerCount), func(t *testing.T) {
				cluster, workload := bootForRecovery(t)
				signers, late := cluster.Replicas[:signerCount], cluster.Replicas[4:]
				mountVolumes := unmountVolumes(late...)
				startAll(late...)
				request := editAndApprove(cluster, planRecovery(t, cluster, planner.Options{}), func(r *protocol.SignRecovery) {
					if lostCount > 0 {
						r.Plan.LostSize = r.Plan.Kept.Size + lostCount
					}
				})
				collectSignatures(t, request, signers...)
				mountVolumes()
				crashAll(signers...)
				startAll(cluster.Replicas...)
				requirePhase(t, protocol.RecoveryPromised, signers...)
				if signerCount > 2 {
					recoverCluster(t, cluster, planner.Options{})
				}
				workload.FloodRegistrations(late[0], 10)
				requireRecovered(t, workload, 2)
				requirePhase(t, protocol.RecoveryIdle, signers...)
				requireRefusal(t, request, "", cluster.Replicas[signerCount:]...)
			})
		}
	}
}

// The first plan may still become complete, so a head that only exceeds the second one proves nothing.
func TestPromiseCoversTheLargestSignedSize(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	signer := cluster.Replicas[6]
	larger := buildRequest(t, signer, func(r *protocol.SignRecovery) { r.Plan.LostSize = r.Plan.Kept.Size + 30 })
	collectSignatures(t, larger, signer)
	collectSignatures(t, buildRequest(t, signer, nil), signer)
	issueCertificate(t, workload)
	require(t, cluster.RunFor(time.Second))
	requirePhase(t, protocol.RecoveryPromised, signer)
	workload.FloodRegistrations(cluster.Replicas[0], 30)
	requireRecovered(t, workload, 2)
}

// The link of the first recovery is withheld until the second one has its signatures, or reaches a member that then applies it.
func TestHigherGenerationReplacesAWithheldLink(t *testing.T) {
	for name, isSecondLossless := range map[string]bool{"with another loss": false, "with the returned entries": true} {
		t.Run(name, func(t *testing.T) {
			f := newLossFixture(t, nil)
			f.startParticipants(t)
			cluster, participants := f.cluster, f.listParticipants()
			firstLink := collectSignatures(t, planRecovery(t, cluster, acceptLoss(f.abandoned...)), participants...)
			options, margin := acceptLoss(f.abandoned...), 0
			if isSecondLossless {
				startAll(f.abandoned...)
				options, margin = planner.Options{}, 2
			}
			secondLink := collectSignatures(t, planRecovery(t, cluster, options), participants...)
			crashAll(f.abandoned...)
			offerLinks([]schema.EpochLink{firstLink}, participants[1:]...)
			require(t, cluster.RunUntil(5*time.Second, "the first link is applied", func() bool { return cluster.checker.getGeneration() == 1 }))
			require(t, cluster.RunFor(time.Second))
			offerLinks([]schema.EpochLink{secondLink}, participants[0])
			if isSecondLossless {
				require(t, cluster.RunFor(3*time.Second)) // the members have deleted the kept entries, and fetch them again
				startAll(f.abandoned...)
			}
			requireRecovered(t, f.Workload, margin)
			if generation := participants[4].Node.Chain().Generation(); generation != 2 {
				t.Errorf("the generation is %d, expected 2", generation)
			}
		})
	}
}

// The members apply the link while their votes are lost, and three lose their data again.
func TestSecondRecoveryReplacesOneWithoutAHead(t *testing.T) {
	for name, wipesLogs := range map[string]bool{"lost WALs": false, "restored logs": true} {
		t.Run(name, func(t *testing.T) {
			f := newLossFixture(t, nil)
			f.startParticipants(t)
			cluster, participants, restoreBackup := f.cluster, f.listParticipants(), createLogBackup(t, f.survivors[0])
			link := collectSignatures(t, planRecovery(t, cluster, acceptLoss(f.abandoned...)), participants...)
			dropVotes(cluster)
			offerLinks([]schema.EpochLink{link}, participants...)
			require(t, cluster.RunFor(2*time.Second))
			requirePhase(t, protocol.RecoveryResuming, participants...)
			if wipesLogs {
				restoreBackup(participants...)
			}
			for _, replica := range f.lost {
				replica.LoseWAL()
				requireLearnerAtStart(t, replica, true)
			}
			cluster.Network.Intercept = nil
			requireKeptSize(t, cluster, link.GetStartSize())
			requireRecovered(t, f.Workload, 0)
		})
	}
}

// The plan names an earlier loss of the member, so the link must not let it vote.
func TestLinkDoesNotRecoverALaterLoss(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	member := cluster.Replicas[0]
	restartAsLearners(t, cluster, cluster.Replicas[:3])
	recoverCluster(t, cluster, planner.Options{})
	requireRecovered(t, workload, 2)
	member.WipeData()
	requireRejoin(t, workload, member)
}

// The survivor has received the whole dropped branch since the plan, and loses power at each write after the link.
func TestTruncationSurvivesPowerLossAndIsFinal(t *testing.T) {
	f := newLossFixture(t, func(f *lossFixture) { f.FloodRegistrations(f.lost[0], 20) })
	f.startParticipants(t)
	cluster, participants, source, survivor := f.cluster, f.listParticipants(), f.abandoned[0], f.survivors[1]
	request := planRecovery(t, cluster, acceptLoss(f.abandoned...))
	link := collectSignatures(t, request, participants...)
	cluster.Network.IsBlocked = func(from, to *Replica) bool {
		return from != source && to != source || from != survivor && to != survivor
	}
	source.Start()
	require(t, cluster.RunUntil(5*time.Second, "the survivor has the dropped branch", func() bool { return survivor.Node.Log().Size() >= f.droppedChain.Head.Size }))
	source.Crash()

	crashAll(participants...)
	cluster.Network.IsBlocked = nil
	dropVotes(cluster)
	startAll(participants[:4]...)
	offerLinks([]schema.EpochLink{link}, participants[:4]...)
	keys, data := survivor.Keys, survivor.Data
	for _, failsKeys := range []bool{true, false} {
		for index, hasFailed := 0, true; hasFailed; index++ {
			survivor.Crash()
			survivor.Keys, survivor.Data = keys.Clone(), data.Clone()
			survivor.Start()
			map[bool]*memdisk.Disk{true: survivor.Keys, false: survivor.Data}[failsKeys].FailAt(index, memdisk.PowerLoss)
			waitUntilApplied := func() {
				require(t, cluster.RunUntil(5*time.Second, "the survivor pads its log or stops", func() bool {
					return survivor.Failure != nil || survivor.Node != nil && survivor.Node.Log().Size() == request.Plan.GetStartSize()
				}))
			}
			waitUntilApplied()
			survivor.cancelDiskFaults()
			hasFailed = survivor.Node == nil
			survivor.Start()
			waitUntilApplied()
			if status := getRecoveryStatus(t, survivor); status.LogSize != request.Plan.GetStartSize() || status.LearnerNonce != (schema.Hash{}) {
				t.Fatalf("after a power loss at write %d with failsKeys=%t, the log has %d entries and the learner nonce is %v, expected %d and none",
					index, failsKeys, status.LogSize, status.LearnerNonce, request.Plan.GetStartSize())
			}
		}
	}
	cluster.Network.Intercept = nil
	requireRecovered(t, f.Workload, 0)
}

// The member has voted in lost epochs, and stops between its signature and the link.
func TestSignerThatMissesTheLinkTruncatesWhenItReturns(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	others, absent := cluster.Replicas[:6], cluster.Replicas[6]
	keptHead := getCommittedHead(absent)
	rotate(t, workload, slices.Repeat(others[:1], 2)...)
	issueCertificate(t, workload)
	require(t, cluster.RunFor(time.Second))
	restartAsLearners(t, cluster, others[:3])
	request := editAndApprove(cluster, planRecovery(t, cluster, planner.Options{}), func(r *protocol.SignRecovery) {
		r.Plan.Kept, r.Plan.LostSize, r.Kept = keptHead.Tree, r.Plan.Kept.Size, *schema.NewHeadProof(keptHead)
	})
	link := collectSignatures(t, request, cluster.Replicas...)
	absent.Crash()
	offerLinks([]schema.EpochLink{link}, others[0])
	requireRecovered(t, workload, 1)
	rotate(t, workload, others[1])
	absent.Start()
	requireRecovered(t, workload, 2)
}

// The copy precedes the link, so a start applies that again, and its WAL lacks the votes of the new generation. It may be the longer log.
func TestDataDirectoryFromBeforeARecoveryMakesALearner(t *testing.T) {
	for name, batchCount := range map[string]int{"kept log": 0, "longer than the recovered log": 14} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			member, backup := cluster.Replicas[0], cluster.Replicas[0].Data.Clone()
			if batchCount > 0 {
				executeWithoutCommit(t, workload, cluster.Replicas[:1], cluster.Replicas[1:], batchCount)
				backup = member.Data.Clone()
				startAll(cluster.Replicas[1:]...)
			} else {
				restartAsLearners(t, cluster, cluster.Replicas[1:4])
			}
			recoverCluster(t, cluster, planner.Options{})
			member.Start()
			waitForMargin(t, cluster, 2)
			commitOneBatch(t, workload, member)
			member.WipeData()
			member.Data = backup
			requireRejoin(t, workload, member)
			requireRecovered(t, workload, 2)
		})
	}
}

// Three members have executed a certificate. Two of them lie and sign a lossless plan without it, as do the four that lack it.
// Those four then fetch it. A signature would make a certificate whose serial number is used again and never revoked.
func TestPromisedMembersReleaseNoShareForALaterEntry(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	holders, signers := cluster.Replicas[:3], cluster.Replicas[3:]
	dropMessages(cluster, func(to *Replica, outer peermsg.Message, inner pbft.Message) bool {
		return !slices.Contains(holders, to) && (isCommitMessage(inner) || isType[*peermsg.Entries](outer))
	})
	workload.Flood(holders[0], 1)
	require(t, cluster.RunFor(100*time.Millisecond))
	collectSignatures(t, buildRequest(t, signers[0], nil), signers...)
	proof := new(schema.TreeProof)
	for _, holder := range holders {
		proof.Reports = append(proof.Reports, getRecoveryStatus(t, holder).Report)
	}
	proof.Tree = slices.MaxFunc(proof.Reports[0].Trees, func(a, b schema.Tree) int { return int(a.Size - b.Size) })

	requestCount := 0
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		if outer, _ := decodePayload(payload); isType[*peermsg.Signing](outer) {
			inner, err := issuer.Messages.Unmarshal(outer.(*peermsg.Signing).Payload)
			require(t, err)
			if slices.Contains(signers, to) && to.Node.Log().Size() >= proof.Tree.Size && isType[*issuer.SignRequest](inner) {
				requestCount++
			}
			if response, isResponse := inner.(*issuer.SignResponse); isResponse && slices.Contains(signers, from) && len(response.Shares) > 0 {
				t.Errorf("%s releases a share after its promise", from.Name)
			}
		}
		return [][]byte{payload}
	}
	callReplicas(&protocol.PrepareRecovery{Kept: proof}, signers...)
	require(t, cluster.RunFor(5*time.Second))
	if requestCount == 0 {
		t.Errorf("no promised member with the entry was asked for a share:\n%s", cluster.Describe())
	}
}
