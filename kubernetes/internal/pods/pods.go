// Package pods derives each pod's instances from the pod and the Services that select it.
//
// It reads no EndpointSlice, since a tenant can write any address into one.
//
// Invariant: an endpoint has an address of its own pod, under a name of that pod's namespace, and both are in the grant.
package pods

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/tools/record"

	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/kubernetes/internal/fairqueue"
	"github.com/lomafreight/septet/kubernetes/internal/instances"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
)

const (
	// workerCount hides the round trip to the client's loop.
	workerCount = 16
	// maxServicesPerPod bounds the time for which one pod occupies that loop.
	maxServicesPerPod = 32
)

// A Registry is what a Controller uses of an *instances.Registry.
type Registry interface {
	WaitUntilReady(context.Context) error
	GetDomain() string
	GetGrant() *instances.Grant
	GrantChanges() <-chan struct{}
	SetPod(key types.NamespacedName, uid types.UID, desired []instances.Instance) error
	MarkComplete()
}

// A Controller keeps Registry in step with Pods and Services, for one term.
type Controller struct {
	Pods     *objects.Store[objects.Pod]
	Services *objects.Store[objects.Service]
	Registry Registry
	Recorder record.EventRecorder
	Logger   *slog.Logger

	// declaredKeys has the pods of DeclareAll until Run has subscribed to Pods, which reports no earlier deletion.
	declaredKeys []fairqueue.Key
}

// DeclareAll passes every pod to the Registry, which then releases what else its predecessor has held. Call it before Run.
func (c *Controller) DeclareAll(ctx context.Context) error {
	// The lists follow the adoption, which stops the predecessor. So they have every change on which that has acted.
	if err := c.Registry.WaitUntilReady(ctx); err != nil {
		return err
	}
	var lists errgroup.Group
	lists.Go(func() error { return c.Pods.Relist(ctx) })
	lists.Go(func() error { return c.Services.Relist(ctx) })
	if err := lists.Wait(); err != nil {
		return err
	}
	for _, pod := range c.Pods.List(metav1.NamespaceAll) {
		c.declaredKeys = append(c.declaredKeys, pod.GetKey())
		if _, err := c.reconcilePod(ctx, pod.GetKey()); err != nil {
			return err
		}
	}
	c.Registry.MarkComplete()
	return nil
}

// Run follows every change until ctx ends.
func (c *Controller) Run(ctx context.Context) error {
	return fairqueue.Run(ctx, fairqueue.Config{Name: "pods", WorkerCount: workerCount, Watch: c.watchChanges, Reconcile: c.reconcilePod, Logger: c.Logger})
}

func (c *Controller) watchChanges(ctx context.Context, enqueue func(fairqueue.Key)) {
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-c.Registry.GrantChanges():
				for _, pod := range c.Pods.List(metav1.NamespaceAll) {
					enqueue(pod.GetKey())
				}
			}
		}
	}()
	c.Pods.Watch(ctx, func(previous, current *objects.Pod) { enqueue(cmp.Or(current, previous).GetKey()) })
	c.Services.Watch(ctx, func(previous, current *objects.Service) {
		if current != nil {
			c.reportProblem(current, checkService(current))
		}
		for _, pod := range c.Pods.List(cmp.Or(current, previous).Namespace) {
			if previous != nil && previous.SelectsPod(pod) || current != nil && current.SelectsPod(pod) {
				enqueue(pod.GetKey())
			}
		}
	})
	// A pod or a Service may have been deleted between DeclareAll and the subscriptions.
	for _, key := range c.declaredKeys {
		enqueue(key)
	}
	c.declaredKeys = nil
}

func (c *Controller) reportProblem(service *objects.Service, err error) {
	if err != nil {
		c.Recorder.Event(service.NewReference(c.Services.Kind), corev1.EventTypeWarning, "NotRegistered", err.Error())
	}
}

func (c *Controller) reconcilePod(_ context.Context, key fairqueue.Key) (retryDelay time.Duration, err error) {
	pod := c.Pods.Get(key)
	if pod == nil {
		return 0, c.Registry.SetPod(key, "", nil)
	}
	desired := listInstances(pod, c.Services.List(key.Namespace), c.Registry.GetDomain(), c.Registry.GetGrant(), c.reportProblem)
	err = c.Registry.SetPod(key, pod.UID, desired)
	if delayed, isDelayed := errors.AsType[*instances.DelayError](err); isDelayed {
		c.Recorder.Event(pod.NewReference(c.Pods.Kind), corev1.EventTypeWarning, "Delayed", delayed.Reason)
		return delayed.Delay, nil
	}
	return 0, err
}

// listInstances puts the instance of the pod's certificate first, so that no endpoint takes its part of the namespace's share.
// It modifies the slice services.
func listInstances(pod *objects.Pod, services []*objects.Service, domain string, grant *instances.Grant, reportProblem func(*objects.Service, error)) (desired []instances.Instance) {
	for _, service := range services {
		if pod.IsMirror && service.SelectsPod(pod) {
			reportProblem(service, fmt.Errorf("pod %s is a static pod, which is never registered, since any node can create one in any namespace", pod.Name))
		}
	}
	if !pod.IsActive {
		return nil
	}
	buildService := func(label string) (string, error) {
		name, err := instances.BuildName(domain, label, pod.Namespace, pod.UID)
		return name.Service, cmp.Or(err, grant.CheckService(name.Service))
	}
	if len(pod.CertificateVolumes) > 0 {
		if account, err := buildService(pod.ServiceAccount); err == nil { // The signer reports the error.
			desired = append(desired, instances.Instance{Service: account})
		}
	}
	services = slices.DeleteFunc(services, func(service *objects.Service) bool {
		return !service.SelectsPod(pod) || (!pod.IsReady || pod.IsTerminating) && !service.PublishesNotReadyAddresses
	})
	slices.SortFunc(services, func(a, b *objects.Service) int { return cmp.Compare(a.Name, b.Name) })
	for index, service := range services {
		if index == maxServicesPerPod {
			reportProblem(service, fmt.Errorf("%d Services select pod %s, and only the first %d by name register it", len(services), pod.Name, maxServicesPerPod))
			break
		}
		name, nameErr := buildService(service.Name)
		endpoint, err := buildEndpoint(pod, service, grant)
		switch err = cmp.Or(nameErr, err); {
		case err != nil:
			reportProblem(service, err)
		case endpoint == nil:
		case len(desired) > 0 && desired[0].Service == name:
			desired[0].Endpoint = endpoint
		default:
			desired = append(desired, instances.Instance{Service: name, Endpoint: endpoint})
		}
	}
	return desired
}

func checkService(service *objects.Service) error {
	switch {
	case !service.HasSelector():
		return errors.New("the Service has no selector, and only the addresses of pods are registered")
	case len(service.Ports) == 0:
		return errors.New("the Service has no TCP port")
	case len(service.Ports) > schema.MaxNamedPorts:
		return fmt.Errorf("the Service has %d TCP ports, and only the first %d are registered", len(service.Ports), schema.MaxNamedPorts)
	case slices.ContainsFunc(service.Ports, hasTooLongName):
		return fmt.Errorf("a port whose name has %d characters gets no SRV name", schema.MaxLabelLength)
	default:
		return nil
	}
}

// hasTooLongName reports whether the name of port, with the underscore of an SRV name, exceeds a DNS label.
func hasTooLongName(port objects.ServicePort) bool { return len(port.Name) >= schema.MaxLabelLength }

// buildEndpoint returns nil if pod has no address yet, or service no port.
func buildEndpoint(pod *objects.Pod, service *objects.Service, grant *instances.Grant) (*reconcile.Endpoint, error) {
	address, hasAddress := service.ChooseAddress(pod)
	if !hasAddress || len(service.Ports) == 0 {
		return nil, nil
	}
	firstPort := pod.FindPort(service.Ports[0].Target)
	if firstPort == 0 {
		return nil, fmt.Errorf("pod %s has no TCP port named %q", pod.Name, service.Ports[0].Target.StrVal)
	}
	endpoint := &reconcile.Endpoint{Address: netip.AddrPortFrom(address, firstPort).String()}
	for _, port := range service.Ports[:min(len(service.Ports), schema.MaxNamedPorts)] {
		if number := pod.FindPort(port.Target); port.Name != "" && !hasTooLongName(port) && number != 0 {
			endpoint.Options.Ports = append(endpoint.Options.Ports, schema.NamedPort{Name: port.Name, Number: number})
		}
	}
	slices.SortFunc(endpoint.Options.Ports, func(a, b schema.NamedPort) int { return cmp.Compare(a.Name, b.Name) })
	_, err := schema.ParseServiceAddress(endpoint.Address)
	if err = cmp.Or(err, grant.CheckAddress(address), endpoint.Options.Validate(endpoint.Address)); err != nil {
		return nil, fmt.Errorf("pod %s: %w", pod.Name, err)
	}
	return endpoint, nil
}
