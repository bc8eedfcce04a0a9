package instances

import (
	"hash/crc32"
	"time"
)

const (
	// extensionsPerLifetime lets a lease outlast a missed extension.
	extensionsPerLifetime = 3
	// slotCount divides each period, which spreads the extensions.
	slotCount = 256
	// scheduleInterval is the time between two checks for due slots.
	scheduleInterval = time.Second
	// failoverDuration exceeds the time for which no leader extends leases, in a failover that withdraws no endpoint.
	failoverDuration = 30 * time.Second
)

// An extensionSchedule decides when each pod's endpoints are registered again. That follows from the pod's UID and the
// wall clock, so a new leader continues the schedule without knowing when the leases end.
type extensionSchedule struct {
	// lifetime is 0 before the first call of advance. doneUntil is the time of the last.
	lifetime  time.Duration
	doneUntil time.Time
}

// advance returns whether a pod's slot has begun since the previous call, or nil if no slot has.
func (s *extensionSchedule) advance(now time.Time, lifetime time.Duration) (isDue func(uid string) bool) {
	slotLength := int64(lifetime / extensionsPerLifetime / slotCount)
	previousSlot := s.doneUntil.UnixNano() / slotLength
	dueCount := now.UnixNano()/slotLength - previousSlot
	if s.lifetime != 0 && lifetime != s.lifetime || dueCount < 0 { // The leases may end before their next slots.
		dueCount = slotCount
	}
	if s.lifetime, s.doneUntil = lifetime, now; dueCount == 0 {
		return nil
	}
	return func(uid string) bool {
		slot := int64(crc32.ChecksumIEEE([]byte(uid)) % slotCount)
		return (slot+slotCount-(previousSlot+1)%slotCount)%slotCount < dueCount
	}
}

// startLeaseExtension covers only endpoints. The lease of a certificate alone is extended by the next certificate.
func (r *Registry) startLeaseExtension() {
	schedule := extensionSchedule{doneUntil: time.Now().Add(-failoverDuration)}
	var extendLeases func()
	extendLeases = func() {
		if isDue := schedule.advance(time.Now(), r.config.GetLeaseLifetime()); isDue != nil {
			for _, pod := range r.pods {
				for _, instance := range pod.instances {
					if instance.Endpoint != nil && isDue(string(pod.uid)) {
						r.endpoints.RepeatEndpoint(pod.getName(instance.Service), instance.Endpoint)
					}
				}
			}
		}
		r.client.Core().Lifetime.After(scheduleInterval, extendLeases)
	}
	extendLeases()
}
