package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/replica"
	"github.com/lomafreight/septet/schema"
)

func newReplicaCommand() *cobra.Command {
	return newCommandGroup("replica", "Initialize, run and restart a replica", newReplicaInitCommand(), newReplicaRunCommand(), newSafeToStopCommand())
}

func newReplicaInitCommand() *cobra.Command {
	var directory string
	var member schema.Member
	settings := config.DefaultReplica()
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a replica's signing key, data directory, settings and public description",
		Long: "Init writes replica.toml, member.toml, keys/ and data/ in --dir. Send member.toml, which holds\n" +
			"no secret, to whoever creates the genesis or the membership change. Never copy or back up keys/.\n" +
			"Relative paths in other flags are relative to --dir.",
		Example: "  septet replica init --dir /var/lib/septet --name r1 --datacenter ams --address r1.example.net:7700",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			member.Name, member.Datacenter, member.Address = config.NormalizeName(member.Name), config.NormalizeName(member.Datacenter), config.NormalizeAddress(member.Address)
			err := errors.Join(schema.ValidateLabel("member name", member.Name), schema.ValidateLabel("datacenter", member.Datacenter), schema.ValidateMemberAddress(member.Address))
			if err != nil {
				return invalidInput(err)
			}
			host, port, _ := net.SplitHostPort(member.Address)
			if net.ParseIP(host).IsUnspecified() {
				return invalidInputf("--address is %s, expected an address that peers can dial; --listen sets the listener", member.Address)
			}
			settings.Name, settings.Listen = member.Name, cmp.Or(settings.Listen, ":"+port)
			if err := initReplica(directory, &settings, &member); err != nil {
				return err
			}
			return printResult(command, member, fmt.Sprintf("initialized %s in %s\nsigning key %s\npublic description %s\n",
				member.Name, directory, member.SigningKey, filepath.Join(directory, "member.toml")))
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "`directory` of the replica")
	flags.StringVar(&member.Name, "name", "", "member `name`, a DNS label")
	flags.StringVar(&member.Datacenter, "datacenter", "", "`name` of the replica's site")
	flags.StringVar(&member.Address, "address", "", "`host:port` at which peers and clients reach the replica")
	flags.StringVar(&settings.Listen, "listen", "", "TLS listen `address` (default: the port of --address on every interface)")
	flags.StringVar(&settings.LogListen, "log-listen", settings.LogListen, "HTTP listen `address` of the log")
	flags.StringVar(&settings.StatusListen, "status-listen", settings.StatusListen, "HTTP listen `address` of the status page and metrics")
	flags.StringVar(&settings.GenesisFile, "genesis", settings.GenesisFile, "`file` from which the replica will read the genesis")
	flags.StringVar(&settings.KeyDirectory, "key-dir", settings.KeyDirectory, "key `directory`")
	flags.StringVar(&settings.DataDirectory, "data-dir", settings.DataDirectory, "data `directory`")
	flags.StringVar(&settings.PIDFile, "pid-file", "", "`file` to which the replica will write its process ID")
	requireFlags(command, "dir", "name", "datacenter", "address")
	addJSONFlag(command)
	return command
}

// initReplica creates the replica's files and sets member.SigningKey. It writes member.toml last.
func initReplica(directory string, settings *config.Replica, member *schema.Member) error {
	settingsPath, memberPath := filepath.Join(directory, "replica.toml"), filepath.Join(directory, "member.toml")
	encoded, err := settings.Encode()
	if err != nil {
		return err
	}
	if err := checkAbsent(settingsPath, memberPath); err != nil {
		return err
	}
	if err := createFile(settingsPath, encoded, publicMode); err != nil {
		return err
	}
	// Loading validates the flags and resolves the paths exactly as `replica run` will.
	resolved, err := config.LoadReplica(settingsPath)
	err = invalidInput(err)
	if err == nil {
		member.SigningKey, err = replica.Init(resolved.KeyDirectory, resolved.DataDirectory)
		if err != nil {
			err = fmt.Errorf("initialize %s and %s: %w", resolved.KeyDirectory, resolved.DataDirectory, err)
		}
	}
	if err != nil {
		return errors.Join(err, os.Remove(settingsPath))
	}
	encoded, err = config.EncodeMember(*member)
	if err != nil {
		return err
	}
	return createFile(memberPath, encoded, publicMode)
}

func newReplicaRunCommand() *cobra.Command {
	var settingsPath string
	var logging logFlags
	command := &cobra.Command{
		Use:   "run --config FILE",
		Short: "Run a replica in the foreground",
		Long: "Run is the same for the first boot, a restart and a cold restart after every certificate has\n" +
			"expired. A replica that is not a member follows the log once a membership change names it.\n" +
			"SIGINT and SIGTERM stop it cleanly.",
		Example: "  septet replica run --config /var/lib/septet/replica.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, genesis, err := loadReplicaAndGenesis(settingsPath)
			if err != nil {
				return err
			}
			logger := logging.newLogger(command)
			if settings.PIDFile != "" {
				release, err := holdPIDFile(func() (*os.File, error) { return lockPIDFile(settings.PIDFile) }, logger)
				if err != nil {
					return err
				}
				defer release()
			}
			return replica.Run(command.Context(), settings, genesis, logger)
		},
	}
	command.Flags().StringVar(&settingsPath, "config", "", "the replica's replica.toml `file`")
	logging.register(command)
	requireFlags(command, "config")
	return command
}

// loadReplicaAndGenesis reads the replica settings at path, and the approved genesis that they name.
func loadReplicaAndGenesis(path string) (*config.Replica, *schema.SignedGenesis, error) {
	settings, err := config.LoadReplica(path)
	if err != nil {
		return nil, nil, invalidInput(err)
	}
	genesis, err := loadApprovedGenesis(settings.GenesisFile)
	return settings, genesis, err
}
