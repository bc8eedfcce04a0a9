package fleet

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"time"
)

// precisionBits makes each bucket of a Histogram less than 1% wide.
const precisionBits = 7

// A Histogram counts durations in logarithmic buckets. Its JSON form is a list of pairs: the largest
// duration of a bucket in nanoseconds, and its count. It is not safe for concurrent use.
type Histogram struct {
	counts []int64
}

func computeBucket(duration time.Duration) int {
	shift := max(0, bits.Len64(uint64(duration))-precisionBits-1)
	return shift<<precisionBits + int(duration>>shift)
}

func computeUpperBound(bucket int) time.Duration {
	shift := max(0, bucket>>precisionBits-1)
	return time.Duration(bucket-shift<<precisionBits+1)<<shift - 1
}

// Record counts one duration.
func (h *Histogram) Record(duration time.Duration) { h.addCount(computeBucket(max(0, duration)), 1) }

// Merge adds the counts of other.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range other.counts {
		h.addCount(bucket, count)
	}
}

func (h *Histogram) addCount(bucket int, count int64) {
	if missing := bucket + 1 - len(h.counts); missing > 0 {
		h.counts = append(h.counts, make([]int64, missing)...)
	}
	h.counts[bucket] += count
}

// ComputeQuantile returns the upper bound of the bucket that holds a quantile, or 0 without counts.
func (h *Histogram) ComputeQuantile(quantile float64) time.Duration {
	var total int64
	for _, count := range h.counts {
		total += count
	}
	remaining := max(1, int64(math.Ceil(quantile*float64(total))))
	for bucket, count := range h.counts {
		remaining -= count
		if remaining <= 0 {
			return computeUpperBound(bucket)
		}
	}
	return 0
}

// MarshalJSON implements json.Marshaler.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	pairs := [][2]int64{}
	for bucket, count := range h.counts {
		if count > 0 {
			pairs = append(pairs, [2]int64{int64(computeUpperBound(bucket)), count})
		}
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var pairs [][2]int64
	if err := json.Unmarshal(data, &pairs); err != nil {
		return err
	}
	h.counts = nil
	for _, pair := range pairs {
		if pair[0] < 0 || pair[1] < 0 {
			return fmt.Errorf("histogram has the pair %v, expected non-negative values", pair)
		}
		h.addCount(computeBucket(time.Duration(pair[0])), pair[1])
	}
	return nil
}

// GobEncode implements gob.GobEncoder.
func (h *Histogram) GobEncode() ([]byte, error) { return h.MarshalJSON() }

// GobDecode implements gob.GobDecoder.
func (h *Histogram) GobDecode(data []byte) error { return h.UnmarshalJSON(data) }
