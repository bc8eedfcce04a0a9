package rsaissuer

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

const (
	// MaxBacklog is the number of certificates beyond which a coordinator should admit no request.
	MaxBacklog = 64
	// challengeLifetime is how long the shares of a member are ignored if it does not prove one that is in doubt.
	challengeLifetime = 10 * time.Minute
)

// The errors of Sign, beside those of Config.LoadMessage.
var (
	ErrTimeout    = errors.New("too few members have sent a valid RSA signature share")
	ErrUnknownKey = errors.New("the RSA root is retired or unknown")
)

var errInvalidProof = errors.New("the proof of an RSA signature share is invalid")

type coordinator struct {
	jobs map[Target]*job
	// challenges holds, for each member that has sent a share for a job with a failed combination, the request to prove it.
	challenges map[schema.MemberID]*challenge
}

type job struct {
	target   Target
	key      *Key
	isUrgent bool
	deadline time.Duration
	// message is nil until it is loaded.
	message     *thresholdrsa.Message
	shares      map[schema.MemberID][]byte
	isCombining bool
	// isInDoubt says that each share is challenged, so that one round trip finds every liar.
	isInDoubt bool
	waiters   []func([]byte, error)
}

type challenge struct {
	proofRequest
	key         *Key
	deadline    time.Duration
	isVerifying bool
}

// Sign calls done with the signature of target, whose entry must be durable here. An urgent target overtakes the others.
func (i *Issuer) Sign(target Target, isUrgent bool, done func(signature []byte, err error)) {
	if running := i.jobs[target]; running != nil {
		running.waiters = append(running.waiters, done)
		return
	}
	key := i.FindKey(target.Root)
	if key == nil {
		done(nil, ErrUnknownKey)
		return
	}
	j := &job{target: target, key: key, isUrgent: isUrgent, deadline: i.Scheduler.Now() + Timeout, shares: map[schema.MemberID][]byte{}, waiters: []func([]byte, error){done}}
	i.jobs[target] = j
	i.requestShares(j)
	var loaded thresholdrsa.Message
	var err error
	i.Scheduler.Go(sched.Bulk, func() { loaded, err = i.LoadMessage(target) }, func() {
		if j.message = &loaded; err != nil {
			i.finishJob(j, nil, err)
		}
		i.combineShares(j)
	})
}

func (i *Issuer) requestShares(j *job) {
	switch {
	case i.jobs[j.target] != j:
	case i.FindKey(j.target.Root) == nil:
		i.finishJob(j, nil, ErrUnknownKey)
	case i.Scheduler.Now() >= j.deadline:
		i.finishJob(j, nil, ErrTimeout)
	default:
		for _, holder := range j.key.Holders {
			if j.shares[holder] == nil {
				i.sendMessage(holder, &shareRequest{j.target, j.isUrgent})
			}
		}
		i.Scheduler.After(retransmissionInterval, func() { i.requestShares(j) })
	}
}

func (i *Issuer) finishJob(j *job, signature []byte, err error) {
	if i.jobs[j.target] == j {
		delete(i.jobs, j.target)
		for _, done := range j.waiters {
			done(signature, err)
		}
	}
}

func (i *Issuer) receiveShare(from schema.MemberID, reply *shareReply) {
	if j := i.jobs[reply.Target]; j != nil && j.shares[from] == nil && len(reply.Share) > 0 && slices.Contains(j.key.Holders, from) {
		if j.shares[from] = slices.Clone(reply.Share); j.isInDoubt {
			i.challengeShare(j, from)
		}
		i.combineShares(j)
	}
}

// combineShares uses only the shares of members without a challenge.
func (i *Issuer) combineShares(j *job) {
	selected := map[int][]byte{}
	for index, holder := range j.key.Holders {
		if j.shares[holder] != nil && i.challenges[holder] == nil && len(selected) < j.key.Threshold {
			selected[index] = j.shares[holder]
		}
	}
	if i.jobs[j.target] != j || j.isCombining || j.message == nil || len(selected) < j.key.Threshold {
		return
	}
	j.isCombining = true
	var signature []byte
	var err error
	i.Scheduler.Go(sched.Bulk, func() { signature, err = j.key.Combine(*j.message, selected) }, func() {
		if j.isCombining = false; err == nil {
			i.finishJob(j, signature, nil)
			return
		}
		// A challenge that is already open may explain the failure. If it does not, the next combination fails too.
		indexes := slices.Sorted(maps.Keys(selected))
		if !slices.ContainsFunc(indexes, func(index int) bool { return i.challenges[j.key.Holders[index]] != nil }) {
			j.isInDoubt = true
			for _, holder := range j.key.Holders {
				i.challengeShare(j, holder)
			}
		}
		i.combineShares(j)
	})
}

// challengeShare does nothing if member has sent no share for j, or already has a challenge.
func (i *Issuer) challengeShare(j *job, member schema.MemberID) {
	if j.shares[member] != nil && i.challenges[member] == nil {
		added := &challenge{proofRequest: proofRequest{j.target.Root, *j.message, j.shares[member]}, key: j.key, deadline: i.Scheduler.Now() + challengeLifetime}
		i.challenges[member] = added
		i.requestProof(member, added)
	}
}

func (i *Issuer) requestProof(member schema.MemberID, open *challenge) {
	switch {
	case i.challenges[member] != open:
	case i.Scheduler.Now() >= open.deadline || i.FindKey(open.Root) == nil:
		i.endChallenge(member)
	default:
		i.sendMessage(member, &open.proofRequest)
		i.Scheduler.After(retransmissionInterval, func() { i.requestProof(member, open) })
	}
}

// receiveProof verifies at most one invalid proof for each challenge.
func (i *Issuer) receiveProof(from schema.MemberID, reply *proofReply) {
	open := i.challenges[from]
	if open == nil || open.isVerifying || open.Message.Digest != reply.Digest {
		return
	}
	open.isVerifying = true
	proof, isValid := slices.Clone(reply.Proof), false
	i.Scheduler.Go(sched.Bulk, func() {
		isValid = open.key.VerifyShare(slices.Index(open.key.Holders, from), open.Message, open.Share, proof)
	}, func() {
		if !isValid {
			i.ReportCulprit(from, errInvalidProof)
		} else if i.challenges[from] == open {
			i.endChallenge(from)
		}
	})
}

func (i *Issuer) endChallenge(member schema.MemberID) {
	delete(i.challenges, member)
	for _, j := range slices.SortedFunc(maps.Values(i.jobs), func(a, b *job) int {
		return cmp.Or(cmp.Compare(a.target.Index, b.target.Index), cmp.Compare(a.target.Root, b.target.Root))
	}) {
		i.combineShares(j)
	}
}
