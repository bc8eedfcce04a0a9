package ingress

import (
	"crypto/sha256"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The Hedge of a request that is already ordered waits for the replica's usual latency, within these
// bounds. By then a correct entry replica has answered, and the client has cancelled.
const minHedgeDelay, maxHedgeDelay = 25 * time.Millisecond, 100 * time.Millisecond

// Hedge serves a protocol.Hedge, but only at a light load, so that hedges add nothing to a storm.
// See journal/latency-under-faults.md.
func (c *Client) Hedge(id uint64, encoded []byte, reply func(protocol.Message)) *schema.Refusal {
	if !c.intake.isLoadLight() {
		return protocol.RefuseFor(time.Second, schema.Overloaded, "%s takes no hedge with %d or more requests in progress", c.intake.Name, lightLoadRequests)
	}
	if !c.intake.Executor.IsProposed(sha256.Sum256(encoded)) && !c.intake.Executor.IsEncodingLogged(encoded) {
		return c.Submit(id, encoded, reply)
	}
	c.awaited[id] = true
	reply(&protocol.Accepted{EstimatedWait: c.intake.EstimateWait()})
	c.intake.Scheduler.After(min(max(c.intake.GetLatency(), minHedgeDelay), maxHedgeDelay), func() {
		if !c.awaited[id] {
			return
		}
		delete(c.awaited, id)
		refusal := c.Submit(id, encoded, reply)
		if refusal != nil {
			reply(&protocol.Refused{Refusal: *refusal})
		}
	})
	return nil
}
