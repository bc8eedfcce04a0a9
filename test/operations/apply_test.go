package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func TestApplyExtendsOperatorScopesBeforeTheirGroups(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	var policy strings.Builder
	for index := range 10 {
		name := fmt.Sprint("team", index)
		keyPath, publicKeyPath := cluster.Path(name+".key"), cluster.Path(name+".pub")
		cluster.RunSeptet("key", "generate", keyPath).Expect(0)
		cluster.RunSeptet("operator", "set", name, "--key", publicKeyPath, "--service", "billing").Expect(0)
		cluster.RunSeptet("group", "set", name, "--service", "billing", "--operator-key", keyPath).Expect(0)
		fields := fmt.Sprintf("name = %q\nservices = ['billing', 'invoices']\n", name)
		fmt.Fprintf(&policy, "[[group]]\n%s[[operator]]\n%[1]skey = %q\n", fields, publicKeyPath)
	}
	cluster.RunSeptet("apply", harness.WriteFile(t, cluster.Path("policy.toml"), policy.String())).Expect(0)
}
