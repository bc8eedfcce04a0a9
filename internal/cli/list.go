package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A table defines the list command for rows of one type.
type table[Row any] struct {
	// noun is plural, and names the rows in JSON.
	noun, header, example string
	readRows              func(*state.Reader) ([]Row, error)
	// getName returns the text by which the rows are sorted and paged.
	getName   func(*Row) string
	formatRow func(*Row) string
	// filters maps the name of a flag to the values of a row, of which one must match the flag's pattern.
	filters map[string]func(*Row) []string
	// hasScopes is set if the values of the filter "service" are operators' scopes.
	hasScopes bool
}

func (t table[Row]) newCommand() *cobra.Command {
	var after string
	var limit uint
	patterns := map[string]*string{}
	command := newStateCommand(&cobra.Command{
		Use:   "list",
		Short: "List the " + t.noun,
		Long: "The list is proven complete against the state root, and includes every change that committed before\n" +
			"the command started. It needs a quorum, and the key of an operator or of one admin.",
		Example: "  " + t.example,
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) (err error) {
			for _, flag := range slices.Sorted(maps.Keys(patterns)) {
				if *patterns[flag] != "" && err == nil {
					*patterns[flag], err = normalizeFilter(flag, *patterns[flag])
				}
			}
			return err
		},
	}, func(command *cobra.Command, reader *state.Reader) error {
		rows, err := t.readRows(reader)
		if err != nil {
			return err
		}
		for flag, pattern := range patterns {
			if *pattern != "" {
				rows = slices.DeleteFunc(rows, func(row Row) bool {
					if flag == "service" {
						return !matchesPattern(t.filters[flag](&row), *pattern, t.hasScopes)
					}
					return !matchesPrefixPattern(t.filters[flag](&row), *pattern)
				})
			}
		}
		return t.printPage(command, rows, config.NormalizeName(after), limit)
	})
	for flag := range t.filters {
		patterns[flag] = command.Flags().String(flag, "", "only rows whose "+flag+" matches this `pattern`, which may end with *")
	}
	command.Flags().StringVar(&after, "after", "", "start after the row with this `name`, as the previous page gives it")
	annotateFlags(command, allowEmptyAnnotation, "after") // the first page
	command.Flags().UintVar(&limit, "limit", 0, "maximum `number` of rows (0: unlimited)")
	return command
}

func (t table[Row]) printPage(command *cobra.Command, rows []Row, after string, limit uint) error {
	// Rows of state version 1 may have no name. They all go on the first page.
	rowsByName := map[string][]Row{}
	for _, row := range rows {
		if name := t.getName(&row); name > after || after == "" {
			rowsByName[name] = append(rowsByName[name], row)
		}
	}
	page, next := make([]Row, 0, len(rows)), ""
	for index, name := range slices.Sorted(maps.Keys(rowsByName)) {
		page = append(page, rowsByName[name]...)
		if limit > 0 && uint(len(page)) >= limit && name != "" && index+1 < len(rowsByName) {
			next = name
			break
		}
	}
	var text strings.Builder
	fmt.Fprintln(&text, t.header)
	for index := range page {
		fmt.Fprintln(&text, t.formatRow(&page[index]))
	}
	if next != "" {
		defer command.PrintErrf("more %s match; continue with --after %s\n", t.noun, next)
	}
	return printResult(command, map[string]any{t.noun: page, "next": next}, text.String())
}

// newStateCommand completes command with a body that reads the cluster's state.
func newStateCommand(command *cobra.Command, run func(*cobra.Command, *state.Reader) error) *cobra.Command {
	signing := &signingFlags{role: operatorRole}
	signing.addKeyFlags(command)
	addSessionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return readState(command, signing, func(reader *state.Reader) error { return run(command, reader) })
	}
	return command
}

// readState calls run in a session that authenticates with the first key of signing.
func readState(command *cobra.Command, signing *signingFlags, run func(*state.Reader) error) error {
	return runOperatorSession(command, signing, func(ctx context.Context, s *session) error {
		reader, err := s.openStateReader(ctx)
		if err != nil {
			return err
		}
		return run(reader)
	})
}

// addOperatorBody completes command with a body whose session authenticates as an operator or admin.
func addOperatorBody(command *cobra.Command, run sessionFunc) *cobra.Command {
	signing := &signingFlags{role: operatorRole}
	signing.addKeyFlags(command)
	addSessionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runOperatorSession(command, signing, func(ctx context.Context, s *session) error { return run(ctx, s, arguments) })
	}
	return command
}

func runOperatorSession(command *cobra.Command, signing *signingFlags, run func(context.Context, *session) error) error {
	host, err := loadHostConfig(command)
	if err != nil {
		return err
	}
	paths := signing.listKeyPaths(host)
	if len(paths) == 0 {
		return invalidInputf("reading the state needs --operator-key or --admin-key, or operator_key or admin_keys in the configuration")
	}
	if signing.authorKey == nil {
		if signing.authorKey, err = config.LoadPrivateKey(paths[0]); err != nil {
			return invalidInput(err)
		}
	}
	return runSession(command, host, signing.authorKey, run)
}

// openStateReader returns a Reader of states that are no older than a fresh lookup. --timeout applies to each chunk.
func (s *session) openStateReader(ctx context.Context) (*state.Reader, error) {
	if _, err := s.StartResolver(ctx); err != nil {
		return nil, err
	}
	query := names.Query{Service: s.Chain().Latest().Members[0].Name + schema.ReplicaSuffix}
	answer, err := s.resolveUntilFresh(ctx, query)
	if err != nil {
		return nil, err
	}
	return &state.Reader{FetchChunk: func(cursor state.SnapshotCursor, accept func(*schema.Seal, []byte) error) error {
		ctx, cancel := s.startTimeout()
		defer cancel()
		return s.GetStateChunk(ctx, &protocol.GetStateChunk{Cursor: wire.Marshal(&cursor), MinSize: answer.Head.Size}, accept)
	}}, nil
}
