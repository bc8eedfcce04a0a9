package blocking

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/schema"
)

const (
	// A certificate is renewed at a uniformly random fraction of its lifetime within these bounds.
	// Each renewal draws again, so instances that started together spread out further every time.
	minRenewalFraction = 0.4
	maxRenewalFraction = 0.6
	// scanInterval bounds how late a renewal is after a suspension, during which timers stop.
	scanInterval = 5 * time.Second
	// updateTimeout doubles with each failure, so that a long backlog cannot outlast every request.
	updateTimeout = 30 * time.Second
	// A failed update is repeated after a backoff within these bounds.
	minUpdateDelay = 500 * time.Millisecond
	maxUpdateDelay = 30 * time.Second
	// One in identitiesPerUpdate of a Client's identities may be making a request, and at least
	// minConcurrentUpdates. A queued identity holds no key and no stack, and its timeout has not started.
	minConcurrentUpdates = 256
	identitiesPerUpdate  = 16
	// onIssueTimeout lets an OnIssue that is storing a credential finish before Close returns, and before the credential is used.
	onIssueTimeout = 2 * time.Second
)

// An identitySet runs the updates of a client's identities. Each has a timer for its next update,
// and the set finds those that a CRL, a later head or a suspension has made due before that.
type identitySet struct {
	client    *Client
	startOnce sync.Once
	queue     *workqueue.Queue
	liveness  livenessState
	// hasLimitingVersion is set once an identity has a limitingVersion.
	hasLimitingVersion atomic.Bool

	mutex   sync.Mutex
	members map[*Identity]struct{}
}

func (s *identitySet) add(i *Identity) {
	s.startOnce.Do(func() {
		s.mutex.Lock()
		s.queue, s.members = workqueue.New(minConcurrentUpdates), map[*Identity]struct{}{}
		s.mutex.Unlock()
		s.client.runInBackground(s.scanUntilClosed)
	})
	i.task = s.queue.NewTask(i.update)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members[i] = struct{}{}
	s.queue.RaiseLimit(min(len(s.members)/identitiesPerUpdate, maxRequestsInFlight))
	i.task.Schedule()
}

func (s *identitySet) remove(i *Identity) {
	i.task.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.members, i)
}

func (s *identitySet) scanUntilClosed() {
	var scannedList *RevocationList
	for s.client.lifetime.Err() == nil {
		list, _, listChanged := s.client.revocations.getState()
		var stateVersion uint16
		if s.hasLimitingVersion.Load() {
			stateVersion = s.client.getStateVersion()
		}
		s.mutex.Lock()
		for i := range s.members {
			i.mutex.Lock()
			if i.limitingVersion != 0 && stateVersion > i.limitingVersion {
				i.limitingVersion, i.isAddressPending = 0, true
				i.task.Schedule()
			}
			// A failed update keeps its backoff, unless a new CRL shows that the cluster works.
			if i.interruptUpdate == nil && (i.err == nil || list != scannedList) && i.isRenewalDue(list) {
				i.task.Schedule()
			}
			i.mutex.Unlock()
		}
		s.mutex.Unlock()
		scannedList = list
		select {
		case <-time.After(scanInterval):
		case <-listChanged:
		case <-s.client.lifetime.Done():
		}
	}
	s.queue.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range s.members {
		i.task.Close() // Its timer would keep the identity and the client in memory.
	}
}

// getStateVersion returns 0 without a head. It also consults the resolver, whose head is recent even if the client makes no request.
func (c *Client) getStateVersion() (stateVersion uint16) {
	if head := c.Head(); head != nil {
		stateVersion = head.Seal.StateVersion
	}
	if resolver := c.resolver.Load(); resolver != nil {
		if status := resolver.Status(); status.TTL > 0 && status.Head.Seal.StateVersion > stateVersion {
			c.trust.observeHead(status.Head)
			return c.Head().Seal.StateVersion
		}
	}
	return stateVersion
}

// hasPendingWithdrawal ignores a withdrawal that the cluster has rejected.
func (s *identitySet) hasPendingWithdrawal() (isPending bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range s.members {
		i.mutex.Lock()
		isRejected := FindRejection(i.err) != nil
		isPending = isPending || i.isAddressPending && (i.address == "" || i.isUnhealthy) && !isRejected
		i.mutex.Unlock()
	}
	return isPending
}

// update makes the most urgent request, if any, and schedules the next update.
func (i *Identity) update() {
	if i.client.lifetime.Err() != nil {
		return
	}
	start := time.Now()
	isIdle, err := i.sendUrgentRequest(computeBackoff(updateTimeout, DefaultValidity, i.failureCount+1))
	if errors.Is(err, context.Canceled) || errors.Is(err, ErrClosed) {
		i.task.Schedule()
		return
	}
	i.publish(func() {
		switch {
		case isIdle:
			i.task.ScheduleAfter(i.renewalBootTime - sched.BootTime())
		case err == nil:
			i.err, i.failureCount = nil, 0
			i.task.Schedule()
		default:
			i.err, i.failureCount = err, i.failureCount+1
			i.task.ScheduleAfter(i.computeRetryDelay(time.Since(start)))
		}
	})
	if err != nil {
		i.client.config.Logger.Warn("cannot update the identity", "instance", i.config.Name.String(), "error", err)
	}
}

// computeRetryDelay counts the backoff from the start of the failed update, so a request is pending
// whenever an outage ends. A certificate with a short lifetime gets several attempts before it
// expires. The caller holds the mutex.
func (i *Identity) computeRetryDelay(updateDuration time.Duration) time.Duration {
	maxDelay := maxUpdateDelay
	if i.lifetime > 0 {
		maxDelay = min(maxDelay, i.lifetime/10)
	}
	return max(0, computeBackoff(minUpdateDelay, maxDelay, i.failureCount)-updateDuration)
}

// sendUrgentRequest makes the one request that is most urgent, or reports that none is needed.
func (i *Identity) sendUrgentRequest(timeout time.Duration) (isIdle bool, err error) {
	ctx, cancel := context.WithTimeout(i.client.lifetime, timeout)
	defer cancel()
	list, _, _ := i.client.revocations.getState()
	i.mutex.Lock()
	address, isUnhealthy, isAddressPending, isRenewalDue := i.address, i.isUnhealthy, i.isAddressPending, i.isRenewalDue(list)
	isIdle = i.isClosed || (!isAddressPending && !isRenewalDue)
	if !isIdle {
		i.interruptUpdate = cancel
	}
	i.mutex.Unlock()
	if isIdle {
		return true, nil
	}
	// State version 1 has neither monitored nor unhealthy endpoints.
	limitingVersion, isDeregistered := uint16(0), false
	if address != "" && (isUnhealthy || i.client.config.SendHeartbeats) {
		limitingVersion, err = i.client.getLimitingVersion(ctx)
	}
	if isUnhealthy && limitingVersion == 1 {
		address, isDeregistered = "", true
	}
	switch {
	case err != nil:
	case isAddressPending && (address == "" || isUnhealthy):
		isDeregistered, err = i.withdrawEndpoint(ctx, address)
	case isRenewalDue:
		err = i.renewCertificate(ctx, address, isUnhealthy)
	default:
		_, err = i.client.registerEndpoint(ctx, i.config.Name, address, i.getOptions(address, false), allowDuplicate)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	// A change of address since the request was made has cancelled ctx.
	i.interruptUpdate = nil
	if err == nil && ctx.Err() == nil {
		i.isAddressPending, i.addressCommitTime = false, sched.BootTime()
		i.limitingVersion, i.isDeregistered = limitingVersion, isDeregistered
		i.client.identities.hasLimitingVersion.CompareAndSwap(false, limitingVersion != 0)
		i.addressPosition = getPosition(i.client.Head())
	}
	return false, err
}

func (i *Identity) getOptions(address string, isUnhealthy bool) schema.EndpointOptions {
	if address == "" {
		return schema.EndpointOptions{Aliases: i.config.Aliases}
	}
	return schema.EndpointOptions{IsUnhealthy: isUnhealthy, Ports: i.config.Ports, Aliases: i.config.Aliases}
}

// withdrawEndpoint registers address as unhealthy. It deregisters without one, and once the host has lost its grant.
func (i *Identity) withdrawEndpoint(ctx context.Context, address string) (isDeregistered bool, err error) {
	if address != "" {
		_, err = i.client.registerEndpoint(ctx, i.config.Name, address, i.getOptions(address, true), allowDuplicate)
		if rejected := FindRejection(err); rejected == nil || rejected.Refusal.Code != schema.Unauthorized {
			return false, err
		}
	}
	_, err = i.client.Deregister(ctx, i.config.Name)
	return true, err
}

func (i *Identity) renewCertificate(ctx context.Context, address string, isUnhealthy bool) error {
	key, err := i.config.GenerateKey()
	if err != nil {
		return fmt.Errorf("generate a key: %w", err)
	}
	request := IssueRequest{Name: i.config.Name, PublicKey: key.Public(), Address: address, Options: i.getOptions(address, isUnhealthy)}
	certificate, err := i.client.issueCertificate(ctx, request, allowDuplicate)
	if err != nil {
		return err
	}
	i.client.revocations.observeCertificate(certificate.Leaf)
	credential := &Credential{Certificate: *certificate, Key: key}
	// This precedes OnIssue, so that a Renew or a recovery during that call applies to the new certificate.
	i.mutex.Lock()
	i.trackCertificate(credential, certificate.Receipt.Head.Seal.Time.Time())
	i.addressCommitTime = sched.BootTime()
	i.mutex.Unlock()
	publishCredential := sync.OnceFunc(func() {
		i.publish(func() {
			i.setCredential(credential)
			i.err = nil
		})
	})
	defer publishCredential()
	if i.config.OnIssue != nil {
		defer time.AfterFunc(onIssueTimeout, publishCredential).Stop() // OnIssue may wait for the credential.
		i.callOnIssue(credential)
	}
	return nil
}

// callOnIssue returns when OnIssue has, or onIssueTimeout after the Identity or the Client is closed.
// Either Close waits for the update, and OnIssue may be its caller.
func (i *Identity) callOnIssue(credential *Credential) {
	ctx, markDone := context.WithCancel(context.Background())
	go func() {
		defer markDone()
		i.config.OnIssue(credential)
	}()
	for ctx.Err() == nil {
		i.mutex.Lock()
		isClosed, changed := i.isClosed, i.getChangedChannel()
		i.mutex.Unlock()
		if isClosed || i.client.lifetime.Err() != nil {
			sleepUnlessDone(ctx, onIssueTimeout)
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-i.client.lifetime.Done():
		}
	}
}

// setCredential makes credential the latest. The caller holds the mutex.
func (i *Identity) setCredential(credential *Credential) {
	if !i.config.DiscardCredential {
		i.credential = credential
	}
}

// trackCertificate makes the next renewal depend on the certificate of credential. The caller holds the mutex.
func (i *Identity) trackCertificate(credential *Credential, now time.Time) {
	i.serial = credential.Leaf.SerialNumber.Int64()
	if root := i.SelectBundle(credential).FindIssuer(credential.Leaf); root != nil {
		i.root = root.ID
	}
	if credential.Receipt != nil {
		i.epoch = credential.Receipt.Head.Seal.Epoch
	}
	i.scheduleRenewal(credential, now)
}

// scheduleRenewal converts the renewal time to the boot clock, given the current time. For a new
// certificate that is the cluster's time, so a wrong local clock neither delays nor repeats renewal.
func (i *Identity) scheduleRenewal(credential *Credential, now time.Time) {
	i.lifetime = credential.Leaf.NotAfter.Sub(credential.Leaf.NotBefore)
	offset := time.Duration(float64(i.lifetime) * (minRenewalFraction + (maxRenewalFraction-minRenewalFraction)*rand.Float64()))
	i.notBefore, i.renewalTime = credential.Leaf.NotBefore, credential.Leaf.NotBefore.Add(offset)
	i.renewalBootTime = sched.BootTime() + min(i.renewalTime.Sub(now), offset)
}

// isRenewalDue also holds without a certificate, and if list names it or retires its root. The caller holds the mutex.
func (i *Identity) isRenewalDue(list *RevocationList) bool {
	head := i.client.Head()
	isDueAtHead := head != nil && (head.Seal.Time.Time().After(i.renewalTime) || head.Size > i.serial && head.Seal.Time.Time().Before(i.notBefore))
	return sched.BootTime() >= i.renewalBootTime || isDueAtHead || list.IsSerialRevoked(i.serial) || list != nil && list.Bundle.IsRetired(i.root)
}

// IsRenewalPending reports whether the Identity is due to replace credential, which may be nil, or has replaced it.
// It compares the serial numbers because a certificate is tracked before OnIssue, and published after it.
func (i *Identity) IsRenewalPending(credential *Credential) bool {
	list, _, _ := i.client.revocations.getState()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return credential == nil || credential.Leaf.SerialNumber.Int64() != i.serial || i.isRenewalDue(list)
}
