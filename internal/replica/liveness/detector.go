package liveness

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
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
	// maxKeysPerTick keeps the derivation of keys below a sixth of a core.
	maxKeysPerTick = 1024
	// A peer may send peerByteRate bytes a second, and each message counts as at least minMessageCost.
	peerByteRate, minMessageCost = 5 << 20, 32 << 10
)

// Config holds the inputs of a Detector. Its functions are called on the loop.
type Config struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	Random    io.Reader
	Genesis   schema.Hash
	// GetView returns the state at the committed head.
	GetView func() *state.View
	// GetSigningKey returns the replica's current key, and IsInQuorum whether it votes and hears a quorum vote.
	GetSigningKey func() ed25519.PrivateKey
	IsInQuorum    func() bool
	// Send delivers payload to the Receive method of a peer's Detector. It may drop it.
	Send func(to schema.MemberID, payload []byte)
	// Submit commits an encoded request.
	Submit func(request []byte, reply func(protocol.Message))
}

// A Detector is one member's part in marking hosts down. Its methods run on the loop.
type Detector struct {
	config  Config
	tracker tracker
	polling
	transfer deadlineTransfer

	// membership is that of the last tick. In it, self has key, or is 0.
	membership *schema.Membership
	self       schema.MemberID
	key        ed25519.PrivateKey
	deriver    *heartbeat.KeyDeriver
	// onDemandKeyCount counts the keys that deriveOutdatedKey has derived with deriver.
	onDemandKeyCount int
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

	peerLimits map[schema.MemberID]*rate.Limiter
}

// Start returns a running Detector.
func Start(config Config) *Detector {
	d := &Detector{config: config, polling: newPolling(), peerLimits: map[schema.MemberID]*rate.Limiter{}}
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
		d.deriveOutdatedKey(received)
		d.tracker.recordHeartbeat(now, received)
	}
}

// deriveOutdatedKey derives the key that received needs after a rotation, since the tracker must otherwise count it
// unverified. It blocks the loop, so it derives at most maxKeysPerTick keys for each rotation.
func (d *Detector) deriveOutdatedKey(received heartbeat.Heartbeat) {
	index, found := d.tracker.indexByID[received.GetHost()]
	if !found || d.onDemandKeyCount >= maxKeysPerTick {
		return
	}
	if host := &d.tracker.hosts[index]; host.isKeyOutdated && !host.isSender {
		host.key, _ = d.deriver.DeriveKey(host.publicKey) // an enrolled key is valid
		host.isKeyOutdated = false
		d.onDemandKeyCount++
	}
}

// Stats describes a Detector.
type Stats struct {
	// ExpectedHosts counts those that should send heartbeats, and SuspectedHosts those of them that are silent.
	ExpectedHosts, SuspectedHosts int
	// Heartbeats counts the valid ones of expected hosts since the start, copies included.
	Heartbeats uint64
	// IsAbstaining is set while the member would vote against no host.
	IsAbstaining bool
}

// GetStats returns the current Stats.
func (d *Detector) GetStats() Stats {
	now := d.config.Scheduler.Now()
	return Stats{d.tracker.countHosts(), len(d.suspicions[d.self].Hosts), d.tracker.heartbeatCount, d.tracker.hasUncertainHost(now) || d.isAbstaining(now)}
}

// Receive handles a payload from the Detector of an authenticated peer. It returns an error if that is faulty.
func (d *Detector) Receive(from schema.MemberID, payload []byte) error {
	if d.self == 0 || d.membership.ByID(from) == nil {
		return nil
	}
	if d.peerLimits[from] == nil {
		d.peerLimits[from] = rate.NewLimiter(peerByteRate, peerByteRate)
	}
	now := d.config.Scheduler.Now()
	if !d.peerLimits[from].AllowN(time.Time{}.Add(now), max(len(payload), minMessageCost)) {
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
	case *PollReply:
		return d.receiveVote(from, message)
	case *DeadlineRequest:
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
	isIsolated := d.tracker.checkIsolation(now)
	if isIsolated {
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

// adoptMembership restarts the observation if earlier heartbeats may not have reached a correct member of every
// quorum of next. A new member has no deadline but those of such a quorum.
func (d *Detector) adoptMembership(now time.Duration, next *schema.Membership) {
	if previous := d.membership; previous != nil && next.Quorum() <= len(previous.Members)-previous.Quorum()+next.MaxFaulty() {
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
	d.onDemandKeyCount = 0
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

// applyChanges applies the first changes, as far as they need at most maxKeysPerTick new keys.
func (d *Detector) applyChanges() {
	var added []state.HostLiveness
	for ; len(d.changes) > 0 && len(added) < maxKeysPerTick; d.changes = d.changes[1:] {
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
		d.hasAllHosts = d.hasAllHosts || len(d.changes) == 0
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
