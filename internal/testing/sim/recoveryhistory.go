package sim

import (
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

// One in secondLossSeedInterval recovery histories has two losses.
const secondLossSeedInterval = 4

var (
	// transientFaults neither step the clocks nor stop a replica after the heal.
	transientFaults = []fault{
		(*randomRun).loseMessages, (*randomRun).delayMessages, (*randomRun).dropOneKind, (*randomRun).partition, (*randomRun).pauseReplica,
		(*randomRun).crashReplica, (*randomRun).crashLeader, (*randomRun).crashAfterSigning,
	}
	hostOperations = []fault{(*randomRun).issueBurst, (*randomRun).fillTile, (*randomRun).revokeCertificate, (*randomRun).revokeActiveHost}
)

// A recoveryRun is one seed's history of data loss. Abandoned members have isOutOfService set.
type recoveryRun struct {
	*randomRun
	// The members in lost lose their data. Those in lagging stop at the loss point.
	lost, abandoned, lagging []*Replica
	// mirror, unless nil, is a data directory of the loss point, from which lost are restored.
	mirror *memdisk.Disk
	// receiptHeads are those of the operator's --receipt.
	receiptHeads []*schema.Head
	// chainReplies are those that the members served before an outage, and requests all that the admins have approved.
	chainReplies []*protocol.ChainReply
	requests     []*protocol.SignRecovery
	// withheldLinks are complete, and not yet known to any member.
	withheldLinks []schema.EpochLink
}

// RunRecovery is RunRandom for a history in which three or more members lose their data. The phases are:
//
//  1. Load, faults and lies, up to the loss point.
//  2. More of them and changes of the control record, which the lagging members or the mirror lack.
//  3. The outage, abandoned recoveries, and an operator who signs recoveries until one completes.
//  4. The dropped requests, heads, links and plans are sent again, and the abandoned members return.
//  5. Nothing of the dropped branch may be in force.
func RunRecovery(seed uint64, log io.Writer) error { return RunRecoveryWithRelays(seed, 0, log) }

// RunRecoveryWithRelays is RunRecovery for hosts with relayCount correct relays.
func RunRecoveryWithRelays(seed uint64, relayCount int, log io.Writer) (err error) {
	defer convertPanic(seed, &err)
	r, err := bootRecoveryRun(New(Options{Seed: seed, Log: log}), relayCount)
	if err != nil {
		return err
	}
	if err := r.runLoss(); err != nil || seed%secondLossSeedInterval != 0 {
		return err
	}
	return r.runLoss()
}

func bootRecoveryRun(cluster *Cluster, relayCount int) (*recoveryRun, error) {
	r := &recoveryRun{randomRun: &randomRun{Cluster: cluster, relayCount: relayCount}}
	if r.drawChance(8) && relayCount == 0 { // State version 1 cannot grant relays.
		r.Genesis.Parameters.StateVersion = uint16(1 + r.Random.IntN(schema.LatestStateVersion-1))
	}
	if err := r.runBoot(); err != nil {
		return nil, err
	}
	sched.Every(r.clock, operatorRetryInterval, r.emptyContradictedMembers)
	return r, nil
}

func (r *recoveryRun) runLoss() error {
	r.mirror, r.receiptHeads = nil, nil
	return runInOrder(r.runKeptBranch, r.runDroppedBranch, r.runOutage, r.runRecoveryRunbook, r.runRecoveredBranch, r.rejoinAbandoned, r.checkFinalState)
}

func (r *recoveryRun) drawFaults(faults []fault) []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return !r.drawChance(3) })
}

func (r *recoveryRun) startReplicas() {
	for _, replica := range r.Replicas {
		replica.Start()
	}
}

// drawRoles lets at most f members lie or be abandoned. Only a mirror or a lag of all survivors loses committed entries.
func (r *recoveryRun) drawRoles() {
	members, maxFaulty := r.listMembers(), quorum.MaxFaulty(memberCount)
	r.Random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	abandonedCount := r.Random.IntN(maxFaulty + 1)
	survivorCount := min(drawElement(r.randomRun, []int{0, 0, 1, 1, 2, 2, 2, 4}), 2*maxFaulty-abandonedCount)
	r.abandoned, r.lost = members[:abandonedCount], members[abandonedCount+survivorCount:]
	r.lagging = members[abandonedCount:][:min(survivorCount, maxFaulty)]
	for i := range maxFaulty {
		member := drawElement(r.randomRun, members)
		if i < abandonedCount {
			member = r.abandoned[i]
		}
		if r.drawChance(2) && !slices.Contains(r.lagging[:min(len(r.lagging), 1)], member) { // one survivor must supply the log
			behaviours := []string{drawElement(r.randomRun, liar.ListRecoveryBehaviours()), drawElement(r.randomRun, liar.ListBehaviours())}
			r.logf("%s lies: %v", member.Name, behaviours)
			r.Lie([]*Replica{member}, behaviours...)
		}
	}
}

func (r *recoveryRun) runKeptBranch() error {
	r.workload.Interval = randomRequestInterval
	if err := r.RunFor(time.Second); err != nil { // the members save a head
		return err
	}
	r.drawRoles()
	r.enabled = r.drawFaults(slices.Concat(transientFaults, hostOperations))
	return r.injectFaults(r.DrawDuration(0, time.Second))
}

func (r *recoveryRun) runDroppedBranch() error {
	r.logf("loss point at size %d: lagging=%v lost=%v abandoned=%v", len(r.Entries()), listNames(r.lagging), listNames(r.lost), listNames(r.abandoned))
	r.startReplicas()
	for _, member := range r.lagging {
		member.Crash()
		member.isOutOfService = true
	}
	if len(r.lagging) == 0 {
		r.mirror = drawElement(r.randomRun, r.listHonestParticipants()).Data.Clone()
		r.require(r.mirror.Remove("wal"))
	}
	r.After(r.DrawDuration(0, time.Second), r.changeControl)
	r.issueBurst()
	if err := r.RunFor(r.DrawDuration(0, time.Second)); err != nil {
		return err
	}
	r.enabled = slices.Concat(r.drawFaults(transientFaults), hostOperations)
	return r.injectFaults(r.DrawDuration(0, 2*time.Second))
}

// changeControl submits admin requests that the outage interrupts at any step.
func (r *recoveryRun) changeControl() {
	for _, member := range r.listMembers() {
		if r.drawChance(3) {
			r.administer(&schema.RequireRotation{Member: member.Name})
		}
	}
	switch r.Random.IntN(4) {
	case 0, 3:
		r.administer(&schema.RefreshShares{})
	case 1:
		// A replacement keeps the bound on faulty members only if it removes one that takes no part anyway.
		if len(r.abandoned) > 0 {
			added := r.AddReplica()
			added.Start()
			r.administer(&schema.ChangeMembership{Remove: []string{r.abandoned[0].Name}, Add: []schema.Member{added.Member}})
		}
	case 2:
		r.administer(&schema.RotateRoot{Delay: time.Hour})
	}
}

// runOutage destroys the data. Only some seeds give the operator a receipt.
func (r *recoveryRun) runOutage() error {
	r.startReplicas()
	isPowerLoss, hasReceipts := r.drawChance(3), r.drawChance(3)
	r.logf("outage at size %d, power_loss=%t", len(r.Entries()), isPowerLoss)
	for _, member := range r.Replicas {
		if member.Node != nil {
			reply := member.Node.BuildChainReply(&protocol.GetChain{})
			r.chainReplies = append(r.chainReplies, reply)
			if reply.Head != nil && hasReceipts {
				r.receiptHeads = append(r.receiptHeads, reply.Head)
			}
		}
		if isPowerLoss {
			member.Crash()
		} else {
			killProcess(member)
		}
		member.isOutOfService = slices.Contains(r.abandoned, member)
	}
	for _, member := range r.lost {
		member.WipeData()
		if r.mirror != nil {
			member.Data = r.mirror.Clone()
		}
	}
	r.startReplicas()
	return r.Err()
}

// runRecoveredBranch sends the dropped branch to the members until they all serve.
func (r *recoveryRun) runRecoveredBranch() error {
	for range 8 {
		r.After(r.DrawDuration(0, 2*time.Second), r.replayDroppedBranch)
	}
	if err := r.waitUntilHealthy(); err != nil {
		return err
	}
	r.replayDroppedBranch()
	return r.requireService()
}

// replayDroppedBranch sends one member the links, heads, plans and requests that any client may have kept.
func (r *recoveryRun) replayDroppedBranch() {
	member := drawElement(r.randomRun, r.listParticipants())
	if member.Node == nil {
		return
	}
	messages := []protocol.Message{drawElement(r.randomRun, r.requests), protocol.NewOffer(r.withheldLinks)}
	reply := drawElement(r.randomRun, r.chainReplies)
	if reply.Head != nil {
		messages = append(messages, &protocol.PrepareRecovery{Kept: schema.NewHeadProof(reply.Head)})
	}
	requests := r.checker.listDroppedRequests()
	for _, index := range r.Random.Perm(len(requests))[:min(len(requests), 8)] {
		messages = append(messages, &protocol.Submit{Request: requests[index].Marshal()})
	}
	for _, message := range messages {
		r.workload.Call(member, message, func(protocol.Message, error) {})
	}
	member.Node.ReceiveChain(reply)
}

func (r *recoveryRun) waitUntilHealthy() error {
	return r.RunUntil(recoveryTimeout, "the honest participants serve in the latest generation", func() bool {
		return !slices.ContainsFunc(r.listHonestParticipants(), func(m *Replica) bool {
			return !m.IsServing() || m.Node.Status().LearnerMark != nil || m.Node.Chain().Generation() != r.checker.getGeneration()
		})
	})
}

// rejoinAbandoned ends the lies and starts the abandoned members. A resharing must then complete, whichever ceremonies were dropped.
func (r *recoveryRun) rejoinAbandoned() error {
	r.logf("the abandoned members return")
	r.Lie(slices.DeleteFunc(slices.Clone(r.Replicas), func(m *Replica) bool { return !m.IsFaulty }))
	for _, replica := range r.Replicas {
		replica.isOutOfService = false
		replica.Start()
	}
	if err := r.waitUntilHealthy(); err != nil {
		return err
	}
	observer := r.lost[0]
	isIdle := func() bool { return observer.IsServing() && observer.Node.CommittedView().Ceremony() == nil }
	if err := r.RunUntil(recoveryTimeout, "the interrupted ceremony ends", isIdle); err != nil {
		return err
	}
	ceremonyID := observer.Node.CommittedView().LastCeremonyID()
	if err := r.workload.Administer(&schema.RefreshShares{}); err != nil {
		return err
	}
	return r.RunUntil(recoveryTimeout, "a new sharing is in force", func() bool { return isIdle() && observer.Node.CommittedView().Sharing().ID > ceremonyID })
}

func (r *recoveryRun) checkFinalState() error {
	w := r.workload
	if err := runInOrder(r.waitUntilHealthy, r.requireService, func() error { return w.drain(recoveryTimeout, r.listMembers) }); err != nil {
		return err
	}
	r.checker.checkChain("the client", w.chain)
	return r.CheckRecovery(r.listMembers()...)
}

// CheckRecovery requires of serving members that nothing of a dropped branch is in force, and that no honest member is accused.
func (c *Cluster) CheckRecovery(members ...*Replica) error {
	c.checker.checkLogs()
	c.checker.checkLosses(members[0].Node.CommittedView())
	for _, member := range members {
		c.checker.checkChain(member.Name, member.Node.Chain())
	}
	c.CheckEvidence()
	return c.Err()
}
