package fleet

import (
	"context"
	"encoding/binary"
	"net"
	"strconv"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Probes measure how soon a name change is visible on another host. Each of the first hosts changes
// the address of its probe service to encode a sequence number, and every host polls one of them.
const (
	maxProbeCount       = 16
	probeChangeInterval = 3 * time.Second
	probePollInterval   = 25 * time.Millisecond
	probeQueryTimeout   = time.Second
)

// findProbeWriter returns the host whose probe a host observes.
func findProbeWriter(host, hostCount int) int { return (host + 1) % min(hostCount, maxProbeCount) }

func (p *plan) getProbeName(writer int) schema.InstanceName {
	return schema.InstanceName{Service: p.getPrefix() + "probe" + strconv.Itoa(writer), Instance: "probe"}
}

func (h *hostLoad) hasLookups() bool {
	return h.Schedule[h.Schedule.findTime(h.getTime())].LookupRate > 0
}

func (h *hostLoad) changeProbe(ctx context.Context) error {
	offset := probeChangeInterval * time.Duration(h.HostIndex) / maxProbeCount
	for h.HostIndex < maxProbeCount {
		sequence := int(max(0, h.getTime()-offset)/probeChangeInterval) + 1
		if !h.waitUntil(ctx, time.Duration(sequence)*probeChangeInterval+offset) {
			break
		}
		if !h.hasLookups() {
			continue
		}
		_, err := h.client.Register(ctx, h.plan.getProbeName(h.HostIndex), getAddress(sequence))
		if change := [2]int64{int64(sequence), h.getTime().Microseconds()}; err == nil {
			h.recorder.update(func(entry *hostEntry) { entry.Changes = append(entry.Changes, change) })
		} else {
			h.recorder.recordError("probe", err)
		}
	}
	return nil
}

func (h *hostLoad) observeProbe(ctx context.Context) error {
	query, err := newDNSQuery(h.plan.getProbeName(findProbeWriter(h.HostIndex, h.HostCount)).Service, h.Domain)
	if err != nil {
		return err
	}
	connection, err := new(net.Dialer).DialContext(ctx, "udp", h.Agent.DNSListen)
	if err != nil {
		return err
	}
	defer connection.Close()
	lastSequence, lastSent := 0, time.Duration(0)
	for id, buffer := uint16(0), make([]byte, maxResponseSize); h.waitUntil(ctx, h.getTime()+probePollInterval); id++ {
		if !h.hasLookups() {
			continue
		}
		sent := h.getTime()
		offsets, err := query.exchange(connection, id, buffer)
		if err != nil || len(offsets) != 1 {
			continue
		}
		if offsets[0] != lastSequence {
			observation := [3]int64{int64(offsets[0]), h.getTime().Microseconds(), lastSent.Microseconds()}
			h.recorder.update(func(entry *hostEntry) { entry.Observations = append(entry.Observations, observation) })
		}
		lastSequence, lastSent = offsets[0], sent
	}
	return nil
}

// exchange sends the query and parses its response, skipping late responses to earlier ones.
func (q *dnsQuery) exchange(connection net.Conn, id uint16, buffer []byte) ([]int, error) {
	binary.BigEndian.PutUint16(q.packet, id)
	if err := connection.SetDeadline(time.Now().Add(probeQueryTimeout)); err != nil {
		return nil, err
	}
	if _, err := connection.Write(q.packet); err != nil {
		return nil, err
	}
	for {
		size, err := connection.Read(buffer)
		if err != nil {
			return nil, err
		}
		if size >= 2 && binary.BigEndian.Uint16(buffer) == id {
			return q.parseResponse(buffer[:size], nil)
		}
	}
}
