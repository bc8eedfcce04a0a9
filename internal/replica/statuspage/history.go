package statuspage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/histogram"
	"github.com/lomafreight/septet/internal/net/protocol"
)

const (
	sampleInterval = 2 * time.Second
	historyLength  = 15 * time.Minute
	maxSampleCount = int(historyLength/sampleInterval) + 1
)

// A sample holds the figures of one Snapshot that the charts need.
type sample struct {
	// takenAt has a monotonic reading, so a clock step does not distort a rate.
	takenAt time.Time
	// changeCount counts the committed entries that are not seals. It follows the cluster's rate
	// only if isCurrent holds, since catch-up also raises it.
	changeCount                       int64
	isCurrent                         bool
	voters, quorum, members           int
	syncCount                         uint64
	queueLength                       int
	requestDurations, commitDurations histogram.Histogram
}

func newSample(snapshot *Snapshot) sample {
	stats := &snapshot.Stats
	return sample{
		takenAt: time.Now(), changeCount: snapshot.View.LogSize() - int64(snapshot.View.Seal().Slot), isCurrent: snapshot.Phase == protocol.PhaseServing,
		voters: stats.Voters, quorum: stats.Quorum, members: len(snapshot.Chain.Latest().Members),
		syncCount: stats.Names.Syncs, queueLength: snapshot.QueuedRequests, requestDurations: stats.RequestDurations, commitDurations: stats.CommitDurations,
	}
}

// A history holds the latest maxSampleCount samples, oldest first.
type history struct {
	mutex   sync.Mutex
	samples []sample
}

// RecordHistory samples the replica for the charts until ctx is done.
func (p *Page) RecordHistory(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if snapshot, err := p.getSnapshot(ctx); err == nil {
			p.history.add(newSample(snapshot))
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (h *history) add(latest sample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(h.samples[max(0, len(h.samples)-maxSampleCount+1):], latest)
}

// listSamples returns the history with current appended, so that the charts agree with the rest of
// the page. It omits a sample that is too close to current to give a meaningful rate.
func (h *history) listSamples(current sample) []sample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	samples := slices.DeleteFunc(slices.Clone(h.samples), func(s sample) bool { return current.takenAt.Sub(s.takenAt) < sampleInterval/2 })
	return append(samples, current)
}
