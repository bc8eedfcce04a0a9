package pbft

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A Core is one member's consensus state for one epoch. It is not safe for concurrent use.
type Core struct {
	config     Config
	quorumSize int
	maxFaulty  int
	// peers is parallel to config.Members and includes self.
	peers []*peer
	self  *peer

	view       viewState
	checkpoint Checkpoint
	// slots[i] is slot checkpoint.Slot+1+i. It grows on demand up to SlotCapacity.
	slots []*slot
	// delivered is the last slot that was emitted as a decision or covered by the checkpoint.
	delivered uint64

	wal     walState
	monitor monitor
	ready   Ready

	// now is the argument of the last Tick. Timers use clock, which leaves out the time for which
	// this process was paused, so that it does not blame its peers for the pause.
	now, clock   time.Duration
	nextStatusAt time.Duration
}

// A peer is what the Core knows about one member.
type peer struct {
	Member
	index int

	// isConnected is set by any message and cleared by ReportPeerDown.
	isConnected    bool
	isReportedDown bool
	heardAt        time.Duration
	// hasUndoneBackoff is set by undoBackoff, until the next decision.
	hasUndoneBackoff bool
	// mutedUntil bounds the work that a peer can cause with invalid messages.
	mutedUntil     time.Duration
	hasEquivocated bool
	newestVote     Vote

	complaint   ballot
	complaintAt time.Duration
	// advanceComplaint is about the view after that of complaint. It counts for as long as a complaint from advanceComplaintAt would.
	advanceComplaint   ballot
	advanceComplaintAt time.Duration

	// The peer has entered enteredView at about enteredAt, judging by its relay of the complaints.
	enteredView uint64
	enteredAt   time.Duration

	// statusBudget and payloadBudget count the replies left in this status interval, and requestCount the PayloadRequests sent in it.
	statusBudget, payloadBudget, requestCount int
	// payloadDelay is the decaying maximum of the time from a PayloadRequest to the peer until the payload has arrived.
	payloadDelay time.Duration
	// expectedCheckpoint is this member's checkpoint at the peer's previous Status.
	expectedCheckpoint uint64
	// minRoundTripTime follows a shorter sample at once, and longer ones within minutes.
	roundTripTime, minRoundTripTime time.Duration
	hasRoundTripTime                bool
}

// New returns the Core that records, the whole WAL in order, describe. Records of earlier epochs
// contribute only their high-water mark. Records of config.Epoch must be durable.
func New(config Config, records [][]byte) (*Core, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("consensus configuration: %w", err)
	}
	c := &Core{
		config:     config,
		quorumSize: quorum.Size(len(config.Members)),
		maxFaulty:  quorum.MaxFaulty(len(config.Members)),
		view:       viewState{isActive: true},
		checkpoint: Checkpoint{Slot: config.StartSlot},
		delivered:  config.StartSlot,
		monitor:    newMonitor(config.Timeout),
	}
	for index, member := range config.Members {
		c.peers = append(c.peers, &peer{Member: member, index: index})
	}
	c.self = c.findPeer(config.Self)
	c.refillBudgets()
	if err := c.restoreRecords(records); err != nil {
		return nil, err
	}
	return c, nil
}

// Step handles one message from an authenticated member and retains data. It ignores messages that
// are stale, early or of another epoch. An error means that the sender is faulty; its messages are
// then ignored for one StatusInterval.
func (c *Core) Step(from schema.MemberID, data []byte) error {
	sender := c.findPeer(from)
	if sender == nil || sender == c.self {
		return fmt.Errorf("sender %d is not another member of epoch %d", from, c.config.Epoch)
	}
	if epoch, ok := PeekEpoch(data); (ok && epoch != c.config.Epoch) || c.clock < sender.mutedUntil {
		return nil
	}
	envelope, err := DecodeMessage(data)
	if err == nil {
		c.observeMessage(sender)
		err = c.dispatchMessage(sender, envelope.Message)
	}
	if err != nil {
		c.mutePeer(sender)
		return fmt.Errorf("consensus message from member %d: %w", from, err)
	}
	return nil
}

func (c *Core) dispatchMessage(sender *peer, message Message) error {
	switch message := message.(type) {
	case *Proposal:
		return c.handleProposal(sender, message)
	case *Vote:
		return c.handleVote(sender, message)
	case *Certificate:
		if message.Phase == PhaseComplaint {
			return c.handleComplaints(sender, message)
		}
		return c.handleDecision(message)
	case *ViewChange:
		return c.handleViewChange(sender, message)
	case *NewView:
		return c.handleNewView(message)
	case *Status:
		return c.handleStatus(sender, message)
	case *Checkpoint:
		return c.handleCheckpoint(message)
	case *PayloadReply:
		return c.handlePayloadReply(sender, message)
	case *PayloadRequest:
		c.handlePayloadRequest(sender, message)
	case *Echo:
		c.handleEcho(sender, message)
	}
	return nil
}

// Tick advances the timers to now, a non-negative monotonic clock reading. Call it about every
// 10 ms; the resolution of RoundTripTime is the time between calls.
func (c *Core) Tick(now time.Duration) {
	if now < c.now {
		return
	}
	c.clock += min(now-c.now, c.config.StatusInterval)
	if now-c.now > c.config.Timeout {
		c.monitor.isolatedAt = c.clock // the messages queued during the pause are out of date
	}
	c.now = now
	c.requestDuePayloads()
	c.assembleNewView() // its wait for further view changes may have ended
	complaintChanged := c.monitorLeader()
	if c.clock < c.nextStatusAt && !complaintChanged {
		return
	}
	c.broadcastStatus()
	if c.clock >= c.nextStatusAt {
		c.nextStatusAt = c.clock + c.config.StatusInterval
		c.monitor.longestSilence -= c.monitor.longestSilence / silenceDecayIntervals
		for _, p := range c.peers {
			p.payloadDelay -= p.payloadDelay / payloadDelayDecayIntervals
		}
		c.refillBudgets()
		c.RetryProposals()
		c.advanceSlots()
	}
	c.countComplaints()
}

// TakeReady returns the output since the previous call.
func (c *Core) TakeReady() Ready {
	ready := c.ready
	ready.Serial = c.wal.serial
	c.ready = Ready{}
	return ready
}

// View returns the current view.
func (c *Core) View() uint64 { return c.view.number }

// Leader returns the leader of the current view.
func (c *Core) Leader() schema.MemberID { return c.getLeader(c.view.number).ID }

// IsActive reports whether the current view has started, that is, no view change is in progress.
func (c *Core) IsActive() bool { return c.view.isActive }

// NewestVote returns the encoded vote with the highest serial number seen from member in this
// epoch, or nil. It is the input of ProvesRollback on that member.
func (c *Core) NewestVote(member schema.MemberID) []byte {
	p := c.findPeer(member)
	if p == nil || p.newestVote.Serial == 0 {
		return nil
	}
	return wire.Marshal(&p.newestVote)
}

// noteVote tracks NewestVote. The vote must be verified or come from p itself.
func (p *peer) noteVote(vote *Vote) {
	if vote.Serial > p.newestVote.Serial {
		p.newestVote = *vote
	}
}

func (c *Core) findPeer(id schema.MemberID) *peer {
	index := slices.IndexFunc(c.peers, func(p *peer) bool { return p.ID == id })
	if index < 0 {
		return nil
	}
	return c.peers[index]
}

func (c *Core) getLeader(view uint64) *peer { return c.peers[view%uint64(len(c.peers))] }

func (c *Core) isLeader() bool { return c.getLeader(c.view.number) == c.self }

// mutePeer also complains if p is the leader, whose proposals are then ignored.
func (c *Core) mutePeer(p *peer) {
	p.mutedUntil = c.clock + c.config.StatusInterval
	if p == c.getLeader(c.view.number) {
		c.Complain()
	}
}

func (c *Core) makeStatement(phase Phase, slot uint64, digest schema.Hash) Statement {
	return Statement{Phase: phase, Epoch: c.config.Epoch, View: c.view.number, Slot: slot, Digest: digest}
}

func (c *Core) sendMessage(to *peer, message Message) {
	c.ready.Messages = append(c.ready.Messages, Outbound{to.ID, message, EncodeMessage(c.config.Epoch, message)})
}

func (c *Core) broadcastMessage(message Message) {
	c.multicastMessage(message, func(*peer) bool { return true })
}

// multicastMessage sends message to the other members that isRecipient selects.
func (c *Core) multicastMessage(message Message, isRecipient func(*peer) bool) {
	var data []byte
	for _, p := range c.peers {
		if p == c.self || !isRecipient(p) {
			continue
		}
		if data == nil {
			data = EncodeMessage(c.config.Epoch, message)
		}
		c.ready.Messages = append(c.ready.Messages, Outbound{p.ID, message, data})
	}
}
