package test

import (
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/test/harness"
)

func TestStormCompletesBesideHostileHosts(t *testing.T) {
	t.Parallel()
	program, cluster := harness.BuildProgram(t, "septet-fleet"), harness.StartCluster(t, devcluster.Options{})
	runStorm := func(behaviours string) harness.Result {
		return harness.Run(t, program, "storm", "--config", cluster.HostConfigPath(), "--instances=40", "--rate=20", "--json",
			"--hostile-hosts=2", "--hostile-behaviours", behaviours)
	}
	var report fleet.Report
	runStorm("bad-signatures,conflicts").Expect(0).DecodeJSON(&report)
	if report.Verified != 40 || report.Hostile.Refused == 0 {
		t.Errorf("report is %+v, expected 40 certificates and refusals of hostile requests", report)
	}
	runStorm("conflict").Expect(exitFailure, "expected some of bad-signatures, bursts, conflicts, connections")
}
