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
	if t.rankBundle(t.config.Trust.GetBundle()) == version || t.hasFetchedListSince(version) {
		done(nil)
		return
	}
	startedAt, fetch := t.env.Now(), cmp.Or(t.bundleFetches[version], new(env.SharedOperation))
	t.bundleFetches[version] = fetch
	fetch.Join(scope, func(done func(error)) {
		fetchScope := t.newFetchScope(defaultInterval)
		t.fetchList(fetchScope, max(1, version), peers.Options{}, env.CloseBefore(fetchScope, func(_ *List, err error) {
			delete(t.bundleFetches, version)
			if held := t.rankBundle(t.config.Trust.GetBundle()); err == nil && held < version {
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
	case own != nil && (t.rankBundle(held) >= t.rankBundle(own) || t.hasFetchedListSince(t.rankBundle(own))):
		return held
	}
	return nil
}

// rankBundle is RankList for the version of bundle.
func (t *Tracker) rankBundle(bundle *verify.Bundle) int64 {
	return t.config.Trust.ClampIndex(bundle.Version, bundle.Receipt)
}

// getMinListIndex returns the lowest index of a CRL that would not bring back an earlier bundle.
func (t *Tracker) getMinListIndex() int64 {
	if bundle := t.config.Trust.GetBundle(); bundle != nil {
		return max(1, t.rankBundle(bundle))
	}
	return 1
}

// hasFetchedListSince reports whether a replica has supplied the held CRL, and its index is at least minIndex.
func (t *Tracker) hasFetchedListSince(minIndex int64) bool {
	list := t.GetList()
	return list != nil && list.Receipt != nil && t.RankList(list) >= minIndex
}
