// Package sites runs a storm on one machine against seven replicas in three emulated sites.
//
// Invariants: every byte between two sites, of replicas and of clients, is delayed by at least half
// the round trip. Bandwidth, loss and jitter are not emulated. Only processes that the run has
// started are signalled.
package sites

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/chaos"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/liar"
)

// The faults that are not behaviours of package liar.
const (
	FaultKill  = "kill"
	FaultPause = "pause"
)

// ReplicaCommand is the command of septet-fleet that runs a correct replica with the Dialer of LoadDialer.
const ReplicaCommand = "site-replica"

const (
	behaviourFile = "behaviour"
	// startTimeout bounds the cluster's first boot.
	startTimeout = 2 * time.Minute
)

var replicaDatacenters = []string{"dc1", "dc1", "dc1", "dc2", "dc2", "dc3", "dc3"}

// Options describe a run.
type Options struct {
	// Executable is the path of septet-fleet, and Directory is an empty directory.
	Executable, Directory string
	BasePort              int
	RoundTrip             time.Duration
	// SetupTime is what the storm's shards get to enrol their hosts and fill their caches.
	SetupTime time.Duration
	// Faults is FaultKill, FaultPause or behaviours of package liar. It applies to the members named
	// in FaultyReplicas, from FaultDelay after the first request.
	Faults, FaultyReplicas []string
	FaultDelay             time.Duration
	// StormArguments are further flags of `septet-fleet storm`.
	StormArguments []string
}

func (o *Options) stopsProcesses() bool {
	return len(o.Faults) == 1 && (o.Faults[0] == FaultKill || o.Faults[0] == FaultPause)
}

func (o *Options) validate() error {
	for _, name := range o.FaultyReplicas {
		if number := devcluster.ReplicaNumber(name); number < 1 || number > devcluster.ReplicaCount || name != devcluster.ReplicaName(number) {
			return fmt.Errorf("faulty replica is %q, expected r1 to r%d", name, devcluster.ReplicaCount)
		}
	}
	if o.RoundTrip < 0 {
		return fmt.Errorf("round trip is %v, expected 0 or more", o.RoundTrip)
	}
	if o.stopsProcesses() {
		return nil
	}
	return liar.Plan{Behaviours: o.Faults}.Validate()
}

type runner struct {
	options Options
	cluster *devcluster.Cluster
}

// Run starts a new cluster and one shard of a storm in each site, and returns their merged report.
func Run(ctx context.Context, options Options) (*fleet.Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	septetPath := filepath.Join(options.Directory, "bin", chaos.SeptetProgram)
	if err := errors.Join(os.Mkdir(filepath.Dir(septetPath), 0o755), os.Symlink(options.Executable, septetPath)); err != nil {
		return nil, err
	}
	r := &runner{options: options}
	var err error
	r.cluster, err = devcluster.Open(ctx, devcluster.Options{
		Executable: septetPath, Directory: options.Directory, BasePort: options.BasePort, CertificateLifetime: 6 * time.Hour,
		Datacenters: replicaDatacenters, GetReplicaCommand: r.getReplicaCommand,
	})
	if err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	startCtx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := r.cluster.Start(startCtx); err != nil {
		return nil, err
	}
	return r.runStorm(ctx)
}

// getDelaySetting returns the NAME=value pair for a process in datacenter.
func (r *runner) getDelaySetting(datacenter string) string {
	setting := delayVariable + "=" + (r.options.RoundTrip / 2).String()
	for _, member := range r.cluster.Genesis.Members {
		if member.Datacenter != datacenter {
			setting += " " + member.Address
		}
	}
	return setting
}

// getReplicaCommand returns the command of a correct or lying replica with the delays of its site.
func (r *runner) getReplicaCommand(number int, _ []string) []string {
	name := devcluster.ReplicaName(number)
	command := []string{r.options.Executable, ReplicaCommand, r.cluster.Path(name, "replica.toml")}
	if len(r.options.Faults) > 0 && !r.options.stopsProcesses() && slices.Contains(r.options.FaultyReplicas, name) {
		accomplices := slices.DeleteFunc(slices.Clone(r.options.FaultyReplicas), func(other string) bool { return other == name })
		command = []string{
			r.options.Executable, "liar", "--config", r.cluster.Path(name, "replica.toml"),
			"--behaviour-file", r.cluster.Path(behaviourFile), "--accomplice", strings.Join(accomplices, ","),
		}
	}
	return append([]string{"env", r.getDelaySetting(replicaDatacenters[number-1])}, command...)
}

func (r *runner) runStorm(ctx context.Context) (*fleet.Report, error) {
	datacenters := slices.Compact(slices.Clone(replicaDatacenters))
	start, reports := time.Now().Add(r.options.SetupTime), make([]*fleet.Report, len(datacenters))
	shards, shardCtx := errgroup.WithContext(ctx)
	for i, datacenter := range datacenters {
		shards.Go(func() error {
			command := r.cluster.Command(shardCtx)
			command.Path, command.Env = r.options.Executable, append(command.Env, r.getDelaySetting(datacenter))
			command.Args = slices.Concat([]string{r.options.Executable, "storm"}, r.options.StormArguments, []string{
				"--json", "--timeline", "--run-id", "sites", "--datacenter", datacenter, "--start-at", start.Format(time.RFC3339Nano),
				"--shards", strconv.Itoa(len(datacenters)), "--shard", strconv.Itoa(i),
			})
			var stderr bytes.Buffer
			command.Stderr = &stderr
			// A shard whose requests have failed exits with an error, and still prints its report.
			if output, err := command.Output(); json.Unmarshal(output, &reports[i]) != nil {
				return fmt.Errorf("the storm in %s printed no report (%w): %s", datacenter, err, bytes.TrimSpace(stderr.Bytes()))
			}
			return nil
		})
	}
	var faultErr error
	select {
	case <-time.After(time.Until(start) + r.options.FaultDelay):
		faultErr = r.injectFaults()
	case <-shardCtx.Done():
	}
	if err := errors.Join(shards.Wait(), faultErr); err != nil {
		return nil, err
	}
	return fleet.MergeReports(reports)
}

func (r *runner) injectFaults() error {
	if !r.options.stopsProcesses() {
		return disk.WritePath(r.cluster.Path(behaviourFile), []byte(strings.Join(r.options.Faults, ",")), 0o644)
	}
	for _, name := range r.options.FaultyReplicas {
		if process := r.cluster.Replica(devcluster.ReplicaNumber(name)); r.options.Faults[0] == FaultKill {
			process.Kill()
		} else {
			process.Pause()
		}
	}
	return nil
}
