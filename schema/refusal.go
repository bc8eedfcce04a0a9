package schema

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/lomafreight/septet/internal/base/wire"
)

// A RefusalCode classifies why a request or call was not served.
type RefusalCode uint8

// The refusal codes. Overloaded and Unavailable are temporary: the same request may succeed later.
const (
	Malformed        RefusalCode = iota + 1 // the input is invalid in any state
	Unauthorized                            // a signature is bad or missing, or the grant does not cover the request
	NotFound                                // the request names an object that does not exist
	Conflict                                // the object belongs to another host, or a count limit is reached
	Superseded                              // a request with the same or a higher sequence number has committed
	Expired                                 // the log's age is past the request's expiry
	Overloaded                              // a queue or rate limit is exhausted
	Unavailable                             // the replica has no quorum, or is starting or behind
	SenderLimit                             // the request has a new sender ID, and its host has the maximum number of senders
	QuotaExceeded                           // a quota that concerns only this request is exhausted until RetryAfter
	IncarnationEnded                        // the request names an incarnation that is marked down or adopted
)

const maxReasonLength = 1024

var refusalCodeNames = map[RefusalCode]string{
	Malformed: "malformed", Unauthorized: "unauthorized", NotFound: "not found", Conflict: "conflict",
	Superseded: "superseded", Expired: "expired", Overloaded: "overloaded", Unavailable: "unavailable",
	SenderLimit: "sender limit", QuotaExceeded: "quota exceeded", IncarnationEnded: "incarnation ended",
}

func (c RefusalCode) String() string {
	if name, known := refusalCodeNames[c]; known {
		return name
	}
	return fmt.Sprintf("code %d", uint8(c))
}

// Temporary reports whether the same request may succeed later with no other change.
func (c RefusalCode) Temporary() bool { return c == Overloaded || c == Unavailable }

// EndsRequest reports whether no later state accepts a request that a correct replica has refused with the code.
func (c RefusalCode) EndsRequest() bool {
	return c == Malformed || c == Superseded || c == Expired || c == IncarnationEnded
}

// A Refusal is one replica's reason for not serving a request. It is never final by itself.
type Refusal struct {
	Code   RefusalCode
	Reason string
	// RetryAfter is zero unless the code is temporary or QuotaExceeded.
	RetryAfter time.Duration
}

// Refuse returns a Refusal with a formatted reason.
func Refuse(code RefusalCode, format string, arguments ...any) *Refusal {
	reason := fmt.Sprintf(format, arguments...)
	return &Refusal{Code: code, Reason: reason[:min(len(reason), maxReasonLength)]}
}

const heldInstanceFormat = "instance %s belongs to "

// RefuseHeldInstance returns the Conflict for an instance of another holder, whom format describes.
func RefuseHeldInstance(name InstanceName, format string, arguments ...any) *Refusal {
	return Refuse(Conflict, heldInstanceFormat+"%s", name, fmt.Sprintf(format, arguments...))
}

// IsHeldInstanceReason reports whether reason is that of a result of RefuseHeldInstance for name.
func IsHeldInstanceReason(reason string, name InstanceName) bool {
	return strings.HasPrefix(reason, fmt.Sprintf(heldInstanceFormat, name))
}

// Error returns the code and the reason. A lying replica chooses the reason, so characters that
// are not printable are replaced.
func (r *Refusal) Error() string {
	return r.Code.String() + ": " + strings.Map(func(c rune) rune {
		if unicode.IsPrint(c) {
			return c
		}
		return ' '
	}, r.Reason)
}

// Wire implements the canonical encoding.
func (r *Refusal) Wire(c *Codec) {
	wire.Uint8(c, &r.Code)
	c.String(&r.Reason, maxReasonLength)
	WireDuration(c, &r.RetryAfter)
}
