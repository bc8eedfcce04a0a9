package planner

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// loggedControlVersion is the first state version in which all members derive the same control record from a log.
const loggedControlVersion = 4

// selectControl takes the latest control record that more than f participants have executed, unless controlMember is set.
// If no quorum accepts that, it takes the latest for which the participants hold the reports of more than f members.
func (s *survey) selectControl(plan *schema.RecoveryPlan, controlMember string) *Error {
	getControlSize := func(status *protocol.RecoveryStatus) int64 { return status.ControlSize }
	isSelected := false
	selectRecord := func(control *schema.ControlRecord, size int64) {
		isSelected, plan.Control, plan.ControlSize = true, *control, size
	}
	for _, member := range s.listParticipants() {
		group := s.listControlReporters(&member.status.Control)
		switch size := findConfirmedValue(s, group, getControlSize); {
		case member.Name == controlMember:
			selectRecord(&member.status.Control, member.status.ControlSize)
		case controlMember == "" && len(group) > s.getMaxFaulty() && (!isSelected || size > plan.ControlSize):
			selectRecord(&member.status.Control, size)
		}
	}
	if controlMember == "" && (!isSelected || !s.isQuorum(s.listControlAcceptors(plan))) {
		for _, member := range s.listParticipants() {
			if floor := member.status.Floor; floor != nil {
				if size, isProven := s.findProvenSize(&floor.Control); isProven && (!isSelected || size > plan.ControlSize) {
					selectRecord(&floor.Control, size)
				}
			}
		}
	}
	switch {
	case !isSelected && controlMember != "":
		return newError(Unreachable, s.selectMembers(func(m *member) bool { return m.Name == controlMember }), "--control-from: %s takes no part; start it", controlMember)
	case !isSelected:
		return s.explainUnconfirmedControl(s.listParticipants())
	}
	if err := errors.Join(plan.BuildMembership().Validate(), plan.Control.Admins.Validate(), plan.Control.Parameters.Validate()); err != nil {
		return newError(InvalidOptions, nil, "the selected control record is invalid: %v; name another member with --control-from", err)
	}
	return nil
}

// listControlReporters returns the participants that report control, with a valid signature if it needs one.
func (s *survey) listControlReporters(control *schema.ControlRecord) []*member {
	return s.selectMembers(func(m *member) bool {
		return m.isParticipant() && m.status.Control.Equal(control) && (!control.HasReports() || s.chain.VerifyControlReport(m.status.GetControlReport(m.ID), control) == nil)
	})
}

// listControlReports returns each member's latest valid report of control that any participant holds, sorted by member.
func (s *survey) listControlReports(control *schema.ControlRecord) []schema.ControlReport {
	var reports []schema.ControlReport
	for _, participant := range s.listParticipants() {
		if participant.status.Control.Equal(control) {
			reports = append(reports, participant.status.GetControlReport(participant.ID))
		}
		if floor := participant.status.Floor; floor != nil && floor.Control.Equal(control) {
			reports = append(reports, floor.Reports...)
		}
	}
	latest := map[schema.MemberID]schema.ControlReport{}
	for _, report := range reports {
		if known, isKnown := latest[report.Member]; (!isKnown || report.Size > known.Size) && s.chain.VerifyControlReport(report, control) == nil {
			latest[report.Member] = report
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b schema.ControlReport) int { return cmp.Compare(a.Member, b.Member) })
}

// findProvenSize returns the largest size at or after which more than f members report control.
func (s *survey) findProvenSize(control *schema.ControlRecord) (size int64, isProven bool) {
	reports := s.listControlReports(control)
	if len(reports) <= s.getMaxFaulty() {
		return 0, false
	}
	slices.SortFunc(reports, func(a, b schema.ControlReport) int { return cmp.Compare(b.Size, a.Size) })
	return reports[s.getMaxFaulty()].Size, true
}

// addControlProof names controlMember in the plan only if too few others confirm its record. A lossless plan needs
// no such word, since each signer has the record in its own log.
func (s *survey) addControlProof(request *protocol.SignRecovery, controlMember string) {
	plan := &request.Plan
	if !plan.Control.HasReports() {
		return
	}
	request.ControlReports = s.listControlReports(&plan.Control)
	if source := s.chain.Latest().ByName(controlMember); source != nil && plan.AcceptsLoss() && s.chain.VerifyControlProof(plan, request.ControlReports) != nil {
		plan.ControlSource = source.ID
	}
}

func (s *survey) explainUnconfirmedControl(members []*member) *Error {
	latest := slices.MaxFunc(members, func(a, b *member) int { return cmp.Compare(a.status.ControlSize, b.status.ControlSize) })
	return newError(ControlNotConfirmed, members, "the members, admins, parameters, keys or revocations that %s have stored differ from those that %d members confirm, and the others are no quorum; "+
		"start every member, or take the latest record with --control-from %s and check it with `septet request show`", formatNames(members), s.getMaxFaulty()+1, latest.Name)
}

func (s *survey) listControlAcceptors(plan *schema.RecoveryPlan) []*member {
	return s.selectParticipants(func(status *protocol.RecoveryStatus) bool { return s.acceptsControl(plan, status) })
}

// acceptsControl predicts the member's check. Another record than its own must be of a size beyond the log that has its own.
func (s *survey) acceptsControl(plan *schema.RecoveryPlan, status *protocol.RecoveryStatus) bool {
	switch floor := status.Floor; {
	case plan.Control.Equal(&status.Control):
		return true
	case plan.ControlSize >= status.ControlSize:
		return plan.ControlSize > status.LogSize || status.Phase == protocol.RecoveryApplying || status.Control.Parameters.StateVersion < loggedControlVersion
	case floor == nil || s.kept == nil || s.kept.Tree != plan.Kept:
		return false
	default:
		return plan.Control.Equal(&floor.Control) || plan.ControlSize >= floor.Size && plan.ControlSize > min(status.LogSize, max(floor.Size, plan.Kept.Size))
	}
}
