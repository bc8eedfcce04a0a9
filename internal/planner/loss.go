package planner

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func getExecutedSize(status *protocol.RecoveryStatus) int64 { return status.ExecutedSize }

// declareLoss makes plan cover every entry that may have been confirmed, and requires that options permit that.
//
// A quorum has executed each such entry, and any two quorums share a correct member. So the sizes of any quorum bound the loss.
func (s *survey) declareLoss(plan *schema.RecoveryPlan, knownSize int64, lostTime schema.Timestamp, options *Options) *Error {
	participants := s.listParticipants()
	bound, isBounded := findQuorumBound(s, s.selectParticipants(func(status *protocol.RecoveryStatus) bool { return status.IsExecutedSizeKnown }), getExecutedSize)
	if !isBounded {
		bound, _ = findQuorumBound(s, participants, getExecutedSize)
	}
	if limit := max(knownSize, findConfirmedValue(s, participants, getExecutedSize)) + schema.MaxListedLoss; bound > limit {
		claimants := s.selectParticipants(func(status *protocol.RecoveryStatus) bool { return status.ExecutedSize > limit })
		return newError(Implausible, claimants, "%s claim to have had %d entries, far more than any head or %d members confirm, and the others are no quorum; "+
			"start every member, or give the newest --receipt", formatNames(claimants), bound, s.getMaxFaulty()+1)
	}
	bound = max(bound, knownSize)
	limit := bound + sizeTolerance
	if maxListedSize := plan.Kept.Size + schema.MaxListedLoss; bound <= maxListedSize {
		limit = min(limit, maxListedSize)
	}
	plan.LostSize, plan.LostTime = extendBound(bound, limit, participants, getExecutedSize), lostTime
	rootCause := s.explainRootReplacement(plan, isBounded)
	plan.ReplacesRoot = rootCause != ""
	return s.checkPermissions(plan, s.explainLoss(plan, knownSize), rootCause, options)
}

// explainLoss says why plan cannot be lossless.
func (s *survey) explainLoss(plan *schema.RecoveryPlan, knownSize int64) string {
	ahead := s.selectParticipants(func(status *protocol.RecoveryStatus) bool { return status.ExecutedSize > plan.Kept.Size })
	switch {
	case s.lacksCompleteLog():
		return fmt.Sprintf("%s, and the members hold no entry after the first %d", gapWarning, plan.Kept.Size)
	case knownSize > plan.Kept.Size:
		return fmt.Sprintf("the log has had at least %d entries, and the members hold only %d", knownSize, plan.Kept.Size)
	case len(ahead) > 0:
		return fmt.Sprintf("%s have had logs of up to %d entries, which may have been confirmed, and the members hold only %d", formatNames(ahead), plan.LostSize, plan.Kept.Size)
	default:
		return fmt.Sprintf("entries after the %d that the members hold may have been confirmed", plan.Kept.Size)
	}
}

// explainRootReplacement says why a CRL cannot revoke the certificates that plan loses, or returns "" if it can.
func (s *survey) explainRootReplacement(plan *schema.RecoveryPlan, isBounded bool) string {
	dropsReplacement := func(earlier *schema.SignedRecovery) bool {
		return earlier.Plan.ReplacesRoot && plan.Kept.Size < earlier.Plan.GetStartSize()
	}
	switch lostCount := plan.LostSize - plan.Kept.Size; {
	case !isBounded:
		unknown := s.selectParticipants(func(status *protocol.RecoveryStatus) bool { return !status.IsExecutedSizeKnown })
		return fmt.Sprintf("the key directories of %s do not record how long the log was, so no CRL can list the lost certificates", formatNames(unknown))
	case lostCount > schema.MaxListedLoss:
		return fmt.Sprintf("%d entries are lost, and a CRL lists at most %d", lostCount, schema.MaxListedLoss)
	case slices.ContainsFunc(s.chain.ListRecoveries(), dropsReplacement):
		return "an earlier recovery has replaced the root after that size"
	default:
		return ""
	}
}

// checkPermissions names every flag that is missing, so that the operator sees the whole cost at once.
func (s *survey) checkPermissions(plan *schema.RecoveryPlan, lossCause, rootCause string, options *Options) *Error {
	flags, consequence := "--accept-loss", ""
	if plan.ReplacesRoot {
		flags, lossCause = flags+" --replace-root", lossCause+"; "+rootCause
		consequence = ", which also ends every current certificate"
	}
	switch missing := s.selectMembers((*member).isMissing); {
	case len(missing) > 0:
		return newError(Unreachable, missing, "%s; %s may hold the others; start them, or give up their data with %s %s%s",
			lossCause, formatNames(missing), s.formatAbandonFlag(missing), flags, consequence)
	case !options.AcceptsLoss:
		return newError(LossNotAccepted, nil, "%s; restore the others from a member or mirror, or give them up with %s%s", lossCause, flags, consequence)
	case plan.ReplacesRoot && !options.MayReplaceRoot:
		return newError(RootNotReplaced, nil, "%s; restore a later log, or add --replace-root%s", lossCause, consequence)
	default:
		return nil
	}
}
