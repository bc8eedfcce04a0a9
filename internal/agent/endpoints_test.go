package agent

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

const originalAddress, cloneAddress = "10.1.0.7:8443", "10.1.0.8:8443"

// A cloneFixture is an agent with one instance, and a client that has the same host key.
type cloneFixture struct {
	*testing.T
	service   config.Service
	agent     *agent
	clone     *blocking.Client
	getStatus func() Status
}

func newCloneFixture(t *testing.T, health *config.HealthCheck) *cloneFixture {
	t.Parallel()
	cluster, hostKey := mockcluster.Start(t, time.Hour), client.GenerateSigningKey()
	f := &cloneFixture{T: t, clone: newTestClient(t, cluster, hostKey)}
	f.service = config.Service{Name: "web", Instance: "a", KeyType: "p256", Address: originalAddress, Health: health}
	f.agent = newTestAgent(&config.Host{Services: []config.Service{f.service}}, newTestClient(t, cluster, hostKey))
	f.agent.endpoints.interval = 200 * time.Millisecond
	f.getStatus = runWithStatusListener(t, f.agent)
	f.waitUntilReady()
	return f
}

func (f *cloneFixture) waitUntilReady() {
	waitUntil(f.T, "the agent is ready", func() bool { return f.getStatus().Ready })
}

func (f *cloneFixture) waitForAddress(expected string) {
	waitUntil(f.T, "the instance resolves to "+expected, func() bool {
		answer, err := f.clone.Lookup(f.Context(), f.service.Name)
		return err == nil && (len(answer.Endpoints) == 0) == (expected == "") && (expected == "" || answer.Endpoints[0].Address == expected)
	})
}

func (f *cloneFixture) waitForProblem(expected string) {
	waitUntil(f.T, "the agent reports "+expected, func() bool {
		status := f.getStatus()
		return !status.Ready && strings.Contains(strings.Join(status.Problems, ";"), expected)
	})
}

func (f *cloneFixture) registerClone(address string) {
	_, err := f.clone.Register(f.Context(), f.service.InstanceName(), address)
	testutil.RequireNoError(f.T, err)
}

func TestReplacedEndpointIsRepairedAndReported(t *testing.T) {
	f := newCloneFixture(t, nil)
	f.registerClone(cloneAddress)
	f.waitForProblem("resolved to " + cloneAddress + ", expected " + originalAddress)
	f.waitForAddress(originalAddress)
	f.waitUntilReady()
}

func TestRemovedEndpointIsRepairedAndReported(t *testing.T) {
	f := newCloneFixture(t, nil)
	for deadline := time.Now().Add(names.MaxStaleness + time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if problems := f.getStatus().Instances[0].Problems; len(problems) > 0 {
			t.Fatalf("the problems are %q without a conflict", problems)
		}
	}
	_, err := f.clone.Deregister(t.Context(), f.service.InstanceName())
	testutil.RequireNoError(t, err)
	f.waitForProblem("resolved to no endpoint")
	f.waitForAddress(originalAddress)
}

func TestUnhealthyInstanceYieldsToItsClone(t *testing.T) {
	workload := httptest.NewServer(http.NotFoundHandler())
	defer workload.Close()
	second := config.Duration{Duration: time.Second}
	f := newCloneFixture(t, &config.HealthCheck{HTTP: workload.URL, Interval: second, Timeout: second, FailureThreshold: 1})
	// The first withdrawal may still be in progress, so the clone registers again after one that is not reported.
	// The lookup precedes the status, since the agent reports a conflict before it repeats the withdrawal.
	waitUntil(t, "the agent reports the clone", func() bool {
		answer, err := f.clone.Lookup(f.Context(), f.service.Name)
		isReported := len(f.getStatus().Instances[0].Problems) > 0
		if err == nil && len(answer.Endpoints) == 0 && !isReported {
			f.registerClone(cloneAddress)
			time.Sleep(time.Second)
		}
		return isReported
	})
	f.waitForAddress("")
	f.registerClone("10.1.0.9:8443")
	f.waitForProblem("resolved to 10.1.0.9:8443, expected no endpoint")
	time.Sleep(2 * names.RefreshInterval)
	f.waitForAddress("10.1.0.9:8443")
}
