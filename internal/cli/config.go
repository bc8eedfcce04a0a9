package cli

import (
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/agent"
	"github.com/lomafreight/septet/internal/base/redact"
	"github.com/lomafreight/septet/internal/config"
)

func newConfigCommand() *cobra.Command {
	return newCommandGroup("config", "Create and check a host configuration", newConfigCreateCommand(), newConfigCheckCommand())
}

func newConfigCreateCommand() *cobra.Command {
	var genesisPath string
	host := config.DefaultHost()
	command := &cobra.Command{
		Use:     "create --genesis FILE",
		Short:   "Write the configuration of a machine that administers the cluster",
		Long:    "Create writes the file that --config or $SEPTET_CONFIG names. Hosts use `septet host join` instead.",
		Example: "  septet config create --config alice.toml --genesis genesis.pem --admin-key alice.key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signed, err := loadApprovedGenesis(genesisPath)
			if err != nil {
				return err
			}
			host.GenesisHash = signed.Genesis.Hash()
			for _, member := range signed.Genesis.Members {
				host.Replicas = append(host.Replicas, member.Address)
			}
			for _, keyPath := range host.ListSigningKeyPaths() {
				if _, err := config.LoadPrivateKey(*keyPath); err != nil {
					return invalidInput(err)
				}
				*keyPath, err = filepath.Abs(*keyPath)
				if err != nil {
					return err
				}
			}
			path := getHostConfigPath(command)
			if err := createHostConfig(path, &host); err != nil {
				return err
			}
			command.Printf("wrote %s\n", path)
			return nil
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "genesis `file`")
	command.Flags().StringArrayVar(&host.AdminKeyFiles, "admin-key", nil, "an admin's private key `file` (repeatable)")
	command.Flags().StringVar(&host.OperatorKeyFile, "operator-key", "", "an operator's private key `file`")
	requireFlags(command, "genesis")
	return command
}

func newConfigCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check",
		Short: "Validate the host configuration and print it with every default applied",
		Long: "Check also tests each service's users, groups, directory, reload command and ACME key on this\n" +
			"machine, so run it as the agent's user. It changes nothing, masks the passwords and queries of URLs,\n" +
			"and shows no argument of a reload command.",
		Example: "  septet config check --config /etc/septet/septet.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			host, err := loadAgentConfig(command)
			if err != nil {
				return err
			}
			if err := agent.CheckServices(host); err != nil {
				return invalidInput(err)
			}
			maskServiceSecrets(host.Services)
			encoded, err := host.Encode()
			if err != nil {
				return err
			}
			var values map[string]any
			if err := toml.Unmarshal(encoded, &values); err != nil {
				return err
			}
			return printResult(command, values, string(encoded))
		},
	}
	addJSONFlag(command)
	return command
}

// maskServiceSecrets edits services for output. `systemctl reload` puts that of `config check` in the journal.
func maskServiceSecrets(services []config.Service) {
	for _, service := range services {
		if service.Health != nil {
			service.Health.HTTP = redact.MaskURL(service.Health.HTTP)
		}
		if service.Files != nil {
			service.Files.ReloadCommand = redact.MaskCommand(service.Files.ReloadCommand)
		}
	}
}
