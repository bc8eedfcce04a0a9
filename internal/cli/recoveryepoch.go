package cli

import (
	"slices"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// selectResumedEpoch returns the membership under which a recovery resumes. That is held, the one in force at its tree,
// unless a participant has erased its key of that epoch and the recovery can skip to the epoch of the members' chains.
func selectResumedEpoch(chain *verify.Chain, terms *schema.RecoveryTerms, held *schema.Membership, statuses []client.MemberStatus) *schema.Membership {
	epoch, hasRotated := held.Epoch, false
	for _, member := range statuses {
		if member.Status != nil && !slices.Contains(terms.Abandoned, member.Member.Name) {
			epoch, hasRotated = max(epoch, member.Status.Epoch), hasRotated || held.ByKey(member.Member.SigningKey) == nil
		}
	}
	later, err := chain.Membership(min(epoch, chain.Epoch())) // at first only the member that rotated last has reached it
	if err == nil && hasRotated && terms.Head != nil && len(terms.Survivors) == 0 && state.CanSkipEpochs(&terms.Head.Seal, held, later) {
		return later
	}
	return held
}
