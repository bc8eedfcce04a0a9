package names

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
)

// A name whose endpoints take more than a page is added over several syncs. The resolver first selects its sample, which
// proves its size, and then a growing range of its keys. Each sync verifies and keeps the earlier pages current, so any server
// continues, and the other names stay fresh. See journal/paged-transfers.md.
const (
	// maxUndeferredLength is the length of a delta above which a server selects only the samples of the added names.
	maxUndeferredLength = 256 << 10
	// maxAnswerLength bounds the values of one name.
	maxAnswerLength = 128 << 20
	// The keys of a name are divided into rangeCount ranges.
	rangeBits  = 16
	rangeCount = 1 << rangeBits
	// From maxPartialNames on, further queries with All wait. One sync removes at most maxPartialChanges of their selectors.
	maxPartialNames, maxPartialChanges = 256, MaxChanges / 2
)

// A partialName is a query with All that has no Record yet.
type partialName struct {
	query Query
	// heldRangeCount is the number of ranges, from the first, that the resolver has selected beside the sample.
	heldRangeCount int
	// refusal, unless nil, answers the query until refusalExpiry.
	refusal       error
	refusalExpiry time.Duration
}

func getSampleSelector(whole delta.Selector) delta.Selector {
	return delta.Selector{Prefix: whole.Prefix, Sampled: true}
}

// listSelectors returns the sample, and one prefix for each set bit of heldRangeCount.
func (p *partialName) listSelectors() []delta.Selector {
	selectors := []delta.Selector{getSampleSelector(p.query.getSelector())}
	key := selectors[0].Prefix.First()
	for end := p.heldRangeCount; end > 0; end &= end - 1 {
		binary.BigEndian.PutUint16(key[nametrie.ServiceBits/8:], uint16(end&(end-1)))
		selectors = append(selectors, delta.Selector{Prefix: trie.NewPrefix(key, nametrie.ServiceBits+rangeBits-bits.TrailingZeros(uint(end)))})
	}
	return selectors
}

func (p *partialName) refuse(cause error, now time.Duration) {
	p.refusal, p.refusalExpiry = fmt.Errorf("%w: %s: %w", ErrAnswerTooLarge, p.query.Service, cause), now+absentIdleTimeout
}

// isDeferrable reports whether a server may replace the added selector with its sample. It may not once the resolver holds that,
// so a liar delays a name by one sync.
func isDeferrable(added delta.Selector, held delta.Selection) bool {
	return !added.Sampled && added.Prefix.Len() == nametrie.ServiceBits && !held.Contains(getSampleSelector(added))
}

// deferSelectors returns added with a sample in place of each deferrable selector, or nil if there is none.
func deferSelectors(added []delta.Selector, held delta.Selection) (deferred []delta.Selector) {
	for index, selector := range added {
		if !isDeferrable(selector, held) {
			continue
		}
		if deferred == nil {
			deferred = slices.Clone(added)
		}
		deferred[index] = getSampleSelector(selector)
	}
	return deferred
}

// getDeferredID returns the name of the selection that a deferred reply gives in place of that with nextID.
func getDeferredID(nextID uint64) uint64 { return nextID + 1 }

// deferAdditions returns the transition of a deferred reply to t, or nil if t allows none.
func (t *transition) deferAdditions() *transition {
	added := deferSelectors(t.request.Add, t.held)
	if added == nil {
		return nil
	}
	deferred := *t
	deferred.added, deferred.partialNames = nil, slices.Clone(t.partialNames)
	deferred.selection, deferred.selectionID = t.held.Update(added, t.request.Remove), getDeferredID(t.selectionID)
	for _, query := range t.added {
		if isDeferrable(query.getSelector(), t.held) {
			deferred.partialNames = append(deferred.partialNames, partialName{query: query})
		} else {
			deferred.added = append(deferred.added, query)
		}
	}
	return &deferred
}

func (v *view) findPartialName(query Query) *partialName {
	if index := slices.IndexFunc(v.partialNames, func(name partialName) bool { return name.query == query }); index >= 0 {
		return &v.partialNames[index]
	}
	return nil
}

// needsPage reports whether a sync can advance a partial name.
func (v *view) needsPage() bool {
	return slices.ContainsFunc(v.partialNames, func(name partialName) bool { return name.refusal == nil })
}

// estimateLength returns the length of all values of a name whose sample the view holds.
func (v *view) estimateLength(query Query) int {
	sample, length, count := getSampleSelector(query.getSelector()), 0, 0
	v.partial.VisitValues(sample, func(value []byte) { length, count = length+len(value), count+1 })
	subtree, _ := v.partial.FindSubtree(sample.Prefix)
	return length * subtree.LeafCount / max(count, 1)
}

// planPartialNames takes a transition whose added queries are all misses. It moves to partialNames those whose size is known or
// must be, and moves back the ones that the next page completes.
func (r *Resolver) planPartialNames(t *transition) {
	t.partialNames = slices.Clone(t.base.partialNames)
	var whole []Query
	var unmeasured []partialName
	for _, query := range t.added {
		switch {
		case query.All && t.held.Contains(getSampleSelector(query.getSelector())):
			t.partialNames = append(t.partialNames, partialName{query: query})
		case query.All && t.startedAt < r.samplesFirstUntil:
			unmeasured = append(unmeasured, partialName{query: query})
		default:
			whole = append(whole, query)
		}
	}
	t.added = nil
	// The sync that restores freshness carries no page, since that may be why the last one has failed.
	if t.nonce == nil || t.base.getTTL(t.startedAt) > 0 && !r.hasSyncFailed {
		t.planPage(r.additionLimit.pageLength.Get())
	}
	room := maxAddedNames - len(t.added)
	if t.pageLength > 0 {
		room -= rangeBits
	}
	whole = whole[:min(len(whole), room)]
	t.added = append(t.added, whole...)
	t.partialNames = append(t.partialNames, unmeasured[:min(len(unmeasured), room-len(whole))]...)
}

// planPage completes the partial names that fit in maxLength, and gives the rest of that to the first other one.
func (t *transition) planPage(maxLength int) {
	var remaining []partialName
	removedCount := 0
	for _, name := range t.partialNames {
		length, selectorCount := t.base.estimateLength(name.query), 1+bits.OnesCount(uint(name.heldRangeCount))
		if name.refusal == nil && length > maxAnswerLength {
			name.refuse(fmt.Errorf("its endpoints take about %d bytes, and the limit is %d", length, maxAnswerLength), t.startedAt)
		}
		missingLength := length * (rangeCount - name.heldRangeCount) / rangeCount
		switch hasRoom := removedCount+selectorCount <= maxPartialChanges; {
		case hasRoom && name.refusal != nil && name.refusalExpiry <= t.startedAt:
			removedCount += selectorCount
		case hasRoom && name.refusal == nil && t.pageLength+missingLength <= maxLength:
			t.added, t.pageLength, removedCount = append(t.added, name.query), t.pageLength+missingLength, removedCount+selectorCount
			if name.heldRangeCount > 0 {
				t.pagedQuery = name.query
			}
		default:
			remaining = append(remaining, name)
		}
	}
	t.partialNames = remaining
	for index, name := range remaining {
		if length := t.base.estimateLength(name.query); name.refusal == nil && length > maxLength && t.pagedQuery == (Query{}) {
			remaining[index].heldRangeCount = min(name.heldRangeCount+max((maxLength-t.pageLength)*rangeCount/length, 1), rangeCount-1)
			t.pagedQuery, t.pageLength = name.query, maxLength
		}
	}
}

func listPartialSelectors(names []partialName) (selectors []delta.Selector) {
	for _, name := range names {
		selectors = append(selectors, name.listSelectors()...)
	}
	return selectors
}

// updatePartialSelectors completes the request of t, which has the changes of its records. A sample may be that of both a
// record and a partial name, and stays while either does.
func (t *transition) updatePartialSelectors() {
	next := listPartialSelectors(t.partialNames)
	for _, name := range t.base.partialNames {
		selectors, sampleQuery := name.listSelectors(), name.query
		if sampleQuery.All = false; t.base.records[sampleQuery] != nil {
			selectors = selectors[1:]
		}
		t.request.Remove = append(t.request.Remove, selectors...)
	}
	t.request.Remove = slices.DeleteFunc(t.request.Remove, func(selector delta.Selector) bool {
		return slices.Contains(next, selector) || !t.held.Contains(selector)
	})
	t.request.Add = append(t.request.Add, slices.DeleteFunc(next, t.held.Contains)...)
}

// handleOversizedReply takes a sync whose reply exceeds MaxDeltaLength at a correct replica, and makes the next one shorter.
func (r *Resolver) handleOversizedReply(e *exchange, refusal error) {
	now, next := r.config.Scheduler.Now(), *r.view.Load()
	next.partialNames = slices.Clone(next.partialNames)
	switch paged := next.findPartialName(e.pagedQuery); {
	case deferSelectors(e.request.Add, e.held) != nil: // The replicas precede protocol.PagedRepliesVersion.
		r.samplesFirstUntil = now + presentIdleTimeout
	case paged != nil: // Its keys were chosen to share a range.
		paged.refuse(refusal, now)
		r.storeView(&next)
	default:
		r.mustRestart = true
	}
}

// explainMiss returns the error of a lookup for which a fresh view has no record.
func (v *view) explainMiss(query Query, now time.Duration) error {
	if name := v.findPartialName(query); name != nil && name.refusal != nil && now < name.refusalExpiry {
		return name.refusal
	}
	return ErrNotCached
}

// describeProgress adds to the error of a lookup that has timed out how much of its name has arrived, if any.
func (v *view) describeProgress(query Query, err error) error {
	if name := v.findPartialName(query.normalize()); name != nil && name.heldRangeCount > 0 {
		return fmt.Errorf("%w; %s is long, and %d%% of it has arrived", err, query.Service, 100*name.heldRangeCount/rangeCount)
	}
	return err
}
