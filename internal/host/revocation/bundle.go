package revocation

import (
	"cmp"
	"crypto/x509"
	"fmt"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/verify"
)

// EnsureBundle makes the host hold the bundle with version, or a later one. Concurrent calls share a fetch.
func (t *Tracker) EnsureBundle(scope *sched.Scope, version int64, done func(error)) {
	// A later version from the state file does not count, since an admin recovery may have dropped it.
	if t.config.Trust.GetBundle().Version == version || t.hasFetchedListSince(version) {
		done(nil)
		return
	}
	startedAt, fetch := t.env.Now(), cmp.Or(t.bundleFetches[version], new(env.SharedOperation))
	t.bundleFetches[version] = fetch
	fetch.Join(scope, func(done func(error)) {
		fetchScope := t.env.Lifetime.WithTimeout(defaultInterval)
		t.fetchList(fetchScope, max(1, version), peers.Options{}, env.CloseBefore(fetchScope, func(_ *List, err error) {
			delete(t.bundleFetches, version)
			if held := t.config.Trust.GetBundle().Version; err == nil && held < version {
				err = fmt.Errorf("bundle has version %d, expected at least %d", held, version)
			}
			done(err)
		}))
	}, done, func() { done(t.config.Peers.NewWaitError(scope.Err(), startedAt)) })
}

// SelectBundle returns the host's bundle, unless that has yet to catch up with a stored certificate, and otherwise
// nil. Own is the certificate's bundle, or nil. It may be called from any goroutine.
func (t *Tracker) SelectBundle(leaf *x509.Certificate, own *verify.Bundle) *verify.Bundle {
	// Versions, serial numbers and CRL numbers are all log indexes.
	switch held := t.config.Trust.GetBundle(); {
	case held == nil:
	case own == nil && (held.FindIssuer(leaf) != nil || held.Version > leaf.SerialNumber.Int64()):
		return held
	case own != nil && (held.Version >= own.Version || t.hasFetchedListSince(own.Version) || t.mayBeDroppedBundle(own)):
		return held
	}
	return nil
}

// getMinListIndex returns the lowest index of a CRL that would not bring back an earlier bundle.
func (t *Tracker) getMinListIndex() int64 {
	if bundle := t.config.Trust.GetBundle(); bundle != nil && !t.mayBeDroppedBundle(bundle) {
		return max(1, bundle.Version)
	}
	return 1
}

// mayBeDroppedBundle reports whether an applied recovery may have dropped the change that made bundle.
func (t *Tracker) mayBeDroppedBundle(bundle *verify.Bundle) bool {
	return bundle.Receipt != nil && t.config.Trust.MayBeDropped(&bundle.Receipt.Head, bundle.Version+1)
}

// hasFetchedListSince reports whether a replica has supplied the held CRL, and its index is at least minIndex.
func (t *Tracker) hasFetchedListSince(minIndex int64) bool {
	list := t.GetList()
	return list != nil && list.Receipt != nil && list.getIndex() >= minIndex
}
