package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/cli/doctor"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const defaultCertificateLifetime = 6 * time.Hour

func newGenesisCommand() *cobra.Command {
	return newCommandGroup("genesis", "Create, sign and verify the genesis of a cluster",
		newGenesisCreateCommand(), newGenesisSignCommand(), newGenesisVerifyCommand())
}

func newGenesisCreateCommand() *cobra.Command {
	var domain, outputPath string
	var adminSet adminSetFlags
	var parameters parameterFlags
	command := &cobra.Command{
		Use:   "create MEMBER_FILE...",
		Short: "Write an unsigned genesis from member descriptions and admin public keys",
		Long: "Create needs no secret. Each MEMBER_FILE is a member.toml from `septet replica init`.\n" +
			"By default certificates last 6h, entries are kept for 90d, and keys and shares rotate every 7d.",
		Example: "  septet genesis create --domain loma.internal --admin alice.pub --admin bob.pub \\\n" +
			"      --admin carol.pub --threshold 2 --out genesis.pem members/*.toml",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, memberPaths []string) error {
			members, err := loadMembers(memberPaths)
			if err != nil {
				return err
			}
			for i := range members {
				members[i].ID = schema.MemberID(i + 1)
			}
			admins, err := adminSet.loadAdmins()
			if err != nil {
				return err
			}
			for _, member := range members {
				// Genesis.Validate cannot check this, since an existing genesis must stay valid.
				if slices.Contains(admins.Keys, member.SigningKey) {
					return invalidInputf("--admin %s is the signing key of member %s, expected a key from `septet key generate`", member.SigningKey, member.Name)
				}
			}
			signed := &schema.SignedGenesis{Genesis: schema.Genesis{
				Domain:     strings.TrimSuffix(config.NormalizeName(domain), "."),
				Time:       schema.TimestampOf(time.Now()),
				Members:    members,
				Admins:     admins,
				Parameters: parameters.override(schema.DefaultParameters(cmp.Or(parameters.CertificateLifetime, defaultCertificateLifetime))),
			}}
			if err := signed.Genesis.Validate(); err != nil {
				return invalidInput(err)
			}
			encoded, err := config.EncodeGenesis(signed)
			if err != nil {
				return err
			}
			if err := createFile(outputPath, encoded, publicMode); err != nil {
				return err
			}
			return printGenesis(command, signed)
		},
	}
	command.Flags().StringVar(&domain, "domain", "", "DNS `name` and SPIFFE trust domain of the cluster")
	command.Flags().StringVar(&outputPath, "out", "genesis.pem", "`file` to write")
	adminSet.register(command)
	parameters.register(command)
	requireFlags(command, "domain")
	addJSONFlag(command)
	return command
}

func newGenesisSignCommand() *cobra.Command {
	var keyPaths []string
	command := &cobra.Command{
		Use:     "sign FILE",
		Short:   "Add an admin's approval to a genesis file",
		Long:    "Sign updates FILE in place and needs no network. Approvals do not change the genesis hash.",
		Example: "  septet genesis sign genesis.pem --admin-key alice.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			keys, err := loadPrivateKeys(keyPaths)
			if err != nil {
				return err
			}
			var signed *schema.SignedGenesis
			err = updateFile(command.Context(), arguments[0], func() (encoded []byte, err error) {
				signed, err = config.LoadGenesis(arguments[0])
				if err != nil {
					return nil, invalidInput(err)
				}
				for i, key := range keys {
					publicKey := schema.PublicKeyOf(key)
					if !slices.Contains(signed.Genesis.Admins.Keys, publicKey) {
						return nil, invalidInputf("%s: key %s is not an admin key of %s", keyPaths[i], publicKey, arguments[0])
					}
					signed.Approvals = slices.DeleteFunc(signed.Approvals, func(approval schema.Approval) bool { return approval.Key == publicKey })
					signed.Approvals = append(signed.Approvals, schema.Approval{Key: publicKey, Signature: schema.Sign(key, signed.Genesis.ApprovalMessage())})
				}
				return config.EncodeGenesis(signed)
			})
			if err != nil {
				return err
			}
			return printGenesis(command, signed)
		},
	}
	command.Flags().StringArrayVar(&keyPaths, "admin-key", nil, "an admin's private key `file` (repeatable)")
	requireFlags(command, "admin-key")
	addJSONFlag(command)
	return command
}

func newGenesisVerifyCommand() *cobra.Command {
	var expectedHash schema.Hash
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Print a genesis, check its approvals and report which site losses it survives",
		Long: "Verify prints the signed content of FILE, and exits with 1 unless the threshold of admins has\n" +
			"approved it. A genesis names its own admins, so compare its hash over a channel that you trust.",
		Example: "  septet genesis verify genesis.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			signed, err := config.LoadGenesis(arguments[0])
			if err != nil {
				return invalidInput(err)
			}
			if err := printGenesis(command, signed); err != nil {
				return err
			}
			if hash := signed.Genesis.Hash(); command.Flags().Changed("hash") && hash != expectedHash {
				return fmt.Errorf("%s: genesis hash is %s, expected %s", arguments[0], hash, expectedHash)
			}
			return checkGenesis(arguments[0], signed)
		},
	}
	command.Flags().Func("hash", "expected genesis `hash`", func(text string) error { return expectedHash.UnmarshalText([]byte(text)) })
	addJSONFlag(command)
	return command
}

func checkGenesis(path string, signed *schema.SignedGenesis) error {
	if err := verify.CheckGenesis(signed); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// loadApprovedGenesis reads a genesis file that the threshold of its admins has approved.
func loadApprovedGenesis(path string) (*schema.SignedGenesis, error) {
	signed, err := config.LoadGenesis(path)
	if err != nil {
		return nil, invalidInput(err)
	}
	return signed, invalidInput(checkGenesis(path, signed))
}

func printGenesis(command *cobra.Command, signed *schema.SignedGenesis) error {
	result := struct {
		Hash schema.Hash `json:"hash"`
		*schema.Genesis
		Approved   bool              `json:"approved"`
		SiteLosses []doctor.SiteLoss `json:"site_losses"`
	}{signed.Genesis.Hash(), &signed.Genesis, verify.CheckGenesis(signed) == nil, doctor.ListSiteLosses(signed.Genesis.Membership())}
	text := config.SummarizeGenesis(signed) + "\n"
	for _, loss := range result.SiteLosses {
		text += loss.String() + "\n"
	}
	return printResult(command, result, text)
}
