package audit

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// A withdrawalFixture loses the requests of a Go client that holds the instances of one service.
type withdrawalFixture struct {
	t        *testing.T
	cluster  *harness.Cluster
	goClient *client.Client
}

func newWithdrawalFixture(t *testing.T, instances ...string) *withdrawalFixture {
	cluster := harness.StartCluster(t, devcluster.Options{})
	f := &withdrawalFixture{t, cluster, openProcessClient(t, cluster)}
	for _, instance := range instances {
		_, err := f.goClient.Register(harness.NewContext(t), f.makeName(instance), "192.0.2.1:8443")
		harness.Check(t, err)
	}
	return f
}

// openProcessClient returns a client whose endpoints belong to its incarnation.
func openProcessClient(t *testing.T, cluster *harness.Cluster) *client.Client {
	config, err := hostconfig.Load(cluster.HostConfigPath())
	harness.Check(t, err)
	config.SendHeartbeats, config.StateFile = true, ""
	goClient, err := client.New(config)
	harness.Check(t, err)
	t.Cleanup(goClient.Close)
	return goClient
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

// waitUntilReleased also requires that the instance "retained" has a lease.
func (f *withdrawalFixture) waitUntilReleased(released ...string) {
	harness.WaitUntil(f.t, "all leases are released", func() error {
		result := f.cluster.RunSeptet("instance", "list")
		for _, instance := range released {
			if result.Match(0, instance) == nil {
				return fmt.Errorf("instance %v has a lease, expected none", f.makeName(instance))
			}
		}
		return result.Match(0, "retained")
	})
}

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
	f.waitUntilReleased("deregistered")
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

// The client also repeats its own lost registration, which has followed the release.
func TestOwnRequestThatNoLogKeepsDoesNotCancelALostRelease(t *testing.T) {
	t.Parallel()
	released := []string{"then-registered", "then-deregistered", "then-refused", "then-unavailable"}
	f, ctx := newWithdrawalFixture(t, append(released, "retained")...), harness.NewContext(t)
	f.cluster.RunSeptet("group", "set", devcluster.HostGroup, "--service=*", "--network=192.0.2.0/24").Expect(0)
	f.loseRequests(func() {
		f.releaseInstances(released...)
		_, err := f.goClient.Register(ctx, f.makeName("then-registered"), "192.0.2.2:8443")
		harness.Check(t, err)
		_, err = f.goClient.Deregister(ctx, f.makeName("then-deregistered"))
		harness.Check(t, err)
		request := client.IssueRequest{Name: f.makeName("then-refused"), PublicKey: client.GenerateSigningKey().Public()}
		request.Options.Aliases = []string{"ungranted"}
		if _, err = f.goClient.Issue(ctx, request); client.FindRejection(err) == nil {
			t.Fatalf("Issue returned %v, expected a rejection", err)
		}
		f.cluster.KillReplicas()
		callContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err = f.goClient.Register(callContext, f.makeName("then-unavailable"), "192.0.2.1:8443"); err == nil {
			t.Fatal("Register succeeded without a replica")
		}
	})
	f.waitUntilResolved("retained", "then-registered")
	f.waitUntilReleased(released[1:]...)
	f.cluster.RunSeptet("name", "lookup", "orders", "--instance", "then-registered").Expect(0, "192.0.2.2:8443")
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
		f.waitUntilResolved(instances[:3]...)
	})
	f.registerInstance("registered-again")
	f.waitUntilResolved(instances[:2]...)
}

func TestAgentRepeatsChangesThatWereLostWithAnEpoch(t *testing.T) {
	t.Parallel()
	f := newWithdrawalFixture(t)
	configPath := f.cluster.HostConfigPath()
	original := harness.ReadFile(t, configPath)
	formatService := func(instance, address string) string {
		return fmt.Sprintf("[[service]]\nname = 'orders'\ninstance = %q\naddress = %q\n", instance, address)
	}
	harness.WriteFile(t, configPath, original+formatService("changed", "192.0.2.1:1")+formatService("removed", "192.0.2.1:1"))
	agent := f.cluster.StartReadyAgent()
	waitForChanges := func() {
		f.waitUntilResolved("changed")
		harness.WaitUntil(t, "the second address resolves", func() error { return f.cluster.RunSeptet("name", "lookup", "orders").Match(0, "192.0.2.2:1") })
	}
	f.loseRequests(func() {
		harness.WriteFile(t, configPath, original+formatService("changed", "192.0.2.2:1"))
		harness.Check(t, syscall.Kill(agent.PID(), syscall.SIGHUP))
		waitForChanges()
		rotateKey(f.cluster, 1)
		waitUntilAllServe(f.cluster)
	})
	waitForChanges()
	if log := harness.ReadFile(t, agent.LogPath); strings.Contains(log, "clone") {
		t.Errorf("the agent has reported a clone:\n%s", log)
	}
}
