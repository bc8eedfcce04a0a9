package history

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// Options supply what the records lack.
type Options struct {
	// ClockTolerance bounds the difference between the clocks of any two recorders.
	ClockTolerance time.Duration
	// Intervals holds further events of KindOutage and KindDegraded.
	Intervals []*Event
	// Log, unless nil, replaces the final log of the records.
	Log [][]byte
}

// An observation is an event with its origin.
type observation struct {
	*Event
	recorder string
	// head is the verified head that the event holds or refers to, and olderHead that of OlderHeadID.
	head, olderHead *head
	// loss is the signed loss that has dropped the head of the event, if any.
	loss *observation
	// index is that of a write's verified receipt, or 0 if it has none or a loss has dropped it.
	index int64
}

// A sighting says that a tree was committed by the end of an observation.
type sighting struct {
	tlog.Tree
	source *observation
}

type checker struct {
	Options
	report       *Report
	chain        *chain
	observations map[Kind][]*observation
	sightings    []sighting
	// subtrees holds the hashes of complete subtrees, by level and index, that heads have revealed.
	subtrees map[[2]int64]tlog.Hash
	// receipts holds the first verified receipt of each index.
	receipts map[int64]receipt
	// logHashes is the tree of Log.
	logHashes storedHashes
	losses    []*observation
	// recoveries are the events of KindRecovery.
	recoveries []*Event
	// timelines has the services that the events of agents name, and is filled by the replay of Log.
	timelines map[string]timeline
}

// Check merges the records of one cluster and checks them against every promise. It returns an
// error only if the records cannot be interpreted.
func Check(records []*Record, options Options) (*Report, error) {
	if len(records) == 0 || len(records[0].GenesisHash) != tlog.HashSize {
		return nil, errors.New("no record with a genesis hash of 32 bytes")
	}
	c := &checker{
		Options: options,
		report:  &Report{Results: map[Promise]*Result{}, EventCounts: map[Kind]int{}, ErrorCounts: map[Kind]int{}, RecordCount: len(records)},
		chain:   &chain{genesisHash: tlog.Hash(records[0].GenesisHash), verifiedHeads: map[tlog.Hash]bool{}},

		observations: map[Kind][]*observation{}, subtrees: map[[2]int64]tlog.Hash{}, receipts: map[int64]receipt{},
	}
	for _, promise := range promises {
		c.report.Results[promise] = new(Result)
	}
	records = append(slices.Clone(records), &Record{Header: Header{Recorder: "options", GenesisHash: records[0].GenesisHash}, Events: options.Intervals})
	var chainResults []func()
	for _, record := range records {
		if !bytes.Equal(record.GenesisHash, c.chain.genesisHash[:]) {
			return nil, fmt.Errorf("record of %s has genesis hash %x, expected %x", record.Recorder, record.GenesisHash, c.chain.genesisHash[:])
		}
		for _, event := range record.Events {
			switch {
			case event.Kind == KindEntry && options.Log == nil:
				c.Log = append(c.Log, event.Data)
			case event.Kind == KindLoss:
				c.losses = append(c.losses, &observation{Event: event})
			case event.Kind == KindRecovery:
				c.recoveries = append(c.recoveries, event)
			case event.Kind == KindChain:
				err := c.chain.mergeChain(event.Data)
				chainResults = append(chainResults, func() { c.recordResult(KeyChanges, &observation{Event: event, recorder: record.Recorder}, err) })
			}
		}
	}
	if c.chain.memberships == nil {
		return nil, errors.New("no record holds the genesis")
	}
	c.logHashes = hashEntries(c.Log)
	for _, record := range records {
		if err := c.addRecord(record); err != nil {
			return nil, fmt.Errorf("record of %s: %w", record.Recorder, err)
		}
	}
	c.summarizeStalls()
	for _, recordResult := range chainResults {
		recordResult()
	}
	c.report.EpochCount = len(c.chain.memberships)
	c.checkWrites()
	c.checkOutcomes()
	c.checkRecoveryLinks()
	c.checkRevocationLists()
	c.checkCheckpoints()
	c.checkConsistencyProofs()
	c.checkLog()
	c.checkCredentials()
	c.checkFreshness()
	c.checkTimelines()
	c.checkOutages()
	c.checkOutageReads()
	c.checkAvailability()
	return c.report, nil
}

// addRecord indexes the events of record and verifies its heads.
func (c *checker) addRecord(record *Record) error {
	if record.Truncated {
		c.report.TruncatedCount++
	}
	heads := map[int]observation{}
	for i, event := range record.Events {
		o := &observation{Event: event, recorder: record.Recorder}
		switch event.Kind {
		case KindHead:
			h, err := decode(event.Data, (*decoder).readHead)
			if err != nil {
				c.recordResult(QuorumHeads, o, err)
			} else if c.checkHead(o, h) {
				o.head = h
			}
			heads[event.HeadID] = *o
		case KindLookup, KindConsistency:
			definition, isDefined := heads[event.HeadID]
			if !isDefined && event.Error == "" {
				return fmt.Errorf("line %d: head_id %d is undefined", i+2, event.HeadID)
			}
			o.head, o.loss, o.olderHead = definition.head, definition.loss, heads[event.OlderHeadID].head
		case KindChain, KindCheckpoint, KindIssue, KindRegister, KindDeregister, KindRevoke, KindCRL, KindEntry:
		case KindDNS, KindConsul, KindCredential, KindJWT, KindPresent, KindAbsent:
		case KindOutage, KindDegraded, KindClock, KindLoss, KindRecovery, KindFault, KindStall, KindFailure:
		default:
			return fmt.Errorf("line %d: unknown kind %q", i+2, event.Kind)
		}
		c.observations[event.Kind] = append(c.observations[event.Kind], o)
		if event.Error == "" {
			c.report.EventCounts[event.Kind]++
		} else {
			c.report.ErrorCounts[event.Kind]++
		}
	}
	return nil
}

// summarizeStalls discards the stalls of a recorder that was paused on purpose, and reports the rest.
func (c *checker) summarizeStalls() {
	c.observations[KindStall] = slices.DeleteFunc(c.observations[KindStall], func(stall *observation) bool {
		return slices.ContainsFunc(c.observations[KindDegraded], func(o *observation) bool { return o.Recorder == stall.recorder && c.overlaps(stall, o) })
	})
	for _, stall := range c.observations[KindStall] {
		c.report.MaxStall = max(c.report.MaxStall, stall.End.Sub(stall.Start))
	}
	c.report.EventCounts[KindStall] = len(c.observations[KindStall])
}

func (c *checker) listObservations(kinds ...Kind) (observations []*observation) {
	for _, kind := range kinds {
		observations = append(observations, c.observations[kind]...)
	}
	return observations
}

// recordResult counts a check of promise, and reports whether err is nil. source may be nil.
func (c *checker) recordResult(promise Promise, source *observation, err error) bool {
	result := c.report.Results[promise]
	result.CheckCount++
	if err == nil {
		return true
	}
	result.ViolationCount++
	if result.ViolationCount <= maxExampleCount {
		result.Examples = append(result.Examples, c.describeViolation(source, err))
	}
	return false
}

// describeViolation names source, and the faults and the longest stall in the 5 s before its end.
func (c *checker) describeViolation(source *observation, err error) string {
	if source == nil {
		return err.Error()
	}
	text := fmt.Sprintf("%s by %s at %v, for %v: %v", source.Kind, source.recorder, source.Start, source.End.Sub(source.Start), err)
	var longestStall time.Duration
	for _, o := range c.listObservations(KindFault, KindStall) {
		if o.Start > source.End || o.End < source.Start.Add(-maxStaleness) {
			continue
		}
		if o.Kind == KindFault {
			text += "; fault: " + o.Text
		} else {
			longestStall = max(longestStall, o.End.Sub(o.Start))
		}
	}
	if longestStall > 0 {
		text += fmt.Sprintf("; machine stall of %v", longestStall)
	}
	return text
}
