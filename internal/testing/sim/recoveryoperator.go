package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	replicacommit "github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/schema"
)

const (
	// recoveryAttemptTimeout is how long the operator waits before it replaces a recovery.
	recoveryAttemptTimeout = 15 * time.Second
	recoveryRetryInterval  = 200 * time.Millisecond
)

// runRecoveryRunbook follows docs/runbooks/recovery.md: a recovery that does not complete is
// replaced by one that abandons the liars, and then by one with --accept-loss.
func (r *recoveryRun) runRecoveryRunbook() (err error) {
	for attempt := range 3 {
		if attempt > 0 {
			r.abandonLiars()
		}
		if err := r.RunFor(2 * time.Second); err != nil { // the learners catch up
			return err
		}
		recovery := r.buildRecovery(r.acceptsLoss || attempt == 2)
		r.submitRecovery(recovery)
		if attempt == 0 && r.drawChance(2) {
			r.enabled = r.drawFaults(transientFaults)
			if err := r.injectFaults(time.Second); err != nil {
				return err
			}
			r.startReplicas()
		}
		err = r.RunUntil(recoveryAttemptTimeout, "the recovered epoch ends", func() bool {
			return slices.ContainsFunc(r.listHonestParticipants(), func(m *Replica) bool {
				return m.Node != nil && m.Node.CommittedView().Membership().Epoch > recovery.Terms.Epoch
			})
		})
		if err == nil || r.Err() != nil {
			break
		}
		r.logf("operator: %v", err)
	}
	return err
}

// emptyContradictedMembers moves aside the data directory of each member that has exited on a dropped branch.
func (r *recoveryRun) emptyContradictedMembers() {
	for _, member := range r.listParticipants() {
		if errors.Is(member.Failure, replicacommit.ErrContradictedLog) {
			r.logf("operator: empty %s", member.Name)
			member.WipeData()
			member.cosignedSize = 0
			member.Start()
		}
	}
}

func (r *recoveryRun) abandonLiars() {
	for _, member := range r.listParticipants() {
		if len(member.plan.Behaviours) > 0 {
			killProcess(member)
			member.isOutOfService = true
		}
	}
}

// listParticipants returns the members that are not abandoned.
func (r *recoveryRun) listParticipants() []*Replica {
	return slices.DeleteFunc(r.listMembers(), func(m *Replica) bool { return m.isOutOfService })
}

func (r *recoveryRun) listHonestParticipants() []*Replica {
	return slices.DeleteFunc(r.listParticipants(), func(m *Replica) bool { return len(m.plan.Behaviours) > 0 })
}

func getLearnerMark(status protocol.Status) *schema.Hash {
	return cmp.Or(status.LearnerMark, status.RecoveredMark)
}

// findHeads returns the largest head that a participant holds, and the largest that a participant or the receipt proves.
func (r *recoveryRun) findHeads() (held, largest *schema.Head) {
	known := []*schema.Head{r.receiptHead}
	for _, member := range r.listParticipants() {
		known = append(known, member.Node.BuildChainReply(&protocol.GetChain{}).Head)
		if awaited := new(schema.Head); wire.Unmarshal(member.Node.Status().AwaitedHead, awaited) == nil {
			known = append(known, awaited)
		}
	}
	known = slices.DeleteFunc(known, func(head *schema.Head) bool { return head == nil })
	slices.SortFunc(known, func(a, b *schema.Head) int { return cmp.Compare(a.Size, b.Size) })
	known, held = slices.CompactFunc(known, func(a, b *schema.Head) bool { return a.Tree == b.Tree }), new(schema.Head)
	for _, member := range r.listParticipants() {
		session := member.Node.NewSession(schema.PublicKeyOf(r.workload.Key), func(frame protocol.Frame) {
			if reply, isReply := frame.Message.(*protocol.ChainReply); isReply && reply.Head != nil && reply.Head.Size > held.Size {
				held = reply.Head
			}
		})
		for _, head := range known {
			session.Handle(protocol.Frame{Message: &protocol.OfferHead{Head: *head}})
		}
		session.Close()
	}
	return held, known[len(known)-1]
}

// buildRecovery models `septet recover`, and adds --accept-loss where that command demands it.
func (r *recoveryRun) buildRecovery(acceptsLoss bool) *schema.Recovery {
	held, largest := r.findHeads()
	terms := new(schema.RecoveryTerms)
	recovery := &schema.Recovery{Tree: held.Tree, Terms: terms}
	var peakSizes []int64
	var times []schema.Timestamp
	membership := r.Genesis.Membership()
	for _, member := range r.listMembers() {
		if member.isOutOfService {
			terms.Abandoned = append(terms.Abandoned, member.Name)
			continue
		}
		status := member.Node.Status()
		peakSizes, times = append(peakSizes, status.PeakLogSize), append(times, schema.TimestampOf(status.WallTime))
		if mark := getLearnerMark(status); mark != nil {
			recovery.Marks = append(recovery.Marks, *mark)
		} else {
			terms.Survivors = append(terms.Survivors, member.Name)
		}
		if inForce, err := member.Node.Chain().MembershipAfter(held); err == nil {
			membership = inForce
		}
	}
	if latest := r.getLatestMembership(); len(terms.Survivors) == 0 && slices.ContainsFunc(r.listParticipants(), func(m *Replica) bool {
		return membership.ByKey(latest.ByName(m.Name).SigningKey) == nil
	}) {
		membership, acceptsLoss = latest, true
	}
	if acceptsLoss || largest.Size > held.Size {
		terms.Head = held
	}
	slices.Sort(peakSizes)
	slices.Sort(times)
	terms.Epoch, terms.Time = membership.Epoch, max(times[len(times)/2], largest.Seal.Time)
	if size := max(largest.Size, peakSizes[len(peakSizes)-1-quorum.MaxFaulty(memberCount)]); size > held.Size && terms.MayLoseEntries(membership) {
		terms.LostSize = size
	}
	return recovery
}

// submitRecovery signs recovery, and tells the checker what it may drop.
func (r *recoveryRun) submitRecovery(recovery *schema.Recovery) {
	terms := recovery.Terms
	r.logf("operator: recover to size %d in epoch %d, lost_size=%d accept_loss=%t survivors=%v abandoned=%v",
		recovery.Tree.Size, terms.Epoch, terms.LostSize, terms.Head != nil, terms.Survivors, terms.Abandoned)
	call := &protocol.Recover{Recovery: *recovery}
	signRecoveryCall(r.Cluster, call)
	signed := signedRecovery{recovery, recovery.Tree.Size, int64(len(r.Entries()))}
	for _, member := range r.listHonestParticipants() {
		if terms.Head == nil && slices.Contains(terms.Survivors, member.Name) {
			signed.minKeptSize = max(signed.minKeptSize, member.Node.Log().Size())
		}
	}
	r.checker.recoveries = append(r.checker.recoveries, signed)
	r.workload.discardReceipts(signed.minKeptSize)
	for _, member := range r.listParticipants() {
		if !slices.Contains(terms.Survivors, member.Name) {
			r.sendRecovery(member, call, r.Now()+recoveryAttemptTimeout/2)
		}
	}
}

// sendRecovery repeats call until learner has given a final answer, or until deadline.
func (r *recoveryRun) sendRecovery(learner *Replica, call *protocol.Recover, deadline time.Duration) {
	r.workload.Call(learner, call, func(_ protocol.Message, err error) {
		r.logf("operator: %s replies %v", learner.Name, err)
		if refusal, isRefused := errors.AsType[*schema.Refusal](err); err != nil && (!isRefused || refusal.Code.Temporary()) && r.Now() < deadline {
			r.After(recoveryRetryInterval, func() { r.sendRecovery(learner, call, deadline) })
		}
	})
}

func signRecoveryCall(cluster *Cluster, call *protocol.Recover) {
	call.Approvals = nil
	for _, key := range cluster.AdminKeys {
		call.Approvals = append(call.Approvals, schema.Approval{Key: schema.PublicKeyOf(key), Signature: schema.Sign(key, call.ApprovalMessage(cluster.Genesis.Hash()))})
	}
}
