package dnsserver

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/httpserver"
)

const (
	// tcpIdleTimeout bounds the arrival of a whole query, and tcpWriteTimeout that of its response.
	tcpIdleTimeout  = 10 * time.Second
	tcpWriteTimeout = time.Second
	// acceptRetryDelay follows an error such as a lack of file descriptors.
	acceptRetryDelay = 50 * time.Millisecond
)

// serveTCP evicts a connection when it holds its share of the descriptors, so idle clients lock nobody out.
func (s *Server) serveTCP(ctx context.Context) error {
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return err
	}
	var connections fairshare.Connections
	for {
		connection, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		remove := connections.Add(connection.RemoteAddr(), httpserver.GetConnectionLimit(fileLimit.Cur), func() { connection.Close() })
		s.handlers.Go(func() {
			defer remove()
			s.serveConnection(ctx, connection)
		})
	}
}

// serveConnection answers the queries of one connection in order.
func (s *Server) serveConnection(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	reader := bufio.NewReaderSize(connection, dns.MinMsgSize)
	for {
		connection.SetReadDeadline(time.Now().Add(tcpIdleTimeout))
		var length uint16
		if binary.Read(reader, binary.BigEndian, &length) != nil {
			return
		}
		packet := make([]byte, length)
		if _, err := io.ReadFull(reader, packet); err != nil {
			return
		}
		s.queries.Add(1)
		response, ttl, _ := s.prepareResponse(packet, true, s.newQueryLookup(ctx))
		if response == nil {
			return
		}
		frame := binary.BigEndian.AppendUint16(nil, uint16(len(response.packet)))
		connection.SetWriteDeadline(time.Now().Add(tcpWriteTimeout))
		if _, err := connection.Write(response.render(frame, packet, ttl)); err != nil {
			return
		}
	}
}
