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
		}, func(payload []byte, _ net.Addr) []byte { return protocol.AnswerLoadProbe(payload, protocol.LoadLight) })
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
		testutil.Must(conn.Write(protocol.EncodeLoadProbe(9)))
		if load, isValid := protocol.ParseLoadAnswer(actual[:testutil.Must(conn.Read(actual))], 9); !isValid || load != protocol.LoadLight {
			t.Errorf("%v: the load is %d with validity %t, expected %d", addresses, load, isValid, protocol.LoadLight)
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
	}, func(payload []byte, _ net.Addr) []byte { return protocol.AnswerLoadProbe(payload, protocol.LoadHeavy) })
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
		testutil.Must(conn.Write(protocol.EncodeLoadProbe(9)))
		length, err := conn.Read(answer)
		if load, isValid := protocol.ParseLoadAnswer(answer[:length], 9); !isValid || load != protocol.LoadHeavy {
			t.Fatalf("after %d columns the load is %d with error %v, expected %d", sentCount, load, err, protocol.LoadHeavy)
		}
	}
}

// A host dials a replica that does not answer its dial probe.
func TestStartingReplicaAnswersBothProbes(t *testing.T) {
	for _, probe := range [][]byte{protocol.EncodeLoadProbe(9), protocol.EncodeDialProbe(9)} {
		if load, isValid := protocol.ParseLoadAnswer(new(datagramService).answerProbe(probe, nil), 9); !isValid || load != protocol.LoadUnavailable {
			t.Errorf("probe %q gets the load %d with validity %t, expected %d", probe[:4], load, isValid, protocol.LoadUnavailable)
		}
	}
}
