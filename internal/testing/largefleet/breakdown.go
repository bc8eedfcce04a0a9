package largefleet

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
)

const (
	// The tail of a phase without a Duration begins when tailQuantile of the hosts have finished.
	tailQuantile = 0.9
	// slowShardCount is the number of shards that the breakdown describes.
	slowShardCount = 3
)

// A shardSummary says how late one shard was.
type shardSummary struct {
	name string
	// firstEnd and end are the times of its first and last outcome of a request.
	dispatchedAt, firstEnd, end time.Duration
	p99, lag                    time.Duration
	hedgeCount                  int64
}

func summarizeShard(name string, result *shardResult) shardSummary {
	requests := fleet.SummarizeOutcomes("", result.Requests)
	summary := shardSummary{name: name, dispatchedAt: result.DispatchedAt, p99: toDuration(requests.P99), lag: result.Lag.ComputeQuantile(0.99), hedgeCount: result.HedgeCount}
	if len(result.Requests) > 0 { // They are in the order of their ends.
		summary.firstEnd, summary.end = result.Requests[0].Ended, result.Requests[len(result.Requests)-1].Ended
	}
	return summary
}

// computeQuantile sorts values, and returns 0 for none.
func computeQuantile(values []time.Duration, quantile float64) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[max(0, int(math.Ceil(quantile*float64(len(values))))-1)]
}

func describeEnds(ends []time.Duration) string {
	return fmt.Sprintf("%.1f, %.1f, %.1f s", computeQuantile(ends, 0.5).Seconds(), computeQuantile(ends, tailQuantile).Seconds(), computeQuantile(ends, 1).Seconds())
}

// writeBreakdown writes where the time of the phase went, with a TimelineInterval.
func (r *report) writeBreakdown(w io.Writer) {
	if r.TimelineInterval == 0 {
		return
	}
	if r.phase.Duration == 0 {
		r.writeEnds(w)
	}
	r.writeSlowShards(w)
	for _, kind := range []roleKind{replicaRole, relayRole, shardRole} {
		var all timeShares
		for _, m := range r.usageBeforeTail {
			all.add(m, kind)
		}
		if all.processCount > 0 {
			fmt.Fprintf(w, "  %ss until %.0f s: %s\n", kind, all.elapsed.Seconds()/float64(all.processCount), &all)
		}
	}
	for _, replica := range r.layout.listKind(replicaRole) {
		if m, _ := r.usageBeforeTail.findProcess(replica.getName()); m != nil && len(r.usage) > 1 {
			var one timeShares
			one.add(m, replicaRole)
			fmt.Fprintf(w, "    %s: %s\n", replica.getName(), &one)
		}
	}
}

// writeEnds writes when half, tailQuantile and all of the hosts had every certificate, and likewise of their machines and sites.
func (r *report) writeEnds(w io.Writer) {
	machineEnds, siteEnds := map[string]time.Duration{}, map[string]time.Duration{}
	var dispatchedAt time.Duration
	for _, shard := range r.layout.listKind(shardRole) {
		if index := slices.IndexFunc(r.shards, func(s shardSummary) bool { return s.name == shard.getName() }); index >= 0 {
			dispatchedAt = max(dispatchedAt, r.shards[index].dispatchedAt)
			end := r.shards[index].end.Round(100 * time.Millisecond)
			machineEnds[shard.machineName], siteEnds[shard.getDatacenter()] = max(machineEnds[shard.machineName], end), max(siteEnds[shard.getDatacenter()], end)
		}
	}
	var requestEnds []time.Duration
	for _, o := range r.Requests {
		requestEnds = append(requestEnds, o.Ended)
	}
	fmt.Fprintf(w, "  50%%, 90%% and all have finished: requests %s (the first %.1f s); hosts %s; machines %s; sites %s; the last host began at %.1f s\n", describeEnds(requestEnds), computeQuantile(requestEnds, 0).Seconds(),
		describeEnds(r.HostEnds), describeEnds(slices.Collect(maps.Values(machineEnds))), strings.TrimPrefix(fmt.Sprint(siteEnds), "map"), dispatchedAt.Seconds())
}

// writeSlowShards describes the shards with the highest p99, and the one with the lowest.
func (r *report) writeSlowShards(w io.Writer) {
	shards := slices.SortedFunc(slices.Values(r.shards), func(a, b shardSummary) int { return cmp.Compare(b.p99, a.p99) })
	for rank, s := range shards {
		if m, p := r.usage.findProcess(s.name); m != nil && (rank < slowShardCount || rank == len(shards)-1) {
			fmt.Fprintf(w, "  rank %d by p99, %s: p99 %d, lag %d, last event %.1f s, outcomes %.1f to %.1f s, %d hedges, %.2f cores; %s %.0f%% busy, %.0f%% stolen (%.0f%% in the worst second)\n", len(shards)-rank, s.name,
				s.p99.Milliseconds(), s.lag.Milliseconds(), s.dispatchedAt.Seconds(), s.firstEnd.Seconds(), s.end.Seconds(), s.hedgeCount, p.Time.Seconds()/m.Elapsed.Seconds(),
				m.Name, 100*m.getShare(m.Counters.BusyTime), 100*m.getShare(m.Counters.StolenTime), 100*m.MaxStolenShare)
		}
	}
}

// timeShares divide the time of all cores of the machines that run one kind of role.
type timeShares struct {
	// capacity is that time. other is the busy time outside the role's processes, such as interrupts and a tunnel.
	capacity, user, kernel, other, diskWait, stolen time.Duration
	// elapsed is summed over the processes, and machineElapsed over the machines.
	elapsed, machineElapsed, runQueue, diskBusy time.Duration
	processCount                                int
	sentBytes, receivedBytes                    int64
	timers                                      map[string]float64
}

// add skips a machine without a process of kind.
func (s *timeShares) add(m *machineUsage, kind roleKind) {
	previousCount, other := s.processCount, m.Counters.BusyTime
	for _, p := range m.Processes {
		if p.Kind != kind {
			continue
		}
		s.processCount, s.elapsed, other = s.processCount+1, s.elapsed+m.Elapsed, other-p.Time
		s.user, s.kernel, s.runQueue = s.user+p.Time-p.KernelTime, s.kernel+p.KernelTime, s.runQueue+p.RunQueueTime
		if s.timers == nil {
			s.timers = map[string]float64{}
		}
		for series, growth := range p.Timers {
			s.timers[series] += growth
		}
	}
	if s.processCount > previousCount {
		s.capacity, s.machineElapsed, s.other = s.capacity+m.Elapsed*time.Duration(m.CoreCount), s.machineElapsed+m.Elapsed, s.other+max(0, other)
		s.diskWait, s.diskBusy, s.stolen = s.diskWait+m.Counters.DiskWaitTime, s.diskBusy+m.Counters.DiskBusyTime, s.stolen+m.Counters.StolenTime
		s.sentBytes, s.receivedBytes = s.sentBytes+m.Counters.SentBytes, s.receivedBytes+m.Counters.ReceivedBytes
	}
}

// String gives the shares, and then means for one process or one machine.
func (s *timeShares) String() string {
	getPercent := func(duration time.Duration) float64 { return 100 * duration.Seconds() / s.capacity.Seconds() }
	seconds := s.machineElapsed.Seconds()
	return strings.TrimSuffix(fmt.Sprintf("user %.0f%%, kernel %.0f%%, other %.0f%%, disk wait %.0f%%, stolen %.0f%%, idle %.0f%%; %.2f cores, run queue %.2f; disks %.0f%% busy, %.1f MB/s out, %.1f in; %s",
		getPercent(s.user), getPercent(s.kernel), getPercent(s.other), getPercent(s.diskWait), getPercent(s.stolen), getPercent(max(0, s.capacity-s.user-s.kernel-s.other-s.diskWait-s.stolen)),
		(s.user+s.kernel).Seconds()/s.elapsed.Seconds(), s.runQueue.Seconds()/s.elapsed.Seconds(), 100*s.diskBusy.Seconds()/seconds, float64(s.sentBytes)/1e6/seconds, float64(s.receivedBytes)/1e6/seconds,
		describeTimers(s.timers, s.elapsed)), "; ")
}
