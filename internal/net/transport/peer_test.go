package transport

import (
	"bytes"
	"crypto/x509"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// startStream sends numbered messages on both lanes. The returned function ends the stream and
// checks that each message arrived once, in order.
func startStream(from, to *node) (finish func()) {
	var stopping atomic.Bool
	var sender sync.WaitGroup
	var sentCount uint64
	sender.Go(func() {
		for ; !stopping.Load(); sentCount++ {
			for lane := range laneCount {
				for !from.Send(to.entry.ID, lane, encodeSequence(sentCount, 8+int(sentCount%5)*1000)) {
					time.Sleep(time.Millisecond)
				}
			}
			if sentCount%16 == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	})
	return func() {
		stopping.Store(true)
		sender.Wait()
		for lane := range laneCount {
			waitUntil(to.t, "every message arrives", func() bool { return to.countMessages(lane) >= int(sentCount) })
			for i, sequence := range to.sequences[lane] {
				if sequence != uint64(i) {
					to.t.Fatalf("message %d on lane %d has sequence %d", i, lane, sequence)
				}
			}
		}
	}
}

func TestRenewalLosesNoMessageAndAvoidsRecovery(t *testing.T) {
	t.Parallel()
	a, b, ca := newPair(t)
	startNodes(a, b)
	waitForChannels(a, b, protocol.ChannelNormal)
	finishForward, finishBackward := startStream(a, b), startStream(b, a)
	for round := range 9 {
		refusedCount := b.GetCounters().HandshakesFailed
		a.renewCertificate(ca, time.Hour)
		switch round % 3 {
		case 1:
			waitUntil(t, "the key that is not yet logged is refused", func() bool { return b.GetCounters().HandshakesFailed > refusedCount })
		case 2:
			b.renewCertificate(ca, time.Hour)
		}
		a.learnPeers(b)
		b.learnPeers(a)
		waitUntil(t, "the old connections are replaced", func() bool { return a.usesCurrentKeys(b) && b.usesCurrentKeys(a) })
	}
	finishForward()
	finishBackward()
	for _, pair := range [][2]*node{{a, b}, {b, a}} {
		history, counters := pair[0].getChannelHistory(pair[1]), pair[0].GetCounters()
		if len(history) != 1 || counters.RecoveryOpened != 0 {
			t.Errorf("channel history is %v with %d recovery connections, expected only normal", history, counters.RecoveryOpened)
		}
	}
	b.runLocked(func() {
		if !slices.ContainsFunc(b.certificates, func(c *x509.Certificate) bool { return bytes.Equal(c.Raw, a.directory.Certificate) }) {
			t.Error("OnCertificate did not report the renewed certificate")
		}
	})
}

func TestFirstBootMovesFromRecoveryToNormal(t *testing.T) {
	t.Parallel()
	ca := newAuthority(t)
	a, b := newNode(t, 1, ca), newNode(t, 2, ca)
	a.directory.Roots, b.directory.Roots = nil, nil
	a.learnPeers(a, b)
	b.learnPeers(a, b)
	startNodes(a, b)
	waitForChannels(a, b, protocol.ChannelRecovery)
	finish := startStream(a, b)
	a.directory.Roots, b.directory.Roots = [][]byte{ca.root.Raw}, [][]byte{ca.root.Raw}
	a.renewCertificate(ca, time.Hour)
	b.learnPeers(a)
	b.renewCertificate(ca, time.Hour)
	a.learnPeers(b)
	waitForChannels(a, b, protocol.ChannelNormal)
	finish()
	if history := a.getChannelHistory(b); !slices.Equal(history, []protocol.Channel{protocol.ChannelRecovery, protocol.ChannelNormal}) {
		t.Errorf("channel history is %v, expected recovery, then normal", history)
	}
}

func TestUnacceptableCertificateGetsOnlyRecovery(t *testing.T) {
	t.Parallel()
	for name, invalidate := range map[string]func(a, b *node, ca *authority){
		"none":          func(a, _ *node, _ *authority) { a.directory.Certificate = nil },
		"expired":       func(a, _ *node, ca *authority) { a.renewCertificate(ca, -time.Second) },
		"not yet valid": func(_, b *node, _ *authority) { b.clockOffset.Store(int64(-10 * time.Minute)) },
		"other root":    func(a, _ *node, _ *authority) { a.renewCertificate(newAuthority(a.t), time.Hour) },
		"not logged":    func(a, _ *node, _ *authority) { a.entry.TransportKeys = nil },
		"other name":    func(a, _ *node, _ *authority) { a.entry.DNSName = "r9.replica.example.test" },
		"expired by the peer's clock only": func(a, b *node, ca *authority) {
			a.renewCertificate(ca, 10*time.Minute)
			b.clockOffset.Store(int64(20 * time.Minute))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, ca := newPair(t)
			invalidate(a, b, ca)
			b.learnPeers(a)
			startNodes(a, b)
			waitForChannels(a, b, protocol.ChannelRecovery)
			requireDelivery(a, b, LaneControl)
			requireDelivery(b, a, LaneBulk)
			if count := a.GetCounters().NormalOpened + b.GetCounters().NormalOpened; count != 0 {
				t.Errorf("%d normal connections were opened", count)
			}
		})
	}
}

func TestConnectionEndsWithCertificate(t *testing.T) {
	t.Parallel()
	a, b, ca := newPair(t)
	startNodes(a, b)
	waitForChannels(a, b, protocol.ChannelNormal)
	b.clockOffset.Store(int64(2 * time.Hour))
	waitForChannels(a, b, protocol.ChannelRecovery)
	b.clockOffset.Store(0)
	waitForChannels(a, b, protocol.ChannelNormal)

	a.renewCertificate(ca, 3*time.Second)
	b.learnPeers(a)
	waitUntil(t, "the short certificate is in use", func() bool { return a.usesCurrentKeys(b) })
	waitForChannels(a, b, protocol.ChannelRecovery)
}

func TestUpdateClosesConnectionsOfRetiredKeysAndMembers(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	startNodes(a, b)
	waitForChannels(a, b, protocol.ChannelNormal)
	requireIsolation := func() {
		t.Helper()
		a.waitForChannel(b, protocol.ChannelDown)
		b.waitForChannel(a, protocol.ChannelDown)
		waitUntil(t, "no connection is open", func() bool { c := b.GetCounters(); return c.NormalOpen+c.RecoveryOpen == 0 })
	}

	a.entry.TransportKeys = nil
	b.learnPeers(a)
	waitForChannels(a, b, protocol.ChannelRecovery)

	rotatedKey := generateKey()
	a.entry.SigningKey = schema.PublicKeyOf(rotatedKey)
	b.learnPeers(a)
	requireIsolation()
	a.directory.SigningKey = rotatedKey
	a.applyDirectory()
	waitForChannels(a, b, protocol.ChannelRecovery)

	b.learnPeers()
	requireIsolation()
	if b.Send(1, LaneControl, []byte{1}) {
		t.Error("Send accepted a message for a removed member")
	}
}

func TestOtherGenesisIsRefused(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.config.Genesis = schema.Hash{2}
	a.directory.Certificate = nil
	startNodes(a, b)
	a.Send(2, LaneControl, encodeSequence(0, 8))
	waitUntil(t, "the message is dropped", func() bool { return a.GetCounters().MessagesDropped == 1 })
	if history := a.getChannelHistory(b); len(history) > 0 || b.countMessages(LaneControl) > 0 {
		t.Errorf("channel history is %v with %d messages, expected none", history, b.countMessages(LaneControl))
	}
}

func TestHintIsTriedAfterAddressOfOtherMember(t *testing.T) {
	t.Parallel()
	a, b, ca := newPair(t)
	c := newNode(t, 3, ca)
	c.learnPeers(a)
	b.entry.Addresses = slices.Concat(c.entry.Addresses, b.entry.Addresses)
	a.learnPeers(b, c)
	startNodes(a, b, c)
	a.waitForChannel(b, protocol.ChannelNormal)
	requireDelivery(a, b, LaneControl)
	if c.countMessages(LaneControl) > 0 {
		t.Error("member 3 received a message for member 2")
	}
}

func TestStoppedPeerIsReportedAndRestartUsesRecovery(t *testing.T) {
	t.Parallel()
	a, b, ca := newPair(t)
	restarted := newNode(t, 2, ca)
	startNodes(a, b)
	waitForChannels(a, b, protocol.ChannelNormal)
	restarted.directory.SigningKey = b.directory.SigningKey
	b.entry.Addresses = restarted.entry.Addresses
	a.learnPeers(b)
	testutil.RequireNoError(t, b.Close())
	a.waitForChannel(b, protocol.ChannelDown) // the silence timeout is longer than the test's
	restarted.learnPeers(a)
	startNodes(restarted)
	waitForChannels(a, restarted, protocol.ChannelRecovery)
}

func TestSilentPeerIsReportedDown(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	a.config.timeouts.peerSilence = 200 * time.Millisecond
	b.config.timeouts.heartbeatInterval = time.Hour
	startNodes(a, b)
	waitUntil(t, "the silent peer is reported down", func() bool { return slices.Contains(a.getChannelHistory(b), protocol.ChannelDown) })
}

func TestBlockedBulkLaneIsBoundedAndDelaysNoControlMessage(t *testing.T) {
	t.Parallel()
	a, b, ca := newPair(t)
	unblock, record := make(chan struct{}), b.config.OnMessage
	b.config.OnMessage = func(from schema.MemberID, lane Lane, payload []byte) {
		if lane == LaneBulk {
			<-unblock
		}
		record(from, lane, payload)
	}
	startNodes(a, b)
	waitForChannels(a, b, protocol.ChannelNormal)
	payload, acceptedCount := make([]byte, MaxPeerPayloadLength+1), 0
	if a.Send(2, LaneBulk, payload) || a.Send(2, LaneBulk, nil) || a.Send(2, laneCount, payload[:8]) {
		t.Error("Send accepted an oversized or empty payload, or an unknown lane")
	}
	for range 100 {
		if a.Send(2, LaneBulk, payload[:MaxPeerPayloadLength]) {
			acceptedCount++
		}
	}
	if acceptedCount == 0 || acceptedCount*MaxPeerPayloadLength > 3*maxLaneQueueByteCount {
		t.Errorf("Send accepted %d messages of the maximum size", acceptedCount)
	}
	requireDelivery(a, b, LaneControl)
	a.renewCertificate(ca, time.Hour)
	b.learnPeers(a)
	waitUntil(t, "the new connections are open", func() bool { return a.GetCounters().NormalOpened == 8 })
	close(unblock)
	waitUntil(t, "every accepted message arrives", func() bool { return b.countMessages(LaneBulk) == acceptedCount })
}

func TestProcessesWithOneKeyHaveBoundedConnections(t *testing.T) {
	t.Parallel()
	a, b, ca := newPair(t)
	b.directory.Peers[0].Addresses = nil
	startNodes(b, a)
	a.waitForChannel(b, protocol.ChannelNormal)
	for range maxInboundPerPeer {
		twin := newNode(t, 1, ca)
		twin.directory = a.directory
		startNodes(twin)
	}
	waitUntil(t, "connections are refused", func() bool { return b.GetCounters().HandshakesFailed > 2*maxInboundPerPeer })
	if counters := b.GetCounters(); counters.NormalOpen+counters.RecoveryOpen != maxInboundPerPeer {
		t.Errorf("counters are %+v, expected %d open connections", counters, maxInboundPerPeer)
	}
	requireDelivery(a, b, LaneControl)
}

func TestOversizedPeerFrameClosesConnection(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	startNodes(a, b)
	waitForChannels(a, b, protocol.ChannelNormal)
	_ = a.getRemote(2).links[LaneControl].current.Load().writeFrames(make([]byte, MaxPeerPayloadLength+1)) // may be reset
	waitUntil(t, "the connection is replaced", func() bool { return len(a.getChannelHistory(b)) == 3 })
	if b.countMessages(LaneControl) > 0 {
		t.Error("the oversized frame was delivered")
	}
}

func TestInvalidDirectoryChangesNothing(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	startNodes(a, b)
	for name, invalidate := range map[string]func(*Directory){
		"signing key":   func(d *Directory) { d.SigningKey = nil },
		"root":          func(d *Directory) { d.Roots = [][]byte{{1}} },
		"certificate":   func(d *Directory) { d.Certificate = []byte{1} },
		"transport key": func(d *Directory) { d.TransportKey = generateKey() },
	} {
		directory := a.directory
		directory.Peers = nil
		invalidate(&directory)
		if a.Update(directory) == nil {
			t.Errorf("an invalid %s was accepted", name)
		}
	}
	waitForChannels(a, b, protocol.ChannelNormal)
}

func TestMaxCertificateLeadBoundsNotBefore(t *testing.T) {
	t.Parallel()
	for offset, expected := range map[time.Duration]protocol.Channel{-2 * time.Minute: protocol.ChannelNormal, -10 * time.Minute: protocol.ChannelRecovery} {
		a, b, _ := newPair(t)
		b.directory.MaxCertificateLead = 90 * time.Second
		b.clockOffset.Store(int64(offset))
		b.learnPeers(a)
		startNodes(a, b)
		waitForChannels(a, b, expected)
		if expected == protocol.ChannelNormal {
			finish := startStream(a, b)
			waitUntil(t, "a message arrives", func() bool { return b.countMessages(0) > 0 })
			finish()
		}
	}
}
