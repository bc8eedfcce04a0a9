package schema

import (
	"crypto/sha256"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
)

// The operations in this file need state version 2.

// MaxHostsPerPoll keeps a MarkHostsDown with the longest host names within MaxRequestLength.
const MaxHostsPerPoll = 400

// MaxSendersPerPoll does so with the longest names of senders.
const MaxSendersPerPoll = MaxHostsPerPoll * MaxLabelLength / MaxSenderNameLength

// A SilencePoll asks the members which of Hosts have sent no heartbeat.
type SilencePoll struct {
	Epoch uint64
	// NonceDigest commits to a recent nonce of each voter, so that all votes describe one instant.
	NonceDigest Hash
	// Hosts holds results of FormatSenderName.
	Hosts []string
}

// Wire implements the canonical encoding.
func (p *SilencePoll) Wire(c *Codec) {
	wire.Uint64(c, &p.Epoch)
	p.NonceDigest.Wire(c)
	wire.Strings(c, &p.Hosts, MaxHostsPerPoll, MaxSenderNameLength)
}

// Digest returns the hash of the encoding.
func (p *SilencePoll) Digest() Hash { return sha256.Sum256(wire.Marshal(p)) }

// A SilenceVote is one member's answer to a SilencePoll.
type SilenceVote struct {
	Member MemberID
	// Age is that of the member's committed head.
	Age time.Duration
	// Bitmap has bit i%8 of byte i/8 set if the host at index i is silent.
	Bitmap    []byte
	Signature Signature
}

// Wire implements the canonical encoding.
func (v *SilenceVote) Wire(c *Codec) {
	v.Member.Wire(c)
	WireDuration(c, &v.Age)
	c.Bytes(&v.Bitmap, MaxHostsPerPoll/8)
	v.Signature.Wire(c)
}

// IsSilent reports whether the vote names the host at index.
func (v *SilenceVote) IsSilent(index int) bool {
	return index/8 < len(v.Bitmap) && v.Bitmap[index/8]>>(index%8)&1 == 1
}

// Message returns what the member signs: pollDigest, and the vote with a zero signature.
func (v SilenceVote) Message(genesis, pollDigest Hash) []byte {
	v.Signature = Signature{}
	return SignedMessage("silence", genesis, wire.Append(pollDigest[:], &v))
}

// MarkHostsDown takes the monitored endpoints of each host that a quorum of Votes names out of their
// services. A member signs it.
type MarkHostsDown struct {
	controlPriority
	Poll SilencePoll
	// Votes is sorted by member.
	Votes []SilenceVote
}

// Wire implements the canonical encoding.
func (o *MarkHostsDown) Wire(c *Codec) {
	o.Poll.Wire(c)
	wire.List(c, &o.Votes, MaxMembers)
}

// CountVotes returns the number of votes with an age above minAge that name the host at index.
func (o *MarkHostsDown) CountVotes(index int, minAge time.Duration) (count int) {
	for i := range o.Votes {
		if o.Votes[i].Age > minAge && o.Votes[i].IsSilent(index) {
			count++
		}
	}
	return count
}

// MarkHostUp clears the mark of MarkHostsDown. The host signs it.
type MarkHostUp struct{ servicePriority }

// Wire implements the canonical encoding.
func (*MarkHostUp) Wire(*Codec) {}
