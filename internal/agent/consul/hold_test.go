package consul

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A holdCheckingCluster commits every request, and fails the test for one whose instance is not held.
type holdCheckingCluster struct {
	Cluster
	t            *testing.T
	heldName     schema.InstanceName
	requestCount int
}

func (c *holdCheckingCluster) HoldInstance(name schema.InstanceName, _ reconcile.Owner) {
	c.heldName = name
}

func (*holdCheckingCluster) SetEndpoint(schema.InstanceName, *reconcile.Endpoint) {}

func (c *holdCheckingCluster) ChangeInstance(_ context.Context, operation schema.Operation) (*schema.Receipt, error) {
	if name, _ := reconcile.GetInstance(operation); name != c.heldName {
		c.t.Errorf("%T of %s precedes HoldInstance, so it names no incarnation", operation, name)
	}
	c.requestCount++
	return new(schema.Receipt), nil
}

func TestInstanceIsHeldBeforeItsFirstRequest(t *testing.T) {
	cluster := &holdCheckingCluster{t: t}
	registry := testutil.Must(OpenRegistry(t.Context(), RegistryConfig{Cluster: cluster, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}))
	request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader(`{"Name": "web", "Address": "10.0.0.1", "Port": 80}`))
	if _, err := registry.handleRegisterService(nil, request); err != nil || cluster.requestCount != 1 {
		t.Errorf("the registration has returned %v after %d requests, expected one", err, cluster.requestCount)
	}
}
