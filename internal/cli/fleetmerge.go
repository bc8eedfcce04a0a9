package cli

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/replica/fleetview"
	"github.com/lomafreight/septet/internal/state"
)

// This file merges the members' reports so that f faulty ones among 2f+1 choose no count and no row.

// findMedian takes at least one element. Its result lies between the values of two correct members, if those are the majority.
func findMedian[E any, V cmp.Ordered](elements []E, getValue func(E) V) V {
	values := make([]V, len(elements))
	for index, element := range elements {
		values[index] = getValue(element)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// A rowGroup has the rows with one key, and at most one of each member.
type rowGroup[R any] struct {
	rows    []R
	members []string
}

// groupRows returns the groups in the order of their first rows.
func groupRows[R any, K comparable](reports []*memberReport, listRows func(*memberReport) []R, getKey func(R) K) (groups []*rowGroup[R]) {
	byKey := map[K]*rowGroup[R]{}
	for _, report := range reports {
		for _, row := range listRows(report) {
			group := byKey[getKey(row)]
			if group == nil {
				group = new(rowGroup[R])
				byKey[getKey(row)], groups = group, append(groups, group)
			}
			if !slices.Contains(group.members, report.member) {
				group.rows, group.members = append(group.rows, row), append(group.members, report.member)
			}
		}
	}
	return groups
}

// mergeSummaries takes the median of each count, and the rows that more than f members list, or a majority of fewer than 2f+1.
func (f *fleetReport) mergeSummaries(reports []*memberReport) {
	if reports = slices.DeleteFunc(slices.Clone(reports), func(report *memberReport) bool { return report.Summary == nil }); len(reports) == 0 {
		return
	}
	var names []string
	for _, report := range reports {
		names = append(names, report.member)
	}
	minReporterCount := min(f.maxFaulty, len(reports)/2) + 1
	f.SummarySource, f.IsSummaryConfirmed = strings.Join(names, ","), len(reports) > 2*f.maxFaulty
	f.Summary = &state.FleetSummary{
		LogSize:       findMedian(reports, func(r *memberReport) int64 { return r.Summary.LogSize }),
		InstanceCount: findMedian(reports, func(r *memberReport) int { return r.Summary.InstanceCount }),
		OverdueCount:  findMedian(reports, func(r *memberReport) int { return r.Summary.OverdueCount }),
		Datacenters:   mergeDatacenters(reports),
		Overdue:       mergeOverdue(reports, minReporterCount),
	}
	f.Relays = mergeRelays(reports, minReporterCount)
}

// mergeDatacenters counts no hosts for a member that omits a datacenter.
func mergeDatacenters(reports []*memberReport) []state.DatacenterHosts {
	merged := []state.DatacenterHosts{}
	listRows := func(r *memberReport) []state.DatacenterHosts { return r.Summary.Datacenters }
	for _, group := range groupRows(reports, listRows, func(d state.DatacenterHosts) string { return d.Name }) {
		if 2*len(group.rows) < len(reports) {
			continue
		}
		rows := slices.Concat(group.rows, make([]state.DatacenterHosts, len(reports)-len(group.rows)))
		merged = append(merged, state.DatacenterHosts{
			Name:      rows[0].Name,
			UpCount:   findMedian(rows, func(d state.DatacenterHosts) int { return d.UpCount }),
			DownCount: findMedian(rows, func(d state.DatacenterHosts) int { return d.DownCount }),
			IdleCount: findMedian(rows, func(d state.DatacenterHosts) int { return d.IdleCount }),
		})
	}
	slices.SortFunc(merged, func(a, b state.DatacenterHosts) int {
		return cmp.Or(cmp.Compare(b.UpCount+b.DownCount+b.IdleCount, a.UpCount+a.DownCount+a.IdleCount), cmp.Compare(a.Name, b.Name))
	})
	return merged
}

func mergeOverdue(reports []*memberReport, minReporterCount int) []state.InstanceListing {
	merged := []state.InstanceListing{}
	// Members scan at different times, so only RemainingLease may differ.
	getKey := func(listing state.InstanceListing) string {
		listing.RemainingLease = 0
		encoded, _ := json.Marshal(listing) // decodeReport has encoded it
		return string(encoded)
	}
	for _, group := range groupRows(reports, func(r *memberReport) []state.InstanceListing { return r.Summary.Overdue }, getKey) {
		if listing := group.rows[0]; len(group.rows) >= minReporterCount {
			listing.RemainingLease = findMedian(group.rows, func(l state.InstanceListing) time.Duration { return l.RemainingLease })
			merged = append(merged, listing)
		}
	}
	slices.SortFunc(merged, func(a, b state.InstanceListing) int {
		return cmp.Or(a.CertificateExpiry.Compare(b.CertificateExpiry), cmp.Compare(a.String(), b.String()))
	})
	return merged
}

// mergeRelays adds up the requests, since a relay sends each to only some members. It lists a relay twice if enough members are on each side of a change.
func mergeRelays(reports []*memberReport, minReporterCount int) []fleetview.Relay {
	merged := []fleetview.Relay{}
	listRows := func(r *memberReport) []fleetview.Relay { return r.Relays }
	for _, group := range groupRows(reports, listRows, func(r fleetview.Relay) state.RelayListing { return r.RelayListing }) {
		if len(group.rows) < minReporterCount {
			continue
		}
		rows := slices.Concat(group.rows, make([]fleetview.Relay, len(reports)-len(group.rows)))
		relay := fleetview.Relay{RelayListing: rows[0].RelayListing, ProcessCount: findMedian(rows, func(r fleetview.Relay) int { return r.ProcessCount })}
		for _, row := range rows {
			relay.RequestRate += row.RequestRate
		}
		merged = append(merged, relay)
	}
	slices.SortStableFunc(merged, func(a, b fleetview.Relay) int {
		return cmp.Or(cmp.Compare(a.Datacenter, b.Datacenter), cmp.Compare(a.Host, b.Host))
	})
	return merged
}

// mergeRefusals joins those that differ only in their times and the durations in their reasons. It shows the one with
// the median time. It keeps a refusal of few reporters, since the others that have refused that request may be faulty.
func (f *fleetReport) mergeRefusals(reports []*memberReport) {
	listRows := func(r *memberReport) []fleetview.Refusal {
		return r.Refusals[:min(len(r.Refusals), fleetview.MaxListedRefusals)]
	}
	getKey := func(refusal fleetview.Refusal) fleetview.Refusal {
		refusal.Time, refusal.Reason = time.Time{}, durationPattern.ReplaceAllString(refusal.Reason, "")
		return refusal
	}
	for _, group := range groupRows(reports, listRows, getKey) {
		slices.SortStableFunc(group.rows, func(a, b fleetview.Refusal) int { return a.Time.Compare(b.Time) })
		f.Refusals = append(f.Refusals, reportedRefusal{group.rows[len(group.rows)/2], group.members, len(group.members) > f.maxFaulty})
	}
	slices.SortStableFunc(f.Refusals, func(a, b reportedRefusal) int { return b.Time.Compare(a.Time) })
}

var durationPattern = regexp.MustCompile(`\b([0-9.]+(h|ms?|s))+\b`)
