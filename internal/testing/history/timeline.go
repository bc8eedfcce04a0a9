package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

// An endpoint is an instance with an address.
type endpoint struct {
	address, datacenter string
	// isLive is set unless it is unhealthy or marked down. A member is live, or its service has no live endpoint.
	isLive, isMember bool
}

// A serviceVersion holds the endpoints of a service, by instance, in the trees from firstSize to lastSize.
type serviceVersion struct {
	firstSize, lastSize int64
	endpoints           map[string]endpoint
}

// A timeline holds the versions of a service in the order of the log. It ends where the model ceases to be exact.
type timeline []serviceVersion

func (c *checker) createTimelines() {
	c.timelines = map[string]timeline{}
	for _, o := range c.listObservations(KindDNS, KindConsul, KindPresent, KindAbsent) {
		c.timelines[o.Service] = nil
	}
}

// extendTimelines adds the state of names, whose last slot ends the tree of size.
func (c *checker) extendTimelines(names *nameModel, size int64) {
	if !names.isExact() {
		return
	}
	for service, versions := range c.timelines {
		members, endpoints := names.listMembers(service), map[string]endpoint{}
		for instance, l := range names.leases[service] {
			if l.address != "" && l.holder != nil {
				endpoints[instance] = endpoint{l.address, l.holder.datacenter, !l.isUnhealthy && !l.isDown(), members[instance] != nil}
			}
		}
		if last := len(versions) - 1; last >= 0 && maps.Equal(versions[last].endpoints, endpoints) {
			versions[last].lastSize = size
		} else {
			c.timelines[service] = append(versions, serviceVersion{size, size, endpoints})
		}
	}
}

// isAnsweredBy reports whether o, of KindDNS or KindConsul, is the answer of v.
func (v serviceVersion) isAnsweredBy(o *observation) bool {
	expected := map[string]string{}
	for instance, e := range v.endpoints {
		if o.Kind == KindDNS && e.isMember || o.Kind == KindConsul && e.isLive && e.datacenter == o.Datacenter {
			expected[instance] = e.address
		}
	}
	if o.Kind == KindConsul { // An instance that was registered through that API has the caller's ID.
		return slices.Equal(slices.Sorted(maps.Values(expected)), slices.Sorted(maps.Values(o.Endpoints)))
	}
	if len(expected) > sampleSize && len(o.Endpoints) > 0 {
		maps.DeleteFunc(expected, func(instance, _ string) bool { return o.Endpoints[instance] == "" })
	}
	return maps.Equal(expected, o.Endpoints)
}

// A commitOrder bounds the size of the log at a time from above. It ascends by start, and each index is the
// least of the writes that started then or later.
type commitOrder []struct {
	start Time
	index int64
}

func (c *checker) sortWrites() (order commitOrder) {
	for _, o := range slices.SortedFunc(slices.Values(c.listWrites()), func(a, b *observation) int { return cmp.Compare(a.Start, b.Start) }) {
		if o.index != 0 {
			order = append(order, commitOrder{{o.Start, o.index}}...)
		}
	}
	for i := len(order) - 2; i >= 0; i-- {
		order[i].index = min(order[i].index, order[i+1].index)
	}
	return order
}

// getMaxSize returns a size that the committed log did not exceed at t.
func (order commitOrder) getMaxSize(t Time) int64 {
	if i := sort.Search(len(order), func(i int) bool { return order[i].start > t }); i < len(order) {
		return order[i].index
	}
	return math.MaxInt64
}

// checkTimelines checks the events that have no head against the versions that were current at their times.
func (c *checker) checkTimelines() {
	sightings, order := c.sortSightings(), c.sortWrites()
	for _, o := range c.listObservations(KindDNS, KindConsul, KindPresent, KindAbsent) {
		versions := c.timelines[o.Service]
		if o.Error != "" || len(versions) == 0 || c.overlapsLoss(o) {
			continue
		}
		maxSize := order.getMaxSize(o.End.Add(c.ClockTolerance))
		if min(maxSize, c.report.TreeSize) > versions[len(versions)-1].lastSize {
			continue
		}
		versions = versions[:sort.Search(len(versions), func(i int) bool { return versions[i].firstSize > maxSize })]
		if o.Kind == KindDNS || o.Kind == KindConsul {
			c.checkAgentAnswer(o, versions, sightings)
		} else if !c.isExcused(o, 0) {
			c.recordResult(Endpoints, o, c.verifyPresence(o, versions, sightings, order))
		}
	}
}

// checkAgentAnswer dates o by the latest of versions that it matches.
func (c *checker) checkAgentAnswer(o *observation, versions timeline, sightings earliestSightings) {
	for _, v := range slices.Backward(versions) {
		if !v.isAnsweredBy(o) {
			continue
		}
		c.recordResult(Answers, o, nil)
		var err error
		if witness := sightings.findWitness(v.lastSize); witness != nil {
			staleness := o.Start.Add(o.TTL).Sub(witness.End)
			if c.report.MaxAgentStaleness = max(c.report.MaxAgentStaleness, staleness); staleness > maxStaleness+c.ClockTolerance {
				err = fmt.Errorf("answer for %s is that of size %d, and %s held a larger head %v before the end of its TTL", o.Service, v.lastSize, witness.recorder, staleness)
			}
		}
		c.recordResult(Freshness, o, err)
		return
	}
	c.recordResult(Answers, o, fmt.Errorf("%s has never had the endpoints %v", o.Service, o.Endpoints))
}

// verifyPresence checks each of versions that was certainly current at some time of o.
func (c *checker) verifyPresence(o *observation, versions timeline, sightings earliestSightings, order commitOrder) error {
	startSize := order.getMaxSize(o.Start.Add(c.ClockTolerance))
	for i, v := range versions {
		witness := sightings.findWitness(v.firstSize - 1)
		if i+1 < len(versions) && versions[i+1].firstSize <= startSize || witness == nil || witness.End > o.End.Add(-c.ClockTolerance) {
			continue
		}
		isPresent := slices.ContainsFunc(slices.Collect(maps.Values(v.endpoints)), func(e endpoint) bool { return e.isLive && e.address == o.Address })
		if isPresent != (o.Kind == KindPresent) {
			return fmt.Errorf("%s is not %s in %s from size %d to %d, first seen %v after the start", o.Address, o.Kind, o.Service, v.firstSize, v.lastSize, witness.End.Sub(o.Start).Round(time.Millisecond))
		}
	}
	return nil
}
