package main

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/relay"
	"github.com/lomafreight/septet/schema"
)

func newCorruptRelayCommand() *cobra.Command {
	var configPath string
	settings := relay.Config{Logger: slog.Default()}
	command := &cobra.Command{
		Use:   "corrupt-relay --config FILE --listen ADDRESS",
		Short: "Run a relay that flips a bit in each reply after SIGUSR1",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			loaded, err := hostconfig.Load(configPath)
			settings.Client = blocking.Config(loaded)
			if err != nil {
				return err
			}
			signals := make(chan os.Signal, 1)
			signal.Notify(signals, syscall.SIGUSR1)
			settings.Tamper = func(_ schema.PublicKey, _, reply protocol.Message, send func(protocol.Message)) {
				if sync, isSync := reply.(*protocol.SyncReply); isSync && len(signals) > 0 {
					sync.Payload[rand.IntN(len(sync.Payload))] ^= 1 << rand.IntN(8)
				}
				send(reply)
			}
			return relay.Run(command.Context(), settings)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the host's septet.toml `file`")
	command.Flags().StringVar(&settings.Listen, "listen", "127.0.0.1:7750", "`address` on which to serve resolvers")
	_ = command.MarkFlagRequired("config") // fails only for an undefined flag
	return command
}
