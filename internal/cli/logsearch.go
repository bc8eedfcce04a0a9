package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/log/audit"
	"github.com/lomafreight/septet/schema"
)

func newLogSearchCommand() *cobra.Command {
	var directory string
	var query audit.Query
	command := &cobra.Command{
		Use:   "search [SERVICE]",
		Short: "List who got certificates for a service, from which host and when",
		Long: "Search reads the index that `septet audit` keeps in --dir, so it covers what that auditor has\n" +
			"verified, pruned or not. SERVICE may end with *, or be an @alias. The newest entries come first. The exit code is 5\n" +
			"if nothing matches.",
		Example: "  septet log search billing --since 7d\n  septet log search --host web-17 --all\n  septet log search --operation CreateToken",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := normalizeSearchQuery(&query, arguments); err != nil {
				return invalidInput(err)
			}
			result, err := audit.Search(command.Context(), directory, query)
			if err != nil {
				return err
			}
			warnOfPartialIndex(command, result.PartialBefore)
			if result.SkippedBefore > 0 {
				command.PrintErrf("incomplete: the auditor has skipped pruned entries before index %d; audit a mirror that has them into a new directory\n", result.SkippedBefore)
			}
			if len(result.Records) == 0 {
				return errors.Join(printResult(command, result, ""), &exitError{exitNotFound, fmt.Errorf("no match in the audited entries before index %d", result.LogSize)})
			}
			if result.IsTruncated {
				defer command.PrintErrln("older entries match too; raise --limit or set --until")
			}
			for index := range result.Records {
				if audiences := result.Records[index].ListAudiences(); audiences != nil {
					result.Records[index].Change = fmt.Sprintf("issue a JWT with the audiences %q", audiences)
				} else if request := result.Records[index].ParseRequest(); request != nil {
					result.Records[index].Change, _ = describeOperation(request.Operation)
				}
			}
			return printResult(command, result, formatRecords(result.Records))
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", defaultAuditDirectory, "`directory` of the auditor")
	flags.StringVar(&query.Instance, "instance", "", "only this instance `ID`, which may end with *")
	flags.StringVar(&query.Host, "host", "", "only the host with this `name`, which may end with *")
	flags.Func("address", "only the certificates and registrations with this `IP` or IP:PORT", func(text string) (err error) {
		query.Address, err = config.NormalizeAddressSelector(text)
		return err
	})
	flags.Func("serial", "only the certificate with this serial `number`, in decimal or as OpenSSL prints it; digits that can be either match both", func(text string) (err error) {
		query.Serials, err = parseSerialReadings(text)
		return err
	})
	flags.Func("since", "only entries from this `time` on: RFC 3339, a date, or an age such as 7d", makeTimeParser(&query.Since))
	flags.Func("until", "only entries before this `time`", makeTimeParser(&query.Until))
	flags.BoolVar(&query.AllOperations, "all", false, "also list registrations, revocations, grants, tokens, membership changes and all other requests")
	flags.StringVar(&query.Operation, "operation", "", "list the requests of this `type` instead, such as SetGroup or 'Revoke*'")
	flags.IntVar(&query.Limit, "limit", 1000, "maximum `number` of entries")
	addJSONFlag(command)
	return command
}

// parseSerialReadings returns each number that text can mean. OpenSSL prints an even count of hexadecimal digits, which may all be decimal ones.
func parseSerialReadings(text string) ([]int64, error) {
	index, err := config.ParseIndex(text)
	if err == nil && index < 1 {
		err = errors.New("expected a number above zero")
	}
	if err != nil {
		return nil, err
	}
	serial, err := config.ParseSerial(text)
	if err != nil || serial == index || len(strings.TrimSpace(text))%2 == 1 {
		return []int64{index}, nil
	}
	return []int64{index, serial}, nil
}

// normalizeSearchQuery adds the service in arguments to query. It refuses a filter that no record can match,
// since "no match" would be taken for a proof of absence.
func normalizeSearchQuery(query *audit.Query, arguments []string) error {
	var serviceErr, instanceErr, hostErr error
	if len(arguments) > 0 {
		query.Service = config.NormalizeName(arguments[0])
		serviceErr = audit.ValidatePatterns([]string{query.Service})
	}
	query.Instance, instanceErr = normalizeFilter("instance", query.Instance)
	query.Host, hostErr = normalizeFilter("host", query.Host)
	query.Operation = config.NormalizeName(query.Operation)
	isSelected := func(name string) bool { return schema.MatchesService([]string{query.Operation}, strings.ToLower(name)) }
	switch operations := audit.ListOperations(); {
	case query.Operation != "" && !slices.ContainsFunc(operations, isSelected):
		return fmt.Errorf("--operation is %q, expected one of %s, or a prefix followed by *", query.Operation, strings.Join(operations, ", "))
	case query.Limit < 1:
		return fmt.Errorf("--limit is %d, expected at least 1", query.Limit)
	case !query.Until.IsZero() && !query.Since.Before(query.Until):
		return fmt.Errorf("--since is %s, which is not before --until", query.Since.Format(time.RFC3339))
	default:
		return errors.Join(serviceErr, instanceErr, hostErr)
	}
}

func makeTimeParser(target *time.Time) func(string) error {
	return func(text string) (err error) {
		if age, err := config.ParseDuration(text); err == nil {
			*target = time.Now().Add(-age)
			return nil
		}
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			*target, err = time.Parse(layout, text)
			if err == nil {
				return nil
			}
		}
		return errors.New("expected a time such as 2026-01-31T12:00:00Z, a date, or an age such as 7d")
	}
}

func formatRecords(records []audit.Record) string {
	var text strings.Builder
	text.WriteString("INDEX\tTIME\tOPERATION\tSERVICE\tINSTANCE\tHOST\tADDRESS\tSIGNER\tCHANGE\n")
	for _, r := range records {
		fmt.Fprintf(&text, "%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", r.Index, r.Time.Format(audit.TimeLayout), r.Operation, r.FormatNames(), r.Instance, r.Host, r.Address, r.Signer, r.Change)
	}
	return text.String()
}

func warnOfPartialIndex(command *cobra.Command, end int64) {
	if end > 0 {
		command.PrintErrf("incomplete: before index %d an earlier release has indexed only certificates, registrations and revocations; audit into a new directory to find the rest\n", end)
	}
}
