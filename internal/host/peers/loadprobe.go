package peers

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// Only the replicas know whether a relay that delays a call waits for them. A datagram asks them without a handshake.
const (
	loadProbeTimeout = 500 * time.Millisecond
	// The delay after a probe doubles from minProbeDelay, until one finds a light load or none is needed for maxProbeDelay.
	minProbeDelay, maxProbeDelay = time.Second, 16 * time.Second
)

// A loadWatch probes the replicas while any call waits for a light load.
type loadWatch struct {
	lightLoads  sched.Event[struct{}]
	waiterCount int
	isRunning   bool
	// failureCount counts the probes since the last light load. The next may start at nextProbeAt.
	failureCount int
	nextProbeAt  time.Duration
	// Until answerExpiry, an answer shows that datagrams pass.
	answerExpiry time.Duration
	// firstIndex selects the replica that the last probe has asked first.
	firstIndex int
}

// awaitLightLoad calls done once f+1 replicas report a light load, unless scope is cancelled before.
func (s *Set) awaitLightLoad(scope *sched.Scope, done func()) {
	w, now := &s.loadWatch, s.env.Now()
	w.waiterCount++
	env.AwaitEvent(scope, &w.lightLoads, func(struct{}) {
		w.waiterCount--
		done()
	}, func() { w.waiterCount-- })
	if w.isRunning {
		return
	}
	if w.nextProbeAt == 0 || now > w.nextProbeAt+maxProbeDelay {
		w.failureCount, w.firstIndex = 0, int(s.env.Random.Uint32()>>1)
	}
	w.isRunning = true
	s.env.Lifetime.After(max(w.nextProbeAt-now, 0), s.probeForLightLoad)
}

// probeForLightLoad asks one replica first, so a backlog costs one datagram for each probe. A liar can fail only its own turn.
func (s *Set) probeForLightLoad() {
	w := &s.loadWatch
	if w.isRunning = w.waiterCount > 0; !w.isRunning {
		return
	}
	finishProbe := func(isLight bool) {
		if w.failureCount++; isLight {
			w.failureCount = 0
			w.lightLoads.Publish(struct{}{})
		}
		delay := backoff.Compute(s.env.Random, minProbeDelay, maxProbeDelay, max(w.failureCount, 1))
		w.nextProbeAt = s.env.Now() + delay
		s.env.Lifetime.After(delay, s.probeForLightLoad)
	}
	addresses := s.listProbeAddresses()
	if len(addresses) == 0 {
		finishProbe(false)
		return
	}
	w.firstIndex = (w.firstIndex + 1) % len(addresses)
	s.pollLoads(s.env.Lifetime, addresses[w.firstIndex:][:1], loadProbeTimeout, func(load protocol.Load) bool { return load != protocol.LoadLight }, func(isDeclined bool) {
		if isDeclined {
			finishProbe(false)
		} else {
			s.pollLoads(s.env.Lifetime, addresses, loadProbeTimeout, func(load protocol.Load) bool { return load == protocol.LoadLight }, finishProbe)
		}
	})
}

// ProbeForBacklog reports whether f+1 replicas are unavailable or under a heavy load. It does not call done after the host's end.
func (s *Set) ProbeForBacklog(done func(hasBacklog bool)) {
	s.pollLoads(s.env.Lifetime, s.listProbeAddresses(), loadProbeTimeout, func(load protocol.Load) bool { return load != protocol.LoadLight }, done)
}

// listProbeAddresses returns one address for each member, or the configured ones without an epoch chain.
func (s *Set) listProbeAddresses() (addresses []string) {
	chain := s.config.Trust.GetChain()
	if chain == nil {
		return slices.Clone(s.config.Replicas)
	}
	for _, member := range chain.Latest().Members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// pollLoads reports whether more of addresses than may be faulty answer within timeout with a load that matches. It does not
// call done if parent is cancelled.
func (s *Set) pollLoads(parent *sched.Scope, addresses []string, timeout time.Duration, matches func(protocol.Load) bool, done func(bool)) {
	scope, maxFaulty, answerCount, matchCount := parent.WithTimeout(timeout), quorum.MaxFaulty(len(addresses)), 0, 0
	scope.OnCancel(func() {
		if parent.Err() == nil {
			done(matchCount > maxFaulty)
		}
	})
	for _, address := range addresses {
		nonce := s.env.Random.Uint64()
		s.config.Network.SendDatagram(scope, address, protocol.EncodeLoadProbe(nonce), func(answer []byte) {
			if load, isValid := protocol.ParseLoadAnswer(answer, nonce); isValid {
				if s.loadWatch.answerExpiry = s.env.Now() + 3*maxProbeDelay; matches(load) {
					matchCount++
				}
			}
			if answerCount++; matchCount > maxFaulty || answerCount == len(addresses) {
				scope.Close()
			}
		})
	}
}
