package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Every member sends waste in bursts of a random size and period. Each burst is admitted before any
// of it has executed.
func TestCorrectLeaderNeverExceedsItsAllowance(t *testing.T) {
	const memberCount = 4
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		var meter WasteMeter
		period, burst := 100*time.Millisecond<<random.IntN(11), (MaxSenderCost+maxUrgentCost+MaxWindowCost)>>random.IntN(8)
		for now := time.Duration(0); now < 20*period; now += period {
			for sender := range schema.MemberID(memberCount) {
				waste := 0
				for waste < burst && meter.Admit(now, sender, 0) {
					waste++
				}
				for range waste {
					meter.ChargeSender(now, sender, 0)
				}
				if meter.ChargeLeader(now, waste, memberCount) {
					t.Fatalf("bursts of %d every %v exceed the leader's allowance at %v", burst, period, now)
				}
			}
		}
	}
}

// Each batch is proposed as early as pacing allows, and is charged only after the 15 that follow it.
func TestPacedLeaderNeverExceedsItsAllowanceOfSeals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		var meter SealMeter
		var executionTimes []time.Duration
		latency, lastProposal := time.Millisecond<<random.IntN(12), time.Duration(0)
		for now := time.Duration(0); now < 10*time.Minute; now += 2 * time.Millisecond {
			for ; len(executionTimes) > 0 && executionTimes[0] <= now; executionTimes = executionTimes[1:] {
				meter.ObserveEmptySeal(now)
				if meter.ChargeLeader(now, func() bool { return false }) {
					t.Fatalf("with a latency of %v the leader exceeds its allowance at %v", latency, now)
				}
			}
			if len(executionTimes) < 16 && (!meter.IsPaced(now) || now >= lastProposal+MaxHoldDuration) {
				executionTimes, lastProposal = append(executionTimes, now+latency), now
			}
		}
	}
}

func TestLeaderThatExceedsWhatItsSendersMayWasteIsNoticed(t *testing.T) {
	const memberCount = 7
	for _, isThrottled := range []bool{true, false} {
		var meter WasteMeter
		isExcessive := false
		for now := time.Duration(0); now < 10*time.Minute && !isExcessive; now += 10 * time.Millisecond {
			for sender := range schema.MemberID(memberCount) {
				if isThrottled && !meter.AdmitCostly(now, sender) {
					continue
				}
				const inFlightCount = 16 * 8 * memberCount
				for range inFlightCount {
					meter.ChargeCostlySender(now, sender)
				}
				isExcessive = meter.ChargeCostlyLeader(now, inFlightCount, memberCount) || isExcessive
			}
		}
		if isExcessive == isThrottled {
			t.Errorf("isExcessive is %v for a leader with isThrottled %v", isExcessive, isThrottled)
		}
	}
}

func TestLeaderThatPadsItsBatchesExceedsItsAllowance(t *testing.T) {
	var meter WasteMeter
	now := time.Duration(0)
	for ; !meter.ChargeLeader(now, MaxWindowCost/2, 7); now += 10 * time.Millisecond {
		if now > time.Second {
			t.Fatal("the leader is within its allowance after 100 padded batches")
		}
	}
	meter.ObserveLeaderChange()
	if meter.ChargeLeader(now, MaxWindowCost/2, 7) {
		t.Error("a new leader inherited the old leader's waste")
	}
}
