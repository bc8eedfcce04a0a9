package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// A role says who may sign an operation.
type role int

const (
	adminRole    role = iota // the threshold of admins
	operatorRole             // an operator whose scope covers it, or the threshold of admins
)

// signingFlags choose the keys that sign an administrative request, and where the request goes.
type signingFlags struct {
	role            role
	adminKeyPaths   []string
	operatorKeyPath string
	// requestPath, unless empty, receives the request instead of the cluster.
	requestPath string
	validity    time.Duration
	// rebuildsIfSuperseded is for an operation that is checked against the state, and copies none of it.
	rebuildsIfSuperseded bool
	// authorKey is the first key once it has been read, since its file may be a pipe.
	authorKey ed25519.PrivateKey
}

// newSigningCommand completes command as a session command that signs with the keys of signing.
func newSigningCommand(command *cobra.Command, signing *signingFlags, run func(ctx context.Context, s *session, keys []ed25519.PrivateKey, arguments []string) error) *cobra.Command {
	signing.addKeyFlags(command)
	var keys []ed25519.PrivateKey
	loadAuthorKey := func(host *config.Host) (author ed25519.PrivateKey, err error) {
		switch keys, err = loadPrivateKeys(signing.listKeyPaths(host)); {
		case len(keys) > 0:
			signing.authorKey = keys[0]
			return keys[0], nil
		case err == nil && signing.requestPath == "":
			return nil, errors.New("no signing key is configured: give --admin-key, or see --help for the alternatives")
		default:
			return nil, err
		}
	}
	return newSessionCommand(command, loadAuthorKey, func(ctx context.Context, s *session, arguments []string) error {
		return run(ctx, s, keys, arguments)
	})
}

func (f *signingFlags) addKeyFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.adminKeyPaths, "admin-key", nil, "an admin's private key `file` (repeatable; default: admin_keys of the configuration)")
	if f.role == operatorRole {
		command.Flags().StringVar(&f.operatorKeyPath, "operator-key", "", "an operator's private key `file` (default: operator_key of the configuration)")
		command.MarkFlagsMutuallyExclusive("admin-key", "operator-key")
	}
}

// addRequestFileFlag lets the user divert the request of a signing command to a file.
func (f *signingFlags) addRequestFileFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.requestPath, "out", "", "write the request to `file` for `septet request sign`, instead of submitting it")
}

// listKeyPaths prefers flags to the configuration, and in each an operator to admins.
func (f *signingFlags) listKeyPaths(host *config.Host) []string {
	switch {
	case f.operatorKeyPath != "":
		return []string{f.operatorKeyPath}
	case len(f.adminKeyPaths) > 0:
		return f.adminKeyPaths
	case f.role == operatorRole && host.OperatorKeyFile != "":
		return []string{host.OperatorKeyFile}
	default:
		return host.AdminKeyFiles
	}
}

// newChangeCommand completes command with a body that builds one operation from the arguments
// alone, and either commits it or writes it to a request file.
func newChangeCommand(command *cobra.Command, signer role, build func(arguments []string) (schema.Operation, error)) *cobra.Command {
	return newClusterChangeCommand(command, signer, func(_ context.Context, _ *session, arguments []string) (schema.Operation, error) {
		operation, err := build(arguments)
		return operation, invalidInput(err)
	})
}

// newClusterChangeCommand is newChangeCommand for an operation that depends on the cluster's state.
func newClusterChangeCommand(command *cobra.Command, signer role, build func(context.Context, *session, []string) (schema.Operation, error)) *cobra.Command {
	return newSignedChangeCommand(command, &signingFlags{role: signer}, build)
}

func newSignedChangeCommand(command *cobra.Command, signing *signingFlags, build func(context.Context, *session, []string) (schema.Operation, error)) *cobra.Command {
	signing.addRequestFileFlag(command)
	addDurationFlag(command, &signing.validity, "valid-for", 24*time.Hour, "how long the request in --out can be submitted, at most 30d")
	return newSigningCommand(command, signing, func(ctx context.Context, s *session, keys []ed25519.PrivateKey, arguments []string) error {
		if signing.requestPath == "" && command.Flags().Changed("valid-for") {
			return invalidInputf("--valid-for needs --out, since the request is otherwise submitted at once")
		}
		for {
			operation, err := build(ctx, s, arguments)
			if err != nil {
				return err
			}
			if signing.requestPath != "" {
				return s.writeRequest(ctx, signing, operation, keys)
			}
			receipt, err := s.commitOperation(ctx, operation, keys)
			if signing.rebuildsIfSuperseded && client.IsRejected(err, schema.Superseded) {
				continue
			}
			if err != nil {
				return err
			}
			description, _ := describeOperation(operation)
			return printCommit(s.command, receipt, description)
		}
	})
}

// commitOperation lets the client sign operation again if it is superseded, unless operation repeats
// values that the command has read: those may be what has changed.
func (s *session) commitOperation(ctx context.Context, operation schema.Operation, keys []ed25519.PrivateKey) (*schema.Receipt, error) {
	if s.readLogSize == 0 {
		return s.Execute(ctx, operation, keys[0], keys[1:]...)
	}
	file, err := s.prepareRequest(ctx, operation, client.DefaultValidity)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		file.Sign(key)
	}
	return s.SubmitOnce(ctx, file.Request, keys[0])
}

// prepareRequest returns an unsigned request, which any change that the command has not seen supersedes.
func (s *session) prepareRequest(ctx context.Context, operation schema.Operation, validity time.Duration) (*config.RequestFile, error) {
	head, err := s.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	request := &schema.Request{Generation: head.Seal.Generation, Operation: operation}
	request.Sequence, request.Expiry = schema.DrawSequenceAndExpiry(0, cmp.Or(s.readLogSize, head.Size), &head.Seal, validity)
	return &config.RequestFile{GenesisHash: s.host.GenesisHash, Request: request}, nil
}

// writeRequest writes a request file for operation, signed by keys, of which there may be none.
func (s *session) writeRequest(ctx context.Context, signing *signingFlags, operation schema.Operation, keys []ed25519.PrivateKey) error {
	if signing.validity <= 0 || signing.validity > schema.MaxAdminValidity {
		return invalidInputf("--valid-for is %s, expected at most %s", config.FormatDuration(signing.validity), config.FormatDuration(schema.MaxAdminValidity))
	}
	if signing.role == operatorRole && len(signing.adminKeyPaths) == 0 && (signing.operatorKeyPath != "" || s.host.OperatorKeyFile != "") {
		if signing.validity > schema.MaxValidity && s.command.Flags().Changed("valid-for") {
			return invalidInputf("--valid-for is %s, expected at most %s for an operator's request", config.FormatDuration(signing.validity), config.FormatDuration(schema.MaxValidity))
		}
		signing.validity = min(signing.validity, schema.MaxValidity)
	}
	file, err := s.prepareRequest(ctx, operation, signing.validity)
	if err != nil {
		return err
	}
	return createRequestFile(s.command, signing.requestPath, file, keys)
}

// A commitResult says where a change stands in the log.
type commitResult struct {
	Change string `json:"change"`
	Index  int64  `json:"index"`
}

func (r commitResult) String() string {
	return fmt.Sprintf("committed at index %d: %s\n", r.Index, r.Change)
}

func printCommit(command *cobra.Command, receipt *schema.Receipt, description string) error {
	result := commitResult{description, receipt.Index}
	return printResult(command, result, result.String())
}
