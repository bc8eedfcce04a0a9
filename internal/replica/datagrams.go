package replica

import (
	"context"
	"errors"
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
)

const (
	// datagramBatchSize datagrams take the loop about 0.1 ms. One batch is on the loop at a time.
	datagramBatchSize = 256
	// datagramBufferLength absorbs the waits for the loop. The kernel caps it at net.core.rmem_max.
	datagramBufferLength = 8 << 20
	// datagramAccount is the share of the loop of all datagrams, whose source addresses prove nothing.
	datagramAccount = "datagrams"
)

// serveDatagrams answers heartbeats and load probes on the UDP port of address until the replica stops. Without that port, the hosts
// whose relays fail connect over TCP.
func (p *process) serveDatagrams(address net.Addr) {
	tcpAddress, _ := address.(*net.TCPAddr)
	socket, err := listenForDatagrams(net.UDPAddrFromAddrPort(tcpAddress.AddrPort()))
	if err != nil {
		p.logger.Warn("cannot receive heartbeats over UDP", "error", err)
		return
	}
	p.background.Go(func() {
		<-p.ctx.Done()
		_ = socket.Close()
	})
	p.background.Go(func() { answerDatagrams(socket, p.recordRows, p.node.GetLoad) })
}

// recordRows returns nil if the replica stops.
func (p *process) recordRows(rows []protocol.HeartbeatRow) []protocol.HeartbeatAck {
	result := make(chan []protocol.HeartbeatAck, 1)
	p.loop.PostForClient(fairshare.PriorityRefresh, datagramAccount, func() { result <- p.node.RecordHeartbeatRows(rows) })
	select {
	case acks := <-result:
		return acks
	case <-p.ctx.Done():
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

// answerDatagrams returns once socket is closed.
func answerDatagrams(socket net.PacketConn, recordRows func([]protocol.HeartbeatRow) []protocol.HeartbeatAck, getLoad func() protocol.Load) {
	batches, received := ipv4.NewPacketConn(socket), make([]ipv4.Message, datagramBatchSize) // Its batch calls serve both families.
	for index := range received {
		received[index] = ipv4.Message{Buffers: [][]byte{make([]byte, heartbeat.MaxDatagramLength)}, OOB: ipv6.NewControlMessage(ipv6.FlagDst)}
	}
	for {
		count, err := batches.ReadBatch(received, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var columns []*heartbeat.Column
		var answers, columnAnswers []ipv4.Message
		for _, message := range received[:max(count, 0)] {
			payload, answer := message.Buffers[0][:message.N], ipv4.Message{Addr: message.Addr, OOB: message.OOB[:message.NN]}
			if column := heartbeat.ParseDatagram(payload); column != nil {
				columns, columnAnswers = append(columns, column), append(columnAnswers, answer)
			} else if load := protocol.AnswerLoadProbe(payload, getLoad()); load != nil {
				answer.Buffers = [][]byte{load}
				answers = append(answers, answer)
			}
		}
		if len(columns) > 0 {
			for index, payload := range heartbeat.AnswerDatagrams(columns, recordRows) {
				columnAnswers[index].Buffers = [][]byte{payload}
				answers = append(answers, columnAnswers[index])
			}
		}
		for len(answers) > 0 {
			sentCount, _ := batches.WriteBatch(answers, 0)
			answers = answers[max(sentCount, 1):] // An answer that fails is lost, as on the network.
		}
	}
}
