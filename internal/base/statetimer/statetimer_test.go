package statetimer

import (
	"maps"
	"testing"
)

func TestTotalsIncludeTheCurrentState(t *testing.T) {
	var timer Timer
	if totals := timer.GetTotals(5); len(totals) != 0 {
		t.Errorf("totals before the first state are %v, expected none", totals)
	}
	timer.Set(10, Busy)
	timer.Set(12, Busy)
	timer.Set(13, Idle)
	timer.Set(20, Busy)
	for range 2 {
		if totals, expected := timer.GetTotals(21), (Totals{Busy: 4, Idle: 7}); !maps.Equal(totals, expected) {
			t.Errorf("totals are %v, expected %v", totals, expected)
		}
	}
}
