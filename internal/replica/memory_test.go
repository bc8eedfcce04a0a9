package replica

import "testing"

func TestGCPercentFallsAsTheHeapNearsItsTarget(t *testing.T) {
	for liveByteCount, expected := range map[uint64]int{0: maxGCPercent, heapTarget / 4: maxGCPercent, heapTarget / 2: 100, 10 * heapTarget: minGCPercent} {
		if percent := computeGCPercent(liveByteCount); percent != expected {
			t.Errorf("percent for a live heap of %d bytes is %d, expected %d", liveByteCount, percent, expected)
		}
	}
}
