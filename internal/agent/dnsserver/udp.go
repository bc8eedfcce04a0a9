package dnsserver

import (
	"bytes"
	"context"
	"net"

	"github.com/lomafreight/septet/internal/names"
)

// maxQueryLength is the receive buffer of a datagram. A longer one is cut and then fails to parse.
const maxQueryLength = maxUDPLength

// A datagram is one query of a batch and its response, which is empty if there is none.
type datagram struct {
	query, response []byte
}

func (s *Server) serveUDP(ctx context.Context, socket *net.UDPConn) error {
	batches, err := newBatchSocket(socket)
	if err != nil {
		return err
	}
	cache := templateCache{resolver: s.config.Resolver}
	for {
		batch, err := batches.readBatch()
		if err != nil {
			return err
		}
		hitCount := 0
		for i := range batch {
			d := &batch[i]
			d.response = cache.render(d.response[:0], d.query)
			if len(d.response) > 0 {
				hitCount++
			} else if !s.answerDatagram(d, &cache, s.config.Resolver.Lookup) {
				s.startMiss(ctx, d, batches.getSender(i))
			}
		}
		s.queries.Add(uint64(len(batch)))
		s.fastPath.Add(uint64(hitCount))
		if err := batches.writeBatch(batch); err != nil {
			return err
		}
	}
}

// answerDatagram takes the general path, and adds its template to cache unless that is nil. It
// reports false if the name is not cached.
func (s *Server) answerDatagram(d *datagram, cache *templateCache, lookup names.LookupFunc) bool {
	response, ttl, decided := s.prepareResponse(d.query, false, lookup)
	if response != nil {
		d.response = response.render(d.response, d.query, ttl)
		if cache != nil {
			cache.add(d.query, response)
		}
	}
	return decided
}

// startMiss answers a query that needs a sync on another goroutine, or refuses it in the batch.
func (s *Server) startMiss(ctx context.Context, d *datagram, send func(response []byte)) {
	select {
	case s.missSlots <- struct{}{}:
		miss := datagram{query: bytes.Clone(d.query)}
		s.handlers.Go(func() {
			s.answerDatagram(&miss, nil, s.newQueryLookup(ctx))
			send(miss.response)
			<-s.missSlots
		})
	default:
		s.answerDatagram(d, nil, func(names.Query) (names.Answer, error) { return names.Answer{}, names.ErrOverloaded })
	}
}
