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

// A withdrawalFixture loses the requests of a Go client on the instances of one service.
type withdrawalFixture struct {
	t        *testing.T
	cluster  *harness.Cluster
	goClient *client.Client
}

func newWithdrawalFixture(t *testing.T, instances ...string) *withdrawalFixture {
	cluster := harness.StartCluster(t, devcluster.Options{})
	f := &withdrawalFixture{t, cluster, cluster.OpenClient()}
	for _, instance := range instances {
		f.registerInstance(instance)
	}
	return f
}

func (*withdrawalFixture) makeName(instance string) schema.InstanceName {
	return schema.InstanceName{Service: "orders", Instance: instance}
}

func (f *withdrawalFixture) registerInstance(instance string) {
	f.cluster.RunSeptet("name", "register", "orders", "--instance", instance, "--address", "192.0.2.1:8443").Expect(0)
}

func (f *withdrawalFixture) releaseInstances(instances ...string) {
	for _, instance := range instances {
		_, err := f.goClient.Release(harness.NewContext(f.t), f.makeName(instance))
		harness.Check(f.t, err)
	}
}

func (f *withdrawalFixture) loseRequests(commitRequests func()) {
	t, cluster, mirrorPath := f.t, f.cluster, f.t.TempDir()
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
	commitRequests()
	cluster.KillReplicas()
	restoreAllReplicas(t, cluster, mirrorPath)
	harness.WaitUntil(t, "the recovery is accepted", func() error { return cluster.RunSeptet("recover", "--accept-loss").Match(0, "accepted") })
	waitUntilAllServe(cluster)
}

func (f *withdrawalFixture) waitUntilResolved(expected ...string) {
	harness.WaitUntil(f.t, "only the registered instances resolve", func() error {
		ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
		defer cancel()
		answer, err := f.goClient.Resolve(ctx, client.Query{Service: "orders"})
		if err != nil {
			return err
		}
		var resolved []string
		for _, endpoint := range answer.Endpoints {
			resolved = append(resolved, endpoint.Instance)
		}
		if slices.Sort(resolved); !slices.Equal(resolved, expected) {
			return fmt.Errorf("the instances are %v, expected %v", resolved, expected)
		}
		return nil
	})
}

// The client is idle during both recoveries. It repeats its withdrawals in order, so the last one follows all others.
func TestOnlyALaterRegistrationCancelsALostWithdrawal(t *testing.T) {
	t.Parallel()
	instances := []string{"registered-after", "registered-between", "issued-by-client", "issued-by-command", "unchanged"}
	f, ctx := newWithdrawalFixture(t, instances...), harness.NewContext(t)
	f.loseRequests(func() {
		f.releaseInstances(instances...)
		for _, instance := range []string{"registered-after", "issued-by-client"} {
			_, err := f.goClient.Issue(ctx, client.IssueRequest{Name: f.makeName(instance), PublicKey: client.GenerateSigningKey().Public()})
			harness.Check(t, err)
		}
	})
	f.registerInstance("registered-between")
	f.loseRequests(func() { f.registerInstance("unchanged") })
	f.registerInstance("registered-after")
	for _, instance := range []string{"registered-after", "issued-by-command"} {
		f.cluster.RunSeptet("cert", "issue", "orders", "--instance", instance, "--out", t.TempDir()).Expect(0)
	}
	f.waitUntilResolved(instances[:2]...)
}

func TestDeregistrationDoesNotCancelALostWithdrawal(t *testing.T) {
	t.Parallel()
	f := newWithdrawalFixture(t, "retained", "deregistered")
	f.loseRequests(func() { f.releaseInstances("deregistered") })
	f.cluster.RunSeptet("name", "deregister", "orders", "--instance", "deregistered").Expect(0)
	f.waitUntilResolved("retained")
	harness.WaitUntil(t, "the lease is released", func() error {
		result := f.cluster.RunSeptet("instance", "list")
		if result.Match(0, "deregistered") == nil {
			return fmt.Errorf("instance %v has a lease, expected none", f.makeName("deregistered"))
		}
		return result.Match(0, "retained")
	})
}

func TestRefusedRegistrationDoesNotCancelALostWithdrawal(t *testing.T) {
	t.Parallel()
	f, ctx := newWithdrawalFixture(t, "accepted", "refused"), harness.NewContext(t)
	f.cluster.RunSeptet("group", "set", devcluster.HostGroup, "--service=*", "--network=192.0.2.0/24").Expect(0)
	f.loseRequests(func() {
		f.releaseInstances("accepted", "refused")
		_, err := f.goClient.Register(ctx, f.makeName("accepted"), "192.0.2.1:8443")
		harness.Check(t, err)
		if _, err = f.goClient.Register(ctx, f.makeName("refused"), "198.51.100.1:8443"); !client.IsRejected(err, schema.Unauthorized) {
			t.Fatalf("Register returned %v, expected an unauthorized rejection", err)
		}
	})
	f.waitUntilResolved("accepted")
}

func TestLostRegistrationDoesNotCancelALostWithdrawal(t *testing.T) {
	t.Parallel()
	instances := []string{"kept", "registered-again", "registered-once", "unchanged"}
	f := newWithdrawalFixture(t, instances...)
	f.loseRequests(func() { f.releaseInstances(instances...) })
	f.registerInstance("kept")
	f.loseRequests(func() {
		for _, instance := range instances[:3] {
			f.registerInstance(instance)
		}
		f.waitUntilResolved(instances[:3]...) // The last repetition follows the searches for all others.
	})
	f.registerInstance("registered-again")
	f.waitUntilResolved(instances[:2]...)
}
