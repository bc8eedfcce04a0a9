package state

import (
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A RecordLoss is only its author's vote if the state cannot tell that its recovery was applied. A correct member votes
// for a recovery that it has checked against the admins of that time, so more than f votes open the loss.

// maxLossVotesPerMember bounds the entries that a faulty member can add. A member stores as many complete recoveries.
const maxLossVotesPerMember = 16

type lossVote struct {
	Member schema.MemberID
	// Time is that of the recovery. Digest covers it too, and is costlier to compare.
	Time   schema.Timestamp
	Digest schema.Hash
	// IsProvisional is set if the request was made at the kept size of a recovery without a truncation. It may have been queued
	// while the lost entries returned, so it opens no loss until its member has submitted another.
	IsProvisional bool
}

func (v *lossVote) Wire(c *wire.Codec) {
	v.Member.Wire(c)
	v.Time.Wire(c)
	v.Digest.Wire(c)
	c.Bool(&v.IsProvisional)
}

// hashRecovery omits the approvals, which may differ between the members' copies.
func hashRecovery(recovery *schema.Recovery) schema.Hash {
	return sha256.Sum256(recovery.ApprovalMessage(schema.Hash{}))
}

func (v *lossVote) isFor(recovery *schema.Recovery) bool {
	return v.Time == recovery.Terms.Time && v.Digest == hashRecovery(recovery)
}

func (s *cluster) hasLossVotes(recovery *schema.Recovery) bool {
	return slices.ContainsFunc(s.Loss.Votes, func(vote lossVote) bool { return vote.isFor(recovery) && s.findMember(vote.Member) >= 0 })
}

func (s *cluster) countLossVotes(recovery *schema.Recovery) (voteCount int) {
	for _, vote := range s.Loss.Votes {
		if !vote.IsProvisional && vote.isFor(recovery) && s.findMember(vote.Member) >= 0 {
			voteCount++
		}
	}
	return voteCount
}

func (s *cluster) checkLossVote(id schema.MemberID, recovery *schema.Recovery) *schema.Refusal {
	voteCount := 0
	for _, vote := range s.Loss.Votes {
		if vote.Member != id {
			continue
		}
		if vote.isFor(recovery) {
			if vote.IsProvisional {
				return nil
			}
			return schema.Refuse(schema.Superseded, "member %d has already voted to record the recovery to size %d", id, recovery.Tree.Size)
		}
		voteCount++
	}
	if voteCount >= maxLossVotesPerMember {
		return schema.Refuse(schema.Conflict, "member %d has the maximum of %d undecided votes to record a loss", id, voteCount)
	}
	return nil
}

// addLossVote also deletes the votes of former members.
func (s *cluster) addLossVote(id schema.MemberID, recovery *schema.Recovery, requestLogSize int64) {
	if i := slices.IndexFunc(s.Loss.Votes, func(vote lossVote) bool { return vote.Member == id && vote.isFor(recovery) }); i >= 0 {
		s.Loss.Votes[i].IsProvisional = false
		return
	}
	isProvisional := recovery.Terms.Head == nil && requestLogSize <= recovery.Tree.Size
	votes := slices.DeleteFunc(s.Loss.Votes, func(vote lossVote) bool { return s.findMember(vote.Member) < 0 })
	s.Loss.Votes = slices.Concat(votes, []lossVote{{id, recovery.Terms.Time, hashRecovery(recovery), isProvisional}})
}

// mayHaveBeenAdmins reports whether the admins have changed, and signers are distinct keys of current or former admins.
func (s *cluster) mayHaveBeenAdmins(records recordSource, signers []schema.PublicKey) bool {
	for i, signer := range signers {
		record := loadPrincipal(records, signer)
		isFormerAdmin := record.Role == roleRetired && record.Name == "" // every other principal has a name
		if record.Role != roleAdmin && !isFormerAdmin || slices.Contains(signers[:i], signer) {
			return false
		}
	}
	return s.AdminsSequence != 0 && len(signers) > 0
}
