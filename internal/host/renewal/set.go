// Package renewal obtains certificates, and keeps those of a host's identities renewed.
//
// Invariants: an identity has at most one update running, never gives up, and needs no valid certificate to get the
// next. A wrong local clock neither delays nor repeats a renewal. An identity that waits for its turn holds no key, unless that is slow to generate.
package renewal

import (
	"container/list"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
)

const (
	// scanInterval bounds how late a renewal is after a suspension, during which timers stop.
	scanInterval = 5 * time.Second
	// One in identitiesPerUpdate of a host's identities may be updating, and at least minConcurrentUpdates.
	minConcurrentUpdates = 256
	identitiesPerUpdate  = 16
)

// Config configures a Set.
type Config struct {
	Trust       *trust.Store
	Submitter   *submit.Submitter
	Revocations *revocation.Tracker
	// Expedite, unless nil, is peers.Set.Expedite.
	Expedite func(*sched.Scope)
}

// A Set runs the updates of a host's identities. It scans for those that the time, a CRL or a later head has made due.
type Set struct {
	env    *env.Env
	config Config
	// members and queue hold each *Identity, and those in the state queued.
	members, queue list.List
	runningCount   int
	dispatch       sched.DeferredCall
	// keyQueue holds each *Identity in the state generating, until it is one of generationCount.
	keyQueue        list.List
	generationCount int
	// clock is that of the latest certificate, or nil.
	clock atomic.Pointer[clockSample]
	// idle is published when runningCount falls to 0.
	idle       sched.Event[struct{}]
	isScanning bool
	// scannedList is the CRL of the last scan.
	scannedList *revocation.List
}

// New returns an empty Set.
func New(e *env.Env, config Config) *Set { return &Set{env: e, config: config} }

// WaitUntilIdle calls done once no update is running. After the end of the host's lifetime, that takes at most onIssueTimeout.
func (s *Set) WaitUntilIdle(done func()) {
	if s.runningCount == 0 {
		done()
	} else {
		env.AwaitEvent(sched.NewScope(s.env.Scheduler), &s.idle, func(struct{}) { done() }, nil)
	}
}

func (s *Set) startScanning() {
	if s.isScanning {
		return
	}
	s.isScanning = true
	var scanPeriodically func()
	scanPeriodically = func() {
		s.scanMembers()
		s.env.Lifetime.After(scanInterval, scanPeriodically)
	}
	scanPeriodically()
	s.config.Revocations.Changes.Subscribe(func(struct{}) { s.scanMembers() })
	s.config.Trust.Losses.Subscribe(func(loss trust.Loss) {
		for element := s.members.Front(); element != nil; element = element.Next() {
			if i := element.Value.(*Identity); loss.ContainsPosition(i.current.Load().position) {
				i.makeRenewalDue()
				i.Interrupt()
			}
		}
	})
	s.config.Revocations.Start()
}

func (s *Set) scanMembers() {
	held := s.config.Revocations.GetList()
	for element := s.members.Front(); element != nil; element = element.Next() {
		// A failed update keeps its backoff, unless a new CRL shows that the cluster works.
		if i := element.Value.(*Identity); i.state == idle {
			i.queueWhenDue()
		} else if i.state == backingOff && held != s.scannedList && i.IsRenewalDue() {
			i.queueUpdate()
		}
	}
	s.scannedList = held
}

func (s *Set) startQueuedUpdates() {
	limit := max(minConcurrentUpdates, min(s.members.Len()/identitiesPerUpdate, submit.MaxRequestsInFlight))
	for s.queue.Len() > 0 && s.runningCount < limit && s.env.Lifetime.Err() == nil {
		s.runningCount++
		s.queue.Remove(s.queue.Front()).(*Identity).startUpdate()
	}
}

func (s *Set) requestDispatch() { s.dispatch.Request(s.env.Scheduler, s.startQueuedUpdates) }

func (s *Set) releaseSlot() {
	if s.queue.Len() > 0 {
		s.requestDispatch()
	}
	if s.runningCount--; s.runningCount == 0 {
		s.idle.Publish(struct{}{})
	}
}
