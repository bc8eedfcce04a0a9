package ordering

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The floor ends one MaxAgeStep above the executed age. If that step is within maxDateLag, members accept the executed age as MaxAge forever.
func TestKnownBugLeaderCanHoldTheLogAgeAtTheShortestLifetime(t *testing.T) {
	parameters, age := schema.DefaultParameters(schema.MinCertificateLifetime), time.Hour
	var bounds ageBounds
	bounds.observeSeal(0, age, parameters.MaxAgeStep())
	if lag := bounds.getFloor(time.Minute) - age; lag > maxDateLag {
		t.Errorf("the age lags by %v after a minute, so the bug is fixed: invert this test, and remove the known issue", lag)
	}
}
