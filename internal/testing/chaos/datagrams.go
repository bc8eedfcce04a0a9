package chaos

import (
	"bytes"
	"context"
	"errors"
	"net"
	"time"

	"github.com/lomafreight/septet/internal/testing/history"
)

const (
	// datagramTimeout bounds the wait for the answer to a heartbeat or a probe.
	datagramTimeout = 3 * time.Second
	// A load probe starts with loadProbePrefix, and the answer of a replica with a backlog ends with heavyLoad.
	loadProbePrefix, heavyLoad = "load", 2
	maxProbeInterval           = 16 * time.Second
)

// forwardDatagrams forwards each datagram of listener to address, and its answer back, until listener is closed. No partition affects them.
func (c *cluster) forwardDatagrams(listener net.PacketConn, address string) {
	buffer := make([]byte, 1500)
	for {
		length, source, err := listener.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			go c.forwardDatagram(listener, source, bytes.Clone(buffer[:length]), address)
		}
	}
}

// forwardDatagram treats each error as the loss of a datagram.
func (c *cluster) forwardDatagram(listener net.PacketConn, source net.Addr, datagram []byte, address string) {
	outbound, err := net.Dial("udp", address)
	if err != nil {
		return
	}
	defer outbound.Close()
	_ = outbound.SetDeadline(time.Now().Add(datagramTimeout))
	_, _ = outbound.Write(datagram)
	answer := make([]byte, 1500)
	if length, err := outbound.Read(answer); err == nil {
		_, _ = listener.WriteTo(answer[:length], source)
		if bytes.HasPrefix(datagram, []byte(loadProbePrefix)) && bytes.HasSuffix(answer[:length], []byte{heavyLoad}) {
			c.heavyLoadCount.Add(1)
		}
	}
}

// recordHeavyLoads runs until ctx ends. A host whose relays fail keeps waiting for them after a report of a heavy load, as
// docs/relays.md says, so its calls may fail until its next probe. A starved machine causes such reports.
func (r *runner) recordHeavyLoads(ctx context.Context) {
	for start := history.Now(); sleep(ctx, time.Second) == nil; start = history.Now() {
		if r.heavyLoadCount.Swap(0) == 0 {
			continue
		}
		r.appendInterval(&history.Event{Kind: history.KindHeavyLoad, Start: start})
		for _, name := range relayedNames {
			r.writer.Append(&history.Event{Kind: history.KindDegraded, Recorder: name, Start: start, End: history.Now().Add(maxProbeInterval + reconnectTime), Text: "heavy load"})
		}
	}
}
