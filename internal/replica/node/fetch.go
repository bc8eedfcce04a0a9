package node

import (
	"log/slog"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// A reply holds at most maxEntriesPerFetch entries and maxFetchBytes, which fit any one batch.
	maxEntriesPerFetch = 16384
	maxFetchBytes      = 3 << 20
	// The timeout of a fetch doubles, for slow links, while none succeeds.
	minFetchTimeout = 500 * time.Millisecond
	maxFetchTimeout = 16 * time.Second
	// fetchHedgeDelay is the age of a fetch at which a source with no other work duplicates it.
	fetchHedgeDelay = 200 * time.Millisecond
)

// A syncEnvironment is what the components that fetch, serve and store the log have in common.
type syncEnvironment struct {
	scheduler sched.Scheduler
	logger    *slog.Logger
	ledger    *ledger.Ledger
	peers     syncPeers
	getChain  func() *verify.Chain
}

// The syncPeers are the other members, as sources.
type syncPeers interface {
	// listSources returns the responsive members, in the order of their IDs.
	listSources() []fetchSource
	send(to schema.MemberID, message Message)
	// reportSourceFault ignores a nil error.
	reportSourceFault(culprit schema.MemberID, err error)
}

// A fetchSource is a member with the range of entries that it claims to store.
type fetchSource struct {
	id               schema.MemberID
	firstIndex, size int64
}

// listSourcesWithSize returns the sources that have announced at least minSize.
func (e *syncEnvironment) listSourcesWithSize(minSize int64) (ids []schema.MemberID) {
	for _, source := range e.peers.listSources() {
		if source.size >= minSize {
			ids = append(ids, source.id)
		}
	}
	return ids
}

// selectNextSource returns the source whose turn follows that of previous. There must be one.
func selectNextSource(sources []schema.MemberID, previous schema.MemberID) schema.MemberID {
	return sources[max(0, slices.IndexFunc(sources, func(id schema.MemberID) bool { return id > previous }))]
}

func (e *syncEnvironment) getMaxFaulty() int { return e.getChain().Latest().MaxFaulty() }

// getCommonFirstIndex returns the index up to which more than f sources, and so a correct one, have
// pruned. The retained log starts at or after it.
func (e *syncEnvironment) getCommonFirstIndex() int64 {
	var indexes []int64
	for _, source := range e.peers.listSources() {
		indexes = append(indexes, source.firstIndex)
	}
	slices.Sort(indexes)
	if position := len(indexes) - 1 - e.getMaxFaulty(); position >= 0 {
		return indexes[position]
	}
	return 0
}

// A fetchTimer times one request at a time.
type fetchTimer struct {
	isRunning      bool
	start, timeout time.Duration
}

// isOutstanding reports whether a reply is still expected, and backs off after a timeout.
func (f *fetchTimer) isOutstanding(now time.Duration) bool {
	if f.isRunning && now-f.start >= f.timeout {
		f.isRunning, f.timeout = false, min(2*f.timeout, maxFetchTimeout)
	}
	return f.isRunning
}

func (f *fetchTimer) recordRequest(now time.Duration) {
	f.isRunning, f.start, f.timeout = true, now, max(f.timeout, minFetchTimeout)
}

// recordReply halves the timeout if that leaves twice the time that the reply took.
func (f *fetchTimer) recordReply(now time.Duration) {
	f.isRunning = false
	if now-f.start < f.timeout/4 {
		f.timeout /= 2
	}
}
