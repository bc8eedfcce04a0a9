package history

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// A Promise names a group of checks. README.md defines each.
type Promise string

// The promises.
const (
	QuorumHeads  Promise = "quorum-heads"
	Issuance     Promise = "issuance"
	StableIndex  Promise = "stable-index"
	Outcomes     Promise = "outcomes"
	Prefix       Promise = "prefix"
	Freshness    Promise = "freshness"
	Answers      Promise = "answers"
	Revocation   Promise = "revocation"
	Credentials  Promise = "credentials"
	Tokens       Promise = "tokens"
	Endpoints    Promise = "endpoints"
	KeyChanges   Promise = "key-changes"
	NoQuorum     Promise = "no-quorum"
	OutageReads  Promise = "outage-reads"
	Availability Promise = "availability"
	Progress     Promise = "progress"
)

var promises = []Promise{QuorumHeads, Issuance, StableIndex, Outcomes, Prefix, Freshness, Answers, Revocation, Credentials, Tokens, Endpoints, KeyChanges, NoQuorum, OutageReads, Availability, Progress}

// maxExampleCount bounds the violations that a Report describes for each promise.
const maxExampleCount = 10

// A Result counts the checks of one promise.
type Result struct {
	CheckCount, ViolationCount int
	// Examples describes the first violations.
	Examples []string
}

// A Report is the outcome of Check.
type Report struct {
	Results map[Promise]*Result
	// EventCounts excludes the failed calls, which ErrorCounts has.
	EventCounts, ErrorCounts    map[Kind]int
	RecordCount, TruncatedCount int
	EpochCount                  int
	// TreeSize is that of the largest verified head.
	TreeSize int64
	// HasLog is false if the checks that need the final log were skipped.
	HasLog bool
	// MaxStaleness is the longest that any client had held a larger head when a lookup started, and
	// MaxStalenessWithTTL the same at the end of the answer's TTL.
	MaxStaleness, MaxStalenessWithTTL time.Duration
	// MaxAgentStaleness is MaxStalenessWithTTL for DNS and Consul's API. MaxCRLDelay is the same for delivered CRLs, and covers
	// the calls that MaxWriteLatency does.
	MaxAgentStaleness, MaxCRLDelay time.Duration
	// MaxWriteLatency covers the writes that overlap no outage and no degraded interval.
	MaxWriteLatency, MaxStall time.Duration
	// OutageReadCount counts the heads, checkpoints and stale answers read without a quorum.
	OutageReadCount int
	// LostWriteCount counts the confirmed writes whose loss the admins signed for.
	LostWriteCount int
}

// ListViolated returns the promises with a violation.
func (r *Report) ListViolated() []Promise {
	return slices.DeleteFunc(slices.Clone(promises), func(promise Promise) bool { return r.Results[promise].ViolationCount == 0 })
}

// WriteText prints the violations and then the summary, whose last line starts with PASS or FAIL.
func (r *Report) WriteText(output io.Writer) {
	for _, promise := range promises {
		for _, example := range r.Results[promise].Examples {
			fmt.Fprintf(output, "violation of %s: %s\n", promise, example)
		}
	}
	fmt.Fprintf(output, "\n%d records (%d truncated), %d entries, %d epochs, %d faults, %d outages\n",
		r.RecordCount, r.TruncatedCount, r.TreeSize, r.EpochCount, r.EventCounts[KindFault], r.EventCounts[KindOutage])
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\ncall\tsucceeded\tfailed")
	for _, kind := range []Kind{KindIssue, KindRegister, KindDeregister, KindRevoke, KindLookup, KindCRL, KindConsistency, KindCheckpoint, KindDNS, KindConsul, KindCredential, KindJWT} {
		if r.EventCounts[kind]+r.ErrorCounts[kind] > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\n", kind, r.EventCounts[kind], r.ErrorCounts[kind])
		}
	}
	fmt.Fprintln(table, "\npromise\tchecks\tviolations")
	for _, promise := range promises {
		fmt.Fprintf(table, "%s\t%d\t%d\n", promise, r.Results[promise].CheckCount, r.Results[promise].ViolationCount)
	}
	table.Flush()
	fmt.Fprintf(output, "\nmax staleness %.3f s, with TTL %.3f s; max write latency with a quorum %.3f s\n",
		r.MaxStaleness.Seconds(), r.MaxStalenessWithTTL.Seconds(), r.MaxWriteLatency.Seconds())
	fmt.Fprintf(output, "%d reads of signed data without a quorum; %d machine stalls, max %.3f s\n",
		r.OutageReadCount, r.EventCounts[KindStall], r.MaxStall.Seconds())
	if r.EventCounts[KindCredential] > 0 {
		fmt.Fprintf(output, "agents: max staleness with TTL %.3f s; max CRL delay with a quorum %.3f s\n", r.MaxAgentStaleness.Seconds(), r.MaxCRLDelay.Seconds())
	}
	if r.EventCounts[KindLoss] > 0 {
		fmt.Fprintf(output, "%d signed losses dropped %d confirmed writes\n", r.EventCounts[KindLoss], r.LostWriteCount)
	}
	if !r.HasLog {
		fmt.Fprintln(output, "no final log: answers, and key changes beyond the epoch chain, are not checked")
	}
	if violated := r.ListViolated(); len(violated) > 0 {
		fmt.Fprintln(output, "FAIL", violated)
	} else {
		fmt.Fprintln(output, "PASS")
	}
}
