package fleet

import (
	"fmt"
	"math"
	"time"
)

// Traffic is the TCP payload of some hosts while timing, TLS and handshakes included.
type Traffic struct {
	HostSeconds   float64 `json:"host_seconds"`
	ReceivedBytes int64   `json:"received_bytes"`
	SentBytes     int64   `json:"sent_bytes"`
	// ReceiveRate and SendRate are the means for one host.
	ReceiveRate float64 `json:"received_bytes_per_second"`
	SendRate    float64 `json:"sent_bytes_per_second"`
}

func (t *Traffic) add(other Traffic) {
	t.HostSeconds += other.HostSeconds
	t.ReceivedBytes += other.ReceivedBytes
	t.SentBytes += other.SentBytes
	if t.HostSeconds > 0 {
		t.ReceiveRate, t.SendRate = math.Round(float64(t.ReceivedBytes)/t.HostSeconds), math.Round(float64(t.SentBytes)/t.HostSeconds)
	}
}

func (t *Traffic) String() string {
	return fmt.Sprintf("%.0f B/s received, %.0f B/s sent", t.ReceiveRate, t.SendRate)
}

// measureTraffic returns a function that adds the traffic of hosts since the call to a report.
func measureTraffic(hosts []*resolvingHost) func(*Report) {
	start := time.Now()
	for _, h := range hosts {
		h.receivedBytes.Store(0)
		h.sentBytes.Store(0)
	}
	return func(report *Report) {
		seconds := time.Since(start).Round(time.Millisecond).Seconds()
		for _, h := range hosts {
			traffic := Traffic{HostSeconds: seconds, ReceivedBytes: h.receivedBytes.Load(), SentBytes: h.sentBytes.Load()}
			report.HostTraffic.add(traffic)
			if !h.hasRequests {
				report.SyncTraffic.add(traffic)
			}
		}
	}
}
