// Package instances holds the leader's instances in Septet, and divides the host's grant among namespaces.
//
// An instance ID is the UID of a pod or of a certificate request, so no tenant chooses it.
//
// Invariants:
//   - A Registry adopts its predecessor's registrations, and sends no request for one that it keeps.
//   - It sends nothing once a successor has adopted its own.
//   - A namespace gains an instance only while it holds fewer than remain free in the grant.
//   - All fields without synchronization belong to the client's loop.
package instances

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/schema"
)

const (
	// process is the label under which each leader succeeds the previous one.
	process           = "kubernetes"
	readyPollInterval = 20 * time.Millisecond
)

// ErrAdopted is the result of Run once another process has taken over the instances.
var ErrAdopted = errors.New("another controller with this host key has adopted the instances")

// Config configures a Registry.
type Config struct {
	Client blocking.Config
	// HasQuorum reports whether a quorum has answered in the last seconds.
	HasQuorum func() bool
	// GetLeaseLifetime returns the cluster's certificate lifetime.
	GetLeaseLifetime func() time.Duration
	Logger           *slog.Logger
}

// An Instance is one name of a pod. Its Endpoint is nil if it only gets certificates.
type Instance struct {
	Service  string
	Endpoint *reconcile.Endpoint
}

// A podState holds the instances of one pod.
type podState struct {
	uid       types.UID
	instances []Instance
	// certificates is nil before the pod's first request.
	certificates *rate.Limiter
}

func (p *podState) getName(service string) schema.InstanceName {
	return schema.InstanceName{Service: service, Instance: string(p.uid)}
}

func findInstance(instances []Instance, service string) *Instance {
	if index := slices.IndexFunc(instances, func(instance Instance) bool { return instance.Service == service }); index >= 0 {
		return &instances[index]
	}
	return nil
}

// owner makes the Reconciler restore and retry a registration, and extend the lease of its endpoint. The Reconciler logs its errors.
type owner struct{}

func (owner) SetEndpointError(error) {}

// A Registry is safe for concurrent use.
type Registry struct {
	config       Config
	client       *blocking.Client
	endpoints    *reconcile.Reconciler
	grant        atomic.Pointer[Grant]
	grantChanges chan struct{}

	pods      map[types.NamespacedName]*podState
	allowance allowance
}

// New starts to adopt the predecessor's registrations. Call Run, which closes the Registry.
func New(config Config) (*Registry, error) {
	client, err := blocking.NewForController(config.Client, process)
	if err != nil {
		return nil, err
	}
	return &Registry{
		config: config, client: client, endpoints: client.Core().Endpoints, grantChanges: make(chan struct{}, 1), pods: map[types.NamespacedName]*podState{},
	}, nil
}

// GetClient returns the client that verifies the Registry's certificates.
func (r *Registry) GetClient() *blocking.Client { return r.client }

// Run reads the grant until ctx ends or a successor takes over. Its end withdraws no endpoint.
func (r *Registry) Run(ctx context.Context) error {
	defer r.client.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.client.Post(func() {
		r.endpoints.SkipGracePeriod() // A former leader never registers again.
		r.endpoints.Adoptions.Subscribe(func(struct{}) {
			cancel(ErrAdopted)
			r.client.Core().Lifetime.Cancel(ErrAdopted)
		})
	})
	go func() { _ = r.client.MaintainEnrolment(ctx) }() // It ends with ctx.
	wait.UntilWithContext(ctx, r.pollGrant, GrantInterval)
	return context.Cause(ctx)
}

// WaitUntilReady waits for the grant and for the predecessor's instances. The other methods need both.
func (r *Registry) WaitUntilReady(ctx context.Context) error {
	return wait.PollUntilContextCancel(ctx, readyPollInterval, true, func(context.Context) (isReady bool, err error) {
		err = r.client.RunOnLoop(func() { isReady = r.endpoints.HasListing() && r.GetGrant() != nil })
		return isReady, err
	})
}

// MarkComplete says that SetPod has been called for every pod. The predecessor's other instances are released.
func (r *Registry) MarkComplete() { r.client.Post(r.endpoints.MarkComplete) }

// CountInstances includes those whose release is pending.
func (r *Registry) CountInstances() (count int) {
	_ = r.client.RunOnLoop(func() { _, count = r.endpoints.CountInstances("") }) // A closed Registry has none.
	return count
}

// SetPod replaces the instances of the pod with key, and takes ownership of desired. It omits each new one that would
// exceed the namespace's share, and then returns a *DelayError.
func (r *Registry) SetPod(key types.NamespacedName, uid types.UID, desired []Instance) (err error) {
	if closeErr := r.client.RunOnLoop(func() { err = r.setPod(key, uid, desired) }); closeErr != nil {
		return closeErr
	}
	return err
}

func (r *Registry) setPod(key types.NamespacedName, uid types.UID, desired []Instance) (err error) {
	pod := r.pods[key]
	if pod != nil {
		for _, held := range pod.instances {
			if pod.uid != uid || findInstance(desired, held.Service) == nil {
				r.releaseInstance(pod.getName(held.Service))
			}
		}
	}
	if pod == nil || pod.uid != uid {
		pod = &podState{uid: uid}
	}
	admitted := desired[:0]
	for _, instance := range desired {
		name, held := pod.getName(instance.Service), findInstance(pod.instances, instance.Service)
		if held == nil {
			if holdErr := r.holdInstance(key.Namespace, name); holdErr != nil {
				err = holdErr
				continue
			}
		}
		if held != nil && reflect.DeepEqual(held.Endpoint, instance.Endpoint) {
			instance = *held // The Reconciler shares that copy.
		} else if held != nil || instance.Endpoint != nil { // Nil always costs a request.
			r.endpoints.SetEndpoint(name, instance.Endpoint)
		}
		admitted = append(admitted, instance)
	}
	if pod.instances, r.pods[key] = admitted, pod; len(admitted) == 0 {
		delete(r.pods, key)
	}
	return err
}

func (r *Registry) holdInstance(namespace string, name schema.InstanceName) error {
	namespaceCount, totalCount := r.endpoints.CountInstances(namespace)
	if maxCount := int(r.GetGrant().MaxInstances); !r.endpoints.Holds(name) && namespaceCount >= maxCount-totalCount {
		return &DelayError{shareRetryDelay, fmt.Sprintf("namespace %s holds its share of the controller's %d instances", namespace, maxCount)}
	}
	r.endpoints.Hold(name, owner{})
	return nil
}

func (r *Registry) releaseInstance(name schema.InstanceName) {
	if r.endpoints.Unhold(name, owner{}); r.endpoints.Holds(name) { // Otherwise the log has never had it.
		r.endpoints.Release(name)
	}
}
