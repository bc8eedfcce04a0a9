package recovery

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// From state version 5 on, a member signs nothing for a batch until it has confirmed the batch's control record, or a later
// one. It confirms a record by storing it with the reports of more than f members, or once it is committed. So a record that
// may be committed has a proof, and any other can be dropped. See journal/proving-the-control-record.md.

// maxEarlyReports bounds one peer's reports of batches that this replica has not executed yet.
const maxEarlyReports = pbft.SlotCapacity

// A controlChange is a control record that is executed and not confirmed.
type controlChange struct {
	keystore.StoredControl
	// previousSize is that of the largest log that is known to precede the change.
	previousSize int64
	// reports holds the verified reports at Size or later, sorted by member.
	reports []schema.ControlReport
	// rejected lists the members that have sent an invalid report since the last poll.
	rejected []schema.MemberID
}

type confirmation struct {
	// changes is sorted by size.
	changes []*controlChange
	// examinedSize and examinedVersion are those of the last view that was compared with its predecessor.
	examinedSize    int64
	examinedVersion state.ControlVersion
	earlyReports    map[schema.MemberID][]schema.ControlReport
}

// getConfirmed returns nil unless the member confirms the records of the chain's generation.
func (p *Participant) getConfirmed() *keystore.ConfirmedControl {
	if confirmed := p.Keys.Record.Confirmed; confirmed != nil && confirmed.Generation == p.GetChain().Generation() {
		return confirmed
	}
	return nil
}

// GetSignableSize returns the size of the largest executed log that the member may cosign, and release shares for.
func (p *Participant) GetSignableSize() int64 {
	switch confirmed := p.getConfirmed(); {
	case len(p.changes) > 0:
		return p.changes[0].previousSize
	case confirmed == nil || p.Executor.GetView().GetControlVersion() == p.examinedVersion:
		return p.Executor.GetSize()
	default: // The executor reports an append to others before ObserveBatches.
		return min(p.Executor.GetSize(), max(p.examinedSize, confirmed.Size))
	}
}

// getLatestChange returns the last record that was examined, or the confirmed one if that is later. The member confirms records.
func (p *Participant) getLatestChange() *keystore.StoredControl {
	if len(p.changes) > 0 {
		return &p.changes[len(p.changes)-1].StoredControl
	}
	return &p.getConfirmed().StoredControl
}

// ObserveBatches must follow StoreControl, and precede the cosignatures and shares of batches. An error must stop the replica.
func (p *Participant) ObserveBatches(batches []*ledger.Batch) error {
	for index, batch := range batches {
		if index+1 < len(batches) && p.isCommitted(batches[index+1].View) {
			continue
		}
		if err := p.examineView(batch.View); err != nil {
			return err
		}
	}
	for _, member := range p.GetChain().Latest().Members {
		early := p.earlyReports[member.ID]
		delete(p.earlyReports, member.ID)
		for _, report := range early {
			if err := p.ReceiveControlReport(report); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Participant) isCommitted(view *state.View) bool {
	target := p.Committer.GetTarget()
	return target != nil && target.Seal.Generation == view.Seal().Generation && target.Size >= view.LogSize()
}

// examineView takes executed views in ascending order, and adds a change for each new record.
func (p *Participant) examineView(view *state.View) error {
	confirmed := p.getConfirmed()
	if confirmed == nil || !p.isApplied(view) || view.LogSize() <= confirmed.Size {
		return nil
	}
	previousSize, previousVersion := max(p.examinedSize, confirmed.Size), p.examinedVersion
	p.examinedSize, p.examinedVersion = view.LogSize(), view.GetControlVersion()
	if p.examinedVersion == previousVersion {
		return nil
	}
	control := view.BuildControl()
	if control.Equal(p.getLatestChange().Record) {
		return nil
	}
	change := &controlChange{StoredControl: keystore.StoredControl{Record: control, Generation: confirmed.Generation, Size: view.LogSize()}, previousSize: previousSize}
	p.changes = append(p.changes, change)
	if p.isCommitted(view) {
		return p.confirmChange(change)
	}
	return p.RepeatControlReport()
}

// RepeatControlReport sends the member's report of its latest record, unless that is committed. Call it at each poll.
// An error must stop the replica.
func (p *Participant) RepeatControlReport() error {
	for _, change := range p.changes {
		change.rejected = nil
	}
	if p.getConfirmed() == nil || !p.MayReport() || p.getLatestChange().Size <= ledger.GetHeadSize(p.Committer.GetHead()) {
		return nil
	}
	// After a restart, a peer knows only that the record is in force at the end of its log.
	latest := p.getLatestChange()
	report, isMember := p.signControlReport(latest.Record, max(latest.Size, p.examinedSize))
	if !isMember {
		return nil
	}
	p.Broadcast(&peermsg.ControlReport{Size: report.Size, Signature: report.Signature})
	if len(p.changes) == 0 {
		return nil
	}
	return p.countReport(p.changes[len(p.changes)-1], report)
}

func (p *Participant) signControlReport(control *schema.ControlRecord, size int64) (report schema.ControlReport, isMember bool) {
	member := p.GetChain().Latest().ByKey(schema.PublicKeyOf(p.Keys.Signing))
	if member == nil {
		return report, false
	}
	report = schema.ControlReport{Member: member.ID, Size: size}
	report.Signature = schema.Sign(p.Keys.Signing, report.Message(p.GetChain().GetSigningDomain(), control))
	return report, true
}

// ReceiveControlReport takes the untrusted report of an authenticated peer. An error must stop the replica.
func (p *Participant) ReceiveControlReport(report schema.ControlReport) error {
	if p.GetChain().Latest().ByID(report.Member) == nil {
		return nil
	}
	if report.Size > p.Executor.GetSize() {
		early := append(p.earlyReports[report.Member], report)
		p.earlyReports[report.Member] = early[max(0, len(early)-maxEarlyReports):]
		return nil
	}
	change := p.findChange(report.Size)
	if change == nil || change.hasReport(report.Member) || slices.Contains(change.rejected, report.Member) {
		return nil
	}
	// The peer may be in the next epoch, with another key, so an invalid report is no fault.
	if p.GetChain().VerifyControlReport(report, change.Record) != nil {
		change.rejected = append(change.rejected, report.Member)
		return nil
	}
	return p.countReport(change, report)
}

// findChange returns the last change at or below size, or nil.
func (p *Participant) findChange(size int64) *controlChange {
	for _, change := range slices.Backward(p.changes) {
		if change.Size <= size {
			return change
		}
	}
	return nil
}

func (c *controlChange) hasReport(member schema.MemberID) bool {
	return slices.ContainsFunc(c.reports, func(report schema.ControlReport) bool { return report.Member == member })
}

func (p *Participant) countReport(change *controlChange, report schema.ControlReport) error {
	if !change.hasReport(report.Member) {
		change.reports = append(change.reports, report)
		slices.SortFunc(change.reports, func(a, b schema.ControlReport) int { return cmp.Compare(a.Member, b.Member) })
	}
	if len(change.reports) <= p.GetChain().Latest().MaxFaulty() {
		return nil
	}
	return p.confirmChange(change)
}

// ObserveCommit confirms the record of the committed view. An error must stop the replica.
func (p *Participant) ObserveCommit(view *state.View) error {
	if change := p.findChange(view.LogSize()); change != nil {
		return p.confirmChange(change)
	}
	// A change that a start has found may precede its Size.
	if len(p.changes) > 0 && p.changes[0].previousSize < view.LogSize() && view.BuildControl().Equal(p.changes[0].Record) {
		return p.confirmChange(p.changes[0])
	}
	return nil
}

// confirmChange stores change, which ends the wait for it and for all before it.
func (p *Participant) confirmChange(change *controlChange) error {
	record := p.Keys.Record
	record.Confirmed = &keystore.ConfirmedControl{StoredControl: change.StoredControl, Reports: change.reports}
	if err := p.Keys.SetRecord(record); err != nil {
		return err
	}
	p.changes = slices.Delete(p.changes, 0, slices.Index(p.changes, change)+1)
	p.OnConfirmed()
	return nil
}

// findFloor returns the earliest record that the member accepts in a plan that keeps the decided tree kept: the later of the
// confirmed one and that of kept. It returns nil if only the executed record is known to be that late.
func (p *Participant) findFloor(kept schema.Tree) *keystore.ConfirmedControl {
	floor, chain := p.getConfirmed(), p.GetChain()
	if floor == nil || !p.isApplied(p.Executor.GetView()) {
		return nil
	}
	if floor.Size < kept.Size {
		view := p.Committer.FindView(kept)
		if view == nil {
			return nil
		}
		if control := view.BuildControl(); !control.Equal(floor.Record) {
			floor = &keystore.ConfirmedControl{StoredControl: keystore.StoredControl{Record: control, Generation: floor.Generation, Size: kept.Size}}
		}
	}
	if floor.Size < chain.GetStartSize(chain.Epoch()) { // The link shows that a later record is committed.
		return nil
	}
	return floor
}
