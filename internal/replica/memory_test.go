package replica

import (
	"testing"
	"time"
)

func TestGCPercentFallsAsTheHeapNearsItsTarget(t *testing.T) {
	for liveByteCount, expected := range map[uint64][2]int{
		heapTarget / 20: {smallFleetGCPercent, 1900}, heapTarget / 4: {smallFleetGCPercent, 300}, heapTarget / 2: {100, 100},
		heapTarget - minHeadroom: {50, 50}, 2_000_000_000: {50, 50},
	} {
		if percents := [2]int{computeGCPercent(liveByteCount, 0, false), computeGCPercent(liveByteCount, 0, true)}; percents != expected {
			t.Errorf("percents for a live heap of %d bytes in a small and a large fleet are %d, expected %d", liveByteCount, percents, expected)
		}
	}
}

func TestArenaAddsNoHeadroom(t *testing.T) {
	if percent := computeGCPercent(2_000_000_000, 1_500_000_000, true); percent != 12 {
		t.Errorf("percent for 500 MB beside an arena of 1,500 MB is %d, expected 12", percent)
	}
}

func TestHeapIsRefilledUntilACollectionAndAgainIfNoneFollows(t *testing.T) {
	var reserve heapReserve
	now := time.Now()
	for i, step := range []struct {
		delay      time.Duration
		cycleCount uint64
		expected   bool
	}{{0, 5, true}, {time.Second, 5, true}, {time.Second, 6, false}, {refillInterval, 7, false}, {refillInterval, 7, true}, {time.Second, 8, false}} {
		now = now.Add(step.delay)
		if isDue := reserve.isRefillDue(now, step.cycleCount); isDue != step.expected {
			t.Errorf("step %d: isRefillDue is %v, expected %v", i, isDue, step.expected)
		}
	}
}
