package test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

func formatEndpointService(name, settings string) string {
	return fmt.Sprintf("[[service]]\nname = %q\ninstance = 'a'\naddress = '127.0.0.1:443'\n%s\n", name, settings)
}

func waitForLookup(t *testing.T, cluster *harness.Cluster, exitCode int, arguments ...string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("the lookup of %q exits with %d", arguments, exitCode), func() error {
		return cluster.RunSeptet(append([]string{"name", "lookup"}, arguments...)...).Match(exitCode)
	})
}

func TestAgentResumesAWithdrawalAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	original := harness.ReadFile(t, cluster.HostConfigPath())
	appendToHostConfig(t, cluster, formatEndpointService("removed", ""))
	process := cluster.StartReadyAgent()
	waitForLookup(t, cluster, 0, "removed")
	cluster.KillReplicas()
	harness.WriteFile(t, cluster.HostConfigPath(), original)
	harness.Check(t, syscall.Kill(process.PID(), syscall.SIGHUP))
	harness.WaitUntil(t, "the agent reloads", func() error {
		if log := harness.ReadFile(t, process.LogPath); !strings.Contains(log, "configuration reloaded") {
			return errors.New(log)
		}
		return nil
	})
	harness.Check(t, process.Stop())
	cluster.StartReplicas()
	cluster.StartReadyAgent()
	waitForLookup(t, cluster, exitNotFound, "removed")
}

func TestAgentRegistersWhenStateVersion1IsRaised(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{StateVersion: 1})
	appendToHostConfig(t, cluster, formatEndpointService("unhealthy", "health = {tcp = '127.0.0.1:1'}"))
	process, err := cluster.StartAgent()
	harness.Check(t, err)
	harness.WaitUntil(t, "the agent names the state version", func() error {
		if log := harness.ReadFile(t, process.LogPath); !strings.Contains(log, "must raise the state version") {
			return errors.New(log)
		}
		return nil
	})
	harness.WaitUntil(t, "the cluster is upgraded", func() error { return cluster.RunSeptet("parameters", "set", "--state-version", "5").Match(0) })
	waitForLookup(t, cluster, 0, "unhealthy", "--instance", "a")
}

func TestCheckEndpointComparesOwnNamePortsAndAliases(t *testing.T) {
	t.Parallel()
	const address = "127.0.0.1:443"
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.RunSeptet("group", "set", "dev", "--service", "*", "--service", "@wiki", "--network", "127.0.0.0/8").Expect(0)
	host := cluster.OpenClient()
	for expectedName, config := range map[string]client.IdentityConfig{
		"own name": {Name: schema.InstanceName{Service: "unhealthy", Instance: "a"}},
		"port db":  {Name: schema.InstanceName{Service: "ports", Instance: "a"}, Address: address, Ports: []schema.NamedPort{{Name: "db", Number: 5432}}},
		"alias":    {Name: schema.InstanceName{Service: "aliases", Instance: "a"}, Address: address, Aliases: []string{"wiki"}},
	} {
		t.Run(expectedName, func(t *testing.T) {
			t.Parallel()
			identity, err := host.NewIdentity(config)
			harness.Check(t, err)
			if config.Address == "" {
				harness.Check(t, identity.SetUnhealthyAddress(address))
			}
			checkEndpoint := func() error { return identity.CheckEndpoint(t.Context()) }
			harness.WaitUntil(t, "the endpoint matches", checkEndpoint)
			if config.Address == "" {
				_, err = host.Deregister(t.Context(), config.Name)
			} else {
				_, err = host.Register(t.Context(), config.Name, address)
			}
			harness.Check(t, err)
			harness.WaitUntil(t, "the check finds the change", func() error {
				if err := checkEndpoint(); err == nil || !strings.Contains(err.Error(), expectedName) {
					return fmt.Errorf("its result is %v", err) //nolint:errorlint // It may be nil.
				}
				return nil
			})
			identity.RestoreEndpoint()
			harness.WaitUntil(t, "the endpoint matches again", checkEndpoint)
		})
	}
}
