package reconcile

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

// Before state version 4 there is no incarnation and no listing. An endpoint follows the mark of a sender, whose heartbeats
// are in the name syncs, and the committed state is only what this process's receipts show. This file serves a host
// until the version is raised.

const (
	// A raise is noticed within this time, which spreads the registrations of the whole fleet.
	versionPollInterval = 20 * time.Second
	// The first state versions with endpoint options and releases, with sender IDs, and with incarnations.
	optionsVersion, senderVersion, incarnationVersion = 2, 3, 4
)

func hasIncarnations(stateVersion uint16) bool { return stateVersion >= incarnationVersion }

type version3State struct {
	// stateVersion is 0 unless the requests are for a version without incarnations.
	stateVersion uint16
	// sender is 0 for a process with a successor, whose endpoints must outlast it.
	sender schema.SenderID
	// isSending lasts from the first request until every endpoint belongs to an incarnation.
	isSending bool
	isMarked  bool
	// watch is the scope of the watch of the mark and of the version.
	watch *sched.Scope
}

func (v *version3State) isActive() bool { return v.stateVersion != 0 }

func (v *version3State) lacksOptions() bool { return v.isActive() && v.stateVersion < optionsVersion }

func (v *version3State) addSender(options *schema.EndpointOptions) {
	if v.isActive() && !v.lacksOptions() {
		options.Sender, options.IsMonitored, v.isSending = v.sender, true, true
	}
}

// mayBeOutdated reports whether a raise of the version may have caused refusal.
func (v *version3State) mayBeOutdated(refusal schema.Refusal) bool {
	return v.isActive() && refusal.Code == schema.Conflict
}

// GetVersion3Sender returns the sender of the heartbeats that name syncs must carry, if they must.
func (r *Reconciler) GetVersion3Sender() (_ schema.SenderID, isSending bool) {
	return r.version3.sender, r.version3.isSending
}

func (r *Reconciler) startVersion3(stateVersion uint16) {
	r.stopHeartbeats()
	v := &r.version3
	if stateVersion != v.stateVersion {
		if v.sender = 0; r.Process == "" && stateVersion >= senderVersion {
			v.sender = 1 + schema.SenderID(r.nonce)%(heartbeat.HostFlag-1)
		}
		for _, rec := range r.records {
			rec.isForced = rec.isForced || rec.committed != nil
		}
	}
	if v.watch != nil {
		v.watch.Close()
	}
	v.stateVersion, v.watch = stateVersion, r.Lifetime.NewChild()
	// An undecided endpoint of a predecessor needs heartbeats before any request.
	v.isSending = !v.lacksOptions() && (v.isSending || r.Process != "")
	r.pollStateVersion(v.watch, r.drawDuration(versionPollInterval))
	if !v.lacksOptions() {
		r.watchSenderMark(v.watch)
	}
	r.enterLiveState()
}

func (r *Reconciler) pollStateVersion(scope *sched.Scope, delay time.Duration) {
	scope.After(delay, func() {
		if r.Cluster.GetStateVersion() > r.version3.stateVersion {
			r.readIncarnation(r.Cluster.GetHead)
		}
		r.pollStateVersion(scope, versionPollInterval)
	})
}

// watchSenderMark clears each mark of the sender, after the withdrawals that are due.
func (r *Reconciler) watchSenderMark(scope *sched.Scope) {
	v, isClearing := &r.version3, false
	var clearMark func()
	clearMark = func() {
		if !v.isMarked || isClearing {
			return
		}
		isClearing = true
		retry := func() { // By then a fresh answer reflects the request.
			scope.After(names.MaxStaleness, func() { isClearing = false; clearMark() })
		}
		if r.state != stateLive {
			retry()
			return
		}
		r.withdrawOutdatedEndpoints(func() {
			r.enterLiveState()
			call := scope.WithTimeout(requestTimeout)
			r.Cluster.Execute(call, 0, func(*schema.Head) schema.Operation { return schema.NewMarkUp(r.version3.sender) }, func(_ *schema.Receipt, err error) {
				if call.Close(); err == nil {
					r.Logger.Warn("the cluster had marked this host down; its endpoints are restored")
				}
				retry()
			})
		})
	}
	r.Cluster.Watch(scope, names.GetDownHostQuery(schema.PublicKeyOf(r.Cluster.GetHostKey()), r.version3.sender), func(answer names.Answer) {
		v.isMarked = len(answer.Endpoints) > 0
		clearMark()
	})
}

// endVersion3 keeps the heartbeats of the sender until the incarnation has replaced its endpoints.
func (r *Reconciler) endVersion3() {
	v := &r.version3
	if !v.isActive() {
		return
	}
	v.watch.Close()
	v.stateVersion, v.isMarked, v.watch = 0, false, r.Lifetime.NewChild()
	for _, rec := range r.records { // The listing lacks an endpoint that is still to be withdrawn.
		rec.isForced = rec.isForced || !r.isConverged(rec)
	}
	scope := v.watch
	var endHeartbeats func()
	endHeartbeats = func() {
		isPending := r.state != stateLive && r.state != stateIdle
		for _, rec := range r.records {
			isPending = isPending || !r.isConverged(rec) && findRefusal(rec.err).Code == 0
		}
		if v.isSending = v.isSending && isPending; v.isSending {
			scope.After(heartbeat.Interval, endHeartbeats)
		}
	}
	scope.After(heartbeat.Interval, endHeartbeats)
}

// retryIfVersion3HasEnded calls retry if err is the definite rejection of a request that was made for an earlier version, and otherwise done.
func (r *Reconciler) retryIfVersion3HasEnded(scope *sched.Scope, sentVersion uint16, err error, retry, done func()) {
	if sentVersion == 0 || !peers.IsRejected(err, schema.Conflict) {
		done()
		return
	}
	r.Cluster.GetHead(scope, func(head *schema.Head, headErr error) {
		if headErr != nil || head.Seal.StateVersion <= sentVersion {
			done()
			return
		}
		if r.version3.stateVersion == sentVersion && r.state == stateLive {
			r.readIncarnation(r.Cluster.GetHead)
		}
		retry()
	})
}
