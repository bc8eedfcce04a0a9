package node

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// endorsementTimeout is how long after the end of its epoch a pending record is sent to the peers. One
// that at most f members have accepted never completes, and has had no effect.
const endorsementTimeout = time.Minute

// The adminRecovery resumes a cluster in which too few members still vote to commit the learners'
// rotations. It spreads each recovery to all members, and collects the record that proves it to clients.
type adminRecovery struct {
	env.Env
	keys                *keystore.Store
	peers               *peers.Table
	executor            *ordering.Executor
	consensus           *ordering.Consensus
	committer           *commit.Committer
	sizeMarks           *sizeMarks
	startup             *startup
	discardLostHeads    func()
	replaceChain        func(*verify.Chain)
	extendChain         func([]schema.EpochLink) error
	stopOnDroppedBranch func(committedSize int64)

	dataDirectory disk.FS
	keyDirectory  disk.FS
	store         *recovery.Store
	archive       *recovery.Archive
	// unapplied holds complete records that contradict the chain, and apply only with the links that follow them.
	unapplied []schema.RecoveryRecord
	// peerTrees has an element for each peer that has accepted the pending recovery. See confirmPeerHead.
	peerTrees map[schema.MemberID]schema.Tree
	// lostHeadSizes holds the size of the last head that each peer has sent, if a recovery has given it up.
	lostHeadSizes map[schema.MemberID]int64
	// acceptedAt is when the replica has started or has accepted its last recovery.
	acceptedAt time.Duration
	// returned holds sizes that a pending recovery has given up, and that a peer's head has covered before the log did.
	returned keystore.ReturnMark
	// pendingUntil is endorsementTimeout after the start of the replica or of the latest epoch.
	pendingUntil time.Duration
	nextSend     time.Duration
	// intervalCount is how often nextSend has been due.
	intervalCount int
	// handled holds the peers whose Recoveries were verified since the last poll.
	handled []schema.MemberID
	// isRecordingLoss is set while this member's RecordLoss is unanswered.
	isRecordingLoss bool
	branchStatus    branchStatus
	// adminMark is that of the key directory. nextAdminMarkWrite follows a failed write.
	adminMark          keystore.AdminMark
	nextAdminMarkWrite time.Duration
}

func (a *adminRecovery) openStore(dataDirectory disk.FS) {
	store, err := recovery.Open(dataDirectory, a.GetChain())
	if err != nil {
		a.Ledger.ReportDamage(recovery.FileName, err)
	}
	a.dataDirectory, a.store, a.peerTrees = dataDirectory, store, map[schema.MemberID]schema.Tree{}
	a.archive, err = recovery.OpenArchive(a.keyDirectory, a.GetChain().GenesisHash())
	if err != nil {
		a.Logger.Warn("continuing without the recovery records of the key directory", "error", err)
	}
	a.acceptedAt, a.lostHeadSizes = a.Scheduler.Now(), map[schema.MemberID]int64{}
	a.loadReturnMark()
}

// offerHead takes a head whose entries are executed here. Heads are saved only once a second, so after a
// crash a client may hold the only copy. Any other head would start a catch-up that may never end.
//
// The reply is the largest head whose entries the log holds, even if later batches have displaced its state.
func (a *adminRecovery) offerHead(head *schema.Head) *protocol.ChainReply {
	if head.Size > a.committer.GetSize() && head.Size <= a.executor.GetSize() && a.holdsTree(head.Tree) && a.GetChain().VerifyHead(head) == nil {
		a.committer.LearnHead(head)
		return &protocol.ChainReply{Head: head}
	}
	return &protocol.ChainReply{Head: a.committer.GetHead()}
}

func (a *adminRecovery) holdsTree(tree schema.Tree) bool {
	stored, err := a.Ledger.Log.TreeAt(tree.Size)
	return err == nil && stored.Hash == tree.Root
}

// resumeVoting lets this learner vote.
func (a *adminRecovery) resumeVoting(request *schema.Recovery) *schema.Refusal {
	if request.Terms == nil {
		return schema.Refuse(schema.Conflict, "the recovery has format version 1, which names no survivors and may drop committed entries; "+
			"upgrade the septet command and create another recovery")
	}
	learner := a.keys.Learner
	if learner == nil && a.store.Contains(request) {
		return nil // the others have resumed, and committed this member's rotation
	}
	if learner == nil && len(request.Marks) == 0 && slices.Contains(request.Terms.Survivors, a.Name) {
		return a.acceptRecovery(request) // it supersedes a recovery whose learners have their data again, which this member may have refused
	}
	if learner == nil || !slices.Contains(request.Marks, learner.Mark) {
		return schema.Refuse(schema.NotFound, "the recovery does not name a learner mark of %s", a.Name)
	}
	if refusal := a.acceptRecovery(request); refusal != nil {
		return refusal
	}
	if !learner.Recovered && !a.IsStopped() && !a.StopOnError(a.keys.MarkRecovered()) {
		a.Logger.Warn("voting again by admin recovery", "size", request.Tree.Size)
	}
	return nil
}

// acceptRecovery checks request, which has Terms, against the log and its admins, and stores its record.
func (a *adminRecovery) acceptRecovery(request *schema.Recovery) *schema.Refusal {
	if a.store.IsEpochDropped(request) && !a.store.Contains(request) {
		return schema.Refuse(schema.Superseded, "a later recovery has dropped epoch %d, in which this one resumes", request.Terms.Epoch)
	}
	requiredSize, epoch := max(request.Tree.Size, a.committer.GetTargetSize()), a.GetChain().Epoch()
	if recovery.AcceptsLoss(request) && a.isLostBy(request, a.committer.GetTarget()) && !a.hasCorrectMemberAbove(max(request.Tree.Size, a.committer.GetSize())) {
		requiredSize, epoch = request.Tree.Size, a.committer.GetView().Membership().Epoch
	}
	view, mustTruncate := a.committer.GetView(), a.mustTruncate(request)
	if mustTruncate && view.LogSize() < requiredSize {
		view = a.executor.GetView() // a liar's batches may have displaced the state of the tree
	}
	if refusal := a.checkCaughtUp(view.LogSize(), requiredSize); refusal != nil {
		return refusal
	}
	admins := view.Admins()
	request, refusal := a.checkAdmins(request, view)
	if refusal != nil {
		return refusal
	}
	if refusal := a.checkLearnersRemain(request); refusal != nil {
		return refusal
	}
	if mustTruncate && !a.Ledger.CanTruncate(request.Tree.Size) {
		if a.keys.Learner == nil { // A learner's snapshot may have skipped the tree. It then empties its log.
			return schema.Refuse(schema.Unavailable, "%s lacks a tile of the recovery's tree of size %d", a.Name, request.Tree.Size)
		}
	} else if !a.holdsTree(request.Tree) {
		return schema.Refuse(schema.Conflict, "the log of %s does not contain the recovery's tree of size %d", a.Name, request.Tree.Size)
	}
	if recovery.IsTruncating(request) && a.store.Contains(request) {
		return nil // its shares were checked before the truncation, and the others may have restored their sharing since
	}
	hasErasedShares := a.keys.Threshold.HasErasedShares(a.findSurvivingSharingID(request.Terms))
	// The members restore a sharing only if no participant's log still has its activation.
	isRestorable := a.committer.GetView().AcceptsSharing(a.keys.Threshold.GetSharing()) &&
		a.keys.Threshold.HasErasedShares(a.findSurvivingSharingID(&schema.RecoveryTerms{Abandoned: request.Terms.Abandoned}))
	if hasErasedShares && isRestorable && !recovery.IsTruncating(request) {
		return schema.Refuse(schema.Conflict, "a resharing after size %d has erased the key shares of %s, so committed entries are missing; "+
			"restore a later log, or give them up with --accept-loss", request.Tree.Size, a.Name)
	}
	if mustTruncate && a.mayHaveResharedAfter(request.Terms.Head) || hasErasedShares && !isRestorable {
		return schema.Refuse(schema.Conflict, "a resharing after size %d has erased the key shares of %s, so the recovered cluster could not sign; "+
			"restore a later log unless a member holds one, and recover again without --accept-loss; if none exists, the cluster needs a new genesis", request.Tree.Size, a.Name)
	}
	if a.store.Contains(request) {
		return nil
	}
	if mustTruncate {
		epoch = selectKeptChain(request, a.GetChain()).Epoch()
	}
	if mustTruncate && request.Terms.Epoch > epoch {
		return schema.Refuse(schema.Unavailable, "the recovery is for epoch %d, and %s has only the links to epoch %d", request.Terms.Epoch, a.Name, epoch)
	}
	if request.Terms.Epoch != epoch {
		return schema.Refuse(schema.Conflict, "the recovery is for epoch %d, and %s is in epoch %d", request.Terms.Epoch, a.Name, epoch)
	}
	if refusal := cmp.Or(a.checkLostSize(request, view), a.checkEntriesRemainLost(request)); refusal != nil {
		return refusal
	}
	if mustTruncate {
		if refusal := a.checkSkippedEpochs(request); refusal != nil {
			return refusal
		}
		return a.requestTruncation(&schema.RecoveryRecord{Recovery: *request, Admins: *admins})
	}
	if !a.StopOnError(a.store.ReplacePending(request, admins, a.isUnused)) {
		a.acceptedAt = a.Scheduler.Now()
		a.discardLostHeads()
		a.consensus.RequireSurvivors()
		a.peers.Broadcast(&peermsg.Recoveries{Records: a.store.Records})
	}
	return nil
}

// checkCaughtUp refuses a recovery until this member has heard from a quorum, and has a state whose stateSize is at least requiredSize.
func (a *adminRecovery) checkCaughtUp(stateSize, requiredSize int64) *schema.Refusal {
	switch {
	case !a.startup.mayFetch():
		return schema.Refuse(schema.Unavailable, "%s is starting and waits for %s", a.Name, a.startup.describeMissingQuorum())
	case a.Ledger.NeedsSnapshot():
		return schema.Refuse(schema.Unavailable, "%s has not caught up, since it cannot rebuild its state from its log and needs a peer's snapshot", a.Name)
	case stateSize < requiredSize:
		return schema.Refuse(schema.Unavailable, "%s has %d entries and has not caught up with %d", a.Name, stateSize, requiredSize)
	default:
		return nil
	}
}

// hasCorrectMemberAbove reports whether more than f members that have their data announce a head above size. The
// admins of the state at size may then be retired.
func (a *adminRecovery) hasCorrectMemberAbove(size int64) bool {
	aheadCount := 0
	for _, other := range a.peers.ListResponsiveMembers() {
		if other.Announced.Size > size && other.Announced.Impairments&health.CannotAttest == 0 {
			aheadCount++
		}
	}
	return aheadCount > a.GetChain().Latest().MaxFaulty()
}

// findSurvivingSharingID returns the latest sharing that a recovery with terms keeps. After
// a power loss, other members may hold the batch that activated it without the head that committed that batch.
func (a *adminRecovery) findSurvivingSharingID(terms *schema.RecoveryTerms) uint64 {
	sharingID := a.executor.GetSharingID()
	for _, other := range a.peers.List() {
		if terms.Head == nil && !slices.Contains(terms.Abandoned, other.Name) {
			sharingID = max(sharingID, other.Announced.ExecutedSharingID)
		}
	}
	return sharingID
}

// listSurvivors returns the members that a view change needs. There are none once a batch that was proposed after the
// recovery has committed, since every earlier slot is then final. A liar could otherwise replay a recovery that was never used.
func (a *adminRecovery) listSurvivors() (survivors []schema.MemberID, isPending bool) {
	if a.isAwaitingCommit() {
		survivors = a.store.ListSurvivors(a.GetChain().Latest())
	}
	return survivors, a.store.IsPendingIn(a.GetChain().Epoch())
}

// isAwaitingCommit reports whether a recovery is pending, and every committed batch may have been proposed before it.
func (a *adminRecovery) isAwaitingCommit() bool {
	terms, view := a.store.GetPendingTerms(a.GetChain().Epoch()), a.committer.GetView()
	return terms != nil && view.Seal().Time.Time().Sub(terms.Time.Time()) <= 2*view.Parameters().MaxClockSkew
}

// describeAbsentSurvivors returns what a recovery waits for, or "" if all survivors or a quorum of them vote.
func (a *adminRecovery) describeAbsentSurvivors() string {
	var absent []string
	survivors, _ := a.listSurvivors()
	for _, id := range survivors {
		if survivor := a.peers.Find(id); survivor != nil && (!a.peers.IsVoter(survivor) || a.consensus.IsSurvivorAwaited(id)) {
			absent = append(absent, survivor.Name)
		}
	}
	if len(absent) == 0 || len(survivors)-len(absent) >= a.GetChain().Latest().Quorum() {
		return ""
	}
	return "the votes of " + strings.Join(absent, ", ") + ", whose data the admin recovery keeps"
}

// endorseLinks must run before a rotation erases the signing key of the epoch that has ended.
func (a *adminRecovery) endorseLinks() bool {
	a.pendingUntil = a.Scheduler.Now() + endorsementTimeout
	return !a.StopOnError(a.store.EndorseLinks(a.GetChain(), a.keys.Signing))
}

func (a *adminRecovery) isPending() bool {
	return slices.ContainsFunc(a.store.Pending, func(r schema.RecoveryRecord) bool { return r.Link == nil || a.Scheduler.Now() < a.pendingUntil })
}

// isRecovering reports whether an admin recovery has resumed the current epoch.
func (a *adminRecovery) isRecovering() bool {
	return a.keys.Learner != nil || a.store.IsPendingIn(a.GetChain().Epoch())
}

// spreadRecords sends the records to every peer while one is pending, and otherwise to those in an earlier
// epoch or below the boundary of a record, which may be on a dropped branch. A peer can have the links without the records.
func (a *adminRecovery) spreadRecords() {
	a.handled = a.handled[:0]
	if a.isPending() {
		a.consensus.RequireSurvivors() // a commit may have released them
		a.peers.Broadcast(&peermsg.Recoveries{Records: a.store.Records})
	} else if a.IsDue(&a.nextSend, env.MaintenanceInterval) {
		a.intervalCount++
		isPageDue := a.isEvictedPageDue()
		for _, other := range a.peers.List() {
			if a.peers.IsResponsive(other) && (isPageDue || other.Announced.Epoch < a.GetChain().Epoch() || other.Announced.Size < a.store.GetRecoveredSize()) {
				a.sendRecords(other)
			}
		}
	}
}

func (a *adminRecovery) sendRecords(to *peers.Peer) {
	if len(a.store.Complete) > 0 {
		a.peers.Send(to.ID, &peermsg.Recoveries{Records: recovery.Records{Complete: a.store.Complete}, Evicted: a.getEvictedPage()})
	}
}

func (a *adminRecovery) receiveRecords(from *peers.Peer, message *peermsg.Recoveries) error {
	if slices.Contains(a.handled, from.ID) {
		return nil
	}
	a.handled = append(a.handled, from.ID)
	if slices.ContainsFunc(message.Pending, func(r schema.RecoveryRecord) bool { return a.store.IsComplete(&r.Recovery) }) {
		a.sendRecords(from)
	}
	completeCount := len(a.store.Complete)
	a.recordAcceptance(from.ID, message.Pending)
	for _, record := range slices.Backward(message.Pending) { // the latest supersedes an earlier truncation
		if !a.IsStopped() && (a.store.Contains(&record.Recovery) || a.acceptRecovery(&record.Recovery) == nil) {
			a.StopOnError(a.store.MergeEndorsements(a.GetChain(), &record))
		}
	}
	if len(a.store.Complete) > completeCount {
		a.archiveRecords()
		a.peers.Broadcast(&peermsg.Recoveries{Records: a.store.Records})
	}
	return cmp.Or(a.addCompleteRecords(message.Complete), a.addEvictedRecords(message.Evicted))
}

func (a *adminRecovery) addCompleteRecords(records []schema.RecoveryRecord) error {
	for _, record := range records {
		if a.IsStopped() || a.store.IsComplete(&record.Recovery) {
			continue
		}
		applied, err := a.GetChain().ApplyRecovery(&record)
		if err != nil {
			a.keepUnappliedRecord(record)
			return peers.IgnoreUnknownEpoch(err)
		}
		if a.GetChain().IsDroppedBy(&record) {
			if a.executor.GetSize() > record.Tree.Size {
				a.stopOnDroppedBranch(record.Link.Boundary.Size)
				return nil
			}
			a.replaceChain(applied.Truncate(record.Link.Boundary.Size - 1)) // any peer can supply dropped links
		}
		if err := a.extendChain([]schema.EpochLink{*record.Link}); err != nil || a.IsStopped() {
			return err
		}
		a.StopOnError(a.store.AddComplete(record))
		a.archiveRecords()
	}
	return nil
}

func (n *Node) hasPassedRecovery() bool {
	recoveredSize := n.adminRecovery.store.GetRecoveredSize()
	return recoveredSize > 0 && n.startup.isComplete() && n.committer.GetSize() >= max(recoveredSize, n.committer.GetTargetSize())
}

// BuildRecoveriesReply answers a GetRecoveries, which needs neither a session nor a quorum.
func (n *Node) BuildRecoveriesReply() *protocol.RecoveriesReply {
	return &protocol.RecoveriesReply{Records: n.adminRecovery.archive.ListComplete(n.chain, n.adminRecovery.store), IsPending: n.adminRecovery.isPending()}
}

// ReceiveRecoveries handles the second reply to a Network.FetchChain. It is untrusted, and ignored if invalid.
func (n *Node) ReceiveRecoveries(reply *protocol.RecoveriesReply) {
	if err := n.adminRecovery.addCompleteRecords(reply.Records); err != nil {
		n.logger.Debug("fetched recovery is unusable", "error", err)
	}
}
