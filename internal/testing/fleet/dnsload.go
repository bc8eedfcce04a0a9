package fleet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const servicesPerHost = 100

// A dnsLoad sends queries to the local agent on one socket, open loop, and checks each response.
type dnsLoad struct {
	*hostLoad
	connection   net.Conn
	dependencies []dependency
	queries      []*dnsQuery

	mutex sync.Mutex
	// pending is indexed by message ID. IDs from oldestID up to nextID may await a response.
	pending          [1 << 16]pendingQuery
	oldestID, nextID uint16
}

type pendingQuery struct {
	isWaiting, isComplete bool
	dependencyIndex       int
	scheduled, sent       time.Duration
}

func (h *hostLoad) queryAgent(ctx context.Context) (err error) {
	d := &dnsLoad{hostLoad: h, dependencies: h.plan.drawDependencies(h.HostIndex, servicesPerHost)}
	for _, dependency := range d.dependencies {
		query, err := newDNSQuery(h.plan.serviceNames[dependency.service], h.Domain)
		if err != nil {
			return fmt.Errorf("--domain is %q: %w", h.Domain, err)
		}
		d.queries = append(d.queries, query)
	}
	d.connection, err = new(net.Dialer).DialContext(ctx, "udp", h.Agent.DNSListen)
	if err != nil {
		return err
	}
	var receiver sync.WaitGroup
	receiver.Go(d.receiveResponses)
	d.sendQueries(ctx)
	<-ctx.Done()
	err = d.connection.Close()
	receiver.Wait()
	return err
}

func (d *dnsLoad) sendQueries(ctx context.Context) {
	popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), popularityExponent, 1, uint64(len(d.queries)-1))
	started := d.getTime()
	for _, phase := range d.Schedule {
		for i := 0; i < phase.LookupRate*phase.Seconds && ctx.Err() == nil; i++ {
			if scheduled := phase.start + time.Duration(i)*time.Second/time.Duration(phase.LookupRate); scheduled >= started {
				// The timer of waitUntil is needed only across phases without lookups.
				if i == 0 {
					d.waitUntil(ctx, scheduled)
				}
				time.Sleep(scheduled - d.getTime())
				d.sendQuery(pendingQuery{true, !phase.Incomplete, int(popularity.Uint64()), scheduled, d.getTime()})
			}
		}
	}
}

func (d *dnsLoad) sendQuery(query pendingQuery) {
	packet := d.queries[query.dependencyIndex].packet
	d.mutex.Lock()
	d.expireQueries(query.sent)
	binary.BigEndian.PutUint16(packet, d.nextID)
	d.pending[d.nextID] = query
	d.nextID++
	d.mutex.Unlock()
	_, _ = d.connection.Write(packet) // A query that was not sent expires as unanswered.
}

// expireQueries counts the queries that have timed out, and frees at least one ID.
func (d *dnsLoad) expireQueries(now time.Duration) {
	for ; d.oldestID != d.nextID; d.oldestID++ {
		query := &d.pending[d.oldestID]
		if !query.isWaiting {
			continue
		}
		if now-query.sent < lookupTimeout && d.nextID+1 != d.oldestID {
			return
		}
		query.isWaiting = false
		d.recorder.update(func(entry *hostEntry) { entry.Unanswered++ })
	}
}

func (d *dnsLoad) receiveResponses() {
	packet, offsets := make([]byte, maxResponseSize), make([]int, 0, MaxCompleteSize)
	for {
		size, err := d.connection.Read(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil || size < 2 {
			continue // Reads fail once for each query to a port that is not open yet.
		}
		ended := d.getTime()
		d.mutex.Lock()
		slot := &d.pending[binary.BigEndian.Uint16(packet)]
		query := *slot
		slot.isWaiting = false
		d.mutex.Unlock()
		if query.isWaiting {
			d.recordResponse(query, packet[:size], offsets, ended)
		}
	}
}

func (d *dnsLoad) recordResponse(query pendingQuery, packet []byte, buffer []int, ended time.Duration) {
	service := d.dependencies[query.dependencyIndex].service
	offsets, err := d.queries[query.dependencyIndex].parseResponse(packet, buffer)
	if err == nil {
		err = d.plan.checkOffsets(service, offsets, query.isComplete)
	}
	switch {
	case err == nil:
		d.recorder.recordAnswer(ended-query.scheduled, ended-query.sent)
	case errors.Is(err, errRefused):
		d.recorder.update(func(entry *hostEntry) { entry.Refused++ })
	default:
		d.recorder.update(func(entry *hostEntry) { entry.Wrong++ })
		d.recorder.recordError("wrong answer", fmt.Errorf("%s: %w", d.plan.serviceNames[service], err))
	}
}
