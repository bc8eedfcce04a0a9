package controller

import (
	"context"
	"fmt"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"
)

// A standby takes a dead leader's Lease within 9 s. The cluster withdraws that leader's endpoints after no less than 15 s.
const (
	leaseDuration = 6 * time.Second
	renewDeadline = 4 * time.Second
	retryPeriod   = 500 * time.Millisecond
	// leaseCallTimeout makes a request that hangs fail in time for a retry.
	leaseCallTimeout = renewDeadline / 2
)

// An election chooses the pod that acts. It is no lock: Septet refuses the requests of a process whose incarnation another has
// adopted, and a request's resource version guards its answer. So, unlike in controller-runtime's election, a leader
// that cannot renew the Lease stays until it sees another holder, and an outage of the API server withdraws no endpoint.
type election struct {
	lock resourcelock.Interface
	// isEligible reports whether this pod reaches a quorum. While it does not, it leaves the Lease to one that does.
	isEligible func() bool
}

// runTerm waits until this pod holds the Lease, and returns the result of lead. The context of that ends with ctx, or
// once another pod holds the Lease. The Lease is released after lead has returned.
func (e *election) runTerm(ctx context.Context, lead func(context.Context) error) error {
	term, endTerm := context.WithCancelCause(ctx)
	defer endTerm(nil)
	elected, markElected := context.WithCancel(ctx)
	defer markElected()
	var elector *leaderelection.LeaderElector
	elector, err := leaderelection.NewLeaderElector(leaderelection.LeaderElectionConfig{
		Lock: e.lock, LeaseDuration: leaseDuration, RenewDeadline: renewDeadline, RetryPeriod: retryPeriod,
		Callbacks: leaderelection.LeaderCallbacks{
			OnStartedLeading: func(context.Context) { markElected() },
			OnStoppedLeading: func() {},
			OnNewLeader: func(string) { // Its argument may be out of date, since each call has its own goroutine.
				if wasElected, holder := elected.Err() != nil, elector.GetLeader(); wasElected && holder != "" && holder != e.lock.Identity() {
					endTerm(fmt.Errorf("pod %s holds the Lease", holder))
				}
			},
		},
	})
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	campaign, endCampaign := context.WithCancel(context.WithoutCancel(ctx))
	defer endCampaign()
	tasks.Go(func() {
		wait.UntilWithContext(campaign, func(ctx context.Context) { e.runWhileEligible(ctx, elector.Run) }, retryPeriod)
	})
	if <-elected.Done(); ctx.Err() != nil {
		return ctx.Err()
	}
	return lead(term)
}

func (e *election) runWhileEligible(ctx context.Context, run func(context.Context)) {
	if !e.isEligible() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go wait.UntilWithContext(ctx, func(context.Context) {
		if !e.isEligible() {
			cancel()
		}
	}, retryPeriod)
	if run(ctx); ctx.Err() != nil {
		e.releaseLease(context.WithoutCancel(ctx))
	}
}

// releaseLease replaces client-go's ReleaseOnCancel, with which a leader that has been paused releases its successor's Lease.
func (e *election) releaseLease(ctx context.Context) {
	if record, _, err := e.lock.Get(ctx); err == nil && record.HolderIdentity == e.lock.Identity() {
		record.HolderIdentity = ""
		_ = e.lock.Update(ctx, *record) // Otherwise the Lease expires.
	}
}
