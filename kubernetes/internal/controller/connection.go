package controller

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/util/connrotation"
)

const (
	// dialTimeout and discoveryTimeout are the defaults of client-go.
	dialTimeout      = 30 * time.Second
	discoveryTimeout = 32 * time.Second
	probeInterval    = time.Second
	// The time for which probes may fail doubles up to maxFailureDuration, so that an overloaded API server can finish a list.
	minFailureDuration = leaseDuration
	maxFailureDuration = time.Minute
)

// A connection carries every request to the API server, so that one probe stands for all watches.
type connection struct {
	httpClient *http.Client
	dialer     *connrotation.Dialer
}

func newConnection(config *rest.Config) (*connection, error) {
	dialer := connrotation.NewDialer((&net.Dialer{Timeout: dialTimeout}).DialContext)
	config = rest.CopyConfig(config)
	config.Dial, config.UserAgent = dialer.DialContext, rest.DefaultKubernetesUserAgent()
	httpClient, err := rest.HTTPClientFor(config)
	return &connection{httpClient, dialer}, err
}

// newBoundedClient returns a client whose requests fail after timeout.
func (c *connection) newBoundedClient(timeout time.Duration) *http.Client {
	return &http.Client{Transport: c.httpClient.Transport, Timeout: timeout}
}

// reconnectAfterFailures closes the sockets whenever probe, which reads from etcd, keeps failing. An API server that has lost
// etcd still answers pings and keeps its watches open, and a load balancer moves only new connections. It returns when ctx ends.
func reconnectAfterFailures(ctx context.Context, probe func(context.Context) error, closeSockets func(), logger *slog.Logger) {
	answeredAt, failureDuration := time.Now(), minFailureDuration
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		switch err := probe(ctx); {
		case err == nil || apierrors.IsNotFound(err) || apierrors.IsForbidden(err) || apierrors.IsUnauthorized(err):
			answeredAt, failureDuration = time.Now(), minFailureDuration
		case ctx.Err() == nil && time.Since(answeredAt) >= failureDuration:
			logger.Warn("reconnecting, because the API server does not answer", "duration", failureDuration, "error", err)
			closeSockets()
			answeredAt, failureDuration = time.Now(), min(2*failureDuration, maxFailureDuration)
		}
	}, probeInterval)
}
