package state

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/internal/crypto/edsig"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

const (
	// SilenceVoteValidity is the log age for which a vote counts. It exceeds the age that one batch can add.
	SilenceVoteValidity = 30 * time.Second
	// MaxMarksPerBatch makes the marks of a batch cost no more than its requests can.
	MaxMarksPerBatch = MaxBatchRequests
)

// IsValidSilenceVote reports whether a member of membership has signed vote for the poll with pollDigest.
func IsValidSilenceVote(genesis schema.Hash, membership *schema.Membership, pollDigest schema.Hash, vote *schema.SilenceVote) bool {
	member := membership.ByID(vote.Member)
	return member != nil && edsig.Verify(member.SigningKey, vote.Message(genesis, pollDigest), vote.Signature)
}

// checkSilenceVotes authorizes a request with the votes on a poll of epoch.
func (t *transaction) checkSilenceVotes(request *VerifiedRequest, epoch uint64, pollDigest schema.Hash, votes schema.SilenceVotes) *schema.Refusal {
	_, refusal := t.findAuthorMember(request)
	if refusal := cmp.Or(refusal, checkNoApprovals(request)); refusal != nil {
		return refusal
	}
	membership := &t.cluster.Membership
	if epoch != membership.Epoch {
		return schema.Refuse(schema.Superseded, "poll is of epoch %d, expected %d", epoch, membership.Epoch)
	}
	for index := range votes {
		vote := &votes[index]
		if index > 0 && vote.Member <= votes[index-1].Member || !IsValidSilenceVote(t.base.origin.hash, membership, pollDigest, vote) {
			return schema.Refuse(schema.Unauthorized, "vote %d is out of order, or is not signed by member %d", index, vote.Member)
		}
	}
	return nil
}

// planMarkIncarnationsDown needs no sequence number, since a mark is final and the poll covers no later incarnation.
func (t *transaction) planMarkIncarnationsDown(request *VerifiedRequest, o *schema.MarkIncarnationsDown) (effect, *schema.Refusal) {
	if t.markCount+o.Poll.Indexes.Len() > MaxMarksPerBatch {
		return nil, t.refuseForBatchLimit("the batch has already marked %d incarnations down", t.markCount)
	}
	if refusal := t.checkSilenceVotes(request, o.Poll.Epoch, o.Poll.Digest(), o.Votes); refusal != nil {
		return nil, refusal
	}
	silent := listIncarnationsToMark(t.records, t.cluster.Membership.Quorum(), t.seal.Age, o)
	if len(silent) == 0 {
		return nil, schema.Refuse(schema.Superseded, "no live incarnation has a quorum of current votes")
	}
	return func() {
		t.markCount += len(silent)
		for _, record := range silent {
			owner, _ := loadHost(t.records, record.Host)
			t.setHostLiveness(owner, owner.LiveCount-1, t.getNextIndex())
			t.storeHost(owner)
			t.endIncarnation(record)
		}
	}, nil
}

// ListIncarnationsToMark returns those that o would mark down, if its signatures are valid.
func (v *View) ListIncarnationsToMark(o *schema.MarkIncarnationsDown) []*registry.Incarnation {
	return listIncarnationsToMark(v.records, v.Membership().Quorum(), v.seal.Age, o)
}

func listIncarnationsToMark(records recordSource, quorum int, age time.Duration, o *schema.MarkIncarnationsDown) (silent []*registry.Incarnation) {
	for position, index := range o.Poll.Indexes.All() {
		if o.Votes.CountSilent(position, age-SilenceVoteValidity) < quorum {
			continue
		}
		if record, found := loadIncarnation(records, index); found && record.Status == registry.Live && int64(record.ID) < o.Poll.LogSize {
			silent = append(silent, record)
		}
	}
	return silent
}

// An IncarnationChange is what a member needs to know about an index in order to check its heartbeats.
type IncarnationChange struct {
	Index uint32
	// The other fields are zero unless a live incarnation has the index.
	ID      schema.IncarnationID
	HostKey schema.PublicKey
	Process string
	Nonce   uint64
}

// ListIncarnationChanges returns the indexes whose records differ from those of previous, which may be nil.
func (v *View) ListIncarnationChanges(previous *View) (changes []IncarnationChange) {
	var before trie.Trie
	if previous != nil {
		before = previous.records.Subtree(kindIncarnation.prefix())
	}
	after := v.records.Subtree(kindIncarnation.prefix())
	for key := range before.ChangedSince(after) {
		if _, found := after.Get(key); !found {
			changes = append(changes, IncarnationChange{Index: registry.GetKeyIndex(key)})
		}
	}
	for _, value := range after.ChangedSince(before) {
		record := decodeRecord[registry.Incarnation](value)
		change := IncarnationChange{Index: record.Index}
		if record.Status == registry.Live {
			change = IncarnationChange{record.Index, record.ID, record.HostKey, record.Process, record.Nonce}
		}
		changes = append(changes, change)
	}
	return changes
}

// ProveRegistrations returns the input of registry.CheckPage for the StateRoot of the View's seal.
func (v *View) ProveRegistrations(hostKey schema.PublicKey, process string, first schema.Hash) ([]byte, error) {
	return registry.ProvePage(v.records, hostKey, process, first, v.Seal().StateVersion >= 5)
}

// CountDownHosts returns the number of hosts that are marked down.
func (v *View) CountDownHosts() int {
	return v.names.Subtree(nametrie.ServicePrefix(nametrie.DownHostService)).Len()
}
