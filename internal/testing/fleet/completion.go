package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A HostCompletion has quantiles of the time at which a host's last request ended, in seconds from the start.
type HostCompletion struct {
	P50 float64 `json:"p50_s"`
	P90 float64 `json:"p90_s"`
	Max float64 `json:"max_s"`
	// TailDatacenters counts the hosts from P90 on by datacenter.
	TailDatacenters string `json:"tail_datacenters"`
}

func (c HostCompletion) String() string {
	return fmt.Sprintf("50%% after %.2f s, 90%% after %.2f s, the last after %.2f s; the last 10%% are in %s", c.P50, c.P90, c.Max, c.TailDatacenters)
}

// summarizeHosts takes the outcome of each element of s.positions.
func (s *storm) summarizeHosts(outcomes []Outcome) HostCompletion {
	type hostEnd struct {
		ended      time.Duration
		datacenter string
	}
	ends := make([]hostEnd, len(s.hosts))
	for i, position := range s.positions {
		hostIndex := s.findHostIndex(s.plan.order[position])
		ends[hostIndex] = hostEnd{max(ends[hostIndex].ended, outcomes[i].Ended), s.hosts[hostIndex].datacenter}
	}
	slices.SortFunc(ends, func(a, b hostEnd) int { return cmp.Compare(a.ended, b.ended) })
	tail, tailCounts := ends[len(ends)*9/10:], map[string]int{}
	for _, end := range tail {
		tailCounts[end.datacenter]++
	}
	return HostCompletion{ends[len(ends)/2].ended.Seconds(), tail[0].ended.Seconds(), ends[len(ends)-1].ended.Seconds(), fmt.Sprint(tailCounts)[len("map"):]}
}
