package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/schema"
)

func newEvidenceCommand() *cobra.Command {
	return newCommandGroup("evidence", "Check proofs of misbehaviour", newEvidenceVerifyCommand())
}

func newEvidenceVerifyCommand() *cobra.Command {
	var genesis schema.Hash
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a proof of misbehaviour offline, and name the faulty members",
		Long: "Replicas keep such files in the evidence directory of their data directory, and `septet status`\n" +
			"lists them. The exit code is 0 if the file proves misbehaviour, and 1 if it does not.",
		Example: "  septet evidence verify /var/lib/septet/data/evidence/r3.equivocation",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if !command.Flags().Changed("genesis-hash") {
				host, err := loadHostConfig(command)
				if err != nil {
					return fmt.Errorf("without --genesis-hash: %w", err)
				}
				genesis = host.GenesisHash
			}
			data, err := readEvidence(paths[0])
			if err != nil {
				return invalidInput(err)
			}
			finding, err := evidence.Verify(data, genesis)
			if err != nil {
				return fmt.Errorf("%s proves no misbehaviour: %w", paths[0], err)
			}
			text := fmt.Sprintf("%s in epoch %d: %s\n", finding.Kind, finding.Epoch, finding.Summary)
			for _, culprit := range finding.Culprits {
				text += fmt.Sprintf("faulty member\t%s\tsigning key %s\n", culprit.Name, culprit.SigningKey)
			}
			return printResult(command, finding, text)
		},
	}
	command.Flags().Func("genesis-hash", "the cluster's genesis `hash` (default: that of the host configuration)",
		func(text string) error { return genesis.UnmarshalText([]byte(text)) })
	addJSONFlag(command)
	return command
}

func readEvidence(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return evidence.Read(file)
}
