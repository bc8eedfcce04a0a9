package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"
)

// maxStaleness is the promised bound on how far an answer is behind the latest committed change.
const maxStaleness = 5 * time.Second

// earliestSightings ascends by size. Each element has the earliest source among the trees of at least its size.
type earliestSightings []sighting

func (c *checker) sortSightings() earliestSightings {
	earliest := slices.SortedFunc(slices.Values(c.sightings), func(a, b sighting) int { return cmp.Compare(a.N, b.N) })
	for i := len(earliest) - 2; i >= 0; i-- {
		if earliest[i+1].source.End < earliest[i].source.End {
			earliest[i].source = earliest[i+1].source
		}
	}
	return earliest
}

// findWitness returns the first observation of a tree above size, or nil.
func (s earliestSightings) findWitness(size int64) *observation {
	if i := sort.Search(len(s), func(i int) bool { return s[i].N > size }); i < len(s) {
		return s[i].source
	}
	return nil
}

// checkFreshness compares each answer with the earliest time at which any client held a larger head.
func (c *checker) checkFreshness() {
	earliest := c.sortSightings()
	for _, o := range c.observations[KindLookup] {
		if o.head == nil || o.Stale && o.AllowStale {
			continue
		}
		var err error
		if o.loss != nil {
			if o.Start.Add(o.TTL) > o.loss.End.Add(c.ClockTolerance) {
				err = fmt.Errorf("answer has a dropped head of size %d after the recovery", o.head.N)
			}
		} else if witness := earliest.findWitness(o.head.N); witness != nil {
			staleness := o.Start.Sub(witness.End)
			c.report.MaxStaleness = max(c.report.MaxStaleness, staleness)
			c.report.MaxStalenessWithTTL = max(c.report.MaxStalenessWithTTL, staleness+o.TTL)
			if staleness+o.TTL > maxStaleness+c.ClockTolerance {
				err = fmt.Errorf("answer has size %d and TTL %v, and %s held a larger head %v earlier", o.head.N, o.TTL, witness.recorder, staleness)
			}
		}
		if o.Stale {
			err = errors.New("answer is marked stale, which the caller did not allow")
		}
		c.recordResult(Freshness, o, err)
	}
}

// isWithin reports whether o started more than delay after the start of interval, and ended in it.
func (c *checker) isWithin(o, interval *observation, delay time.Duration) bool {
	return o.Start > interval.Start.Add(delay+c.ClockTolerance) && o.End < interval.End.Add(-c.ClockTolerance)
}

// overlaps reports whether o may have overlapped interval.
func (c *checker) overlaps(o, interval *observation) bool {
	return o.Start <= interval.End.Add(c.ClockTolerance) && o.End >= interval.Start.Add(-c.ClockTolerance)
}

// checkOutages checks that no write succeeded without a quorum, and no fresh lookup after 5 s.
func (c *checker) checkOutages() {
	for _, outage := range c.observations[KindOutage] {
		for _, o := range c.listObservations(KindIssue, KindRegister, KindDeregister, KindRevoke, KindLookup, KindDNS, KindConsul, KindCRL, KindHead, KindCheckpoint, KindConsistency) {
			_, isWrite := writeTags[o.Kind]
			needsQuorum := isWrite || o.Kind == KindCRL || o.Kind == KindDNS || o.Kind == KindConsul || o.Kind == KindLookup && !o.Stale
			switch {
			case !c.isWithin(o, outage, 0):
				// A write that outlasts the outage has not succeeded in it.
				if isWrite && o.Start > outage.Start && o.Start < outage.End {
					c.recordResult(NoQuorum, o, nil)
				}
			case !needsQuorum:
				if o.Error == "" {
					c.report.OutageReadCount++
				}
			case o.Error != "":
				c.recordResult(NoQuorum, o, nil)
			case isWrite || c.isWithin(o, outage, maxStaleness-o.TTL):
				c.recordResult(NoQuorum, o, fmt.Errorf("succeeded %v after the quorum was lost", o.Start.Sub(outage.Start)))
			}
		}
	}
}

// checkOutageReads checks that signed data stayed readable in the outages that promise it: every
// lookup that allowed a stale answer got one, and some replica served its checkpoint.
func (c *checker) checkOutageReads() {
	for _, outage := range c.observations[KindOutage] {
		if !outage.Readable {
			continue
		}
		// A call that outlasts the outage may have failed because of it.
		for _, o := range c.observations[KindLookup] {
			if o.AllowStale && o.Start > outage.Start.Add(c.ClockTolerance) && o.Start < outage.End {
				var err error
				if o.Error != "" {
					err = errors.New(o.Error)
				}
				c.recordResult(OutageReads, o, err)
			}
		}
		var err error
		if !slices.ContainsFunc(c.observations[KindCheckpoint], func(o *observation) bool { return o.Error == "" && c.isWithin(o, outage, 0) }) {
			err = errors.New("no replica served a checkpoint")
		}
		c.recordResult(OutageReads, outage, err)
	}
}

// isExcused reports whether o, extended back by margin, overlaps an interval in which the calls of its recorder may fail.
func (c *checker) isExcused(o *observation, margin time.Duration) bool {
	extended := &observation{Event: &Event{Start: o.Start.Add(-margin), End: o.End}}
	return slices.ContainsFunc(c.listObservations(KindOutage, KindDegraded), func(interval *observation) bool {
		coversKind := len(interval.ExcusedKinds) == 0 || slices.Contains(interval.ExcusedKinds, o.Kind)
		return coversKind && (interval.Recorder == "" || interval.Recorder == o.recorder) && c.overlaps(extended, interval)
	})
}

// checkAvailability checks that calls succeeded whenever a quorum was healthy, and that some did.
func (c *checker) checkAvailability() {
	for _, o := range c.listObservations(KindIssue, KindRegister, KindDeregister, KindRevoke, KindLookup, KindCRL, KindConsistency, KindDNS, KindConsul, KindCredential, KindJWT) {
		isExcused := c.isExcused(o, 0)
		switch _, isWrite := writeTags[o.Kind]; {
		case o.Rejected && c.overlapsLoss(o): // The call may refer to a dropped head.
		case o.Rejected && o.Kind == KindConsistency:
			c.recordResult(Prefix, o, errors.New(o.Error))
		case o.Rejected, o.Error != "" && !isExcused:
			c.recordResult(Availability, o, errors.New(o.Error))
		case isExcused:
		case o.Stale:
			c.recordResult(Availability, o, errors.New("answer is stale although a quorum was healthy"))
		default:
			c.recordResult(Availability, o, nil)
			if isWrite {
				c.report.MaxWriteLatency = max(c.report.MaxWriteLatency, o.End.Sub(o.Start))
			}
		}
	}
	for _, o := range c.observations[KindFailure] {
		c.recordResult(Progress, o, errors.New(o.Text))
	}
	c.checkProgress(0)
	for _, outage := range c.observations[KindOutage] {
		c.checkProgress(outage.End)
	}
}

// checkProgress requires a certificate and a fresh answer for calls that started after start.
func (c *checker) checkProgress(start Time) {
	for _, kind := range []Kind{KindIssue, KindLookup} {
		var err error
		if !slices.ContainsFunc(c.observations[kind], func(o *observation) bool { return o.Start > start && o.Error == "" && !o.Stale }) {
			err = fmt.Errorf("no %s succeeded after %v", kind, start)
		}
		c.recordResult(Progress, nil, err)
	}
}
