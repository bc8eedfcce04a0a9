package protocol

import (
	"strings"
	"time"

	"github.com/lomafreight/septet/schema"
)

// forwardedPrefix is part of the reason, since the encoding of a refusal is fixed.
const forwardedPrefix = "the request was forwarded: "

// MarkForwarded returns the refusal of a request that the replica has forwarded, and that no batch has refused. It may still commit.
func MarkForwarded(refusal *schema.Refusal) *schema.Refusal {
	return RefuseFor(refusal.RetryAfter, refusal.Code, "%s%s", forwardedPrefix, refusal.Reason)
}

// IsForwarded reports whether refusal is a result of MarkForwarded.
func IsForwarded(refusal *schema.Refusal) bool {
	return strings.HasPrefix(refusal.Reason, forwardedPrefix)
}

const hedgeDelayPrefix = "the relay is loaded, and takes no hedge for "

// DeclineHedge returns a relay's refusal of a hedge. A request may normally wait there for wait, and the host should offer the next after hedgeDelay.
func DeclineHedge(wait, hedgeDelay time.Duration) *schema.Refusal {
	return RefuseFor(wait, schema.Overloaded, "%s%v", hedgeDelayPrefix, hedgeDelay.Round(time.Millisecond))
}

// GetHedgeDelay returns the hedgeDelay of DeclineHedge, or the RetryAfter of any other refusal.
func GetHedgeDelay(refusal *schema.Refusal) time.Duration {
	text, hasPrefix := strings.CutPrefix(refusal.Reason, hedgeDelayPrefix)
	hedgeDelay, err := time.ParseDuration(text)
	if !hasPrefix || err != nil {
		return refusal.RetryAfter
	}
	return hedgeDelay
}

const prunedPrefix = "the request has already committed at index "

// RefusePruned returns the answer to a committed request whose entry is pruned. Its code must not be one on which the
// author signs the operation again.
func RefusePruned(index int64) *schema.Refusal {
	return schema.Refuse(schema.Conflict, "%s%d, and that entry is pruned", prunedPrefix, index)
}

// IsPruned reports whether reason is that of RefusePruned.
func IsPruned(reason string) bool { return strings.HasPrefix(reason, prunedPrefix) }

// RefuseFor returns a temporary refusal.
func RefuseFor(retryAfter time.Duration, code schema.RefusalCode, format string, arguments ...any) *schema.Refusal {
	refusal := schema.Refuse(code, format, arguments...)
	refusal.RetryAfter = retryAfter
	return refusal
}
