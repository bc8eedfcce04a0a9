package largefleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
)

// maxNamedShardCount bounds the unfinished shards that a line of the timeline describes.
const maxNamedShardCount = 4

// A shardProgress says what a shard still waits for, at Elapsed after the start of the phase.
type shardProgress struct {
	IsFinished bool
	Elapsed    time.Duration
	// EventCount events are not started yet. PendingCount operations and LookupCount lookups have no result.
	EventCount, PendingCount, LookupCount int
	// UnseenCount sums the revocations that each host's CRL does not list yet.
	UnseenCount int
}

// selectSamples returns the latest sample of each machine that is at most half a sampleInterval after elapsed.
func (c *coordinator) selectSamples(elapsed time.Duration) (selected usage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, samples := range c.samples {
		if count := sort.Search(len(samples), func(i int) bool { return samples[i].Elapsed > elapsed+sampleInterval/2 }); count > 0 {
			selected = append(selected, samples[count-1])
		}
	}
	return selected
}

// writeTimeline writes the growth of the log and the cores of each role once in TimelineInterval, until ctx ends.
func (c *coordinator) writeTimeline(ctx context.Context, current *phase, start time.Time) {
	previousSize, previousTimes := c.getLatestTree().Size, map[roleKind]time.Duration{}
	for at := c.TimelineInterval; ; at += c.TimelineInterval {
		if fleet.SleepUntil(ctx, start.Add(at+sampleInterval/2)); ctx.Err() != nil {
			return
		}
		samples, size := c.selectSamples(at), c.getLatestTree().Size
		var cores []float64
		for _, kind := range []roleKind{replicaRole, relayRole, shardRole} {
			total := samples.summarize(kind).time
			cores, previousTimes[kind] = append(cores, (total-previousTimes[kind]).Seconds()/c.TimelineInterval.Seconds()), total
		}
		c.mutex.Lock()
		unfinished := describeUnfinishedShards(c.progress, c.ShardCount, current.Duration > 0 && at > current.Duration)
		c.mutex.Unlock()
		replicas := samples.summarize(replicaRole)
		fmt.Fprintf(c.Output, "  %.0f s: %.0f entries/s, cores %.0f, %d sockets, %.2f GB%s\n", at.Seconds(), float64(size-previousSize)/c.TimelineInterval.Seconds(),
			cores, replicas.maxSocketCount, toGigabytes(replicas.maxResidentBytes), unfinished)
		previousSize = size
	}
}

// describeUnfinishedShards names those with the most work left, once any of shardCount has finished or if isOverdue.
func describeUnfinishedShards(progress map[string]shardProgress, shardCount int, isOverdue bool) string {
	if len(progress) == 0 || len(progress) == shardCount && !isOverdue {
		return ""
	}
	countWork := func(name string) int { return progress[name].EventCount + progress[name].PendingCount }
	names := slices.SortedFunc(maps.Keys(progress), func(a, b string) int { return cmp.Or(countWork(b)-countWork(a), cmp.Compare(a, b)) })
	var parts []string
	for _, name := range names[:min(len(names), maxNamedShardCount)] {
		p := progress[name]
		parts = append(parts, fmt.Sprintf("%s at %.0f s (%d events, %d operations, %d lookups, %d unlisted)", name, p.Elapsed.Seconds(), p.EventCount, p.PendingCount, p.LookupCount, p.UnseenCount))
	}
	return fmt.Sprintf("; %d shards have not reported: %s", len(names), strings.Join(parts, ", "))
}
