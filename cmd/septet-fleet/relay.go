package main

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/relay"
	"github.com/lomafreight/septet/internal/testing/liar/relayliar"
	"github.com/lomafreight/septet/internal/testing/sites"
)

// lyingRelayOptions are the flags of the lying-relay command.
type lyingRelayOptions struct {
	relay.Config
	configPath, behaviourPath string
	behaviours                []string
}

func newLyingRelayCommand() *cobra.Command {
	var options lyingRelayOptions
	help := "Lying-relay replaces `septet relay` for one relay of a test cluster. It logs how often each behaviour\nhas lied. Without behaviours it is an honest relay.\n\nBehaviours:"
	for _, name := range relayliar.ListBehaviours() {
		help += fmt.Sprintf("\n  %-16s %s", name, relayliar.DescribeBehaviour(name))
	}
	command := &cobra.Command{
		Use:     relayliar.Command + " --config FILE --listen ADDRESS",
		Short:   "Run a relay that lies",
		Long:    help,
		Example: "  septet-fleet lying-relay --config relay1/septet.toml --listen 127.0.0.1:7750 --behaviour forge-refusals,drop-heartbeats",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := relayliar.ValidateBehaviours(options.behaviours); err != nil {
				return err
			}
			loaded, err := hostconfig.Load(options.configPath)
			if err != nil {
				return err
			}
			options.Client, options.Logger = blocking.Config(loaded), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if options.Client.DialContext, err = sites.LoadDialer(); err != nil {
				return err
			}
			if len(options.behaviours) > 0 || options.behaviourPath != "" {
				options.NewFaults = options.newFaults
			}
			return relay.Run(command.Context(), options.Config)
		},
	}
	command.Flags().StringVar(&options.configPath, "config", "", "the host's septet.toml `file`")
	command.Flags().StringVar(&options.Listen, "listen", "127.0.0.1:7750", "`address` on which to serve hosts")
	command.Flags().StringVar(&options.StatusListen, "status-listen", "", "`address` of the health endpoints and metrics")
	addBehaviourFlags(command, &options.behaviours, &options.behaviourPath)
	_ = command.MarkFlagRequired("config") // fails only for an undefined flag
	return command
}

func (o *lyingRelayOptions) newFaults(h *host.Host) relay.Faults {
	liar := relayliar.New(h, o.Client.DialContext)
	var lastBehaviours []string
	applyBehaviours := func() {
		if behaviours, err := readNames(o.behaviourPath, o.behaviours); err == nil && !slices.Equal(behaviours, lastBehaviours) {
			lastBehaviours = behaviours
			o.Logger.Warn("behaviours requested", "behaviours", behaviours, "error", liar.SetBehaviours(behaviours))
		}
	}
	applyBehaviours()
	sched.Every(h.Scheduler, behaviourPollInterval, applyBehaviours)
	logLies(h.Scheduler, o.Logger, liar.GetLieCounts)
	return liar.GetFaults()
}
