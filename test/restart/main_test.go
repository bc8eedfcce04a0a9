// Package restart tests, on real processes under load, that the cluster restarts after its certificates have expired.
package restart

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
