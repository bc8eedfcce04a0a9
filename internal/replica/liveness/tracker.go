package liveness

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
)

// If fewer than one in minHeardRatio of the hosts were heard in the last half of the timeout, the fault is
// taken to be the cluster's or its network's. While some are heard, that holds only for maxPartialIsolation,
// since a fleet may really have shrunk.
const (
	minHeardRatio       = 4
	maxPartialIsolation = 2 * time.Minute
)

// A trackedHost is monitored and not marked down.
type trackedHost struct {
	key heartbeat.Key
	// previousKey, unless nil, is the last key under which a heartbeat has verified before a rotation.
	previousKey *heartbeat.Key
	// heardAt is no earlier than the creation of any of its heartbeats that this member has received.
	heardAt time.Duration
	// No silence before observedSince counts. While isUncertain is set, that is only a bound for what this
	// member has missed, and the deadlines of a quorum may lower it.
	observedSince time.Duration
	isUncertain   bool
	// uncertainAt is the last time at which this member may have missed or lost a heartbeat.
	uncertainAt time.Duration
	addedAt     time.Duration
	// isKeyOutdated is set from a rotation until key is derived again, and isKeyConfirmed once a heartbeat has verified under it.
	isKeyOutdated, isKeyConfirmed bool
	// nextPollAt delays a repeated poll by this member.
	nextPollAt time.Duration
	id         heartbeat.HostID
	name       string
}

// A sizeSample says that a head of size was committed before the time seenAt.
type sizeSample struct {
	size   int64
	seenAt time.Duration
}

// A tracker holds what one member has heard from the hosts.
type tracker struct {
	hosts       []trackedHost
	indexByID   map[heartbeat.HostID]int32
	indexByName map[string]int32
	// sizes ascends, and reaches back far enough that an older date is past the timeout.
	sizes []sizeSample
	// observingSince is the least observedSince of a host that is added.
	observingSince time.Duration
	// Before keysKnownAt, a host may not know this member's key.
	keysKnownAt time.Duration
	// wallTimeOrigin is the local clock's reading for the time 0.
	wallTimeOrigin time.Time
	// Since fewHeardSince, some hosts were heard, but too few.
	fewHeardSince  time.Duration
	heartbeatCount uint64
}

func (t *tracker) removeAllHosts() {
	t.hosts, t.indexByID, t.indexByName = nil, map[heartbeat.HostID]int32{}, map[string]int32{}
}

func (t *tracker) findHost(name string) *trackedHost {
	if index, found := t.indexByName[name]; found {
		return &t.hosts[index]
	}
	return nil
}

func (t *tracker) addHost(host trackedHost) {
	t.removeHost(host.name)
	t.indexByID[host.id], t.indexByName[host.name] = int32(len(t.hosts)), int32(len(t.hosts))
	t.hosts = append(t.hosts, host)
}

func (t *tracker) removeHost(name string) {
	index, found := t.indexByName[name]
	if !found {
		return
	}
	removedID, last := t.hosts[index].id, t.hosts[len(t.hosts)-1]
	t.hosts[index], t.indexByID[last.id], t.indexByName[last.name] = last, index, index
	t.hosts = t.hosts[:len(t.hosts)-1]
	delete(t.indexByID, removedID)
	delete(t.indexByName, name)
}

// recordSize takes the size of the committed head.
func (t *tracker) recordSize(now time.Duration, size int64) {
	if len(t.sizes) == 0 || size > t.sizes[len(t.sizes)-1].size {
		t.sizes = append(t.sizes, sizeSample{size, now})
	}
	for len(t.sizes) > 1 && now-t.sizes[1].seenAt > heartbeat.MaxElapsed+heartbeat.Timeout {
		t.sizes = t.sizes[1:]
	}
}

// recordHeartbeat counts a valid heartbeat from its date, since it may have been withheld. It ignores an invalid
// one, unless the host and this member may not share a key yet.
func (t *tracker) recordHeartbeat(now time.Duration, received heartbeat.Heartbeat) {
	index, found := t.indexByID[received.GetHost()]
	if !found {
		return
	}
	host := &t.hosts[index]
	date, isValid := received.Verify(&host.key)
	host.isKeyConfirmed = host.isKeyConfirmed || isValid && !host.isKeyOutdated
	mayLackKey := !host.isKeyConfirmed && now < t.keysKnownAt
	if !isValid && mayLackKey && host.previousKey != nil {
		date, isValid = received.Verify(host.previousKey)
	}
	switch {
	case isValid:
		t.heartbeatCount++
		t.recordDate(now, host, date)
	case host.isKeyOutdated:
		host.heardAt = now
	case mayLackKey && host.previousKey == nil: // A liar can forge it, so it gives no more time than a restart of the observation.
		host.heardAt = max(host.heardAt, min(now, t.keysKnownAt-firstSyncTimeout+reconnectDelay))
	}
}

func (t *tracker) recordDate(now time.Duration, host *trackedHost, date heartbeat.Date) {
	if date.Size == 0 { // The clocks may differ, so it counts only as a first sync.
		if host.isUncertain && now < host.uncertainAt+firstSyncTimeout {
			host.observedSince = max(host.observedSince, min(now, date.WallTime.Time().Sub(t.wallTimeOrigin)))
		}
		return
	}
	createdAt := now
	if next := sort.Search(len(t.sizes), func(i int) bool { return t.sizes[i].size > date.Size }); next < len(t.sizes) {
		createdAt = min(now, t.sizes[next].seenAt+date.Elapsed)
	}
	host.heardAt = max(host.heardAt, createdAt)
}

// restartObservation gives every host reconnectDelay and the whole timeout from now, or that timeout from its first sync.
func (t *tracker) restartObservation(now time.Duration) {
	t.observingSince, t.keysKnownAt = now+reconnectDelay, now+firstSyncTimeout
	for index := range t.hosts {
		t.startObservation(&t.hosts[index], now)
	}
}

func (t *tracker) startObservation(host *trackedHost, now time.Duration) {
	host.observedSince, host.isUncertain, host.uncertainAt = max(now, t.observingSince), t.observingSince > 0 && now < t.observingSince+firstSyncTimeout+heartbeat.Timeout, now
}

// outdateKeys follows a change of this member's key. It keeps what the member has heard.
func (t *tracker) outdateKeys(now time.Duration) {
	t.keysKnownAt = now + firstSyncTimeout
	for index := range t.hosts {
		host := &t.hosts[index]
		if host.isKeyConfirmed {
			host.previousKey = new(host.key)
		}
		host.isKeyOutdated, host.isKeyConfirmed = true, false
	}
}

// getDeadline returns the time from which host is silent.
func (t *tracker) getDeadline(host *trackedHost) time.Duration {
	return max(host.heardAt, host.observedSince) + heartbeat.Timeout
}

// isUncertainAt reports whether the deadline of host is, at now, only a bound for missed heartbeats.
func (h *trackedHost) isUncertainAt(now time.Duration) bool {
	return h.isUncertain && h.heardAt < h.observedSince && now < h.observedSince+heartbeat.Timeout
}

func (t *tracker) hasUncertainHost(now time.Duration) bool {
	return slices.ContainsFunc(t.hosts, func(host trackedHost) bool { return host.isUncertainAt(now) })
}

// listSilentHosts returns them sorted by name. They are valid until a host is added or removed.
func (t *tracker) listSilentHosts(now time.Duration) (silent []*trackedHost) {
	for index := range t.hosts {
		if host := &t.hosts[index]; now >= t.getDeadline(host) {
			silent = append(silent, host)
		}
	}
	slices.SortFunc(silent, func(a, b *trackedHost) int { return cmp.Compare(a.name, b.name) })
	return silent
}

// checkIsolation must run at every tick. It reports whether too few hosts reach this member for silence to mean anything.
func (t *tracker) checkIsolation(now time.Duration) bool {
	heardCount := 0
	for index := 0; index < len(t.hosts) && heardCount*minHeardRatio < len(t.hosts); index++ {
		if now-max(t.hosts[index].heardAt, t.hosts[index].addedAt) < heartbeat.Timeout/2 {
			heardCount++
		}
	}
	hasHeardEnough := heardCount*minHeardRatio >= len(t.hosts)
	if hasHeardEnough || heardCount == 0 {
		t.fewHeardSince = now
	}
	return !hasHeardEnough && now-t.fewHeardSince < maxPartialIsolation
}
