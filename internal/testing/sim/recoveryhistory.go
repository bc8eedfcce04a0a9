package sim

import (
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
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
	// recoverableOperations are those whose loss never makes the members refuse a recovery.
	recoverableOperations = []fault{(*randomRun).issueBurst, (*randomRun).fillTile, (*randomRun).revokeCertificate, (*randomRun).revokeActiveHost}
)

// A recoveryRun is one seed's history of data loss. Abandoned members have isOutOfService set.
type recoveryRun struct {
	*randomRun
	// The members in lost lose their data. Those in lagging stop at the loss point.
	lost, abandoned, lagging []*Replica
	// mirror, unless nil, is a data directory of the loss point, from which lost are restored.
	mirror *memdisk.Disk
	// receiptHead, unless nil, is that of the operator's --receipt.
	receiptHead *schema.Head
	acceptsLoss bool
	// chainReplies are those that the members served before the outage.
	chainReplies []*protocol.ChainReply
}

// RunRecovery is RunRandom for a history in which three or more members lose their data. The phases are:
//
//  1. Load, faults and lies, up to the loss point.
//  2. More of them, which the lagging members or the mirror lack.
//  3. The outage, and an operator who signs recoveries until one completes.
//  4. The dropped requests, heads and links are sent again, and the abandoned members return.
//  5. Nothing of the dropped branch may be in force.
func RunRecovery(seed uint64, log io.Writer) (err error) {
	defer convertPanic(seed, &err)
	first, err := bootRecoveryRun(New(Options{Seed: seed, Log: log}))
	if err != nil {
		return err
	}
	if err := first.runLoss(); err != nil || seed%secondLossSeedInterval != 0 {
		return err
	}
	return (&recoveryRun{randomRun: first.randomRun, chainReplies: first.chainReplies}).runLoss()
}

func bootRecoveryRun(cluster *Cluster) (*recoveryRun, error) {
	r := &recoveryRun{randomRun: &randomRun{Cluster: cluster}}
	if err := r.runBoot(); err != nil {
		return nil, err
	}
	sched.Every(r.clock, recoveryRetryInterval, r.emptyContradictedMembers)
	return r, nil
}

func (r *recoveryRun) runLoss() error {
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
	r.abandoned, r.lost, r.acceptsLoss = members[:abandonedCount], members[abandonedCount+survivorCount:], r.drawChance(3)
	r.lagging = members[abandonedCount:][:min(survivorCount, maxFaulty)]
	for i := range maxFaulty {
		member := drawElement(r.randomRun, members)
		if i < abandonedCount {
			member = r.abandoned[i]
		}
		if r.drawChance(3) && !slices.Contains(r.lagging[:min(len(r.lagging), 1)], member) { // one survivor must supply the log
			behaviours := []string{drawElement(r.randomRun, liar.ListBehaviours()), drawElement(r.randomRun, liar.ListBehaviours())}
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
	r.enabled = r.drawFaults(slices.Concat(transientFaults, recoverableOperations))
	return r.injectFaults(r.DrawDuration(0, time.Second))
}

func (r *recoveryRun) runDroppedBranch() error {
	r.logf("loss point at size %d: lagging=%v lost=%v abandoned=%v", len(r.Entries()), listNames(r.lagging), listNames(r.lost), listNames(r.abandoned))
	r.startReplicas()
	for _, member := range r.lagging {
		member.Crash()
		member.isOutOfService = true
	}
	rotatable := r.abandoned // beside survivors, a member whose rotation is lost must be abandoned
	if len(r.lagging) == 0 {
		r.mirror, rotatable = drawElement(r.randomRun, r.listHonestParticipants()).Data.Clone(), r.listMembers()
		r.require(r.mirror.Remove("wal"))
	}
	for _, member := range rotatable {
		if r.drawChance(3) {
			r.administer(&schema.RequireRotation{Member: member.Name})
		}
	}
	r.refreshShares()
	r.issueBurst()
	if err := r.RunFor(r.DrawDuration(0, time.Second)); err != nil {
		return err
	}
	r.enabled = slices.Concat(r.drawFaults(transientFaults), recoverableOperations)
	return r.injectFaults(r.DrawDuration(0, 2*time.Second))
}

// runOutage destroys the data. Only some seeds give the operator a receipt.
func (r *recoveryRun) runOutage() error {
	r.startReplicas()
	isPowerLoss, newest := r.drawChance(3), r.workload.head
	r.logf("outage at size %d, power_loss=%t", len(r.Entries()), isPowerLoss)
	r.invariants.isSuspended = true
	for _, member := range r.Replicas {
		if member.Node != nil {
			reply := member.Node.BuildChainReply(&protocol.GetChain{})
			r.chainReplies = append(r.chainReplies, reply)
			if reply.Head != nil && reply.Head.Size > newest.Size {
				newest = reply.Head
			}
		}
		if isPowerLoss {
			member.Crash()
		} else {
			killProcess(member)
		}
		member.isOutOfService = slices.Contains(r.abandoned, member)
	}
	if r.drawChance(3) {
		r.receiptHead = newest
	}
	for _, member := range r.lost {
		member.WipeData()
		member.cosignedSize = 0
		if r.mirror != nil {
			member.Data = r.mirror.Clone()
		}
	}
	r.startReplicas()
	return r.Err()
}

// runRecoveredBranch sends the dropped branch to the members until they all vote with new keys.
func (r *recoveryRun) runRecoveredBranch() error {
	for range 8 {
		r.After(r.DrawDuration(0, 2*time.Second), r.replayDroppedBranch)
	}
	if err := r.waitUntilHealthy(); err != nil {
		return err
	}
	*r.invariants = *newInvariantChecker(r.Cluster)
	r.replayDroppedBranch()
	return r.requireService()
}

// replayDroppedBranch sends one member the links, head and requests that any client may have kept.
func (r *recoveryRun) replayDroppedBranch() {
	member := drawElement(r.randomRun, r.listParticipants())
	if member.Node == nil {
		return
	}
	member.Node.ReceiveChain(drawElement(r.randomRun, r.chainReplies))
	for _, branch := range r.checker.branches {
		requests := r.checker.listDroppedRequests(branch)
		for _, index := range r.Random.Perm(len(requests))[:min(len(requests), 8)] {
			r.workload.Call(member, &protocol.Submit{Request: requests[index].Marshal()}, func(protocol.Message, error) {})
		}
	}
}

func (r *recoveryRun) waitUntilHealthy() error {
	return r.RunUntil(recoveryTimeout, "the honest participants serve and have no learner mark", func() bool {
		return !slices.ContainsFunc(r.listHonestParticipants(), func(m *Replica) bool { return !m.IsServing() || getLearnerMark(m.Node.Status()) != nil })
	})
}

// rejoinAbandoned ends the lies, starts the abandoned members, and replaces those whose keys were dropped.
// The replacement or a resharing must then complete, whichever ceremonies were dropped.
func (r *recoveryRun) rejoinAbandoned() error {
	r.logf("the abandoned members return")
	abandoned := slices.DeleteFunc(r.listMembers(), func(m *Replica) bool { return !m.isOutOfService })
	r.Lie(slices.DeleteFunc(r.listMembers(), func(m *Replica) bool { return !m.IsFaulty }))
	for _, member := range abandoned {
		member.isOutOfService = false
		member.Start()
	}
	r.checker.checkLogs()
	err := r.RunUntil(recoveryTimeout, "no member runs on the dropped branch", func() bool {
		return !slices.ContainsFunc(r.Replicas, func(m *Replica) bool {
			return m.Node != nil && m.process.isOnDroppedBranch && m.Node.Status().Phase != protocol.PhaseRetired
		})
	})
	if err != nil {
		return err
	}
	var operation schema.Operation = &schema.RefreshShares{}
	change := new(schema.ChangeMembership)
	for _, member := range abandoned {
		if r.holdsCurrentKey(member) {
			member.Start()
			continue
		}
		member.Crash()
		added := r.AddReplica()
		added.Start()
		member.isOutOfService, member.isDecommissioned, operation = true, true, change
		change.Remove, change.Add = append(change.Remove, member.Name), append(change.Add, added.Member)
	}
	if err := r.waitUntilHealthy(); err != nil {
		return err
	}
	observer := r.listHonestParticipants()[0]
	ceremonyID := observer.Node.CommittedView().LastCeremonyID()
	if err := r.workload.Administer(operation); err != nil {
		return err
	}
	return r.RunUntil(recoveryTimeout, "a new sharing is in force", func() bool { return observer.Node.CommittedView().Sharing().ID > ceremonyID })
}

func (r *recoveryRun) holdsCurrentKey(member *Replica) bool {
	keys, err := keystore.Open(member.Keys.Clone(), nil)
	current := r.getLatestMembership().ByName(member.Name).SigningKey
	return r.require(err) && (schema.PublicKeyOf(keys.Signing) == current || keys.Next != nil && schema.PublicKeyOf(keys.Next) == current)
}

func (r *recoveryRun) checkFinalState() error {
	w := r.workload
	if err := runInOrder(r.waitUntilHealthy, r.requireService, func() error { return w.drain(recoveryTimeout, r.listMembers) }); err != nil {
		return err
	}
	r.checker.checkLogs()
	view := r.listMembers()[0].Node.CommittedView()
	r.checker.checkLosses(view)
	r.checker.checkChain("the client", w.chain)
	for _, member := range r.listMembers() {
		r.checker.checkChain(member.Name, member.Node.Chain())
	}
	r.CheckEvidence()
	return r.Err()
}
