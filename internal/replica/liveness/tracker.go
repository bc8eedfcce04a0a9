package liveness

import (
	"runtime"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// A member that has a sign of a fault of the cluster or its network takes that fault to last until one in minHeardRatio
	// of the hosts was heard in the last hearingWindow. While some are heard, that holds only for maxPartialIsolation,
	// since a fleet may really have shrunk. Liars and relays can show a member only a third of the live hosts, so the
	// ratio must exceed 4.5 for the loss of one region in three.
	minHeardRatio       = 5
	maxPartialIsolation = 2 * time.Minute
	// reconnectDelay is the time from a member's first tick with a quorum until the hosts can reach it.
	reconnectDelay = 3 * time.Second
	// MaxSuccession is how long the rows of successors keep an incarnation that none of them adopts.
	MaxSuccession = 2 * time.Minute
	// previousKeyLifetime is how long after its rotation a member accepts rows under its previous key.
	previousKeyLifetime = 2 * time.Minute
)

// A trackedHost has a live incarnation.
type trackedHost struct {
	publicKey schema.PublicKey
	// key is derived from publicKey and the signing key of this member. It is nil from a rotation until it is derived again.
	key *heartbeat.Key
	// previousKey, unless nil, is the key that the host last used before that rotation.
	previousKey *heartbeat.Key
	// isKeyConfirmed is set once a row has verified under key.
	isKeyConfirmed   bool
	incarnationCount int
	// activeStep is the last step in which one of its incarnations was heard or added, or 0.
	activeStep int64
}

// A slot is what a member knows about one index. Its host is nil unless a live incarnation has the index.
type slot struct {
	id   schema.IncarnationID
	host *trackedHost
	// selectors are those of its process, and of a successor.
	selectors [2]heartbeat.Selector
	// successionEnd is 0, unless a successor has been heard since the process itself. From then on no successor counts.
	successionEnd time.Duration
	// heardAt is the latest date of a row that this member has acknowledged.
	heardAt time.Duration
	// No silence before observedSince counts. While isUncertain is set, that is only a bound for what this
	// member has missed or lost until uncertainAt, and the deadlines of a quorum may lower it.
	observedSince, uncertainAt time.Duration
	isUncertain                bool
	// nextPollAt delays a repeated poll by this member.
	nextPollAt time.Duration
}

// getDeadline returns the time from which the incarnation is silent.
func (s *slot) getDeadline() time.Duration {
	return max(s.heardAt, s.observedSince) + heartbeat.Timeout
}

func (s *slot) isSilentAt(now time.Duration) bool { return s.host != nil && now >= s.getDeadline() }

// isUncertainAt reports whether the deadline is, at now, only a bound for missed heartbeats.
func (s *slot) isUncertainAt(now time.Duration) bool {
	return s.isUncertain && s.heardAt < s.observedSince && now < s.getDeadline()
}

// A tracker holds what one member has heard from the incarnations.
type tracker struct {
	// slots is indexed by the index of an incarnation.
	slots []slot
	// indexes has the index of each selector of a live incarnation.
	indexes  map[heartbeat.Selector]uint32
	hosts    map[schema.PublicKey]*trackedHost
	activity activityCounts
	// outdatedHosts are those whose key has yet to be derived again.
	outdatedHosts []*trackedHost
	// previousKeysEnd is the time from which no previousKey is valid.
	previousKeysEnd time.Duration
	// observingSince is the least observedSince of an incarnation that is added.
	observingSince time.Duration
	// Since fewHeardSince, some hosts were heard, but too few.
	fewHeardSince time.Duration
	rowCount      uint64
}

func newTracker() tracker {
	return tracker{indexes: map[heartbeat.Selector]uint32{}, hosts: map[schema.PublicKey]*trackedHost{}}
}

// findSlot returns nil unless a live incarnation has the untrusted index.
func (t *tracker) findSlot(index uint32) *slot {
	if uint64(index) < uint64(len(t.slots)) && t.slots[index].host != nil {
		return &t.slots[index]
	}
	return nil
}

// applyChange updates one slot. Key is that of the host, unless the tracker has the host.
func (t *tracker) applyChange(now time.Duration, change state.IncarnationChange, key *heartbeat.Key) {
	if missingCount := int(change.Index) + 1 - len(t.slots); missingCount > 0 {
		t.slots = append(t.slots, make([]slot, missingCount)...)
	}
	s := &t.slots[change.Index]
	previousHost := s.host
	for _, selector := range s.selectors {
		if t.indexes[selector] == change.Index { // An earlier change may have moved it to another index.
			delete(t.indexes, selector)
		}
	}
	if s.id != change.ID {
		*s = slot{id: change.ID}
	}
	if change.ID != 0 {
		for position := range s.selectors {
			process := heartbeat.Process{Label: change.Process, Nonce: change.Nonce, IsSuccessor: position > 0}
			s.selectors[position] = process.ComputeSelector(change.HostKey)
			t.indexes[s.selectors[position]] = change.Index
		}
		if s.host == nil {
			t.startObservation(s, now)
		}
		if s.host = t.addHost(change.HostKey, key); s.host != previousHost {
			t.activity.recordHost(s.host, now)
		}
	}
	if previousHost != nil {
		if previousHost.incarnationCount--; previousHost.incarnationCount == 0 {
			delete(t.hosts, previousHost.publicKey)
			t.activity.removeHost(previousHost)
		}
	}
}

// addHost counts one more incarnation of the host with publicKey.
func (t *tracker) addHost(publicKey schema.PublicKey, key *heartbeat.Key) *trackedHost {
	host := t.hosts[publicKey]
	if host == nil {
		host = &trackedHost{publicKey: publicKey, key: key}
		t.hosts[publicKey] = host
		if key == nil { // its last incarnation has ended since the keys of this change were derived
			t.outdatedHosts = append(t.outdatedHosts, host)
		}
	}
	host.incarnationCount++
	return host
}

// prefetchRowCount rows have their slots, hosts and keys loaded together.
const prefetchRowCount = 32

// prefetchRows loads what recordRow reads into the processor's cache. Each loop is short, so that its cache misses overlap.
func (t *tracker) prefetchRows(rows []protocol.HeartbeatRow) {
	slots, hosts := make([]*slot, 0, prefetchRowCount), make([]*trackedHost, 0, prefetchRowCount)
	for position := range rows {
		if index, found := t.indexes[heartbeat.GetSelector(&rows[position])]; found {
			slots = append(slots, &t.slots[index])
		}
	}
	var loaded byte
	for _, s := range slots {
		hosts, loaded = append(hosts, s.host), loaded|byte(s.heardAt)
	}
	for _, host := range hosts {
		if host.key != nil {
			loaded |= host.key[0] | byte(host.activeStep)
		}
	}
	runtime.KeepAlive(loaded)
}

// recordRow counts a valid and current row from its date, since it may have been withheld. It returns the
// acknowledgement of any valid row, or zero. Clock is this member's at now.
func (t *tracker) recordRow(now time.Duration, clock heartbeat.Clock, row *protocol.HeartbeatRow) protocol.HeartbeatAck {
	selector := heartbeat.GetSelector(row)
	index, found := t.indexes[selector]
	if !found {
		return protocol.HeartbeatAck{}
	}
	s := &t.slots[index]
	isSuccessor := selector != s.selectors[0]
	if isSuccessor && s.successionEnd != 0 && now >= s.successionEnd {
		return protocol.HeartbeatAck{}
	}
	key := s.host.key
	if key != nil && key.VerifyRow(row) {
		s.host.isKeyConfirmed = true
	} else if key = s.host.previousKey; key == nil || now >= t.previousKeysEnd || !key.VerifyRow(row) {
		return protocol.HeartbeatAck{}
	}
	if age, isCurrent := heartbeat.GetAge(row, clock); isCurrent {
		if !isSuccessor {
			s.successionEnd = 0
		} else if s.successionEnd == 0 {
			s.successionEnd = now + MaxSuccession
		}
		s.heardAt = max(s.heardAt, now-age)
		t.activity.recordHost(s.host, now-age)
		t.rowCount++
	}
	return key.CreateAck(row, clock)
}

// restartObservation gives every incarnation reconnectDelay and the whole timeout from now.
func (t *tracker) restartObservation(now time.Duration) {
	t.observingSince = now + reconnectDelay
	for index := range t.slots {
		if s := &t.slots[index]; s.host != nil {
			t.startObservation(s, now)
		}
	}
}

func (t *tracker) startObservation(s *slot, now time.Duration) {
	s.observedSince, s.uncertainAt, s.successionEnd = max(now, t.observingSince), now, 0
	s.isUncertain = t.observingSince > 0 && now < t.observingSince+heartbeat.Timeout
}

// outdateKeys follows a change of this member's key. It keeps what the member has heard.
func (t *tracker) outdateKeys(now time.Duration) {
	for index := range t.slots {
		host := t.slots[index].host
		if host == nil || host.key == nil {
			continue
		}
		if host.isKeyConfirmed || host.previousKey == nil || now >= t.previousKeysEnd {
			host.previousKey = host.key
		}
		host.key, host.isKeyConfirmed, t.outdatedHosts = nil, false, append(t.outdatedHosts, host)
	}
	t.previousKeysEnd = now + previousKeyLifetime
}

// containsUncertainSlot scans the slots only for two timeouts after a start or an outage, since every status call asks.
func (t *tracker) containsUncertainSlot(now time.Duration, predicate func(*slot) bool) bool {
	if t.observingSince == 0 || now >= t.observingSince+2*heartbeat.Timeout {
		return false
	}
	for index := range t.slots {
		if s := &t.slots[index]; s.isUncertainAt(now) && predicate(s) {
			return true
		}
	}
	return false
}

func (t *tracker) hasUncertainDeadline(now time.Duration) bool {
	return t.containsUncertainSlot(now, func(*slot) bool { return true })
}

// listSilent returns the first MaxSuspects silent incarnations.
func (t *tracker) listSilent(now time.Duration) (silent schema.IndexSet) {
	for index, count := 0, 0; index < len(t.slots) && count < MaxSuspects; index++ {
		if t.slots[index].isSilentAt(now) {
			silent.Append(uint32(index))
			count++
		}
	}
	return silent
}

// checkIsolation must run at every tick. It reports whether too few hosts reach this member for silence to mean
// anything. It counts hosts, so that the processes of one cannot make a member assume a network fault. Unless
// suspectsFault is set or the member is recovering from an outage, one host is enough, since the others may be dead.
func (t *tracker) checkIsolation(now time.Duration, suspectsFault bool) bool {
	heardCount := t.activity.countHostsAfter(now - hearingWindow)
	isRecovering := t.observingSince > 0 && now < t.observingSince+heartbeat.Timeout
	hasHeardEnough := heardCount*minHeardRatio >= len(t.hosts) || heardCount > 0 && !suspectsFault && !isRecovering
	if hasHeardEnough || heardCount == 0 {
		t.fewHeardSince = now
	}
	return !hasHeardEnough && now-t.fewHeardSince < maxPartialIsolation
}
