package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// Relays can deliver each heartbeat to two liars, the same two correct members, and one of the other three. One of those
// three must hear enough hosts, or the members abstain.
func TestMemberThatHearsAThirdOfTwoRegionsOutOfThreeIsNotIsolated(t *testing.T) {
	for heardCount, isExpected := range map[int]bool{20: false, 17: true} {
		tracker := newTracker()
		for index := range 90 {
			tracker.applyChange(0, state.IncarnationChange{Index: uint32(index), ID: testID, HostKey: schema.PublicKey{byte(index)}}, new(heartbeat.Key))
		}
		for _, s := range tracker.slots[:heardCount] {
			tracker.activity.recordHost(s.host, time.Minute)
		}
		if actual := tracker.checkIsolation(time.Minute, true); actual != isExpected {
			t.Errorf("with %d of 90 hosts heard, checkIsolation returns %t", heardCount, actual)
		}
	}
}

func TestActivityCountsMatchAScanOfTheHosts(t *testing.T) {
	var counts activityCounts
	random, hosts, activeAt := rand.New(rand.NewPCG(1, 2)), make([]trackedHost, 50), map[int]time.Duration{}
	for now := time.Minute; now < 10*time.Minute; now += activityStep {
		if position := random.IntN(len(hosts)); random.IntN(10) == 0 {
			counts.removeHost(&hosts[position])
			hosts[position], activeAt[position] = trackedHost{}, 0
		} else {
			date := now - activityStep*time.Duration(random.IntN(100))
			counts.recordHost(&hosts[position], date)
			activeAt[position] = max(activeAt[position], date)
		}
		expected := 0
		for _, date := range activeAt {
			if date >= now-hearingWindow {
				expected++
			}
		}
		if random.IntN(5) == 0 && counts.countHostsAfter(now-hearingWindow) != expected {
			t.Fatalf("at %v the count is %d, expected %d", now, counts.countHostsAfter(now-hearingWindow), expected)
		}
	}
}
