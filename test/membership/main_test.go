// Package membership tests, on real processes under load, that admins change the members, the admin keys and the parameters.
package membership

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
