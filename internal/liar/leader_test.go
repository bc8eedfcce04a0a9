package liar_test

import (
	"testing"
	"time"
)

func TestLeaderCannotAdvanceLogAgeBeyondRealTime(t *testing.T) {
	s := newScenario(t, 2)
	getAge := func() time.Duration { return s.honest[0].Node.CommittedView().Seal().Age }
	s.Lie(s.liars, "advance-age")
	s.require(s.RunFor(3 * time.Second))
	s.requireLies("advance-age")
	if maxAge := s.Now() + s.Genesis.Parameters.MaxClockSkew; getAge() > maxAge {
		t.Errorf("log age is %v after %v, expected at most %v", getAge(), s.Now(), maxAge)
	}
	s.require(s.workload.Drain(5*time.Second, s.honest...))
}
