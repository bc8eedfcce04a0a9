package blocking

import (
	"crypto/x509"
	"testing"
	"time"
)

// Instances that start together must not renew together for ever after.
func TestCohortSpreadsOutWithEachRenewal(t *testing.T) {
	const lifetime, instanceCount = 6 * time.Hour, 10_000
	start := time.Unix(0, 0)
	issuedAt := make([]time.Time, instanceCount)
	for i := range issuedAt {
		issuedAt[i] = start
	}
	var peaks []int
	for range 9 {
		countsByInterval, peak := map[time.Time]int{}, 0
		for i, issued := range issuedAt {
			var identity Identity
			identity.scheduleRenewal(&Credential{Certificate: Certificate{Leaf: &x509.Certificate{NotBefore: issued, NotAfter: issued.Add(lifetime)}}}, issued)
			issuedAt[i] = identity.renewalTime
			interval := identity.renewalTime.Truncate(10 * time.Minute)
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
	identity := &Identity{failureCount: 20}
	afterTimeout, afterRejection := identity.computeRetryDelay(2*maxUpdateDelay), identity.computeRetryDelay(time.Millisecond)
	if afterTimeout != 0 || afterRejection < maxUpdateDelay/3 {
		t.Errorf("the delay is %v after a timeout and %v after a rejection, expected 0 and a backoff", afterTimeout, afterRejection)
	}
}
