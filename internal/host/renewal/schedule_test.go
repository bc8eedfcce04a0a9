package renewal

import (
	"crypto/x509"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
)

// Instances that start together must not renew together for ever after.
func TestCohortSpreadsOutWithEachRenewal(t *testing.T) {
	const lifetime, instanceCount = 6 * time.Hour, 10_000
	e, issuedAt := env.New(new(sched.Virtual), rand.New(rand.NewPCG(1, 2)), nil), slices.Repeat([]time.Time{time.Unix(0, 0)}, instanceCount)
	var peaks []int
	for range 9 {
		countsByInterval, peak := map[time.Time]int{}, 0
		for i, issued := range issuedAt {
			var schedule snapshot
			schedule.scheduleRenewal(e, &x509.Certificate{NotBefore: issued, NotAfter: issued.Add(lifetime)}, issued)
			issuedAt[i] = schedule.renewalTime
			interval := schedule.renewalTime.Truncate(10 * time.Minute)
			countsByInterval[interval]++
			peak = max(peak, countsByInterval[interval])
		}
		peaks = append(peaks, peak)
	}
	// The expected peaks are 1,390 and 630, with standard deviations below 40.
	if first, last := peaks[0], peaks[len(peaks)-1]; first > 2000 || last > 1000 {
		t.Errorf("the most renewals in ten minutes are %v by generation, expected at most 2000 falling to 1000", peaks)
	}
}

func TestUpdateThatTimedOutIsRepeatedAtOnce(t *testing.T) {
	afterTimeout, afterRejection := computeRetryDelay(nil, 0, 20, 2*env.MaxRetryDelay), computeRetryDelay(nil, 0, 20, time.Millisecond)
	if afterTimeout != 0 || afterRejection < env.MaxRetryDelay/3 {
		t.Errorf("the delay is %v after a timeout and %v after a rejection, expected 0 and a backoff", afterTimeout, afterRejection)
	}
}
