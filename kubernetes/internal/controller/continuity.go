package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/resourceversion"
	coordinationv1client "k8s.io/client-go/kubernetes/typed/coordination/v1"
)

// A restore of etcd reuses resource versions, and the API server accepts a watch from one that it has not reached. So a watch
// counts as complete only while the probes show the same API server and the same etcd without interruption.

// maxProbeGap is the longest time between two answered probes of a process that has not been paused.
const maxProbeGap = probeInterval + leaseCallTimeout

// A probeResult is what one read of the Lease has shown.
type probeResult struct {
	endedAt time.Time
	// err is nil if etcd has answered. leaseVersion is then empty only if there is no Lease.
	err          error
	leaseVersion string
	// socket is nil unless it carries HTTP/2, and so the watches too.
	socket *tls.Conn
}

// probeLease reads the Lease from etcd, since a read without a resource version bypasses the API server's cache.
func probeLease(ctx context.Context, leases coordinationv1client.LeaseInterface) probeResult {
	var socket atomic.Pointer[tls.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if secured, isTLS := info.Conn.(*tls.Conn); isTLS && secured.ConnectionState().NegotiatedProtocol == "h2" {
			socket.Store(secured)
		}
	}})
	lease, err := leases.Get(ctx, name, metav1.GetOptions{})
	result := probeResult{endedAt: time.Now(), socket: socket.Load()}
	if err == nil {
		result.leaseVersion = lease.ResourceVersion
	} else if !apierrors.IsNotFound(err) {
		result.err = err
	}
	return result
}

// checkContinuity returns why etcd may have been restored between previous and p, or nil. p.err is nil.
func (p probeResult) checkContinuity(previous probeResult) error {
	switch gap := p.endedAt.Sub(previous.endedAt); {
	case previous.err != nil:
		return fmt.Errorf("the previous read of the Lease has failed: %w", previous.err)
	case gap > maxProbeGap:
		return fmt.Errorf("the previous read of the Lease ended %v earlier", gap.Round(time.Millisecond))
	case p.socket != previous.socket:
		return errors.New("the connection to the API server is new")
	case previous.leaseVersion == "":
		return nil
	}
	if order, err := resourceversion.CompareResourceVersion(p.leaseVersion, previous.leaseVersion); err != nil || order < 0 {
		return fmt.Errorf("the resource version of the Lease has changed from %q to %q", previous.leaseVersion, p.leaseVersion)
	}
	return nil
}

// detectDiscontinuities wraps probe for reconnectAfterFailures. It calls invalidateStores at each answer that may not continue the previous probe.
func detectDiscontinuities(probe func(context.Context) probeResult, invalidateStores func(cause error)) func(context.Context) error {
	var previous *probeResult
	return func(ctx context.Context) error {
		result := probe(ctx)
		if previous != nil && result.err == nil {
			if cause := result.checkContinuity(*previous); cause != nil {
				invalidateStores(cause)
			}
		}
		previous = &result
		return result.err
	}
}
