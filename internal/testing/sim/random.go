package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/schema"
)

const (
	memberCount = 7
	// faultPhaseDuration is how long faults are drawn, and recoveryTimeout how long each later phase
	// may take. It covers the longest backoff of the view change timeout.
	faultPhaseDuration = 6 * time.Second
	recoveryTimeout    = time.Minute
	// For one in shortPeriodSeedInterval seeds, leases, retention, rotation and resharing all have
	// shortPeriod, so that what the state machine schedules happens under faults too.
	shortPeriod             = 10 * time.Second
	shortPeriodSeedInterval = 16
	randomRequestInterval   = 400 * time.Millisecond
	// One in operatorSeedInterval seeds has an operator. It has fewer faults, or no stop would be safe.
	operatorSeedInterval = 3
)

// A randomRun is one seed's history.
type randomRun struct {
	*Cluster
	workload      *Workload
	identityHost  *IdentityHost
	hostile       *Client
	faultDuration time.Duration
	relayCount    int
	// faultProbability is the probability that a kind of fault is enabled.
	faultProbability float64
	// runbooks is empty in a history without an operator.
	runbooks []runbook
	// enabled holds the faults that this seed draws from. With all of them in every run, the ones
	// that halt the cluster would hide the others.
	enabled []fault
	// isHealed cancels the pending end of each fault.
	isHealed bool

	twins []*Replica
	// shuffleCount identifies the latest call to ShuffleTwins.
	shuffleCount int
	// damaged lists the honest replicas that have lost data and do not vote and sign again yet.
	damaged []*Replica
	// replacedCount bounds the membership changes.
	replacedCount int
}

// RunRandom runs the history that seed determines and returns the first violation. Log, which may
// be nil, receives the faults and the replicas' logs. The phases are:
//
//  1. The first boot, for some seeds under faults.
//  2. Faults, with at most two faulty members, and for some seeds an operator who follows the runbooks.
//     Safety is checked in this phase and all others.
//  3. Health: the cluster must survive the destruction of as many members as status allows.
//  4. Liveness: five healthy replicas must finish every request and answer lookups, while the
//     other two are stopped or go on lying.
//  5. Convergence: all members return, and must reach the same log and finish any key ceremony.
func RunRandom(seed uint64, log io.Writer) error { return RunRandomWithRelays(seed, 0, log) }

// RunRandomWithRelays is RunRandom for hosts with relayCount relays. Any of those may fail or lie from phase 2 on, and none is healed.
func RunRandomWithRelays(seed uint64, relayCount int, log io.Writer) (err error) {
	defer convertPanic(seed, &err)
	options, duration := Options{Seed: seed, Log: log}, faultPhaseDuration
	if seed%shortPeriodSeedInterval == 0 {
		p := schema.DefaultParameters(shortPeriod)
		p.Retention, p.KeyRotationInterval, p.ShareRefreshInterval = shortPeriod, shortPeriod, shortPeriod
		options.Parameters, duration = p, 2*shortPeriod
	}
	r := &randomRun{Cluster: New(options), faultDuration: duration, faultProbability: 0.5, relayCount: relayCount}
	if seed%operatorSeedInterval == 0 {
		r.faultDuration, r.faultProbability, r.runbooks = max(duration, 2*faultPhaseDuration), 0.1, runbooks
	}
	return r.runPhases()
}

// convertPanic, when deferred, stores a panic in err.
func convertPanic(seed uint64, err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
	}
}

func (r *randomRun) runPhases() error {
	return runInOrder(r.runBoot, r.runFaults, r.checkMargin, r.runLiveness, r.runConvergence)
}

func runInOrder(phases ...func() error) error {
	for _, phase := range phases {
		if err := phase(); err != nil {
			return err
		}
	}
	return nil
}

func (r *randomRun) logf(format string, arguments ...any) {
	if r.options.Log != nil {
		fmt.Fprintf(r.options.Log, "sim=%v %s\n", r.Now().Truncate(time.Millisecond), fmt.Sprintf(format, arguments...))
	}
}

func (r *randomRun) drawChance(denominator int) bool { return r.Random.IntN(denominator) == 0 }

func drawElement[T any](r *randomRun, elements []T) T { return elements[r.Random.IntN(len(elements))] }

func (r *randomRun) runBoot() error {
	r.Network.MaxDelay = drawElement(r, []time.Duration{2 * time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond})
	maxOffset := r.Genesis.Parameters.MaxClockSkew / 4
	for _, replica := range r.Replicas {
		replica.ClockOffset = r.DrawDuration(-maxOffset, maxOffset)
		replica.Start()
	}
	if r.Random.Float64() < r.faultProbability/2 {
		r.enabled = environmentFaults
		if err := r.injectFaults(faultPhaseDuration / 4); err != nil {
			return err
		}
	}
	return r.finishBoot()
}

// finishBoot also does the part of systemd: a write that failed before the heal can stop a replica after it, and the
// first key generation needs every member. No fault is injected any more, so no replica gets a second restart.
func (r *randomRun) finishBoot() error {
	for _, replica := range r.Replicas {
		replica.Start()
	}
	isRestarted := map[*Replica]bool{}
	err := r.RunUntil(recoveryTimeout, "the replicas serve", func() bool {
		for _, replica := range r.Replicas {
			if replica.Failure != nil && !isRestarted[replica] {
				isRestarted[replica] = true
				replica.Start()
			}
		}
		return !slices.ContainsFunc(r.Replicas, func(m *Replica) bool { return !m.IsServing() })
	})
	if err == nil && r.relayCount > 0 {
		_, err = r.StartRelays(make([]int, r.relayCount)...)
	}
	if err == nil {
		r.workload, err = r.StartWorkload(randomRequestInterval)
	}
	if err == nil {
		r.identityHost = r.StartIdentityHost(r.workload.Key, 2)
	}
	return err
}

func (r *randomRun) runFaults() error {
	r.hostile = r.NewClient()
	sched.Every(r.clock, randomRequestInterval, r.checkRevocationList)
	sched.Every(r.clock, randomRequestInterval, r.identityHost.checkCurrentList)
	r.injectHostFaults()
	r.enabled = slices.DeleteFunc(slices.Concat(environmentFaults, memberFaults, operations), func(fault) bool { return r.Random.Float64() >= r.faultProbability })
	for range quorum.MaxFaulty(memberCount) {
		if r.Random.Float64() < r.faultProbability {
			r.startLiar()
		}
	}
	if len(r.runbooks) > 0 {
		r.startOperator()
	}
	if r.relayCount > 0 {
		r.After(0, r.injectRelayFaults)
	}
	return r.injectFaults(r.faultDuration)
}

// injectFaults draws faults for duration, then heals the network and the disks. It starts no replica.
func (r *randomRun) injectFaults(duration time.Duration) error {
	r.isHealed = false
	meanGap := r.DrawDuration(100*time.Millisecond, 600*time.Millisecond)
	for end := r.Now() + duration; r.Now() < end; {
		if len(r.enabled) > 0 {
			drawElement(r, r.enabled)(r)
		}
		if err := r.RunFor(r.DrawDuration(0, 2*meanGap)); err != nil {
			return err
		}
	}
	r.healNetwork()
	if err := r.RunFor(0); err != nil { // a crash may be due now
		return err
	}
	for _, replica := range r.Replicas {
		replica.cancelDiskFaults()
	}
	return r.RunFor(0)
}

func (r *randomRun) healNetwork() {
	r.logf("heal")
	r.isHealed = true
	r.Network.LossRate, r.Network.Reorder, r.Network.IsBlocked, r.Network.Intercept = 0, false, nil, nil
}

// undoAfter runs undo after a random delay of at most maxDelay, unless everything is healed by then.
func (r *randomRun) undoAfter(maxDelay time.Duration, undo func()) {
	// A product of two draws makes most faults short.
	r.After(r.DrawDuration(0, r.DrawDuration(0, maxDelay)), func() {
		if !r.isHealed {
			undo()
		}
	})
}

func (c *Cluster) getLatestMembership() *schema.Membership {
	latest := c.Genesis.Membership()
	for _, replica := range c.Replicas {
		if replica.Node != nil && replica.Node.Chain().Epoch() > latest.Epoch {
			latest = replica.Node.Chain().Latest()
		}
	}
	return latest
}

// listMembers returns the machines of the latest members, without the second of any twins.
func (r *randomRun) listMembers() []*Replica {
	latest := r.getLatestMembership()
	return slices.DeleteFunc(slices.Clone(r.Replicas), func(m *Replica) bool { return latest.ByName(m.Name) == nil || slices.Contains(r.twins, m) })
}

// listUnhealthy returns the replicas that count against f.
func (r *randomRun) listUnhealthy() []*Replica {
	r.damaged = slices.DeleteFunc(r.damaged, func(m *Replica) bool {
		return m.isDecommissioned || m.IsServing() && m.Node.Status().LearnerMark == nil && m.Node.Status().Impairments&health.LacksShares == 0
	})
	return slices.DeleteFunc(slices.Clone(r.Replicas), func(m *Replica) bool {
		return !m.IsFaulty && !m.isOutOfService && !slices.Contains(r.damaged, m) || slices.Contains(r.twins, m)
	})
}

func (r *randomRun) runLiveness() error {
	for _, replica := range r.Replicas {
		replica.Start()
	}
	unhealthy, members := r.listUnhealthy(), r.listMembers()
	for len(unhealthy) < quorum.MaxFaulty(memberCount) {
		if stopped := drawElement(r, members); !slices.Contains(unhealthy, stopped) {
			r.logf("stop %s", stopped.Name)
			stopped.Crash()
			unhealthy = append(unhealthy, stopped)
		}
	}
	return r.requireService()
}

// requireService requires that every request finishes, a new one too, that a lookup then includes it, and that every identity is renewed.
func (r *randomRun) requireService() error {
	w := r.workload
	w.Interval = 0
	w.Issue()
	if err := w.Drain(recoveryTimeout); err != nil {
		return err
	}
	if err := r.identityHost.WaitUntilRenewed(recoveryTimeout); err != nil {
		return err
	}
	newest := w.Issued[len(w.Issued)-1].Receipt.Index
	return r.RunUntil(recoveryTimeout, "a lookup is answered from the latest head", func() bool { return w.lookupSize > newest })
}

func (r *randomRun) runConvergence() error {
	r.logf("converge")
	for _, replica := range r.Replicas {
		if replica.IsFaulty {
			replica.ClockOffset = 0
			r.Lie([]*Replica{replica})
		}
		replica.isOutOfService = false
		replica.Start()
	}
	// Faulty members may have lost keys, and with them the means to return.
	listHonest := func() []*Replica {
		return slices.DeleteFunc(r.listMembers(), func(m *Replica) bool { return m.IsFaulty })
	}
	err := r.RunUntil(recoveryTimeout, "the honest members serve and wait only for faulty ones", func() bool {
		honest := listHonest()
		return !slices.ContainsFunc(honest, func(m *Replica) bool { return !m.IsServing() }) && !r.isCeremonyPending(honest[0])
	})
	if err == nil {
		err = r.workload.drain(recoveryTimeout, listHonest)
	}
	if err != nil {
		return err
	}
	r.CheckEvidence()
	for _, replica := range r.Replicas {
		if !replica.IsFaulty && !replica.hasLostData && replica.hasBeenLearner {
			r.violate("%s became a learner without a loss of data", replica.Name)
		}
	}
	return r.Err()
}

// isCeremonyPending reports whether a ceremony waits for honest members only.
func (r *randomRun) isCeremonyPending(observer *Replica) bool {
	waitingFor := observer.Node.Status().CeremonyWaitingFor
	return len(waitingFor) > 0 && !slices.ContainsFunc(r.Replicas, func(m *Replica) bool { return m.IsFaulty && slices.Contains(waitingFor, m.Name) })
}
