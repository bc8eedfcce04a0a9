package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/cli/dealer"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

// The files that `septet rsa deal` writes.
const dealingFile, selfSignedFile, signingRequestFile = "dealing.json", "self-signed.pem", "request.csr"

const (
	defaultRSAValidity = 2 * 365 * 24 * time.Hour
	progressInterval   = time.Second
)

func newRSAPrepareCommand() *cobra.Command {
	return addOperatorBody(&cobra.Command{
		Use:   "prepare FILE",
		Short: "Write what the dealer of an RSA root needs to know",
		Long: "The file has the members' present keys, and the DNS suffixes and networks that grants let certificates name. It has\n" +
			"no secret. Deal and add promptly: a member's key rotation, about once a day in a cluster, outdates it.",
		Example: "  septet rsa prepare plan.json",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, s *session, arguments []string) error {
		reader, err := s.openStateReader(ctx)
		if err != nil {
			return err
		}
		groups, err := reader.ListGroups()
		if err != nil {
			return err
		}
		var subtrees []string
		for _, group := range groups {
			subtrees = append(subtrees, group.ListExtraSubtrees()...)
		}
		head, err := s.GetHead(ctx)
		if err != nil {
			return err
		}
		chain := s.Chain()
		plan := dealer.Plan{
			GenesisHash: chain.GenesisHash(), Domain: chain.Genesis().Domain, Members: chain.Latest().Members, Permitted: schema.JoinPermittedNames(subtrees),
			StateVersion: head.Seal.StateVersion, Generation: head.Seal.Generation,
		}
		if err := cmp.Or(plan.Validate(), createJSONFile(arguments[0], plan)); err != nil {
			return err
		}
		return s.printResult(plan, describePlan(&plan))
	})
}

func createJSONFile(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return createFile(path, append(encoded, '\n'), 0o644)
}

func loadDealerFile(path string, value interface{ Validate() error }) error {
	text, err := config.ReadText(path)
	if err != nil {
		return invalidInput(err)
	}
	if err = json.Unmarshal([]byte(text), value); err == nil {
		err = value.Validate()
	}
	if err != nil {
		return invalidInputf("%s: %w", path, err)
	}
	return nil
}

func describePlan(plan *dealer.Plan) string {
	text := fmt.Sprintf("genesis\t%s\npermitted names\t%s\n", plan.GenesisHash, strings.TrimSpace(plan.Domain+" "+string(plan.Permitted)))
	for _, member := range plan.Members {
		text += fmt.Sprintf("member %s\t%s\n", member.Name, member.SigningKey)
	}
	return text
}

func newRSADealCommand() *cobra.Command {
	var outputDirectory string
	var bitCount int
	var validity time.Duration
	command := &cobra.Command{
		Use:   "deal PLAN --out DIR",
		Short: "Create an RSA key offline, and encrypt a share of it to each member",
		Long: "Deal needs no network and no key. It writes the encrypted shares, a self-signed certificate, and a request for your own\n" +
			"CA to sign instead. The key is never written, but this machine has it in memory, and whoever controls the machine or\n" +
			"has altered PLAN can keep it. Compare the printed keys with those of `septet rsa prepare`.",
		Example: "  septet rsa deal plan.json --out rsa-root",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan := new(dealer.Plan)
			if validity <= 0 {
				return invalidInputf("--validity is %v, expected more than 0", validity)
			}
			if err := cmp.Or(loadDealerFile(arguments[0], plan), invalidInput(thresholdrsa.CheckBitCount(bitCount)), checkAbsent(filepath.Join(outputDirectory, dealingFile))); err != nil {
				return err
			}
			var reportedAt time.Time
			output, err := dealer.Create(command.Context(), plan, bitCount, validity, func(candidateCount, primeCount int) {
				if time.Since(reportedAt) >= progressInterval || primeCount == 2 {
					reportedAt = time.Now()
					command.PrintErrf("septet: found %d of 2 safe primes among %d candidates\n", primeCount, candidateCount)
				}
			})
			if err != nil {
				return err
			}
			for name, block := range map[string]*pem.Block{selfSignedFile: {Type: "CERTIFICATE", Bytes: output.Certificate}, signingRequestFile: {Type: "CERTIFICATE REQUEST", Bytes: output.Request}} {
				if err := createFile(filepath.Join(outputDirectory, name), pem.EncodeToMemory(block), 0o644); err != nil {
					return err
				}
			}
			if err := createJSONFile(filepath.Join(outputDirectory, dealingFile), output); err != nil {
				return err
			}
			return printResult(command, output.Plan, describePlan(plan)+fmt.Sprintf("key\t%s\ndirectory\t%s\n", describeModulus(output.Dealing.Modulus), outputDirectory))
		},
	}
	command.Flags().StringVar(&outputDirectory, "out", "", "`directory` to write")
	command.Flags().IntVar(&bitCount, "bits", 2048, "`size` of the key: 2048, 3072 or 4096")
	addDurationFlag(command, &validity, "validity", defaultRSAValidity, "`duration` for which the self-signed certificate is valid")
	addJSONFlag(command)
	requireFlags(command, "out")
	return command
}
