package pbft

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A slot is the state of one sequence number above the stable checkpoint.
type slot struct {
	number uint64
	// prepares and commits hold each member's vote of the highest view, by member index, or else the current
	// leader's proposal. This member's own votes enter them only once they are durable.
	prepares, commits []ballot

	// ownPrepare and ownCommit are the latest votes that this member has signed, durable or not.
	ownPrepare, ownCommit *Vote
	// prepared is the certificate that justifies ownCommit.
	prepared *Certificate
	decision *Certificate
	payloads []payload

	// isRefused suppresses ValidateProposal until RetryProposals.
	isRefused bool
	// updatedAt is when this member last sent a vote or reached the decision.
	updatedAt time.Duration
	// requests are those for payloads since one last arrived.
	requests    []sentRequest
	nextRequest time.Duration
}

func (s *slot) getBallots(phase Phase) []ballot {
	if phase == PhasePrepare {
		return s.prepares
	}
	return s.commits
}

func (s *slot) hasPreparedIn(view uint64) bool {
	return s.ownPrepare != nil && s.ownPrepare.View == view
}

// getSlot returns the state of slot number, or nil if it is outside the SlotCapacity.
func (c *Core) getSlot(number uint64) *slot {
	if number <= c.checkpoint.Slot || number-c.checkpoint.Slot > SlotCapacity {
		return nil
	}
	for uint64(len(c.slots)) < number-c.checkpoint.Slot {
		c.slots = append(c.slots, &slot{
			number:   c.checkpoint.Slot + uint64(len(c.slots)) + 1,
			prepares: make([]ballot, len(c.peers)),
			commits:  make([]ballot, len(c.peers)),
		})
	}
	return c.slots[number-c.checkpoint.Slot-1]
}

// SetCheckpoint reports a stable checkpoint that the replica has verified. It may lie far above
// the last decision; the slots up to it are then never emitted. An older checkpoint is ignored.
func (c *Core) SetCheckpoint(checkpoint Checkpoint) error {
	if checkpoint.Slot <= c.checkpoint.Slot {
		return nil
	}
	if len(checkpoint.Proof) == 0 || len(checkpoint.Proof) > MaxProofLength {
		return fmt.Errorf("proof of checkpoint %d has %d bytes, expected 1 to %d", checkpoint.Slot, len(checkpoint.Proof), MaxProofLength)
	}
	c.moveCheckpoint(checkpoint)
	c.advanceSlots()
	c.assembleNewView()
	return nil
}

func (c *Core) handleCheckpoint(checkpoint *Checkpoint) error {
	if checkpoint.Slot <= c.checkpoint.Slot {
		return nil
	}
	if err := c.learnCheckpoint(*checkpoint); err != nil {
		return err
	}
	c.advanceSlots()
	c.assembleNewView()
	return nil
}

// learnCheckpoint verifies a peer's checkpoint, and adopts and reports it if it is newer.
func (c *Core) learnCheckpoint(checkpoint Checkpoint) error {
	provenSlot := c.config.StartSlot
	if len(checkpoint.Proof) > 0 {
		var err error
		provenSlot, err = c.config.VerifyCheckpoint(checkpoint.Proof)
		if err != nil {
			return fmt.Errorf("checkpoint proof: %w", err)
		}
	}
	if provenSlot != checkpoint.Slot || provenSlot < c.config.StartSlot {
		return fmt.Errorf("checkpoint claims slot %d, its proof is for slot %d and the epoch starts at slot %d",
			checkpoint.Slot, provenSlot, c.config.StartSlot)
	}
	if checkpoint.Slot > c.checkpoint.Slot {
		c.moveCheckpoint(checkpoint)
		c.ready.Checkpoint = &checkpoint
	}
	return nil
}

// moveCheckpoint discards the slots up to a newer checkpoint.
func (c *Core) moveCheckpoint(checkpoint Checkpoint) {
	c.slots = slices.Delete(c.slots, 0, int(min(checkpoint.Slot-c.checkpoint.Slot, uint64(len(c.slots)))))
	c.checkpoint = checkpoint
	if c.delivered < checkpoint.Slot {
		c.delivered = checkpoint.Slot
		c.monitor.progressAt = c.clock
	}
}

// getProposedDigest returns the digest that the current view assigns to s, if it is known: the
// carried-over one, or else the one in the leader's prepare vote.
func (c *Core) getProposedDigest(s *slot) (digest schema.Hash, ok bool) {
	if s.hasPreparedIn(c.view.number) {
		return s.ownPrepare.Digest, true
	}
	if s.number <= c.view.plan.getLastSlot() {
		return c.view.plan.getDigest(s.number), true
	}
	proposal := &s.prepares[c.getLeader(c.view.number).index]
	return proposal.Digest, proposal.isInView(c.view.number) && proposal.isCountable()
}
