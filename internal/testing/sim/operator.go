package sim

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

const operatorPollInterval = 20 * time.Millisecond

// A runbook is applied to a member as soon as `safe-to-stop` approves that member.
type runbook func(*operator, *Replica)

var runbooks = []runbook{
	(*operator).restartMembers, (*operator).replaceMember, (*operator).discardData, (*operator).restoreBackup,
	(*operator).rotateKey, (*operator).refreshShares,
}

// An operator follows one runbook after another, and waits only for what the production status reports.
type operator struct {
	run        *randomRun
	spareCount int
	// steps holds the rest of the current pass over the runbooks.
	steps []operatorStep
	// submission is the latest admin request.
	submission *Submission
	// backups holds the oldest copy of each key directory that has the current signing key.
	backups map[*Replica]*memdisk.Disk
}

type operatorStep struct {
	apply  runbook
	member *Replica
}

// startOperator runs an operator until the faults are healed.
func (r *randomRun) startOperator() {
	o := &operator{run: r, spareCount: r.Random.IntN(2), backups: map[*Replica]*memdisk.Disk{}}
	r.logf("operator: use --spare %d", o.spareCount)
	r.fillTile()
	r.After(time.Second/2, o.pollStatus)
}

func (o *operator) pollStatus() {
	r := o.run
	if r.isHealed {
		return
	}
	r.After(operatorPollInterval, o.pollStatus)
	if len(o.steps) == 0 {
		o.planSteps()
	}
	step, observation := o.steps[0], r.observeCluster()
	if observation.Membership.ByName(step.member.Name) == nil {
		o.steps[0].member = drawElement(r, r.listMembers())
		return
	}
	if !observation.CheckStop([]string{step.member.Name}, o.spareCount).Safe {
		return
	}
	// Status cannot show every faulty member, and no promise holds with more than f.
	if len(r.listUnhealthy()) >= quorum.MaxFaulty(memberCount) || o.submission != nil && !o.submission.HasEnded() {
		return
	}
	// The runbooks wait for a ceremony, but `safe-to-stop` does not, and a liar can stall one.
	if status := drawElement(r, observation.Members).Status; (status == nil || len(status.CeremonyWaitingFor) > 0) && !r.drawChance(150) {
		return
	}
	r.checkHealthyLogs()
	o.decommissionRemovedMembers()
	o.steps = o.steps[1:]
	step.apply(o, step.member)
}

func (o *operator) planSteps() {
	r := o.run
	for _, member := range r.listMembers() {
		o.updateBackup(member)
	}
	for _, index := range r.Random.Perm(len(r.runbooks)) {
		o.steps = append(o.steps, operatorStep{r.runbooks[index], drawElement(r, r.listMembers())})
	}
}

// updateBackup replaces a backup that a rotation outdates: its member could never return from it.
func (o *operator) updateBackup(member *Replica) {
	latest := member.Keys.Clone()
	if backup := o.backups[member]; backup != nil {
		stored, storedErr := keystore.Open(backup, nil)
		current, currentErr := keystore.Open(latest, nil)
		if o.run.require(storedErr) && o.run.require(currentErr) && current.Next == nil && stored.Signing.Equal(current.Signing) {
			return
		}
	}
	o.backups[member] = latest
}

func (o *operator) decommissionRemovedMembers() {
	r := o.run
	for _, replica := range r.Replicas {
		_, isFirstKeyRetired := r.invariants.authorityEnds[replica.SigningKey]
		if isFirstKeyRetired && r.invariants.membership.ByName(replica.Name) == nil && !replica.isDecommissioned {
			r.logf("operator: decommission %s", replica.Name)
			replica.Crash()
			replica.isDecommissioned = true
		}
	}
}

func (o *operator) restartMembers(*Replica) {
	for _, member := range slices.Backward(o.run.listMembers()) {
		o.steps = slices.Insert(o.steps, 0, operatorStep{(*operator).restartMember, member})
	}
}

func (o *operator) restartMember(member *Replica) {
	o.run.logf("operator: restart %s", member.Name)
	member.Crash()
	o.run.After(0, member.Start) // after the peers have seen its connections close
}

func (o *operator) replaceMember(member *Replica) {
	o.run.delayBackfill()
	o.submission = o.run.submitReplacement(member)
}

func (o *operator) discardData(member *Replica) {
	if o.run.drawChance(2) {
		o.run.delayBackfill()
	}
	o.run.wipeAndRestart(member, operatorPollInterval)
}

// restoreBackup restores the key directory, which may predate a resharing, with an empty data
// directory. An old data directory is the fault rollBackData.
func (o *operator) restoreBackup(member *Replica) {
	o.run.logf("operator: restore the keys of %s", member.Name)
	member.Crash()
	o.updateBackup(member)
	member.Keys = o.backups[member].Clone()
	o.run.wipeAndRestart(member, operatorPollInterval) // a delayed backfill would hide the lack of shares
}

func (o *operator) rotateKey(member *Replica) {
	o.submission = o.run.administer(&schema.RequireRotation{Member: member.Name})
}

func (o *operator) refreshShares(*Replica) { o.submission = o.run.administer(&schema.RefreshShares{}) }
