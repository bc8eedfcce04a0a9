package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

func newHostCommand() *cobra.Command {
	return newCommandGroup("host", "Enrol and revoke hosts", newHostJoinCommand(), newHostRevokeCommand())
}

func newHostJoinCommand() *cobra.Command {
	var tokenSource, hostName, datacenter string
	command := &cobra.Command{
		Use:   "join --token FILE --datacenter NAME",
		Short: "Enrol this machine with a join token",
		Long: "Join creates the host configuration and a host key beside it, unless they exist, and enrols the\n" +
			"key in the token's group. Repeating it is harmless and does not use up the token.",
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
			host, key, err := prepareHost(configPath, token, datacenter)
			if err != nil {
				return err
			}
			return runSession(command, host, key, func(ctx context.Context, s *session) error {
				receipt, err := s.Enroll(ctx, token, hostName)
				if err != nil {
					return err
				}
				return s.printCommit(receipt, fmt.Sprintf("enrol host %s in %s; its configuration is %s", hostName, datacenter, configPath))
			})
		},
	}
	command.Flags().StringVar(&tokenSource, "token", "", "token `file`, or - for standard input")
	command.Flags().StringVar(&hostName, "name", "", "host `name`, unique in the cluster (default: the machine's short name)")
	command.Flags().StringVar(&datacenter, "datacenter", "", "`name` of the host's site")
	requireFlags(command, "token", "datacenter")
	addSessionFlags(command)
	return command
}

// prepareHost returns the host configuration and key, and creates those that do not exist. The key
// is durable before it is enrolled, so a lost reply costs nothing.
func prepareHost(configPath string, token *client.Token, datacenter string) (*config.Host, ed25519.PrivateKey, error) {
	if checkAbsent(configPath) == nil {
		host := config.DefaultHost()
		host.GenesisHash, host.Replicas, host.HostKeyFile, host.Datacenter = token.GenesisHash, token.Replicas, "host.key", datacenter
		if err := createPublicDirectory(filepath.Dir(configPath)); err != nil {
			return nil, nil, err
		}
		if err := createHostConfig(configPath, &host); err != nil {
			return nil, nil, err
		}
	}
	host, err := config.LoadHost(configPath)
	switch {
	case err != nil:
		return nil, nil, invalidInput(err)
	case host.GenesisHash != token.GenesisHash:
		return nil, nil, invalidInputf("%s: genesis_hash is %s, but the token is for %s", configPath, host.GenesisHash, token.GenesisHash)
	case host.Datacenter != datacenter:
		return nil, nil, invalidInputf("%s: datacenter is %q, but --datacenter is %q", configPath, host.Datacenter, datacenter)
	case host.HostKeyFile == "":
		return nil, nil, invalidInputf("%s: add the key host_key, or name a new file with --config", configPath)
	}
	host.Replicas = token.Replicas
	key, err := config.LoadPrivateKey(host.HostKeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = createPrivateKey(host.HostKeyFile)
	}
	return host, key, err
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

func newHostRevokeCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:     "revoke HOST",
		Short:   "Retire a host's key, revoke its certificates and remove its endpoints",
		Example: "  septet host revoke web-17",
		Args:    cobra.ExactArgs(1),
	}, operatorRole, func(arguments []string) (schema.Operation, error) {
		host, err := parseLabel("host name", arguments[0])
		return &schema.RevokeHost{Host: host}, err
	})
}

func newInstanceCommand() *cobra.Command {
	var instance string
	revoke := newChangeCommand(&cobra.Command{
		Use:     "revoke SERVICE --instance ID",
		Short:   "Revoke an instance's certificates, remove its endpoint and block its renewal",
		Example: "  septet instance revoke billing --instance b1",
		Args:    cobra.ExactArgs(1),
	}, operatorRole, func(arguments []string) (schema.Operation, error) {
		name, err := parseInstanceName(arguments[0], instance)
		return &schema.RevokeInstance{Name: name}, err
	})
	addInstanceFlag(revoke, &instance)
	return newCommandGroup("instance", "Revoke service instances", revoke)
}
