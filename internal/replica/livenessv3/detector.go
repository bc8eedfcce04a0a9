package livenessv3

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	tickInterval = 500 * time.Millisecond
	// A pause of the process or a loss of the quorum is an outage if it exceeds maxInterruption.
	maxInterruption = 3 * time.Second
	// After a start, an outage or a change of keys, a host has firstSyncTimeout for the sync that tells it the
	// members and a head. Only its next sync can carry a heartbeat that is valid and dated.
	firstSyncTimeout = heartbeat.Timeout
	// reconnectDelay is the time from a member's first tick with a quorum until the hosts can sync.
	reconnectDelay = 3 * time.Second
	// maxKeysPerJob keys take about 60 ms to derive.
	maxKeysPerJob = 1024
)

// A Detector is one member's part in marking hosts down. Its methods run on the loop.
type Detector struct {
	config liveness.Config
	// hearsHosts reports whether other heartbeats show that the hosts reach the cluster.
	hearsHosts func() bool
	tracker    tracker
	polling
	transfer deadlineTransfer

	// membership is that of the last tick. In it, self has key, or is 0.
	membership *schema.Membership
	self       schema.MemberID
	key        ed25519.PrivateKey
	deriver    *heartbeat.KeyDeriver
	// activeAt is the time of the last tick with a quorum.
	activeAt time.Duration

	// The tracker has the hosts of scanned once it has applied changes. isUpdating is set during work off the loop.
	scanned    *state.View
	changes    []state.HostLiveness
	isUpdating bool
	// hasNewKey is set from a change of key until the scan that lists every host for it.
	hasNewKey bool
	// hasAllHosts is set once the tracker has every host of the first scan.
	hasAllHosts bool

	peerLimits liveness.PeerLimits
}

// Start returns a running Detector.
func Start(config liveness.Config, hearsHosts func() bool) *Detector {
	d := &Detector{config: config, hearsHosts: hearsHosts, polling: newPolling(), peerLimits: liveness.PeerLimits{}}
	d.transfer.reportedAt = map[schema.MemberID]time.Duration{}
	sched.Every(config.Scheduler, tickInterval, d.runTick)
	return d
}

// RecordHeartbeats takes untrusted heartbeats, before this member attests to the round that has them.
func (d *Detector) RecordHeartbeats(heartbeats []heartbeat.Heartbeat) {
	now := d.config.Scheduler.Now()
	d.adoptSigningKey(now)
	d.tracker.wallTimeOrigin = d.config.Scheduler.WallTime().Add(-now)
	for _, received := range heartbeats {
		d.tracker.recordHeartbeat(now, received)
	}
}

// AddStats returns stats with those of d added.
func (d *Detector) AddStats(stats liveness.Stats) liveness.Stats {
	now := d.config.Scheduler.Now()
	stats.ExpectedHosts += d.tracker.countHosts()
	stats.SuspectedHosts += len(d.suspicions[d.self].Hosts)
	stats.Heartbeats += d.tracker.heartbeatCount
	stats.IsAbstaining = stats.IsAbstaining || d.tracker.hasUncertainHost(now) || d.isAbstaining(now)
	return stats
}

// Receive handles a payload from the Detector of an authenticated peer. It returns an error if that is faulty.
func (d *Detector) Receive(from schema.MemberID, payload []byte) error {
	now := d.config.Scheduler.Now()
	if d.self == 0 || d.membership.ByID(from) == nil || !d.peerLimits.AdmitPayload(now, from, payload) {
		return nil
	}
	message, err := Messages.Unmarshal(payload)
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case *Suspicion:
		d.suspicions[from] = receivedSuspicion{*message, now}
	case *PollRequest:
		if reply := d.answerPoll(message); reply != nil {
			d.config.Send(from, Messages.Marshal(reply))
		}
	case *liveness.PollReply:
		return d.receiveVote(from, message)
	case *liveness.DeadlineRequest:
		d.reportDeadlines(now, from, message)
	case *DeadlineReport:
		d.receiveDeadlines(now, from, message)
	}
	return nil
}

func (d *Detector) broadcast(message wire.Message) {
	payload := Messages.Marshal(message)
	for _, member := range d.membership.Members {
		if member.ID != d.self {
			d.config.Send(member.ID, payload)
		}
	}
}

func (d *Detector) runTick() {
	now, view := d.config.Scheduler.Now(), d.config.GetView()
	d.tracker.recordSize(now, view.LogSize())
	if now-d.activeAt > maxInterruption && len(d.tracker.hosts) > 0 {
		d.tracker.restartObservation(now)
	}
	if d.tracker.checkIsolation(now) && !d.hearsHosts() {
		d.isolatedUntil = now + heartbeat.Timeout
	}
	if !d.config.IsInQuorum() {
		return
	}
	d.activeAt = now
	d.adoptMembership(now, view.Membership())
	if d.self != 0 {
		d.updateHosts(view)
		d.transferDeadlines(now)
		var silent []*trackedHost
		if !d.isAbstaining(now) {
			silent = d.tracker.listSilentHosts(now)
		}
		silent = silent[:min(len(silent), MaxSuspects)]
		d.announceSuspects(now, silent)
		d.closePolls(now)
		d.startPolls(now, silent)
	}
}

func (d *Detector) adoptMembership(now time.Duration, next *schema.Membership) {
	if !liveness.KeepsHeartbeats(d.membership, next) {
		d.tracker.restartObservation(now)
	}
	d.adoptSigningKey(now)
	d.membership, d.self = next, 0
	if member := next.ByKey(schema.PublicKeyOf(d.key)); member != nil {
		d.self = member.ID
	}
}

// adoptSigningKey starts to derive the hosts' keys again, if the replica's key has changed.
func (d *Detector) adoptSigningKey(now time.Duration) {
	key := d.config.GetSigningKey()
	if key.Equal(d.key) {
		return
	}
	d.tracker.outdateKeys(now)
	d.self = 0 // until the next tick finds key in the membership
	d.key, d.deriver, d.hasNewKey = slices.Clone(key), heartbeat.NewKeyDeriver(d.config.Genesis, key), true
}

// updateHosts takes one step towards tracking the monitored hosts of view.
func (d *Detector) updateHosts(view *state.View) {
	switch {
	case d.isUpdating:
	case len(d.changes) > 0 && !d.hasNewKey:
		d.applyChanges()
	case view != d.scanned || d.hasNewKey:
		isFirstScan := !view.HasHostTombstonesSince(d.scanned)
		previous := d.scanned
		if isFirstScan || d.hasNewKey {
			previous = nil
		}
		if isFirstScan {
			d.tracker.removeAllHosts()
			d.scanned, d.hasAllHosts = nil, false
		}
		var changes []state.HostLiveness
		d.runOffLoop(func() { changes = view.ListHostChanges(previous) }, func() {
			if now := d.config.Scheduler.Now(); isFirstScan && slices.ContainsFunc(changes, state.HostLiveness.IsTracked) {
				d.tracker.restartObservation(now)
			}
			d.scanned, d.changes, d.hasNewKey = view, changes, false
			d.applyChanges()
		})
	}
}

// applyChanges applies the first changes, as far as they need at most maxKeysPerJob new keys.
func (d *Detector) applyChanges() {
	var added []state.HostLiveness
	for ; len(d.changes) > 0 && len(added) < maxKeysPerJob; d.changes = d.changes[1:] {
		change := d.changes[0]
		known := d.tracker.findHost(change.Name)
		isTracked := change.IsTracked()
		isKnown := isTracked && known != nil && known.id == heartbeat.GetHostID(change.Key)
		lacksKey := isTracked && (!isKnown || known.isKeyOutdated)
		if isKnown {
			d.tracker.setSenders(d.config.Scheduler.Now(), change.Name, change.Senders, !change.IsExpected)
		} else {
			d.tracker.removeHost(change.Name)
		}
		if lacksKey {
			added = append(added, change)
		}
	}
	if len(added) == 0 {
		d.hasAllHosts = true
		return
	}
	keys, deriver := make([]heartbeat.Key, len(added)), d.deriver
	d.runOffLoop(func() {
		for index, host := range added {
			keys[index], _ = deriver.DeriveKey(host.Key) // an enrolled key is valid
		}
	}, func() {
		now := d.config.Scheduler.Now()
		for index, host := range added {
			if known := d.tracker.findHost(host.Name); known != nil {
				known.key, known.isKeyOutdated = keys[index], false
				continue
			}
			tracked := trackedHost{publicKey: host.Key, key: keys[index], addedAt: now, id: heartbeat.GetHostID(host.Key), name: host.Name}
			d.tracker.startObservation(&tracked, now)
			d.tracker.addHost(tracked)
			d.tracker.setSenders(now, host.Name, host.Senders, !host.IsExpected)
		}
		d.applyChanges()
	})
}

// runOffLoop omits done if the signing key has changed during work.
func (d *Detector) runOffLoop(work, done func()) {
	deriver := d.deriver
	d.isUpdating = true
	d.config.Scheduler.Go(sched.Bulk, work, func() {
		d.isUpdating = false
		if d.deriver == deriver {
			done()
		}
	})
}
