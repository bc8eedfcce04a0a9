package transport

import (
	"errors"
	"net"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func (n *node) expectDecline(hedge Hedge, expected bool) {
	n.t.Helper()
	conn, err := Dialer(nil).DialHedge(n.t.Context(), n.entry.Addresses[0], generateKey(), &hedge)
	if err == nil {
		n.t.Cleanup(conn.Close)
	}
	if expected && !errors.Is(err, ErrHandshakeRefused) || !expected && err != nil {
		n.t.Fatalf("dial with hedge %+v returned %v, expected a decline: %v", hedge, err, expected)
	}
}

func (n *node) expectVerdict(hedge Hedge, expected bool) {
	n.t.Helper()
	parsed, isHedge := parseHedge(hedge.listProtocols())
	if isDeclined := n.DeclinesHedge(parsed); !isHedge || isDeclined != expected {
		n.t.Fatalf("hedge %+v is declined: %v, expected %v", hedge, isDeclined, expected)
	}
}

func TestBacklogDeclinesOnlyTheRequestHedgesOfALargeFleet(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	n.config.minDecliningClientCount = 1
	startNodes(n)
	n.SetBacklogged(true)
	n.expectDecline(Hedge{}, false)
	n.expectDecline(Hedge{}, true)
	n.expectVerdict(Hedge{IsSync: true}, false)
	n.expectDecline(Hedge{IsLate: true}, false)
	requireEcho(t, n.dialAsClient(nil), []byte{1})
	n.SetBacklogged(false)
	for range 10_000 { // There is no quota that a liar could exhaust.
		n.expectVerdict(Hedge{}, false)
	}
}

func TestLoadedServerAcceptsTheClientsOfASilentPeer(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	installEchoService(a)
	a.config.minDecliningClientCount = 1
	startNodes(a)
	if !a.isPeerSilent(b.entry.ID) {
		t.Error("a peer that was never heard is not silent")
	}
	startNodes(b)
	waitForChannels(a, b, protocol.ChannelNormal)
	a.dialAsClient(nil)
	a.SetBacklogged(true)
	hedge := Hedge{Primary: b.entry.ID}
	waitUntil(t, "the peer is heard", func() bool { return a.DeclinesHedge(hedge) })
	testutil.RequireNoError(t, b.Close())
	waitUntil(t, "the peer is silent", func() bool { return !a.DeclinesHedge(hedge) })
	a.expectDecline(hedge, false)
	a.expectDecline(Hedge{Primary: 99}, true)
}

func TestSyncLatencyDecidesWhichHedgesAreDeclined(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                                                   string
		latency                                                time.Duration
		endSync                                                func(*Conn)
		declinesHedge, declinesLateHedge, declinesOverdueHedge bool
	}{
		{"timely", 700 * time.Millisecond, (*Conn).FinishSync, false, false, false},
		{"late", 900 * time.Millisecond, (*Conn).FinishSync, true, false, false},
		{"slow", 1300 * time.Millisecond, (*Conn).FinishSync, true, true, false},
		{"nearly stale", 2400 * time.Millisecond, (*Conn).FinishSync, true, true, false},
		{"stale", 2600 * time.Millisecond, (*Conn).FinishSync, true, true, true},
		{"unanswered", 0, func(*Conn) {}, true, true, true},
		{"declined", 0, (*Conn).DiscardSync, false, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := &node{t: t, Server: &Server{admission: newAdmission(1000)}}
				for index := range minSampleCount {
					conn := &Conn{server: n.Server, samplingKey: strconv.Itoa(index)}
					conn.StartSync()
					time.AfterFunc(test.latency, func() { test.endSync(conn) })
				}
				time.Sleep(2700 * time.Millisecond)
				n.expectVerdict(Hedge{}, test.declinesHedge)
				n.expectVerdict(Hedge{IsLate: true}, test.declinesHedge)
				n.expectVerdict(Hedge{IsSync: true}, test.declinesHedge)
				n.expectVerdict(Hedge{IsSync: true, IsLate: true}, test.declinesLateHedge)
				n.expectVerdict(Hedge{IsSync: true, IsOverdue: true}, test.declinesOverdueHedge)
			})
		})
	}
}

func TestHedgeDoesNotWaitInAQueueOfHandshakes(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	n.config.minDecliningClientCount = 1
	startNodes(n)
	requireEcho(t, n.dialAsClient(nil), []byte{1})
	release := make(chan struct{})
	defer close(release)
	for range n.admission.clientCPU.maxWorkerCount {
		started := make(chan struct{})
		n.admission.clientCPU.pushJob(fairshare.PriorityRefresh, "", func() int64 { close(started); <-release; return 0 })
		<-started
	}
	n.expectDecline(Hedge{IsSync: true}, true)
}

func (n *node) occupyClientSlot(sourceIndex int) {
	n.admission.clients.TryAdd(&net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(sourceIndex))}, n.admission.maxClients, func() {})
}

func TestLastClientSlotsAreNotForHedges(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	n.config.MaxClients = 2
	startNodes(n)
	n.expectDecline(Hedge{}, false)
	n.expectDecline(Hedge{}, true)
	requireEcho(t, n.dialAsClient(nil), []byte{1})
}

// Otherwise a host without a key could keep the clients of a lying replica from leaving it.
func TestConnectionsOfOneSourceDeclineNoHedge(t *testing.T) {
	t.Parallel()
	for sourceCount, isDeclined := range map[int]bool{1: false, 100: true} {
		n, _ := newEchoNode(t)
		n.config.MaxClients = 200
		startNodes(n)
		for index := range n.config.MaxClients - 1 {
			n.occupyClientSlot(index % sourceCount)
		}
		n.expectVerdict(Hedge{IsSync: true, IsLate: true}, isDeclined)
		n.expectDecline(Hedge{IsSync: true}, isDeclined)
		n.expectVerdict(Hedge{IsSync: true, IsOverdue: true}, false)
	}
}
