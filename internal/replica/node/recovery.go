package node

import (
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// endorsementTimeout is how long after the end of its epoch a pending record is sent to the peers. One
// that at most f members have accepted never completes, and has had no effect.
const endorsementTimeout = time.Minute

// Recoveries carries the sender's records of admin recoveries.
type Recoveries struct{ recovery.Records }

// The adminRecovery resumes a cluster in which too few members still vote to commit the learners'
// rotations. It spreads each recovery to all members, and collects the record that proves it to clients.
type adminRecovery struct {
	*Node
	store *recovery.Store
	// pendingUntil is endorsementTimeout after the start of the replica or of the latest epoch.
	pendingUntil time.Duration
	nextSend     time.Duration
	// handled holds the peers whose Recoveries were verified since the last poll.
	handled []schema.MemberID
}

func (a *adminRecovery) openStore() {
	store, err := recovery.Open(a.config.DataDirectory, a.chain)
	if err != nil {
		a.ledger.ReportDamage(recovery.FileName, err)
	}
	a.store = store
}

// offerHead takes a head whose entries are executed here. Heads are saved only once a second, so after a
// crash a client may hold the only copy. Any other head would start a catch-up that may never end.
func (a *adminRecovery) offerHead(head *schema.Head) *protocol.ChainReply {
	if pending := a.committer.findPending(head.Size); pending != nil && pending.Tree == head.Tree && a.chain.VerifyHead(head) == nil {
		a.committer.learnHead(head)
	}
	return &protocol.ChainReply{Head: a.committer.head}
}

// resumeVoting lets this learner vote.
func (a *adminRecovery) resumeVoting(request *schema.Recovery) *schema.Refusal {
	learner := a.keys.Learner
	if learner == nil && a.store.Contains(request) {
		return nil // the others have resumed, and committed this member's rotation
	}
	if learner == nil || !slices.Contains(request.Marks, learner.Mark) {
		return schema.Refuse(schema.NotFound, "the recovery does not name a learner mark of %s", a.config.Name)
	}
	if refusal := a.acceptRecovery(request); refusal != nil {
		return refusal
	}
	if !learner.Recovered && !a.failed && a.succeeded(a.keys.MarkRecovered()) {
		a.logger.Warn("voting again by admin recovery", "size", request.Tree.Size)
	}
	return nil
}

// acceptRecovery checks request against the log and its admins, and stores its record.
func (a *adminRecovery) acceptRecovery(request *schema.Recovery) *schema.Refusal {
	if requiredSize := max(request.Tree.Size, a.committer.getTargetSize()); !a.startup.isComplete() || a.committer.getSize() < requiredSize {
		return schema.Refuse(schema.Unavailable, "%s has %d entries and has not caught up with %d", a.config.Name, a.committer.getSize(), requiredSize)
	}
	admins := a.committer.view.Admins()
	if err := verify.CheckApprovals(admins, request.ApprovalMessage(a.chain.GenesisHash()), request.Approvals); err != nil {
		return schema.Refuse(schema.Unauthorized, "recovery: %v", err)
	}
	if tree, err := a.ledger.Log.TreeAt(request.Tree.Size); err != nil || tree.Hash != request.Tree.Root {
		return schema.Refuse(schema.Conflict, "the log of %s does not contain the recovery's tree of size %d", a.config.Name, request.Tree.Size)
	}
	if a.keys.Threshold.HasErasedShares(a.findSurvivingSharingID(request.Terms)) {
		return schema.Refuse(schema.Conflict, "a resharing after size %d has erased the key shares of %s, so the recovered cluster could not sign; restore a later log",
			a.committer.getSize(), a.config.Name)
	}
	if request.Terms == nil || a.store.Contains(request) {
		return nil
	}
	if request.Terms.Epoch != a.chain.Epoch() {
		return schema.Refuse(schema.Conflict, "the recovery is for epoch %d, and %s is in epoch %d", request.Terms.Epoch, a.config.Name, a.chain.Epoch())
	}
	if a.succeeded(a.store.AddPending(request, admins)) {
		a.requireSurvivors()
		a.peers.broadcast(&Recoveries{a.store.Records})
	}
	return nil
}

// findSurvivingSharingID returns the latest sharing that a recovery with terms, which may be nil, keeps. After
// a power loss, the survivors may hold the batch that activated it without the head that committed that batch.
func (a *adminRecovery) findSurvivingSharingID(terms *schema.RecoveryTerms) uint64 {
	sharingID := a.getExecutedSharingID()
	for _, other := range a.peers.list {
		if terms != nil && slices.Contains(terms.Survivors, other.Name) {
			sharingID = max(sharingID, other.announced.ExecutedSharingID)
		}
	}
	return sharingID
}

// getExecutedSharingID returns 0 before the first key generation.
func (n *Node) getExecutedSharingID() uint64 {
	if sharing := n.executor.getView().Sharing(); sharing != nil {
		return sharing.ID
	}
	return 0
}

func (a *adminRecovery) requireSurvivors() {
	if core := a.consensus.core; core != nil {
		core.RequireSurvivors(a.store.ListSurvivors(a.chain.Latest()))
	}
}

// describeAbsentSurvivors returns what a recovery waits for, or "" if every survivor votes.
func (a *adminRecovery) describeAbsentSurvivors() string {
	var absent []string
	for _, id := range a.store.ListSurvivors(a.chain.Latest()) {
		if survivor := a.peers.find(id); survivor != nil && !a.peers.isVoter(survivor) {
			absent = append(absent, survivor.Name)
		}
	}
	if len(absent) == 0 {
		return ""
	}
	return "the votes of " + strings.Join(absent, ", ") + ", whose data the admin recovery keeps"
}

// endorseLinks must run before a rotation erases the signing key of the epoch that has ended.
func (a *adminRecovery) endorseLinks() bool {
	a.pendingUntil = a.scheduler.Now() + endorsementTimeout
	return a.succeeded(a.store.EndorseLinks(a.chain, a.keys.Signing))
}

func (a *adminRecovery) isPending() bool {
	return slices.ContainsFunc(a.store.Pending, func(r schema.RecoveryRecord) bool { return r.Link == nil || a.scheduler.Now() < a.pendingUntil })
}

// poll sends the records to every peer while one is pending, and otherwise to those in an earlier
// epoch, which may be on a dropped branch.
func (a *adminRecovery) poll() {
	a.handled = a.handled[:0]
	if a.isPending() {
		a.peers.broadcast(&Recoveries{a.store.Records})
	} else if a.isDue(&a.nextSend, maintenanceInterval) {
		for _, other := range a.peers.list {
			if a.peers.isResponsive(other) && other.announced.Epoch < a.chain.Epoch() {
				a.sendRecords(other)
			}
		}
	}
}

func (a *adminRecovery) sendRecords(to *peer) {
	if len(a.store.Complete) > 0 {
		a.peers.send(to.ID, &Recoveries{recovery.Records{Complete: a.store.Complete}})
	}
}

func (a *adminRecovery) receiveRecords(from *peer, message *Recoveries) error {
	if slices.Contains(a.handled, from.ID) {
		return nil
	}
	a.handled = append(a.handled, from.ID)
	if slices.ContainsFunc(message.Pending, func(r schema.RecoveryRecord) bool { return a.store.IsComplete(&r.Recovery) }) {
		a.sendRecords(from)
	}
	completeCount := len(a.store.Complete)
	for _, record := range message.Pending {
		if a.store.Contains(&record.Recovery) || a.acceptRecovery(&record.Recovery) == nil {
			a.succeeded(a.store.MergeEndorsements(a.chain, &record))
		}
	}
	if len(a.store.Complete) > completeCount {
		a.peers.broadcast(&Recoveries{a.store.Records})
	}
	return a.addCompleteRecords(message.Complete)
}

func (a *adminRecovery) addCompleteRecords(records []schema.RecoveryRecord) error {
	for _, record := range records {
		if a.failed || a.store.IsComplete(&record.Recovery) {
			continue
		}
		applied, err := a.chain.ApplyRecovery(&record)
		if err != nil {
			return ignoreUnknownEpoch(err)
		}
		if a.chain.IsDroppedBy(&record) {
			if a.executor.tree.Size > record.Tree.Size {
				a.stopOnDroppedBranch(record.Link.Boundary.Size)
				return nil
			}
			a.chain = applied.Truncate(record.Link.Boundary.Size - 1) // any peer can supply dropped links
		}
		if err := a.extendChain([]schema.EpochLink{*record.Link}); err != nil || a.failed {
			return err
		}
		a.succeeded(a.store.AddComplete(record))
	}
	return nil
}

// BuildRecoveriesReply answers a GetRecoveries, which needs neither a session nor a quorum.
func (n *Node) BuildRecoveriesReply() *protocol.RecoveriesReply {
	return &protocol.RecoveriesReply{Records: n.adminRecovery.store.Complete, IsPending: n.adminRecovery.isPending()}
}

// ReceiveRecoveries handles the second reply to a Network.FetchChain. It is untrusted, and ignored if invalid.
func (n *Node) ReceiveRecoveries(reply *protocol.RecoveriesReply) {
	if err := n.adminRecovery.addCompleteRecords(reply.Records); err != nil {
		n.logger.Debug("fetched recovery is unusable", "error", err)
	}
}
