package audit

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// The client is idle during both recoveries. It repeats its withdrawals in order, so the last one follows all others.
func TestOnlyALaterRegistrationCancelsALostWithdrawal(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), harness.NewContext(t)
	goClient := cluster.OpenClient()
	makeName := func(instance string) schema.InstanceName {
		return schema.InstanceName{Service: "orders", Instance: instance}
	}
	registerInstance := func(instance string) {
		cluster.RunSeptet("name", "register", "orders", "--instance", instance, "--address", "192.0.2.1:8443").Expect(0)
	}
	loseRequests := func(commitRequests func()) {
		mirrorPath := t.TempDir()
		runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
		commitRequests()
		cluster.KillReplicas()
		restoreAllReplicas(t, cluster, mirrorPath)
		harness.WaitUntil(t, "the recovery is accepted", func() error { return cluster.RunSeptet("recover", "--accept-loss").Match(0, "accepted") })
		waitUntilAllServe(cluster)
	}

	instances := []string{"registered-after", "registered-between", "issued-by-client", "issued-by-command", "unchanged"}
	for _, instance := range instances {
		registerInstance(instance)
	}
	loseRequests(func() {
		for _, instance := range instances {
			_, err := goClient.Release(ctx, makeName(instance))
			harness.Check(t, err)
		}
		for _, instance := range []string{"registered-after", "issued-by-client"} {
			_, err := goClient.Issue(ctx, client.IssueRequest{Name: makeName(instance), PublicKey: client.GenerateSigningKey().Public()})
			harness.Check(t, err)
		}
	})
	registerInstance("registered-between")
	loseRequests(func() { registerInstance("unchanged") })
	registerInstance("registered-after")
	for _, instance := range []string{"registered-after", "issued-by-command"} {
		cluster.RunSeptet("cert", "issue", "orders", "--instance", instance, "--out", t.TempDir()).Expect(0)
	}

	harness.WaitUntil(t, "only the registered instances resolve", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		answer, err := goClient.Resolve(ctx, client.Query{Service: "orders"})
		if err != nil {
			return err
		}
		var resolved []string
		for _, endpoint := range answer.Endpoints {
			resolved = append(resolved, endpoint.Instance)
		}
		if slices.Sort(resolved); !slices.Equal(resolved, instances[:2]) {
			return fmt.Errorf("the instances are %v, expected %v", resolved, instances[:2])
		}
		return nil
	})
}
