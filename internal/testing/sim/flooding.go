package sim

import (
	"crypto/ed25519"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// floodRequestCount is the size of a round that the quota does not bound.
const floodRequestCount = 1024

// startFlooding makes an enrolled host send the rounds of a hostile host of `septet-fleet storm`, on one
// connection to each replica.
func (c *Client) startFlooding(behaviour string) {
	service, interval := "hostile-"+schema.PublicKeyOf(c.Key).String()[:8], time.Second
	buildIssue := func(index int) schema.Operation {
		c.sequence = schema.NextSequence(c.sequence, c.head.Size)
		issue := c.buildStormIssue(service, index%config.DefaultMaxInstances)
		issue.Address = ""
		return issue
	}
	switch behaviour {
	case "bad-signatures":
		c.sendRound(floodRequestCount, true, buildIssue)
	case "connections":
		c.sendRound(floodRequestCount, false, buildIssue)
	case "bursts":
		interval = time.Minute
		c.sendRound(config.DefaultOperationsPerMinute, false, buildIssue)
	case "conflicts":
		issue := c.buildStormIssue(service, 0)
		c.Submit(&schema.Register{Name: issue.Name, Address: issue.Address}, []ed25519.PrivateKey{c.Key}, func(*Submission) {
			c.sequence = schema.NextSequence(c.sequence, c.head.Size)
			c.sendRound(floodRequestCount, false, func(int) schema.Operation { return &schema.Deregister{Name: issue.Name} })
		})
	default:
		c.cluster.violate("hostile behaviour is %q, expected bad-signatures, bursts, conflicts or connections", behaviour)
	}
	c.cluster.After(interval, func() { c.fetchHead(0, func() { c.startFlooding(behaviour) }) })
}

// sendRound spreads count distinct requests over the replicas, and ignores the replies.
func (c *Client) sendRound(count int, isForged bool, buildOperation func(index int) schema.Operation) {
	for index := range count {
		operation, expiry := buildOperation(index), c.head.Seal.Age+requestValidity-time.Duration(index)*time.Millisecond
		request, err := schema.NewRequestInGeneration(c.chain.GenesisHash(), c.head.Seal.Generation, c.Key, c.sequence, expiry, operation)
		if !c.cluster.require(err) {
			return
		}
		if isForged {
			request.Expiry -= time.Second
		}
		c.Call(c.cluster.Replicas[index%len(c.cluster.Replicas)], &protocol.Submit{Request: request.Marshal()}, func(protocol.Message, error) {})
	}
}
