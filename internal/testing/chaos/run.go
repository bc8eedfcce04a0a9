package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/history"
	"github.com/lomafreight/septet/schema"
)

const (
	recordSuffix = ".jsonl.gz"
	runnerName   = "runner"
	// warmUpTime lets the recorders write before the first fault, and after the last.
	warmUpTime = 2 * time.Second
)

// Options configure a run.
type Options struct {
	// Executable is the path of septet-fleet.
	Executable string
	// Directory exists and is empty. It receives the cluster and the records.
	Directory string
	Seed      uint64
	// Duration is the time after which no further scenario starts.
	Duration time.Duration
	// Scenarios, unless empty, is run once and in order, whatever the Duration.
	Scenarios           []string
	CertificateLifetime time.Duration
	// SiteSizes is that of devcluster.Options.
	SiteSizes []int
	// WriteRate is the total of all recorders, per second.
	WriteRate float64
	// HasAgents adds agents with workloads, an RSA root, a JWT key, and the scenarios for them. It also opens the replicas' ports for UDP.
	HasAgents bool
	Progress  io.Writer
}

type runner struct {
	*cluster
	options Options
	writer  *history.Writer
	// hostileHosts are enrolled by the first scenario that needs them.
	hostileHosts fleet.HostileHosts
	agents       []*agentHost
	// activeRoot is the root that issues between scenarios.
	activeRoot schema.RootID
}

// Run starts a cluster and recorders, injects faults, and returns the paths of the records. A replica
// that exits or does not recover ends the run early, and is recorded as a failure.
func Run(ctx context.Context, options Options) (recordPaths []string, err error) {
	if runtime.GOOS != "linux" {
		return nil, errors.New("chaos needs Linux, to attribute connections to processes")
	}
	for _, name := range options.Scenarios {
		if names := ListScenarios(options.HasAgents); !slices.Contains(names, name) {
			return nil, fmt.Errorf("scenario is %q, expected one of %s", name, strings.Join(names, ", "))
		}
	}
	options.Directory, err = filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	r := &runner{options: options}
	startCtx, cancel := context.WithTimeout(ctx, 2*recoveryTimeout)
	defer cancel()
	r.cluster, err = startCluster(startCtx, options)
	if err != nil {
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	defer r.close()
	names := slices.Concat(recorderNames, relayClientNames, []string{runnerName})
	if options.HasAgents {
		names = append(names, agentNames...)
	}
	for _, name := range names {
		recordPaths = append(recordPaths, r.Path(name+recordSuffix))
	}
	output, err := os.Create(r.Path(runnerName + recordSuffix))
	if err != nil {
		return nil, err
	}
	defer output.Close()
	r.writer = history.NewWriter(output, runnerName, r.Genesis.Hash())
	return recordPaths, errors.Join(r.recordRun(ctx), r.writer.Close())
}

func (r *runner) recordRun(ctx context.Context) error {
	probeFile, err := os.Create(r.Path("fsync-probe"))
	if err != nil {
		return err
	}
	defer probeFile.Close()
	probeCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go recordStalls(probeCtx, r.writer, pollInterval, func() error {
		_, err := probeFile.WriteAt([]byte{0}, 0)
		return errors.Join(err, probeFile.Sync())
	})
	// A production replica would lose its leadership to the restart that lets it lie.
	for _, name := range r.replicaNames[:4] {
		r.getProcess(name).Kill()
		if err := r.startReplica(name, true); err != nil {
			return err
		}
	}
	if _, err := r.waitUntilHealthy(ctx, r.replicaNames); err != nil {
		return err
	}
	for index := range recorderNames {
		if err := r.startRecorder(ctx, index, r.options); err != nil {
			return err
		}
	}
	if err := r.startRelayClients(ctx, r.options.Seed); err != nil {
		return err
	}
	stopWorkloads := func() error { return nil }
	if r.options.HasAgents {
		if stopWorkloads, err = r.startAgents(ctx); err != nil {
			return err
		}
	}
	stopRevocations := r.startRevocations(ctx)
	runErr := r.runScenarios(ctx)
	stopRevocations()
	runErr = errors.Join(runErr, stopWorkloads())
	for _, name := range hostNames {
		if process := r.getProcess(name); process != nil && process.Stop() != nil {
			return fmt.Errorf("%s failed: %s", name, process.ReadLogTail(10))
		}
	}
	if err := errors.Join(runErr, r.recordFinalLog(ctx)); err != nil {
		r.writer.Append(&history.Event{Kind: history.KindFailure, Start: history.Now(), End: history.Now(), Text: err.Error()})
	}
	return context.Cause(ctx)
}

// runScenarios runs the scenarios in shuffled rounds, each from a healthy cluster.
func (r *runner) runScenarios(ctx context.Context) error {
	random, pending := rand.New(rand.NewPCG(r.options.Seed, 0)), r.options.Scenarios
	if err := sleep(ctx, warmUpTime); err != nil {
		return err
	}
	for deadline := time.Now().Add(r.options.Duration); ; pending = pending[1:] {
		leader, err := r.waitUntilHealthy(ctx, r.replicaNames)
		if err != nil {
			return err
		}
		if isShuffled := len(r.options.Scenarios) == 0; isShuffled && time.Now().After(deadline) || !isShuffled && len(pending) == 0 {
			return sleep(ctx, warmUpTime)
		}
		if len(pending) == 0 {
			pending = append(ListScenarios(r.options.HasAgents), "liars", "mixed-faults")
			random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
		}
		r.printProgress("%s, with leader %s", pending[0], leader)
		e := newEpisode(r, rand.New(rand.NewPCG(random.Uint64(), 0)), leader)
		err = slices.Concat(scenarios, agentScenarios)[slices.Index(ListScenarios(true), pending[0])].run(e, ctx)
		err = errors.Join(err, e.repairFaults(0))
		if err != nil {
			return err
		}
	}
}

// recordFinalLog records the log of one replica, with a chain and a head that is newer than any
// that the recorders hold.
func (r *runner) recordFinalLog(ctx context.Context) error {
	if _, err := r.waitUntilHealthy(ctx, nil); err != nil {
		return err
	}
	head, logURL := r.observer.Head(), r.LogURL(devcluster.ReplicaNumber(r.replicaNames[r.options.Seed%uint64(len(r.replicaNames))]))
	(&recorder{client: r.observer, writer: r.writer}).recordHead(head, history.Now())
	return waitUntil(ctx, func(ctx context.Context) error {
		entries, err := history.FetchLog(ctx, logURL)
		if err != nil {
			return err
		}
		if int64(len(entries)) < head.Size {
			return fmt.Errorf("%s has %d entries, expected at least %d", logURL, len(entries), head.Size)
		}
		for _, entry := range entries {
			r.writer.Append(&history.Event{Kind: history.KindEntry, Data: entry})
		}
		if err := checkStateInvariants(r.Genesis, entries); err != nil {
			r.writer.Append(&history.Event{Kind: history.KindFailure, Start: history.Now(), End: history.Now(), Text: err.Error()})
		}
		return nil
	})
}

// appendInterval records event as ending now.
func (r *runner) appendInterval(event *history.Event) {
	event.End = history.Now()
	r.writer.Append(event)
}

func (r *runner) printProgress(format string, arguments ...any) {
	fmt.Fprintf(r.options.Progress, "%v %s\n", history.Now(), fmt.Sprintf(format, arguments...))
}
