package fleet

import (
	"context"
	"crypto"
	"crypto/rand"
	"fmt"
	"io"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lomafreight/septet/client"
)

// launchBatchSize requests are started before the launching goroutine yields. Starting all at once
// would queue the connections' readers and the resolvers behind seconds of signing. Requests are
// timed from their scheduled start in any case.
const launchBatchSize = 64

// A storm is one shard of a run.
type storm struct {
	Options
	plan *plan
	// positions holds the indexes in plan.order of this shard's instances.
	positions []int
	hosts     []*host
	leafKeys  []crypto.PublicKey
	registry  *registry
	start     time.Time
}

// RunStorm issues a certificate for each instance and registers it, while hosts look up names. It
// returns an error only if the storm could not start.
func RunStorm(ctx context.Context, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.RunID == "" {
		options.RunID = strings.ToLower(rand.Text()[:8])
	}
	if options.Progress == nil {
		options.Progress = io.Discard
	}
	s := &storm{Options: options, plan: newPlan(options.RunID, options.InstanceCount, options.HostCount)}
	for position, instance := range s.plan.order {
		if s.findHostIndex(instance) >= 0 {
			s.positions = append(s.positions, position)
		}
	}
	s.registry = newRegistry(s.plan, s.getDatacenter)
	defer s.closeHosts()
	if err := s.setUp(ctx); err != nil {
		return nil, err
	}
	warmCtx, stopWarming := context.WithCancel(ctx)
	defer stopWarming()
	workers, err := s.prepareLookups(warmCtx)
	if err != nil {
		return nil, err
	}
	if err := s.waitForStart(ctx); err != nil {
		return nil, err
	}
	stopWarming()
	if s.CPUProfile != nil {
		if err := pprof.StartCPUProfile(s.CPUProfile); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	return s.run(ctx, workers), nil
}

// run is the timed part of the storm.
func (s *storm) run(ctx context.Context, workers []*lookupWorker) *Report {
	cpuTimeAtStart, statsAtStart := readCPUTime(), s.sumStats()
	lookupCtx, stopLookups := context.WithCancel(ctx)
	var lookups sync.WaitGroup
	for _, worker := range workers {
		lookups.Go(func() { worker.run(ctx, lookupCtx.Done()) })
	}
	outcomes := s.issueAll(ctx)
	stopLookups()
	cpuTime := readCPUTime() - cpuTimeAtStart
	lookups.Wait()

	report := summarizeOutcomes(s.RunID, outcomes)
	report.CPUSeconds = cpuTime.Round(time.Millisecond).Seconds()
	report.Stats = s.sumStats()
	addStats(&report.Stats, statsAtStart, -1)
	for _, worker := range workers {
		report.add(worker.report)
	}
	return report
}

func (s *storm) sumStats() (sum client.Stats) {
	for _, h := range s.hosts {
		addStats(&sum, h.Stats(), 1)
	}
	return sum
}

// findHostIndex returns the index in s.hosts of an instance's host, or -1 if another shard has it.
func (s *storm) findHostIndex(instance int) int {
	if number := s.plan.instances[instance].host; number%s.ShardCount == s.ShardIndex {
		return number / s.ShardCount
	}
	return -1
}

// getDatacenter returns the datacenter of an instance, or "" if another shard chooses it.
func (s *storm) getDatacenter(instance int) string {
	if index := s.findHostIndex(instance); index >= 0 {
		return s.hosts[index].datacenter
	}
	return ""
}

func (s *storm) waitForStart(ctx context.Context) error {
	runtime.GC() // so that the garbage of the setup is not collected while timing
	s.start = time.Now()
	if !s.StartTime.IsZero() {
		delay := s.StartTime.Sub(s.start)
		if delay < 0 {
			return fmt.Errorf("setup ended %v after --start-at: choose a later time", -delay.Round(time.Millisecond))
		}
		s.start = s.start.Add(delay)
		sleepUntil(ctx, s.start)
	}
	fmt.Fprintf(s.Progress, "starting %d requests\n", len(s.positions))
	return ctx.Err()
}

// issueAll starts each request at its scheduled time, whatever has become of the earlier ones.
func (s *storm) issueAll(ctx context.Context) []outcome {
	outcomes := make([]outcome, len(s.positions))
	// Each host has its own parent context, because a parent has one mutex for all its children.
	hostContexts := make([]context.Context, len(s.hosts))
	for i := range hostContexts {
		hostCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		hostContexts[i] = hostCtx
	}
	var requests sync.WaitGroup
	for i, position := range s.positions {
		result := &outcomes[i]
		if s.Rate > 0 {
			result.scheduled = time.Duration(float64(position) / s.Rate * float64(time.Second))
			sleepUntil(ctx, s.start.Add(result.scheduled))
		} else if i%launchBatchSize == 0 {
			runtime.Gosched()
		}
		requests.Go(func() {
			instance := s.plan.order[position]
			ctx, cancel := context.WithDeadline(hostContexts[s.findHostIndex(instance)], s.start.Add(result.scheduled+s.Timeout))
			defer cancel()
			result.err = s.issue(ctx, instance, s.leafKeys[i%len(s.leafKeys)])
			result.ended = time.Since(s.start)
		})
	}
	requests.Wait()
	return outcomes
}

func (s *storm) issue(ctx context.Context, instance int, key crypto.PublicKey) error {
	certificate, err := s.plan.issueCertificate(ctx, s.hosts[s.findHostIndex(instance)].Client, instance, key)
	if err == nil {
		s.registry.confirm(instance, certificate, time.Since(s.start))
	}
	return err
}

// issueCertificate relies on the client for the certificate's signature and receipt, and checks its name.
func (p *plan) issueCertificate(ctx context.Context, cluster *client.Client, instance int, key crypto.PublicKey) (*client.Certificate, error) {
	request := client.IssueRequest{Name: p.getName(instance), PublicKey: key, Address: getAddress(instance)}
	certificate, err := cluster.Issue(ctx, request)
	if err != nil {
		return nil, err
	}
	if name, err := client.ParseInstanceName(certificate.Leaf); err != nil || name != request.Name {
		return nil, fmt.Errorf("certificate %d names %q, expected %s", certificate.Receipt.Index, certificate.Leaf.DNSNames, request.Name)
	}
	return certificate, nil
}

func (s *storm) closeHosts() {
	for _, h := range s.hosts {
		h.Close()
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	if delay := time.Until(deadline); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
