package protocol

import (
	"time"

	"github.com/lomafreight/septet/schema"
)

// RefuseFor returns a temporary refusal.
func RefuseFor(retryAfter time.Duration, code schema.RefusalCode, format string, arguments ...any) *schema.Refusal {
	refusal := schema.Refuse(code, format, arguments...)
	refusal.RetryAfter = retryAfter
	return refusal
}
