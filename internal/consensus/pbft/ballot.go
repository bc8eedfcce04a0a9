package pbft

import (
	"fmt"
	"slices"
)

// A ballot is a member's vote that is verified only when a certificate needs it.
type ballot struct {
	Vote
	state ballotState
}

type ballotState uint8

const (
	ballotAbsent ballotState = iota
	ballotUnverified
	ballotValid
	ballotInvalid
)

func (b *ballot) isCountable() bool { return b.state == ballotUnverified || b.state == ballotValid }

func (b *ballot) isInView(view uint64) bool { return b.state != ballotAbsent && b.View == view }

// verifyBallot reports whether b has a valid signature, which it checks at most once.
func (c *Core) verifyBallot(b *ballot) bool {
	if b.state == ballotUnverified {
		b.state = ballotValid
		if c.verifyVote(&b.Vote) != nil {
			b.state = ballotInvalid
			c.mutePeer(c.findPeer(b.Member))
		}
	}
	return b.state == ballotValid
}

// assembleCertificate returns a certificate for statement from ballots, or nil. It checks no
// signature until enough ballots match, and none beyond the ones that it needs.
func (c *Core) assembleCertificate(statement Statement, ballots []ballot) *Certificate {
	threshold, matchCount := c.getThreshold(statement.Phase), 0
	isMatch := func(b *ballot) bool { return b.isCountable() && b.Statement == statement }
	for i := range ballots {
		if isMatch(&ballots[i]) {
			matchCount++
		}
	}
	if matchCount < threshold {
		return nil
	}
	certificate := &Certificate{Statement: statement}
	for _, state := range []ballotState{ballotValid, ballotUnverified} {
		for i := range ballots {
			b := &ballots[i]
			if len(certificate.Endorsements) < threshold && b.state == state && isMatch(b) && c.verifyBallot(b) {
				certificate.Endorsements = append(certificate.Endorsements, b.Endorsement)
			}
		}
	}
	if len(certificate.Endorsements) < threshold {
		return nil
	}
	return certificate
}

func (c *Core) getThreshold(phase Phase) int {
	if phase == PhaseComplaint {
		return c.maxFaulty + 1
	}
	return c.quorumSize
}

// checkStatement checks the phase and the epoch of statement.
func (c *Core) checkStatement(statement *Statement, phases ...Phase) error {
	if statement.Epoch != c.config.Epoch || !slices.Contains(phases, statement.Phase) {
		return fmt.Errorf("got a %v of epoch %d, expected one of %v of epoch %d",
			statement.Phase, statement.Epoch, slices.Clone(phases), c.config.Epoch)
	}
	return nil
}

func (c *Core) verifyVote(vote *Vote) error {
	signer := c.findPeer(vote.Member)
	if signer == nil {
		return fmt.Errorf("%v is signed by %d, which is not a member", vote.Phase, vote.Member)
	}
	if !vote.Verify(c.config.Genesis, signer.Key, c.config.Signer) {
		return fmt.Errorf("%v of member %d for view %d, slot %d has an invalid signature", vote.Phase, vote.Member, vote.View, vote.Slot)
	}
	signer.noteVote(vote)
	return nil
}

func (c *Core) verifyCertificate(certificate *Certificate, phase Phase) error {
	if err := c.checkStatement(&certificate.Statement, phase); err != nil {
		return err
	}
	if count, threshold := len(certificate.Endorsements), c.getThreshold(phase); count != threshold {
		return fmt.Errorf("%v certificate has %d signatures, expected %d", phase, count, threshold)
	}
	for i, endorsement := range certificate.Endorsements {
		if slices.ContainsFunc(certificate.Endorsements[:i], func(e Endorsement) bool { return e.Member == endorsement.Member }) {
			return fmt.Errorf("%v certificate lists member %d twice", phase, endorsement.Member)
		}
		if vote := (Vote{certificate.Statement, endorsement}); !c.holdsValidBallot(&vote) {
			if err := c.verifyVote(&vote); err != nil {
				return err
			}
		}
	}
	return nil
}

// holdsValidBallot reports whether a slot holds exactly vote, with a valid signature. The certificates of a view change repeat those.
func (c *Core) holdsValidBallot(vote *Vote) bool {
	signer, index := c.findPeer(vote.Member), vote.Slot-c.checkpoint.Slot-1
	if signer == nil || vote.Slot <= c.checkpoint.Slot || index >= uint64(len(c.slots)) {
		return false
	}
	stored := &c.slots[index].getBallots(vote.Phase)[signer.index]
	return stored.Vote == *vote && c.verifyBallot(stored)
}

// detectEquivocation reports evidence if vote conflicts with the stored ballot of the same member.
func (c *Core) detectEquivocation(stored *ballot, vote *Vote) error {
	signer := c.findPeer(vote.Member)
	if !stored.isCountable() || !isConflict(&stored.Vote, vote) || signer.hasEquivocated || !c.verifyBallot(stored) {
		return nil
	}
	if err := c.verifyVote(vote); err != nil {
		return err
	}
	signer.hasEquivocated = true
	c.ready.Equivocations = append(c.ready.Equivocations, Equivocation{stored.Vote, *vote})
	return nil
}
