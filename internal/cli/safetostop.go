package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/cli/doctor"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/internal/host/blocking"
)

const observationInterval = 250 * time.Millisecond

func newSafeToStopCommand() *cobra.Command {
	var spareCount uint8
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "safe-to-stop [MEMBER...]",
		Short: "Wait until the other members can carry the cluster",
		Long: "Safe-to-stop exits with 0 once a quorum and --spare more members would remain, each of which\n" +
			"has no impairment, and is heard to vote by a quorum. The same goes for the holders of each RSA\n" +
			"root and JWT key. It exits with 1 at --timeout.\n" +
			"If --config is a replica.toml, MEMBER defaults to that replica. It takes no lock, so\n" +
			"restart members from one script.",
		Example: "  septet replica safe-to-stop r3 --timeout 5m\n" +
			"  septet replica safe-to-stop --config /var/lib/septet/replica.toml && systemctl restart septet-replica",
		RunE: func(command *cobra.Command, stopping []string) error {
			cluster, ownName, err := openAnonymousClient(command)
			if err != nil {
				return err
			}
			defer cluster.CloseAndWait(command.Context())
			if len(stopping) == 0 && ownName == "" {
				return invalidInputf("name the member to stop, or give its replica.toml as --config")
			} else if len(stopping) == 0 {
				stopping = []string{ownName}
			}
			for i := range stopping {
				stopping[i] = config.NormalizeName(stopping[i])
			}
			verdict, err := waitUntilSafeToStop(command.Context(), cluster, stopping, int(spareCount), timeout)
			if err != nil {
				return err
			}
			if err := printResult(command, verdict, formatStopVerdict(stopping, verdict)); err != nil || verdict.Safe {
				return err
			}
			switch {
			case len(verdict.Healthy) >= verdict.RequiredCount:
				return errors.New("a quorum would remain, but an RSA key or a pending membership needs more members")
			case len(verdict.Healthy) >= verdict.Quorum:
				return fmt.Errorf("a quorum would remain, with too few spares; --spare %d accepts that", len(verdict.Healthy)-verdict.Quorum)
			default:
				return errors.New("no quorum would remain")
			}
		},
	}
	command.Flags().Uint8Var(&spareCount, "spare", 1, "`count` of healthy members that must remain beyond the quorum, as far as the cluster has them")
	addDurationFlag(command, &timeout, "timeout", defaultTimeout, "how long to wait for a positive answer")
	addJSONFlag(command)
	return command
}

// openAnonymousClient accepts either kind of --config. MemberName is empty for a host's.
func openAnonymousClient(command *cobra.Command) (cluster *blocking.Client, memberName string, err error) {
	if path := getHostConfigPath(command); config.IsReplicaFile(path) {
		settings, signed, err := loadReplicaAndGenesis(path)
		if err != nil {
			return nil, "", err
		}
		cluster, err = doctor.NewReplicaClient(settings, &signed.Genesis)
		return cluster, settings.Name, invalidInput(err)
	}
	host, err := loadHostConfig(command)
	if err != nil {
		return nil, "", err
	}
	cluster, err = blocking.New(clientconfig.Build(host, nil))
	return cluster, "", invalidInput(err)
}

// waitUntilSafeToStop returns the first positive verdict, or the last one before timeout. The
// timeout never interrupts an observation, which would make healthy members look unreachable.
func waitUntilSafeToStop(ctx context.Context, cluster *blocking.Client, stopping []string, spareCount int, timeout time.Duration) (*doctor.StopVerdict, error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(observationInterval) {
		observationContext, cancel := context.WithTimeout(ctx, max(defaultTimeout, time.Until(deadline)))
		observation, err := doctor.ObserveCluster(observationContext, cluster)
		cancel()
		err = errors.Join(err, ctx.Err())
		if err != nil {
			return nil, err
		}
		for _, name := range stopping {
			if observation.Membership.ByName(name) == nil {
				return nil, &exitError{exitNotFound, fmt.Errorf("epoch %d has no member named %q", observation.Membership.Epoch, name)}
			}
		}
		if verdict := observation.CheckStop(stopping, spareCount); verdict.Safe || time.Now().After(deadline) {
			return &verdict, nil
		}
	}
}

func formatStopVerdict(stopping []string, verdict *doctor.StopVerdict) string {
	answer := "safe"
	if !verdict.Safe {
		answer = "NOT SAFE"
	}
	text := fmt.Sprintf("%s to stop %s: %d healthy members would remain, and %d are required for a quorum of %d\n",
		answer, strings.Join(stopping, ", "), len(verdict.Healthy), verdict.RequiredCount, verdict.Quorum)
	for _, problem := range verdict.Problems {
		text += sanitizeText(problem) + "\n"
	}
	return text
}
