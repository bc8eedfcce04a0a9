package schema

import "time"

// CancelRequest keeps an earlier request of the same author from committing. It is refused as a Conflict if that has
// committed or expired, and as Unauthorized if the author's key lets it commit neither. It needs state version 5.
type CancelRequest struct {
	servicePriority
	ID     Hash
	Expiry time.Duration
	// Name is the result of GetTargetName for that request, or zero.
	Name InstanceName
}

// NewCancelRequest returns the operation that cancels request.
func NewCancelRequest(genesis Hash, request *Request) *CancelRequest {
	operation := &CancelRequest{ID: request.ID(genesis), Expiry: request.Expiry}
	if name := GetTargetName(request.Operation); name != nil {
		operation.Name = *name
	}
	return operation
}

// Wire implements the canonical encoding.
func (o *CancelRequest) Wire(c *Codec) {
	o.ID.Wire(c)
	WireDuration(c, &o.Expiry)
	o.Name.Wire(c)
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
