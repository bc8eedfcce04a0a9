package cli

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestApplyContinuesAfterARejectionWithAnUnknownOutcome(t *testing.T) {
	for code, expectedExitCode := range map[schema.RefusalCode]int{schema.NotFound: 0, schema.Unauthorized: exitUnavailable} {
		t.Run(code.String(), func(t *testing.T) {
			cluster := startClusterWithHost(t)
			cluster.EditLog(func(log *verifytest.Log) { log.StateVersion = 4 }) // A later version would cancel the requests.
			cluster.SetFault(mockcluster.RefuseAfterForwarding[*schema.DeleteGroup](code), 1, 2, 3, 4, 5, 6, 7)
			var policy []byte
			for number := range maxConcurrentChanges {
				policy = fmt.Appendf(policy, "[[group]]\nname = 'former%d'\nabsent = true\n", number)
			}
			writeSecretFile(t, "policy.toml", append(policy, "[[group]]\nname = 'new'\nservices = ['new']\n"...))
			runCommandLine(t, "apply policy.toml --operator-key host.key --timeout 1m", expectedExitCode, "committed")
			if count := cluster.CountRequests(); count != 1 {
				t.Errorf("request count is %d, expected 1", count)
			}
		})
	}
}
