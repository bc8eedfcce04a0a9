package chaos

import (
	"context"
	"time"

	"github.com/lomafreight/septet/internal/testing/history"
)

// minStall is the shortest delay that is recorded as a stall.
const minStall = 500 * time.Millisecond

// recordStalls calls probe after each interval until ctx ends, and records when the timer and probe
// were late. Stalls are the evidence that tells an overloaded machine from a fault of the system.
func recordStalls(ctx context.Context, writer *history.Writer, interval time.Duration, probe func() error) {
	for {
		dueTime := history.Now().Add(interval)
		if sleep(ctx, interval) != nil || probe() != nil {
			return
		}
		if now := history.Now(); now.Sub(dueTime) >= minStall {
			writer.Append(&history.Event{Kind: history.KindStall, Start: dueTime, End: now})
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
