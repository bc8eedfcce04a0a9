// Package controller wires the Kubernetes controller. Every pod watches the API server, follows the CRL and serves HTTP.
// The leader also holds the instances, answers requests and publishes the roots.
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
	"slices"
	"time"

	"github.com/go-logr/logr"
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
	"sigs.k8s.io/controller-runtime/pkg/cache"
	"sigs.k8s.io/controller-runtime/pkg/cluster"

	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/kubernetes/internal/instances"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/kubernetes/internal/pods"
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
	cluster  cluster.Cluster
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
}

// An issuerState holds what each issuer has for itself.
type issuerState struct {
	objects.Issuer
	cache       cache.Cache
	source      *trust.Source
	configMaps  *objects.Store[objects.ConfigMap]
	podRequests *objects.Store[objects.Request]
}

// Run returns nil when ctx ends. It returns an error if the API server gains or loses one of objects.APIs, so that the pod restarts.
func Run(ctx context.Context, config Config) error {
	// A request that hangs must fail in time for a retry.
	boundedConfig := rest.CopyConfig(config.Kubernetes)
	boundedConfig.Timeout = renewDeadline / 2
	discoveryClient, discoveryErr := discovery.NewDiscoveryClientForConfig(config.Kubernetes)
	leases, leasesErr := coordinationv1client.NewForConfig(boundedConfig)
	core, coreErr := corev1client.NewForConfig(config.Kubernetes)
	if err := errors.Join(discoveryErr, leasesErr, coreErr); err != nil {
		return err
	}
	c := &controller{Config: config}
	if err := c.openStores(ctx, discoveryClient); err != nil {
		return err
	}
	reader, err := blocking.NewForController(config.Septet, "")
	if err != nil {
		return err
	}
	defer reader.Close()
	for _, issuer := range c.issuers {
		issuer.source = &trust.Source{Client: reader, Issuer: issuer.Issuer}
	}
	c.source = c.issuers[objects.IssuerFROST].source
	c.status = newStatus(c.source)
	// This recorder has a bounded queue and a rate limit for each object, unlike that of events.k8s.io.
	broadcaster := record.NewBroadcaster(record.WithContext(ctx))
	broadcaster.StartRecordingToSink(&corev1client.EventSinkImpl{Interface: core.Events("")})
	c.recorder = broadcaster.NewRecorder(c.cluster.GetScheme(), corev1.EventSource{Component: name})
	lock := &resourcelock.LeaseLock{
		LeaseMeta: metav1.ObjectMeta{Namespace: config.Namespace, Name: name}, Client: leases, LockConfig: resourcelock.ResourceLockConfig{Identity: config.PodName},
	}

	config.Logger.Info("started", "apis", c.apis.String())
	var tasks []func(context.Context) error
	for _, issuer := range c.issuers {
		tasks = append(tasks, issuer.cache.Start, func(ctx context.Context) error {
			issuer.source.Run(ctx)
			return nil
		})
	}
	tasks = append(tasks,
		func(ctx context.Context) error {
			return httpserver.Serve(ctx, c.Listener, c.status.newHandler(c.issuers), c.Logger)
		},
		func(ctx context.Context) error { return c.watchAPIs(ctx, discoveryClient) },
		func(ctx context.Context) error {
			c.status.hasCache.Store(c.waitForCaches(ctx))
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

// runAll runs tasks concurrently. The first error cancels the others, and is returned once all have ended.
func runAll(ctx context.Context, tasks ...func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range tasks {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

func (c *controller) openStores(ctx context.Context, server discovery.ServerResourcesInterface) (err error) {
	if c.apis, err = objects.DiscoverAPIs(server); err != nil {
		return err
	}
	c.cluster, err = cluster.New(c.Kubernetes, func(options *cluster.Options) {
		options.Logger = logr.FromSlogHandler(c.Logger.Handler())
	})
	if err != nil {
		return err
	}
	openRequests := func(source cache.Cache, kind schema.GroupVersionKind) (*objects.Store[objects.Request], error) {
		if kind.Empty() {
			return nil, nil
		}
		return objects.OpenStore[objects.Request](ctx, source, kind, objects.NewUnstructured(kind))
	}
	var errs [3]error
	for _, issuer := range objects.Issuers {
		state, options := &issuerState{Issuer: issuer}, objects.NewCacheOptions(c.apis, issuer)
		options.HTTPClient, options.Mapper = c.cluster.GetHTTPClient(), c.cluster.GetRESTMapper()
		if state.cache, err = cache.New(c.Kubernetes, options); err != nil {
			return err
		}
		state.configMaps, errs[0] = objects.OpenStore[objects.ConfigMap](ctx, state.cache, corev1.SchemeGroupVersion.WithKind("ConfigMap"), new(corev1.ConfigMap))
		state.podRequests, errs[1] = openRequests(state.cache, c.apis.PodRequest)
		if err := errors.Join(errs[:]...); err != nil {
			return err
		}
		c.issuers = append(c.issuers, state)
	}
	shared := c.issuers[objects.IssuerFROST].cache
	c.pods, errs[0] = objects.OpenStore[objects.Pod](ctx, shared, corev1.SchemeGroupVersion.WithKind("Pod"), new(corev1.Pod))
	c.services, errs[1] = objects.OpenStore[objects.Service](ctx, shared, corev1.SchemeGroupVersion.WithKind("Service"), new(corev1.Service))
	c.certManagerRequests, errs[2] = openRequests(shared, c.apis.CertManagerRequest)
	return errors.Join(errs[:]...)
}

// waitForCaches returns false if ctx ends first.
func (c *controller) waitForCaches(ctx context.Context) bool {
	return !slices.ContainsFunc(c.issuers, func(issuer *issuerState) bool { return !issuer.cache.WaitForCacheSync(ctx) })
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
	clientConfig.StateFile, clientConfig.Chain, clientConfig.Head = "", c.source.Client.Chain(), c.source.Client.Head()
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
	if !c.waitForCaches(ctx) {
		return nil
	}
	// With older objects than its predecessor has had, this leader would withdraw ready pods and register others.
	if err := runAll(ctx, registry.WaitUntilReady,
		func(ctx context.Context) error { return c.pods.WaitUntilCurrent(ctx, c.Logger) },
		func(ctx context.Context) error { return c.services.WaitUntilCurrent(ctx, c.Logger) },
	); err != nil {
		return err
	}
	podController := &pods.Controller{Pods: c.pods, Services: c.services, Registry: registry, Recorder: c.recorder, Logger: c.Logger}
	if err := podController.DeclareAll(ctx); err != nil {
		return err
	}
	c.Logger.Info("instances declared", "count", registry.CountInstances())
	client := c.cluster.GetClient()
	publisher := &trust.BundlePublisher{Kind: c.apis.TrustBundle, Client: client, Septet: registry.GetClient(), Logger: c.Logger}
	tasks := []func(context.Context) error{podController.Run, publisher.Run}
	config := signer.Config{Registry: registry, Client: client, PublishRoots: publisher.PublishRoots, Recorder: c.recorder, Answers: c.status.answers, Logger: c.Logger}
	for _, issuer := range c.issuers {
		writer := &trust.ConfigMapWriter{Source: issuer.source, ConfigMaps: issuer.configMaps, Client: client, Recorder: c.recorder, Logger: c.Logger}
		tasks, config.Issuer = append(tasks, writer.Run), issuer.Issuer
		if config.Requests = issuer.podRequests; config.Requests != nil {
			tasks = append(tasks, signer.NewForPods(config, c.pods).Run)
		}
		if config.Requests = c.certManagerRequests; config.Requests != nil {
			tasks = append(tasks, signer.NewForCertManager(config).Run)
		}
	}
	return runAll(ctx, tasks...)
}
