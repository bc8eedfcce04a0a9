package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/schema"
)

const (
	// pipelineDepth bounds the leader's proposals above the committed head.
	pipelineDepth = 16
	// compactionThreshold is the WAL size above which it is rewritten.
	compactionThreshold = 32 << 20
	// maxEarlyBytes bounds what is kept of one peer's messages for the next epoch.
	maxEarlyBytes = 2 << 20
)

// The consensus drives the pbft.Core of the current epoch and its WAL.
type consensus struct {
	*Node
	// core is nil while the replica does not vote, and idleRecords is then the WAL's content.
	core        *pbft.Core
	idleRecords [][]byte
	epoch       uint64
	drain       deferredCall
	// leaderOrder is the Config.Members of epoch.
	leaderOrder []pbft.Member
	// boundaryTerm is the term that decided the last boundary which this process executed.
	boundaryTerm term

	wal             *wal.Log
	unwritten       [][]byte
	unwrittenSerial uint64
	unwrittenView   keystore.ViewMark
	writing         bool
	writeStartedAt  time.Duration
	// viewMark is in the key directory, or is written ahead of the records that are being written.
	viewMark keystore.ViewMark

	// early holds messages that overtook the boundary head of their epoch.
	early      []earlyMessage
	earlyBytes map[schema.MemberID]int
}

type earlyMessage struct {
	from    schema.MemberID
	payload []byte
}

// reconcile stops a core that must no longer vote, and starts one that may.
func (c *consensus) reconcile() {
	if c.core != nil && (c.epoch != c.chain.Epoch() || !c.mayVote()) {
		c.handleReady()
		c.core, c.idleRecords = nil, c.core.CompactRecords()
		c.proposer.observeView()
	}
	// The state is one epoch ahead while its boundary is executed and not committed. The core must
	// run then too: after a restart, other members may need its votes to decide that batch again.
	if c.core == nil && !c.writing && c.mayVote() && c.executor.getView().Membership().Epoch >= c.chain.Epoch() {
		c.startCore()
	}
}

func (c *consensus) startCore() {
	c.epoch = c.chain.Epoch()
	config := pbft.Config{
		Genesis: c.chain.GenesisHash(), Epoch: c.epoch, Self: c.peers.self, Signer: pbft.Ed25519{Key: c.keys.Signing},
		ValidateProposal: c.validateProposal, VerifyCheckpoint: c.verifyCheckpoint, Window: pipelineDepth,
		HasLostVotes: c.keys.Learner != nil, // an admin recovery lets it vote
		LastLostView: c.viewMark.GetView(c.epoch),
	}
	members := c.chain.Latest().Members
	if boundary := c.getLastBoundary(); boundary != nil {
		// The leader carries across the boundary. If it has left, the next ID takes over.
		config.StartSlot = boundary.Seal.Slot
		first := max(0, slices.IndexFunc(members, func(m schema.Member) bool { return m.ID >= boundary.Seal.Proposer }))
		members = slices.Concat(members[first:], members[:first])
	}
	for _, member := range members {
		config.Members = append(config.Members, pbft.Member{ID: member.ID, Key: member.SigningKey})
	}
	if c.boundaryTerm.epoch+1 == c.epoch {
		// A boundary that was carried over must not reinstate its proposer. See journal/leaders-across-epochs.md.
		config.FirstView = uint64(max(0, slices.IndexFunc(members, func(m schema.Member) bool { return m.ID == c.boundaryTerm.leader })))
	}
	core, err := pbft.New(config, c.idleRecords)
	if !c.succeeded(err) {
		return
	}
	c.core, c.idleRecords, c.leaderOrder = core, nil, config.Members
	c.adminRecovery.requireSurvivors()
	core.Tick(c.scheduler.Now())
	c.setCheckpoint(c.committer.target)

	early := c.early
	c.early, c.earlyBytes = nil, nil
	for _, message := range early {
		c.peers.reportFault(c.peers.find(message.from), c.receive(message.from, message.payload))
	}
	c.committer.cosignPending()
	c.requestDrain()
}

// validateProposal checks all that a backup checks before it votes. It refuses a proposal while its
// requests are being verified. What depends on the state is checked at execution.
func (c *consensus) validateProposal(leader schema.MemberID, proposal pbft.Batch) error {
	batch := c.executor.prepare(proposal, leader)
	if batch.err != nil {
		return batch.err
	}
	executed, err := c.buildReproposal(proposal.Slot)
	if err != nil {
		return err
	}
	if executed != nil && pbft.HashPayload(executed) != proposal.Digest {
		return fmt.Errorf("batch differs from the one that this member has executed in slot %d", proposal.Slot)
	}
	// A batch that is proposed again after a recovery keeps its proposer and its time.
	isRecovering := c.isRecovering()
	if batch.proposer != leader && !isRecovering {
		return fmt.Errorf("batch names proposer %d, expected %d", batch.proposer, leader)
	}
	maxSkew := c.executor.getView().Parameters().MaxClockSkew
	skew := batch.time.Time().Sub(c.scheduler.WallTime())
	if !isRecovering {
		skew = skew.Abs()
	}
	if skew > maxSkew {
		return fmt.Errorf("batch time differs from the local clock by %v, expected at most %v", skew, maxSkew)
	}
	return nil
}

// retryProposals lets the core prepare the proposals whose verification has ended.
func (c *consensus) retryProposals() {
	if c.core != nil {
		c.core.RetryProposals()
		c.requestDrain()
	}
}

func (c *consensus) verifyCheckpoint(proof []byte) (uint64, error) {
	var head schema.Head
	if err := wire.Unmarshal(proof, &head); err != nil {
		return 0, err
	}
	if head.Seal.Epoch != c.epoch {
		return 0, fmt.Errorf("checkpoint is of epoch %d, expected %d", head.Seal.Epoch, c.epoch)
	}
	return head.Seal.Slot, c.chain.VerifyHead(&head)
}

// setCheckpoint makes a verified head, which may be nil, the core's stable checkpoint.
func (c *consensus) setCheckpoint(head *schema.Head) {
	if c.core != nil && head != nil && head.Seal.Epoch == c.epoch {
		c.succeeded(c.core.SetCheckpoint(pbft.Checkpoint{Slot: head.Seal.Slot, Proof: wire.Marshal(head)}))
		c.requestDrain()
	}
}

func (c *consensus) receive(from schema.MemberID, payload []byte) error {
	epoch, _ := pbft.PeekEpoch(payload)
	if c.core != nil && epoch == c.epoch {
		if c.chain.Latest().ByID(from) == nil {
			return nil
		}
		c.requestDrain()
		c.core.Tick(c.scheduler.Now()) // round trips are measured on this clock
		err := c.core.Step(from, payload)
		if err != nil {
			// The core ignores the sender for a while, which delays its proposals.
			c.proposer.reportFault(from, "it sends invalid messages")
		}
		return err
	}
	if c.mayVote() && epoch == c.epoch+1 && c.earlyBytes[from]+len(payload) <= maxEarlyBytes {
		if c.earlyBytes == nil {
			c.earlyBytes = map[schema.MemberID]int{}
		}
		c.earlyBytes[from] += len(payload)
		c.early = append(c.early, earlyMessage{from, payload})
	}
	return nil
}

func (c *consensus) tick() {
	if c.core != nil {
		c.core.Tick(c.scheduler.Now())
		c.handleReady()
	}
}

func (c *consensus) reportPeerDown(id schema.MemberID) {
	if c.core != nil {
		c.core.ReportPeerDown(id)
	}
}

func (c *consensus) requestDrain() { c.drain.request(c.scheduler, c.handleReady) }

func (c *consensus) handleReady() {
	if c.core == nil {
		return
	}
	ready := c.core.TakeReady()
	for _, message := range ready.Messages {
		c.peers.send(message.To, &Consensus{message.Data})
	}
	if len(ready.Records) > 0 {
		c.unwritten, c.unwrittenSerial = append(c.unwritten, ready.Records...), ready.Serial
		c.unwrittenView = keystore.ViewMark{Epoch: c.epoch, View: c.core.View()}
		c.writeRecords()
	}
	c.proposer.observeView()
	for _, proposal := range ready.Accepted {
		c.intake.observeProposal(c.executor.prepare(proposal, decidedSender))
	}
	for _, decision := range ready.Decisions {
		leader := c.leaderOrder[decision.View%uint64(len(c.leaderOrder))]
		c.executor.enqueue(term{c.epoch, decision.View, leader.ID}, decision)
	}
	for i := range ready.Equivocations {
		c.evidence.saveEquivocation(&ready.Equivocations[i])
	}
	if ready.Checkpoint != nil {
		// Deferred, because a boundary head would replace the core that is being drained.
		c.scheduler.After(0, func() {
			head := new(schema.Head)
			if c.succeeded(wire.Unmarshal(ready.Checkpoint.Proof, head)) {
				c.committer.learnHead(head)
			}
		})
	}
	c.proposer.requestProposal()
}

// writeRecords makes all unwritten records durable with one fsync. The core holds back the votes
// that depend on them until MarkDurable.
func (c *consensus) writeRecords() {
	if c.writing || len(c.unwritten) == 0 {
		return
	}
	records, serial := c.unwritten, c.unwrittenSerial
	write := func() error { return c.wal.Append(records...) }
	if c.wal.Size() > compactionThreshold {
		compacted := c.getRecords()
		write = func() error { return c.wal.Rewrite(compacted) }
	}
	if !c.viewMark.Covers(c.unwrittenView) {
		c.viewMark, write = c.unwrittenView, c.prependViewMark(c.unwrittenView, write)
	}
	c.unwritten, c.writing = nil, true
	c.writeStartedAt = c.scheduler.Now()
	var err error
	c.scheduler.Go(sched.Urgent, func() { err = write() }, func() {
		if !c.succeeded(err) {
			return
		}
		c.writing = false
		if c.core != nil {
			c.core.MarkDurable(serial)
			c.handleReady()
		}
		c.writeRecords()
		c.reconcile()
	})
}

// prependViewMark returns a job that stores mark before it runs writeWAL. The key directory outlives
// the WAL, so the mark tells a recovered member in which views it may have voted.
func (c *consensus) prependViewMark(mark keystore.ViewMark, writeWAL func() error) func() error {
	return func() error {
		if err := keystore.WriteViewMark(c.config.KeyDirectory, mark); err != nil {
			return err
		}
		return writeWAL()
	}
}

// getRecords returns records that are equivalent to the whole WAL, unwritten ones included.
func (c *consensus) getRecords() [][]byte {
	if c.core == nil {
		return c.idleRecords
	}
	return c.core.CompactRecords()
}

func (c *consensus) getNewestVote(member schema.MemberID) []byte {
	if c.core == nil {
		return nil
	}
	return c.core.NewestVote(member)
}

// getWriteDuration returns how long the current write of the WAL has taken, or zero.
func (c *consensus) getWriteDuration() time.Duration {
	if !c.writing {
		return 0
	}
	return c.scheduler.Now() - c.writeStartedAt
}
