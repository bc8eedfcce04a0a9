// Package controller wires the Kubernetes controller. Every pod watches the API server, publishes the CRL and serves HTTP.
// The leader also holds the instances, answers requests and writes the ClusterTrustBundles.
//
// Invariant: the end of a term, and of the process, withdraws nothing. The next leader adopts every registration.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/discovery"
	coordinationv1client "k8s.io/client-go/kubernetes/typed/coordination/v1"
	corev1client "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/leaderelection/resourcelock"
	"k8s.io/client-go/tools/record"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/kubernetes/internal/instances"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/kubernetes/internal/pods"
	"github.com/lomafreight/septet/kubernetes/internal/reissue"
	"github.com/lomafreight/septet/kubernetes/internal/signer"
	"github.com/lomafreight/septet/kubernetes/internal/trust"
)

const (
	// name is that of the Lease, and the source of events.
	name = "septet-controller"
	// termInterval lets another pod take the Lease after a term.
	termInterval      = 2 * time.Second
	discoveryInterval = 15 * time.Second
)

// Config configures Run.
type Config struct {
	Kubernetes *rest.Config
	Septet     blocking.Config
	// Namespace has the Lease, and PodName is this process's identity in it.
	Namespace, PodName string
	Listener           net.Listener
	Logger             *slog.Logger
}

// A controller holds what outlasts a term.
type controller struct {
	Config
	apis     objects.APIs
	client   client.WithWatch
	recorder record.EventRecorder
	// source is that of objects.IssuerFROST.
	source *trust.Source
	status *status

	pods     *objects.Store[objects.Pod]
	services *objects.Store[objects.Service]
	// A Store of requests is nil if the API server lacks its kind.
	certManagerRequests *objects.Store[objects.Request]
	// issuers has the indexes of objects.Issuers.
	issuers []*issuerState
	// stores has every Store above.
	stores []store
}

type store interface {
	Run(context.Context)
	Invalidate()
	WaitUntilFilled(context.Context) bool
}

// An issuerState holds what each issuer has for itself.
type issuerState struct {
	objects.Issuer
	source      *trust.Source
	configMaps  *objects.Store[objects.ConfigMap]
	podRequests *objects.Store[objects.Request]
}

// Run returns nil when ctx ends. It returns an error if the API server gains or loses one of objects.APIs, so that the pod restarts.
func Run(ctx context.Context, config Config) error {
	server, err := newConnection(config.Kubernetes)
	if err != nil {
		return err
	}
	boundedConfig := rest.CopyConfig(config.Kubernetes)
	boundedConfig.Timeout = leaseCallTimeout
	discoveryClient, discoveryErr := discovery.NewDiscoveryClientForConfigAndClient(config.Kubernetes, server.newBoundedClient(discoveryTimeout))
	leases, leasesErr := coordinationv1client.NewForConfigAndClient(boundedConfig, server.newBoundedClient(boundedConfig.Timeout))
	core, coreErr := corev1client.NewForConfigAndClient(config.Kubernetes, server.httpClient)
	if err := errors.Join(discoveryErr, leasesErr, coreErr); err != nil {
		return err
	}
	c := &controller{Config: config}
	if err := c.createStores(discoveryClient, server.httpClient); err != nil {
		return err
	}
	reader, err := blocking.NewForController(config.Septet, "")
	if err != nil {
		return err
	}
	defer reader.Close()
	follower := &trust.Follower{Client: reader}
	for _, issuer := range c.issuers {
		issuer.source = &trust.Source{Follower: follower, Issuer: issuer.Issuer}
	}
	c.source = c.issuers[objects.IssuerFROST].source
	c.status = newStatus(c.source)
	// This recorder has a bounded queue and a rate limit for each object, unlike that of events.k8s.io.
	broadcaster := record.NewBroadcaster(record.WithContext(ctx))
	broadcaster.StartRecordingToSink(&corev1client.EventSinkImpl{Interface: core.Events("")})
	c.recorder = broadcaster.NewRecorder(c.client.Scheme(), corev1.EventSource{Component: name})
	lock := &resourcelock.LeaseLock{
		LeaseMeta: metav1.ObjectMeta{Namespace: config.Namespace, Name: name}, Client: leases, LockConfig: resourcelock.ResourceLockConfig{Identity: config.PodName},
	}

	config.Logger.Info("started", "apis", c.apis.String())
	var tasks []func(context.Context) error
	for _, s := range c.stores {
		tasks = append(tasks, func(ctx context.Context) error {
			s.Run(ctx)
			return nil
		})
	}
	tasks = append(tasks,
		func(ctx context.Context) error { return c.publishTrust(ctx, follower) },
		func(ctx context.Context) error {
			return httpserver.Serve(ctx, c.Listener, c.status.newHandler(c.issuers), c.Logger)
		},
		func(ctx context.Context) error { return c.watchAPIs(ctx, discoveryClient) },
		func(ctx context.Context) error {
			probe := func(ctx context.Context) probeResult { return probeLease(ctx, leases.Leases(config.Namespace)) }
			reconnectAfterFailures(ctx, detectDiscontinuities(probe, c.invalidateStores), server.dialer.CloseAll, c.Logger)
			return nil
		},
		func(ctx context.Context) error {
			c.status.hasCache.Store(c.waitForStores(ctx))
			return nil
		},
		func(ctx context.Context) error {
			wait.UntilWithContext(ctx, func(ctx context.Context) {
				if err := (&election{lock, c.source.HasQuorum}).runTerm(ctx, c.leadTerm); ctx.Err() == nil {
					c.Logger.Warn("this pod is no longer the leader", "cause", err)
				}
			}, termInterval)
			return nil
		})
	if err = runAll(ctx, tasks...); ctx.Err() != nil {
		return nil
	}
	return err
}

// publishTrust needs neither the Lease nor an enrolled host key.
func (c *controller) publishTrust(ctx context.Context, follower *trust.Follower) error {
	// This one stands in for that of a leader, which a pod cannot be while only polls confirm its roots.
	publisher := &trust.BundlePublisher{Kind: c.apis.TrustBundle, Client: c.client, Septet: follower.Client, IsActive: follower.DependsOnPolls, Logger: c.Logger}
	tasks := []func(context.Context) error{publisher.Run, func(ctx context.Context) error {
		follower.Run(ctx)
		return nil
	}}
	for _, issuer := range c.issuers {
		writer := &trust.ConfigMapWriter{Source: issuer.source, ConfigMaps: issuer.configMaps, Client: c.client, Recorder: c.recorder, Logger: c.Logger}
		tasks = append(tasks, writer.Run, func(ctx context.Context) error {
			if issuer.Issuer == objects.IssuerRSA {
				follower.RestoreRSALists(ctx, c.client, c.Namespace, c.Logger)
			}
			issuer.source.Run(ctx)
			return nil
		})
	}
	return runAll(ctx, tasks...)
}

// runAll runs tasks concurrently. The first error cancels the others, and is returned once all have ended.
func runAll(ctx context.Context, tasks ...func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range tasks {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

func (c *controller) createStores(server discovery.ServerResourcesInterface, httpClient *http.Client) (err error) {
	if c.apis, err = objects.DiscoverAPIs(server); err != nil {
		return err
	}
	if c.client, err = client.NewWithWatch(c.Kubernetes, client.Options{HTTPClient: httpClient}); err != nil {
		return err
	}
	for _, issuer := range objects.Issuers {
		c.issuers = append(c.issuers, &issuerState{
			Issuer:      issuer,
			configMaps:  addStore[objects.ConfigMap](c, corev1.SchemeGroupVersion.WithKind("ConfigMap"), client.MatchingFields{"metadata.name": issuer.QualifyName(objects.ConfigMapName)}),
			podRequests: addStore[objects.Request](c, c.apis.PodRequest, client.MatchingFields{"spec.signerName": issuer.QualifyName(objects.SignerName)}),
		})
	}
	c.pods = addStore[objects.Pod](c, corev1.SchemeGroupVersion.WithKind("Pod"))
	c.services = addStore[objects.Service](c, corev1.SchemeGroupVersion.WithKind("Service"), client.MatchingLabels{objects.RegisterLabel: "true"})
	c.certManagerRequests = addStore[objects.Request](c, c.apis.CertManagerRequest)
	return nil
}

// addStore returns nil if kind is empty.
func addStore[T any](c *controller, kind schema.GroupVersionKind, selectors ...client.ListOption) *objects.Store[T] {
	if kind.Empty() {
		return nil
	}
	added := objects.NewStore[T](kind, objects.NewSource(c.client, kind, selectors...))
	c.stores = append(c.stores, added)
	return added
}

func (c *controller) invalidateStores(cause error) {
	c.Logger.Info("listing every object again", "cause", cause)
	for _, s := range c.stores {
		s.Invalidate()
	}
}

// waitForStores returns false if ctx ends first.
func (c *controller) waitForStores(ctx context.Context) bool {
	return !slices.ContainsFunc(c.stores, func(s store) bool { return !s.WaitUntilFilled(ctx) })
}

func (c *controller) watchAPIs(ctx context.Context, server discovery.ServerResourcesInterface) error {
	// An API server that has just started may lack custom resources, so a change must be seen twice.
	previous := c.apis
	return wait.PollUntilContextCancel(ctx, discoveryInterval, false, func(context.Context) (bool, error) {
		apis, err := objects.DiscoverAPIs(server)
		if err != nil {
			apis = c.apis
		}
		if apis != c.apis && apis == previous {
			return false, fmt.Errorf("restarting, because the APIs have changed from %v to %v", c.apis, apis)
		}
		previous = apis
		return false, nil
	})
}

// leadTerm adopts the instances at once, since their endpoints need a process that sends heartbeats. It returns why it has ended.
func (c *controller) leadTerm(ctx context.Context) error {
	c.Logger.Info("this pod is the leader")
	clientConfig := c.Septet
	clientConfig.StateFile, clientConfig.Chain, clientConfig.Head = "", c.source.Follower.Client.Chain(), c.source.Follower.Client.Head()
	registry, err := instances.New(instances.Config{Client: clientConfig, HasQuorum: c.source.HasQuorum, GetLeaseLifetime: c.source.GetCertificateLifetime, Logger: c.Logger})
	if err != nil {
		return err
	}
	c.status.registry.Store(registry)
	defer c.status.registry.Store(nil)
	err = runAll(ctx, registry.Run, func(ctx context.Context) error { return c.runControllers(ctx, registry) })
	return cmp.Or(context.Cause(ctx), err)
}

func (c *controller) runControllers(ctx context.Context, registry *instances.Registry) error {
	podController := &pods.Controller{Pods: c.pods, Services: c.services, Registry: registry, Recorder: c.recorder, Logger: c.Logger}
	if err := podController.DeclareAll(ctx); err != nil {
		return err
	}
	c.Logger.Info("instances declared", "count", registry.CountInstances())
	publisher := &trust.BundlePublisher{Kind: c.apis.TrustBundle, Client: c.client, Septet: registry.GetClient(), Logger: c.Logger, IsActive: func() bool {
		_, isCurrent := registry.GetClient().RevocationList()
		return isCurrent
	}}
	checkpointer := &instances.Checkpointer{Registry: registry, Client: c.client, Namespace: c.Namespace, Logger: c.Logger}
	tasks := []func(context.Context) error{podController.Run, publisher.Run}
	// Only issuance waits for the predecessor's counts.
	signingTasks := []func(context.Context) error{checkpointer.Run}
	if c.certManagerRequests != nil {
		tasks = append(tasks, (&reissue.Controller{Requests: c.certManagerRequests, GetList: c.source.GetList, Client: c.client, Logger: c.Logger}).Run)
	}
	config := signer.Config{Registry: registry, Client: c.client, PublishRoots: publisher.PublishRoots, Recorder: c.recorder, Answers: c.status.answers, Logger: c.Logger}
	for _, issuer := range c.issuers {
		config.Issuer = issuer.Issuer
		if config.Requests = issuer.podRequests; config.Requests != nil {
			signingTasks = append(signingTasks, signer.NewForPods(config, c.pods).Run)
		}
		if config.Requests = c.certManagerRequests; config.Requests != nil {
			signingTasks = append(signingTasks, signer.NewForCertManager(config).Run)
		}
	}
	tasks = append(tasks, func(ctx context.Context) error {
		if err := checkpointer.Load(ctx); err != nil {
			return err
		}
		return runAll(ctx, signingTasks...)
	})
	return runAll(ctx, tasks...)
}
