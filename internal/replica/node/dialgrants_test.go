package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

// probeWithCookie repeats the probe as a host does.
func probeWithCookie(grants *dialGrants, source string, now time.Duration) bool {
	decision, cookie := grants.decideProbe(protocol.DialProbe{}, source, now)
	if decision == protocol.DialNeedsCookie {
		decision, _ = grants.decideProbe(protocol.DialProbe{Cookie: cookie}, source, now)
	}
	return decision == protocol.DialGranted
}

func TestDialGrantsBoundAFleet(t *testing.T) {
	const hostCount, duration = 100_000, 10 * time.Second
	for _, sourceCount := range []int{1, 36, hostCount} {
		var grants dialGrants
		grants.setInterval(protocol.DialForCalls, busyGrantInterval, protocol.DialDeclined)
		grantCount, expected := 0, int(duration/busyGrantInterval)
		for number := range hostCount {
			if probeWithCookie(&grants, fmt.Sprint(number%sourceCount), time.Duration(number)*duration/hostCount) {
				grantCount++
			}
		}
		if grantCount < expected || grantCount > expected+17 {
			t.Errorf("%d hosts at %d addresses get %d grants, expected %d to %d", hostCount, sourceCount, grantCount, expected, expected+17)
		}
	}
}

// Each millisecond has a probe with a new forged address and the cookie of a real one, and one of 100 real addresses.
func TestFloodOfProbesDeniesNoHostItsGrant(t *testing.T) {
	var grants dialGrants
	grants.setInterval(protocol.DialForCalls, busyGrantInterval, protocol.DialDeclined)
	_, realCookie := grants.decideProbe(protocol.DialProbe{}, "0", 0)
	for now := time.Duration(0); now < 3*protocol.DialGrantPeriod; now += time.Millisecond {
		grants.decideProbe(protocol.DialProbe{Cookie: realCookie}, fmt.Sprint("forged", now), now)
		probeWithCookie(&grants, fmt.Sprint(now.Milliseconds()%100), now)
		if now%protocol.DialGrantPeriod >= 5*time.Second && now%time.Second == 0 && !probeWithCookie(&grants, fmt.Sprint("quiet", now%protocol.DialGrantPeriod), now) {
			t.Fatalf("a quiet host gets no grant at %v", now)
		}
	}
}

func TestLoadLowersTheRateOfGrantsAndOnlyAnOutageEndsThem(t *testing.T) {
	var meter loadMeter
	var now time.Duration
	var logSize int64
	for _, phase := range []struct {
		duration              time.Duration
		entriesPerSample      int64
		hasBacklog, hasQuorum bool
		expected              time.Duration
	}{
		{4 * time.Second, 0, false, true, 0},
		{2 * time.Second, 1000, false, true, grantInterval},
		{time.Minute, 0, true, true, busyGrantInterval},
		{time.Minute, 2000, false, true, busyGrantInterval},
		{2 * time.Second, 0, false, false, 0},
		{4 * time.Second, 0, false, true, 0},
		{2 * time.Second, 0, false, true, grantInterval},
	} {
		var interval time.Duration
		for range phase.duration / loadSampleInterval {
			now, logSize = now+loadSampleInterval, logSize+phase.entriesPerSample
			interval, _ = meter.sampleLoad(now, logSize, phase.hasBacklog, phase.hasQuorum)
		}
		if interval != phase.expected {
			t.Errorf("the interval after %+v is %v", phase, interval)
		}
	}
}
