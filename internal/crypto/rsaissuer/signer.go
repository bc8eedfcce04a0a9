package rsaissuer

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

const (
	// yieldDuration is how long another issuer's certificate limits the workers. From about 30 a second that is always.
	yieldDuration = 100 * time.Millisecond
	// maxQueueLength bounds the tasks of one coordinator. It repeats those that are dropped.
	maxQueueLength = 4 * MaxBacklog
	// maxCachedShares lets the coordinators of a hedged request, or of a CRL, share one computation.
	maxCachedShares = 4096
)

// A task is a peer's request.
type task struct {
	target   Target
	isUrgent bool
	// claim is nil unless the task is to prove a share.
	claim    *proofRequest
	deadline time.Duration
}

// A shareKey has the message, since a recovery can give an index another entry.
type shareKey struct {
	root    schema.RSARootID
	message thresholdrsa.Message
}

type signer struct {
	queues map[schema.MemberID][]task
	// usages has the workers' time that each peer's tasks have taken. A peer that has been idle resumes from startUsage,
	// the usage at the start of the latest task. One task for a long CRL takes as long as many for certificates.
	usages      map[schema.MemberID]time.Duration
	startUsage  time.Duration
	workerCount int
	// yieldsUntil is yieldDuration after the latest ObserveOtherCertificate.
	yieldsUntil time.Duration
	shares      map[shareKey][]byte
}

func (i *Issuer) enqueueTask(from schema.MemberID, added task) {
	queue := i.queues[from]
	added.deadline = i.Scheduler.Now() + Timeout
	switch {
	case len(queue) >= maxQueueLength && !added.isUrgent, len(queue) >= 2*maxQueueLength:
	case slices.ContainsFunc(queue, func(other task) bool { return other.target == added.target }):
	case added.isUrgent:
		i.queues[from] = slices.Insert(queue, 0, added)
	default:
		i.queues[from] = append(queue, added)
	}
	i.ResumeTasks()
}

// ObserveOtherCertificate must be called when the log has gained a certificate of another issuer.
func (i *Issuer) ObserveOtherCertificate() { i.yieldsUntil = i.Scheduler.Now() + yieldDuration }

// getWorkerLimit does not apply to the first worker. A share holds its core for 4 ms and cannot yield it, so on four cores
// a second worker adds about 25 ms to the p99 of other certificates. See journal/rsa-issuer.md.
func (i *Issuer) getWorkerLimit() int {
	switch {
	case i.IsBusy():
		return 0
	case i.Scheduler.Now() < i.yieldsUntil:
		return i.CoreCount / 4
	default:
		return i.CoreCount * 3 / 4
	}
}

// ResumeTasks must be called when the log has grown.
func (i *Issuer) ResumeTasks() {
	for i.workerCount == 0 || i.workerCount < i.getWorkerLimit() {
		from, next, found := i.takeTask()
		if !found {
			return
		}
		if key := i.FindKey(next.target.Root); key != nil && key.Share != nil {
			i.workerCount++
			i.startUsage = max(i.startUsage, i.usages[from])
			i.usages[from] = i.startUsage + 1 // Peers with equal usages alternate.
			startedAt := i.Scheduler.Now()
			i.runTask(from, key, next, func() {
				i.workerCount--
				i.usages[from] += i.Scheduler.Now() - startedAt
				i.ResumeTasks()
			})
		}
	}
}

// takeTask returns the first available task of the peer with the least usage that has one.
func (i *Issuer) takeTask() (from schema.MemberID, next task, found bool) {
	if len(i.queues) == 0 {
		return 0, next, false
	}
	peers, now := slices.Sorted(maps.Keys(i.queues)), i.Scheduler.Now()
	slices.SortStableFunc(peers, func(a, b schema.MemberID) int { return cmp.Compare(i.usages[a], i.usages[b]) })
	for _, peer := range peers {
		queue := slices.DeleteFunc(i.queues[peer], func(queued task) bool { return queued.deadline < now })
		index := slices.IndexFunc(queue, func(queued task) bool { return queued.claim != nil || i.IsAvailable(queued.target.Index) })
		if index >= 0 {
			from, next, found = peer, queue[index], true
			queue = slices.Delete(queue, index, index+1)
		}
		if i.queues[peer] = queue; len(queue) == 0 {
			delete(i.queues, peer)
		}
		if found {
			break
		}
	}
	return from, next, found
}

func (i *Issuer) runTask(from schema.MemberID, key *Key, next task, done func()) {
	if next.claim != nil {
		i.proveShare(from, key, next.claim, done)
		return
	}
	cacheKey := shareKey{root: next.target.Root}
	var err error
	i.Scheduler.Go(sched.Bulk, func() { cacheKey.message, err = i.LoadMessage(next.target) }, func() {
		share := i.shares[cacheKey]
		reply := func() {
			if err == nil && i.IsAvailable(next.target.Index) {
				i.sendMessage(from, &shareReply{next.target, share})
			}
			done()
		}
		if err != nil || share != nil {
			reply()
			return
		}
		i.Scheduler.Go(sched.Bulk, func() { share = key.SignShare(key.Share, cacheKey.message) }, func() {
			if len(i.shares) == maxCachedShares {
				clear(i.shares)
			}
			i.shares[cacheKey] = share
			reply()
		})
	})
}

// proveShare answers only a peer that already has the right share, so it signs nothing.
func (i *Issuer) proveShare(from schema.MemberID, key *Key, claim *proofRequest, done func()) {
	nonce := make([]byte, thresholdrsa.MaxProofLength)
	_, err := io.ReadFull(i.Random, nonce)
	var proof []byte
	share := i.shares[shareKey{claim.Root, claim.Message}]
	i.Scheduler.Go(sched.Bulk, func() {
		defer clear(nonce)
		if share == nil {
			share = key.SignShare(key.Share, claim.Message)
		}
		if err == nil && subtle.ConstantTimeCompare(share, claim.Share) == 1 {
			proof, _ = key.ProveShare(bytes.NewReader(nonce), slices.Index(key.Holders, i.Self), key.Share, claim.Message, claim.Share) // The nonce is long enough.
		}
	}, func() {
		if proof != nil {
			i.sendMessage(from, &proofReply{claim.Message.Digest, proof})
		}
		done()
	})
}
