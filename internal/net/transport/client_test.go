package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// An echoService returns each frame, and reports connections and their ends.
type echoService struct {
	accepted chan *Conn
	closed   chan error
}

func installEchoService(n *node) *echoService {
	service := &echoService{accepted: make(chan *Conn, 100), closed: make(chan error, 100)}
	n.config.AcceptClient = func(conn *Conn) Handlers {
		service.accepted <- conn
		return Handlers{OnFrame: func(payload []byte) { _ = conn.Send(payload) }, OnClose: func(err error) { service.closed <- err }}
	}
	return service
}

func newEchoNode(t testing.TB) (*node, *echoService) {
	n := newNode(t, 1, newAuthority(t))
	return n, installEchoService(n)
}

func (n *node) dialAsClient(hostKey ed25519.PrivateKey) *ReplicaConn {
	n.t.Helper()
	conn, err := Dial(n.t.Context(), n.entry.Addresses[0], hostKey)
	testutil.RequireNoError(n.t, err)
	n.t.Cleanup(conn.Close)
	return conn
}

func (n *node) dialWithoutTLS() net.Conn {
	conn, err := net.Dial("tcp", n.entry.Addresses[0])
	testutil.RequireNoError(n.t, err)
	n.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(testTimeout))
	return conn
}

func requireEcho(t *testing.T, conn *ReplicaConn, payload []byte) {
	t.Helper()
	testutil.RequireNoError(t, conn.Send(payload))
	if reply, err := conn.Receive(); err != nil || !bytes.Equal(reply, payload) {
		t.Fatalf("reply has %d bytes and error %v, expected the %d bytes sent", len(reply), err, len(payload))
	}
}

func requireClosedByServer(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the server did not close the connection")
	}
}

func TestClientAndReplicaLearnEachOthersKeys(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	n.clockOffset.Store(int64(200 * 365 * 24 * time.Hour))
	startNodes(n)
	hostKey := generateKey()
	conn := n.dialAsClient(hostKey)
	if conn.PeerKey() != n.entry.SigningKey || (<-service.accepted).PeerKey() != schema.PublicKeyOf(hostKey) {
		t.Fatal("an end reports the wrong key")
	}
	n.directory.SigningKey = generateKey()
	n.applyDirectory()
	if n.dialAsClient(nil).PeerKey() != schema.PublicKeyOf(n.directory.SigningKey) || (<-service.accepted).PeerKey() != (schema.PublicKey{}) {
		t.Fatal("expected the rotated signing key and an anonymous client")
	}
	for _, length := range []int{0, 1, coalesceLength, protocol.MaxCallLength} {
		requireEcho(t, conn, bytes.Repeat([]byte{7}, length))
	}
	conn.Close()
	testutil.RequireErrorIs(t, <-service.closed, io.EOF)
	testutil.RequireErrorIs(t, conn.Send(nil), net.ErrClosed)
}

func TestClientCannotClaimKeyThatItDoesNotHold(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	startNodes(n)
	certificate, err := createSelfSignedCertificate(generateKey())
	testutil.RequireNoError(t, err)
	certificate.PrivateKey = generateKey()
	requireClosedByServer(t, tls.Client(n.dialWithoutTLS(), newTLSConfig(alpnClient, certificate, checkOptionalCertificate)))
	if len(service.accepted) > 0 {
		t.Fatal("the client was accepted")
	}
}

func TestCloseWritesQueuedFrames(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	startNodes(n)
	conn, accepted := n.dialAsClient(nil), <-service.accepted
	testutil.RequireNoError(t, accepted.Send(make([]byte, protocol.MaxReplyLength)))
	accepted.Close()
	testutil.RequireErrorIs(t, <-service.closed, net.ErrClosed)
	if reply, err := conn.Receive(); err != nil || len(reply) != protocol.MaxReplyLength {
		t.Fatalf("reply has %d bytes and error %v", len(reply), err)
	}
	_, err := conn.Receive()
	testutil.RequireErrorIs(t, err, io.EOF)
}

func TestOverlongReplyClosesTheConnection(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	startNodes(n)
	conn, accepted := n.dialAsClient(nil), <-service.accepted
	testutil.RequireErrorIs(t, accepted.Send(make([]byte, protocol.MaxReplyLength+1)), ErrFrameTooLarge)
	testutil.RequireErrorIs(t, accepted.Send([]byte("later")), ErrFrameTooLarge)
	testutil.RequireErrorIs(t, <-service.closed, ErrFrameTooLarge)
	if reply, err := conn.Receive(); err == nil {
		t.Fatalf("the client received %d bytes, expected a closed connection", len(reply))
	}
}

func TestMalformedClientFramesAreReported(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	n.config.timeouts.clientFrame = 100 * time.Millisecond
	startNodes(n)
	writeHeader := func(length uint32) *ReplicaConn {
		conn := n.dialAsClient(nil)
		_, err := conn.tls.Write(binary.BigEndian.AppendUint32(nil, length))
		testutil.RequireNoError(t, err)
		return conn
	}
	testutil.RequireErrorIs(t, writeHeader(protocol.MaxCallLength+1).Send(make([]byte, protocol.MaxCallLength+1)), ErrFrameTooLarge)
	testutil.RequireErrorIs(t, <-service.closed, ErrFrameTooLarge)
	writeHeader(10).Close()
	testutil.RequireErrorIs(t, <-service.closed, io.ErrUnexpectedEOF)
	writeHeader(protocol.MaxCallLength)
	if err := <-service.closed; !strings.Contains(err.Error(), "did not arrive") {
		t.Fatalf("error is %v, expected a frame timeout", err)
	}
}

func TestClientThatNeverReadsIsClosed(t *testing.T) {
	t.Parallel()
	reply := make([]byte, protocol.MaxReplyLength)
	for name, test := range map[string]struct {
		timeout       time.Duration
		budget        int
		replyCount    int
		expectedError error
	}{
		"write timeout": {100 * time.Millisecond, sharedClientByteCount, 1, os.ErrDeadlineExceeded},
		"queue limit":   {time.Hour, sharedClientByteCount, 4, ErrQueueFull},
		"shared budget": {time.Hour, 1 << 20, 1, ErrQueueFull},
	} {
		t.Run(name, func(t *testing.T) {
			n, service := newEchoNode(t)
			n.config.timeouts.clientFrame = test.timeout
			startNodes(n)
			n.budget.mutex.Lock()
			n.budget.capacity = test.budget
			n.budget.mutex.Unlock()
			n.dialAsClient(nil)
			accepted := <-service.accepted
			for range test.replyCount {
				_ = accepted.Send(reply) // OnClose gets the error too
			}
			testutil.RequireErrorIs(t, <-service.closed, test.expectedError)
			waitUntil(t, "the budget is restored", func() bool {
				n.budget.mutex.Lock()
				defer n.budget.mutex.Unlock()
				return n.budget.shares.GetTotal() == 0
			})
		})
	}
}

func TestClientsAndIdleSocketsDoNotExcludePeers(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	installEchoService(a)
	a.config.MaxClients = 2 // and a reserve of minUnidentifiedReserve
	startNodes(a)
	first, second := a.dialAsClient(nil), a.dialAsClient(nil)
	if _, err := Dial(t.Context(), a.entry.Addresses[0], nil); err == nil || !strings.Contains(err.Error(), "too many clients") {
		t.Fatalf("third Dial returned %v, expected a refusal", err)
	}
	oldest := a.dialWithoutTLS()
	for range 2 * minUnidentifiedReserve {
		a.dialWithoutTLS()
	}
	requireClosedByServer(t, oldest)
	startNodes(b)
	waitForChannels(a, b, protocol.ChannelNormal)
	requireEcho(t, second, []byte{1})
	first.Close()
	waitUntil(t, "the slot is free", func() bool { return a.GetCounters().ClientsOpen == 1 })
	requireEcho(t, a.dialAsClient(nil), []byte{1})
}

// A muteConn sends its first write, the ClientHello, and discards all later ones.
type muteConn struct {
	net.Conn
	hasWritten bool
}

func (c *muteConn) Write(data []byte) (int, error) {
	if c.hasWritten {
		return len(data), nil
	}
	c.hasWritten = true
	return c.Conn.Write(data)
}

func TestStalledHandshakesHoldNoCPUSlot(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	startNodes(n)
	for range n.admission.clientCPU.maxWorkerCount + 1 {
		testutil.RequireNoError(t, tls.Client(&muteConn{Conn: n.dialWithoutTLS()}, newTLSConfig(alpnClient, nil, checkOptionalCertificate)).Handshake())
	}
	requireEcho(t, n.dialAsClient(nil), []byte{1})
}

func TestOtherProtocolsAndSilenceAreClosed(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	n.config.timeouts.clientHandshake = 300 * time.Millisecond
	startNodes(n)
	plaintext, oldVersion := n.dialWithoutTLS(), newTLSConfig(alpnClient, nil, checkOptionalCertificate)
	_, err := io.WriteString(plaintext, "GET / HTTP/1.1\r\n\r\n")
	testutil.RequireNoError(t, err)
	requireClosedByServer(t, plaintext)
	oldVersion.MinVersion, oldVersion.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for _, config := range []*tls.Config{oldVersion, newTLSConfig("h2", nil, checkOptionalCertificate), newTLSConfig(alpnRecovery, nil, checkOptionalCertificate)} {
		requireClosedByServer(t, tls.Client(n.dialWithoutTLS(), config))
	}
	requireClosedByServer(t, n.dialWithoutTLS())
	waitUntil(t, "five handshakes have failed", func() bool { return n.GetCounters().HandshakesFailed == 5 })
	if len(service.accepted) > 0 || n.admission.clients.Len() != 0 {
		t.Fatal("a failed handshake was accepted or kept its slot")
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 7, 0, 0, 0, 0})
	f.Add(append([]byte{0, 0, 0, 33}, wire.Marshal(&greeting{lane: LaneBulk})...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded bytes.Buffer
		reader := bytes.NewReader(data)
		payload, err := readFrame(reader, maxControlFrameLength)
		for ; err == nil; payload, err = readFrame(reader, maxControlFrameLength) {
			testutil.RequireNoError(t, writeFrames(&encoded, payload))
			if g := new(greeting); wire.Unmarshal(payload, g) == nil && g.lane >= laneCount {
				t.Fatalf("lane %d was decoded", g.lane)
			}
		}
		if !bytes.HasPrefix(data, encoded.Bytes()) || errors.Is(err, io.EOF) != (encoded.Len() == len(data)) {
			t.Fatalf("read %d of %d bytes, with error %v", encoded.Len(), len(data), err)
		}
	})
}

// BenchmarkClientConnection reports the handshake time and the idle memory of both ends together.
// Run it with a fixed count below half the file limit, such as -benchtime=5000x.
func BenchmarkClientConnection(b *testing.B) {
	n, hostKey := newNode(b, 1, newAuthority(b)), generateKey()
	n.config.AcceptClient = func(*Conn) Handlers { return Handlers{} }
	startNodes(n)
	measureMemory := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	before := measureMemory()
	for b.Loop() {
		n.dialAsClient(hostKey)
	}
	b.ReportMetric((measureMemory()-before)/float64(b.N), "B/connection")
}

func TestSilenceRunsFromTheLastRead(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	startNodes(n)
	conn := n.dialAsClient(nil)
	requireEcho(t, conn, []byte{1})
	time.Sleep(20 * time.Millisecond)
	before, start := conn.MeasureSilence(), time.Now()
	requireEcho(t, conn, []byte{2})
	if after := conn.MeasureSilence(); before < 20*time.Millisecond || after > time.Since(start) {
		t.Errorf("the silence is %v after a pause of 20ms, and %v after a reply", before, after)
	}
}
