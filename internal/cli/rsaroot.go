package cli

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/cli/dealer"
	"github.com/lomafreight/septet/internal/cli/doctor"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const defaultJWTLifetime = 5 * time.Minute

func newRSACommand() *cobra.Command {
	return newCommandGroup("rsa", "Create and retire RSA roots, whose certificates browsers, PostgreSQL and Java 11 accept, and JWT keys",
		newRSAPrepareCommand(), newRSADealCommand(), newRSAAddCommand(), newRSACertifyCommand(), newRSAEnableJWTCommand(), newRSAListCommand(),
		newRSARootChangeCommand(&cobra.Command{
			Use:   "activate ID",
			Short: "Make the pending RSA root issue at once",
			Long:  "A workload that lacks the root rejects its certificates. A quorum of the members must have acknowledged their shares.",
		}, func(id schema.RSARootID) schema.Operation { return &schema.ActivateRSARoot{Root: id} }),
		newRSARootChangeCommand(&cobra.Command{
			Use:   "retire ID",
			Short: "Distrust an RSA root at once, and erase its shares",
			Long:  "Every instance with one of its certificates renews, which needs another RSA root to be active.",
		}, func(id schema.RSARootID) schema.Operation { return &schema.RetireRSARoot{Root: id} }))
}

func newRSARootChangeCommand(command *cobra.Command, build func(schema.RSARootID) schema.Operation) *cobra.Command {
	command.Example, command.Args = "  septet rsa "+command.Name()+" 4711", cobra.ExactArgs(1)
	return newChangeCommand(command, adminRole, func(arguments []string) (schema.Operation, error) {
		id, err := strconv.ParseUint(arguments[0], 10, 63)
		if err != nil {
			return nil, fmt.Errorf("RSA root ID is %q, expected a number from `septet rsa list`", arguments[0])
		}
		return build(schema.RSARootID(id)), nil
	})
}

func (s *session) loadDealing(ctx context.Context, directory string) (*dealer.Output, error) {
	output, path := new(dealer.Output), filepath.Join(directory, dealingFile)
	if err := loadDealerFile(path, output); err != nil {
		return nil, err
	}
	if err := s.EnsureChain(ctx); err != nil {
		return nil, err
	}
	if expected := s.Chain().GenesisHash(); output.GenesisHash != expected {
		return nil, invalidInputf("%s is for the cluster with genesis %s, expected %s", path, output.GenesisHash, expected)
	}
	return output, nil
}

// checkPlanIsCurrent refuses a dealing that may have been added before without the state knowing. Adding it would make its certificates valid again.
func (s *session) checkPlanIsCurrent(ctx context.Context, plan *dealer.Plan, directory string) error {
	head, err := s.GetHead(ctx)
	switch {
	case err != nil || !state.GetRules(head.Seal.StateVersion).KeepsModulusFingerprints:
		return err
	case !state.GetRules(plan.StateVersion).KeepsModulusFingerprints:
		return invalidInputf("%s is from before state version 5, so its key may be a retired one: prepare and deal again with this program", directory)
	case plan.Generation < head.Seal.Generation:
		return invalidInputf("%s is from before the recovery of generation %d, so its key may be a retired one: prepare and deal again", directory, head.Seal.Generation)
	default:
		return nil
	}
}

func newRSAAddCommand() *cobra.Command {
	return newClusterChangeCommand(&cobra.Command{
		Use:     "add DIR",
		Short:   "Deliver the shares that `septet rsa deal` has written to the members",
		Long:    "The log index of this change is the root's ID. Nothing trusts the root until `septet rsa certify`.",
		Example: "  septet rsa add rsa-root",
		Args:    cobra.ExactArgs(1),
	}, adminRole, func(ctx context.Context, s *session, arguments []string) (schema.Operation, error) {
		output, err := s.loadDealing(ctx, arguments[0])
		if err != nil {
			return nil, err
		}
		if err := s.checkPlanIsCurrent(ctx, &output.Plan, arguments[0]); err != nil {
			return nil, err
		}
		operation := &schema.AddRSARoot{RSADealing: output.Dealing}
		return operation, invalidInput(state.ValidateRootOperation(operation))
	})
}

func newRSACertifyCommand() *cobra.Command {
	var chainPaths []string
	var delay time.Duration
	command := newClusterChangeCommand(&cobra.Command{
		Use:   "certify DIR [--chain FILE]...",
		Short: "Give an added RSA root its certificate, so that it can issue",
		Long: "Without --chain the certificate is the self-signed one. The first RSA root issues once every member has acknowledged\n" +
			"its share. A later one also waits until every valid certificate was delivered with it.",
		Example: "  septet rsa certify rsa-root\n  septet rsa certify rsa-root --chain signed.pem --chain company-root.pem",
		Args:    cobra.ExactArgs(1),
	}, adminRole, func(ctx context.Context, s *session, arguments []string) (schema.Operation, error) {
		output, err := s.loadDealing(ctx, arguments[0])
		if err != nil {
			return nil, err
		}
		if len(chainPaths) == 0 {
			chainPaths = []string{filepath.Join(arguments[0], selfSignedFile)}
		}
		operation, err := loadCertification(output, chainPaths)
		if err != nil {
			return nil, invalidInput(err)
		}
		if err := s.confineCertification(ctx, output, arguments[0], operation); err != nil {
			return nil, err
		}
		operation.Delay = delay
		if operation.Root, err = s.findDealtKey(ctx, output, arguments[0]); err != nil {
			return nil, err
		}
		return operation, invalidInput(state.ValidateRootOperation(operation))
	})
	command.Flags().StringArrayVar(&chainPaths, "chain", nil, "`file` with the certificate from your CA or those above it, in PEM or DER (repeatable)")
	addDurationFlag(command, &delay, "delay", 0, "least `duration` before the root issues, for trust stores that no agent updates")
	return command
}

func newRSAEnableJWTCommand() *cobra.Command {
	var operation schema.EnableJWTKey
	command := newClusterChangeCommand(&cobra.Command{
		Use:   "enable-jwt DIR --issuer-url URL",
		Short: "Make an added RSA key sign JWT-SVIDs, in place of certificates",
		Long: "The first JWT key signs once every member has acknowledged its share. A later one is pending for a certificate's\n" +
			"lifetime, in which verifiers learn it. Only hosts with the issuer jwt in their grant get JWT-SVIDs.",
		Example: "  septet rsa enable-jwt jwt-key --issuer-url https://oidc.example.com",
		Args:    cobra.ExactArgs(1),
	}, adminRole, func(ctx context.Context, s *session, arguments []string) (schema.Operation, error) {
		if err := state.ValidateRootOperation(&operation); err != nil {
			return nil, invalidInput(err)
		}
		output, err := s.loadDealing(ctx, arguments[0])
		if err == nil {
			operation.Key, err = s.findDealtKey(ctx, output, arguments[0])
		}
		return &operation, err
	})
	command.Flags().StringVar(&operation.IssuerURL, "issuer-url", "", "`URL` in the claim iss, at which you publish agent.oidc_listen")
	addDurationFlag(command, &operation.Lifetime, "lifetime", defaultJWTLifetime, "`duration` for which a JWT is valid, at most 1h")
	addDurationFlag(command, &operation.Delay, "delay", 0, "least `duration` before the key signs, for verifiers that cache the key set")
	requireFlags(command, "issuer-url")
	return command
}

// findDealtKey returns the ID under which `septet rsa add` has added output, which is from directory.
func (s *session) findDealtKey(ctx context.Context, output *dealer.Output, directory string) (schema.RSARootID, error) {
	roots, err := s.listRSARoots(ctx)
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(roots, func(root schema.RSARootReport) bool { return root.KeyHash == sha256.Sum256(output.Dealing.Modulus) })
	if index < 0 {
		return 0, &exitError{exitNotFound, fmt.Errorf("the cluster has no shares of this key; first run `septet rsa add %s`", directory)}
	}
	return roots[index].ID, nil
}

func loadCertification(output *dealer.Output, paths []string) (*schema.CertifyRSARoot, error) {
	var certificates []*x509.Certificate
	for _, path := range paths {
		loaded, err := config.LoadCertificates(path)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, loaded...)
	}
	operation, err := output.BuildCertification(certificates, time.Now())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", strings.Join(paths, ", "), err)
	}
	return operation, nil
}

// listRSARoots asks until a majority of the members reports the same roots.
func (s *session) listRSARoots(ctx context.Context) ([]schema.RSARootReport, error) {
	for {
		statuses, err := s.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		if roots, isAgreed := doctor.AssessRSARoots(statuses); isAgreed {
			return roots, nil
		}
		select {
		case <-time.After(publicationPollInterval):
		case <-ctx.Done():
			return nil, &exitError{exitUnavailable, fmt.Errorf("no majority of the %d members reports the same RSA roots; see `septet status`", len(statuses))}
		}
	}
}

func newRSAListCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "list",
		Short:   "Print the RSA roots, their margins and what each waits for",
		Example: "  septet rsa list",
		Args:    cobra.NoArgs,
	}, loadNoKey, func(ctx context.Context, s *session, _ []string) error {
		roots, err := s.listRSARoots(ctx)
		if err != nil {
			return err
		}
		text := ""
		for i := range roots {
			text += sanitizeText(doctor.DescribeRSARoot(&roots[i])) + "\n"
		}
		if len(roots) == 0 {
			text = "The cluster has no RSA root.\n"
		}
		return s.printResult(roots, text)
	})
}

func describeModulus(modulus []byte) string {
	return fmt.Sprintf("%d bits, with SHA-256 %x", 8*len(modulus), sha256.Sum256(modulus))
}

// describeRSAOperation is the part of describeOperation for the commands of this file.
func describeRSAOperation(operation schema.Operation) (string, bool) {
	switch o := operation.(type) {
	case *schema.AddRSARoot:
		return fmt.Sprintf("add the shares of an RSA key of %s, for %d members", describeModulus(o.Modulus), len(o.Holders)), true
	case *schema.CertifyRSARoot:
		text := fmt.Sprintf("trust RSA root %d until %s, after at least %s, for the domain and %q, with the chain",
			o.Root, o.NotAfter.Time().UTC().Format(time.RFC3339), config.FormatDuration(o.Delay), o.Permitted)
		for _, der := range o.Chain {
			text += fmt.Sprintf(" %x", sha256.Sum256(der))
		}
		return text, true
	case *schema.EnableJWTKey:
		return fmt.Sprintf("have RSA key %d sign JWTs of the issuer %s with a lifetime of %s, after at least %s",
			o.Key, o.IssuerURL, config.FormatDuration(o.Lifetime), config.FormatDuration(o.Delay)), true
	case *schema.ActivateRSARoot:
		return fmt.Sprintf("activate RSA root %d at once", o.Root), true
	case *schema.RetireRSARoot:
		return fmt.Sprintf("retire RSA root %d at once, and remove each extra root in its chain that no other RSA root needs", o.Root), true
	default:
		return "", false
	}
}
