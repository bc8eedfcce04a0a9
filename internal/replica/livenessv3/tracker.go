package livenessv3

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

// If fewer than one in minHeardRatio of the hosts were heard in the last half of the timeout, the fault is
// taken to be the cluster's or its network's. While some are heard, that holds only for maxPartialIsolation,
// since a fleet may really have shrunk.
const (
	minHeardRatio       = 4
	maxPartialIsolation = 2 * time.Minute
)

// A trackedHost is a host or one of its senders, which is monitored and not marked down. Only a host has keys.
type trackedHost struct {
	isSender bool
	// senders are those of a host, sorted. If hasOnlySenders is set, the host itself is never silent.
	senders        []schema.SenderID
	hasOnlySenders bool
	// anyHeardAt is heardAt for all senders of a host, also unknown ones.
	anyHeardAt time.Duration

	// key is derived from publicKey, which is the host's, and the signing key of this member.
	publicKey schema.PublicKey
	key       heartbeat.Key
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
	senderCount int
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
	t.hosts, t.indexByID, t.indexByName, t.senderCount = nil, map[heartbeat.HostID]int32{}, map[string]int32{}, 0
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

// setSenders makes senders, which is sorted, those of the tracked host with name.
func (t *tracker) setSenders(now time.Duration, name string, senders []schema.SenderID, hasOnlySenders bool) {
	host := t.findHost(name)
	if host.hasOnlySenders && !hasOnlySenders {
		t.startObservation(host, now)
	}
	hostID, previous := host.id, host.senders
	host.senders, host.hasOnlySenders = senders, hasOnlySenders
	t.senderCount += len(senders) - len(previous)
	for _, sender := range previous {
		if _, found := slices.BinarySearch(senders, sender); !found {
			t.removeHost(schema.FormatSenderName(name, sender))
		}
	}
	for _, sender := range senders {
		if _, found := slices.BinarySearch(previous, sender); !found {
			added := trackedHost{isSender: true, id: hostID.DeriveSenderID(sender), name: schema.FormatSenderName(name, sender)}
			t.startObservation(&added, now)
			t.addHost(added)
		}
	}
}

func (t *tracker) removeHost(name string) {
	if t.findHost(name) != nil {
		t.setSenders(0, name, nil, true)
	}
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

// recordHeartbeat counts a valid heartbeat from its date, since it may have been withheld.
func (t *tracker) recordHeartbeat(now time.Duration, received heartbeat.Heartbeat) {
	index, found := t.indexByID[received.GetHost()]
	if !found || t.hosts[index].isSender {
		return
	}
	host := &t.hosts[index]
	date, isValid := received.Verify(&host.key)
	host.isKeyConfirmed = host.isKeyConfirmed || isValid && !host.isKeyOutdated
	if !isValid && !host.isKeyConfirmed && now < t.keysKnownAt && host.previousKey != nil {
		date, isValid = received.Verify(host.previousKey)
	}
	if !isValid {
		return
	}
	var heardAt, firstSyncAt time.Duration
	if t.heartbeatCount++; date.Size == 0 { // The clocks may differ, so it counts only as a first sync.
		firstSyncAt = min(now, date.WallTime.Time().Sub(t.wallTimeOrigin))
	} else {
		heardAt = t.computeCreationTime(now, date)
	}
	host.anyHeardAt = max(host.anyHeardAt, heardAt)
	sender := received.GetSender()
	if sender == 0 || sender&heartbeat.HostFlag != 0 {
		host.extendDeadline(now, heardAt, firstSyncAt)
	}
	if sender == 0 {
		return
	}
	if senderIndex, found := t.indexByID[host.id.DeriveSenderID(sender&^heartbeat.HostFlag)]; found {
		t.hosts[senderIndex].extendDeadline(now, heardAt, firstSyncAt)
	}
}

func (h *trackedHost) extendDeadline(now, heardAt, firstSyncAt time.Duration) {
	h.heardAt = max(h.heardAt, heardAt)
	if h.isUncertain && now < h.uncertainAt+firstSyncTimeout {
		h.observedSince = max(h.observedSince, firstSyncAt)
	}
}

func (t *tracker) computeCreationTime(now time.Duration, date heartbeat.Date) time.Duration {
	if next := sort.Search(len(t.sizes), func(i int) bool { return t.sizes[i].size > date.Size }); next < len(t.sizes) {
		return min(now, t.sizes[next].seenAt+date.Elapsed)
	}
	return now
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
		if host.isKeyConfirmed || host.previousKey == nil {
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
	return h.isUncertain && !h.hasOnlySenders && h.heardAt < h.observedSince && now < h.observedSince+heartbeat.Timeout
}

func (t *tracker) hasUncertainHost(now time.Duration) bool {
	return slices.ContainsFunc(t.hosts, func(host trackedHost) bool { return host.isUncertainAt(now) })
}

// listSilentHosts returns them sorted by name. They are valid until a host is added or removed.
func (t *tracker) listSilentHosts(now time.Duration) (silent []*trackedHost) {
	for index := range t.hosts {
		if host := &t.hosts[index]; !host.hasOnlySenders && now >= t.getDeadline(host) {
			silent = append(silent, host)
		}
	}
	slices.SortFunc(silent, func(a, b *trackedHost) int { return cmp.Compare(a.name, b.name) })
	return silent
}

// countHosts omits the senders, so that one host cannot make a member assume a network fault.
func (t *tracker) countHosts() int { return len(t.hosts) - t.senderCount }

// checkIsolation must run at every tick. It reports whether too few hosts reach this member for silence to mean anything.
func (t *tracker) checkIsolation(now time.Duration) bool {
	heardCount, hostCount := 0, t.countHosts()
	for index := 0; index < len(t.hosts) && heardCount*minHeardRatio < hostCount; index++ {
		if host := &t.hosts[index]; !host.isSender && now-max(host.heardAt, host.anyHeardAt, host.addedAt) < heartbeat.Timeout/2 {
			heardCount++
		}
	}
	hasHeardEnough := heardCount*minHeardRatio >= hostCount
	if hasHeardEnough || heardCount == 0 {
		t.fewHeardSince = now
	}
	return !hasHeardEnough && now-t.fewHeardSince < maxPartialIsolation
}
