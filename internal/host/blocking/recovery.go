package blocking

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A logPosition is the epoch and size of a head that has covered something which the client holds.
type logPosition struct {
	epoch uint64
	size  int64
}

func getPosition(head *schema.Head) logPosition { return logPosition{head.Seal.Epoch, head.Size} }

func getReceiptPosition(receipt *schema.Receipt) logPosition {
	return logPosition{receipt.Head.Seal.Epoch, receipt.Index + 1}
}

// errBranchDropped ends a call that replicas would refuse until the log has outgrown the dropped branch.
var errBranchDropped = errors.New("an admin recovery has dropped the head for which the call was made")

// A logLoss is the part of the log that a verified admin recovery may have dropped.
type logLoss struct {
	record *schema.RecoveryRecord
	// includesLaterEpochs is set if the client's epoch chain was on the dropped branch.
	includesLaterEpochs bool
	// keptEpoch, unless 0, is the latest epoch of that chain, whose link was of the recovered branch. Nothing is lost from it on.
	keptEpoch uint64
}

func (l logLoss) containsPosition(position logPosition) bool {
	if l.keptEpoch != 0 && position.epoch >= l.keptEpoch {
		return false
	}
	return l.record.MayHaveDropped(position.epoch, schema.Tree{Size: position.size}) || l.includesLaterEpochs && position.epoch > l.record.Terms.Epoch
}

func (l logLoss) containsHead(head *schema.Head) bool {
	return head != nil && l.containsPosition(getPosition(head))
}

// containsList judges a restored list, which names no epoch, by its time.
func (l logLoss) containsList(list *RevocationList) bool {
	if list.Receipt == nil {
		return list.getIndex() >= l.record.Tree.Size && !list.ThisUpdate.After(l.record.Terms.Time.Time())
	}
	return l.containsPosition(getReceiptPosition(list.Receipt))
}

// checkSerialIsKept fails if a verified recovery has revoked the certificate at index. A call that spans the recovery gets
// such a certificate if the members have committed its batch again.
func (c *Client) checkSerialIsKept(index int64) error {
	for _, record := range c.trust.listRecoveries() {
		if record.Link.Boundary.Seal.StateVersion >= 3 && len(record.Marks) > 0 && record.Tree.Size <= index && index < record.Terms.LostSize {
			return fmt.Errorf("the request has committed at index %d, and an admin recovery has revoked its certificate", index)
		}
	}
	return nil
}

// checkReceiptIsKept refuses a verified receipt that an applied recovery may have dropped.
func (c *Client) checkReceiptIsKept(receipt *schema.Receipt) error {
	for _, record := range c.trust.listRecoveries() {
		if receipt.Index >= record.Tree.Size && record.MayHaveDropped(receipt.Head.Seal.Epoch, receipt.Head.Tree) {
			return schema.Refuse(schema.Unavailable, "an admin recovery may have dropped entry %d under the head of size %d", receipt.Index, receipt.Head.Size)
		}
	}
	return nil
}

// checkHeadEpoch refuses a verified head of an epoch before minEpoch, unless it is a boundary. A recovery whose
// record the client lacks may have dropped such a head, and it would still verify.
func (c *Client) checkHeadEpoch(head *schema.Head, minEpoch uint64) error {
	if chain := c.Chain(); head.Seal.Epoch < min(minEpoch, chain.Epoch()) && !chain.IsBoundary(&head.Seal) {
		return schema.Refuse(schema.Unavailable, "its head of size %d has epoch %d, expected at least %d", head.Size, head.Seal.Epoch, minEpoch)
	}
	return nil
}

// OfferHead gives the named member a committed head, which it takes if its log holds that tree, and
// returns the member's verified head afterwards, or nil if it has none. It needs no quorum.
func (c *Client) OfferHead(ctx context.Context, memberName string, head *schema.Head) (*schema.Head, error) {
	if err := c.EnsureChain(ctx); err != nil {
		return nil, err
	}
	member := c.Chain().Latest().ByName(memberName)
	if member == nil {
		return nil, invalid.Errorf("epoch %d has no member named %q", c.Chain().Epoch(), memberName)
	}
	connection, err := c.replicas.connectToMember(ctx, member)
	if err != nil {
		return nil, &ReplicaError{memberName, err}
	}
	reply, err := roundTrip[*protocol.ChainReply](ctx, connection, &protocol.OfferHead{Head: *head})
	if err != nil {
		return nil, &ReplicaError{memberName, err}
	}
	if reply.Head == nil {
		return nil, nil
	}
	if connection.lacksEpochOf(reply.Head) {
		_ = connection.syncChain(ctx) // If this fails, so does the verification.
	}
	if err := c.Chain().VerifyHead(reply.Head); err != nil {
		return nil, &ReplicaError{memberName, err}
	}
	return reply.Head, nil
}

// mayFollowRecovery reports whether reply ends the client's epoch, as every recovery does, or
// contradicts its chain.
func (c *connection) mayFollowRecovery(reply *protocol.ChainReply) bool {
	chain := c.client.Chain()
	return chain != nil && (len(reply.Links) > 0 || reply.Head != nil && chain.VerifyHead(reply.Head) != nil)
}

// finishAfterRecoveries delivers reply once its sender has had the chance to prove a recovery.
func (c *connection) finishAfterRecoveries(e *exchange, reply *protocol.ChainReply) {
	latest, err := c.fetchRecoveries(0)
	if chain := c.client.Chain(); err == nil && latest.GetNextEndEpoch(0) > 0 && contradictsChain(reply, chain) {
		// An earlier recovery may have dropped a link of chain. If this fails, so does the verification of reply.
		_, _ = c.fetchRecoveries(min(chain.Epoch(), latest.Records[0].Terms.Epoch+1))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e.finishLocked(reply, nil)
}

func contradictsChain(reply *protocol.ChainReply, chain *verify.Chain) bool {
	extended, err := chain.Extend(reply.Links)
	return err != nil || reply.Head != nil && reply.Head.Seal.Epoch <= extended.Epoch() && extended.VerifyHead(reply.Head) != nil
}

// syncRecoveriesIfDue asks each replica and relay once per epoch, since the one that supplied the link may have
// withheld a recovery, and again after it has been unavailable.
func (c *connection) syncRecoveriesIfDue() {
	chain := c.client.Chain()
	if chain == nil || !c.isEstablished() || c.ctx.Err() != nil || c.replica.recoveriesEpochCount.Swap(chain.Epoch()+1) == chain.Epoch()+1 {
		return
	}
	c.client.runInBackground(func() {
		if !c.syncRecoveries() {
			c.replica.recoveriesEpochCount.Store(0)
		} else if !c.replica.isRelay {
			c.client.trust.recoveriesEpochCount.Store(chain.Epoch() + 1)
		}
	})
}

// BuildRecoveriesReply returns the records that the client has verified. They are pending until a replica has listed its own in this epoch.
func (c *Client) BuildRecoveriesReply() *protocol.RecoveriesReply {
	reply := &protocol.RecoveriesReply{IsPending: c.trust.recoveriesEpochCount.Load() != c.Chain().Epoch()+1}
	records := slices.Clone(c.trust.listRecoveries())
	if len(records) > protocol.MaxRecoveryRecords { // evicted records are applied after the latest
		slices.SortStableFunc(records, func(a, b *schema.RecoveryRecord) int { return cmp.Compare(a.Terms.Time, b.Terms.Time) })
	}
	for _, record := range records[max(0, len(records)-protocol.MaxRecoveryRecords):] {
		reply.Records = append(reply.Records, *record)
	}
	return reply
}

// syncRecoveries applies the recoveries that the replica proves, and reports whether it expects no other.
func (c *connection) syncRecoveries() (isComplete bool) {
	reply, err := c.fetchRecoveries(0)
	// A sync from a dropped head is refused, so a record can be the only sign of a missing epoch.
	if err == nil && slices.ContainsFunc(reply.Records, c.lacksEpochOfRecord) {
		if err = c.syncChain(c.ctx); err == nil {
			reply, err = c.fetchRecoveries(0)
		}
	}
	if err == nil && !c.replica.isRelay {
		err = c.fetchEvictedRecoveries(reply)
	}
	if err != nil {
		refusal := getRefusal(err)
		return refusal != nil && !refusal.Code.Temporary()
	}
	return !reply.IsPending
}

func (c *connection) lacksEpochOfRecord(record schema.RecoveryRecord) bool {
	return record.Terms != nil && record.Terms.Epoch > c.client.Chain().Epoch()
}

// fetchEvictedRecoveries applies the records before page, which holds the latest. It stops at a page
// whose first record the client has not verified, which bounds the page count of a faulty replica.
func (c *connection) fetchEvictedRecoveries(page *protocol.RecoveriesReply) (err error) {
	for endEpoch := page.GetNextEndEpoch(0); endEpoch > 0 && c.client.trust.hasRecovery(&page.Records[0]); endEpoch = page.GetNextEndEpoch(endEpoch) {
		if page, err = c.fetchRecoveries(endEpoch); err != nil {
			return err
		}
	}
	return nil
}

// fetchRecoveries calls GetRecoveries with endEpoch, and applies the valid records of the reply.
func (c *connection) fetchRecoveries(endEpoch uint64) (*protocol.RecoveriesReply, error) {
	ctx, cancel := context.WithTimeout(c.ctx, silenceTimeout)
	defer cancel()
	reply, err := roundTrip[*protocol.RecoveriesReply](ctx, c, &protocol.GetRecoveries{EndEpoch: endEpoch})
	if err != nil {
		return nil, err
	}
	for i := range reply.Records {
		if err := errors.Join(c.client.applyRecovery(&reply.Records[i]), c.repairChain(ctx, &reply.Records[i])); err != nil {
			c.client.config.Logger.Debug("ignoring a recovery", "replica", c.replica.getName(), "error", err)
		}
	}
	return reply, nil
}

// repairChain compares the links after record with the replica's, if the client's chain may mix both branches.
func (c *connection) repairChain(ctx context.Context, record *schema.RecoveryRecord) error {
	if !c.client.Chain().MayHaveDroppedLink(record) || c.isRepairingChain.Swap(true) {
		return nil
	}
	defer c.isRepairingChain.Store(false)
	reply, err := roundTrip[*protocol.ChainReply](ctx, c, &protocol.GetChain{Epoch: record.Terms.Epoch + 1})
	if err != nil {
		return err
	}
	switchBranch := func(proof schema.Proof) error {
		return c.client.applyLoss(func() (logLoss, error) { return c.client.trust.switchBranch(record, reply.Links, proof) })
	}
	err = switchBranch(nil)
	missing, isProofMissing := errors.AsType[*verify.MissingProofError](err)
	if !isProofMissing || c.replica.isRelay { // a relay does not serve GetConsistency
		return err
	}
	consistency, err := roundTrip[*protocol.ConsistencyReply](ctx, c, &protocol.GetConsistency{OldSize: missing.OldSize, NewSize: missing.NewSize})
	if err != nil {
		return err
	}
	return switchBranch(consistency.Proof)
}

// applyRecovery verifies record, and replaces everything that the client holds from a dropped branch.
func (c *Client) applyRecovery(record *schema.RecoveryRecord) error {
	return c.applyLoss(func() (logLoss, error) { return c.trust.applyRecovery(record) })
}

// applyLoss calls updateTrust, and replaces everything that the returned loss contains.
func (c *Client) applyLoss(updateTrust func() (logLoss, error)) error {
	previousHead := c.Head()
	loss, err := updateTrust()
	if loss.record == nil {
		return err
	}
	c.mutex.Lock()
	areRequestsVoid := c.discardDroppedSequence()
	c.mutex.Unlock()
	if loss.containsHead(previousHead) {
		c.config.Logger.Warn("the admins have recovered the log; replacing what it may have lost", "recovered_size", loss.record.Tree.Size, "seen_size", previousHead.Size)
	}
	c.trust.notifyChainChange()
	c.trust.saveWithTimeout()
	c.revocations.markLost(loss)
	if c.redo.markLost(loss) {
		c.runInBackground(c.repeatLostRequests)
	}
	c.identities.replaceLost(loss, areRequestsVoid)
	close(*c.trust.recovered.Swap(new(make(chan struct{}))))
	if resolver := c.resolver.Load(); resolver != nil {
		resolver.DropHead(loss.containsHead)
	}
	if notifyRelay := c.trust.notifyRelay.Load(); notifyRelay != nil {
		(*notifyRelay)(loss)
	}
	return nil
}

// discardDroppedSequence resets a sequence number that claims more entries than the log has, since replicas
// refuse it and its successors. The caller holds the mutex.
func (c *Client) discardDroppedSequence() (isDropped bool) {
	isDropped = c.sequence > 0 && schema.SequenceLogSize(c.sequence) > c.Head().Size
	if isDropped {
		c.sequence = 0
	}
	return isDropped
}

// applyRecovery returns the zero logLoss if record is invalid or has been applied before.
func (t *trustStore) applyRecovery(record *schema.RecoveryRecord) (logLoss, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	loss := logLoss{record: record, includesLaterEpochs: record.Link != nil && t.chain.IsDroppedBy(record)}
	if t.hasRecoveryLocked(record) && !loss.includesLaterEpochs {
		return logLoss{}, nil
	}
	chain, err := t.chain.ApplyRecovery(record)
	if err != nil {
		return logLoss{}, err
	}
	t.setChainLocked(chain, loss.includesLaterEpochs)
	t.recoveries = append(t.recoveries, record)
	if t.head == nil || loss.containsHead(t.head) {
		t.head, t.headSeenAt = &record.Link.Boundary, 0
	}
	return loss, nil
}

// switchBranch returns the zero logLoss unless record and the links that follow it replace a link of the chain.
func (t *trustStore) switchBranch(record *schema.RecoveryRecord, links []schema.EpochLink, proof schema.Proof) (logLoss, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chain, err := t.chain.SwitchBranchWithProof(record, links, proof)
	if err != nil || chain == t.chain {
		return logLoss{}, err
	}
	loss := logLoss{record: record, includesLaterEpochs: true}
	if isSameBranch(chain, t.chain) && chain.Epoch() >= t.chain.Epoch() {
		loss.keptEpoch = t.chain.Epoch()
	}
	t.setChainLocked(chain, loss.keptEpoch == 0)
	if !t.hasRecoveryLocked(record) {
		t.recoveries = append(t.recoveries, record)
	}
	if t.head == nil || loss.containsHead(t.head) {
		t.head, t.headSeenAt = &chain.LinksFrom(chain.Epoch() - 1)[0].Boundary, 0
	}
	return loss, nil
}

func (t *trustStore) hasRecovery(record *schema.RecoveryRecord) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasRecoveryLocked(record)
}

func (t *trustStore) hasRecoveryLocked(record *schema.RecoveryRecord) bool {
	return slices.ContainsFunc(t.recoveries, func(known *schema.RecoveryRecord) bool {
		return bytes.Equal(known.ApprovalMessage(t.config.GenesisHash), record.ApprovalMessage(t.config.GenesisHash))
	})
}

func (t *trustStore) listRecoveries() []*schema.RecoveryRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.recoveries
}

// mayBeDropped reports whether an applied recovery may have dropped the entries up to size under head.
func (c *Client) mayBeDropped(head *schema.Head, size int64) bool {
	return slices.ContainsFunc(c.trust.listRecoveries(), func(record *schema.RecoveryRecord) bool {
		isLaterEpochDropped := head.Seal.Epoch > record.Terms.Epoch && size > record.Tree.Size && c.Chain().VerifyHead(head) != nil
		return logLoss{record: record, includesLaterEpochs: isLaterEpochDropped}.containsPosition(logPosition{head.Seal.Epoch, size})
	})
}

// markLost lets the next CRL replace the held one, even at a lower index, if loss contains that one.
func (t *revocationTracker) markLost(loss logLoss) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.list != nil && loss.containsList(t.list) {
		t.lostList = t.list
	}
}

func (s *identitySet) replaceLost(loss logLoss, areRequestsVoid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range s.members {
		i.replaceLost(loss, areRequestsVoid)
	}
}

// replaceLost renews the certificate and repeats the last change of address, if loss contains them.
func (i *Identity) replaceLost(loss logLoss, areRequestsVoid bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isCertificateLost, isAddressLost := loss.containsPosition(logPosition{i.epoch, i.serial + 1}), i.isAddressManaged && loss.containsPosition(i.addressPosition)
	if !isCertificateLost && !isAddressLost && !areRequestsVoid {
		return
	}
	if isCertificateLost {
		i.renewalBootTime = 0
	}
	i.isAddressPending = i.isAddressPending || isAddressLost
	if i.interruptUpdate != nil {
		i.interruptUpdate()
	}
	i.task.Schedule()
}

// WatchRecoveries calls callback on the loop after each admin recovery that the client verifies.
func (u *upstream) WatchRecoveries(callback func(isDropped func(*schema.Head) bool)) {
	u.client.trust.notifyRelay.Store(new(func(loss logLoss) { u.loop.Post(func() { callback(loss.containsHead) }) }))
}

// RepairChainFromRelay runs the repair that follows the receipt of record from the relay at address, and returns its error.
func (c *Client) RepairChainFromRelay(ctx context.Context, address string, record *schema.RecoveryRecord) error {
	return (&replica{client: c, address: address, isRelay: true}).connect().repairChain(ctx, record)
}

// CountRecoveries returns the number of applied recovery records.
func (c *Client) CountRecoveries() int { return len(c.trust.listRecoveries()) }
