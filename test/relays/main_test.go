// Package relays tests real agents behind real relays, which fail and lie.
package relays

import (
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
