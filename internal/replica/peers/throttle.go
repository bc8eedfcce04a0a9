package peers

import (
	"time"

	"github.com/lomafreight/septet/schema"
)

// A Throttle limits how often something is done for each peer. The zero value is ready to use.
type Throttle struct {
	next map[schema.MemberID]time.Duration
}

// Allow reports whether interval has passed since it last returned true for id.
func (t *Throttle) Allow(id schema.MemberID, now, interval time.Duration) bool {
	if now < t.next[id] {
		return false
	}
	if t.next == nil {
		t.next = map[schema.MemberID]time.Duration{}
	}
	t.next[id] = now + interval
	return true
}
