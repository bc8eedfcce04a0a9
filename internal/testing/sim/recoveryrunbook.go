package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	replicacommit "github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/schema"
)

const (
	operatorRetryInterval = 200 * time.Millisecond
	// maxRecoveryAttempts allows one attempt under faults and one for each flag that the command may ask for.
	maxRecoveryAttempts = 7
)

// runRecoveryRunbook follows docs/runbooks/recovery.md: it adds the flag that each refusal names, and abandons the liars
// once a recovery fails for another reason.
func (r *recoveryRun) runRecoveryRunbook() (err error) {
	options := planner.Options{Heads: r.receiptHeads}
	interruptionCount := drawElement(r.randomRun, []int{0, 0, 1, 2})
	for attempt := 0; attempt < maxRecoveryAttempts && r.Err() == nil; attempt++ {
		r.startReplicas()
		options.Abandoned = listNames(slices.DeleteFunc(r.listMembers(), func(m *Replica) bool { return !m.isOutOfService }))
		var request *protocol.SignRecovery
		if request, err = r.NewPlanner().Plan(options); err == nil {
			plan := &request.Plan
			r.logf("operator: generation %d ends epoch %d, kept_size=%d lost_size=%d control_size=%d abandoned=%v",
				plan.Generation, plan.Epoch, plan.Kept.Size, plan.LostSize, plan.ControlSize, plan.Abandoned)
			r.ApproveRecovery(request)
			r.requests = append(r.requests, request)
			if interruptionCount > 0 {
				interruptionCount, attempt = interruptionCount-1, attempt-1
				r.interruptRecovery(request)
				continue
			}
			if err = r.submitRecovery(request); err == nil {
				return r.Err()
			}
		}
		r.logf("operator: %v", err)
		failure, isPlannerError := errors.AsType[*planner.Error](err)
		if isPlannerError && failure.Cause == planner.Unnecessary && len(r.checker.branches) > 1 && !r.isHaltedByLiars() {
			return r.Err() // an interrupted recovery has completed
		} else if isPlannerError {
			r.applyRemedy(failure, &options)
		}
	}
	return cmp.Or(r.Err(), fmt.Errorf("seed %d: no recovery has completed: %w\n%s", r.options.Seed, err, r.Describe()))
}

// isHaltedByLiars reports whether honest learners keep the honest voters below a quorum for rejoinTimeout. The learners
// then need the liars' votes to rejoin, so the runbook has the admins abandon the members that do not vote.
func (r *recoveryRun) isHaltedByLiars() bool {
	const rejoinTimeout = 30 * time.Second
	lacksHonestQuorum := func() bool {
		isLearner := func(m *Replica) bool { return m.Node != nil && m.Node.Status().LearnerMark != nil }
		return len(slices.DeleteFunc(r.listHonestParticipants(), isLearner)) < quorum.Size(len(r.listMembers()))
	}
	for deadline := r.Now() + rejoinTimeout; lacksHonestQuorum() && r.Now() < deadline && r.Err() == nil; {
		r.require(r.RunFor(time.Second))
	}
	return lacksHonestQuorum()
}

func (r *recoveryRun) applyRemedy(failure *planner.Error, options *planner.Options) {
	switch failure.Cause {
	case planner.LossNotAccepted:
		options.AcceptsLoss = true
	case planner.ControlNotConfirmed:
		// The admins recognize the record of an honest member.
		if !r.abandonLiars() {
			options.ControlMember = r.findLatestControl()
		}
	default:
		r.abandonLiars()
	}
}

// findLatestControl returns the participant that reports the latest control record.
func (r *recoveryRun) findLatestControl() (name string) {
	largestSize := int64(-1)
	for _, member := range r.listParticipants() {
		reply := plannerNetwork{r.Cluster}.CallAll([]planner.Call{{Address: member.Address, Message: &protocol.PrepareRecovery{}}})[0]
		if status, isStatus := reply.Message.(*protocol.RecoveryStatus); isStatus && status.ControlSize > largestSize {
			name, largestSize = member.Name, status.ControlSize
		}
	}
	return name
}

// submitRecovery runs some submissions under transient faults and the arrival of a withheld link.
func (r *recoveryRun) submitRecovery(request *protocol.SignRecovery) error {
	if r.drawChance(3) {
		r.isHealed = false
		for _, injectFault := range r.drawFaults(transientFaults) {
			r.After(r.DrawDuration(0, time.Second/2), func() { injectFault(r.randomRun) })
		}
		r.After(time.Second, func() {
			r.healNetwork()
			r.startReplicas()
		})
	}
	r.After(r.DrawDuration(0, time.Second/2), r.revealWithheldLink)
	_, err := r.NewPlanner().Submit(request)
	if !r.isHealed {
		err = errors.Join(err, r.RunFor(time.Second))
	}
	return err
}

// interruptRecovery has some members sign request. If they are a quorum, the link is withheld or reaches only one member, and
// another member may lose its data again.
func (r *recoveryRun) interruptRecovery(request *protocol.SignRecovery) {
	participants := r.listParticipants()
	var calls []planner.Call
	for _, index := range r.Random.Perm(len(participants))[:drawElement(r.randomRun, []int{1, 3, len(participants), len(participants)})] {
		calls = append(calls, planner.Call{Address: participants[index].Address, Message: request})
	}
	recovery := &schema.SignedRecovery{Plan: request.Plan, Approvals: request.Approvals}
	for _, reply := range (plannerNetwork{r.Cluster}).CallAll(calls) {
		if signature, isSigned := reply.Message.(*protocol.RecoverySignature); isSigned {
			recovery.Signatures = append(recovery.Signatures, signature.Cosignature)
		}
	}
	slices.SortFunc(recovery.Signatures, func(a, b schema.Cosignature) int { return int(a.Member) - int(b.Member) })
	r.logf("operator: stop after %d signatures", len(recovery.Signatures))
	if len(recovery.Signatures) >= quorum.Size(memberCount) {
		r.withheldLinks = []schema.EpochLink{schema.NewRecoveryLink(recovery)}
		r.After(r.DrawDuration(0, r.DrawDuration(0, 3*time.Second)), r.revealWithheldLink)
	}
	if member := drawElement(r.randomRun, participants); r.drawChance(2) {
		r.require(r.RunFor(r.DrawDuration(0, 100*time.Millisecond)))
		r.logf("%s loses its WAL", member.Name)
		member.LoseWAL()
	}
}

func (r *recoveryRun) revealWithheldLink() {
	if member := drawElement(r.randomRun, r.listParticipants()); member.Node != nil && len(r.withheldLinks) > 0 {
		r.logf("%s receives the withheld link", member.Name)
		member.callAnonymously(protocol.NewOffer(r.withheldLinks), func(planner.Reply) {})
	}
}

// emptyContradictedMembers moves aside the data directory of each member that has exited on a dropped branch.
func (r *recoveryRun) emptyContradictedMembers() {
	for _, member := range r.Replicas {
		if errors.Is(member.Failure, replicacommit.ErrContradictedLog) && !member.isOutOfService {
			r.logf("operator: empty %s", member.Name)
			member.WipeData()
			member.Start()
		}
	}
}

func (r *recoveryRun) abandonLiars() (hasAbandoned bool) {
	for _, member := range r.listParticipants() {
		if len(member.plan.Behaviours) > 0 {
			killProcess(member)
			member.isOutOfService, hasAbandoned = true, true
		}
	}
	return hasAbandoned
}

// listParticipants returns the members that are not abandoned.
func (r *recoveryRun) listParticipants() []*Replica {
	return slices.DeleteFunc(r.listMembers(), func(m *Replica) bool { return m.isOutOfService })
}

func (r *recoveryRun) listHonestParticipants() []*Replica {
	return slices.DeleteFunc(r.listParticipants(), func(m *Replica) bool { return len(m.plan.Behaviours) > 0 })
}
