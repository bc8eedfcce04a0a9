// Package renewal tests, on real processes under load, that certificates renew through the cluster that they connect.
package renewal

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
