package reconcile

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A listing does not say when a lease ends. So the time of each extension follows from the instance's name and the wall
// clock, and a successor continues the schedule of its predecessor, however often that restarts.

const (
	// extensionsPerLifetime lets a lease outlast a missed extension.
	extensionsPerLifetime = 3
	// slotCount divides each period, which spreads the extensions.
	slotCount = 256
	// scheduleInterval is the time between two checks for due slots.
	scheduleInterval = time.Second
	// successionDuration exceeds the time for which no process extends leases, in a restart that withdraws no endpoint.
	successionDuration = 30 * time.Second
)

// An extensionSchedule decides when each endpoint is registered again.
type extensionSchedule struct {
	// lifetime is that of the last check, or 0.
	lifetime time.Duration
	// doneUntil is the time up to which the slots have been served. It is zero until a lease needs the schedule.
	doneUntil time.Time
}

// findDueSlots returns whether the slot of a name has begun between s.doneUntil and now, or nil if no slot has.
func (s *extensionSchedule) findDueSlots(now time.Time, period time.Duration) (isDue func(schema.InstanceName) bool) {
	slotLength := int64(period / slotCount)
	firstSlot := s.doneUntil.UnixNano()/slotLength + 1
	dueCount := now.UnixNano()/slotLength + 1 - firstSlot
	if dueCount == 0 {
		return nil
	}
	return func(name schema.InstanceName) bool {
		slot := int64(crc32.ChecksumIEEE([]byte(name.String())) % slotCount)
		return dueCount < 0 || (slot+slotCount-firstSlot%slotCount)%slotCount < dueCount // Below 0, the clock was set back.
	}
}

// needsExtension reports whether the lease of rec would lapse, while its endpoint is desired, unless the Reconciler extends it.
func (rec *record) needsExtension() bool {
	if rec.desired == nil || !rec.isRegistered || rec.intent != intentPublish && rec.intent != intentUndecided {
		return false
	}
	if renewer, isRenewer := rec.owner.(Renewer); isRenewer { // A lease outlasts each certificate that was issued under it.
		return rec.needsCertificate && (rec.isIssueOverQuota || renewer.HasValidCertificate())
	}
	return rec.isKept()
}

// maintainLease makes the owner of rec take a lease that the process lacks, and starts the schedule if rec needs it.
func (r *Reconciler) maintainLease(rec *record) {
	if r.state != stateLive {
		return
	}
	rec.needsCertificate = rec.needsCertificate || !rec.isRegistered
	renewer, isRenewer := rec.owner.(Renewer)
	if isRenewer && rec.needsCertificate && len(rec.calls) == 0 && (rec.desired != nil || !rec.isReleasedByCall) {
		renewer.Renew()
	}
	if r.extensions.doneUntil.IsZero() && rec.needsExtension() {
		r.extensions.doneUntil = r.WallTime().Add(-successionDuration)
		r.Lifetime.After(0, r.runExtensionSchedule)
	}
}

func (r *Reconciler) runExtensionSchedule() {
	r.Lifetime.After(scheduleInterval, r.runExtensionSchedule)
	if lifetime := r.Cluster.GetLeaseLifetime(); lifetime != 0 && r.state == stateLive {
		r.extendDueLeases(r.WallTime(), lifetime)
	}
}

func (r *Reconciler) extendDueLeases(now time.Time, lifetime time.Duration) {
	s, period := &r.extensions, lifetime/extensionsPerLifetime
	// After a raise of the lifetime, the shorter leases may end before their next slots.
	isRaised, isSlotDue := s.lifetime != 0 && lifetime > s.lifetime, s.findDueSlots(now, period)
	if s.lifetime = lifetime; r.isComplete { // An instance that is declared later still gets its slot.
		s.doneUntil = now
	}
	if isSlotDue == nil && !isRaised {
		return
	}
	var due []*record
	for _, rec := range r.records {
		age := now.Sub(time.UnixMilli(rec.extendedAt))
		if rec.needsExtension() && (isRaised || (age < 0 || age > period/2) && isSlotDue(rec.name)) {
			due = append(due, rec)
		}
	}
	slices.SortFunc(due, compareRecords)
	for _, rec := range due {
		rec.isForced = true
		r.scheduleRecord(rec)
	}
}
