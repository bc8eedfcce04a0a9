package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/schema"
)

func newRequestCommand() *cobra.Command {
	return newCommandGroup("request", "Collect admin signatures offline on a file from --out",
		newRequestShowCommand(), newRequestSignCommand(), newRequestSubmitCommand())
}

func newRequestShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show FILE",
		Short:   "Print what a request does and who has signed it",
		Long:    "Show decodes the signed block, verifies the signatures so far and needs no network.",
		Example: "  septet request show replace-r3.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			file, err := loadRequestFiles(paths)
			if err != nil {
				return err
			}
			summary := summarizeRequest(file)
			return printResult(command, summary, summary.String())
		},
	}
	addJSONFlag(command)
	return command
}

func newRequestSignCommand() *cobra.Command {
	var keyPaths []string
	command := &cobra.Command{
		Use:   "sign FILE",
		Short: "Add an admin's signature to a request",
		Long: "Sign updates FILE in place and needs no network. Read the request with `septet request show`\n" +
			"first. Once it has one signature, the other admins can sign copies in parallel.",
		Example: "  septet request sign replace-r3.pem --admin-key bob.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			keys, err := loadPrivateKeys(keyPaths)
			if err != nil {
				return err
			}
			var file *config.RequestFile
			err = updateFile(command.Context(), paths[0], func() (encoded []byte, err error) {
				file, err = loadRequestFiles(paths)
				if err != nil {
					return nil, err
				}
				return signRequestFile(file, keys)
			})
			if err != nil {
				return err
			}
			return printWrittenRequest(command, paths[0], file)
		},
	}
	command.Flags().StringArrayVar(&keyPaths, "admin-key", nil, "an admin's private key `file` (repeatable)")
	requireFlags(command, "admin-key")
	addJSONFlag(command)
	return command
}

func newRequestSubmitCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "submit FILE...",
		Short:   "Submit a signed request",
		Long:    "Submit merges the signatures of copies of one request. Submitting it again is harmless.",
		Example: "  septet request submit replace-r3.bob.pem replace-r3.carol.pem",
		Args:    cobra.MinimumNArgs(1),
	}, loadNoKey, func(ctx context.Context, s *session, paths []string) error {
		file, err := loadRequestFiles(paths)
		switch {
		case err != nil:
			return err
		case file.GenesisHash != s.host.GenesisHash:
			return invalidInputf("%s: request is for genesis %s, expected %s", paths[0], file.GenesisHash, s.host.GenesisHash)
		case len(file.ListSigners()) == 0:
			return invalidInputf("%s: request has no signature; add one with `septet request sign`", paths[0])
		case file.Recovery != nil:
			return s.runPlanner(ctx, func(p *planner.Planner) error { return s.submitRecovery(p, file.Recovery) })
		}
		startedAt := time.Now()
		receipt, err := s.Submit(ctx, file.Request)
		if rejected, isRejected := errors.AsType[*client.RejectedError](err); isRejected && !rejected.Refusal.Code.EndsRequest() {
			return fmt.Errorf("%w; whoever has the request can submit it again until log age %s", err, config.FormatDuration(file.Request.Expiry.Round(time.Second)))
		}
		if err != nil {
			return explainValidityRefusal(err, file.Request, s.Head(), time.Since(startedAt))
		}
		return printCommit(s.command, receipt, summarizeRequest(file).Change)
	})
}

// explainValidityRefusal replaces err if a quorum has refused request for exceeding an operator's validity.
// That refusal has the code Unavailable, which the client counts as a failed replica.
func explainValidityRefusal(err error, request *schema.Request, head *schema.Head, elapsed time.Duration) error {
	unavailable, isUnavailable := errors.AsType[*client.UnavailableError](err)
	if !isUnavailable || head == nil {
		return err
	}
	var members []string
	for _, failure := range unavailable.Replicas {
		refusal, isRefusal := errors.AsType[*schema.Refusal](failure.Err)
		if isRefusal && strings.HasSuffix(refusal.Reason, "after the log's age, expected at most "+schema.MaxValidity.String()) {
			members = append(members, failure.Replica)
		}
	}
	if members = slices.Compact(members); len(members) < max(unavailable.Quorum, 1) {
		return err
	}
	code, firstValidAge := exitRejected, request.Expiry-schema.MaxValidity
	if firstValidAge < head.Seal.Age+elapsed+time.Minute { // The request may have become valid during the call.
		code = exitUnavailable
	}
	return &exitError{code, fmt.Errorf("refused by %s: an operator's request can commit only in its last hour, from log age %s; write it with --valid-for 1h",
		strings.Join(members, ", "), config.FormatDuration(firstValidAge))}
}

// loadRequestFiles reads copies of one administrative request and merges their signatures.
func loadRequestFiles(paths []string) (*config.RequestFile, error) {
	merged, err := config.LoadRequestFile(paths[0])
	if err != nil {
		return nil, invalidInput(err)
	}
	if merged.Request != nil {
		if _, isAdministrative := describeOperation(merged.Request.Operation); !isAdministrative {
			return nil, invalidInputf("%s: operation %T is not one that admins or operators sign", paths[0], merged.Request.Operation)
		}
	}
	for _, path := range paths[1:] {
		file, err := config.LoadRequestFile(path)
		if err != nil {
			return nil, invalidInput(err)
		}
		if err := merged.Merge(file); err != nil {
			return nil, invalidInputf("%s and %s: %w", paths[0], path, err)
		}
	}
	return merged, nil
}

// createRequestFile signs file with keys, writes it to a new file at path and prints its summary.
func createRequestFile(command *cobra.Command, path string, file *config.RequestFile, keys []ed25519.PrivateKey) error {
	if _, err := wire.Encode(file); err != nil {
		return invalidInput(err)
	}
	encoded, err := signRequestFile(file, keys)
	if err != nil {
		return err
	}
	if err := createFile(path, encoded, publicMode); err != nil {
		return err
	}
	return printWrittenRequest(command, path, file)
}

// signRequestFile signs file with keys and returns its encoding.
func signRequestFile(file *config.RequestFile, keys []ed25519.PrivateKey) ([]byte, error) {
	for _, key := range keys {
		file.Sign(key)
	}
	if file.Request != nil {
		if _, err := schema.ParseRequest(file.Request.Marshal()); err != nil {
			return nil, invalidInput(err)
		}
	}
	return file.Encode(summarizeRequest(file).String())
}

func printWrittenRequest(command *cobra.Command, path string, file *config.RequestFile) error {
	summary := summarizeRequest(file)
	return printResult(command, summary, summary.String()+"\nwrote "+path+"; it takes effect after `septet request submit`\n")
}

type requestSummary struct {
	GenesisHash schema.Hash `json:"genesis_hash"`
	Change      string      `json:"change"`
	// LogSize is the size of the log that the request's creator had seen.
	LogSize int64 `json:"log_size"`
	// Expiry is a log age. A recovery has none, since it applies only once.
	Expiry  string             `json:"expiry,omitempty"`
	Signers []schema.PublicKey `json:"signers"`
}

func summarizeRequest(file *config.RequestFile) requestSummary {
	summary := requestSummary{GenesisHash: file.GenesisHash, Signers: file.ListSigners()}
	if recovery := file.Recovery; recovery != nil {
		summary.Change = describeRecovery(&recovery.Plan)
		summary.LogSize = recovery.Plan.Kept.Size
		return summary
	}
	summary.Change, _ = describeOperation(file.Request.Operation)
	summary.LogSize, summary.Expiry = schema.SequenceLogSize(file.Request.Sequence), config.FormatDuration(file.Request.Expiry)
	return summary
}

func (s requestSummary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "change     %s\ngenesis    %s\nlog size   %d\n", strings.ReplaceAll(s.Change, "\n", "\n           "), s.GenesisHash, s.LogSize)
	if s.Expiry != "" {
		fmt.Fprintf(&text, "expires    at log age %s\n", s.Expiry)
	}
	for _, signer := range s.Signers {
		fmt.Fprintf(&text, "signed by  %s\n", signer)
	}
	return text.String()
}
