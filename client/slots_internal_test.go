package client

import (
	"context"
	"errors"
	"testing"
)

func TestRequestSlotsFillReplicasInRankOrder(t *testing.T) {
	slots := newRequestSlots()
	expectRank := func(expected int) {
		t.Helper()
		if rank, err := slots.acquire(t.Context()); rank != expected || err != nil {
			t.Fatalf("acquire returned rank %d and error %v, expected rank %d", rank, err, expected)
		}
	}
	for i := range maxEntryReplicas * slotsPerReplica {
		expectRank(i / slotsPerReplica)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := slots.acquire(cancelled); !errors.Is(err, context.Canceled) {
		t.Fatalf("acquire with every slot used returned %v, expected the context's error", err)
	}
	slots.release(3)
	slots.release(1)
	expectRank(1)
	expectRank(3)
}
