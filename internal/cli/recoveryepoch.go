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
	epochs, hasRotated := make([]uint64, len(statuses)), false
	for i, member := range statuses {
		if member.Status != nil && !slices.Contains(terms.Abandoned, member.Member.Name) {
			epochs[i], hasRotated = member.Status.Epoch, hasRotated || held.ByKey(member.Member.SigningKey) == nil
		}
	}
	slices.Sort(epochs)
	later, err := chain.Membership(epochs[len(epochs)-1-chain.Latest().MaxFaulty()]) // a correct member has reached it
	if err == nil && hasRotated && terms.Head != nil && len(terms.Survivors) == 0 && state.CanSkipEpochs(&terms.Head.Seal, held, later) {
		return later
	}
	return held
}
