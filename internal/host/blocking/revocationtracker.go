package blocking

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	defaultRevocationInterval = time.Minute
	// revokedHostInterval applies instead to a host that may not sync, whose polls replace its syncs.
	revokedHostInterval = 3 * time.Second
	// revocationFetchTimeout doubles with each failure, so that a long list cannot outlast every fetch.
	revocationFetchTimeout = 5 * time.Second
	// The wait for the first confirmed CRL ends after quorumTimeout, or confirmationTimeout after a sync or a
	// certificate has first shown a quorum. The latter covers a fetch in progress and that of the announced CRL.
	quorumTimeout       = names.MaxStaleness
	confirmationTimeout = 2 * revocationFetchTimeout
)

// WatchRevocationList calls callback, on the calling goroutine, with the CRL that the client holds
// and then with each one that replaces it. It returns when ctx ends or the client is closed.
func (c *Client) WatchRevocationList(ctx context.Context, callback func(*RevocationList)) error {
	var delivered *RevocationList
	return c.revocations.watchState(ctx, func(list *RevocationList) {
		if list != delivered {
			delivered = list
			callback(list)
		}
	})
}

// watchState calls callback at once, and after each change of the result of getState.
func (t *revocationTracker) watchState(ctx context.Context, callback func(*RevocationList)) error {
	ctx, cancel := t.client.bindContext(ctx)
	defer cancel()
	t.start()
	for {
		list, _, changed := t.getState()
		callback(list)
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// RevocationList returns the CRL that the client holds, or nil. It is current if a quorum has
// confirmed that it is at most 5 seconds behind, which never happens under state version 1.
func (c *Client) RevocationList() (list *RevocationList, isCurrent bool) {
	index, _ := c.revocations.lookupAnnouncedIndex()
	list, _, _ = c.revocations.getState()
	return list, index > 0 && list.getIndex() >= index && !c.revocations.isListLost()
}

// RestoreRevocationList makes the client hold the CRLs from an earlier run, unless it has newer ones, so
// that a restart forgets no revocation. It ignores a list that no trusted root signed, and fails if that leaves none.
func (c *Client) RestoreRevocationList(lists ...*x509.RevocationList) error {
	bundle := c.Bundle()
	if bundle == nil {
		return fmt.Errorf("%w: the client has no root certificate", verify.ErrUnknownEpoch)
	}
	var signed []*x509.RevocationList
	for _, root := range bundle.ListTrustedRoots() {
		index := slices.IndexFunc(lists, func(list *x509.RevocationList) bool { return list.CheckSignatureFrom(root.Certificate) == nil })
		if index >= 0 {
			signed = append(signed, lists[index])
		}
	}
	if signed == nil {
		return invalid.Errorf("no trusted root has signed the revocation list")
	}
	t, restored := c.revocations, &RevocationList{RevocationList: signed[0], Bundle: bundle, otherLists: signed[1:]}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isLost := slices.ContainsFunc(c.trust.listRecoveries(), func(record *schema.RecoveryRecord) bool { return logLoss{record: record}.containsList(restored) })
	if restored.getIndex() > t.list.getIndex() && !isLost {
		t.publishList(restored)
	}
	return nil
}

// A revocationTracker holds the client's one CRL. Each name sync proves the index of the latest, so
// the tracker fetches only when that changes. While no sync does, it asks one replica after another.
type revocationTracker struct {
	client        *Client
	startOnce     sync.Once
	quorumOnce    sync.Once
	bundleFetches singleflight.Group

	mutex sync.Mutex
	list  *RevocationList
	// lostList is a list that an admin recovery may have dropped.
	lostList *RevocationList
	// receivedAt is the boot time at which list was set.
	receivedAt time.Duration
	// certificateLifetime is that of the latest certificate issued to an identity, or 0.
	certificateLifetime time.Duration
	// wasConfirmed is set once a quorum has confirmed a held list as the latest. Until then list may be of any age.
	wasConfirmed bool
	// confirmationTimerCount counts the running timers, the last of which ends the wait for wasConfirmed.
	confirmationTimerCount int
	// changed is closed and replaced when the result of getState changes.
	changed chan struct{}
}

// getState reports in isConfirming that a consumer that has not started yet should wait for another list.
func (t *revocationTracker) getState() (list *RevocationList, isConfirming bool, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.list, !t.wasConfirmed && t.confirmationTimerCount > 0, t.changed
}

func (t *revocationTracker) notifyConsumersLocked() {
	close(t.changed)
	t.changed = make(chan struct{})
}

func (t *revocationTracker) startConfirmationTimer(timeout time.Duration) {
	addTimers := func(count int) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.confirmationTimerCount += count; !t.wasConfirmed {
			t.notifyConsumersLocked()
		}
	}
	addTimers(1)
	t.client.runInBackground(func() {
		sleepUnlessDone(t.client.lifetime, timeout)
		addTimers(-1)
	})
}

func (t *revocationTracker) observeQuorum() {
	t.quorumOnce.Do(func() { t.startConfirmationTimer(confirmationTimeout) })
}

func (t *revocationTracker) markConfirmed() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.wasConfirmed = true
	t.notifyConsumersLocked()
}

// publishList sets the list and wakes its consumers. The caller holds the mutex.
func (t *revocationTracker) publishList(list *RevocationList) {
	t.list, t.receivedAt = list, sched.BootTime()
	t.notifyConsumersLocked()
}

// observeFetch takes a fetched list unless it is older, and returns the held list.
func (t *revocationTracker) observeFetch(list *RevocationList) *RevocationList {
	isLost := t.isListLost()
	defer t.client.trust.saveChangedBundle()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isLost || list.getIndex() > t.list.getIndex() || list.getIndex() == t.list.getIndex() && t.list.Receipt == nil {
		t.client.trust.bundle.Store(list.Bundle)
		t.publishList(list)
	}
	return t.list
}

func (t *revocationTracker) observeCertificate(leaf *x509.Certificate) {
	t.observeQuorum()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.certificateLifetime = leaf.NotAfter.Sub(leaf.NotBefore)
}

// lookupAnnouncedIndex returns the index of the latest CRL, or 0 unless a fresh head proves it.
func (t *revocationTracker) lookupAnnouncedIndex() (int64, error) {
	answer, err := t.client.ResolveCached(revocationListQuery)
	return getAnnouncedIndex(answer), err
}

// isListLost reports whether a head that was the latest after the list arrived lacks it, as after a
// recovery that lost entries.
func (t *revocationTracker) isListLost() bool {
	t.mutex.Lock()
	heldIndex, age := t.list.getIndex(), sched.BootTime()-t.receivedAt
	isDropped := t.list != nil && t.list == t.lostList
	t.mutex.Unlock()
	index, _ := t.lookupAnnouncedIndex()
	return isDropped || age > names.MaxStaleness && index > 0 && index < heldIndex
}

// getInterval returns the time between fetches while no CRL is announced. A CRL is valid for one
// certificate lifetime, so either shows that the admins have lowered it.
func (t *revocationTracker) getInterval() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	interval := defaultRevocationInterval
	if t.list != nil {
		interval = min(interval, t.list.NextUpdate.Sub(t.list.ThisUpdate)/10)
	}
	if t.certificateLifetime > 0 {
		interval = min(interval, t.certificateLifetime/10)
	}
	return cmp.Or(t.client.config.RevocationInterval, interval)
}

func (t *revocationTracker) start() {
	t.startOnce.Do(func() {
		c, announcements := t.client, make(chan struct{}, 1)
		t.startConfirmationTimer(quorumTimeout)
		c.runInBackground(func() { t.watchAnnouncements(announcements) })
		c.runInBackground(func() { t.trackUntilClosed(announcements) })
	})
}

// watchAnnouncements restarts a watch that has failed, until the client is closed. Without a host key, no CRL is announced.
func (t *revocationTracker) watchAnnouncements(announcements chan<- struct{}) {
	c := t.client
	for failureCount := 1; c.lifetime.Err() == nil && c.getHostKey() != nil; failureCount++ {
		_ = c.Watch(c.lifetime, revocationListQuery, func(_ Answer, err error) {
			if err == nil {
				t.observeQuorum()
			}
			signal(announcements)
		})
		sleepUnlessDone(c.lifetime, computeBackoff(minUpdateDelay, maxUpdateDelay, failureCount))
	}
}

func (t *revocationTracker) trackUntilClosed(announcements <-chan struct{}) {
	c, timer := t.client, time.NewTimer(0)
	defer timer.Stop()
	// isRefusalExplained says that a quorum has supplied its latest CRL since the host's key was refused.
	isRefusalExplained, wasConfirmed := false, false
	for pollCount, failureCount := 0, 0; ; {
		isDue := false
		select {
		case <-announcements:
		case <-timer.C:
			isDue = true
		case <-c.lifetime.Done():
			return
		}
		index, err := t.lookupAnnouncedIndex()
		// A revoked host may not sync, and needs the CRL that lists its certificates. Any other loss of
		// freshness waits for the timer, since it may affect the whole fleet at once.
		refusal := getRefusal(err)
		isUnauthorized := refusal != nil && refusal.Code == schema.Unauthorized
		isRefusalExplained = isRefusalExplained && isUnauthorized
		list, isCurrent := c.RevocationList()
		isFresh := err == nil
		switch {
		case isCurrent && list.Receipt != nil:
			err = nil
		case index > 0:
			err = t.fetchList(index, 0, failureCount)
		case isFresh && !wasConfirmed: // State version 1 announces no CRL.
			err = t.pollQuorum(failureCount)
		case isDue || isUnauthorized:
			err = t.fetchList(c.getMinListIndex(), pollCount, failureCount)
			pollCount++
			if err == nil && isUnauthorized && !isRefusalExplained {
				err = t.pollQuorum(failureCount)
				isRefusalExplained = err == nil
			}
		default:
			continue
		}
		if err == nil {
			if !wasConfirmed && (isFresh || isRefusalExplained) {
				wasConfirmed = true
				t.markConfirmed()
			}
			failureCount = 0
			interval := t.getInterval()
			if isRefusalExplained && c.config.RevocationInterval == 0 {
				interval = min(interval, revokedHostInterval)
			}
			timer.Reset(addJitter(interval))
		} else {
			failureCount++
			timer.Reset(computeBackoff(time.Second, t.getInterval(), failureCount))
		}
	}
}

// pollQuorum gets the latest CRL without a sync. The one replica that fetchList asks may be behind, or lie.
func (t *revocationTracker) pollQuorum(failureCount int) error {
	ctx, cancel := context.WithTimeout(t.client.lifetime, computeBackoff(revocationFetchTimeout, defaultRevocationInterval, failureCount+1))
	defer cancel()
	_, err := t.client.pollRevocationListIndex(ctx)
	return err
}

func (t *revocationTracker) fetchList(minIndex int64, rotation, failureCount int) error {
	c := t.client
	ctx, cancel := context.WithTimeout(c.lifetime, computeBackoff(revocationFetchTimeout, defaultRevocationInterval, failureCount+1))
	defer cancel()
	_, err := c.fetchRevocationList(ctx, minIndex, rotation)
	if err != nil && c.lifetime.Err() == nil {
		c.config.Logger.Warn("cannot fetch the revocation list", "error", err)
	}
	return err
}

// GetHeldRevocationList returns the CRL that the client holds, or nil.
func (c *Client) GetHeldRevocationList() *RevocationList {
	list, _, _ := c.revocations.getState()
	return list
}

// IsConfirmingList reports whether the client is waiting, for a bounded time, until a quorum confirms its first CRL.
func (c *Client) IsConfirmingList() bool {
	_, isConfirming, _ := c.revocations.getState()
	return isConfirming
}

// WatchListState calls callback at once, and whenever the client's CRL or IsConfirmingList changes, until ctx ends.
func (c *Client) WatchListState(ctx context.Context, callback func()) {
	_ = c.revocations.watchState(ctx, func(*RevocationList) { callback() }) // The error is that of ctx.
}
