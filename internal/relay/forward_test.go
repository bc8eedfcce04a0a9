package relay

import (
	"math/rand/v2"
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
