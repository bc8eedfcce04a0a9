package peers_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
)

// A deferralFixture records each Cosign that is sent, as "RECIPIENT:SIZE".
type deferralFixture struct {
	fixture
	isIdle bool
	sent   []string
}

func (f *deferralFixture) Send(to schema.MemberID, _ transport.Lane, payload []byte) {
	message, err := peermsg.Messages.Unmarshal(payload)
	f.RequireNoError(err)
	if cosign, isCosign := message.(*peermsg.Cosign); isCosign {
		f.sent = append(f.sent, fmt.Sprintf("%d:%d", to, cosign.Size))
	}
}

func newDeferralFixture(t *testing.T) *deferralFixture {
	f := &deferralFixture{fixture: fixture{Replica: envtest.NewReplica(t)}}
	f.table.Init(peers.Config{
		Env: f.Env, Keys: f.Keys, Executor: f, Committer: f, Network: f, HasSlotsInFlight: func() bool { return !f.isIdle },
		MayVote: func() bool { return true }, IsStarted: func() bool { return true },
		GetCredentials: func() ([]byte, ed25519.PrivateKey) { return nil, nil }, OnUpdate: func() {},
	})
	f.table.Update()
	return f
}

func (f *deferralFixture) expectSentWithin(t *testing.T, duration time.Duration, expected ...string) {
	t.Helper()
	f.Clock.RunFor(duration)
	if !slices.Equal(f.sent, expected) {
		t.Errorf("sent %v, expected %v", f.sent, expected)
	}
	f.sent = nil
}

func TestDeferredMessagesPrecedeTheNextControlMessageToTheirPeer(t *testing.T) {
	f := newDeferralFixture(t)
	f.table.BroadcastDeferred(&peermsg.Cosign{Size: 1})
	f.table.SendDeferred(2, &peermsg.Cosign{Size: 2})
	f.table.SendOn(transport.LaneBulk, 2, &peermsg.Cosign{Size: 3})
	f.expectSentWithin(t, 0, "2:3")
	f.table.Send(2, &peermsg.Cosign{Size: 4})
	f.expectSentWithin(t, 0, "2:1", "2:2", "2:4")
	f.expectSentWithin(t, peers.MaxDeferral, "3:1", "4:1", "5:1", "6:1", "7:1")
}

func TestOldestDeferredMessageSetsEachPeersDeadline(t *testing.T) {
	f := newDeferralFixture(t)
	f.table.SendDeferred(2, &peermsg.Cosign{Size: 1})
	f.expectSentWithin(t, peers.MaxDeferral/2)
	f.table.SendDeferred(2, &peermsg.Cosign{Size: 2})
	f.table.SendDeferred(3, &peermsg.Cosign{Size: 2})
	f.expectSentWithin(t, peers.MaxDeferral/2, "2:1", "2:2")
	f.expectSentWithin(t, peers.MaxDeferral/2, "3:2")
}

func TestNothingIsDeferredWithoutSlotsInFlight(t *testing.T) {
	f := newDeferralFixture(t)
	f.table.SendDeferred(2, &peermsg.Cosign{Size: 1})
	f.isIdle = true
	f.table.SendDeferred(2, &peermsg.Cosign{Size: 2})
	f.expectSentWithin(t, 0, "2:1", "2:2")
}
