package sim

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// enrolWithEarlierEndpoint enrols a host whose agent of an earlier release has registered an instance with its name, and has stopped.
func enrolWithEarlierEndpoint(t *testing.T, cluster *Cluster, name string) *Agent {
	host, err := cluster.EnrolHost(name, "web", cluster.Replicas[:2]...)
	require(t, err)
	register := &schema.Register{Name: schema.InstanceName{Service: "web", Instance: name}, Address: agentAddress}
	if cluster.Genesis.Parameters.StateVersion > 1 {
		register.Options = &schema.EndpointOptions{IsMonitored: true}
	}
	require(t, host.Commit(register, host.Key))
	return host
}

func TestEndpointsStayAsTheyAreUntilStateVersions1To3AreRaised(t *testing.T) {
	t.Parallel()
	for stateVersion := uint16(1); stateVersion <= 3; stateVersion++ {
		t.Run(fmt.Sprint("version ", stateVersion), func(t *testing.T) {
			const lifetime = 4 * time.Minute
			cluster := newCluster(t)
			cluster.Genesis.Parameters.StateVersion, cluster.Genesis.Parameters.CertificateLifetime = stateVersion, lifetime
			startAll(cluster.Replicas...)
			require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
			live := enrolWithEarlierEndpoint(t, cluster, "live").StartProcess("agent", map[string]string{"live": agentAddress, "added": "10.0.0.2:1"})
			enrolWithEarlierEndpoint(t, cluster, "dead")
			requireLiveEndpointFor := func(duration time.Duration) {
				t.Helper()
				for end := cluster.Now() + duration; cluster.Now() < end; require(t, cluster.RunFor(100*time.Millisecond)) {
					if members := listMembers(cluster); members["live"] != agentAddress {
						t.Fatalf("at %v the members are %v, expected the live host", cluster.Now(), members)
					}
				}
			}
			requireLiveEndpointFor(2 * withdrawalTimeout)
			requireNeverMarked(t, cluster, live)
			added := live.identities["added"]
			if err := added.Err(); err == nil || !strings.Contains(err.Error(), "state version") {
				t.Errorf("the new instance has the error %v, expected one that names the state version", err)
			}
			if hasCertificate := added.GetCredential() != nil; hasCertificate != (stateVersion > 1) {
				t.Errorf("hasCertificate is %v, expected a certificate from state version 2 on", hasCertificate)
			}
			if members := listMembers(cluster); members["added"] != "" {
				t.Errorf("the members are %v, expected no new endpoint, which nothing would withdraw", members)
			}

			parameters := cluster.Genesis.Parameters
			parameters.StateVersion = schema.LatestStateVersion
			require(t, live.Administer(&schema.SetParameters{Parameters: parameters}))
			requireLiveEndpointFor(time.Minute)
			if members := listMembers(cluster); members["added"] == "" || added.Err() != nil {
				t.Errorf("after the raise the members are %v and the error is %v, expected the new endpoint", members, added.Err())
			}
			expected := map[string]string{"live": agentAddress, "added": "10.0.0.2:1"}
			require(t, cluster.RunUntil(lifetime, "the lease of the dead host has ended", func() bool { return maps.Equal(listMembers(cluster), expected) }))
		})
	}
}
