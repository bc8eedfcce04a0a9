package ordering

import (
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A Request is a request's encoding with the result of the stateless checks.
type Request struct {
	Encoded  []byte
	Digest   schema.Hash
	Verified state.VerifiedRequest
	// location is set on the leader if a bundle holds the request, and on every member if that names no leader.
	location bundle.Location
	// forwardedIn is the last term in which this member has forwarded it as its entry replica.
	forwardedIn term
	// isBroadcast is set once this member, as its entry replica, has sent it to all as a stalled request.
	isBroadcast bool
	// isExecutable is the result of a dry run, in the state before checkedForSlot.
	isExecutable   bool
	checkedForSlot uint64
	// isCharged is set while the leader holds the request and has charged its sender for it.
	isCharged bool
}

// IsControl reports whether the verified request has control priority.
func (r *Request) IsControl() bool {
	return r.Verified.Operation.Priority() == schema.PriorityControl
}

// ListEncodings returns the Encoded field of each request.
func ListEncodings(requests []*Request) [][]byte {
	encodings := make([][]byte, len(requests))
	for i, r := range requests {
		encodings[i] = r.Encoded
	}
	return encodings
}
