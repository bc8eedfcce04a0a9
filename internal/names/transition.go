package names

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A transition is the change of view that one sync asks for. It is immutable.
type transition struct {
	base *view
	// nonce is nil if the sync only changes the selection. startedAt is when it was created.
	nonce     *schema.Hash
	startedAt time.Duration
	// preimage is set if nonce commits to heartbeats.
	preimage *NoncePreimage
	mirror   bool
	// isForRelay is set in the mirror of a Relay, which needs no records and nests the freshness proof.
	isForRelay bool
	// mayBeDropped, unless nil, admits the heads of earlier epochs for which it is false.
	mayBeDropped func(*schema.Head) bool

	added   []Query
	evicted map[*Record]bool
	// partialNames replaces that of base. The reply adds about pageLength bytes of them, and a range of pagedQuery unless that is zero.
	partialNames []partialName
	pageLength   int
	pagedQuery   Query
	// held is the selection of base, or the part of it that stays if isRestart is set.
	held      delta.Selection
	isRestart bool

	selection   delta.Selection
	selectionID uint64
	request     SyncRequest
}

// An update is a verified view that is ready to be published.
type update struct {
	view *view
	// retired and created are the records that only the old and only the new view holds.
	retired, created           []*Record
	startedAt, refreshInterval time.Duration
	replyLength                int
	// A Relay passes on the reply's proofs.
	freshness   *verify.FreshnessProof
	consistency schema.Proof
	history     history
}

// verifyReply checks an untrusted reply and returns the view that it proves. It runs off the loop.
func (t *transition) verifyReply(chain *verify.Chain, payload []byte) (*update, error) {
	var reply SyncReply
	if err := wire.Unmarshal(payload, &reply); err != nil {
		return nil, err
	}
	if reply.IsDeferred {
		if t = t.deferAdditions(); t == nil {
			return nil, errors.New("reply is deferred, although the request adds no name of unknown size")
		}
	}
	next := *t.base
	var err error
	next.head, err = t.verifyHead(chain, &reply) // a larger head inherits the deadline
	if err != nil {
		return nil, err
	}
	next.selectionID, next.partialNames = t.selectionID, t.partialNames
	if t.nonce != nil {
		next.deadline, next.refreshError = t.startedAt+MaxStaleness-driftMargin, nil
	}
	result := &update{
		view: &next, freshness: reply.Freshness, consistency: reply.Consistency,
		startedAt: t.startedAt, refreshInterval: reply.GetRefreshInterval(), replyLength: len(payload),
	}
	err = t.applyProofs(chain, &reply, result)
	if err != nil {
		return nil, err
	}
	return result, nil
}

// verifyHead returns the head under which the reply stands.
func (t *transition) verifyHead(chain *verify.Chain, reply *SyncReply) (*schema.Head, error) {
	old, head := t.base.head, reply.Head
	switch {
	case head == nil && old == nil:
		return nil, errors.New("reply to the first sync has no head")
	case head == nil:
		return old, nil
	}
	err := reply.ExpandHeader(old)
	if err != nil {
		return nil, err
	}
	if err := chain.VerifyHead(head); err != nil {
		return nil, err
	}
	// An admin recovery may have dropped such a head, and no later head would then extend it.
	if epoch := head.Seal.Epoch; epoch < chain.Epoch() && head.Tree != chain.LinksFrom(epoch)[0].Boundary.Tree && (t.mayBeDropped == nil || t.mayBeDropped(head)) {
		return nil, fmt.Errorf("%w: it has size %d in epoch %d", errEarlierEpoch, head.Size, epoch)
	}
	if old != nil {
		err = verify.CheckConsistency(old.Tree, head.Tree, reply.Consistency)
	}
	return head, err
}

// applyProofs verifies the reply's freshness and names.
func (t *transition) applyProofs(chain *verify.Chain, reply *SyncReply, u *update) (err error) {
	next := u.view
	if t.nonce != nil {
		if err := t.verifyFreshness(chain, next.head, reply); err != nil {
			return err
		}
	}
	if t.mirror {
		if err = t.applyMirrorUpdate(reply.Delta, u); err != nil {
			return fmt.Errorf("%w: %w", errInvalidMirrorUpdate, err)
		}
	} else {
		next.partial, err = t.base.partial.Apply(reply.Delta, next.head.Seal.NameRoot, t.selection)
	}
	isUnchanged := t.base.head != nil && t.base.fill == nil && next.head.Seal.NameRoot == t.base.head.Seal.NameRoot && len(t.added)+len(t.evicted) == 0
	if err == nil && !t.isForRelay && next.fill == nil && !isUnchanged {
		t.rebuildRecords(u)
	}
	return err
}

// getSuccessor returns the Record under next of a name that stays cached.
func (t *transition) getSuccessor(record *Record, next *view) *Record {
	before, _ := t.base.getSource().FindSubtree(record.selector.Prefix)
	after, _ := next.getSource().FindSubtree(record.selector.Prefix)
	if before == after {
		return record
	}
	successor := next.buildRecord(record.query, record.selector, next.records[record.query])
	if t.startedAt-time.Duration(record.usedAt.Load()) < maxRefreshInterval {
		successor.decodeOnce()
	}
	return successor
}

func (t *transition) verifyFreshness(chain *verify.Chain, head *schema.Head, reply *SyncReply) (err error) {
	nonce := *t.nonce
	switch {
	case reply.Freshness == nil:
		return errors.New("reply to a nonce has no freshness proof")
	case t.preimage != nil && !reply.provesDelivery():
		return errHeartbeatWithheld
	case reply.Relayed == nil:
	case t.isForRelay:
		return errors.New("freshness proof for a relay is already nested")
	default:
		nonce, err = reply.Relayed.DeriveNonce(nonce)
		if err != nil {
			return err
		}
	}
	return chain.VerifyFreshness(head, nonce, reply.Freshness)
}

// rebuildRecords brings the records of a view in line with its selection.
func (t *transition) rebuildRecords(u *update) {
	next := u.view
	next.records = maps.Clone(t.base.records)
	next.subscribed = make([]*Record, 0, len(t.base.subscribed)+len(t.added))
	for _, record := range t.base.subscribed {
		// A mirror keeps the sampled Record of a service whether or not it is subscribed.
		if t.evicted[record] && (!t.mirror || !record.selector.Sampled || record.leafCount == 0) {
			u.replaceRecord(record.query, nil)
		}
	}
	if t.mirror {
		next.derived = new(sync.Map)
		u.mirrorServices(t.base.mirror.Trie)
	}
	for _, record := range t.base.subscribed {
		if !t.evicted[record] {
			successor := t.getSuccessor(record, next)
			if successor != record {
				u.replaceRecord(record.query, successor)
			}
			next.subscribed = append(next.subscribed, successor)
		}
	}
	for _, query := range t.added {
		record := u.refreshRecord(query, query.getSelector())
		record.usedAt.Store(int64(t.startedAt))
		if record != t.base.records[query] { // A published Record is immutable.
			record.addedAt = t.startedAt
		}
		next.subscribed = append(next.subscribed, record)
	}
}

// mirrorServices updates the sampled Record of each service that has changed since before.
func (u *update) mirrorServices(before trie.Trie) {
	after := u.view.mirror.Trie
	for _, versions := range [][2]trie.Trie{{after, before}, {before, after}} {
		var lastService trie.Prefix
		for key, value := range versions[0].ChangedSince(versions[1]) {
			var leaf nametrie.Leaf
			if service := trie.NewPrefix(key, nametrie.ServiceBits); service != lastService && wire.Unmarshal(value, &leaf) == nil {
				lastService = service
				if query := getSectionQuery(&leaf); after.Subtree(service).Len() == 0 {
					u.replaceRecord(query, nil)
				} else {
					u.refreshRecord(query, query.getSelector())
				}
			}
		}
	}
}

func (u *update) refreshRecord(query Query, selector delta.Selector) *Record {
	record := u.view.buildRecord(query, selector, u.view.records[query])
	u.replaceRecord(query, record)
	return record
}

// replaceRecord caches record for query, or nothing if record is nil.
func (u *update) replaceRecord(query Query, record *Record) {
	previous := u.view.records[query]
	if previous == record {
		return
	}
	if previous != nil {
		u.retired = append(u.retired, previous)
	}
	if record == nil {
		delete(u.view.records, query)
		return
	}
	u.view.records[query] = record
	u.created = append(u.created, record)
}
