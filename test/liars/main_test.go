// Package liars tests lying replicas as real processes under load, and the evidence that they leave.
package liars

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
