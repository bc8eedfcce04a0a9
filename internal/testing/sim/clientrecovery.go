package sim

import (
	"github.com/lomafreight/septet/schema"
)

// forgetDroppedHeads follows a change of the chain's generation.
func (c *Client) forgetDroppedHeads() {
	isDropped := func(head *schema.Head) bool { return c.chain.VerifyHead(head) != nil }
	if c.onRecovery != nil {
		c.onRecovery(isDropped)
	}
}

func (w *Workload) dropResolverHead(isDropped func(*schema.Head) bool) {
	w.resolver.DropHead(isDropped)
}
