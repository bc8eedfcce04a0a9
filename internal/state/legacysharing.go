package state

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// A member erases its earlier shares when a sharing activates. If a recovery drops that activation, the key
// directories hold the only description of the sharing. See journal/bugs/recovery/known-k10-mirror-before-resharing.md.

// maxDroppedCeremonies bounds how far the vote of one member, which may be faulty, advances the ceremony IDs.
const maxDroppedCeremonies = 1 << 16

// sharingVotes holds the RestoreSharing requests since the active sharing activated, at most one of each member.
type sharingVotes []sharingVote

type sharingVote struct {
	Member schema.MemberID
	Digest schema.Hash
}

func (v *sharingVotes) Wire(c *wire.Codec) { wire.List(c, (*[]sharingVote)(v), schema.MaxMembers) }

func (v *sharingVote) Wire(c *wire.Codec) {
	v.Member.Wire(c)
	v.Digest.Wire(c)
}

func (s *ceremony) listSharingVotes() sharingVotes {
	return *cmp.Or(s.Activation.SharingVotes, new(sharingVotes))
}

func (s *ceremony) hasSharingVote(id schema.MemberID) bool {
	return slices.ContainsFunc(s.listSharingVotes(), func(vote sharingVote) bool { return vote.Member == id })
}

// isRefreshOf reports whether later shares the keys of active among the same members. It may lack a root that is not in keyedRoots.
func isRefreshOf(later, active *dkg.Sharing, keyedRoots []schema.RootID) bool {
	if later == nil || active == nil || later.ID <= active.ID || !slices.Equal(later.Holders(), active.Holders()) {
		return false
	}
	for _, id := range slices.Concat(later.Roots, active.Roots) {
		group := later.FindRootGroup(id)
		if (group != nil || slices.Contains(keyedRoots, id)) && !haveSameKey(group, active.FindRootGroup(id)) {
			return false
		}
	}
	return haveSameKey(later.GetLogGroup(), active.GetLogGroup())
}

// haveSameKey reports whether a and b are not nil, and have the same public key and threshold.
func haveSameKey(a, b *frost.Group) bool {
	return a != nil && b != nil && a.PublicKey == b.PublicKey && a.Threshold == b.Threshold
}

// planRestoreSharing activates a sharing for which more than f members have voted. A correct one has seen it commit.
func (t *transaction) planRestoreSharing(request *VerifiedRequest, o *schema.RestoreSharing) (effect, *schema.Refusal) {
	position, refusal := t.findAuthorMember(request)
	if refusal = cmp.Or(refusal, checkNoApprovals(request)); refusal != nil {
		return nil, refusal
	}
	member, votes, sharing := &t.cluster.Membership.Members[position], t.ceremony.listSharingVotes(), new(dkg.Sharing)
	switch {
	case t.ceremony.hasSharingVote(member.ID):
		return nil, schema.Refuse(schema.Superseded, "member %s has already voted to restore a sharing", member.Name)
	case wire.Unmarshal(o.Sharing, sharing) != nil || !isRefreshOf(sharing, t.ceremony.Active, t.cluster.getRoots().listKeyedRoots()):
		return nil, schema.Refuse(schema.Conflict, "the sharing is not a later one of the same keys among the same members")
	}
	digest, count := schema.Hash(sha256.Sum256(o.Sharing)), 1
	for _, vote := range votes {
		if vote.Digest == digest {
			count++
		}
	}
	return func() {
		updated := *t.ceremony
		t.ceremony = &updated
		if count <= t.cluster.Membership.MaxFaulty() {
			updated.Activation.SharingVotes = new(append(slices.Clone(votes), sharingVote{member.ID, digest}))
			// The vote may stay in the minority. Its author then needs new shares, and joins only a ceremony after its sharing.
			updated.LastID = max(updated.LastID, min(sharing.ID, updated.LastID+maxDroppedCeremonies))
			if updated.Pending != nil && updated.Pending.ID <= sharing.ID {
				t.startCeremony()
			}
			return
		}
		updated.Active, updated.ActivationAge, updated.LastID = sharing, t.seal.Age, max(updated.LastID, sharing.ID)
		updated.Activation.SharingVotes = nil
		if updated.Pending != nil { // its dealings are of the replaced sharing
			t.startCeremony()
		}
	}, nil
}
