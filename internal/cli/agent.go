package cli

import (
	"context"
	"crypto/ed25519"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/agent"
	"github.com/lomafreight/septet/internal/config"
)

// agentGCPercent trades collector time for memory, which every host pays. See journal/agent-memory.md.
const agentGCPercent = 40

func newAgentCommand() *cobra.Command {
	var logging logFlags
	command := &cobra.Command{
		Use:   "agent",
		Short: "Renew this host's certificates, register its endpoints and serve DNS",
		Long: "The agent serves each [[service]] of the host configuration. It starts without the cluster and\n" +
			"recovers by itself after any absence. SIGINT and SIGTERM stop it, and withdraw no endpoint.\n" +
			"SIGHUP reloads the services, unless the new configuration is invalid.",
		Example: "  septet agent --config /etc/septet/septet.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			reloadSignals := make(chan os.Signal, 1)
			signal.Notify(reloadSignals, syscall.SIGHUP)
			source := agent.ConfigSource{ReloadSignals: reloadSignals, LoadHost: func() (*config.Host, error) { return loadAgentConfig(command) }}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(agentGCPercent)
			}
			logger := logging.newLogger(command)
			var accepted *config.Host
			source.OnAccept = func(host *config.Host) { accepted = host }
			loadCheckedHost := func() (*config.Host, error) {
				host, err := source.LoadHost()
				if err == nil && accepted != nil && agent.CheckChangedServices(*host, accepted.Services) != nil {
					host = agent.ReplaceEndpoints(*accepted, host.Services) // The pending reload reports the error.
				}
				return host, err
			}
			return runWithHostKey(command.Context(), loadCheckedHost, logger, func(ctx context.Context, host *config.Host, key ed25519.PrivateKey) (*config.Host, error) {
				accepted = host
				err := agent.Run(ctx, host, key, source, logger)
				// The next run reloads, so that it is unready if it could not start with the files.
				select {
				case reloadSignals <- syscall.SIGHUP:
				default:
				}
				return accepted, err
			})
		},
	}
	logging.register(command)
	return command
}

// loadAgentConfig returns the host configuration with the services of its service files.
func loadAgentConfig(command *cobra.Command) (*config.Host, error) {
	host, err := loadHostConfig(command)
	if err != nil {
		return nil, err
	}
	return host, invalidInput(host.LoadServiceFiles())
}
