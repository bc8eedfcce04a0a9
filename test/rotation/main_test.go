// Package rotation tests, on real processes under load, that signing keys rotate and shares are refreshed.
package rotation

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
