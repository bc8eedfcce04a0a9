package logclient

import (
	"context"
	"errors"
	"slices"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// FetchLatestChain asks each source, and each member of known unless skipMembers is set. It returns the chain with the
// highest generation, which may be known. IsComplete reports that more than f members have answered, and so a correct one.
func (c *Client) FetchLatestChain(ctx context.Context, known *verify.Chain, skipMembers bool) (latest *verify.Chain, isComplete bool) {
	var members []Claim
	if !skipMembers {
		members = slices.DeleteFunc(c.fetchMemberClaims(ctx, known, schema.Hash{}, nil), func(claim Claim) bool { return claim.Err != nil })
	}
	latest = known
	for _, claim := range slices.Concat(c.FetchClaims(ctx, known), members) {
		if claim.Err == nil && claim.Chain.Generation() > latest.Generation() {
			latest = claim.Chain
		}
	}
	return latest, len(members) > known.Latest().MaxFaulty()
}

// markDroppedClaims sets isDropped in each claim whose head is on a branch that an admin recovery has dropped.
func (c *Client) markDroppedClaims(ctx context.Context, claims []Claim) {
	for i := range claims {
		if claim := &claims[i]; claim.Err == nil {
			claim.isDropped = slices.ContainsFunc(claims, claim.isDroppedBy) || c.isDroppedByLegacyRecovery(ctx, claim, claims)
		}
	}
}

func (c *Claim) isDroppedBy(other Claim) bool {
	return other.Err == nil && other.Chain.Generation() > c.Head.Seal.Generation && errors.Is(other.Chain.VerifyHead(c.Head), verify.ErrDropped)
}
