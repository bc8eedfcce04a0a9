package replica

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/packetinfo"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
)

const (
	// datagramBatchSize bounds the datagrams of one system call.
	datagramBatchSize = 256
	// maxColumnsPerCall datagrams take the loop about 1 ms. One call is on the loop at a time, and maxQueuedColumns wait.
	maxColumnsPerCall, maxQueuedColumns = 2048, 16384
	// datagramBufferLength absorbs the reader's waits for a processor. The kernel caps it at net.core.rmem_max.
	datagramBufferLength = 8 << 20
	// datagramAccount is the share of the loop of all datagrams, whose source addresses prove nothing.
	datagramAccount = "datagrams"
	// startingRetryDelay is the RetryAfter of a dial request while the node loads its state.
	startingRetryDelay = 4 * time.Second
)

// A datagramService answers heartbeats and dial probes. It does so already while the node loads its state, since the hosts
// dial a member that does not answer.
type datagramService struct {
	*process
	isNodeOpen atomic.Bool
	// close releases the port.
	close func()
}

// serveDatagrams listens on the UDP port of address. Without that port, the hosts whose relays fail connect over TCP.
func (p *process) serveDatagrams(address net.Addr) *datagramService {
	s := &datagramService{process: p, close: func() {}}
	tcpAddress, _ := address.(*net.TCPAddr)
	socket, err := listenForDatagrams(net.UDPAddrFromAddrPort(tcpAddress.AddrPort()))
	if err != nil {
		p.logger.Warn("cannot receive heartbeats over UDP", "error", err)
		return s
	}
	s.close = func() { _ = socket.Close() }
	context.AfterFunc(p.ctx, s.close)
	p.background.Go(func() { answerDatagrams(socket, s.recordRows, s.answerProbe) })
	return s
}

// answerProbe returns nil unless payload is a dial probe.
func (s *datagramService) answerProbe(payload []byte, sender net.Addr) []byte {
	if !s.isNodeOpen.Load() {
		return protocol.AnswerDialRequest(payload, func(*protocol.DialRequest) protocol.DialResponse {
			return protocol.DialResponse{Decision: protocol.DialUnavailable, RetryAfter: startingRetryDelay}
		})
	}
	address, _ := sender.(*net.UDPAddr)
	return s.node.AnswerDialRequest(payload, fairshare.GetSource(net.TCPAddrFromAddrPort(address.AddrPort())).String())
}

// recordRows returns nil if the replica stops.
func (s *datagramService) recordRows(rows []protocol.HeartbeatRow) []protocol.HeartbeatAck {
	if !s.isNodeOpen.Load() {
		return make([]protocol.HeartbeatAck, len(rows))
	}
	result := make(chan []protocol.HeartbeatAck, 1)
	s.loop.PostForClient(fairshare.PriorityRefresh, datagramAccount, func() { result <- s.node.RecordHeartbeatRows(rows) })
	select {
	case acks := <-result:
		return acks
	case <-s.ctx.Done():
		return nil
	}
}

// listenForDatagrams makes a wildcard socket report the destination of each datagram, which the answer needs as its source.
func listenForDatagrams(address *net.UDPAddr) (net.PacketConn, error) {
	opened, err := new(net.ListenConfig).ListenPacket(context.Background(), "udp", address.String())
	if err != nil {
		return nil, err
	}
	socket, _ := opened.(*net.UDPConn)
	_ = socket.SetReadBuffer(datagramBufferLength) // A smaller one loses more of a burst.
	if address.IP.IsUnspecified() && ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true) != nil {
		_ = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true) // Otherwise the kernel chooses the source.
	}
	return socket, nil
}

// answerDatagrams returns once socket is closed. It reads on while recordRows waits for the loop, since the kernel's default
// buffer holds 10 ms of a large fleet's datagrams.
func answerDatagrams(socket net.PacketConn, recordRows func([]protocol.HeartbeatRow) []protocol.HeartbeatAck, answerProbe func([]byte, net.Addr) []byte) {
	batches, received := ipv4.NewPacketConn(socket), make([]ipv4.Message, datagramBatchSize) // Its batch calls serve both families.
	for index := range received {
		received[index] = ipv4.Message{Buffers: [][]byte{make([]byte, heartbeat.MaxDatagramLength)}, OOB: ipv6.NewControlMessage(ipv6.FlagDst)}
	}
	queue := make(chan queuedColumn, maxQueuedColumns)
	var answering sync.WaitGroup
	answering.Go(func() { answerColumns(batches, queue, recordRows) })
	defer answering.Wait()
	defer close(queue)
	for {
		count, err := batches.ReadBatch(received, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var answers []ipv4.Message
		for _, message := range received[:max(count, 0)] {
			payload, answer := message.Buffers[0][:message.N], addressAnswer(&message)
			if column := heartbeat.ParseDatagram(payload); column != nil {
				select {
				case queue <- queuedColumn{column, answer}:
				default: // A wait would leave the probes unanswered, and their hosts would dial.
				}
			} else if decision := answerProbe(payload, message.Addr); decision != nil {
				answer.Buffers = [][]byte{decision}
				answers = append(answers, answer)
			}
		}
		writeDatagrams(batches, answers)
	}
}

// addressAnswer returns an answer without a payload, from the destination of request to its source.
func addressAnswer(request *ipv4.Message) ipv4.Message {
	control := slices.Clone(request.OOB[:request.NN])
	packetinfo.ClearInterfaceIndex(control)
	return ipv4.Message{Addr: request.Addr, OOB: control}
}

// A queuedColumn has the address of its answer.
type queuedColumn struct {
	column *heartbeat.Column
	answer ipv4.Message
}

// answerColumns returns once queue is closed.
func answerColumns(socket *ipv4.PacketConn, queue <-chan queuedColumn, recordRows func([]protocol.HeartbeatRow) []protocol.HeartbeatAck) {
	for first := range queue {
		columns, answers := []*heartbeat.Column{first.column}, []ipv4.Message{first.answer}
		for range min(len(queue), maxColumnsPerCall-1) {
			next := <-queue
			columns, answers = append(columns, next.column), append(answers, next.answer)
		}
		payloads := heartbeat.AnswerDatagrams(columns, recordRows)
		for index := range payloads {
			answers[index].Buffers = payloads[index : index+1]
		}
		writeDatagrams(socket, answers[:len(payloads)])
	}
}

func writeDatagrams(socket *ipv4.PacketConn, messages []ipv4.Message) {
	for len(messages) > 0 {
		sentCount, _ := socket.WriteBatch(messages[:min(len(messages), datagramBatchSize)], 0)
		messages = messages[max(sentCount, 1):] // A datagram that fails is lost, as on the network.
	}
}
