package livenessv3

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

func makeKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

// newTrackedEmitter returns a host's Emitter, and the tracker of the second member of membership.
func newTrackedEmitter(t testing.TB) (emitter *heartbeat.Emitter, member *tracker, membership *schema.Membership) {
	hostKey, member := makeKey(9), new(tracker)
	key, err := heartbeat.NewKeyDeriver(schema.Hash{}, makeKey(2)).DeriveKey(schema.PublicKeyOf(hostKey))
	if err != nil {
		t.Fatal(err)
	}
	member.removeAllHosts()
	member.addHost(trackedHost{key: key, id: heartbeat.GetHostID(schema.PublicKeyOf(hostKey)), name: "h"})
	membership = &schema.Membership{Members: []schema.Member{{SigningKey: schema.PublicKeyOf(makeKey(1))}, {SigningKey: schema.PublicKeyOf(makeKey(2))}}}
	emitter, member.wallTimeOrigin = &heartbeat.Emitter{GetKey: func() ed25519.PrivateKey { return hostKey }}, wallTimeOrigin
	setClock(emitter, 0)
	return emitter, member, membership
}

var wallTimeOrigin = time.Unix(1_800_000_000, 0)

func setClock(emitter *heartbeat.Emitter, now time.Duration) {
	emitter.GetWallTime = func() time.Time { return wallTimeOrigin.Add(now) }
}

// Heads are up to 10 s apart, and a sync takes up to 2 s to arrive.
func TestHostThatSyncsEvery15SecondsIsNeverSilent(t *testing.T) {
	const step = 100 * time.Millisecond
	emitter, member, membership := newTrackedEmitter(t)
	random := rand.New(rand.NewPCG(1, 2))
	var size int64
	var commitAt, syncAt time.Duration
	arrivals := map[time.Duration]heartbeat.Heartbeat{}
	for now := time.Duration(0); now < 3*time.Hour; now += step {
		if now >= commitAt {
			size, commitAt = size+1, now+step*time.Duration(random.IntN(101))
		}
		if now%tickInterval == 0 {
			member.recordSize(now, size)
		}
		if now >= syncAt {
			created := emitter.CreateHeartbeat(now, membership, heartbeat.Salt{})
			emitter.ObserveSync(size, now, created != nil)
			arrivals[now+2*time.Second*time.Duration(random.IntN(2))] = created
			syncAt = now + []time.Duration{heartbeat.Interval - step, 15 * time.Second}[random.IntN(2)]
		}
		member.recordHeartbeat(now, arrivals[now])
		if len(member.listSilentHosts(now)) > 0 {
			t.Fatalf("the host is silent at %v, and was heard at %v", now, member.hosts[0].heardAt)
		}
	}
}

func TestWithheldHeartbeatCountsFromItsCreationInAnIdleCluster(t *testing.T) {
	const deathTime = 21 * time.Second
	emitter, member, membership := newTrackedEmitter(t)
	var last heartbeat.Heartbeat
	for now := time.Duration(0); now < 10*time.Minute; now += time.Second {
		size := 1 + int64(now/(10*time.Second))
		member.recordSize(now, size)
		if now <= deathTime {
			last = emitter.CreateHeartbeat(now, membership, heartbeat.Salt{})
			emitter.ObserveSync(size, now, false)
			continue
		}
		member.recordHeartbeat(now, last)
		if isSilent, expected := len(member.listSilentHosts(now)) > 0, now > deathTime+heartbeat.Timeout; isSilent != expected {
			t.Fatalf("silence is %t at %v, expected %t", isSilent, now, expected)
		}
	}
}

func TestIsolationEndsIfAFewHostsAreHeardForLong(t *testing.T) {
	const outageEnd = 10 * time.Minute
	member := tracker{hosts: make([]trackedHost, 2*minHeardRatio)}
	for now := heartbeat.Timeout; now < 2*outageEnd; now += tickInterval {
		if now > outageEnd {
			member.hosts[1].heardAt = now
		}
		if isIsolated, expected := member.checkIsolation(now), now < outageEnd+maxPartialIsolation; isIsolated != expected {
			t.Fatalf("isolation is %t at %v, expected %t", isIsolated, now, expected)
		}
	}
}

func FuzzAlteredHeartbeatIsIgnored(f *testing.F) {
	const authenticatedLength = 22
	emitter, member, membership := newTrackedEmitter(f)
	emitter.ObserveSync(1, 0, false)
	valid := emitter.CreateHeartbeat(0, membership, heartbeat.Salt{})
	for index := range authenticatedLength {
		altered := bytes.Clone(valid)
		altered[index]++
		f.Add(altered)
	}
	f.Add([]byte(valid[:len(valid)-1]))
	f.Fuzz(func(t *testing.T, received []byte) {
		member.hosts[0].heardAt = 0
		member.recordHeartbeat(time.Second, received)
		if member.hosts[0].heardAt != 0 && (!bytes.HasPrefix(received, valid[:authenticatedLength]) || !bytes.Contains(received, valid[len(valid)-6:])) {
			t.Errorf("heartbeat %x is accepted, and only %x was created", received, valid)
		}
	})
}

func BenchmarkRecordHeartbeat(b *testing.B) {
	var member tracker
	member.removeAllHosts()
	heartbeats := make([]heartbeat.Heartbeat, 40_000)
	for number, index := range rand.Perm(len(heartbeats)) {
		var id heartbeat.HostID
		binary.BigEndian.PutUint64(id[:], rand.Uint64())
		member.addHost(trackedHost{id: id, name: strconv.Itoa(number)})
		heartbeats[index] = heartbeat.New(id, heartbeat.Date{}, heartbeat.Salt{}, []heartbeat.Key{{1}, {2}, {3}, {}})
	}
	for index := 0; b.Loop(); index++ {
		member.recordHeartbeat(0, heartbeats[index%len(heartbeats)])
	}
}

// The agent's request commits at 0.1 s, before its first sync, and the next head follows 10 s later.
func TestFirstHeartbeatOfAnAgentCountsFromItsCreation(t *testing.T) {
	emitter, member, membership := newTrackedEmitter(t)
	emitter.GetLastCommit = func() (int64, time.Duration) { return 7, 0 }
	member.recordSize(tickInterval, 8)
	emitter.ObserveSync(8, 200*time.Millisecond, false)
	first := emitter.CreateHeartbeat(time.Second, membership, heartbeat.Salt{})
	member.recordHeartbeat(10*time.Second, first)
	if heardAt := member.hosts[0].heardAt; heardAt < time.Second || heardAt > time.Second+tickInterval {
		t.Fatalf("the host was heard at %v, expected within a tick after 1s", heardAt)
	}
}

// The outage is longer than MaxElapsed, so only the second successful sync has a dated heartbeat.
func TestHostThatSyncsEvery15SecondsIsNotSilentAfterAnOutage(t *testing.T) {
	const outageEnd = time.Hour
	emitter, member, membership := newTrackedEmitter(t)
	emitter.ObserveSync(1, 0, false)
	member.restartObservation(outageEnd)
	member.recordHeartbeat(outageEnd+time.Second, emitter.CreateHeartbeat(outageEnd, membership, heartbeat.Salt{})) // Its reply is lost.
	for syncAt := outageEnd + reconnectDelay + 15*time.Second; syncAt < outageEnd+2*time.Minute; syncAt += 15 * time.Second {
		setClock(emitter, syncAt)
		created, arrivedAt := emitter.CreateHeartbeat(syncAt, membership, heartbeat.Salt{}), syncAt+2*time.Second
		emitter.ObserveSync(1, syncAt, created != nil)
		if len(member.listSilentHosts(arrivedAt)) > 0 {
			t.Fatalf("the host is silent %v after the outage", arrivedAt-outageEnd)
		}
		member.recordHeartbeat(arrivedAt, created)
	}
}

func TestUndatedHeartbeatCountsOnlyAfterAnOutageAndDelaysNoDatedOne(t *testing.T) {
	emitter, member, membership := newTrackedEmitter(t)
	emitter.ObserveSync(1, -time.Hour, false)
	setClock(emitter, time.Hour)
	undated := emitter.CreateHeartbeat(0, membership, heartbeat.Salt{})
	if emitter.ObserveSync(1, 0, true); emitter.CreateHeartbeat(time.Second, membership, heartbeat.Salt{}) == nil {
		t.Error("the second sync has no heartbeat")
	}
	checkReplay := func(now, expected time.Duration) {
		t.Helper()
		if member.recordHeartbeat(now, undated); member.getDeadline(&member.hosts[0]) != expected {
			t.Errorf("after a replay at %v the deadline is %v, expected %v", now, member.getDeadline(&member.hosts[0]), expected)
		}
	}
	checkReplay(10*time.Second, heartbeat.Timeout)
	member.restartObservation(time.Minute)
	checkReplay(time.Minute+firstSyncTimeout, time.Minute+reconnectDelay+heartbeat.Timeout)
}

// A liar has kept the heartbeat that a host sent at the end of an outage, before it died.
func TestLiarKeepsNoDeadHostAfterAnOutage(t *testing.T) {
	const outageEnd = time.Hour
	for name, test := range map[string]struct {
		clockOffset time.Duration
		isForged    bool
	}{"replayed": {}, "replayed from a host whose clock is ahead": {clockOffset: time.Hour}, "forged": {isForged: true}} {
		emitter, member, membership := newTrackedEmitter(t)
		emitter.ObserveSync(1, 0, false)
		emitter.ObserveSeal(&schema.Seal{Time: schema.TimestampOf(wallTimeOrigin.Add(time.Second))})
		emitter.ObserveSync(2, time.Second, false)
		setClock(emitter, outageEnd+test.clockOffset)
		withheld := emitter.CreateHeartbeat(outageEnd, membership, heartbeat.Salt{})
		if test.isForged {
			withheld[len(withheld)-1]++
		}
		member.restartObservation(outageEnd)
		member.recordHeartbeat(outageEnd+20*time.Second, withheld)
		if delay := member.getDeadline(&member.hosts[0]) - outageEnd; delay != 24*time.Second {
			t.Errorf("%s: the host is silent %v after the outage, expected 24s", name, delay)
		}
	}
}

func TestRotationAcceptsThePreviousKeyAndNoForgedHeartbeat(t *testing.T) {
	emitter, member, membership := newTrackedEmitter(t)
	host := &member.hosts[0]
	emitter.ObserveSync(1, 0, false)
	member.recordHeartbeat(0, emitter.CreateHeartbeat(0, membership, heartbeat.Salt{}))
	member.outdateKeys(time.Second)
	host.key, host.isKeyOutdated = heartbeat.Key{2}, false
	member.recordHeartbeat(15*time.Second, emitter.CreateHeartbeat(15*time.Second, membership, heartbeat.Salt{}))
	member.recordHeartbeat(20*time.Second, heartbeat.New(host.id, heartbeat.Date{}, heartbeat.Salt{}, []heartbeat.Key{{1}}))
	member.recordHeartbeat(30*time.Second, emitter.CreateHeartbeat(30*time.Second, membership, heartbeat.Salt{}))
	if host.heardAt != 15*time.Second {
		t.Errorf("the host was heard at %v, expected 15s", host.heardAt)
	}
}

func TestHeartbeatCountsOnlyForItsAuthenticatedSender(t *testing.T) {
	emitter, member, membership := newTrackedEmitter(t)
	member.setSenders(0, "h", []schema.SenderID{1, 2}, false)
	emitter.GetSender = func() schema.SenderID { return 1 }
	emitter.ObserveSync(1, 0, false)
	valid := emitter.CreateHeartbeat(time.Second, membership, heartbeat.Salt{})
	altered := bytes.Clone(valid)
	altered[len(altered)-1] = 2
	for _, received := range []heartbeat.Heartbeat{valid, altered, valid[:len(valid)-8]} {
		member.recordHeartbeat(time.Second, received)
	}
	silent := member.listSilentHosts(heartbeat.Timeout)
	if len(silent) != 2 || silent[0].name != "h" || silent[1].name != schema.FormatSenderName("h", 2) {
		t.Errorf("%d senders are silent, expected the host and its sender 2", len(silent))
	}
	if member.removeHost("h"); len(member.hosts) != 0 || member.countHosts() != 0 {
		t.Errorf("%d senders remain after the removal of their host", len(member.hosts))
	}
}

func TestHeartbeatWithHostFlagCountsForItsSenderAndItsHost(t *testing.T) {
	emitter, member, membership := newTrackedEmitter(t)
	member.setSenders(0, "h", []schema.SenderID{1, 2}, false)
	emitter.GetSender = func() schema.SenderID { return 1 | heartbeat.HostFlag }
	emitter.ObserveSync(1, 0, false)
	member.recordHeartbeat(time.Second, emitter.CreateHeartbeat(time.Second, membership, heartbeat.Salt{}))
	if silent := member.listSilentHosts(heartbeat.Timeout); len(silent) != 1 || silent[0].name != schema.FormatSenderName("h", 2) {
		t.Errorf("%d senders are silent, expected only sender 2", len(silent))
	}
}
