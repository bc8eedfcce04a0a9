package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

func TestRefusalsPaceTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share := newClientShare()
		requireDuration := func(description string, callCount int, deliver func(), expected time.Duration) {
			t.Helper()
			start := time.Now()
			for range callCount {
				share.runInTurn(t.Context(), deliver)
			}
			if elapsed := time.Since(start).Round(10 * time.Millisecond); elapsed != expected {
				t.Errorf("%s took %v, expected %v", description, elapsed, expected)
			}
		}
		requireDuration("accepted calls", 2*refusalBurst, func() {}, 0)
		requireDuration("refused calls", refusalBurst+3*refusalRate, share.chargeRefusal, 3*time.Second)
		for range 160_000 {
			share.chargeRefusal()
		}
		requireDuration("calls after the refusal of a whole backlog", refusalBurst, func() {}, maxReadPause)
	})
}

func TestQueriesOfOneShareAreBoundedOnTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share, entered := newClientShare(), make(chan func(), 2*queryGateSize)
		for range cap(entered) {
			go func() { entered <- share.enterGate(t.Context(), &protocol.GetStatus{}) }()
		}
		for range 2 {
			synctest.Wait()
			if len(entered) != queryGateSize {
				t.Fatalf("%d queries are on the loop, expected %d", len(entered), queryGateSize)
			}
			share.enterGate(t.Context(), &protocol.Submit{})()
			leave := <-entered
			leave()
		}
	})
}
