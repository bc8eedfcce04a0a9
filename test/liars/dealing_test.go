package liars

import (
	"errors"
	"slices"
	"testing"

	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

func TestZeroShareStopsNoProcess(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	// With three members waiting to deal last, one of them does.
	dealers := []int{5, 6, 7}
	cluster.ConvertToLiars(dealers...)
	for _, number := range dealers {
		cluster.SetBehaviours(number, "zero-share-dealing")
	}
	harness.WaitUntil(t, "the dealers have switched", func() error {
		if slices.ContainsFunc(dealers, func(number int) bool { return cluster.CountLogLines(number, "behaviours=[zero-share-dealing]") == 0 }) {
			return errors.New("one is still honest")
		}
		return nil
	})
	cluster.RunSeptet("shares", "refresh", "--timeout=2m").Expect(0)
	harness.WaitUntil(t, "a zero share is active", func() error {
		if !slices.ContainsFunc(dealers, func(number int) bool { return cluster.CountLogLines(number, "sharing=2 holds_shares=false") > 0 }) {
			return errors.New("every dealer holds shares")
		}
		return nil
	})
	cluster.WaitForProgress(10)
	for _, number := range dealers {
		cluster.SetBehaviours(number)
	}
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	cluster.Verify()
}
