package liveness

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// maxKeysPerJob keys take 1 to 4 ms to derive, for which the verification of requests may wait. A host cannot be heard
// without its key, so maxConcurrentJobs derive those of new hosts. After a rotation the previous keys serve, and one job does.
const maxKeysPerJob, maxConcurrentJobs = 128, 8

// A tracker that is maxTrackerLag behind the state may lack a host's rotated key for too long, so that counts as an outage.
// So the scan, and the derivation for up to maxKeysPerJob new hosts, must not wait behind bulk jobs, which hosts can cause.
const maxTrackerLag = heartbeat.Timeout / 2

// updating is the part of a Detector that keeps its tracker in step with the state and with the member's key.
type updating struct {
	// The tracker has the incarnations of scanned once it has applied changes.
	scanned *state.View
	changes []state.IncarnationChange
	// trackedSize is the log size of the last view whose changes are all applied, or 0.
	trackedSize int64
	// scannedAt is the last time at which scanned was the committed view, and trackedAt that of the view of trackedSize, or the end of an outage.
	scannedAt, trackedAt time.Duration
	// isUpdating is set during a scan or the derivation for changes, and isRekeying during that for outdated hosts.
	isUpdating, isRekeying bool
}

// updateTracker starts a scan of the committed state, once the last one is applied.
func (d *Detector) updateTracker() {
	previous, view, now := d.scanned, d.config.GetView(), d.config.Scheduler.Now()
	if view == previous {
		d.scannedAt = now
	}
	if now-d.trackedAt > maxTrackerLag && len(d.tracker.hosts) > 0 {
		d.tracker.restartObservation(now)
	}
	d.deriveOutdatedKeys()
	switch {
	case d.isUpdating:
	case len(d.changes) > 0 || view == previous:
		d.continueUpdate()
	default:
		var changes []state.IncarnationChange
		d.isUpdating = true
		d.config.Scheduler.Go(sched.Urgent, func() { changes = view.ListIncarnationChanges(previous) }, func() {
			if previous == nil && len(changes) > 0 {
				d.tracker.restartObservation(d.config.Scheduler.Now())
			}
			d.scanned, d.scannedAt, d.changes, d.isUpdating = view, now, changes, false
			d.continueUpdate()
		})
	}
}

// continueUpdate applies the pending changes, as far as one round of jobs derives the keys of their hosts.
func (d *Detector) continueUpdate() {
	if len(d.changes) == 0 {
		if d.scanned != nil {
			d.trackedSize, d.trackedAt = d.scanned.LogSize(), max(d.trackedAt, d.scannedAt)
		}
		d.deriveOutdatedKeys()
		return
	}
	var publicKeys []schema.PublicKey
	count := 0
	for ; count < len(d.changes) && len(publicKeys) < maxKeysPerJob*maxConcurrentJobs; count++ {
		if change := &d.changes[count]; change.ID != 0 && d.tracker.hosts[change.HostKey] == nil {
			publicKeys = append(publicKeys, change.HostKey)
		}
	}
	class := sched.Urgent
	if len(publicKeys) > maxKeysPerJob {
		class = sched.Bulk
	}
	d.isUpdating = true
	d.deriveKeys(class, publicKeys, func(keys map[schema.PublicKey]*heartbeat.Key) {
		if d.isUpdating = false; keys != nil {
			for _, change := range d.changes[:count] {
				d.tracker.applyChange(d.config.Scheduler.Now(), change, keys[change.HostKey])
			}
			d.changes = slices.Clip(d.changes[count:])
		}
		d.continueUpdate()
	})
}

// deriveOutdatedKeys runs beside the updates, so that a rotation delays no new incarnation.
func (d *Detector) deriveOutdatedKeys() {
	hosts := d.tracker.outdatedHosts[:min(len(d.tracker.outdatedHosts), maxKeysPerJob)]
	if d.isRekeying || len(hosts) == 0 {
		return
	}
	var publicKeys []schema.PublicKey
	for _, host := range hosts {
		publicKeys = append(publicKeys, host.publicKey)
	}
	d.isRekeying = true
	d.deriveKeys(sched.Bulk, publicKeys, func(keys map[schema.PublicKey]*heartbeat.Key) {
		if d.isRekeying = false; keys != nil {
			for _, host := range hosts {
				host.key = keys[host.publicKey]
			}
			d.tracker.outdatedHosts = d.tracker.outdatedHosts[len(hosts):]
		}
		d.deriveOutdatedKeys()
	})
}

// deriveKeys calls done with nil if the signing key has changed meanwhile.
func (d *Detector) deriveKeys(class sched.Class, publicKeys []schema.PublicKey, done func(map[schema.PublicKey]*heartbeat.Key)) {
	keys, deriver, derived := map[schema.PublicKey]*heartbeat.Key{}, d.deriver, make([]*heartbeat.Key, len(publicKeys))
	pendingCount := max(1, (len(publicKeys)+maxKeysPerJob-1)/maxKeysPerJob)
	for job := range pendingCount {
		d.config.Scheduler.Go(class, func() {
			first := job * maxKeysPerJob
			for offset, key := range deriver.DeriveKeys(publicKeys[first:min(first+maxKeysPerJob, len(publicKeys))]) { // an enrolled key is valid
				derived[first+offset] = &key
			}
		}, func() {
			if pendingCount--; pendingCount > 0 {
				return
			}
			for position, publicKey := range publicKeys {
				keys[publicKey] = derived[position]
			}
			if d.deriver != deriver {
				keys = nil
			}
			done(keys)
		})
	}
}
