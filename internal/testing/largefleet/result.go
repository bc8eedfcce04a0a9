package largefleet

import (
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
)

// A shardResult is what one shard, or several together, have recorded in a phase.
type shardResult struct {
	// Requests are for certificates, or for enrolments. Caches has one outcome for each resolver that fills its cache.
	Requests, QuietRequests, Stops, Revocations, Caches []fleet.Outcome
	// AgentStarts has one outcome for each real agent that starts, which ends when it is ready and has resolved its dependencies.
	AgentStarts []fleet.Outcome
	// HostEnds holds the time at which each host had all its certificates, in a phase without a Duration.
	HostEnds []time.Duration
	// DispatchedAt is when the last event was started, and is not merged.
	DispatchedAt time.Duration
	// Retries counts the failed attempts of requests.
	Retries errorTally
	// Lag holds the time from the scheduled start of each event to its actual one.
	Lag fleet.Histogram

	// Lookups are those of simulated hosts.
	Lookups, AgentLookups lookupTally
	// Changes times starts, and Listings revocations, from their receipts to other hosts.
	Changes, Listings delayTally

	// OpenCount counts the incarnations that were opened. After the start, each follows a mark.
	OpenCount  int64
	HedgeCount int64
	Dials      dialSummary
	// LiveHeap is measured only after revocations.
	LiveHeap int64
}

// An errorTally counts errors, and keeps the text of the first.
type errorTally struct {
	Count int64
	First string
}

func (t *errorTally) add(err error) {
	if t.Count++; t.First == "" {
		t.First = err.Error()
	}
}

func (t *errorTally) merge(other errorTally) {
	if t.Count += other.Count; t.First == "" {
		t.First = other.First
	}
}

// A lookupTally counts the lookups of one kind of host.
type lookupTally struct {
	CorrectCount   int64
	Refused, Wrong errorTally
	// LostSeenAt is the time of the last answer with an endpoint in the lost datacenter.
	LostSeenAt time.Duration
}

// addAnswer takes the results of a check.
func (t *lookupTally) addAnswer(lostCount int, elapsed time.Duration, err error) {
	if err != nil {
		t.Wrong.add(err)
	} else if t.CorrectCount++; lostCount > 0 {
		t.LostSeenAt = elapsed
	}
}

func (t *lookupTally) countAll() int64 { return t.CorrectCount + t.Refused.Count + t.Wrong.Count }

func (t *lookupTally) merge(other *lookupTally) {
	t.CorrectCount += other.CorrectCount
	t.Refused.merge(other.Refused)
	t.Wrong.merge(other.Wrong)
	t.LostSeenAt = max(t.LostSeenAt, other.LostSeenAt)
}

// A delayTally times how soon changes are seen.
type delayTally struct {
	Delays             fleet.Histogram
	Count, UnseenCount int64
}

// record counts a change whose seenAt is zero as unseen, with its age.
func (t *delayTally) record(committedAt, seenAt time.Time) {
	if t.Count++; seenAt.IsZero() {
		t.UnseenCount++
		seenAt = time.Now()
	}
	t.Delays.Record(seenAt.Sub(committedAt))
}

func (t *delayTally) merge(other *delayTally) {
	t.Delays.Merge(&other.Delays)
	t.Count += other.Count
	t.UnseenCount += other.UnseenCount
}

func (r *shardResult) merge(other *shardResult) {
	r.Requests, r.QuietRequests = append(r.Requests, other.Requests...), append(r.QuietRequests, other.QuietRequests...)
	r.Stops, r.Revocations, r.Caches = append(r.Stops, other.Stops...), append(r.Revocations, other.Revocations...), append(r.Caches, other.Caches...)
	r.HostEnds = append(r.HostEnds, other.HostEnds...)
	r.Retries.merge(other.Retries)
	r.Lag.Merge(&other.Lag)
	r.Lookups.merge(&other.Lookups)
	r.AgentLookups.merge(&other.AgentLookups)
	r.AgentStarts = append(r.AgentStarts, other.AgentStarts...)
	r.Changes.merge(&other.Changes)
	r.Listings.merge(&other.Listings)
	r.OpenCount += other.OpenCount
	r.HedgeCount += other.HedgeCount
	r.Dials = dialSummary{r.Dials.Relay + other.Dials.Relay, r.Dials.Replica + other.Dials.Replica, r.Dials.Datagram + other.Dials.Datagram}
	r.LiveHeap += other.LiveHeap
}
