// Package sites runs a storm on one machine against seven replicas, and any relays, in three emulated sites.
//
// Invariants: every byte between two sites, of replicas, relays and clients, is delayed by at least half
// the round trip. Only processes that the run has started are signalled, and only a network namespace
// of its own is shaped.
package sites

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/testing/fleet"
)

// Options describe a run.
type Options struct {
	ClusterOptions
	// SetupTime is what the storm's shards get to enrol their hosts and fill their caches.
	SetupTime time.Duration
	// FaultDelay is the time from the first request to the faults.
	FaultDelay time.Duration
	// StormArguments are further flags of `septet-fleet storm`.
	StormArguments []string
	// RSAFloodRate, unless 0, is the requests a second that further hosts send to the RSA issuer for RSAFloodDuration. The report omits them.
	RSAFloodRate     int
	RSAFloodDuration time.Duration
	// Progress gets a summary of that flood.
	Progress io.Writer
}

type runner struct {
	options Options
	cluster *Cluster
}

// Run starts a new cluster and one shard of a storm in each site, and returns their merged report.
func Run(ctx context.Context, options Options) (*fleet.Report, error) {
	cluster, err := StartCluster(ctx, options.ClusterOptions)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	return (&runner{options, cluster}).runStorm(ctx)
}

// startShards adds one shard of a storm in each site to shards. The result is complete when they have ended.
func (r *runner) startShards(ctx context.Context, shards *errgroup.Group, runID string, start time.Time, arguments []string) []*fleet.Report {
	reports := make([]*fleet.Report, len(Datacenters))
	for i, datacenter := range Datacenters {
		shards.Go(func() error {
			command := r.cluster.Command(ctx)
			command.Path, command.Env = r.options.Executable, append(command.Env, r.cluster.ListSettings(datacenter)...)
			command.Args = slices.Concat([]string{r.options.Executable, "storm"}, arguments, []string{
				"--json", "--timeline", "--run-id", runID, "--datacenter", datacenter, "--start-at", start.Format(time.RFC3339Nano),
				"--shards", strconv.Itoa(len(Datacenters)), "--shard", strconv.Itoa(i),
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
	return reports
}

func (r *runner) runStorm(ctx context.Context) (*fleet.Report, error) {
	start := time.Now().Add(r.options.SetupTime)
	shards, shardCtx := errgroup.WithContext(ctx)
	reports := r.startShards(shardCtx, shards, "sites", start, r.options.StormArguments)
	var floodReports []*fleet.Report
	if rate := r.options.RSAFloodRate; rate > 0 {
		floodReports = r.startShards(shardCtx, shards, "flood", start, []string{
			"--issuer=rsa", "--hosts=300", "--timeout=5s", fmt.Sprint("--rate=", rate), fmt.Sprint("--instances=", rate*int(r.options.RSAFloodDuration/time.Second)),
		})
	}
	runAt := func(at time.Time, action func(context.Context) error) {
		shards.Go(func() error {
			select {
			case <-time.After(time.Until(at)):
				return action(shardCtx)
			case <-shardCtx.Done():
				return nil
			}
		})
	}
	runAt(start.Add(r.options.FaultDelay), r.cluster.InjectFaults)
	if r.options.MegabytesPerSecond > 0 {
		runAt(start, r.limitBandwidth) // Enrolment would take long under the limit.
	}
	if err := shards.Wait(); err != nil {
		return nil, err
	}
	if floodReports != nil {
		flood, err := fleet.MergeReports(floodReports)
		if err != nil {
			return nil, fmt.Errorf("RSA flood: %w", err)
		}
		fmt.Fprintf(r.options.Progress, "RSA flood: %d certificates were issued, and %d requests failed\n", flood.Verified, flood.Failed)
	}
	return fleet.MergeReports(reports)
}

func (r *runner) limitBandwidth(ctx context.Context) error {
	return runBatch(ctx, "tc", listBandwidthCommands(r.cluster.Genesis.Members, int64(r.options.MegabytesPerSecond*1e6)))
}
