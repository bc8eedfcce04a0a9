package names

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A view is everything that a Resolver has verified. It is immutable once published.
type view struct {
	// head is nil before the first sync.
	head    *schema.Head
	partial trie.Partial
	// isHeadDropped is set from an admin recovery that may have dropped head until the next sync.
	isHeadDropped bool
	// selectionID is the name by which sessions know the selection of partial.
	selectionID uint64
	deadline    time.Duration
	// refreshError wraps ErrNotFresh if the last sync with a nonce has failed.
	refreshError error

	// subscribed holds a Record for each selector that a query has added, in order of addition.
	subscribed []*Record
	// records indexes subscribed and, in a mirror, the sampled Record of every service.
	records map[Query]*Record
	// derived maps a Query with All to the Record that a lookup has built. It is nil except in a mirror.
	derived *sync.Map
}

func (v *view) getTTL(now time.Duration) time.Duration { return max(v.deadline-now, 0) }

// deriveRecord answers an uncached query from the nodes held for other queries: an absent name, one
// instance of a cached service, or anything in a mirror. It returns nil otherwise.
func (v *view) deriveRecord(query Query) *Record {
	selector := query.getSelector()
	switch leaves, _, proven := v.partial.Select(selector); {
	case !proven || v.head == nil:
		return nil
	case leaves.Len() == 0:
		return absentRecord
	case query.Instance != "":
		return v.buildRecord(query, selector, nil)
	case v.derived != nil:
		record, found := v.derived.Load(query)
		if !found {
			record, _ = v.derived.LoadOrStore(query, v.buildRecord(query, selector, nil))
		}
		return record.(*Record)
	default:
		return nil
	}
}

// buildRecord returns the Record for a selector that the view covers. That is previous, which may
// be nil, if its contents have not changed.
func (v *view) buildRecord(query Query, selector trie.Selector, previous *Record) *Record {
	leaves, prefixCount, _ := v.partial.Select(selector)
	complete := leaves.Len() == prefixCount
	if previous != nil && previous.digest == leaves.Root() && previous.Complete == complete {
		return previous
	}
	record := &Record{Complete: complete, query: query, selector: selector, digest: leaves.Root()}
	if previous == nil {
		previous = absentRecord
	}
	record.usedAt.Store(previous.usedAt.Load())
	record.decodeEndpoints(leaves, previous)
	return record
}

// An endpointSource identifies the leaf from which an endpoint was decoded.
type endpointSource struct {
	// order is the start of the instance's half of the key.
	order uint64
	// value is the address of the leaf's value, which the versions of a Partial share until it changes.
	value *byte
}

// decodeEndpoints sets the Record's endpoints from leaves, and copies the unchanged ones from previous.
func (r *Record) decodeEndpoints(leaves trie.Trie, previous *Record) {
	r.Endpoints, r.sources = make([]schema.Endpoint, 0, leaves.Len()), make([]endpointSource, 0, leaves.Len())
	index := 0
	for key, value := range leaves.All() {
		if len(value) == 0 {
			continue
		}
		source := endpointSource{binary.BigEndian.Uint64(key[nametrie.ServiceBits/8:]), &value[0]}
		for index < len(previous.sources) && previous.sources[index].order < source.order {
			index++
		}
		if index < len(previous.sources) && previous.sources[index] == source {
			r.Endpoints, r.sources = append(r.Endpoints, previous.Endpoints[index]), append(r.sources, source)
			continue
		}
		var endpoint schema.Endpoint
		if wire.Unmarshal(value, &endpoint) == nil && endpoint.Service == r.query.Service && (r.query.Instance == "" || endpoint.Instance == r.query.Instance) {
			r.Endpoints, r.sources = append(r.Endpoints, endpoint), append(r.sources, source)
		}
	}
}

// A transition is the change of view that one sync asks for. It is immutable.
type transition struct {
	base *view
	// nonce is nil if the sync only changes the selection. startedAt is when it was created.
	nonce     *schema.Hash
	startedAt time.Duration
	mirror    bool
	// isForRelay is set in the mirror of a Relay, which needs no records and nests the freshness proof.
	isForRelay bool

	added       []Query
	evicted     map[*Record]bool
	selection   trie.Selection
	selectionID uint64
	request     SyncRequest
}

// An update is a verified view that is ready to be published.
type update struct {
	view *view
	// retired and created are the records that only the old and only the new view holds.
	retired, created []*Record
	refreshInterval  time.Duration
	// isServerCongested is the server's own claim.
	isServerCongested bool
	// A Relay passes on the reply's proofs.
	freshness   *verify.FreshnessProof
	consistency schema.Proof
}

// verifyReply checks an untrusted reply and returns the view that it proves. It runs off the loop.
func (t *transition) verifyReply(chain *verify.Chain, payload []byte) (*update, error) {
	var reply SyncReply
	if err := wire.Unmarshal(payload, &reply); err != nil {
		return nil, err
	}
	if err := reply.ExpandHeader(t.base.head); err != nil {
		return nil, err
	}
	next := *t.base
	if reply.Head != nil {
		if err := chain.VerifyHead(reply.Head); err != nil {
			return nil, err
		}
		// An admin recovery may have dropped such a head, and no later head would then extend it.
		if epoch := reply.Head.Seal.Epoch; epoch < chain.Epoch() && reply.Head.Tree != chain.LinksFrom(epoch)[0].Boundary.Tree {
			return nil, fmt.Errorf("head of size %d precedes the end of epoch %d", reply.Head.Size, epoch)
		}
		if t.base.head != nil {
			if err := verify.CheckConsistency(t.base.head.Tree, reply.Head.Tree, reply.Consistency); err != nil {
				return nil, err
			}
		}
		next.head = reply.Head // a larger head inherits the deadline
	}
	if next.head == nil {
		return nil, errors.New("reply to the first sync has no head")
	}
	if t.nonce != nil {
		if err := t.verifyFreshness(chain, next.head, &reply); err != nil {
			return nil, err
		}
		next.deadline, next.refreshError = t.startedAt+MaxStaleness-driftMargin, nil
	}
	var err error
	if next.partial, err = nametrie.CompactFormat.CheckDelta(t.base.partial, reply.Delta, next.head.Seal.NameRoot, t.selection); err != nil {
		return nil, err
	}
	next.selectionID = t.selectionID
	result := &update{
		view: &next, freshness: reply.Freshness, consistency: reply.Consistency,
		refreshInterval: reply.GetRefreshInterval(), isServerCongested: reply.RefreshInterval >= congestedRefreshInterval,
	}
	if !t.isForRelay && (next.partial.Root() != t.base.partial.Root() || next.selectionID != t.base.selectionID) {
		t.rebuildRecords(result)
	}
	return result, nil
}

func (t *transition) verifyFreshness(chain *verify.Chain, head *schema.Head, reply *SyncReply) (err error) {
	nonce := *t.nonce
	switch {
	case reply.Freshness == nil:
		return errors.New("reply to a nonce has no freshness proof")
	case reply.Relayed == nil:
	case t.isForRelay:
		return errors.New("freshness proof for a relay is already nested")
	default:
		if nonce, err = reply.Relayed.DeriveNonce(nonce); err != nil {
			return err
		}
	}
	return chain.VerifyFreshness(head, nonce, reply.Freshness)
}

// rebuildRecords brings the records of a view in line with its trie and selection.
func (t *transition) rebuildRecords(u *update) {
	next := u.view
	next.records = maps.Clone(t.base.records)
	next.subscribed = make([]*Record, 0, len(t.base.subscribed)+len(t.added))
	for _, record := range t.base.subscribed {
		// A mirror keeps the sampled Record of a service whether or not it is subscribed.
		if t.evicted[record] && (!t.mirror || !record.selector.Sampled || len(record.Endpoints) == 0) {
			u.replaceRecord(record.query, nil)
		}
	}
	if t.mirror {
		next.derived = new(sync.Map)
		u.mirrorServices(t.base.partial)
	}
	rootChanged := next.partial.Root() != t.base.partial.Root()
	for _, record := range t.base.subscribed {
		if !t.evicted[record] {
			if rootChanged {
				record = u.refreshRecord(record.query, record.selector)
			}
			next.subscribed = append(next.subscribed, record)
		}
	}
	for _, query := range t.added {
		record := u.refreshRecord(query, query.getSelector())
		record.usedAt.Store(int64(t.startedAt))
		next.subscribed = append(next.subscribed, record)
	}
}

// mirrorServices updates the sampled Record of each service that has changed since base.
func (u *update) mirrorServices(base trie.Partial) {
	before, _, _ := base.Select(trie.Selector{})
	after, _, _ := u.view.partial.Select(trie.Selector{})
	for _, versions := range [][2]trie.Trie{{after, before}, {before, after}} {
		var lastService trie.Prefix
		for key, value := range versions[0].ChangedSince(versions[1]) {
			var endpoint schema.Endpoint
			if service := trie.NewPrefix(key, nametrie.ServiceBits); service != lastService && wire.Unmarshal(value, &endpoint) == nil {
				lastService = service
				if query := (Query{Service: endpoint.Service}); after.Subtree(service).Len() == 0 {
					u.replaceRecord(query, nil)
				} else {
					u.refreshRecord(query, query.getSelector())
				}
			}
		}
	}
}

func (u *update) refreshRecord(query Query, selector trie.Selector) *Record {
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
