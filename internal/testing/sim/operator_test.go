package sim

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// Without other faults and with few runbooks, most seeds reach the states in which status could be wrong.
func TestOperatorHistories(t *testing.T) {
	skipIfShortened(t)
	t.Parallel()
	for name, selected := range map[string][]runbook{
		"replace": {(*operator).replaceMember},
		"discard": {(*operator).discardData},
		"restore": {(*operator).refreshShares, (*operator).restoreBackup, (*operator).restoreBackup, (*operator).restoreBackup},
	} {
		for seed := *seedFlag; seed < *seedFlag+3; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				options := Options{Seed: seed}
				if *logFlag {
					options.Log = os.Stderr
				}
				run := &randomRun{Cluster: New(options), faultDuration: 3 * time.Second, runbooks: selected}
				require(t, run.runPhases())
			})
		}
	}
}
