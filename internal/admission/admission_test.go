package admission

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"
)

func TestPoolServesSendersInTurnAndUrgentRequestsFirst(t *testing.T) {
	var pool Pool
	for range 3 * WindowRequests {
		pool.Add(1, []byte("a"), false)
	}
	if pool.Len() != 2*WindowRequests {
		t.Fatalf("pool holds %d requests of one sender, expected %d", pool.Len(), 2*WindowRequests)
	}
	pool.Add(2, []byte("b"), false)
	pool.Add(3, []byte("u"), true)
	pool.Add(4, []byte("u"), true)
	if batch := string(slices.Concat(pool.TakeBatch(5, 100).Requests...)); batch != "uabaa" {
		t.Errorf("batch is %q, expected uabaa", batch)
	}
	if batch := pool.TakeBatch(100, 7).Requests; len(batch) != 7 {
		t.Errorf("batch has %d bytes, expected the limit of 7", len(batch))
	}
	length := pool.Len()
	if pool.Add(4, []byte("u"), true); pool.Len() != length {
		t.Error("pool accepted a duplicate of a proposed urgent request")
	}
	pool.Forget(sha256.Sum256([]byte("u")))
	if pool.Add(4, []byte("u"), true); pool.Len() != length+1 {
		t.Error("pool refused an urgent request whose batch has executed")
	}
}

// runMonitor ticks monitor every 10 ms for duration and calls step after each tick.
func runMonitor(monitor *Monitor, duration time.Duration, pipelineHasRoom bool, step func()) {
	for end := monitor.current.time + duration; monitor.current.time < end; {
		monitor.Tick(monitor.current.time+10*time.Millisecond, 20*time.Millisecond, pipelineHasRoom)
		step()
	}
}

func TestMonitorChargesOnlyTheLeadersOwnDelay(t *testing.T) {
	var monitor Monitor
	start := monitor.Stamp()
	runMonitor(&monitor, 5*time.Second, false, func() {})
	monitor.Tick(time.Minute, 0, true)
	if monitor.IsOverdue(start) {
		t.Fatal("request is overdue after a blocked pipeline and a local pause")
	}
	runMonitor(&monitor, 300*time.Millisecond, true, func() {})
	if !monitor.IsOverdue(start) {
		t.Error("request is not overdue after 300 ms with room in the pipeline")
	}
	start = monitor.Stamp()
	runMonitor(&monitor, 400*time.Millisecond, false, monitor.ObserveProposal)
	if !monitor.IsOverdue(start) {
		t.Error("request is not overdue after 40 proposals without it")
	}
}

func TestMonitorDetectsALeaderJustUnderTheTimeout(t *testing.T) {
	for turnaround, expectedSlow := range map[int]bool{3: false, 20: true} {
		var monitor Monitor
		var stamps []Stamp
		runMonitor(&monitor, time.Second, true, func() {
			if stamps = append(stamps, monitor.Stamp()); len(stamps) > turnaround {
				monitor.ObserveTurnaround(stamps[len(stamps)-1-turnaround])
			}
		})
		if monitor.IsLeaderSlow() != expectedSlow {
			t.Errorf("turnaround of %d0 ms: IsLeaderSlow is %v", turnaround, !expectedSlow)
		}
		if monitor.ObserveLeaderChange(); monitor.IsLeaderSlow() {
			t.Error("a new leader inherited the old leader's samples")
		}
	}
}

func TestPoolRemovesAnotherSendersDuplicateOnlyFromAShortLane(t *testing.T) {
	var pool Pool
	pool.Add(1, []byte("a"), false)
	pool.TakeBatch(100, 100)
	if pool.Add(2, []byte("a"), false); pool.Len() != 0 {
		t.Error("pool accepted a duplicate of a proposed request")
	}
	pool.Forget(sha256.Sum256([]byte("a")))
	if pool.Add(2, []byte("a"), false); pool.Len() != 1 {
		t.Error("pool refused a request whose batch has executed")
	}
	for range WindowRequests {
		pool.Add(1, []byte("-"), false)
	}
	pool.Add(1, []byte("b"), false)
	pool.Add(3, []byte("b"), false)
	if batch := string(slices.Concat(pool.TakeBatch(3, 100).Requests...)); batch != "a-b" {
		t.Errorf("batch is %q, expected a-b, in which b does not wait behind sender 1", batch)
	}
}

func TestMonitorTellsAStallFromAShortPause(t *testing.T) {
	for pause, expectedSlow := range map[time.Duration]bool{200 * time.Millisecond: false, 260 * time.Millisecond: true} {
		var monitor Monitor
		var stamps []Stamp
		runMonitor(&monitor, pause, true, func() {
			stamps = append(stamps, monitor.Stamp())
			for _, stamp := range stamps {
				monitor.ObserveUnproposed(stamp)
			}
		})
		if monitor.IsLeaderSlow() != expectedSlow {
			t.Errorf("no proposal for %v: IsLeaderSlow is %v", pause, !expectedSlow)
		}
		if monitor.ObserveTurnaround(monitor.Stamp()); monitor.IsLeaderSlow() {
			t.Errorf("no proposal for %v: the leader is still slow after a timely one", pause)
		}
	}
}
