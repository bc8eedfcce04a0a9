package largefleet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/fleet"
)

// The targets that do not depend on the phase.
const (
	// maxLag bounds the p99 of the generator's own delay, which is part of every latency.
	maxLag = 25 * time.Millisecond
	// maxOverloadLag applies instead where callers wait for seconds.
	maxOverloadLag      = overloadTimeout / 20
	maxStall            = time.Second
	maxRefusedShare     = 0.0001
	maxChangeDelay      = 1500 * time.Millisecond
	maxSocketCount      = 500
	maxRemovalDelay     = 30 * time.Second
	maxListingDelay     = 5 * time.Second
	maxQuietLatency     = 2 * time.Second
	minAwaitedShare     = 0.9
	minHostsPerRelayCPU = 2500

	maxErrorLength = 200
)

var maxRejoinTimes = map[phaseKind]time.Duration{rejoinPhase: 10 * time.Second, emptyRejoinPhase: time.Minute}

// A report is the result of a phase.
type report struct {
	*Options
	phase phase
	shardResult
	shards []shardSummary
	// usageBeforeTail ends when tailQuantile of the hosts have finished, in a phase without a Duration.
	usage, usageBeforeTail usage
	census                 censusResult
	// commitCount counts the entries of an overload.
	commitCount int64
	// rejoinTime is that of a restarted replica, and at most callTimeout.
	rejoinTime                         time.Duration
	leadershipAtStart, leadershipAtEnd leadership
	// failures counts the processes that have exited without a fault, and the other checks that have failed.
	failures errorTally

	requests, quietRequests, stops, revocations, caches, agentStarts *fleet.Report
	// parts and verdicts are filled by writeText.
	parts, verdicts []string
}

func (r *report) summarize() {
	r.requests, r.quietRequests, r.caches = fleet.SummarizeOutcomes("", r.Requests), fleet.SummarizeOutcomes("", r.QuietRequests), fleet.SummarizeOutcomes("", r.Caches)
	r.stops, r.revocations = fleet.SummarizeOutcomes("", r.Stops), fleet.SummarizeOutcomes("", r.Revocations)
	r.agentStarts = fleet.SummarizeOutcomes("", r.AgentStarts)
}

func (r *report) countMarkedHosts() int64 {
	if r.phase.Kind == startPhase || r.phase.Kind == restartPhase {
		return max(0, r.OpenCount-int64(r.HostCount))
	}
	return r.OpenCount
}

// getFault returns an error unless every answer was right, and every request that had time enough has succeeded.
func (r *report) getFault() error {
	failedCount := r.quietRequests.Failed + r.stops.Failed + r.revocations.Failed + r.caches.Failed + r.agentStarts.Failed
	if r.phase.Kind != overloadPhase {
		failedCount += r.requests.Failed
	}
	if wrongCount := r.Lookups.Wrong.Count + r.AgentLookups.Wrong.Count + r.census.wrong.Count; failedCount > 0 || wrongCount > 0 {
		return fmt.Errorf("phase %s: %d requests failed and %d answers were wrong", r.phase.Name, failedCount, wrongCount)
	}
	if r.census.err != nil {
		return errors.New("phase " + r.phase.Name + " has no census")
	}
	if r.failures.Count > 0 {
		return fmt.Errorf("phase %s: %s", r.phase.Name, r.failures.First)
	}
	return nil
}

func (r *report) addPart(format string, arguments ...any) {
	r.parts = append(r.parts, fmt.Sprintf(format, arguments...))
}

func (r *report) addVerdict(name string, isMet bool) {
	if isMet {
		r.verdicts = append(r.verdicts, name+" met")
	} else {
		r.verdicts = append(r.verdicts, name+" MISSED")
	}
}

func toDuration(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// writeText writes a few lines. Latencies are in milliseconds.
func (r *report) writeText(w io.Writer) {
	if r.phase.Kind == enrolPhase || r.phase.Kind == cachePhase {
		fmt.Fprintf(w, "%s: %.1f s\n", r.phase.Name, max(r.requests.Seconds, r.caches.Seconds))
	} else {
		r.describeRequests()
		r.describeLeadership()
		r.describeLookups()
		r.describeUsage()
		if lag := r.Lag.ComputeQuantile(0.99); lag > maxLag && (r.phase.Kind != overloadPhase || lag > maxOverloadLag) {
			r.verdicts = []string{"DISCARDED: the generator lagged"}
		}
		if len(r.verdicts) > 0 {
			r.addPart("=> %s", strings.Join(r.verdicts, ", "))
		}
		fmt.Fprintf(w, "%s: %s\n", r.phase.Name, strings.Join(r.parts, "; "))
		r.writeMachines(w)
		r.writeIntervals(w)
		r.writeBreakdown(w)
	}
	r.writeProblems(w)
}

func (r *report) describeRequests() {
	requests, goal := r.requests, r.phase.Targets[0]
	if r.phase.HasFaults {
		goal = r.phase.Targets[1]
	}
	isMet := requests.Failed == 0
	if r.phase.Duration == 0 {
		seconds := max(requests.Seconds, r.caches.Seconds, r.agentStarts.Seconds)
		r.addPart("%d in %.1f s, p50 %.0f p99 %.0f, stall %.0f", requests.Verified, seconds, requests.P50, requests.P99, requests.MaxStall)
		if r.phase.Window > 0 {
			r.addPart("window %d", r.phase.Window)
		}
		isMet = isMet && toDuration(1000*seconds) <= goal.Limit
	} else {
		r.addPart("%d p50 %.0f p99 %.0f p99.9 %.0f stall %.0f lag %d", requests.Verified, requests.P50, requests.P99, requests.P999, requests.MaxStall, r.Lag.ComputeQuantile(0.99).Milliseconds())
		isMet = isMet && toDuration(requests.P99) <= goal.Limit && (goal.Name != "H1" || toDuration(requests.MaxStall) < maxStall)
	}
	if goal.Name != "" {
		r.addVerdict(goal.Name, isMet)
	}
	if len(r.Stops) > 0 {
		r.addPart("stop p99 %.0f", r.stops.P99)
	}
	if r.phase.Kind == overloadPhase {
		share := float64(requests.Verified+r.quietRequests.Verified) / float64(max(1, r.commitCount))
		r.addPart("offered %d, %.1f%% of %d commits awaited; quiet p99 %.0f max %.0f", len(r.Requests), 100*share, r.commitCount, r.quietRequests.P99, r.quietRequests.Max)
		r.addVerdict("H10", share >= minAwaitedShare && r.quietRequests.Failed == 0 && toDuration(r.quietRequests.Max) <= maxQuietLatency)
	}
	if limit, found := maxRejoinTimes[r.phase.Kind]; found {
		r.addPart("serving after %.1f s", r.rejoinTime.Seconds())
		r.addVerdict("S6 "+r.phase.Name, r.rejoinTime <= limit)
	}
	if len(r.Revocations) > 0 {
		latest := r.Listings.Delays.ComputeQuantile(1)
		r.addPart("%d revoked, p99 %.0f; in a CRL p99 %d max %d, %d unseen; %d B each", r.revocations.Verified, r.revocations.P99,
			r.Listings.Delays.ComputeQuantile(0.99).Milliseconds(), latest.Milliseconds(), r.Listings.UnseenCount, r.LiveHeap/max(1, r.Listings.Count))
		r.addVerdict("H7 delay", r.Listings.Count > 0 && r.Listings.UnseenCount == 0 && latest+toDuration(r.revocations.Max) <= maxListingDelay)
	}
}

func (r *report) describeLookups() {
	all := r.Lookups
	if all.merge(&r.AgentLookups); all.countAll() > 0 {
		r.addPart("refused %d of %d", all.Refused.Count, all.countAll())
		r.addVerdict("H3", float64(all.Refused.Count) <= maxRefusedShare*float64(all.countAll()))
	}
	if delay := r.Changes.Delays.ComputeQuantile(0.99); r.Changes.Count > 0 {
		r.addPart("change p99 %d", delay.Milliseconds())
		r.addVerdict("H4", delay <= maxChangeDelay)
	}
	if r.phase.Kind == regionLossPhase {
		delay := all.LostSeenAt - faultDelay
		r.addPart("last in DNS at %.1f s, %d endpoints left", delay.Seconds(), r.census.lostCount)
		r.addVerdict("H6 DNS", all.CorrectCount > 0 && delay <= maxRemovalDelay && r.census == censusResult{} && all.Wrong.Count == 0 && r.countMarkedHosts() == 0)
	}
}

func toGigabytes(byteCount int64) float64 { return float64(byteCount) / 1e9 }

func (r *report) describeUsage() {
	replicas, relays, shards := r.usage.summarize(replicaRole), r.usage.summarize(relayRole), r.usage.summarize(shardRole)
	r.addPart("replica %.2f cores (%.1f s, mean %.1f s) %.1f GB %d sockets", replicas.maxCores, replicas.maxTime.Seconds(), replicas.time.Seconds()/devcluster.ReplicaCount, toGigabytes(replicas.peakBytes), replicas.maxSocketCount)
	if r.RelayCount > 0 {
		r.addPart("relays %.1f cores %.1f GB", relays.cores, toGigabytes(relays.residentBytes))
		if replicas.maxSocketCount > maxSocketCount {
			r.addVerdict("H5 connections", false)
		}
	}
	if r.phase.ChurnRate > 0 && (r.HasDedicatedRelay || r.RelayCount > 0 && r.ResolverCount == r.HostCount) {
		hostsPerCore := float64(r.ResolverCount) / relays.cores
		if r.HasDedicatedRelay {
			hostsPerCore = float64(r.ResolverCount) / r.usage.getCores(getRoleName(relayRole, 1))
		}
		r.addPart("%.0f resolving hosts per relay core", hostsPerCore)
		r.addVerdict("H11", hostsPerCore >= minHostsPerRelayCPU)
	}
	r.addPart("hosts %.1f cores %.1f GB", shards.cores, toGigabytes(shards.residentBytes))
	r.addPart("dials %d relay %d replica %d UDP, %d hedges", r.Dials.Relay, r.Dials.Replica, r.Dials.Datagram, r.HedgeCount)
	if r.AgentCount > 0 {
		agents := r.usage.summarize(agentRole)
		r.addPart("agent %.3f cores %d MB, refused %d of %d", agents.cores/float64(r.AgentCount), agents.peakBytes/1e6, r.AgentLookups.Refused.Count, r.AgentLookups.countAll())
	}
	if len(r.AgentStarts) > 0 {
		r.addPart("agents ready after %.1f s", r.agentStarts.Seconds)
	}
}

// writeIntervals writes the p99 of the requests that were scheduled in each TimelineInterval.
func (r *report) writeIntervals(w io.Writer) {
	if r.TimelineInterval == 0 || r.phase.Duration == 0 {
		return
	}
	var latencies []float64
	for from := time.Duration(0); from < r.phase.Duration; from += r.TimelineInterval {
		isOutside := func(o fleet.Outcome) bool { return o.Scheduled < from || o.Scheduled >= from+r.TimelineInterval }
		latencies = append(latencies, fleet.SummarizeOutcomes("", slices.DeleteFunc(slices.Clone(r.Requests), isOutside)).P99)
	}
	fmt.Fprintf(w, "  p99 of each %v: %.0f\n", r.TimelineInterval, latencies)
}

// writeMachines writes the busiest machine of each role, if there are several.
func (r *report) writeMachines(w io.Writer) {
	var parts []string
	for _, kind := range []roleKind{replicaRole, relayRole, shardRole} {
		if u := r.usage.summarize(kind); len(r.usage) > 1 && u.count > 0 {
			parts = append(parts, fmt.Sprintf("%s %.0f%% busy (process %.2f cores) %.0f%% stolen %.1f MB/s %.0f packets/s, all send %.0f MB/s", kind, 100*u.maxBusyShare, u.maxCores, 100*u.maxStolenShare, u.maxTraffic/1e6, u.maxPacketRate, u.traffic/1e6))
		}
	}
	if len(parts) > 0 {
		fmt.Fprintf(w, "  busiest machines: %s\n", strings.Join(parts, "; "))
	}
}

func (r *report) writeProblems(w io.Writer) {
	writeProblem := func(count int64, description, example string) {
		if count > 0 {
			fmt.Fprintf(w, "  %d %s: %.*s\n", count, description, maxErrorLength, example)
		}
	}
	for _, outcomes := range []*fleet.Report{r.requests, r.quietRequests, r.stops, r.revocations, r.caches, r.agentStarts} {
		writeProblem(outcomes.Failed, "failed", cmp.Or(outcomes.Errors...))
	}
	writeProblem(r.Retries.Count, "retries", r.Retries.First)
	writeProblem(r.Lookups.Refused.Count, "lookups refused", r.Lookups.Refused.First)
	writeProblem(r.AgentLookups.Refused.Count, "lookups refused by agents", r.AgentLookups.Refused.First)
	writeProblem(r.Lookups.Wrong.Count, "WRONG answers", r.Lookups.Wrong.First)
	writeProblem(r.AgentLookups.Wrong.Count, "WRONG answers of agents", r.AgentLookups.Wrong.First)
	writeProblem(r.failures.Count, "FAILURES", r.failures.First)
	writeProblem(r.census.wrong.Count, "WRONG services in the census", r.census.wrong.First)
	writeProblem(r.Changes.UnseenCount, "changes", "not seen on another host")
	writeProblem(r.countMarkedHosts(), "live hosts", "opened another incarnation")
	if r.census.err != nil {
		writeProblem(1, "failed", r.census.err.Error())
	}
}
