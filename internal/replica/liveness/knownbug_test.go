package liveness

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
)

// An expected failure, which passes only while the bug shows. A liar has kept a heartbeat that a host sent
// during an outage, before it died. See journal/bug-names-outage-keeps-dead-host.md.
func TestKnownBugLiarKeepsADeadHostAfterAnOutage(t *testing.T) {
	const outageEnd = time.Hour
	emitter, member, membership := newTrackedEmitter(t)
	emitter.ObserveSync(1, 0, false)
	undated := emitter.CreateHeartbeat(outageEnd/2, membership, heartbeat.Salt{})
	member.restartObservation(outageEnd)
	member.recordHeartbeat(outageEnd+20*time.Second, undated)
	if len(member.listSilentHosts(outageEnd+30*time.Second)) > 0 {
		t.Error("the host is silent after 30s, so the bug is fixed: invert this test, and remove the known issue")
	}
}
