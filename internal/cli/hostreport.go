package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/log/audit"
)

// unindexedText stands for a value that an auditor of the first release did not index.
const unindexedText = "unknown (audit into a new directory)"

func newHostReportCommand() *cobra.Command {
	var directory string
	var since, until time.Time
	command := &cobra.Command{
		Use:   "report HOST",
		Short: "Show a host's certificates and registrations in a period, and who admitted it",
		Long: "Report reads the index that `septet audit` keeps in --dir, so run that first. It lists each\n" +
			"certificate that was valid at any time in the period. The exit code is 5 for an unknown host.",
		Example: "  septet host report web-17 --since 2d",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			host, err := parseLabel("host name", arguments[0])
			if err != nil {
				return err
			}
			report, err := audit.ReportHost(command.Context(), directory, host, since, until)
			if err != nil {
				return err
			}
			warnOfPartialIndex(command, report.PartialBefore)
			if len(report.Enrolments)+len(report.Revocations)+len(report.Certificates)+len(report.Registrations)+len(report.Gaps) == 0 {
				return &exitError{exitNotFound, fmt.Errorf("host %s is not in the audited entries before index %d", host, report.LogSize)}
			}
			return printResult(command, report, formatHostReport(host, report))
		},
	}
	command.Flags().StringVar(&directory, "dir", defaultAuditDirectory, "`directory` of the auditor")
	command.Flags().Func("since", "start of the period, a `time` in RFC 3339, a date, or an age such as 7d", makeTimeParser(&since))
	command.Flags().Func("until", "`time` at which the period ends", makeTimeParser(&until))
	addJSONFlag(command)
	return command
}

func formatHostReport(host string, report *audit.HostReport) string {
	var text strings.Builder
	formatEntry := func(r *audit.Record) string { return fmt.Sprintf("%s, index %d", r.Time.Format(time.RFC3339), r.Index) }
	fmt.Fprintf(&text, "host %s, in the first %d entries\n", host, report.LogSize)
	for _, gap := range report.Gaps {
		fmt.Fprintf(&text, "incomplete: the auditor has skipped pruned entries up to %s\n", formatEntry(&gap))
	}
	for _, e := range report.Enrolments {
		fmt.Fprintf(&text, "joined at %s, with token %s\n", formatEntry(&e.Record), cmp.Or(formatOptionalKey(e.Token), unindexedText))
		if creation := e.TokenCreation; creation != nil {
			fmt.Fprintf(&text, "  of group %s, created by %s at %s, with the keys %s\n", e.Group, cmp.Or(creation.Signer, "the admins"), formatEntry(creation), e.TokenSigners)
		}
		if len(e.OtherHosts) > 0 {
			fmt.Fprintf(&text, "  which also admitted %s\n", strings.Join(e.OtherHosts, ", "))
		}
	}
	for _, revocation := range report.Revocations {
		fmt.Fprintf(&text, "revoked at %s\n", formatEntry(&revocation))
	}
	text.WriteString("\nCertificates:\nINDEX\tSERVICE\tINSTANCE\tISSUED\tEXPIRY\tREVOKED\n")
	for _, c := range report.Certificates {
		expiry, revocation := unindexedText, "unknown"
		if !c.Expiry.IsZero() {
			expiry, revocation = c.Expiry.Format(time.RFC3339), "no"
		}
		if c.Revocation != nil {
			revocation = formatEntry(c.Revocation)
		}
		fmt.Fprintln(&text, joinColumns(c.Index, c.FormatNames(), c.Instance, c.Time.Format(time.RFC3339), expiry, revocation))
	}
	return text.String() + "\nRegistrations:\n" + formatRecords(report.Registrations)
}
