package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// maxConcurrentChanges lets one batch hold many of the changes in a file.
const maxConcurrentChanges = 64

// An appliedChange is the outcome of one table of a policy file.
type appliedChange struct {
	Change string `json:"change"`
	Index  int64  `json:"index,omitempty"`
	Error  string `json:"error,omitempty"`
	// Difference and Current are the result of a dry run that has read the cluster's state.
	Difference string `json:"difference,omitempty"`
	Current    string `json:"current,omitempty"`
}

func newApplyCommand() *cobra.Command {
	var dryRun bool
	var operations []schema.Operation
	signing := &signingFlags{role: operatorRole}
	command := newSigningCommand(&cobra.Command{
		Use:   "apply FILE",
		Short: "Set the host groups and operators that a TOML file lists",
		Long: "Apply validates all of FILE, then commits each table as its own request. It leaves groups and\n" +
			"operators that FILE does not list as they are, and repeating it is harmless. Operators need admin\n" +
			"keys. --timeout applies to each request.\n\n" +
			"  [[group]]\n  name = \"billing\"\n  services = [\"billing-*\"]\n  networks = [\"10.1.0.0/16\"]\n\n" +
			"  [[group]]\n  name = \"legacy\"\n  absent = true",
		Example: "  septet apply groups.toml --dry-run",
		Args:    cobra.ExactArgs(1),
	}, signing, func(_ context.Context, s *session, keys []ed25519.PrivateKey, _ []string) error {
		return s.applyOperations(operations, keys)
	})
	command.Flags().BoolVar(&dryRun, "dry-run", false, "validate FILE, and compare it with the cluster if a key and a quorum are available")
	runInSession := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		operations, err = loadValidPolicy(arguments[0])
		if err != nil {
			return invalidInput(err)
		}
		if dryRun {
			return printDryRun(command, signing, operations)
		}
		if needsAdminRole(signing, operations) {
			signing.role = adminRole
		}
		return runInSession(command, arguments)
	}
	return command
}

// needsAdminRole reports whether the admins sign all of operations, in which operators come first.
func needsAdminRole(signing *signingFlags, operations []schema.Operation) bool {
	_, hasOperators := operations[0].(*schema.SetOperator)
	return hasOperators && signing.operatorKeyPath == ""
}

func describeChanges(operations []schema.Operation) []appliedChange {
	changes := make([]appliedChange, len(operations))
	for i, operation := range operations {
		changes[i].Change, _ = describeOperation(operation)
	}
	return changes
}

// applyOperations continues after a rejection, and stops at the first request that gets no quorum.
func (s *session) applyOperations(operations []schema.Operation, keys []ed25519.PrivateKey) error {
	changes := describeChanges(operations)
	failures := make([]error, len(operations))
	group, stopped := errgroup.WithContext(s.command.Context())
	group.SetLimit(maxConcurrentChanges)
	var pendingOperators sync.WaitGroup
	for i, operation := range operations {
		_, isOperator := operation.(*schema.SetOperator)
		if isOperator {
			pendingOperators.Add(1)
		} else {
			pendingOperators.Wait() // Operators precede groups, which are checked against their scopes.
		}
		group.Go(func() error {
			if isOperator {
				defer pendingOperators.Done()
			}
			if stopped.Err() != nil {
				failures[i] = errors.New("not sent, after an earlier failure")
				return nil
			}
			changes[i].Index, failures[i] = s.applyOperation(operation, keys)
			if failures[i] != nil && classifyError(failures[i]) == exitUnavailable && client.FindRejection(failures[i]) == nil {
				return failures[i]
			}
			return nil
		})
	}
	firstFailure, failureCount := group.Wait(), 0
	for i, failure := range failures {
		if failure != nil {
			changes[i].Error, firstFailure = failure.Error(), cmp.Or(firstFailure, failure)
			failureCount++
		}
	}
	if err := printAppliedChanges(s.command, changes, "already absent"); err != nil || failureCount == 0 {
		return err
	}
	return fmt.Errorf("%d of %d changes failed, the first with: %w", failureCount, len(changes), firstFailure)
}

// applyOperation returns the index of the operation's entry, or 0 if what it removes is already absent.
func (s *session) applyOperation(operation schema.Operation, keys []ed25519.PrivateKey) (int64, error) {
	ctx, cancel := s.startTimeout()
	defer cancel()
	receipt, err := s.Execute(ctx, operation, keys[0], keys[1:]...)
	switch rejection := client.FindRejection(err); {
	case rejection != nil && rejection.Refusal.Code == schema.NotFound:
		// A replica may still hold the request, but a later creation of the object supersedes it.
		return 0, nil
	case err != nil:
		return 0, err
	default:
		return receipt.Index, nil
	}
}

// printAppliedChanges prints uncommittedLabel before a change that has neither an index nor an error.
func printAppliedChanges(command *cobra.Command, changes []appliedChange, uncommittedLabel string) error {
	var text strings.Builder
	for _, change := range changes {
		switch {
		case change.Error != "":
			fmt.Fprintf(&text, "FAILED: %s: %s\n", change.Change, change.Error)
		case change.Index > 0:
			text.WriteString(commitResult{change.Change, change.Index}.String())
		case change.Difference != "":
			fmt.Fprintf(&text, "%s: %s: %s\n", uncommittedLabel, change.Difference, change.Change)
		default:
			fmt.Fprintf(&text, "%s: %s\n", uncommittedLabel, change.Change)
		}
		if change.Current != "" {
			fmt.Fprintf(&text, "   now: %s\n", change.Current)
		}
	}
	return printResult(command, changes, text.String())
}

// loadValidPolicy checks every grant first, so that a dry run finds an invalid one and no file is applied in part for it.
func loadValidPolicy(path string) ([]schema.Operation, error) {
	operations, err := config.LoadPolicy(path)
	for _, operation := range operations {
		group, isGroup := operation.(*schema.SetGroup)
		if !isGroup {
			continue
		}
		grantErr := normalizeGrant(&group.Grant)
		if grantErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: group %q: %w", path, group.Group, grantErr))
		}
	}
	return operations, err
}
