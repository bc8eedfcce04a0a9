package schema

import (
	"crypto/sha256"
	"fmt"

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

// MarkHostsDown takes the monitored endpoints of each host that a quorum of Votes names out of their
// services. A member signs it.
type MarkHostsDown struct {
	controlPriority
	Poll  SilencePoll
	Votes SilenceVotes
}

// Wire implements the canonical encoding.
func (o *MarkHostsDown) Wire(c *Codec) {
	o.Poll.Wire(c)
	wire.List(c, (*[]SilenceVote)(&o.Votes), MaxMembers)
	for _, vote := range o.Votes {
		if len(vote.Bitmap) > MaxHostsPerPoll/8 {
			c.Fail(fmt.Errorf("bitmap has %d bytes, expected at most %d", len(vote.Bitmap), MaxHostsPerPoll/8))
		}
	}
}

// MarkHostUp clears the mark of MarkHostsDown. The host signs it.
type MarkHostUp struct{ servicePriority }

// Wire implements the canonical encoding.
func (*MarkHostUp) Wire(*Codec) {}
