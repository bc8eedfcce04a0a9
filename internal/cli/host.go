package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
)

func newHostCommand() *cobra.Command {
	return newCommandGroup("host", "Enrol, revoke and list hosts", newHostJoinCommand(), newHostRevokeCommand(), newHostReportCommand(), hostTable.newCommand())
}

func newHostJoinCommand() *cobra.Command {
	var tokenSource, hostName, datacenter string
	command := &cobra.Command{
		Use:   "join --token FILE --datacenter NAME",
		Short: "Enrol this machine with a join token",
		Long: "Join creates the host configuration and a host key beside it, unless they exist, and enrols the\n" +
			"key in the token's group. Repeating it is harmless and does not use up the token.\n" +
			"A key whose enrolment has ended is replaced with a new one, and kept under another name.",
		Example: "  septet host join --token billing.token --datacenter ams",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if hostName == "" {
				hostName, _ = os.Hostname()
				hostName, _, _ = strings.Cut(hostName, ".")
			}
			hostName, nameErr := parseLabel("host name", hostName)
			datacenter, datacenterErr := parseLabel("datacenter", datacenter)
			token, tokenErr := loadToken(command.InOrStdin(), tokenSource)
			if err := errors.Join(nameErr, datacenterErr, tokenErr); err != nil {
				return err
			}
			configPath := getHostConfigPath(command)
			host, err := prepareHost(configPath, token, datacenter)
			if err != nil {
				return err
			}
			receipt, err := enrollHost(command, configPath, host, token, hostName)
			if err != nil {
				return err
			}
			return printCommit(command, receipt, fmt.Sprintf("enrol host %s in %s; its configuration is %s", hostName, datacenter, configPath))
		},
	}
	command.Flags().StringVar(&tokenSource, "token", "", "token `file`, or - for standard input")
	command.Flags().StringVar(&hostName, "name", "", "host `name`, unique in the cluster (default: the machine's short name)")
	command.Flags().StringVar(&datacenter, "datacenter", "", "`name` of the host's site")
	requireFlags(command, "token", "datacenter")
	addSessionFlags(command)
	return command
}

// prepareHost returns the host configuration, and creates it and its key unless they exist. The key
// is durable before it is enrolled, so a lost reply costs nothing.
func prepareHost(configPath string, token *client.Token, datacenter string) (*config.Host, error) {
	if checkAbsent(configPath) == nil {
		host := config.DefaultHost()
		host.GenesisHash, host.Replicas, host.Datacenter = token.GenesisHash, token.Replicas, datacenter
		host.HostKeyFile = chooseHostKeyName(configPath, token.GenesisHash)
		if err := createPublicDirectory(filepath.Dir(configPath)); err != nil {
			return nil, err
		}
		// A concurrent join may create it first.
		if err := createHostConfig(configPath, &host); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	host, err := config.LoadHost(configPath)
	switch {
	case err != nil:
		return nil, invalidInput(err)
	case host.GenesisHash != token.GenesisHash:
		return nil, invalidInputf("%s: genesis_hash is %s, but the token is for %s", configPath, host.GenesisHash, token.GenesisHash)
	case host.Datacenter != datacenter:
		return nil, invalidInputf("%s: datacenter is %q, but --datacenter is %q", configPath, host.Datacenter, datacenter)
	case host.HostKeyFile == "":
		return nil, invalidInputf("%s: add the key host_key, or name a new file with --config", configPath)
	}
	host.Replicas = token.Replicas
	_, err = loadOrCreatePrivateKey(host.HostKeyFile)
	return host, err
}

// createPublicDirectory creates path unless it exists. It overrides the umask, since workloads must
// reach the credential directories below it.
func createPublicDirectory(path string) error {
	if checkAbsent(path) != nil {
		return nil
	}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	return os.Chmod(path, 0o755)
}

func createHostConfig(path string, host *config.Host) error {
	encoded, err := host.Encode()
	if err != nil {
		return err
	}
	return createFile(path, encoded, publicMode)
}
