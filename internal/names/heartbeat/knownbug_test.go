package heartbeat

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The outage covers the time in which the host would dial, and the host does not dial later.
func TestKnownBugHostWhoseDatagramsStopAfterAnOutageDoesNotDial(t *testing.T) {
	c := startSender(0)
	c.selectRelayed = func() []schema.MemberID { return nil }
	c.RunFor(time.Minute)
	c.stopped = allMembers[:3]
	c.RunFor(25 * time.Second)
	c.stopped, c.withoutDatagrams = nil, allMembers
	end := c.Now()
	c.RunFor(5 * time.Minute)
	for member, heardAt := range c.heardAt {
		if heardAt > end+time.Minute {
			t.Fatalf("member %d has heard the host again: invert this test, and remove the bug from the README", member)
		}
	}
}
