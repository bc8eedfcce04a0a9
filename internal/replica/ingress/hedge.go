package ingress

import (
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// maxLightLoad is what one replica collects in a stall of 400 ms at 270 requests a second.
const maxLightLoad = 64

// checkHedge declines an optional request, except at a light load. The load is that of this replica's own
// queue, which no other member controls. See journal/calling-policy.md.
func (i *Intake) checkHedge() *schema.Refusal {
	if load := i.countLoad(); load >= maxLightLoad {
		return protocol.RefuseFor(i.EstimateOwnWait()/4, schema.Overloaded, "%s takes no hedge with %d requests in progress", i.Name, load)
	}
	return nil
}
