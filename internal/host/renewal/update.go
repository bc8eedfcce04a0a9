package renewal

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/submit"
)

const (
	// The timeout of an update doubles with each failure, so that a long backlog cannot outlast every request.
	minUpdateTimeout, maxUpdateTimeout = 30 * time.Second, 10 * time.Minute
	// onIssueTimeout lets an OnIssue that is storing a credential finish before Close returns, and before the credential is used.
	onIssueTimeout = 2 * time.Second
	// A certificate is about to expire once one in expiryDivisor of its lifetime is left.
	expiryDivisor = 4
)

// queueUpdate has no effect while an update is queued or running. One that is running is followed by another, or by a backoff.
func (i *Identity) queueUpdate() {
	if i.state == idle || i.state == backingOff {
		i.setState(queued, nil)
		i.queueEntry = i.set.queue.PushBack(i)
		i.set.requestDispatch()
	}
}

// queueWhenDue sets a timer only for a renewal that precedes the next scan, so an idle Identity costs none.
func (i *Identity) queueWhenDue() {
	if i.IsRenewalDue() {
		i.queueUpdate()
	} else if delay := i.current.Load().renewAt - i.set.env.Now(); delay <= scanInterval {
		i.queueAfter(idle, delay)
	}
}

func (i *Identity) queueAfter(state identityState, delay time.Duration) {
	i.setState(state, i.set.env.Lifetime.NewChild())
	i.scope.After(delay, i.queueUpdate)
}

// startUpdate renews the certificate if that is due. The Set has given it a slot.
func (i *Identity) startUpdate() {
	if !i.IsRenewalDue() {
		i.setState(idle, nil)
		i.queueWhenDue()
		i.set.releaseSlot()
		return
	}
	if i.config.HasSlowKeys && i.slowKey == nil {
		i.set.queueKeyGeneration(i)
		i.set.releaseSlot()
		return
	}
	startedAt := i.set.env.Now()
	i.setState(requesting, i.newUpdateScope())
	i.expediteNearExpiry(i.scope)
	i.renewCertificate(func(err error) { i.finishUpdate(startedAt, err) })
}

// expediteNearExpiry gives the update with scope the replicas' grants for expiring certificates, in the last part of a valid one's lifetime.
func (i *Identity) expediteNearExpiry(scope *sched.Scope) {
	current := i.current.Load()
	if remaining := current.expiresAt - i.set.env.Now(); remaining > 0 && i.set.config.Expedite != nil {
		scope.After(remaining-current.lifetime/expiryDivisor, func() { i.set.config.Expedite(scope) })
	}
}

// newUpdateScope has the certificate's expiry as a final deadline if that precedes the timeout, so that no relay can hold the renewal beyond it.
func (i *Identity) newUpdateScope() *sched.Scope {
	e := i.set.env
	timeout, remaining := backoff.Compute(e.Random, minUpdateTimeout, maxUpdateTimeout, i.failureCount+1), i.current.Load().expiresAt-e.Now()
	if remaining <= 0 || remaining >= timeout {
		return e.Lifetime.WithTimeout(timeout)
	}
	scope := e.Lifetime.WithExpectedTimeout(remaining)
	scope.After(timeout, func() { scope.Cancel(context.DeadlineExceeded) })
	return scope
}

func (i *Identity) finishUpdate(startedAt time.Duration, err error) {
	defer i.set.releaseSlot()
	wasInterrupted := i.state == requesting && errors.Is(i.scope.Err(), context.Canceled)
	i.setState(idle, nil)
	switch {
	case i.current.Load().isClosed:
		i.setState(closed, nil)
		for _, done := range i.onClosed {
			done()
		}
		i.onClosed = nil
	case err == nil:
		i.failureCount = 0
		i.publishSnapshot(func(next *snapshot) { next.err = nil })
		i.queueUpdate()
	case wasInterrupted || errors.Is(err, context.Canceled) || errors.Is(err, env.ErrClosed):
		i.queueUpdate()
	default:
		i.failureCount++
		i.queueAfter(backingOff, computeRetryDelay(i.set.env.Random, i.current.Load().lifetime, i.failureCount, i.set.env.Now()-startedAt))
		i.publishSnapshot(func(next *snapshot) { next.err = err })
		i.set.env.Logger.Warn("cannot update the identity", "instance", i.config.Name.String(), "error", err)
	}
}

// computeRetryDelay counts the backoff from the start of the failed update, so a request is pending whenever an outage
// ends. A certificate with a short lifetime gets several attempts before it expires.
func computeRetryDelay(random *rand.Rand, lifetime time.Duration, failureCount int, updateDuration time.Duration) time.Duration {
	maxDelay := env.MaxRetryDelay
	if lifetime > 0 {
		maxDelay = min(maxDelay, lifetime/10)
	}
	return max(0, backoff.Compute(random, env.MinRetryDelay, maxDelay, failureCount)-updateDuration)
}

func (i *Identity) renewCertificate(done func(error)) {
	issue := i.config.Issue
	if issue == nil {
		issue = i.issueWithoutEndpoint
	}
	var key crypto.Signer
	generateKey, start := i.takeKeyGenerator(), i.set.readClocks()
	fail := func(_ struct{}, err error) { done(err) }
	env.Compute(i.set.env, sched.Urgent, func() (_ []byte, err error) {
		if key, err = generateKey(); err != nil {
			return nil, fmt.Errorf("generate a key: %w", err)
		}
		return EncodePublicKey(key.Public())
	}, env.Then(fail, func(publicKeyInfo []byte) {
		issue(i.scope, publicKeyInfo, env.Then(fail, func(certificate *Certificate) {
			i.set.sampleClock(start, certificate)
			i.deliverCredential(&Credential{Certificate: *certificate, Key: key}, func() { done(nil) })
		}))
	}))
}

func (i *Identity) issueWithoutEndpoint(scope *sched.Scope, publicKeyInfo []byte, done func(*Certificate, error)) {
	i.set.Issue(scope, submit.Request{Build: submit.Fixed(i.BuildIssue(publicKeyInfo)), IsRepeated: true}, done)
}

// deliverCredential calls done when OnIssue has, or onIssueTimeout after the Identity or the host is closed.
// Either Close waits for the update, and OnIssue may be its caller.
func (i *Identity) deliverCredential(credential *Credential, done func()) {
	e := i.set.env
	i.setState(delivering, e.Lifetime.NewChild())
	// This precedes OnIssue, so that a Renew or a recovery during that call applies to the new certificate.
	i.editSnapshot(func(next *snapshot) { i.trackCertificate(next, credential, credential.Receipt.Head.Seal.Time.Time()) })
	i.set.config.Revocations.ObserveCertificate(credential.Leaf)
	publishCredential := func() {
		i.publishSnapshot(func(next *snapshot) {
			i.setCredential(next, credential)
			next.err = nil
		})
	}
	if i.config.OnIssue == nil {
		publishCredential()
		done()
		return
	}
	delivery := sched.NewScope(e.Scheduler)
	delivery.Sleep(onIssueTimeout, publishCredential) // OnIssue may wait for the credential.
	delivery.OnCancel(done)
	i.scope.OnCancel(func() { delivery.After(onIssueTimeout, delivery.Close) })
	if i.current.Load().isClosed {
		i.scope.Close()
	}
	i.config.OnIssue(credential, delivery.Close)
}
