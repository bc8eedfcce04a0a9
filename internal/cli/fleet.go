package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/fleetview"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// lateReportTimeout is how long the other members may take once a quorum has reported.
const lateReportTimeout = 300 * time.Millisecond

// maxRelayRequestRate is far above any real rate, and keeps the sum of the reported ones finite.
const maxRelayRequestRate = 1_000_000_000

// A fleetReport merges the unverified reports of the members.
type fleetReport struct {
	// Summary has the medians of the members in SummarySource, whose names are separated by commas.
	Summary       *state.FleetSummary `json:"summary,omitempty"`
	SummarySource string              `json:"summary_source,omitempty"`
	// IsSummaryConfirmed says that the faulty members cannot be half of those.
	IsSummaryConfirmed bool              `json:"summary_confirmed"`
	Relays             []fleetview.Relay `json:"relays"`
	Refusals           []reportedRefusal `json:"refusals"`
	// SilentMembers have not reported.
	SilentMembers []string `json:"silent_members"`

	maxFaulty int
}

type reportedRefusal struct {
	fleetview.Refusal
	Reporters []string `json:"reported_by"`
	// IsConfirmed says that a correct member is among them.
	IsConfirmed bool `json:"confirmed"`
}

type memberReport struct {
	fleetview.Report
	member string
}

// decodeReport refuses a report that would leave the merged one without a JSON encoding. Go decodes time zones that it does not encode.
func (m *memberReport) decodeReport(encoded []byte) error {
	if err := json.Unmarshal(encoded, &m.Report); err != nil {
		return err
	}
	for _, relay := range m.Relays {
		if relay.RequestRate < 0 || relay.RequestRate > maxRelayRequestRate {
			return fmt.Errorf("%s reports %g requests a second for a relay, expected 0 to %d", m.member, relay.RequestRate, maxRelayRequestRate)
		}
	}
	_, err := json.Marshal(&m.Report)
	return err
}

func newFleetCommand() *cobra.Command {
	return addOperatorBody(&cobra.Command{
		Use:   "fleet",
		Short: "Show hosts by datacenter, relays and their load, overdue certificates and recent refusals",
		Long: "Everything here is what replicas report, without a proof, so it needs no quorum. `septet instance explain`,\n" +
			"`septet host list` and `septet instance list` give proven facts. It needs the key of an operator or of one admin.",
		Example: "  septet fleet\n  septet fleet --json",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, s *session, _ []string) error {
		report, err := s.collectFleetReport(ctx, &protocol.GetFleetReport{WithSummary: true})
		if err != nil {
			return err
		}
		return s.printResult(report, report.String())
	})
}

// collectFleetReport fails only if no member answers.
func (s *session) collectFleetReport(ctx context.Context, call *protocol.GetFleetReport) (*fleetReport, error) {
	if err := s.EnsureChain(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	membership := s.Chain().Latest()
	reports, errs := make([]*memberReport, len(membership.Members)), make([]error, len(membership.Members))
	var calls sync.WaitGroup
	var replyCount atomic.Int32
	for index, member := range membership.Members {
		calls.Go(func() {
			report := &memberReport{member: member.Name}
			encoded, err := s.GetFleetReport(ctx, member.Name, call)
			if errs[index] = cmp.Or(err, report.decodeReport(encoded)); errs[index] != nil {
				return
			}
			if reports[index] = report; int(replyCount.Add(1)) == membership.Quorum() {
				time.AfterFunc(lateReportTimeout, cancel)
			}
		})
	}
	calls.Wait()
	merged := &fleetReport{Relays: []fleetview.Relay{}, Refusals: []reportedRefusal{}, SilentMembers: []string{}, maxFaulty: membership.MaxFaulty()}
	for index, member := range membership.Members {
		if reports[index] == nil {
			merged.SilentMembers = append(merged.SilentMembers, member.Name)
		}
	}
	if reports = slices.DeleteFunc(reports, func(report *memberReport) bool { return report == nil }); len(reports) == 0 {
		return nil, &exitError{classifyError(errs[0]), errors.Join(errs...)}
	}
	merged.mergeRefusals(reports)
	merged.mergeSummaries(reports)
	return merged, nil
}

// joinReportedColumns keeps a replica's text from moving the cursor or starting another row.
func joinReportedColumns(values ...any) string {
	for index, value := range values {
		values[index] = strings.Map(func(r rune) rune {
			if unicode.IsPrint(r) {
				return r
			}
			return unicode.ReplacementChar
		}, fmt.Sprint(value))
	}
	return joinColumns(values...) + "\n"
}

func (f *fleetReport) String() string {
	var text strings.Builder
	if summary := f.Summary; summary != nil {
		fmt.Fprintf(&text, "The median of %s is %d instances at log size %d.\n", f.SummarySource, summary.InstanceCount, summary.LogSize)
		if !f.IsSummaryConfirmed {
			fmt.Fprintf(&text, "UNCONFIRMED: fewer than %d members have reported, so faulty ones could have chosen these figures.\n", 2*f.maxFaulty+1)
		}
		text.WriteString("\nDATACENTER\tHOSTS UP\tDOWN\tIDLE\n")
		for _, datacenter := range summary.Datacenters {
			text.WriteString(joinReportedColumns(datacenter.Name, datacenter.UpCount, datacenter.DownCount, datacenter.IdleCount))
		}
		if fmt.Fprintf(&text, "\nOverdue certificates: %d\n", summary.OverdueCount); len(summary.Overdue) > 0 {
			text.WriteString("INSTANCE\tHOST\tEXPIRY\n")
		}
		for _, overdue := range summary.Overdue {
			text.WriteString(joinReportedColumns(overdue.InstanceName, overdue.Host, overdue.CertificateExpiry.Format(time.RFC3339)))
		}
	}
	if fmt.Fprintf(&text, "\nRelays: %d\n", len(f.Relays)); len(f.Relays) > 0 {
		text.WriteString("HOST\tDATACENTER\tADDRESS\tSTATE\tPROCESSES\tREQUESTS A SECOND\n")
	}
	for _, relay := range f.Relays {
		text.WriteString(joinReportedColumns(relay.Host, relay.Datacenter, relay.Address, map[bool]string{false: "up", true: "down"}[relay.IsDown], relay.ProcessCount, fmt.Sprintf("%.1f", relay.RequestRate)))
	}
	return text.String() + "\n" + f.formatRefusals()
}

func (f *fleetReport) formatRefusals() string {
	var text strings.Builder
	if fmt.Fprintf(&text, "Refusals that replicas report for the last %s: %d\n", formatSeconds(fleetview.RefusalRetention), len(f.Refusals)); len(f.Refusals) > 0 {
		text.WriteString("TIME\tSIGNER\tREQUEST\tINSTANCE\tREPORTED BY\tCAUSE\n")
	}
	for _, refusal := range f.Refusals {
		instance := ""
		if refusal.Instance != (schema.InstanceName{}) {
			instance = refusal.Instance.String()
		}
		reporters := strings.Join(refusal.Reporters, ",")
		if !refusal.IsConfirmed {
			reporters += " (unconfirmed)"
		}
		text.WriteString(joinReportedColumns(refusal.Time.Format(time.RFC3339), refusal.Signer, refusal.Operation, instance, reporters, refusal.Code+": "+refusal.Reason))
	}
	if len(f.SilentMembers) > 0 {
		fmt.Fprintf(&text, "No report from %s.\n", strings.Join(f.SilentMembers, ", "))
	}
	return text.String()
}
