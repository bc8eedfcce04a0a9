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

func TestDryRunAndApplyAgreeOnAGroupOutsideItsOperatorScope(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	for _, testCase := range []struct {
		name, operatorFields, groupServices string
		isRefused                           bool
	}{
		{"narrowed", "services = ['billing']", "'billing', 'invoices'", true},
		{"removed", "absent = true", "'billing', 'invoices'", true},
		{"unlisted", "", "'billing', 'ledger'", true},
		{"covered", "", "'billing', 'invoices'", false},
		{"extended", "services = ['ledger']", "'billing', 'ledger'", false},
		{"adopted", "absent = true", "'billing'", false},
	} {
		name := testCase.name
		keyPath, publicKeyPath := cluster.Path(name+".key"), cluster.Path(name+".pub")
		cluster.RunSeptet("key", "generate", keyPath).Expect(0)
		cluster.RunSeptet("operator", "set", name, "--key", publicKeyPath, "--service", "billing", "--service", "invoices").Expect(0)
		cluster.RunSeptet("group", "set", name, "--service", "billing", "--operator-key", keyPath).Expect(0)
		policy := fmt.Sprintf("[[group]]\nname = %q\nservices = [%s]\n", name, testCase.groupServices)
		if testCase.operatorFields != "" {
			policy += fmt.Sprintf("[[operator]]\nname = %q\nkey = %q\n%s\n", name, publicKeyPath, testCase.operatorFields)
		}
		policyPath := harness.WriteFile(t, cluster.Path(name+".toml"), policy)
		if testCase.isRefused {
			cluster.RunSeptet("apply", policyPath, "--dry-run").Expect(3, "FAILED: set group", "outside its scope")
			cluster.RunSeptet("apply", policyPath).Expect(3, "FAILED: set group", "outside its scope")
			cluster.RunSeptet("group", "set", name, "--service", "billing").Expect(0) // The refusal advises this adoption.
		}
		cluster.RunSeptet("apply", policyPath, "--dry-run").Expect(0)
		cluster.RunSeptet("apply", policyPath).Expect(0)
	}
}

func TestDryRunFailsWithARejectedKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	keyPath := cluster.Path("unknown.key")
	cluster.RunSeptet("key", "generate", keyPath).Expect(0)
	policyPath := harness.WriteFile(t, cluster.Path("policy.toml"), "[[group]]\nname = 'billing'\nservices = ['billing']\n")
	cluster.RunSeptet("apply", policyPath, "--operator-key", keyPath, "--dry-run").Expect(3, "is not enrolled")
}
