package liveness

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// maxKeysPerJob keys take about 60 ms to derive. One job runs at a time, so a start or a rotation uses one core.
const maxKeysPerJob = 1024

// updating is the part of a Detector that keeps its tracker in step with the state and with the member's key.
type updating struct {
	// The tracker has the incarnations of scanned once it has applied changes.
	scanned *state.View
	changes []state.IncarnationChange
	// trackedSize is the log size of the last view whose changes are all applied, or 0.
	trackedSize int64
	// isUpdating is set during work off the loop.
	isUpdating bool
}

// updateTracker starts a scan of the committed state, once the last one is applied.
func (d *Detector) updateTracker() {
	previous, view := d.scanned, d.config.GetView()
	switch {
	case d.isUpdating:
	case len(d.changes) > 0 || len(d.tracker.outdatedHosts) > 0 || view == previous:
		d.continueUpdate()
	default:
		var changes []state.IncarnationChange
		d.runOffLoop(func() { changes = view.ListIncarnationChanges(previous) }, func() {
			if previous == nil && len(changes) > 0 {
				d.tracker.restartObservation(d.config.Scheduler.Now())
			}
			d.scanned, d.changes = view, changes
		})
	}
}

// continueUpdate applies the pending changes, and then derives the outdated keys.
func (d *Detector) continueUpdate() {
	if len(d.changes) > 0 {
		d.applyChanges()
		return
	}
	if d.scanned != nil {
		d.trackedSize = d.scanned.LogSize()
	}
	hosts := d.tracker.outdatedHosts[:min(len(d.tracker.outdatedHosts), maxKeysPerJob)]
	var publicKeys []schema.PublicKey
	for _, host := range hosts {
		publicKeys = append(publicKeys, host.publicKey)
	}
	if len(hosts) > 0 {
		d.deriveKeys(publicKeys, func(keys map[schema.PublicKey]*heartbeat.Key) {
			for _, host := range hosts {
				host.key = keys[host.publicKey]
			}
			d.tracker.outdatedHosts = d.tracker.outdatedHosts[len(hosts):]
		})
	}
}

// applyChanges applies the first changes, as far as one job derives the keys of their hosts.
func (d *Detector) applyChanges() {
	var publicKeys []schema.PublicKey
	count := 0
	for ; count < len(d.changes) && len(publicKeys) < maxKeysPerJob; count++ {
		if change := &d.changes[count]; change.ID != 0 && d.tracker.hosts[change.HostKey] == nil {
			publicKeys = append(publicKeys, change.HostKey)
		}
	}
	d.deriveKeys(publicKeys, func(keys map[schema.PublicKey]*heartbeat.Key) {
		for _, change := range d.changes[:count] {
			d.tracker.applyChange(d.config.Scheduler.Now(), change, keys[change.HostKey])
		}
		d.changes = slices.Clip(d.changes[count:])
	})
}

// deriveKeys omits done if the signing key has changed meanwhile.
func (d *Detector) deriveKeys(publicKeys []schema.PublicKey, done func(map[schema.PublicKey]*heartbeat.Key)) {
	keys, deriver := map[schema.PublicKey]*heartbeat.Key{}, d.deriver
	d.runOffLoop(func() {
		for _, publicKey := range publicKeys {
			if keys[publicKey] == nil {
				key, _ := deriver.DeriveKey(publicKey) // an enrolled key is valid
				keys[publicKey] = &key
			}
		}
	}, func() {
		if d.deriver == deriver {
			done(keys)
		}
	})
}

func (d *Detector) runOffLoop(work, done func()) {
	d.isUpdating = true
	d.config.Scheduler.Go(sched.Bulk, work, func() {
		d.isUpdating = false
		done()
		d.continueUpdate()
	})
}
