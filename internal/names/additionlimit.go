package names

import "github.com/lomafreight/septet/internal/net/protocol"

// minAddedNames is the least limit on the names that one sync adds.
const minAddedNames = 8

// An additionLimit keeps what one sync adds to about a page of the host's link.
type additionLimit struct {
	pageLength protocol.PageLength
	nameCount  int
}

// minAdditionLimit applies while the speed of the link is in doubt.
var minAdditionLimit = additionLimit{nameCount: minAddedNames}

// adaptAdditionLimit takes an exchange whose reply of replyLength bytes has just arrived.
func (r *Resolver) adaptAdditionLimit(e *exchange, replyLength int) {
	limit, latency := &r.additionLimit, r.config.Scheduler.Now()-e.startedAt
	if e.pageLength > 0 {
		limit.pageLength.Adapt(e.pageLength, latency)
	}
	switch {
	case e.isRestart:
		*limit = minAdditionLimit
	case latency > protocol.PageDuration && replyLength > protocol.MinPageLength && len(e.added) > minAddedNames:
		limit.nameCount = max(len(e.added)/2, minAddedNames)
	case len(e.added) >= limit.nameCount && (latency < protocol.PageDuration/2 || replyLength < protocol.MinPageLength/2):
		limit.nameCount = min(2*limit.nameCount, maxAddedNames)
	}
}

// reduceAdditionLimit takes an exchange that ends without a reply.
func (r *Resolver) reduceAdditionLimit(e *exchange) {
	if getRefusal(e.cause) != nil {
		return
	}
	r.hasFillTimedOut = r.hasFillTimedOut || e.base.fill != nil
	if e.pageLength > 0 || len(e.added) > minAddedNames {
		r.additionLimit = minAdditionLimit
	}
}
