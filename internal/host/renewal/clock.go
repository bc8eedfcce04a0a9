package renewal

import "time"

// A host whose clock is ahead would take its own valid certificates for expired. Each new certificate
// measures that lead, since its seal was dated after the start of its request.

// minClockError is the least lead or step that counts. Before state version 5, a short-lived certificate is
// backdated by less than the skew that a leader may have.
const minClockError = time.Minute

// A clockReading has the times of the wall clock and of the scheduler.
type clockReading struct {
	wallTime time.Time
	now      time.Duration
}

// A clockSample has a reading, and the latest that the cluster's time can have been then.
type clockSample struct {
	clockReading
	maxClusterTime time.Time
}

func (s *Set) readClocks() clockReading { return clockReading{s.env.WallTime().Round(0), s.env.Now()} }

// sampleClock takes the reading from before the request for certificate.
func (s *Set) sampleClock(start clockReading, certificate *Certificate) {
	if previous := s.clock.Load(); previous != nil && previous.now > start.now {
		return
	}
	sealTime := certificate.Receipt.Head.Seal.Time.Time()
	// The backdating of the certificate is the skew that a leader's clock may have.
	s.clock.Store(&clockSample{start, sealTime.Add(max(0, sealTime.Sub(certificate.Leaf.NotBefore)))})
}

// EstimateTime returns the time by which the host judges its own certificates: the wall clock, less its
// proven lead over the cluster. It may be called from any goroutine.
func (s *Set) EstimateTime() time.Time {
	current, sample := s.readClocks(), s.clock.Load()
	if sample == nil {
		return current.wallTime
	}
	// The scheduler's clock may miss the pause of a virtual machine, and the wall clock can be set back.
	estimate := sample.maxClusterTime.Add(max(current.now-sample.now, current.wallTime.Sub(sample.wallTime)))
	if head := s.config.Trust.GetHead(); head != nil && head.Seal.Time.Time().After(estimate) {
		estimate = head.Seal.Time.Time()
	}
	if current.wallTime.Sub(estimate) > minClockError {
		return estimate
	}
	return current.wallTime
}

// isExpiredByClockStep reports whether the wall clock has jumped past the expiry of a certificate since the latest
// sample. Only another certificate tells whether that time has passed.
func (s *Set) isExpiredByClockStep(certificate *snapshot) bool {
	sample := s.clock.Load()
	if sample == nil {
		return false
	}
	current := s.readClocks()
	step := current.wallTime.Sub(sample.wallTime) - (current.now - sample.now)
	return step > minClockError && s.EstimateTime().After(certificate.notBefore.Add(certificate.lifetime))
}
