package signing

import (
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// maxRSAWaiters bounds the calls that wait for the signature of a CRL.
const maxRSAWaiters = 1 << 14

// rsaLists holds the CRLs of RSA roots. They are signed apart from a publication, which so needs no RSA share.
type rsaLists struct {
	// signatures outlasts each recent publication, so no caller can have one signed twice.
	signatures  map[rsaissuer.Target][]byte
	waiterCount int
	// servedIndexes has the numbers of the last maxRecentLists served publications.
	servedIndexes []int64
	// latest has the last signed CRL of each root, and isSigning the roots whose next is being signed.
	latest    map[schema.RSARootID]signedRSAList
	isSigning map[schema.RSARootID]bool
}

type signedRSAList struct {
	// index is the CRL number.
	index int64
	der   []byte
}

func (l *rsaLists) recordServedIndex(index int64) {
	l.servedIndexes = append(slices.Delete(l.servedIndexes, 0, max(0, len(l.servedIndexes)+1-maxRecentLists)), index)
}

// isRSAListOffered reports whether a call may have the CRL with the number index signed. During a stream of revocations, a long
// list is no longer among the last executed ones when it reaches a host, but it is among those that its replica has served.
func (r *RevocationCache) isRSAListOffered(index int64) bool {
	return r.Signer.history.isRecent(index) || slices.Contains(r.rsa.servedIndexes, index) && r.Signer.history.contains(index)
}

// findRSAList is FindList for the RSA roots.
func (r *RevocationCache) findRSAList(name string) ([]byte, error) {
	for _, key := range r.Committer.GetView().ListRSAKeys() {
		root := key.Issuer.Root
		if !key.SignsRevocationLists() || root.FormatRevocationListName() != name {
			continue
		}
		if list, isSigned := r.rsa.latest[root]; isSigned && r.isCurrent(list.index) {
			return list.der, nil
		}
		return nil, ErrListOutdated
	}
	return nil, ErrUnknownList
}

// ServeRSASignature either returns a refusal or arranges for reply to be called.
func (r *RevocationCache) ServeRSASignature(call *protocol.GetRSASignature, reply func(protocol.Message)) *schema.Refusal {
	target := rsaissuer.Target{Root: call.Root, Index: call.ListIndex}
	switch {
	case !r.IsResumed() || call.ListIndex >= r.Committer.GetView().LogSize() || !r.isRSAListOffered(call.ListIndex):
		return protocol.RefuseFor(time.Second, schema.Unavailable, "%s has no recent revocation list with index %d", r.Name, call.ListIndex)
	case r.IsStopped() && r.rsa.signatures[target] == nil:
		return protocol.RefuseFor(time.Second, schema.Unavailable, "%s is read-only, and has no RSA signature of the revocation list with index %d", r.Name, call.ListIndex)
	case r.rsa.waiterCount >= maxRSAWaiters && r.rsa.signatures[target] == nil:
		return protocol.RefuseFor(time.Second, schema.Overloaded, "%d calls wait for an RSA signature", maxRSAWaiters)
	}
	r.rsa.waiterCount++
	r.signRSAList(target, func(signature []byte, err error) {
		if r.rsa.waiterCount--; err != nil {
			reply(RefuseLogged(call.ListIndex, err))
		} else {
			reply(&protocol.RSASignature{Signature: signature})
		}
	})
	return nil
}

func (r *RevocationCache) signRSAList(target rsaissuer.Target, done func([]byte, error)) {
	if signature := r.rsa.signatures[target]; signature != nil {
		done(signature, nil)
		return
	}
	r.Signer.SignRSA(target, target.Index >= r.served.GetIndex(), func(signature []byte, err error) {
		if err == nil && r.rsa.signatures[target] == nil {
			maps.DeleteFunc(r.rsa.signatures, func(cached rsaissuer.Target, _ []byte) bool { return !r.isRSAListOffered(cached.Index) })
			r.rsa.signatures[target] = signature
		}
		done(signature, err)
	})
}

// signLatestRSALists has the served publication signed before a client asks, so that it can be read without a quorum.
func (r *RevocationCache) signLatestRSALists() {
	view, latest := r.Committer.GetView(), r.latest
	maps.DeleteFunc(r.rsa.latest, func(root schema.RSARootID, _ signedRSAList) bool { return view.FindRSAKey(root) == nil })
	for _, key := range view.ListRSAKeys() {
		root := key.Issuer.Root
		if latest == nil || !key.SignsRevocationLists() || r.rsa.isSigning[root] || r.rsa.latest[root].index == latest.Index || !r.isRSAListOffered(latest.Index) || !r.HasQuorum() {
			continue
		}
		r.rsa.isSigning[root] = true
		r.signRSAList(rsaissuer.Target{Root: root, Index: latest.Index}, func(signature []byte, err error) {
			if err != nil {
				r.Logger.Warn("cannot sign the revocation list of an RSA root", "root", root, "error", err)
				r.Scheduler.After(time.Second, func() { delete(r.rsa.isSigning, root) })
				return
			}
			var der []byte
			r.Scheduler.Go(sched.Bulk, func() {
				tbs, _ := pki.DeriveRSARevocationListTBS(latest.Lists[0].JoinTBS(), &key.Issuer) // It has just been signed.
				der = pki.AssembleRSA(tbs, signature)
			}, func() {
				delete(r.rsa.isSigning, root)
				r.rsa.latest[root] = signedRSAList{latest.Index, der}
			})
		})
	}
}
