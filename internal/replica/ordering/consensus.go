package ordering

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/statetimer"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// pipelineDepth bounds the leader's proposals above the committed head.
	pipelineDepth = 16
	// compactionThreshold is the WAL size above which it is rewritten.
	compactionThreshold = 32 << 20
	// maxEarlyBytes bounds what is kept of one peer's messages for the next epoch.
	maxEarlyBytes = 2 << 20
)

// ConsensusConfig holds the inputs of a Consensus.
type ConsensusConfig struct {
	env.Env
	Keys  *keystore.Store
	Peers interface {
		GetSelf() schema.MemberID
		ReportFault(id schema.MemberID, err error)
		Send(to schema.MemberID, message peermsg.Message)
		SendDeferred(to schema.MemberID, message peermsg.Message)
	}
	Proposer interface {
		GetDeadline() time.Duration
		ObserveView()
		UndoBackoff()
		ReportLeaderFault(member schema.MemberID, reason string)
		RequestProposal()
	}
	Bundles   *bundle.Exchange
	Executor  *Executor
	Committer interface {
		IsPending(tree schema.Tree) bool
		GetTarget() *schema.Head
		LearnHead(head *schema.Head)
	}
	// MayVote reports whether the replica may sign votes and cosignatures.
	MayVote func() bool
	// OnCoreStarted is called when the replica starts to vote in an epoch.
	OnCoreStarted func()
	// OnAccepted takes each proposal that the core has accepted. It may never be decided.
	OnAccepted     func(*Batch)
	OnEquivocation func(*pbft.Equivocation)
}

// The Consensus drives the pbft.Core of the current epoch and its WAL.
type Consensus struct {
	ConsensusConfig
	// core is nil while the replica does not vote, and idleRecords is then the WAL's content.
	core        *pbft.Core
	idleRecords [][]byte
	epoch       uint64
	drain       sched.DeferredCall
	// leaderOrder is the Config.Members of epoch.
	leaderOrder []pbft.Member
	// boundaryTerm is the term that decided the last boundary which this process executed.
	boundaryTerm term
	// Until staleUntil, proposals may have waited in a connection while this member was paused or isolated.
	staleUntil time.Duration
	// hasRefusedTime is set if the time or age of a proposal has been refused since the last retry.
	hasRefusedTime bool
	// isAgeRetryScheduled is set while the timer of scheduleAgeRetry runs.
	isAgeRetryScheduled bool

	wal *wal.Log
	// unwrittenBytes is the size of all records since the last write. Above compactionThreshold, unwritten is empty.
	unwrittenBytes  int
	unwritten       [][]byte
	unwrittenSerial uint64
	writing         bool
	writeStartedAt  time.Duration
	writeTimer      statetimer.Timer

	// early holds messages that overtook the boundary head of their epoch.
	early      []earlyMessage
	earlyBytes map[schema.MemberID]int
}

type earlyMessage struct {
	from    schema.MemberID
	payload []byte
}

// StoredVotes is the durable state of a Consensus.
type StoredVotes struct {
	WAL     *wal.Log
	Records [][]byte
}

// Init takes ownership of the WAL. The first Reconcile that may vote starts the core.
func (c *Consensus) Init(config ConsensusConfig, votes StoredVotes) {
	c.ConsensusConfig, c.wal, c.idleRecords = config, votes.WAL, votes.Records
}

// Close closes the WAL.
func (c *Consensus) Close() error { return c.wal.Close() }

// Reconcile stops a core that must no longer vote, and starts one that may.
func (c *Consensus) Reconcile() {
	if c.core != nil && (c.epoch != c.GetChain().Epoch() || !c.MayVote()) {
		c.stopCore()
	}
	// The state is one epoch ahead while its boundary is executed and not committed. The core must
	// run then too: after a restart, other members may need its votes to decide that batch again.
	if c.core == nil && !c.writing && c.MayVote() && c.Executor.GetView().Membership().Epoch >= c.GetChain().Epoch() {
		c.startCore()
	}
}

func (c *Consensus) stopCore() {
	c.handleReady()
	c.core, c.idleRecords = nil, c.core.CompactRecords()
	c.Proposer.ObserveView()
}

func (c *Consensus) startCore() {
	c.epoch = c.GetChain().Epoch()
	config := pbft.Config{
		Genesis: c.GetChain().GetSigningDomain(), Epoch: c.epoch, Self: c.Peers.GetSelf(), Signer: &voteSigner{Ed25519: pbft.Ed25519{Key: c.Keys.Signing}},
		ValidateProposal: c.validateProposal, VerifyCheckpoint: c.verifyCheckpoint, Window: pipelineDepth,
	}
	var members []schema.Member
	config.StartSlot, members = findEpochStart(c.GetChain())
	for _, member := range members {
		config.Members = append(config.Members, pbft.Member{ID: member.ID, Key: member.SigningKey})
	}
	if c.boundaryTerm.epoch+1 == c.epoch {
		// A boundary that was carried over must not reinstate its proposer. See journal/leaders-across-epochs.md.
		config.FirstView = uint64(max(0, slices.IndexFunc(members, func(m schema.Member) bool { return m.ID == c.boundaryTerm.leader })))
	}
	core, err := pbft.New(config, c.idleRecords)
	if c.StopOnError(err) {
		return
	}
	c.core, c.idleRecords, c.leaderOrder = core, nil, config.Members
	core.Tick(c.Scheduler.Now())
	c.SetCheckpoint(c.Committer.GetTarget())

	early := c.early
	c.early, c.earlyBytes = nil, nil
	for _, message := range early {
		c.Peers.ReportFault(message.from, c.Receive(message.from, message.payload))
	}
	c.OnCoreStarted()
	c.requestDrain()
}

// findEpochStart returns the slot before the first of the latest epoch, and its members in leader order.
func findEpochStart(chain *verify.Chain) (slot uint64, members []schema.Member) {
	members = chain.Latest().Members
	if chain.Epoch() == 0 {
		return 0, members
	}
	link := &chain.LinksFrom(chain.Epoch() - 1)[0]
	// The leader carries across a boundary. If it has left, the next ID takes over.
	slot, mayLead := link.Boundary.Seal.Slot, func(m schema.Member) bool { return m.ID >= link.Boundary.Seal.Proposer }
	if link.Recovery != nil {
		slot, mayLead = uint64(link.GetStartSize()), func(m schema.Member) bool { return !link.Recovery.Plan.IsAbandoned(m.ID) }
	}
	first := max(0, slices.IndexFunc(members, mayLead))
	return slot, slices.Concat(members[first:], members[:first])
}

// validateProposal checks all that a backup checks before it votes. It refuses a proposal while its
// requests are being verified. What depends on the state is checked at execution.
//
// A member that is far behind leaves the requests to the signers of its checkpoint, of which every quorum has a correct one.
// It so keeps its processor time for the catch-up, and the wait for that is not blamed on leaders. See journal/catch-up-in-a-storm.md.
func (c *Consensus) validateProposal(leader schema.MemberID, proposal pbft.Batch) error {
	batch := c.Executor.prepareBatch(proposal, leader)
	if batch.err != nil && !batch.isDeferred {
		return batch.err
	}
	if batch.proposer != leader {
		return fmt.Errorf("batch names proposer %d, expected %d", batch.proposer, leader)
	}
	maxSkew, dates := c.Executor.GetView().Parameters().MaxClockSkew, c.Executor.computeDateRange(c.Scheduler.WallTime())
	skew := batch.time.Time().Sub(dates.center).Abs()
	if skew > maxSkew && !c.Executor.continuesLogTime(batch) && !c.raisesMaxClockSkew(batch, skew) {
		c.hasRefusedTime = true
		return fmt.Errorf("batch time differs from the local clock by %v, expected at most %v", skew, maxSkew)
	}
	if err := c.checkDateLag(leader, batch, dates.minimum); err != nil {
		return err
	}
	if err := c.acceptAge(batch); err != nil {
		c.hasRefusedTime = true
		return err
	}
	return nil
}

// raisesMaxClockSkew reports whether batch directly follows the log, and holds a request that the state accepts and
// that sets max_clock_skew to at least skew. Otherwise a value below the real skew would prevent its own reversal.
func (c *Consensus) raisesMaxClockSkew(batch *Batch, skew time.Duration) bool {
	view := c.Executor.GetView()
	return batch.Slot == view.Seal().Slot+1 && slices.ContainsFunc(batch.requests, func(r *Request) bool {
		change, isChange := r.Verified.Operation.(*schema.SetParameters)
		return isChange && change.Parameters.MaxClockSkew >= skew && !c.Executor.IsLogged(r) && view.Check(&r.Verified) == nil
	})
}

// RetryProposals lets the core prepare the proposals whose verification has ended.
func (c *Consensus) RetryProposals() {
	if c.core != nil {
		c.core.RetryProposals()
		c.requestDrain()
	}
}

func (c *Consensus) verifyCheckpoint(proof []byte) (uint64, error) {
	var head schema.Head
	if err := wire.Unmarshal(proof, &head); err != nil {
		return 0, err
	}
	if head.Seal.Epoch != c.epoch {
		return 0, fmt.Errorf("checkpoint is of epoch %d, expected %d", head.Seal.Epoch, c.epoch)
	}
	return head.Seal.Slot, c.GetChain().VerifyHead(&head)
}

// ReportStoredCheckpoint commits the WAL's checkpoint if it is executed here. The stored head may be older,
// and an admin recovery may ask for this member's head before its core starts.
func (c *Consensus) ReportStoredCheckpoint() {
	checkpoint, err := pbft.FindStoredCheckpoint(c.idleRecords)
	head := new(schema.Head)
	if c.StopOnError(err) || checkpoint == nil || wire.Unmarshal(checkpoint.Proof, head) != nil {
		return
	}
	if c.Committer.IsPending(head.Tree) && c.GetChain().VerifyHead(head) == nil {
		c.Committer.LearnHead(head)
	}
}

// SetCheckpoint makes a verified head, which may be nil, the core's stable checkpoint.
func (c *Consensus) SetCheckpoint(head *schema.Head) {
	if c.core != nil && head != nil && head.Seal.Epoch == c.epoch {
		c.StopOnError(c.core.SetCheckpoint(pbft.Checkpoint{Slot: head.Seal.Slot, Proof: wire.Marshal(head)}))
		c.requestDrain()
	}
}

// Receive passes a peer's message to the core, or keeps it if it is for the next epoch.
func (c *Consensus) Receive(from schema.MemberID, payload []byte) error {
	epoch, _ := pbft.PeekEpoch(payload)
	if c.core != nil && epoch == c.epoch {
		if c.GetChain().Latest().ByID(from) == nil {
			return nil
		}
		c.requestDrain()
		c.core.Tick(c.Scheduler.Now()) // round trips are measured on this clock
		if c.core.IsIsolated() {
			c.staleUntil = c.Scheduler.Now() + maxDateLag
		}
		err := c.core.Step(from, payload)
		if err != nil {
			// The core ignores the sender for a while, which delays its proposals.
			c.Proposer.ReportLeaderFault(from, "it sends invalid messages")
		}
		return err
	}
	if c.MayVote() && epoch == c.epoch+1 && c.earlyBytes[from]+len(payload) <= maxEarlyBytes {
		if c.earlyBytes == nil {
			c.earlyBytes = map[schema.MemberID]int{}
		}
		c.earlyBytes[from] += len(payload)
		c.early = append(c.early, earlyMessage{from, payload})
	}
	return nil
}

// Tick drives the timers of the core.
func (c *Consensus) Tick() {
	if c.core != nil {
		c.core.Tick(c.Scheduler.Now())
		if c.hasRefusedTime { // A date that was too far ahead may be valid by now.
			c.hasRefusedTime = false
			c.core.RetryProposals()
		}
		c.handleReady()
	}
}

// ReportPeerDown tells the core that the connection to id is lost.
func (c *Consensus) ReportPeerDown(id schema.MemberID) {
	if c.core != nil {
		c.core.ReportPeerDown(id)
	}
}

func (c *Consensus) requestDrain() { c.drain.Request(c.Scheduler, c.handleReady) }

func (c *Consensus) handleReady() {
	if c.core == nil {
		return
	}
	ready := c.core.TakeReady()
	for _, message := range ready.Messages {
		c.sendOutbound(message)
	}
	if len(ready.Records) > 0 {
		c.queueRecords(ready.Records)
		c.unwrittenSerial = ready.Serial
		c.writeRecords()
	}
	for _, complaint := range ready.Complaints {
		if leader := c.GetChain().Latest().ByID(complaint.Leader); leader != nil {
			c.Logger.Info("complaining about the leader", "leader", leader.Name, "reason", complaint.Reason, "timeout", complaint.Timeout)
		}
	}
	c.Proposer.ObserveView()
	if ready.HasUndoneBackoff {
		c.Proposer.UndoBackoff()
	}
	for _, proposal := range ready.Accepted {
		c.OnAccepted(c.Executor.prepareBatch(proposal, decidedSender))
	}
	for _, decision := range ready.Decisions {
		c.Executor.enqueueDecision(term{c.epoch, decision.View, c.getLeader(decision.View)}, decision)
	}
	for i := range ready.Equivocations {
		c.OnEquivocation(&ready.Equivocations[i])
	}
	if ready.Checkpoint != nil {
		// Deferred, because a boundary head would replace the core that is being drained.
		c.Scheduler.After(0, func() {
			head := new(schema.Head)
			if !c.StopOnError(wire.Unmarshal(ready.Checkpoint.Proof, head)) {
				c.Committer.LearnHead(head)
			}
		})
	}
	c.Proposer.RequestProposal()
}

func (c *Consensus) getLeader(view uint64) schema.MemberID {
	return c.leaderOrder[view%uint64(len(c.leaderOrder))].ID
}

// queueRecords bounds the records that wait for a disk which hangs. The next write then replaces the WAL.
func (c *Consensus) queueRecords(records [][]byte) {
	for _, record := range records {
		c.unwrittenBytes += len(record)
	}
	c.unwritten = append(c.unwritten, records...)
	if c.unwrittenBytes > compactionThreshold {
		c.unwritten = nil
	}
}

// writeRecords makes all unwritten records durable with one fsync. The core holds back the votes
// that depend on them until MarkDurable.
func (c *Consensus) writeRecords() {
	if c.writing || c.unwrittenBytes == 0 {
		return
	}
	records, serial := c.unwritten, c.unwrittenSerial
	write := func() error { return c.wal.Append(records...) }
	if c.wal.Size() > compactionThreshold || c.unwrittenBytes > compactionThreshold {
		compacted := c.GetRecords()
		write = func() error { return c.wal.Rewrite(compacted) }
	}
	c.unwritten, c.unwrittenBytes, c.writing = nil, 0, true
	c.writeStartedAt = c.Scheduler.Now()
	var err error
	startTimedJob(c.Scheduler, &c.writeTimer, func() { err = write() }, func() {
		if c.StopOnError(err) {
			return
		}
		c.writing = false
		if c.core != nil {
			c.core.MarkDurable(serial)
			c.handleReady()
		}
		c.writeRecords()
		c.Reconcile()
	})
}

// GetRecords returns records that are equivalent to the whole WAL, unwritten ones included.
func (c *Consensus) GetRecords() [][]byte {
	if c.core == nil {
		return c.idleRecords
	}
	return c.core.CompactRecords()
}

// GetNewestVote returns the latest vote of member, as evidence of a rollback, or nil.
func (c *Consensus) GetNewestVote(member schema.MemberID) []byte {
	if c.core == nil {
		return nil
	}
	return c.core.NewestVote(member)
}

// getWriteDuration returns how long the current write of the WAL has taken, or zero.
func (c *Consensus) getWriteDuration() time.Duration {
	if !c.writing {
		return 0
	}
	return c.Scheduler.Now() - c.writeStartedAt
}

// ObserveExecution records the term that has decided an epoch's boundary, and validates the proposals
// again whose validity may depend on this slot.
func (c *Consensus) ObserveExecution(batch *Batch, executed *ledger.Batch) {
	if executed.View.EndsEpoch() {
		c.boundaryTerm = batch.term
	}
	if c.hasRefusedTime {
		c.hasRefusedTime = false
		c.RetryProposals()
	}
}

// GetRoundTrip returns the measured round trip time to member, or zero.
func (c *Consensus) GetRoundTrip(member schema.MemberID) (roundTrip time.Duration) {
	if c.core != nil {
		roundTrip, _ = c.core.RoundTripTime(member)
	}
	return roundTrip
}

// GetQuorumRoundTrip returns the measured time within which a quorum answers, or zero.
func (c *Consensus) GetQuorumRoundTrip() time.Duration {
	if c.core == nil {
		return 0
	}
	return c.core.QuorumRoundTripTime()
}

// GetMinQuorumRoundTrip returns the part of GetQuorumRoundTrip that is due to distance.
func (c *Consensus) GetMinQuorumRoundTrip() time.Duration {
	if c.core == nil {
		return 0
	}
	return c.core.MinQuorumRoundTripTime()
}
