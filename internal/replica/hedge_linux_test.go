package replica

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// The call IDs that select the reply of a scriptedSession.
const (
	servedCallID = iota + 1
	declinedCallID
	ignoredCallID
)

type scriptedSession struct{ send func(protocol.Frame) }

func (s scriptedSession) Handle(call protocol.Frame) {
	switch call.CallID {
	case servedCallID:
		s.send(protocol.Frame{CallID: call.CallID, Message: new(protocol.SyncReply)})
	case declinedCallID:
		s.send(protocol.Frame{CallID: call.CallID, Message: &protocol.Refused{Refusal: *names.ErrHedgeDeclined}})
	}
}

func (scriptedSession) Close() {}

// startScriptedReplica runs member 1 of 7, and returns the configuration of its node.
func startScriptedReplica(t *testing.T) node.Config {
	const address = "127.0.0.1:0"
	settings := &config.Replica{KeyDirectory: t.TempDir(), DataDirectory: t.TempDir(), Listen: address, LogListen: address, StatusListen: address}
	genesis, adminKey := verifytest.NewLog(7).Chain.Genesis(), verifytest.DeriveKey("admin")
	settings.Name, genesis.Members[0].SigningKey = genesis.Members[0].Name, testutil.Must(Init(settings.KeyDirectory, settings.DataDirectory))
	approval := schema.Approval{Key: schema.PublicKeyOf(adminKey), Signature: schema.Sign(adminKey, genesis.ApprovalMessage())}
	signed := &schema.SignedGenesis{Genesis: *genesis, Approvals: []schema.Approval{approval}}
	configs := make(chan node.Config, 1)
	options := Options{
		Dialer: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED },
		Open: func(config node.Config) (*node.Node, Inbox, error) {
			configs <- config
			opened, inbox, err := openNode(config)
			inbox.NewSession = func(_ schema.PublicKey, send func(protocol.Frame)) Session { return scriptedSession{send} }
			return opened, inbox, err
		},
	}
	var running sync.WaitGroup
	running.Go(func() {
		defer close(configs)
		err := RunWith(t.Context(), settings, signed, slog.New(slog.DiscardHandler), options)
		if err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
	return <-configs
}

func TestReplicaDeclinesHedgesOnlyUnderLoad(t *testing.T) {
	t.Parallel()
	const clientCount, syncingCount = 2048, 100
	config := startScriptedReplica(t)
	n, isStarted := config.Network.(*network)
	if !isStarted {
		t.FailNow()
	}
	address := n.listener.Addr().String()
	var clients []*transport.ReplicaConn
	for index := range clientCount {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+index%syncingCount))}} // Each source is sampled once.
		conn := testutil.Must(transport.Dialer(dialer.DialContext).Dial(t.Context(), address, nil))
		t.Cleanup(conn.Close)
		clients = append(clients, conn)
	}
	sendSyncs := func(callID uint64) {
		for _, conn := range clients[:syncingCount] {
			testutil.RequireNoError(t, conn.Send(wire.Marshal(&protocol.Frame{CallID: callID, Message: new(protocol.Sync)})))
			if callID != ignoredCallID {
				testutil.Must(conn.Receive())
			}
		}
	}
	expectDecline := func(hedge transport.Hedge, expected bool) {
		t.Helper()
		conn, err := transport.Dialer(nil).DialHedge(t.Context(), address, nil, &hedge)
		if err == nil {
			conn.Close()
		}
		if errors.Is(err, transport.ErrHandshakeRefused) != expected {
			t.Fatalf("dial with hedge %+v returned %v, expected a decline: %v", hedge, err, expected)
		}
	}
	declinesSync := func(hedge names.Hedge) (isDeclined bool) {
		testutil.RequireNoError(t, n.loop.Call(t.Context(), func() { isDeclined = config.DeclinesHedge(hedge) }))
		return isDeclined
	}
	expectDecline(transport.Hedge{}, false)

	sendSyncs(servedCallID)
	sendSyncs(declinedCallID)
	time.Sleep(1100 * time.Millisecond)
	expectDecline(transport.Hedge{IsSync: true}, false)

	sendSyncs(ignoredCallID)
	for deadline := time.Now().Add(30 * time.Second); !declinesSync(names.Hedge{}); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d unanswered syncs decline no hedge", syncingCount)
		}
	}
	for _, hedge := range []names.Hedge{{IsOverdue: true}, {Primary: 2}} {
		if declinesSync(hedge) {
			t.Errorf("hedge %+v is declined, expected an exemption", hedge)
		}
	}
}
