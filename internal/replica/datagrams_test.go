package replica

import (
	"fmt"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

var encodedProbe, encodedGrant = wire.Marshal(&protocol.DialProbe{Nonce: 9}), wire.Marshal(&protocol.DialAnswer{Decision: protocol.DialGranted, Nonce: 9})

func grantEveryProbe(payload []byte, _ net.Addr) []byte {
	return protocol.AnswerDialRequest(payload, func(*protocol.DialRequest) protocol.DialResponse {
		return protocol.DialResponse{Decision: protocol.DialGranted}
	})
}

// A connected socket accepts only an answer from the address that it has dialled.
func TestDatagramIsAnsweredFromItsDestination(t *testing.T) {
	cases := [][2]string{{"127.0.0.1", "127.0.0.1"}, {"0.0.0.0", "127.0.0.1"}}
	if runtime.GOOS == "linux" {
		cases = append(cases, [2]string{"0.0.0.0", "127.0.0.2"}, [2]string{"::", "127.0.0.2"})
	}
	for _, addresses := range cases {
		socket := testutil.Must(listenForDatagrams(&net.UDPAddr{IP: net.ParseIP(addresses[0])}))
		t.Cleanup(func() { _ = socket.Close() })
		go answerDatagrams(socket, func(rows []protocol.HeartbeatRow) (acks []protocol.HeartbeatAck) {
			for _, row := range rows {
				acks = append(acks, protocol.HeartbeatAck{row[0]})
			}
			return acks
		}, grantEveryProbe)
		conn := testutil.Must(new(net.Dialer).DialContext(t.Context(), "udp", fmt.Sprint(addresses[1], ":", socket.LocalAddr().(*net.UDPAddr).Port)))
		t.Cleanup(func() { _ = conn.Close() })
		testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		for _, payload := range [][]byte{{1}, make([]byte, 1000), wire.Marshal(&heartbeat.Column{Round: 5, Rows: []protocol.HeartbeatRow{{1}, {2}}})} {
			testutil.Must(conn.Write(payload))
		}
		actual := make([]byte, heartbeat.MaxDatagramLength)
		actual = actual[:testutil.Must(conn.Read(actual))]
		if expected := wire.Marshal(&heartbeat.ColumnAcks{Round: 5, Acks: []protocol.HeartbeatAck{{1}, {2}}}); string(actual) != string(expected) {
			t.Errorf("%v: the first answer is %x, expected %x", addresses, actual, expected)
		}
		testutil.Must(conn.Write(encodedProbe))
		if actual = actual[:testutil.Must(conn.Read(actual))]; string(actual) != string(encodedGrant) {
			t.Errorf("%v: the answer to the probe is %x, expected %x", addresses, actual, encodedGrant)
		}
	}
}

func TestSocketIsReadWhileRowsWaitForTheLoop(t *testing.T) {
	socket := testutil.Must(listenForDatagrams(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = socket.Close() })
	waiting := make(chan struct{})
	signalWaiting := sync.OnceFunc(func() { close(waiting) })
	go answerDatagrams(socket, func([]protocol.HeartbeatRow) []protocol.HeartbeatAck {
		signalWaiting()
		<-t.Context().Done()
		return nil
	}, grantEveryProbe)
	conn := testutil.Must(new(net.Dialer).DialContext(t.Context(), "udp", socket.LocalAddr().String()))
	t.Cleanup(func() { _ = conn.Close() })
	testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	column, answer := wire.Marshal(&heartbeat.Column{Rows: []protocol.HeartbeatRow{{1}}}), make([]byte, heartbeat.MaxDatagramLength)
	testutil.Must(conn.Write(column))
	<-waiting
	const columnsPerProbe = 64 // They fit in the kernel's buffer.
	for sentCount := 0; sentCount <= maxQueuedColumns+columnsPerProbe; sentCount += columnsPerProbe {
		for range columnsPerProbe {
			testutil.Must(conn.Write(column))
		}
		testutil.Must(conn.Write(encodedProbe))
		length, err := conn.Read(answer)
		if string(answer[:length]) != string(encodedGrant) {
			t.Fatalf("after %d columns the answer is %x with error %v, expected %x", sentCount, answer[:length], err, encodedGrant)
		}
	}
}

// A host dials a replica that does not answer its dial probe.
func TestStartingReplicaAnswersProbes(t *testing.T) {
	expected := wire.Marshal(&protocol.DialAnswer{Decision: protocol.DialUnavailable, Nonce: 9})
	if actual := new(datagramService).answerProbe(encodedProbe, nil); string(actual) != string(expected) {
		t.Errorf("the answer is %x, expected %x", actual, expected)
	}
}
