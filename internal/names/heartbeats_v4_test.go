package names_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// sendHeartbeat syncs like a host of release 717bba9d. The result stays nil until session has answered.
func sendHeartbeat(session *names.Session, number int) (reply **names.SyncReply) {
	heartbeat := fmt.Appendf(nil, "%088d", number)
	nonce := schema.Hash(sha256.Sum256(append([]byte{2}, heartbeat...)))
	request := &names.SyncRequest{Nonce: &nonce, Held: new(names.HeldSelection)}
	request.Preimage = &names.NoncePreimage{Heartbeats: [][]byte{heartbeat}}
	reply = new(*names.SyncReply)
	session.HandleSync(wire.Marshal(request), func(payload []byte, refusal *schema.Refusal) {
		var decoded names.SyncReply
		if refusal == nil && wire.Unmarshal(payload, &decoded) == nil {
			*reply = &decoded
		}
	})
	return reply
}

// isLastLeaf reports whether the only heartbeat of a round is in its right subtree, as such a host requires.
func isLastLeaf(proof *verify.FreshnessProof) bool { return proof.NonceIndex == proof.Nonces.Size-1 }

func TestSyncWithAHeartbeatIsAnsweredDirectlyAndThroughARelay(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{Continuous: true})
	relay := f.NewRelay()
	f.clock.RunFor(time.Second)
	direct := sendHeartbeat(f.Replicas[6].Server.NewSession(), 1)
	relayed := sendHeartbeat(relay.NewSession(), 2)
	f.clock.RunFor(time.Second)
	if *direct == nil || !isLastLeaf((*direct).Freshness) {
		t.Errorf("the direct reply is %+v, expected the nonce in the right subtree", *direct)
	}
	if reply := *relayed; reply == nil || !isLastLeaf(reply.Freshness) || reply.Relayed.NonceIndex != reply.Relayed.Nonces.Size-1 {
		t.Errorf("the relayed reply is %+v, expected each nonce in the right subtree", reply)
	}
}

func TestReplyThatOmitsTheHeartbeatIsRejected(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	relay := f.NewRelay()
	for _, replica := range f.Replicas {
		replica.AlterRequest = func(request *names.SyncRequest) { request.Preimage = nil }
	}
	f.clock.RunFor(time.Second)
	reply := sendHeartbeat(relay.NewSession(), 1)
	f.clock.RunFor(5 * time.Second)
	if *reply != nil {
		t.Errorf("the relay has replied %+v, expected no reply", *reply)
	}
}

func TestFloodOfHeartbeatsDelaysOnlyItsSenders(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	relay := f.NewRelay()
	var flood []byte
	var heartbeatsPerSync int
	for _, replica := range f.Replicas {
		replica.AlterRequest = func(request *names.SyncRequest) {
			if request.Preimage != nil && len(request.Preimage.Heartbeats) > 200 {
				copied := *request
				copied.Held = &names.HeldSelection{}
				flood, heartbeatsPerSync = wire.Marshal(&copied), len(request.Preimage.Heartbeats)
			}
		}
	}
	f.clock.RunFor(time.Second)
	for number := range 250 {
		sendHeartbeat(relay.NewSession(), number)
	}
	f.clock.RunFor(2 * time.Second)

	const duration = 2 * time.Second
	f.setDown(true, 6, 7)
	forwardedCount := 0
	for _, replica := range f.Replicas[:5] {
		for range 10 {
			session := replica.Server.NewSession()
			for delay := time.Duration(0); delay < duration; delay += 25 * time.Millisecond {
				f.clock.After(delay, func() {
					session.HandleSync(flood, func(_ []byte, refusal *schema.Refusal) {
						if refusal == nil {
							forwardedCount += heartbeatsPerSync
						}
					})
				})
			}
		}
	}
	f.clock.RunFor(duration - 500*time.Millisecond)
	reply := sendHeartbeat(f.Replicas[0].Server.NewSession(), 0)
	f.clock.RunFor(500 * time.Millisecond)
	if count := forwardedCount / 5; count < 40_000 || count > 55_000 || *reply == nil {
		t.Errorf("a replica forwarded %d heartbeats in %v and another host has the reply %v, expected 25,000 a second and a reply", count, duration, *reply)
	}
}
