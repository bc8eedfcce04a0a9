package blocking

import (
	"context"
	"strings"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
)

// SendDatagram implements peers.Network with one socket for each exchange, so a host that needs none holds none.
func (n *network) SendDatagram(scope *sched.Scope, address string, payload []byte, receive func(answer []byte)) {
	ctx, cancel := context.WithCancel(context.Background())
	scope.OnCancel(cancel)
	n.readers.Go(func() {
		defer cancel()
		conn, err := n.dialer(ctx, "udp", address)
		if err != nil {
			return
		}
		defer conn.Close()
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		if !strings.HasPrefix(conn.LocalAddr().Network(), "udp") { // Config.DialContext may ignore the network.
			return
		}
		if _, err := conn.Write(payload); err != nil {
			return
		}
		answer := make([]byte, heartbeat.MaxDatagramLength)
		if length, err := conn.Read(answer); err == nil {
			n.loop.Post(func() {
				if scope.Err() == nil {
					receive(answer[:length])
				}
			})
		}
	})
}
