package consul

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A fakeCluster has the contract of the reconciler. A request with an unknown outcome commits after the outage, unless a
// later declaration has overridden it.
type fakeCluster struct {
	t     *testing.T
	mutex sync.Mutex
	// isDown delays every commit, and isRefusing rejects every call of ChangeInstance.
	isDown, isRefusing bool
	isHeld             map[schema.InstanceName]bool
	desired, committed map[schema.InstanceName]*reconcile.Endpoint
	// isForeign has the instances of other hosts.
	isForeign map[schema.InstanceName]bool
	// inherited has the instances that the host has had at the agent's start.
	inherited map[schema.InstanceName]*reconcile.Endpoint
}

func (c *fakeCluster) waitForQuorum(ctx context.Context) error {
	for {
		var isDown bool
		if c.update(func() { isDown = c.isDown }); !isDown {
			return nil
		}
		select {
		case <-ctx.Done():
			return errors.New("no quorum")
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (c *fakeCluster) CheckInherited(ctx context.Context, name schema.InstanceName) (isInherited bool, err error) {
	err = c.waitForQuorum(ctx)
	c.update(func() { isInherited = c.inherited[name] != nil })
	return isInherited, err
}

// update runs modify with the mutex, and then commits the desired endpoints if it can.
func (c *fakeCluster) update(modify func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	modify()
	if !c.isDown {
		c.committed = maps.Clone(c.desired)
	}
}

func (c *fakeCluster) ChangeInstance(ctx context.Context, operation schema.Operation) (_ *schema.Receipt, err error) {
	register, isDown := operation.(*schema.Register), false
	c.update(func() {
		if !c.isHeld[register.Name] {
			c.t.Errorf("the request for %s precedes HoldInstance, so it names no incarnation", register.Name)
		}
		if isDown = c.isDown; c.isRefusing && !isDown {
			err = &peers.RejectedError{Refusal: schema.Refusal{Code: schema.Unauthorized}}
		} else {
			c.desired[register.Name] = &reconcile.Endpoint{Address: register.Address, Options: *register.Options}
		}
	})
	if isDown {
		err = c.waitForQuorum(ctx)
	}
	return new(schema.Receipt), err
}

func (c *fakeCluster) HoldInstance(name schema.InstanceName, _ reconcile.Owner) {
	c.update(func() {
		if c.isForeign[name] {
			c.t.Errorf("the agent holds the instance %s of another host", name)
		}
		c.isHeld[name] = true
	})
}

func (c *fakeCluster) SetEndpoint(name schema.InstanceName, endpoint *reconcile.Endpoint) {
	c.update(func() { c.desired[name] = endpoint })
}

func (c *fakeCluster) AnnounceEndpoint(schema.InstanceName, string, schema.EndpointOptions) {}

func (c *fakeCluster) RemoveInstance(name schema.InstanceName) {
	c.update(func() {
		delete(c.desired, name)
		delete(c.isHeld, name)
	})
}

func formatEndpoint(id, service, address string, status checkStatus) string {
	return fmt.Sprint(id, " ", service, " ", address, " ", status)
}

func (c *fakeCluster) listCommitted() (endpoints []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, endpoint := range c.committed {
		status, metadata := passing, endpoint.Options.Labels.Metadata
		if _, isWarning := metadata[warningKey]; endpoint.Options.IsUnhealthy {
			status = critical
		} else if isWarning {
			status = warning
		}
		endpoints = append(endpoints, formatEndpoint(metadata[idKey], name.Service, endpoint.Address, status))
	}
	slices.Sort(endpoints)
	return endpoints
}

// A fixture runs a Registry on real files.
type fixture struct {
	t            *testing.T
	cluster      *fakeCluster
	directory    string
	isDiskBroken bool
	registry     *Registry
	handler      http.Handler
	stopAgent    func()
	// host takes effect at the next start. The mutex of cluster guards hostAddress and
	// otherAddress, which the host has without using it to reach the replicas.
	host                      hostIdentity
	hostAddress, otherAddress netip.Addr
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, cluster: &fakeCluster{t: t, desired: map[schema.InstanceName]*reconcile.Endpoint{}}, directory: filepath.Join(t.TempDir(), "consul")}
	f.host, f.hostAddress = hostIdentity{"key", "original"}, netip.MustParseAddr("10.0.1.0")
	f.cluster.isForeign = map[schema.InstanceName]bool{}
	testutil.RequireNoError(t, os.Mkdir(f.directory, 0o700))
	f.startAgent()
	return f
}

// runWithFixture runs test in the virtual time of synctest.
func runWithFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		test(f)
		f.stopAgent()
	})
}

// startAgent also releases the instances that the Registry does not hold, as the reconciler does.
func (f *fixture) startAgent() {
	ctx, cancel := context.WithCancel(f.t.Context())
	c := f.cluster
	c.update(func() { c.isHeld, c.inherited = map[schema.InstanceName]bool{}, maps.Clone(c.desired) })
	hostName := f.host.Name
	f.registry = testutil.Must(OpenRegistry(ctx, RegistryConfig{
		Cluster: c, Directory: f.directory, Logger: slog.New(slog.DiscardHandler), HostKey: f.host.Key,
		ReadHostName: func(ctx context.Context) (string, error) { return hostName, c.waitForQuorum(ctx) },
		FindAddress: func(context.Context) (address netip.Addr, _ error) {
			c.update(func() { address = f.hostAddress })
			return address, nil
		},
		HasAddress: func(address netip.Addr) (isLocal bool) {
			c.update(func() { isLocal = address == f.hostAddress || address == f.otherAddress })
			return isLocal
		},
	}))
	c.update(func() {
		maps.DeleteFunc(c.desired, func(name schema.InstanceName, _ *reconcile.Endpoint) bool { return !c.isHeld[name] })
	})
	f.handler = NewHandler("secret", f.registry, new(Catalog))
	var running sync.WaitGroup
	running.Go(f.registry.Run)
	f.stopAgent = func() {
		cancel()
		running.Wait()
	}
}

// restartAgent repairs the disk after the agent has stopped.
func (f *fixture) restartAgent(downtime time.Duration) {
	f.stopAgent()
	f.setDiskBroken(false)
	time.Sleep(downtime)
	f.startAgent()
}

// setDiskBroken puts a file in place of the directory, which fails the writes of root too.
func (f *fixture) setDiskBroken(isBroken bool) {
	synctest.Wait()
	switch {
	case isBroken == f.isDiskBroken:
	case isBroken:
		testutil.RequireNoError(f.t, errors.Join(os.Rename(f.directory, f.directory+".moved"), os.WriteFile(f.directory, nil, 0o600)))
	default:
		testutil.RequireNoError(f.t, errors.Join(os.Remove(f.directory), os.Rename(f.directory+".moved", f.directory)))
	}
	f.isDiskBroken = isBroken
}

func (f *fixture) setClusterDown(isDown bool) { f.cluster.update(func() { f.cluster.isDown = isDown }) }

// requireStatus makes a PUT call of path below /v1/agent. It may run on any goroutine.
func (f *fixture) requireStatus(expected int, path, body string) {
	f.t.Helper()
	request, response := httptest.NewRequest(http.MethodPut, "/v1/agent/"+path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("X-Consul-Token", "secret")
	if f.handler.ServeHTTP(response, request); response.Code != expected {
		f.t.Errorf("%s with %s gives %d %s, expected %d", path, body, response.Code, response.Body, expected)
	}
}

func (f *fixture) requireEndpoints(expected ...string) {
	f.t.Helper()
	synctest.Wait()
	if actual := f.cluster.listCommitted(); !slices.Equal(actual, expected) {
		f.t.Errorf("the endpoints are %q, expected %q", actual, expected)
	}
}
