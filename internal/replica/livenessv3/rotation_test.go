package livenessv3

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/schema"
)

const rotationTime = heartbeat.Timeout - time.Second

// newRotatedDetector returns member 2 at rotationTime, before the first tick with its new key. It last heard
// the host h at time 0. The returned membership has its previous key.
func newRotatedDetector(t *testing.T) (*Detector, *heartbeat.Emitter, *schema.Membership) {
	emitter, member, membership := newTrackedEmitter(t)
	member.hosts[0].publicKey = schema.PublicKeyOf(emitter.GetKey())
	emitter.ObserveSync(1, 0, false)
	member.recordHeartbeat(0, emitter.CreateHeartbeat(0, membership, heartbeat.Salt{}))
	clock := new(sched.Virtual)
	clock.RunFor(rotationTime)
	config := liveness.Config{Scheduler: clock, GetSigningKey: func() ed25519.PrivateKey { return makeKey(3) }}
	return &Detector{config: config, tracker: *member, key: makeKey(2)}, emitter, membership
}

func makeInvalidHeartbeat(host *trackedHost) heartbeat.Heartbeat {
	return heartbeat.New(host.id, heartbeat.Date{Size: 1}, heartbeat.Salt{}, []heartbeat.Key{{1}})
}

func TestOnlyValidHeartbeatsCountImmediatelyAfterARotation(t *testing.T) {
	for _, test := range []struct {
		description     string
		memberKey       ed25519.PrivateKey
		expectedHeardAt time.Duration
	}{{"the previous key", makeKey(2), rotationTime}, {"a key that is not yet derived", makeKey(3), 0}, {"another member's key", makeKey(4), 0}} {
		d, emitter, membership := newRotatedDetector(t)
		host := d.tracker.findHost("h")
		addressed := &schema.Membership{Epoch: 1, Members: []schema.Member{membership.Members[0], {SigningKey: schema.PublicKeyOf(test.memberKey)}}}
		d.RecordHeartbeats([]heartbeat.Heartbeat{makeInvalidHeartbeat(host), emitter.CreateHeartbeat(rotationTime, addressed, heartbeat.Salt{})})
		if host.heardAt != test.expectedHeardAt {
			t.Errorf("heardAt is %v after a heartbeat for %s, expected %v", host.heardAt, test.description, test.expectedHeardAt)
		}
	}
}

// A sender's entry has the zero key, which no rotation replaces.
func TestHeartbeatWithASenderIDAsItsHostIsIgnored(t *testing.T) {
	for _, key := range []heartbeat.Key{{}, {1}} {
		d, _, _ := newRotatedDetector(t)
		d.tracker.setSenders(0, "h", []schema.SenderID{1}, false)
		sender := d.tracker.findHost(schema.FormatSenderName("h", 1))
		d.RecordHeartbeats([]heartbeat.Heartbeat{heartbeat.New(sender.id, heartbeat.Date{Size: 1}, heartbeat.Salt{}, []heartbeat.Key{key})})
		if sender.heardAt != 0 {
			t.Errorf("heardAt is %v after a heartbeat under key %x, expected 0s", sender.heardAt, key)
		}
	}
}
