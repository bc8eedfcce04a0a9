package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/schema"
)

const (
	behaviourPollInterval = 100 * time.Millisecond
	lieReportInterval     = time.Second
)

// liarOptions are the flags of the liar command.
type liarOptions struct {
	accomplicePath                                            string
	settingsPath, behaviourPath, clockOffsetPath, hostKeyPath string
	plan                                                      liar.Plan
	logLevel                                                  slog.Level
}

func newLiarCommand() *cobra.Command {
	var options liarOptions
	help := "Liar replaces `septet replica run` for one member of a test cluster. It logs how often each\nbehaviour has lied.\n\nBehaviours:"
	for _, name := range liar.ListBehaviours() {
		help += fmt.Sprintf("\n  %-21s %s", name, liar.DescribeBehaviour(name))
	}
	command := &cobra.Command{
		Use:     "liar --config FILE",
		Short:   "Run a replica that lies",
		Long:    help + "\n" + liar.DescribeRules(),
		Example: "  septet-fleet liar --config r1/replica.toml --behaviour equivocate,bad-shares --accomplice r2",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.plan.Validate(); err != nil {
				return err
			}
			return runReplica(command, options.settingsPath, options.logLevel, options.openNode)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.settingsPath, "config", "", "the replica's replica.toml `file`")
	addBehaviourFlags(command, &options.plan.Behaviours, &options.behaviourPath)
	flags.StringSliceVar(&options.plan.Accomplices, "accomplice", nil, "member `name` of another liar to collude with")
	flags.StringVar(&options.accomplicePath, "accomplice-file", "", "`file` of comma-separated names, read every 100 ms; while it exists it replaces --accomplice")
	flags.DurationVar(&options.plan.ClockOffset, "clock-offset", 0, "`duration` to add to the wall clock, which may be negative")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&options.clockOffsetPath, "clock-offset-file", "", "`file` of one duration, read every 100 ms; while it exists it replaces --clock-offset")
	flags.StringVar(&options.hostKeyPath, "host-key", "", "`file` with the key of a host that is granted the service \"a\", read once it exists")
	flags.BoolVar(&options.plan.StaysWithinLimits, "within-limits", false, "stop short of each limit of a batch")
	_ = command.MarkFlagRequired("config") // fails only for an undefined flag
	return command
}

// openNode implements replica.Opener.
func (o *liarOptions) openNode(nodeConfig node.Config) (*node.Node, replica.Inbox, error) {
	opened, err := liar.Open(nodeConfig)
	if err != nil {
		return nil, replica.Inbox{}, err
	}
	var lastChange string
	var hadBehaviours bool
	applyPlan := func() {
		plan, err := o.readPlan()
		if err == nil {
			err = opened.SetPlan(plan)
		}
		if err == nil {
			if hadBehaviours && len(plan.Behaviours) == 0 {
				opened.DiscardQueuedMessages()
			}
			hadBehaviours = len(plan.Behaviours) > 0
		}
		if change := fmt.Sprint(plan.Behaviours, err); change != lastChange {
			lastChange = change
			nodeConfig.Logger.Warn("behaviours requested", "behaviours", plan.Behaviours, "error", err)
		}
	}
	applyPlan()
	sched.Every(nodeConfig.Scheduler, behaviourPollInterval, applyPlan)
	logLies(nodeConfig.Scheduler, nodeConfig.Logger, opened.GetLieCounts)
	newSession := func(key schema.PublicKey, send func(protocol.Frame)) replica.Session {
		return opened.NewSession(key, send)
	}
	return opened.Node, replica.Inbox{Receive: opened.Receive, NewSession: newSession}, nil
}

func (o *liarOptions) readPlan() (liar.Plan, error) {
	plan := o.plan
	var err error
	if plan.Behaviours, err = readNames(o.behaviourPath, plan.Behaviours); err != nil {
		return plan, err
	}
	if plan.Accomplices, err = readNames(o.accomplicePath, plan.Accomplices); err != nil {
		return plan, err
	}
	if o.hostKeyPath != "" {
		if plan.HostKey, err = config.LoadPrivateKey(o.hostKeyPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return plan, err
		}
	}
	text, err := os.ReadFile(o.clockOffsetPath)
	if err == nil {
		plan.ClockOffset, err = time.ParseDuration(strings.TrimSpace(string(text)))
	} else if errors.Is(err, fs.ErrNotExist) {
		return plan, nil
	}
	return plan, err
}

// readNames returns the names in the file at path, or defaults if there is no such file.
func readNames(path string, defaults []string) ([]string, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return defaults, nil
	}
	return strings.Fields(strings.ReplaceAll(string(text), ",", " ")), err
}

func addBehaviourFlags(command *cobra.Command, behaviours *[]string, path *string) {
	command.Flags().StringSliceVar(behaviours, "behaviour", nil, "behaviours, by `name`")
	command.Flags().StringVar(path, "behaviour-file", "",
		"`file` of comma-separated behaviours, read every 100 ms; while it exists it replaces --behaviour, and an empty one means honest")
}

// logLies logs the result of getCounts whenever it has changed.
func logLies[T any](scheduler sched.Scheduler, logger *slog.Logger, getCounts func() T) {
	var lastCounts string
	sched.Every(scheduler, lieReportInterval, func() {
		if counts := fmt.Sprint(getCounts()); counts != lastCounts {
			lastCounts = counts
			logger.Info("lies told", "counts", counts)
		}
	})
}
