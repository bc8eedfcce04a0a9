// Package clocks tests, on real processes under load, replicas and resolvers with wrong wall clocks.
package clocks

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
