package schema

import "time"

// CancelRequest keeps an earlier request of the same author from committing. It is refused as a Conflict if that has
// committed or expired, and as Unauthorized if the author's key lets it commit neither. It needs state version 5.
type CancelRequest struct {
	ID     Hash
	Expiry time.Duration
	// Name is the result of GetTargetName for that request, or zero.
	Name InstanceName
	// IsControl says that the request has PriorityControl. So does the cancellation then, which executes whenever that can.
	IsControl bool
}

// NewCancelRequest returns the operation that cancels request.
func NewCancelRequest(genesis Hash, request *Request) *CancelRequest {
	operation := &CancelRequest{ID: request.ID(genesis), Expiry: request.Expiry, IsControl: request.Operation.Priority() == PriorityControl}
	if name := GetTargetName(request.Operation); name != nil {
		operation.Name = *name
	}
	return operation
}

// Priority implements Operation.
func (o *CancelRequest) Priority() Priority {
	if o.IsControl {
		return PriorityControl
	}
	return PriorityService
}

// Wire implements the canonical encoding.
func (o *CancelRequest) Wire(c *Codec) {
	o.ID.Wire(c)
	WireDuration(c, &o.Expiry)
	o.Name.Wire(c)
	c.Bool(&o.IsControl)
}

// GetTargetName returns the instance of an operation that a host can sign, or nil.
func GetTargetName(operation Operation) *InstanceName {
	switch o := operation.(type) {
	case *Issue:
		return &o.Name
	case *Register:
		return &o.Name
	case *Release:
		return &o.Name
	case *Deregister:
		return &o.Name
	default:
		return nil
	}
}
