package cli

import (
	"context"
	"crypto/ed25519"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/internal/relay"
	"github.com/lomafreight/septet/schema"
)

func newRelayCommand() *cobra.Command {
	var logging logFlags
	var settings relay.Config
	command := &cobra.Command{
		Use:   "relay --listen ADDRESS",
		Short: "Serve other hosts in place of the replicas",
		Long: "A relay runs on an enrolled host and mirrors every name. If the host's group is granted the service\n" +
			"_relay, it registers itself, and hosts send it their requests, syncs and reads. They verify every\n" +
			"reply, so it need not be trusted. SIGINT and SIGTERM withdraw and stop it.",
		Example: "  septet relay --listen :7750",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings.Logger = logging.newLogger(command)
			loadHost := func() (*config.Host, error) { return loadHostConfig(command) }
			return runWithHostKey(command.Context(), loadHost, settings.Logger, func(ctx context.Context, host *config.Host, key ed25519.PrivateKey) (*config.Host, error) {
				settings.Client = clientconfig.Build(host, key)
				return host, relay.Run(ctx, settings)
			})
		},
	}
	command.Flags().StringVar(&settings.Listen, "listen", "", "`address` on which to serve hosts")
	command.Flags().StringVar(&settings.StatusListen, "status-listen", "127.0.0.1:7751", "`address` of the health endpoints and metrics, or empty for none")
	annotateFlags(command, allowEmptyAnnotation, "status-listen")
	command.Flags().Func("advertise", "`IP:port` at which hosts reach the relay (default: that of --listen, or the IP that reaches the replicas)", func(text string) (err error) {
		settings.Advertise, err = schema.ParseServiceAddress(text)
		return err
	})
	requireFlags(command, "listen")
	logging.register(command)
	return command
}
