package nametrie

import (
	"fmt"
	"strconv"

	"github.com/lomafreight/septet/schema"
)

// IncarnationService is the reserved service with a leaf for each incarnation that is live or marked down. Its
// process watches that leaf. It exists from state version 4 on.
const IncarnationService = "_incarnation"

// An IncarnationStatus is the content of a leaf of IncarnationService.
type IncarnationStatus struct {
	// Index is what the incarnation's heartbeats name.
	Index  uint32
	IsDown bool
	// Revision is the first log index of the last batch that has changed its registrations without its request, or 0.
	Revision int64
}

const incarnationStatusFormat = "%d %t %d"

// GetIncarnationName returns the name of the leaf of id.
func GetIncarnationName(id schema.IncarnationID) schema.InstanceName {
	return schema.InstanceName{Service: IncarnationService, Instance: strconv.FormatInt(int64(id), 10)}
}

// MakeEndpoint returns the leaf of id, which has the status as its address.
func (s IncarnationStatus) MakeEndpoint(id schema.IncarnationID) *schema.Endpoint {
	return &schema.Endpoint{InstanceName: GetIncarnationName(id), Address: fmt.Sprintf(incarnationStatusFormat, s.Index, s.IsDown, s.Revision)}
}

// ParseIncarnationStatus is the inverse of MakeEndpoint.
func ParseIncarnationStatus(endpoint *schema.Endpoint) (s IncarnationStatus, err error) {
	_, err = fmt.Sscanf(endpoint.Address, incarnationStatusFormat, &s.Index, &s.IsDown, &s.Revision)
	return s, err
}
