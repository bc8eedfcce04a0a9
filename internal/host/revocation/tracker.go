// Package revocation holds a host's one CRL, and the bundle of roots that is logged with it.
//
// Each name sync proves the index of the latest CRL, so the host fetches only when that changes. While no sync
// does, it asks one relay or replica after another.
//
// Invariants: the held CRL is replaced only by a later one, or by the announced one. The first CRL after a recovery
// follows a dropped one, whatever their indexes. It counts as current only while a fresh name sync announces no later one.
package revocation

import (
	"crypto/x509"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/lookup"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// The wait for the first confirmed CRL ends after quorumTimeout, or confirmationTimeout after a sync or a
// certificate has first shown a quorum. The latter covers a fetch in progress and that of the announced CRL.
const (
	quorumTimeout       = names.MaxStaleness
	confirmationTimeout = 2 * fetchTimeout
)

// Config configures a Tracker.
type Config struct {
	Trust   *trust.Store
	Peers   *peers.Set
	Reader  *read.Reader
	Lookups *lookup.Service
	// Interval, unless 0, is the time between fetches while no CRL is announced.
	Interval time.Duration
	// IsRelay is set if hosts fetch the CRL from this one.
	IsRelay bool
}

// A Tracker keeps the CRL up to date once it is started. GetList, GetState, WasConfirmed and IsCurrent may be called from any goroutine.
type Tracker struct {
	// Changes is published when the result of GetState or WasConfirmed has changed.
	Changes sched.Event[struct{}]

	env     *env.Env
	config  Config
	current atomic.Pointer[snapshot]
	// poller is nil until Start.
	poller        *poller
	hasSeenQuorum bool
	// certificateLifetime is that of the latest certificate issued to an identity, or 0.
	certificateLifetime time.Duration
	// bundleFetches holds the running fetches by the bundle version that they need.
	bundleFetches map[int64]*env.SharedOperation
	// rsaFetches is nil until FollowRSALists, and then holds the roots whose CRLs are being fetched.
	rsaFetches map[schema.RSARootID]bool
	downloads  downloadSet
}

// A snapshot is the state that other goroutines read. It is never modified.
type snapshot struct {
	list       *List
	receivedAt time.Duration
	// wasConfirmed is set once a quorum has confirmed a held list as the latest. Until then list may be of any age.
	wasConfirmed bool
	// confirmationTimerCount counts the running timers, the last of which ends the wait for wasConfirmed.
	confirmationTimerCount int
}

func (s *snapshot) isConfirming() bool { return !s.wasConfirmed && s.confirmationTimerCount > 0 }

// New returns a Tracker without a CRL.
func New(e *env.Env, config Config) *Tracker {
	t := &Tracker{env: e, config: config, bundleFetches: map[int64]*env.SharedOperation{}}
	t.downloads.interrupted, t.downloads.receivedLengths = map[string]*progress{}, map[string]int64{}
	t.current.Store(new(snapshot))
	return t
}

// GetList returns the held CRL, or nil.
func (t *Tracker) GetList() *List { return t.current.Load().list }

// GetState reports in isConfirming that a consumer that has not started yet should wait for another list.
func (t *Tracker) GetState() (list *List, isConfirming bool) {
	current := t.current.Load()
	return current.list, current.isConfirming()
}

// WasConfirmed reports whether a quorum has confirmed a held list as the latest. A list that is read after it is at least as recent.
func (t *Tracker) WasConfirmed() bool { return t.current.Load().wasConfirmed }

// GetCurrentList is GetList, and reports whether a quorum has confirmed that the list is at most 5 seconds behind.
func (t *Tracker) GetCurrentList() (list *List, isCurrent bool) {
	index, _ := t.lookUpAnnouncedIndex()
	current := t.current.Load()
	return current.list, index > 0 && t.RankList(current.list) >= index && !t.isListLost(current)
}

func (t *Tracker) editSnapshot(edit func(next *snapshot)) {
	previous := t.current.Load()
	next := *previous
	edit(&next)
	t.current.Store(&next)
	if next.list != previous.list || next.isConfirming() != previous.isConfirming() || next.wasConfirmed != previous.wasConfirmed {
		t.Changes.Publish(struct{}{})
	}
}

func (t *Tracker) setList(list *List) {
	if held := t.GetList(); held != nil && len(held.rsaLists) > 0 {
		list = list.withRSALists(held.rsaLists)
	}
	clear(t.downloads.interrupted)
	clear(t.downloads.receivedLengths)
	t.downloads.hasEndedMixed = false
	t.editSnapshot(func(next *snapshot) { next.list, next.receivedAt = list, t.env.Now() })
	t.fetchMissingRSALists()
}

// Restore makes the host hold a result of VerifyStored, unless it has a newer list.
func (t *Tracker) Restore(restored *List) {
	if restored.getIndex() > t.GetList().getIndex() {
		t.setList(restored)
	} else if len(restored.rsaLists) > 0 {
		t.editSnapshot(func(next *snapshot) { next.list = next.list.withRSALists(restored.rsaLists) })
	}
}

// RankList returns the index by which list, which may be nil, compares with the CRLs of the current log.
func (t *Tracker) RankList(list *List) int64 {
	if list == nil {
		return 0
	}
	return t.config.Trust.ClampIndex(list.getIndex(), list.Receipt)
}

// observeFetch takes a verified list unless it is older, and returns the held list.
func (t *Tracker) observeFetch(scope *sched.Scope, list *List, done func(*List, error)) {
	t.config.Trust.ObserveHead(&list.Receipt.Head)
	if held := t.current.Load(); t.isListLost(held) || t.RankList(list) > t.RankList(held.list) || list.getIndex() == held.list.getIndex() && held.list.Receipt == nil {
		t.config.Trust.SetBundle(list.Bundle)
		t.setList(list)
	}
	t.config.Trust.SaveChangedBundle(scope, func() { done(t.GetList(), nil) })
}

// ObserveCertificate takes a new certificate of an identity, which shows a quorum and the current lifetime.
func (t *Tracker) ObserveCertificate(leaf *x509.Certificate) {
	t.observeQuorum()
	t.certificateLifetime = leaf.NotAfter.Sub(leaf.NotBefore)
}

func (t *Tracker) observeQuorum() {
	if !t.hasSeenQuorum {
		t.hasSeenQuorum = true
		t.startConfirmationTimer(confirmationTimeout)
	}
}

func (t *Tracker) startConfirmationTimer(timeout time.Duration) {
	t.editSnapshot(func(next *snapshot) { next.confirmationTimerCount++ })
	t.env.Lifetime.Sleep(timeout, func() { t.editSnapshot(func(next *snapshot) { next.confirmationTimerCount-- }) })
}

// lookUpAnnouncedIndex returns the index of the latest CRL, or 0 unless a fresh head proves it.
func (t *Tracker) lookUpAnnouncedIndex() (int64, error) {
	answer, err := t.config.Lookups.Lookup(names.RevocationListQuery)
	return getAnnouncedIndex(answer), err
}

// getAnnouncedIndex returns 0 without an answer, and under state version 1.
func getAnnouncedIndex(answer names.Answer) int64 {
	if answer.Record == nil {
		return 0
	}
	return answer.GetRevocationListIndex()
}

// isListLost reports whether a head that was the latest after the list arrived lacks it. A stored CRL has no receipt, and may be
// of a dropped branch beyond which the recovery has not padded the log.
func (t *Tracker) isListLost(held *snapshot) bool {
	index, _ := t.lookUpAnnouncedIndex()
	return t.env.Now()-held.receivedAt > names.MaxStaleness && index > 0 && index < held.list.getIndex()
}
