package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// The client reads only after it has sent everything, so the server's writes block and resume.
func TestFramesOfAnyLengthAndPriorityArriveInOrder(t *testing.T) {
	t.Parallel()
	n := newNode(t, 1, newAuthority(t))
	var receivedCount atomic.Int64
	n.config.AcceptClient = func(conn *Conn) Handlers {
		return Handlers{OnFrame: func(payload []byte) {
			_ = conn.SendWithPriority(payload, fairshare.Priority(len(payload)%4)) // the client reports a failure
			receivedCount.Add(1)
		}}
	}
	startNodes(n)
	conn, source := n.dialAsClient(nil), rand.NewChaCha8([32]byte{})
	payloads := make([][]byte, 1500)
	for index := range payloads {
		payloads[index] = make([]byte, source.Uint64()%protocol.MaxCallLength>>(index%18))
		_, _ = source.Read(payloads[index]) // never fails
		testutil.RequireNoError(t, conn.Send(payloads[index]))
	}
	waitUntil(t, "the server has received every frame", func() bool { return receivedCount.Load() == int64(len(payloads)) })
	for index, expected := range payloads {
		reply, err := conn.Receive()
		if err != nil || !bytes.Equal(reply, expected) {
			t.Fatalf("reply %d has %d bytes and error %v, expected the %d bytes sent", index, len(reply), err, len(expected))
		}
	}
}

func TestRetainedFramesPauseOnlyTheirConnection(t *testing.T) {
	t.Parallel()
	const frameCount, frameLength = 20, maxRetainedByteCount / 2
	n, retained := newNode(t, 1, newAuthority(t)), make(chan *Conn, frameCount)
	n.config.AcceptClient = func(conn *Conn) Handlers {
		return Handlers{OnFrame: func(payload []byte) {
			if len(payload) == frameLength {
				conn.RetainFrame(frameLength)
				retained <- conn
			}
			_ = conn.Send(payload) // the client reports a failure
		}}
	}
	startNodes(n)
	flooding, other := n.dialAsClient(nil), n.dialAsClient(nil)
	for range frameCount {
		testutil.RequireNoError(t, flooding.Send(make([]byte, frameLength)))
	}
	for range frameCount - 1 {
		waitUntil(t, "two frames are retained", func() bool { return len(retained) >= 2 })
		requireEcho(t, other, []byte{1})
		if len(retained) != 2 {
			t.Fatalf("%d frames are retained, expected 2", len(retained))
		}
		(<-retained).ReleaseFrame(frameLength)
	}
}

func TestCloseOvertakesNoRetainedFrame(t *testing.T) {
	t.Parallel()
	for name, finish := range map[string]func(*Conn){"release": func(conn *Conn) { conn.ReleaseFrame(1) }, "eviction": (*Conn).evict} {
		t.Run(name, func(t *testing.T) {
			n, retained := newNode(t, 1, newAuthority(t)), make(chan *Conn, 1)
			var isClosed atomic.Bool
			n.config.AcceptClient = func(conn *Conn) Handlers {
				return Handlers{OnClose: func(error) { isClosed.Store(true) }, OnFrame: func([]byte) {
					conn.RetainFrame(1)
					retained <- conn
				}}
			}
			startNodes(n)
			client := n.dialAsClient(nil)
			testutil.RequireNoError(t, client.Send([]byte{1}))
			conn := <-retained
			client.Close()
			waitUntil(t, "the server has read the end of the stream", func() bool {
				conn.mutex.Lock()
				defer conn.mutex.Unlock()
				return conn.err != nil && (!conn.isReaderBusy || conn.isReaderClosed)
			})
			if isClosed.Load() {
				t.Fatal("OnClose has run before the release of the frame")
			}
			finish(conn)
			waitUntil(t, "OnClose has run", isClosed.Load)
		})
	}
}

func TestRefreshOvertakesTheReceiptsOfOtherConnections(t *testing.T) {
	t.Parallel()
	n, service := newEchoNode(t)
	startNodes(n)
	n.clientWriters.maxWorkerCount = 0 // the test runs the jobs
	var conns []*Conn
	for range 3 {
		n.dialAsClient(nil)
		conns = append(conns, <-service.accepted)
		testutil.RequireNoError(t, conns[len(conns)-1].SendWithPriority([]byte{1}, fairshare.PriorityRequest))
	}
	testutil.RequireNoError(t, conns[2].SendWithPriority([]byte{2}, fairshare.PriorityRefresh))
	runFirst, _ := n.clientWriters.jobs.Pop()
	runFirst()
	if index := slices.IndexFunc(conns, func(conn *Conn) bool { return conn.writer.phase == writerIdle }); index != 2 {
		t.Errorf("connection %d was written first, expected 2", index)
	}
	n.clientWriters.runJobs()
}

func TestWrittenRepliesReleaseTheSharedBudget(t *testing.T) {
	t.Parallel()
	const capacity, replyLength = 1 << 20, 64 << 10
	n, _ := newEchoNode(t)
	startNodes(n)
	n.budget.mutex.Lock()
	n.budget.capacity = capacity
	n.budget.mutex.Unlock()
	conn := n.dialAsClient(nil)
	for range 2 * capacity / replyLength {
		requireEcho(t, conn, make([]byte, replyLength))
	}
	n.budget.mutex.Lock()
	defer n.budget.mutex.Unlock()
	if total := n.budget.shares.GetTotal(); total != 0 {
		t.Errorf("%d bytes are charged after the last reply, expected 0", total)
	}
}
