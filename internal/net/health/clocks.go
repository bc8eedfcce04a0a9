package health

import (
	"slices"
	"time"
)

// IsClockWrong judges a clock by the offsets of the other members' clocks from it. Two members that differ by
// more than maxSkew refuse each other's batches. At least one of them is then more than half of maxSkew from
// the median, which faulty members cannot move outside the range of the correct clocks, and that one is wrong.
func IsClockWrong(peerOffsets []time.Duration, maxSkew time.Duration) bool {
	offsets := append([]time.Duration{0}, peerOffsets...)
	slices.Sort(offsets)
	return offsets[len(offsets)/2].Abs() > maxSkew/2 && max(offsets[0].Abs(), offsets[len(offsets)-1]) > maxSkew
}
