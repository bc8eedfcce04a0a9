package relay

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/hosttest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A discardingConn is that of an anonymous host that reads no reply.
type discardingConn struct{ Conn }

func (discardingConn) CheckStateVersion(uint16) *schema.Refusal          { return nil }
func (discardingConn) PeerKey() schema.PublicKey                         { return schema.PublicKey{} }
func (discardingConn) GetAccount() string                                { return "host" }
func (discardingConn) SendWithPriority([]byte, fairshare.Priority) error { return nil }

func TestBacklogKeepsACancelledRemovalAndDropsACancelledOpening(t *testing.T) {
	removal := &schema.Release{Name: schema.InstanceName{Service: "web", Instance: "a"}}
	for operation, expectedCount := range map[schema.Operation]int{removal: 1, &schema.OpenIncarnation{Process: "agent"}: 0} {
		h := hosttest.New(t, host.Config{Chain: verifytest.NewLog(7).Chain, HostKey: verifytest.DeriveKey("relay"), IsRelay: true})
		core := testutil.Must(NewCore(CoreConfig{Host: h.Host, Entropy: rand.NewChaCha8([32]byte{}), WorkerCount: 1, IsCongested: func() bool { return false }}))
		core.forwarder.window.capacity = 0
		session := core.NewSession(discardingConn{})
		session.Handle(protocol.Frame{CallID: 1, Message: &protocol.RelayedSubmit{Request: wire.Marshal(&schema.Request{Operation: operation})}})
		if count := core.forwarder.getStats().Queued; count != 1 {
			t.Fatalf("%d requests are queued before the cancellation of a %T, expected 1", count, operation)
		}
		session.Handle(protocol.Frame{CallID: 1, Message: &protocol.Cancel{}})
		h.Clock.RunFor(time.Second)
		if count := core.forwarder.getStats().Queued; count != expectedCount {
			t.Errorf("%d requests are queued after the cancellation of a %T, expected %d", count, operation, expectedCount)
		}
	}
}

func TestStallOfTheReplicasIsNoLoad(t *testing.T) {
	const commitInterval = 2 * time.Millisecond
	for _, test := range []struct {
		name                 string
		pendingCount         int
		stall, laterProgress time.Duration
		isLoaded             bool
	}{
		{"no stall", 400, 0, 0, true},
		{"a stall", 400, 600 * time.Millisecond, 0, false},
		{"the end of a stall", 400, 600 * time.Millisecond, 100 * time.Millisecond, false},
		{"a lasting load after a stall", 400, 600 * time.Millisecond, time.Second, true},
		{"a stall with a backlog", 1024, time.Minute, 0, true},
	} {
		h := hosttest.New(t, host.Config{Chain: verifytest.NewLog(7).Chain, HostKey: verifytest.DeriveKey("relay"), IsRelay: true})
		f, hedge := newForwarder(h.Host), &forwardedRequest{account: "host"}
		f.window.start = func(*job[*forwardedRequest]) {}
		commitFor := func(duration time.Duration) {
			for range duration / commitInterval {
				h.Clock.RunFor(commitInterval)
				f.observeCommit(h.Now(), h.Now())
			}
		}
		commitFor(10 * time.Second)
		for number := range test.pendingCount {
			f.window.addJob(strconv.Itoa(number), nil)
		}
		h.Clock.RunFor(test.stall)
		f.isLoaded(hedge)
		commitFor(test.laterProgress)
		if isLoaded := f.isLoaded(hedge); isLoaded != test.isLoaded {
			t.Errorf("%s: isLoaded is %t with %d pending requests, expected %t", test.name, isLoaded, test.pendingCount, test.isLoaded)
		}
	}
}
