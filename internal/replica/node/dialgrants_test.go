package node

import (
	"fmt"
	"testing"
	"time"
)

func TestDialGrantsBoundAFleetAndOutlastAFlood(t *testing.T) {
	var grants dialGrants
	grantCount := 0
	for number := range 100_000 {
		if grants.grantDial(fmt.Sprint(number), time.Duration(number)*10*time.Microsecond) {
			grantCount++
		}
	}
	if grantCount == 0 || grantCount >= heavySessionRate {
		t.Errorf("%d of 100,000 hosts may dial within a second, expected 1 to %d", grantCount, heavySessionRate-1)
	}
	for range 10_000 {
		grants.grantDial("flooding", time.Minute)
	}
	if !grants.grantDial("quiet", time.Minute) {
		t.Error("one source has used up the grants")
	}
	if grants.setFull(true); grants.grantDial("quiet", time.Hour) {
		t.Error("a full replica grants a dial")
	}
}
