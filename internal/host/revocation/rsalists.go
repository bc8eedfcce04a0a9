package revocation

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The CRL of an RSA root has the entries of the others, so a host fetches only its signature. That follows the List, and a
// root that cannot sign delays nothing else. Until then the List keeps the root's previous CRL.

// WithRSA returns l, which may be nil, for a workload that trusts the RSA roots too.
func WithRSA(l *List) *List {
	if l == nil || l.Bundle.TrustsRSA {
		return l
	}
	trusting := *l
	trusting.Bundle = l.Bundle.WithRSA()
	return &trusting
}

// withRSALists returns l with those of lists that are later than its own.
func (l *List) withRSALists(lists map[schema.RSARootID]*x509.RevocationList) *List {
	merged := *l
	merged.rsaLists = map[schema.RSARootID]*x509.RevocationList{}
	maps.Copy(merged.rsaLists, l.rsaLists)
	for id, list := range lists {
		if held := l.rsaLists[id]; l.Bundle.FindRSARoot(id) != nil && list.Number.Cmp(l.Number) <= 0 && (held == nil || held.Number.Cmp(list.Number) < 0) {
			merged.rsaLists[id] = list
		}
	}
	return &merged
}

// FetchRSAList returns the CRL of root that has the number and the entries of list.
func (t *Tracker) FetchRSAList(scope *sched.Scope, list *List, id schema.RSARootID, done func(*x509.RevocationList, error)) {
	root := list.Bundle.FindRSARoot(id)
	if root == nil {
		done(nil, fmt.Errorf("bundle %d lacks RSA root %d", list.Bundle.Version, id))
		return
	}
	issuer := root.GetRSAIssuer()
	var digest thresholdrsa.Digest
	env.Compute(t.env, sched.Urgent, func() ([]byte, error) {
		tbs, err := pki.DeriveRSARevocationListTBS(list.RawTBSRevocationList, &issuer)
		digest = sha256.Sum256(tbs)
		return tbs, err
	}, env.Then(done, func(tbs []byte) {
		options := peers.Options{Route: peers.ViaRelays, MinTimeout: hedgeDelay}
		if t.config.IsRelay {
			options.MinTimeout = relayHedgeDelay
		}
		peers.Call(t.config.Peers, scope, options, &protocol.GetRSASignature{Root: id, ListIndex: list.getIndex()}, func(reply *protocol.RSASignature) (*x509.RevocationList, error) {
			if !thresholdrsa.Verify([]byte(issuer.Modulus), digest, reply.Signature) {
				return nil, errors.New("the RSA signature of the revocation list is invalid")
			}
			return crl.ParseWithoutEntries(pki.AssembleRSA(tbs, reply.Signature))
		}, done)
	}))
}

// CompleteRSALists returns the result of WithRSA with the CRL of each RSA root.
func (t *Tracker) CompleteRSALists(scope *sched.Scope, list *List, done func(*List, error)) {
	for _, root := range list.Bundle.RSARoots {
		if held := list.rsaLists[root.RSAID]; held == nil || held.Number.Cmp(list.Number) != 0 {
			t.FetchRSAList(scope, list, root.RSAID, env.Then(done, func(signed *x509.RevocationList) {
				t.CompleteRSALists(scope, list.withRSALists(map[schema.RSARootID]*x509.RevocationList{root.RSAID: signed}), done)
			}))
			return
		}
	}
	done(WithRSA(list), nil)
}

// FollowRSALists makes the held List get the CRLs of the RSA roots, for the rest of the host's lifetime.
func (t *Tracker) FollowRSALists() {
	if t.rsaFetches == nil {
		t.rsaFetches = map[schema.RSARootID]bool{}
		t.fetchMissingRSALists()
	}
}

// fetchMissingRSALists runs one fetch at a time for each root.
func (t *Tracker) fetchMissingRSALists() {
	list := t.GetList()
	if t.rsaFetches == nil || list == nil || list.Receipt == nil {
		return
	}
	for _, root := range list.Bundle.RSARoots {
		if held := list.rsaLists[root.RSAID]; !t.rsaFetches[root.RSAID] && (held == nil || held.Number.Cmp(list.Number) != 0) {
			t.rsaFetches[root.RSAID] = true
			t.fetchHeldRSAList(root.RSAID, 0)
		}
	}
}

func (t *Tracker) fetchHeldRSAList(id schema.RSARootID, failureCount int) {
	scope := t.env.Lifetime.WithTimeout(fetchTimeout)
	t.FetchRSAList(scope, t.GetList(), id, env.CloseBefore(scope, func(signed *x509.RevocationList, err error) {
		switch held := t.GetList(); {
		case t.env.Lifetime.Err() != nil:
		case held.Bundle.FindRSARoot(id) == nil:
			delete(t.rsaFetches, id)
		case err != nil:
			t.env.Logger.Warn("cannot fetch the revocation list of an RSA root", "root", id, "error", err)
			t.env.Lifetime.After(backoff.Compute(t.env.Random, time.Second/4, defaultInterval/4, failureCount+1), func() { t.fetchHeldRSAList(id, failureCount+1) })
		default:
			delete(t.rsaFetches, id)
			t.editSnapshot(func(next *snapshot) {
				next.list = held.withRSALists(map[schema.RSARootID]*x509.RevocationList{id: signed})
			})
			t.fetchMissingRSALists()
		}
	}))
}

// LacksRSAList reports whether l is for a workload that trusts the RSA roots, and the CRL of one is missing or has an earlier number.
func LacksRSAList(l *List) bool {
	for _, root := range l.Bundle.RSARoots {
		if held := l.rsaLists[root.RSAID]; l.Bundle.TrustsRSA && (held == nil || held.Number.Cmp(l.Number) != 0) {
			return true
		}
	}
	return false
}
