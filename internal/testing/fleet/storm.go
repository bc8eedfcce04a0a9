package fleet

import (
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// launchBatchSize requests are started before the launching goroutine yields. Starting all at once
// would queue the connections' readers and the resolvers behind seconds of signing. Requests are
// timed from their scheduled start in any case.
const launchBatchSize = 64

// A storm is one shard of a run.
type storm struct {
	Options
	plan *plan
	// positions holds the indexes in plan.order of this shard's timed requests.
	positions []int
	// running holds the registrations that precede timing.
	running  []confirmation
	hosts    []*host
	leafKeys []crypto.PublicKey
	start    time.Time

	hostileHosts HostileHosts
}

// RunStorm issues a certificate for each instance and registers it, while hosts look up names. Failed
// requests and wrong answers are in the report, and are not errors.
func RunStorm(ctx context.Context, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.RunID == "" {
		options.RunID = drawRunID()
	}
	if options.Progress == nil {
		options.Progress = io.Discard
	}
	s := newStorm(options)
	for position, instance := range s.plan.order {
		if s.findHostIndex(instance) >= 0 {
			s.positions = append(s.positions, position)
		}
	}
	defer s.closeHosts()
	if err := s.setUp(ctx); err != nil {
		return nil, err
	}
	lookups, err := s.prepareLookups(ctx)
	if err != nil {
		return nil, err
	}
	defer lookups.close()
	if err := s.waitForStart(ctx); err != nil {
		return nil, err
	}
	if s.CPUProfile != nil {
		if err := pprof.StartCPUProfile(s.CPUProfile); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	return s.run(ctx, lookups)
}

func drawRunID() string { return strings.ToLower(rand.Text()[:8]) }

func newStorm(options Options) *storm {
	s := &storm{Options: options, plan: newPlan(options.RunID, options.InstanceCount, options.HostCount)}
	s.plan.issuer = options.Issuer
	return s
}

func (s *storm) prepareLookups(ctx context.Context) (lookupLoad, error) {
	if s.needsResolverProcess() {
		return s.startResolverProcess()
	}
	return s.prepareLocalLookups(ctx)
}

// run is the timed part of the storm.
func (s *storm) run(ctx context.Context, lookups lookupLoad) (*Report, error) {
	addUsage := s.measureUsage()
	lookups.begin(ctx, s.start)
	var addresses []string
	for _, member := range s.hosts[0].Chain().Latest().Members {
		addresses = append(addresses, member.Address)
	}
	stopHostileHosts := s.hostileHosts.Start(ctx, addresses)
	outcomes := s.issueAll(ctx, lookups)
	SleepUntil(ctx, s.start.Add(s.MinDuration))
	report, err := lookups.finish()
	hostileCounts, hostileErr := stopHostileHosts()
	if err := errors.Join(err, hostileErr); err != nil {
		return nil, err
	}
	report.Hostile = hostileCounts
	addUsage(report)
	report.add(SummarizeOutcomes(s.RunID, outcomes))
	if s.Rate == 0 {
		report.HostCompletion = s.summarizeHosts(outcomes)
	}
	return report, nil
}

// measureUsage returns a function that adds this process's work since the call to a report.
func (s *storm) measureUsage() func(*Report) {
	cpuTimeAtStart, statsAtStart := testutil.ReadCPUTime(), s.sumStats()
	return func(report *Report) {
		report.CPUSeconds += (testutil.ReadCPUTime() - cpuTimeAtStart).Round(time.Millisecond).Seconds()
		addStats(&report.Stats, s.sumStats(), 1)
		addStats(&report.Stats, statsAtStart, -1)
	}
}

func (s *storm) sumStats() (sum blocking.Stats) {
	for _, h := range s.hosts {
		for _, hostClient := range h.listClients() {
			addStats(&sum, hostClient.Stats(), 1)
		}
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

// getHost returns the host of one of this shard's instances.
func (s *storm) getHost(instance int) *host { return s.hosts[s.findHostIndex(instance)] }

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
		SleepUntil(ctx, s.start)
	}
	fmt.Fprintf(s.Progress, "starting %d requests\n", len(s.positions))
	return ctx.Err()
}

// computeStartTime returns the scheduled start of the request that follows requestCount others.
func (s *storm) computeStartTime(requestCount int) time.Duration {
	if s.Rate == 0 {
		return 0
	}
	return time.Duration(float64(requestCount) / s.Rate * float64(time.Second))
}

// issueAll starts each request at its scheduled time, whatever has become of the earlier ones.
func (s *storm) issueAll(ctx context.Context, lookups lookupLoad) []Outcome {
	outcomes := make([]Outcome, len(s.positions))
	// Each host has its own parent context, because a parent has one mutex for all its children.
	hostContexts := make([]context.Context, len(s.hosts))
	for i := range hostContexts {
		hostCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		hostContexts[i] = hostCtx
	}
	var requests sync.WaitGroup
	for i, position := range s.positions {
		result, instance := &outcomes[i], s.plan.order[position]
		hostIndex := s.findHostIndex(instance)
		h := s.hosts[hostIndex]
		result.Scheduled = s.computeStartTime(position)
		if h.successor != nil {
			result.Scheduled = h.restartTime
		}
		if s.Rate > 0 {
			SleepUntil(ctx, s.start.Add(result.Scheduled))
		} else if i%launchBatchSize == 0 {
			runtime.Gosched()
		}
		requests.Go(func() {
			h.restartOnce()
			ctx, cancel := context.WithDeadline(hostContexts[hostIndex], s.start.Add(result.Scheduled+s.Timeout))
			defer cancel()
			certificate, err := s.plan.issueCertificate(ctx, h.getClient(), instance, s.getRequestedAddress(instance), s.leafKeys[i%len(s.leafKeys)])
			result.Ended, result.Failure = time.Since(s.start), DescribeFailure(err)
			if err == nil {
				confirmed := newConfirmation(instance, certificate, result.Ended)
				confirmed.IsMoved = s.isMoved(instance)
				lookups.confirm(confirmed)
			}
		})
	}
	requests.Wait()
	return outcomes
}

// issueCertificate relies on the client for the certificate's signature and receipt, and checks its name.
func (p *plan) issueCertificate(ctx context.Context, cluster *blocking.Client, instance int, address string, key crypto.PublicKey) (*client.Certificate, error) {
	request := blocking.IssueRequest{Name: p.getName(instance), PublicKey: key, Address: address, Issuer: p.issuer}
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
		for _, hostClient := range h.listClients() {
			hostClient.Close()
		}
	}
}

// SleepUntil returns at deadline, or when ctx ends.
func SleepUntil(ctx context.Context, deadline time.Time) {
	if delay := time.Until(deadline); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}
