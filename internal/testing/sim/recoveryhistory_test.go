package sim

import (
	"fmt"
	"io"
	"os"
	"testing"
)

func TestRecoveryHistories(t *testing.T) {
	skipIfShortened(t)
	t.Parallel()
	var log io.Writer
	if *logFlag {
		log = os.Stderr
	}
	for seed := *seedFlag; seed < *seedFlag+6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require(t, RunRecovery(seed, log))
		})
	}
}
