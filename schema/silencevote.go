package schema

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
)

// A SilenceVote is one member's answer to a poll.
type SilenceVote struct {
	Member MemberID
	// Age is that of the member's committed head.
	Age time.Duration
	// Bitmap has bit i%8 of byte i/8 set if the element of the poll at position i is silent.
	Bitmap    []byte
	Signature Signature
}

// Wire implements the canonical encoding.
func (v *SilenceVote) Wire(c *Codec) {
	v.Member.Wire(c)
	WireDuration(c, &v.Age)
	c.Bytes(&v.Bitmap, MaxIncarnationsPerPoll/8)
	v.Signature.Wire(c)
}

// IsSilent reports whether the vote names the element of the poll at position.
func (v *SilenceVote) IsSilent(position int) bool {
	return position/8 < len(v.Bitmap) && v.Bitmap[position/8]>>(position%8)&1 == 1
}

// Message returns what the member signs: pollDigest, and the vote with a zero signature.
func (v SilenceVote) Message(genesis, pollDigest Hash) []byte {
	v.Signature = Signature{}
	return SignedMessage("silence", genesis, wire.Append(pollDigest[:], &v))
}

// SilenceVotes are the answers to one poll, sorted by member.
type SilenceVotes []SilenceVote

// CountSilent returns the number of votes with an age above minAge that name the element of the poll at position.
func (votes SilenceVotes) CountSilent(position int, minAge time.Duration) (count int) {
	for i := range votes {
		if votes[i].Age > minAge && votes[i].IsSilent(position) {
			count++
		}
	}
	return count
}
