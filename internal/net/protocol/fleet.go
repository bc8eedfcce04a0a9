package protocol

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// GetFleetReport asks for a StatusReply with the JSON of a fleetview.Report. It needs the key of an operator or admin.
type GetFleetReport struct {
	// Instance, unless zero, selects the refusals.
	Instance    schema.InstanceName
	WithSummary bool
}

// Wire implements wire.Message.
func (m *GetFleetReport) Wire(c *wire.Codec) {
	m.Instance.Wire(c)
	c.Bool(&m.WithSummary)
}
