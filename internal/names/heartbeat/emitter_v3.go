package heartbeat

import (
	"crypto/ed25519"
	"time"

	"github.com/lomafreight/septet/schema"
)

// An Emitter decides which syncs of one host carry a heartbeat, and creates it. Times are monotonic.
type Emitter struct {
	Genesis schema.Hash
	// GetKey returns the host's current key.
	GetKey func() ed25519.PrivateKey
	// GetLastCommit, unless nil, returns the log index of the host's latest request and a time before its creation, or zeros.
	// That dates heartbeats tightly until the Emitter has seen two heads.
	GetLastCommit func() (index int64, createdAt time.Duration)
	// GetSender, unless nil, returns the process's ID, which may include HostFlag.
	GetSender func() schema.SenderID
	// IsStopped, unless nil, reports that no endpoint of the process needs these heartbeats.
	IsStopped func() bool
	// GetWallTime returns the local clock. A Resolver sets it.
	GetWallTime func() time.Time

	// seal is that of the latest head, or zero.
	seal schema.Seal
	// keys caches the Key for each signing key of the latest membership, under hostKey.
	hostKey ed25519.PrivateKey
	keys    map[schema.PublicKey]Key
	// anchors holds the last confirmation of the previous head, and that of the current one. The first gives
	// the tighter date, since the next head may follow the current one only after an idle interval.
	anchors [2]anchor
	dueAt   time.Duration
	// isLastDated is set if the last heartbeat had a date. One without does not postpone the next.
	isLastDated bool
}

// An anchor says that at the time confirmedAt, no head larger than size was committed.
type anchor struct {
	size        int64
	confirmedAt time.Duration
}

// ObserveSeal takes the seal of the head of the next ObserveSync.
func (e *Emitter) ObserveSeal(seal *schema.Seal) { e.seal = *seal }

// ObserveSync takes a fresh reply with a head of size, to a nonce that was created at startedAt.
func (e *Emitter) ObserveSync(size int64, startedAt time.Duration, hasDeliveredHeartbeat bool) {
	if size != e.anchors[1].size {
		e.anchors[0] = e.anchors[1]
	}
	e.anchors[1] = anchor{size, startedAt}
	if hasDeliveredHeartbeat && e.isLastDated {
		e.dueAt = startedAt + Interval
	}
}

// CreateHeartbeat returns the heartbeat for a sync that starts now, or nil if none is due or no head is known.
func (e *Emitter) CreateHeartbeat(now time.Duration, membership *schema.Membership, salt Salt) Heartbeat {
	if now < e.dueAt || e.IsStopped != nil && e.IsStopped() {
		return nil
	}
	date := e.computeDate(now)
	if e.isLastDated = date.Size > 0; !e.isLastDated && e.anchors[1].size == 0 {
		return nil
	}
	keys := e.listKeys(membership)
	var sender schema.SenderID
	if e.GetSender != nil {
		sender = e.GetSender()
	}
	return newForSender(GetHostID(schema.PublicKeyOf(e.hostKey)), sender, date, salt, keys)
}

// computeDate returns only a WallTime if no head was confirmed within MaxElapsed.
func (e *Emitter) computeDate(now time.Duration) Date {
	var commit anchor
	if e.GetLastCommit != nil {
		commit.size, commit.confirmedAt = e.GetLastCommit()
	}
	for _, anchor := range []anchor{e.anchors[0], commit, e.anchors[1]} {
		if elapsed := now - anchor.confirmedAt; anchor.size > 0 && elapsed <= MaxElapsed {
			return Date{Size: anchor.size, Elapsed: elapsed}
		}
	}
	wallTime := schema.TimestampOf(e.GetWallTime())
	if e.seal.Time > 0 && e.anchors[0].size > 0 { // The log's time bounds a local clock that is ahead.
		wallTime = min(wallTime, schema.TimestampOf(e.seal.Time.Time().Add(now-e.anchors[0].confirmedAt)))
	}
	return Date{WallTime: wallTime}
}

func (e *Emitter) listKeys(membership *schema.Membership) (keys []Key) {
	if hostKey := e.GetKey(); !hostKey.Equal(e.hostKey) || len(e.keys) > 2*schema.MaxMembers {
		e.hostKey, e.keys = hostKey, map[schema.PublicKey]Key{}
	}
	for _, member := range membership.Members {
		key, isCached := e.keys[member.SigningKey]
		if !isCached {
			key, _ = NewKeyDeriver(e.Genesis, e.hostKey).DeriveKey(member.SigningKey) // a membership has valid keys
			e.keys[member.SigningKey] = key
		}
		keys = append(keys, key)
	}
	return keys
}
