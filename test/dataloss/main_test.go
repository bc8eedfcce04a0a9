// Package dataloss tests, on real processes under load, replicas that lose their data or cannot write it.
package dataloss

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
