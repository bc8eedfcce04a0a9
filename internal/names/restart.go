package names

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/state/nametrie"
)

// A server that no longer retains a resolver's version must send its whole selection. If the link may be too slow for that, a
// resolver restarts with as many names as a short reply holds, and its watches and lookups add the others again. That takes several
// syncs, so a selection of moderate length is tried first: the cause of the absence may be a saturated server.

const (
	// selectorProofLength is about what the path to one name adds to a reply without a base.
	selectorProofLength = 512
	// maxRestartLength takes half a second at 2 Mbit/s.
	maxRestartLength = 128 << 10
	// maxWholeSelectionLength takes 2 s at 2 Mbit/s. On a slower link, the resolver restarts after wholeSelectionTimeout.
	maxWholeSelectionLength, wholeSelectionTimeout = 512 << 10, 30 * time.Second
)

// mayLackBase reports whether the base of t is older than the versions that a server retains.
func (t *transition) mayLackBase() bool {
	return t.startedAt-t.base.deadline >= retention-MaxStaleness
}

// needsRestart reports whether the reply to t may be too long. While replicas refuse for lack of a quorum, their head stays.
func (r *Resolver) needsRestart(t *transition) bool {
	switch refusal := getRefusal(t.base.refreshError); {
	case t.nonce == nil || t.mirror:
		return false
	case r.mustRestart:
		return true
	case !t.mayLackBase() || refusal != nil && refusal.Code.Temporary():
		return false
	}
	r.wholeSelectionDeadline = cmp.Or(r.wholeSelectionDeadline, t.startedAt+wholeSelectionTimeout)
	return t.startedAt >= r.wholeSelectionDeadline || len(t.base.partialNames) > 0 || t.base.isSelectionLongerThan(maxWholeSelectionLength)
}

// isSelectionLongerThan reports whether the subscribed names may take over maxLength bytes of a reply without a base.
func (v *view) isSelectionLongerThan(maxLength int) bool {
	length := selectorProofLength * len(v.subscribed)
	var packed, reference []byte
	for _, record := range v.subscribed {
		v.partial.VisitValues(record.selector, func(value []byte) {
			if length <= maxLength {
				packed = nametrie.LeafCodec{}.AppendPacked(packed[:0], value, reference)
				length, reference = length+len(packed), append(reference[:0], value...)
			}
		})
		if length > maxLength {
			return true
		}
	}
	return false
}

// planRestart makes t ask for a proof without a base, unless the cache is short. It keeps the reserved names, the watched ones,
// and then those that were used last.
func (r *Resolver) planRestart(t *transition) {
	isWatched := map[Query]bool{}
	for _, watch := range r.watches {
		isWatched[watch.query.normalize()] = true
	}
	var ranked [3][]*Record
	usedAt := map[*Record]int64{} // Lookups change it during the sort.
	for _, record := range t.base.subscribed {
		rank := 2
		if record.query.isReserved() && isWatched[record.query] {
			rank = 0
		} else if isWatched[record.query] {
			rank = 1
		}
		ranked[rank], usedAt[record] = append(ranked[rank], record), record.usedAt.Load()
	}
	slices.SortStableFunc(ranked[2], func(a, b *Record) int { return cmp.Compare(usedAt[b], usedAt[a]) })
	var kept []delta.Selector
	length := 0
	for _, record := range slices.Concat(ranked[:]...) {
		if next := length + selectorProofLength + len(record.values); next <= maxRestartLength {
			kept, length = append(kept, record.selector), next
		} else {
			t.evicted[record] = true
		}
	}
	if len(t.evicted)+len(t.base.partialNames) == 0 {
		return
	}
	t.isRestart, t.held = true, delta.NewSelection(t.held.Sample()).Update(kept, nil)
	t.request.HeldID, t.request.HeldOffsets = r.random.Uint64(), ""
	clear(t.request.NameRoot[:])
	// The next sync adds the names whose samples it holds, in pages.
	t.added = slices.DeleteFunc(t.added[:min(len(t.added), minAddedNames)], func(query Query) bool { return query.All && !isDeferrable(query.getSelector(), t.held) })
}
