package liveness

import (
	"strconv"
	"testing"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// This is an expected failure: it passes only while the bug shows. An invalid heartbeat should not extend a deadline
// with any number of hosts. See journal/bugs/endpoints/rotation-accepts-invalid-heartbeats.md.
func TestKnownBugInvalidHeartbeatCountsAfterARotationInALargeFleet(t *testing.T) {
	d, _, _ := newRotatedDetector(t)
	var heartbeats []heartbeat.Heartbeat
	for index := range maxKeysPerTick {
		name := strconv.Itoa(index)
		publicKey := schema.PublicKeyOf(verifytest.DeriveKey(name))
		d.tracker.addHost(trackedHost{id: heartbeat.GetHostID(publicKey), publicKey: publicKey, name: name})
		heartbeats = append(heartbeats, makeInvalidHeartbeat(d.tracker.findHost(name)))
	}
	host := d.tracker.findHost("h")
	d.RecordHeartbeats(append(heartbeats, makeInvalidHeartbeat(host)))
	if host.heardAt != rotationTime {
		t.Error("the invalid heartbeat was ignored, so the bug is fixed: invert this test, and remove the known issue")
	}
}
