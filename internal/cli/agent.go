package cli

import (
	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/agent"
)

func newAgentCommand() *cobra.Command {
	var logging logFlags
	command := &cobra.Command{
		Use:   "agent",
		Short: "Renew this host's certificates, register its endpoints and serve DNS",
		Long: "The agent serves each [[service]] of the host configuration. It starts without the cluster and\n" +
			"recovers by itself after any absence. SIGINT and SIGTERM stop it, and withdraw no endpoint.",
		Example: "  septet agent --config /etc/septet/septet.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			host, err := loadHostConfig(command)
			if err != nil {
				return err
			}
			key, err := loadHostKey(host)
			if err != nil {
				return invalidInput(err)
			}
			return agent.Run(command.Context(), host, key, logging.newLogger(command))
		},
	}
	logging.register(command)
	return command
}
