package state

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
)

func TestMaxAgeLimitsTheStepOfABatchAndReplays(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	follower, _, err := New(h.genesis)
	if err != nil {
		t.Fatal(err)
	}
	date, maxStep := h.getView().Seal().Time, h.genesis.Parameters.MaxAgeStep()
	for _, step := range []struct{ maxAge, expected time.Duration }{
		{3 * time.Second, 3 * time.Second}, {time.Second, 3 * time.Second}, {time.Hour, 3*time.Second + maxStep}, {0, 3*time.Second + 2*maxStep},
	} {
		date += toMilliseconds(time.Minute)
		result := h.machine.Seal(h.machine.Run(1, date, step.maxAge, nil))
		requireEqual(t, "age", result.View.Seal().Age, step.expected)
		requireEqual(t, "time", result.View.Seal().Time, date)
		if _, err := follower.Replay(result.Entries, CheckSignatures); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBatchEncodesAMaxAgeOnlyIfItHasOne(t *testing.T) {
	requireEqual(t, "length without a MaxAge", len(wire.Marshal(new(Batch))), BatchOverhead)
	payload := wire.Marshal(&Batch{MaxAge: time.Second})
	requireEqual(t, "length", len(payload), BatchOverhead+MaxAgeOverhead)
	if batch, err := ParseBatch(payload); err != nil || batch.MaxAge != time.Second {
		t.Errorf("batch is %+v with error %v, expected a MaxAge of 1s", batch, err)
	}
	payload[BatchOverhead-1] = 0x80
	if _, err := ParseBatch(payload); err == nil {
		t.Error("a negative MaxAge is accepted")
	}
}
