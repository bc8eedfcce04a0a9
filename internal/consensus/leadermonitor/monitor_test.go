package leadermonitor

import (
	"testing"
	"time"
)

const (
	millisecond = time.Millisecond
	// healthyDeadline is that of newMember.
	healthyDeadline = 85 * millisecond
)

// A member drives a Monitor in virtual time.
type member struct {
	Monitor
	Conditions
	hasComplained bool
}

func newMember() *member {
	return &member{Conditions: Conditions{RoundTrip: 30 * millisecond, MaxIdleDuration: time.Hour, MaxFaulty: 2}}
}

// runFor ticks for duration, and calls update before each tick.
func (m *member) runFor(duration time.Duration, update func(elapsed time.Duration)) {
	for start := m.Now; m.Now < start+duration; {
		m.Now += TickInterval
		update(m.Now - start)
		m.Tick(m.Conditions)
		_, isComplaining := m.GetComplaint()
		m.hasComplained = m.hasComplained || isComplaining
	}
}

func (m *member) runIdle(duration time.Duration) {
	m.runFor(duration, func(time.Duration) { m.WaitingSince = m.Now })
}

func (m *member) runRequest(latency time.Duration) {
	m.WaitingSince = m.Now
	m.runFor(latency, func(time.Duration) {})
}

func (m *member) runWrite(duration time.Duration) {
	m.runFor(duration, func(elapsed time.Duration) { m.WaitingSince, m.WriteDuration = m.Now, elapsed })
	m.WriteDuration = 0
}

func (m *member) runRequests(count int, latency, gap time.Duration) {
	for range count {
		m.runRequest(latency)
		m.runIdle(gap)
	}
}

// runUnproposed runs count requests that are each proposed and decided after latency.
func (m *member) runUnproposed(count int, latency time.Duration) {
	for range count {
		m.WaitingSince = m.Now
		m.runFor(latency, func(elapsed time.Duration) { m.UnproposedDuration = elapsed })
	}
}

// runSuccessor stalls until a complaint, enters viewCount views, and leaves the stalled request without a proposal for latency.
func (m *member) runSuccessor(viewCount uint64, entryDelay, latency time.Duration) {
	m.runFor(200*millisecond, func(elapsed time.Duration) { m.WaitingSince, m.OwnUnproposedDuration = m.Now, elapsed })
	for view := range viewCount {
		m.EnterView(m.Now, view+1)
	}
	m.hasComplained = false
	m.ObserveEntryDelay(entryDelay)
	m.runFor(latency, func(time.Duration) {
		m.WaitingSince, m.OwnUnproposedDuration = m.Now, m.OwnUnproposedDuration+TickInterval
	})
}

// runGrowingQueue leaves one request without a proposal, while 2,000 further ones arrive each second.
func (m *member) runGrowingQueue(isLoadLight bool) {
	m.IsLoadLight = isLoadLight
	m.runFor(200*millisecond, func(elapsed time.Duration) {
		m.WaitingSince, m.OwnUnproposedDuration, m.QueueLength = m.Now, elapsed, int(2*elapsed/millisecond)
	})
}

func TestComplaints(t *testing.T) {
	for _, test := range []struct {
		name       string
		isExpected bool
		run        func(*member)
	}{
		{"timely requests", false, func(m *member) { m.runRequests(1000, 80*millisecond, 0) }},
		{"slightly late requests add up", true, func(m *member) { m.runRequests(10, 90*millisecond, 0) }},
		{"slightly late requests among many in transit", false, func(m *member) {
			m.TransitCount = 300
			m.runRequests(1000, 100*millisecond, 0)
		}},
		{"requests in transit excuse less than a round trip", true, func(m *member) {
			m.TransitCount = 1_000_000
			m.runRequests(20, healthyDeadline+m.RoundTrip, 0)
		}},
		{"one stall", true, func(m *member) { m.runRequest(150 * millisecond) }},
		{"rare short stalls", false, func(m *member) { m.runRequests(10, 130*millisecond, budgetRefillTime) }},
		{"periodic short stalls", true, func(m *member) { m.runRequests(2, 130*millisecond, 5*time.Second) }},
		{"own requests with short delays of their proposals", false, func(m *member) {
			m.OwnUnproposedDuration = 100 * millisecond
			m.runIdle(time.Minute)
		}},
		{"an own request without a proposal", true, func(m *member) {
			m.runFor(120*millisecond, func(elapsed time.Duration) { m.OwnUnproposedDuration = elapsed })
		}},
		{"a first successor that omits a stalled request", true, func(m *member) { m.runSuccessor(1, m.RoundTrip/2, 80*millisecond) }},
		{"a first successor that waits for late members", false, func(m *member) { m.runSuccessor(1, m.RoundTrip/2, 70*millisecond) }},
		{"a first successor that waits for no member", true, func(m *member) { m.runSuccessor(1, 0, 70*millisecond) }},
		{"a first successor that is late at once", true, func(m *member) {
			m.runSuccessor(1, 0, 0)
			m.OwnUnproposedDuration = 0
			m.runRequest(100 * millisecond)
		}},
		{"a first successor that is late after a timely start", false, func(m *member) {
			m.runSuccessor(1, 0, 0)
			m.OwnUnproposedDuration = 0
			m.runRequests(3, 80*millisecond, 0)
			m.runRequest(100 * millisecond)
		}},
		{"a second successor has its own budget", false, func(m *member) { m.runSuccessor(2, 0, 120*millisecond) }},
		{"a slow write excuses a missing proposal", false, func(m *member) {
			m.runWrite(40 * millisecond)
			m.runFor(250*millisecond, func(elapsed time.Duration) { m.WaitingSince, m.OwnUnproposedDuration = m.Now, elapsed })
		}},
		{"a slow write excuses no silent leader", true, func(m *member) {
			m.runWrite(40 * millisecond)
			m.IsLeaderSilent = true
			m.runFor(250*millisecond, func(elapsed time.Duration) { m.WaitingSince, m.OwnUnproposedDuration = m.Now, elapsed })
		}},
		{"a silent leader without a late request", false, func(m *member) {
			m.IsLeaderSilent = true
			m.runIdle(time.Second)
		}},
		{"a queue that a stall fills", true, func(m *member) { m.runGrowingQueue(true) }},
		{"a queue that a short stall fills excuses late decisions", false, func(m *member) {
			m.IsLoadLight, m.WaitingSince = true, m.Now
			m.runFor(100*millisecond, func(elapsed time.Duration) {
				m.OwnUnproposedDuration, m.QueueLength = elapsed, int(2*elapsed/millisecond)
			})
			if expected := healthyDeadline + 200*queuedRequestAllowance; m.GetDeadline() < expected {
				t.Errorf("the deadline is %v, expected at least %v", m.GetDeadline(), expected)
			}
		}},
		{"a queue that load fills", false, func(m *member) { m.runGrowingQueue(false) }},
		{"timely proposals", false, func(m *member) { m.runUnproposed(1000, 50*millisecond) }},
		{"late proposals with timely decisions", true, func(m *member) { m.runUnproposed(10, 60*millisecond) }},
		{"bundles excuse no late proposal", true, func(m *member) {
			m.MaySendBundles = true
			m.runUnproposed(10, 60*millisecond)
		}},
		{"a slow write excuses a late proposal", false, func(m *member) {
			m.runWrite(20 * millisecond)
			m.runUnproposed(5, 90*millisecond)
		}},
		{"steadily slow writes", false, func(m *member) {
			m.WriteDuration = 20 * millisecond
			m.runRequests(100, 180*millisecond, 0)
		}},
		{"a slow write enlarges the budget", false, func(m *member) {
			m.runWrite(100 * millisecond)
			m.runUnproposed(1, 550*millisecond)
		}},
		{"a pause of the leader on a fast network", false, func(m *member) {
			m.RoundTrip = 0
			m.runUnproposed(1, 140*millisecond)
		}},
		{"no heartbeat", true, func(m *member) {
			m.MaxIdleDuration = time.Second
			m.runIdle(1200 * millisecond)
		}},
		{"heartbeats", false, func(m *member) {
			m.MaxIdleDuration = time.Second
			for range 5 {
				m.runIdle(time.Second)
				m.ObserveDecision(m.Now, 0)
			}
		}},
		{"bundles take another round trip", false, func(m *member) {
			m.MaySendBundles = true
			m.runRequests(100, 110*millisecond, 0)
		}},
		{"own backlog", false, func(m *member) {
			m.QueueLength = 512
			m.runRequests(100, 200*millisecond, 0)
		}},
		{"censorship under a backlog", true, func(m *member) {
			m.QueueLength = 512
			m.runRequest(450 * millisecond)
		}},
		{"slow disks in an idle cluster", false, func(m *member) {
			m.runWrite(200 * millisecond)
			m.runIdle(time.Minute)
			m.runRequest(660 * millisecond)
		}},
		{"a slow write is forgotten", true, func(m *member) {
			m.runWrite(200 * millisecond)
			m.runRequests(200, 50*millisecond, 0)
			m.runRequest(200 * millisecond)
		}},
		{"cosigning blocks the pipeline", false, func(m *member) {
			m.ObserveDecision(m.Now, 1)
			m.runFor(5100*millisecond, func(elapsed time.Duration) { m.CommittedSlot = uint64(elapsed / (5 * time.Second)) })
		}},
		{"censorship with slots always uncommitted", true, func(m *member) {
			m.runFor(2*time.Second, func(time.Duration) {
				m.CommittedSlot++
				m.ObserveDecision(m.Now, m.CommittedSlot+15)
			})
		}},
		{"own pauses", false, func(m *member) {
			for _, pause := range []time.Duration{time.Minute, 100 * millisecond, 200 * millisecond} {
				m.WaitingSince, m.Now = m.Now, m.Now+pause
				m.runFor(90*millisecond, func(time.Duration) {})
			}
		}},
		{"catching up", false, func(m *member) {
			m.IsCatchingUp = true
			m.runRequest(time.Second)
		}},
		{"a new leader gets a whole deadline and half a round trip", false, func(m *member) {
			m.runRequest(130 * millisecond)
			m.EnterView(m.Now, 1)
			m.runFor(100*millisecond, func(time.Duration) {})
		}},
		{"f successive leaders share one budget", true, func(m *member) {
			m.runRequest(130 * millisecond)
			m.EnterView(m.Now, 1)
			m.runFor(110*millisecond, func(time.Duration) {})
		}},
		{"leader f+1 inherits no lateness", false, func(m *member) {
			m.runRequest(130 * millisecond)
			m.EnterView(m.Now, 1)
			m.EnterView(m.Now, 2)
			m.runFor(130*millisecond, func(time.Duration) {})
		}},
		{"an epoch inherits no lateness", false, func(m *member) {
			m.runRequest(130 * millisecond)
			m.EnterView(m.Now, 0)
			m.runFor(130*millisecond, func(time.Duration) {})
		}},
		{"a discarded slot excuses no later stall", true, func(m *member) {
			m.ObserveDecision(m.Now, 1)
			m.EnterView(m.Now, 0)
			m.runRequest(180 * millisecond)
		}},
	} {
		m := newMember()
		test.run(m)
		if m.hasComplained != test.isExpected {
			t.Errorf("%s: hasComplained is %v with a deadline of %v", test.name, m.hasComplained, m.GetDeadline())
		}
	}
}

func TestComplaintLapsesAndEndsWithItsView(t *testing.T) {
	m := newMember()
	for name, end := range map[string]func(){
		"complaintDuration": func() { m.runIdle(complaintDuration) },
		"EnterView":         func() { m.EnterView(m.Now, 1) },
	} {
		m.ReportFault(m.Now, "reason")
		if reason, isComplaining := m.GetComplaint(); !isComplaining || reason != "reason" {
			t.Errorf("GetComplaint returns %q, %v after ReportFault", reason, isComplaining)
		}
		end()
		if _, isComplaining := m.GetComplaint(); isComplaining {
			t.Errorf("the complaint stands after %s", name)
		}
	}
}

func TestDeadlineBacksOffAndRecovers(t *testing.T) {
	m := newMember()
	for view, doublings := range []int{0, 0, 0, 1, 2, 3, 4, 5, 6, 6} {
		m.EnterView(m.Now, uint64(view))
		m.runIdle(TickInterval)
		if m.GetDeadline() != healthyDeadline<<doublings {
			t.Errorf("the deadline in view %d is %v, expected %v", view, m.GetDeadline(), healthyDeadline<<doublings)
		}
	}
	m.runIdle(maxDoublings * backoffDecayTime)
	if m.GetDeadline() != healthyDeadline {
		t.Errorf("the deadline is %v, expected %v", m.GetDeadline(), healthyDeadline)
	}
}

func TestExecutionOfWasteExcusesNoLaterDelay(t *testing.T) {
	for _, isWaste := range []bool{false, true} {
		m := newMember()
		m.ObserveDecision(m.Now, 1)
		m.runIdle(150 * millisecond)
		m.ObserveDecision(m.Now, 2)
		m.runIdle(50 * millisecond)
		if isWaste {
			m.DiscountExecution(m.Now, 1)
		}
		m.runIdle(20 * millisecond)
		m.CommittedSlot = 2
		m.runRequest(300 * millisecond)
		if m.hasComplained != isWaste {
			t.Errorf("hasComplained is %v after a slow execution with isWaste %v", m.hasComplained, isWaste)
		}
	}
}

func TestLogValueExplainsAComplaint(t *testing.T) {
	m := newMember()
	m.runRequest(200 * millisecond)
	const expected = "[undecided=200ms deadline=85ms unproposed=0s proposal_deadline=55ms late=120ms budget=55ms used_budget_percent=100 " +
		"round_trip=30ms slowest_step=0s slowest_verification=0s queued_requests=0 sends_bundles=false]"
	if figures := m.LogValue().String(); figures != expected {
		t.Errorf("the figures are %s, expected %s", figures, expected)
	}
}

// Each request waits 100 ms for its verification at the leader, and then as long at this member.
func TestOwnVerificationExcusesTheLeaderOnlyUnderLoad(t *testing.T) {
	for _, isLoadLight := range []bool{false, true} {
		m := newMember()
		m.IsLoadLight, m.VerificationDuration = isLoadLight, 100*millisecond
		m.runRequests(10, 260*millisecond, 0)
		if m.hasComplained != isLoadLight {
			t.Errorf("isLoadLight is %t and hasComplained is %t, expected them to be equal", isLoadLight, m.hasComplained)
		}
	}
}
