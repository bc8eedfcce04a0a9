package pbft

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// walState enforces persist-before-send. A vote gets its serial number in signVote, waits in held,
// and reaches the network and this member's own tallies only through MarkDurable.
type walState struct {
	serial, durableSerial uint64
	// held is in serial order. It has no vote for an earlier view or a discarded slot, which bounds
	// it even if the disk hangs.
	held []*Vote
	// checkpointSlot is the checkpoint in the records so far.
	checkpointSlot uint64
}

func (c *Core) signVote(phase Phase, slot uint64, digest schema.Hash) *Vote {
	c.wal.serial++
	vote := &Vote{c.makeStatement(phase, slot, digest), Endorsement{Member: c.self.ID, Serial: c.wal.serial}}
	vote.Sign(c.config.Genesis, c.config.Signer)
	return vote
}

// persistVote appends body and holds vote until it is durable.
func (c *Core) persistVote(body recordBody, vote *Vote) {
	c.appendRecord(body)
	live := c.wal.held[:0]
	for _, held := range c.wal.held {
		if held.View == c.view.number && (held.Phase > PhaseCommit || held.Slot > c.checkpoint.Slot) {
			live = append(live, held)
		}
	}
	c.wal.held = append(live, vote)
}

// appendRecord writes a new checkpoint only ahead of another record, so that it costs no fsync of
// its own. Until then the WAL still holds the certificates that the checkpoint replaces.
func (c *Core) appendRecord(body recordBody) {
	if c.wal.checkpointSlot < c.checkpoint.Slot {
		c.wal.checkpointSlot = c.checkpoint.Slot
		c.ready.Records = append(c.ready.Records, c.encodeRecord(&c.checkpoint))
	}
	c.ready.Records = append(c.ready.Records, c.encodeRecord(body))
}

func (c *Core) encodeRecord(body recordBody) []byte {
	return wire.Marshal(&record{c.config.Epoch, c.wal.serial, body})
}

// MarkDurable reports that the Records of the Ready with serial, and all earlier ones, are durable.
// A serial from the Core of an earlier epoch has no effect.
func (c *Core) MarkDurable(serial uint64) {
	c.wal.durableSerial = max(c.wal.durableSerial, min(serial, c.wal.serial))
	for len(c.wal.held) > 0 && c.isReleased(c.wal.held[0]) {
		vote := c.wal.held[0]
		c.wal.held = c.wal.held[1:]
		switch {
		case vote.Phase == PhasePrepare || vote.Phase == PhaseCommit:
			c.releaseSlotVote(vote)
		case vote.View != c.view.number:
		case vote.Phase == PhaseNewView:
			c.broadcastMessage(c.view.newView)
		case !c.view.isActive:
			c.releaseViewChange()
		}
	}
}

// isReleased reports whether vote may be sent.
func (c *Core) isReleased(vote *Vote) bool {
	return vote.Member != c.self.ID || vote.Serial <= c.wal.durableSerial
}

// CompactRecords returns records that can atomically replace all Records so far, durable or not.
// They keep the high-water mark, and are also the input of New for the next epoch.
func (c *Core) CompactRecords() [][]byte {
	records := [][]byte{c.encodeRecord(&c.checkpoint)}
	if c.view.newView != nil {
		records = append(records, c.encodeRecord(&newViewRecord{*c.view.newView}))
	} else if !c.view.isActive {
		records = append(records, c.encodeRecord(&viewChangeRecord{*c.view.complaints, *c.view.viewChange}))
	}
	for _, s := range c.slots {
		if s.ownPrepare == nil {
			continue
		}
		payload, _ := s.findPayload(s.ownPrepare.Digest)
		records = append(records, c.encodeRecord(&prepareRecord{*s.ownPrepare, payload}))
		if s.ownCommit != nil {
			commit := commitRecord{Vote: *s.ownCommit, Prepared: *s.prepared}
			if s.ownCommit.Digest != s.ownPrepare.Digest {
				commit.Payload, _ = s.findPayload(s.ownCommit.Digest)
			}
			records = append(records, c.encodeRecord(&commit))
		}
	}
	return records
}

// FindStoredCheckpoint returns the last checkpoint among the records of a WAL, or nil.
func FindStoredCheckpoint(encoded [][]byte) (last *Checkpoint, err error) {
	records, err := decodeRecords(encoded)
	for _, r := range records {
		if checkpoint, isCheckpoint := r.Body.(*Checkpoint); isCheckpoint {
			last = checkpoint
		}
	}
	return last, err
}

// HasLaterEpoch reports whether the records of a WAL hold votes of an epoch after epoch, so that no core of epoch may start.
func HasLaterEpoch(encoded [][]byte, epoch uint64) (bool, error) {
	records, err := decodeRecords(encoded)
	return slices.ContainsFunc(records, func(r record) bool { return r.Epoch > epoch }), err
}

// restoreRecords replays the WAL. Replay never moves state backwards, so a record that follows a
// compaction which already covers it is harmless.
func (c *Core) restoreRecords(encoded [][]byte) error {
	records, err := decodeRecords(encoded)
	if err != nil {
		return err
	}
	for i, r := range records {
		c.wal.serial = max(c.wal.serial, r.Serial)
		if r.Epoch < c.config.Epoch {
			continue
		}
		if r.Epoch > c.config.Epoch {
			return fmt.Errorf("the consensus WAL is ahead of the epoch chain: record %d is of epoch %d, expected at most %d; "+
				"move the data directory aside to rejoin as a learner", i, r.Epoch, c.config.Epoch)
		}
		if err := c.restoreRecord(r.Body); err != nil {
			return fmt.Errorf("consensus record %d: %w", i, err)
		}
	}
	c.wal.durableSerial, c.wal.checkpointSlot = c.wal.serial, c.checkpoint.Slot
	c.monitor = newMonitor(c.config.Timeout)
	if c.checkpoint.Slot > c.config.StartSlot {
		checkpoint := c.checkpoint
		c.ready.Checkpoint = &checkpoint
	}
	for _, s := range c.slots {
		c.prunePayloads(s)
	}
	if !c.view.isActive {
		c.releaseViewChange()
	}
	return nil
}

func (c *Core) restoreRecord(body recordBody) error {
	switch body := body.(type) {
	case *Checkpoint:
		if body.Slot > c.checkpoint.Slot {
			c.moveCheckpoint(*body)
		}
	case *prepareRecord:
		return c.restoreVote(&body.Vote, PhasePrepare, body.Payload, nil)
	case *commitRecord:
		return c.restoreVote(&body.Vote, PhaseCommit, body.Payload, &body.Prepared)
	case *viewChangeRecord:
		if view := body.ViewChange.Vote.View; view > c.view.number {
			c.enterView(viewState{number: view, complaints: &body.Complaints, viewChange: &body.ViewChange})
		}
	case *newViewRecord:
		p := computePlan(body.ViewChanges)
		if p.checkpoint.Slot > c.checkpoint.Slot {
			return fmt.Errorf("new view has checkpoint %d, expected at most %d", p.checkpoint.Slot, c.checkpoint.Slot)
		}
		if body.Vote.View >= c.view.number {
			c.view = viewState{number: body.Vote.View, isActive: true, newView: &body.NewView, plan: p}
			c.getSlot(p.getLastSlot()) // allocates the carried-over slots
		}
	}
	return nil
}

func (c *Core) restoreVote(vote *Vote, phase Phase, payload []byte, prepared *Certificate) error {
	if vote.Slot <= c.checkpoint.Slot {
		return nil
	}
	s := c.getSlot(vote.Slot)
	if s == nil || vote.Phase != phase || vote.Member != c.self.ID || vote.View > c.view.number {
		return fmt.Errorf("got a %v of member %d for view %d, slot %d, expected a %v of member %d up to view %d, slot %d",
			vote.Phase, vote.Member, vote.View, vote.Slot, phase, c.self.ID, c.view.number, c.checkpoint.Slot+SlotCapacity)
	}
	own := &s.getBallots(phase)[c.self.index]
	if own.state != ballotAbsent && own.View >= vote.View {
		return nil
	}
	if len(payload) > 0 {
		s.storePayload(HashPayload(payload), payload)
	}
	if !s.hasPayload(vote.Digest) {
		return fmt.Errorf("%v for slot %d lacks its payload", phase, vote.Slot)
	}
	*own = ballot{*vote, ballotValid}
	if phase == PhasePrepare {
		s.ownPrepare = vote
		return nil
	}
	s.ownCommit, s.prepared = vote, prepared
	for _, endorsement := range prepared.Endorsements {
		if signer := c.findPeer(endorsement.Member); signer != nil {
			signer.noteVote(&Vote{prepared.Statement, endorsement})
		}
	}
	return nil
}
