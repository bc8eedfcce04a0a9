package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
)

func TestRefusalsPaceTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := sched.NewLoop()
		go loop.Run(t.Context())
		share := newClientShare(loop, "host")
		requireDuration := func(description string, callCount int, deliver func(), expected time.Duration) {
			t.Helper()
			start, finished := time.Now(), make(chan struct{})
			loop.Post(func() {
				for range callCount {
					share.runCall(deliver)
				}
				share.runCall(func() { close(finished) })
			})
			<-finished
			if elapsed := time.Since(start).Round(10 * time.Millisecond); elapsed != expected {
				t.Errorf("%s took %v, expected %v", description, elapsed, expected)
			}
		}
		requireDuration("accepted calls", 2*refusalBurst, func() {}, 0)
		requireDuration("refused calls", refusalBurst+3*refusalRate, share.chargeRefusal, 3*time.Second)
		for range 160_000 {
			share.chargeRefusal()
		}
		requireDuration("calls after the refusal of a whole backlog", refusalBurst, func() {}, maxCallPause)
	})
}
