package fleetview

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// ageResolution is the least time between two samples. When there are maxAgeSamples, the older half loses every second one.
	ageResolution = time.Second
	maxAgeSamples = 1 << 16
)

// An ageSample says that no entry of the log with logSize has a later age.
type ageSample struct {
	logSize int64
	age     time.Duration
}

// An ageHistory dates the entries that have committed since the replica's start. The state has a certificate's end, and not its
// lifetime. It is in the order of logSize.
type ageHistory []ageSample

func (h ageHistory) addSample(added ageSample) ageHistory {
	for len(h) > 0 { // A recovery can shorten the log.
		if last := h[len(h)-1]; last.logSize < added.logSize && last.age/ageResolution != added.age/ageResolution {
			break
		}
		h = h[:len(h)-1]
	}
	if len(h) == maxAgeSamples {
		for index := range maxAgeSamples / 4 {
			h[index] = h[2*index+1]
		}
		h = slices.Delete(h, maxAgeSamples/4, maxAgeSamples/2)
	}
	return append(h, added)
}

func (h ageHistory) getMaxAge(index int64) time.Duration {
	position, _ := slices.BinarySearchFunc(h, index+1, func(sample ageSample, logSize int64) int { return cmp.Compare(sample.logSize, logSize) })
	if position == len(h) {
		return math.MaxInt64
	}
	return h[position].age
}
