package pbft

import (
	"slices"

	"github.com/lomafreight/septet/schema"
)

// RequireSurvivors makes this member start or accept a new view only with the view change of each of
// survivors. After more than f members have lost their votes, two quorums need not share a member that
// remembers a prepared batch, so only all the others together are sure to carry it over. Call it only
// during a recovery, even one without survivors.
func (c *Core) RequireSurvivors(survivors []schema.MemberID) {
	c.survivors, c.hasRecovery = survivors, true
}

// ListAwaitedSurvivors returns the survivors without a usable view change in the last view that this member
// was to lead, unless a view has started since.
func (c *Core) ListAwaitedSurvivors() []schema.MemberID { return c.awaitedSurvivors }

// NeedsSilentSurvivor reports whether this member abstains until the next view, and hears too few survivors for that view to start.
func (c *Core) NeedsSilentSurvivor() bool {
	heardCount := 0
	for _, p := range c.peers {
		if slices.Contains(c.survivors, p.ID) && (p == c.self || p.isConnected && !c.isSilent(p)) {
			heardCount++
		}
	}
	return c.isAbstaining && heardCount < min(len(c.survivors), c.quorumSize)
}

func (c *Core) recordAwaitedSurvivors(usable []ViewChange) {
	if len(c.view.collected) == 0 {
		return // the view is active, or another member leads it
	}
	c.awaitedSurvivors = slices.DeleteFunc(slices.Clone(c.survivors), func(id schema.MemberID) bool {
		return slices.ContainsFunc(usable, func(v ViewChange) bool { return v.Vote.Member == id })
	})
}

// isRecovering reports whether a slot without a certificate may have been decided. Such a slot must not
// be reserved, so that a member that has executed its batch can propose it again.
func (c *Core) isRecovering() bool { return c.config.HasLostVotes || c.hasRecovery }

// mayPrepareCarried validates the carried-over batch of s during a recovery. That goes in slot order, since
// a certificate above a refused slot would make every later view carry that slot over too.
func (c *Core) mayPrepareCarried(s *slot, carried Batch) bool {
	if !c.hasRecovery || c.config.ValidateCarried == nil {
		return true
	}
	s.isRefused = c.config.ValidateCarried(carried) != nil
	return !s.isRefused && c.isNextToPrepare(s)
}

// confirmDecision records that sender claims to have decided digest in s, and reports whether its certificate counts.
// During and just after a recovery that needs more than f claims: a faulty member may hold the certificate of a dropped batch.
func (c *Core) confirmDecision(s *slot, sender *peer, digest schema.Hash) bool {
	if !c.hasRecovery && (c.config.MayRepeatDroppedEpoch == nil || !c.config.MayRepeatDroppedEpoch()) {
		return true
	}
	if s.claimedDigests == nil {
		s.claimedDigests = map[schema.MemberID]schema.Hash{}
	}
	s.claimedDigests[sender.ID] = digest
	claimCount := 0
	for _, claimed := range s.claimedDigests {
		if claimed == digest {
			claimCount++
		}
	}
	return claimCount > c.maxFaulty
}

// selectViewChanges returns a quorum of viewChanges, which are of distinct members, with those of all
// survivors. It returns nil if there is none.
func (c *Core) selectViewChanges(viewChanges []ViewChange) []ViewChange {
	var required, others []ViewChange
	for _, viewChange := range viewChanges {
		if c.hasRecovery && len(viewChange.listCertificates()) < len(viewChange.Prepared) {
			continue // it reserves a slot; see isRecovering
		}
		if slices.Contains(c.survivors, viewChange.Vote.Member) {
			required = append(required, viewChange)
		} else {
			others = append(others, viewChange)
		}
	}
	if len(required)+len(others) < c.quorumSize || len(required) < min(len(c.survivors), c.quorumSize) {
		return nil
	}
	return append(required, others...)[:c.quorumSize]
}
