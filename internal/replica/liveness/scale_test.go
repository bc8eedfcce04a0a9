package liveness

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const largeFleetSize = 250_000

// newLargeFixture returns the last of seven members at the time now. It has heard every host within the last interval, except
// for those of every third block of indexes, whose deadlines are in the interval around now.
func newLargeFixture() (f *fixture, now time.Duration) {
	f, now, random := newFixture(), time.Minute, rand.New(rand.NewPCG(1, 2))
	f.membership, f.self = new(schema.Membership), 7
	for id := range schema.MemberID(7) {
		f.membership.Members = append(f.membership.Members, schema.Member{ID: id + 1})
	}
	for index := range uint32(largeFleetSize) {
		change := state.IncarnationChange{Index: index, ID: testID}
		binary.BigEndian.PutUint32(change.HostKey[:], index)
		f.tracker.applyChange(0, change, new(heartbeat.Key))
		s := &f.tracker.slots[index]
		if s.heardAt = now - time.Duration(random.Int64N(int64(heartbeat.Interval))); index/64%3 == 0 {
			s.heardAt -= heartbeat.Timeout - heartbeat.Interval/2
		}
		f.tracker.activity.recordHost(s.host, s.heardAt)
	}
	return f, now
}

// BenchmarkLargeFleet times each step that runs on the event loop and visits the whole fleet.
func BenchmarkLargeFleet(b *testing.B) {
	f, now := newLargeFixture()
	silent := f.tracker.listSilent(now)
	for _, member := range f.membership.Members {
		f.suspicions[member.ID] = receivedSuspicion{Suspicion: Suspicion{Indexes: silent}}
	}
	f.activeAt = now
	report := &DeadlineReport{LogSize: 100, Remaining: make([]byte, largeFleetSize)}
	for index := range report.Remaining {
		report.Remaining[index] = byte(1 + index%200)
	}
	for name, step := range map[string]func(){
		"silent":    func() { f.tracker.listSilent(now) },
		"isolation": func() { f.tracker.checkIsolation(now, false) },
		"uncertain": func() { f.tracker.hasUncertainDeadline(now) },
		"polls":     func() { f.startPolls(now, silent) },
		"suspicion": func() { _, _ = Messages.Unmarshal(Messages.Marshal(&Suspicion{Indexes: silent})) },
		"report": func() {
			clear(f.transfer.reportedAt)
			f.reportDeadlines(now, 1, new(DeadlineRequest))
		},
		"adoption": func() {
			f.transfer.requestedAt, f.transfer.reports = now, map[schema.MemberID]receivedReport{}
			for _, member := range f.membership.Members[:6] {
				f.receiveDeadlines(now, member.ID, report)
			}
		},
	} {
		f.transfer.reportedAt = map[schema.MemberID]time.Duration{}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}

// BenchmarkRowsOfLargeFleet records columns of 100 valid rows of random hosts.
func BenchmarkRowsOfLargeFleet(b *testing.B) {
	f, _ := newLargeFixture()
	f.clockOrigin = new(heartbeat.Clock)
	rows := make([]protocol.HeartbeatRow, largeFleetSize)
	for position, index := range rand.New(rand.NewPCG(3, 4)).Perm(largeFleetSize) {
		rows[position] = new(heartbeat.Key).CreateRow(f.tracker.slots[index].selectors[0], f.clockOrigin.Add(f.clock.Now()))
	}
	b.ResetTimer()
	for count := 0; count < b.N; count += 100 {
		f.RecordRows(rows[count%largeFleetSize:][:100])
	}
}
