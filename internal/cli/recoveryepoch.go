package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// selectResumedEpoch returns the membership under which a recovery resumes. That is held, the one in force at its tree,
// unless a participant has erased its key of that epoch and the recovery can skip to the epoch of the members' chains.
func selectResumedEpoch(chain *verify.Chain, terms *schema.RecoveryTerms, held *schema.Membership, statuses []client.MemberStatus) *schema.Membership {
	epoch, maxEpoch, hasRotated := held.Epoch, chain.Epoch(), false
	for _, member := range statuses {
		if member.Status != nil && !slices.Contains(terms.Abandoned, member.Member.Name) {
			epoch, hasRotated = max(epoch, member.Status.Epoch), hasRotated || held.ByKey(member.Member.SigningKey) == nil
			if member.Status.HasPendingRecovery { // it refuses the later links
				maxEpoch = min(maxEpoch, member.Status.Epoch)
			}
		}
	}
	later, err := chain.Membership(min(epoch, maxEpoch)) // at first only the member that rotated last has reached it
	if err == nil && hasRotated && terms.Head != nil && len(terms.Survivors) == 0 && state.CanSkipEpochs(&terms.Head.Seal, held, later) {
		return later
	}
	return held
}

// checkSigningKeys requires that each participant has its key of resumed, the result of selectResumedEpoch for head.
// The error names the members that can be abandoned instead.
func checkSigningKeys(chain *verify.Chain, terms *schema.RecoveryTerms, head *schema.Head, resumed *schema.Membership, statuses []client.MemberStatus) error {
	var rotated, blocking, remedies []string
	latest, spareCount := chain.Latest(), -chain.Latest().Quorum()
	for _, member := range statuses {
		name := member.Member.Name
		if member.Status == nil || slices.Contains(terms.Abandoned, name) {
			continue
		}
		spareCount++
		if current := latest.ByID(member.Member.ID); current != nil && resumed.ByKey(current.SigningKey) == nil {
			rotated = append(rotated, name)
		}
		if slices.Contains(terms.Survivors, name) || member.Status.HasPendingRecovery && member.Status.Epoch < latest.Epoch {
			blocking = append(blocking, name)
		}
	}
	if len(rotated) == 0 {
		return nil
	}
	if !slices.EqualFunc(resumed.Members, latest.Members, func(a, b schema.Member) bool { return a.ID == b.ID }) {
		return fmt.Errorf("the members have changed after size %d, which has erased the key shares of that log; restore a later log; "+
			"if no member or mirror has one, the cluster needs a new genesis", head.Size)
	}
	formatFlag := func(names []string) string {
		return "--abandon " + strings.Join(slices.Concat(terms.Abandoned, names), ",")
	}
	canSkipEpochs := state.CanSkipEpochs(&head.Seal, resumed, latest)
	switch {
	case !canSkipEpochs:
	case len(blocking) > spareCount:
		remedies = append(remedies, fmt.Sprintf("update the mirror, restore the data directories of %s from it, and use --accept-loss", strings.Join(blocking, ",")))
	case len(blocking) > 0:
		remedies = append(remedies, fmt.Sprintf("stop %s and use --accept-loss %s, which keeps the new keys", strings.Join(blocking, ","), formatFlag(blocking)))
	case terms.Head == nil:
		remedies = append(remedies, "use --accept-loss, which keeps the new keys")
	}
	if len(rotated) <= spareCount {
		remedies = append(remedies, fmt.Sprintf("use %s, and replace %s afterwards", formatFlag(rotated), strings.Join(rotated, ",")))
	}
	if len(remedies) == 0 {
		remedies = append(remedies, "the other participants are no quorum, so restore a later log")
		if !canSkipEpochs {
			remedies[0] += fmt.Sprintf("; if none exists and fewer than %d members still have their keys of epoch %d, the cluster needs a new genesis", latest.Quorum(), resumed.Epoch)
		}
	}
	return fmt.Errorf("the signing key of %s came into force after size %d; %s", strings.Join(rotated, ","), head.Size, strings.Join(remedies, "; or "))
}
