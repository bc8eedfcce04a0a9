// Package agent runs on every host. It keeps the certificates and endpoints of the configured
// instances, delivers their credentials, and answers DNS from verified name data.
//
// Invariants: it trusts no replica, since package client verifies everything that it delivers. It
// needs only its host key to recover, so it starts without the cluster and never gives up. A
// service that cannot be served stops no other, and no workload borrows the agent's privileges. It refuses
// what its configuration leaves ambiguous, and creates again what is deleted from the file system. Its
// readiness is computed at each request from what it could serve at that moment. Stopping it
// withdraws no endpoint, so a restart is invisible; the cluster withdraws them once its heartbeats end.
package agent

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/agent/consul"
	"github.com/lomafreight/septet/internal/agent/jwt"
	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/base/program"
	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// An agent is the state that its components share.
type agent struct {
	// host is the first configuration. The current services are in instances.
	host         *config.Host
	hostKey      ed25519.PrivateKey
	client       *blocking.Client
	logger       *slog.Logger
	registry     *prometheus.Registry
	configSource ConfigSource
	instances    *instanceRegistry
	workloads    workloadapi.Index
	jwts         *jwt.Cache
	acmeBindings acmeBindings
	// consulRegistry is nil without that listener.
	consulRegistry *consul.Registry
	claims         claimSet
	claimRules     ruleUpdates
	// areClaimsKnown is set if the previous agent has stored its claims.
	areClaimsKnown  bool
	directories     directoryClaims
	endpoints       *endpointMonitor
	revocationFiles revocationFiles
	staleOverride   staleOverride
	deliveries      *deliveryQueues
	// findDeviceID is replaced in tests.
	findDeviceID func(path string) deviceID
	// stateDirectory is nil in tests that store nothing.
	stateDirectory *stateDirectory
	// resolver is nil until a replica or the state file has supplied the epoch chain.
	resolver atomic.Pointer[names.Blocking]
	// resolverStarted is closed when resolver is set.
	resolverStarted chan struct{}
	// reloadProblem is why the latest configuration was refused.
	reloadProblem, socketProblem, apiSocketProblem, stateProblem resourceProblem
}

// A component runs until ctx is done and then returns nil. An error stops the agent.
//
// A new way to deliver credentials is a component that follows instance.watchSnapshot.
type component func(ctx context.Context) error

// Run runs the agent until ctx is done. It fails only for a local cause, such as a port in use.
func Run(ctx context.Context, host *config.Host, hostKey ed25519.PrivateKey, source ConfigSource, logger *slog.Logger) error {
	settings := clientconfig.Build(host, hostKey)
	state := &stateDirectory{path: host.StateDirectory, stateFile: settings.StateFile}
	if err := state.ensureLock(); err != nil {
		return err
	}
	defer state.close()
	if err := sharedReloadServer.start(); err != nil {
		logger.Warn("cannot start the process that runs reload commands; each command tries again", "error", err)
	}

	settings.Logger, settings.KeepNamesFresh, settings.MirrorNames = logger, true, host.Agent.MirrorNames
	cluster, err := blocking.NewSuccessor(settings, schema.AgentProcess)
	if err != nil {
		return err
	}
	defer cluster.Close()
	a := newAgent(host, cluster, logger)
	a.configSource, a.hostKey, a.stateDirectory = source, hostKey, state
	if host.Agent.APISocket != "" {
		a.areClaimsKnown = a.claims.loadHolders(state.path)
	}
	return a.run(ctx)
}

func newAgent(host *config.Host, cluster *blocking.Client, logger *slog.Logger) *agent {
	a := &agent{
		host: host, client: cluster, logger: logger, registry: program.NewMetricsRegistry(), resolverStarted: make(chan struct{}),
		deliveries: newDeliveryQueues(), findDeviceID: findDeviceID, endpoints: newEndpointMonitor(),
		revocationFiles: revocationFiles{reads: workqueue.NewStallTolerant(1, maxStalledCalls, readStallTimeout), restored: map[[sha256.Size]byte]bool{}},
		claims:          claimSet{holdersChanged: make(chan struct{}, 1)},
		claimRules:      ruleUpdates{applied: make(chan struct{})},
	}
	a.instances, a.jwts = newInstanceRegistry(a), jwt.NewCache(a.client.IssueJWT)
	a.registry.MustRegister(uncheckedCollector{a.collectDials})
	if host.Agent.ACMEListen != "" {
		a.acmeBindings.task, a.acmeBindings.changedNames = workqueue.New(1).NewTask(a.applyBindingKeys), map[schema.InstanceName]struct{}{}
	}
	a.staleOverride.setEndTime(host.Agent.ServeStaleUntil, logger)
	return a
}

func (a *agent) run(ctx context.Context) error {
	defer a.closeDeliveries()
	defer a.logger.Info("agent stopped")
	group, ctx := errgroup.WithContext(ctx)
	// DNS does not wait for the stored credentials, which take seconds to verify on a large host.
	group.Go(func() error { return a.serveNames(ctx) })
	group.Go(func() error { return a.client.MaintainEnrolment(ctx) })
	group.Go(func() error { return a.startComponents(ctx, group) })
	return group.Wait()
}

// closeDeliveries waits for the running writes, but lets no hung volume keep the agent from ending.
func (a *agent) closeDeliveries() {
	if err := runWithTimeout(readTimeout, a.deliveries.close); err != nil {
		a.logger.Warn("an operation on the files of an instance is still running", "error", err)
	}
}

// startComponents starts the instances and every component that uses them, and then follows the configuration.
func (a *agent) startComponents(ctx context.Context, group *errgroup.Group) error {
	applyChanges, err := a.publishConfiguration(a.host)
	if err != nil {
		return err
	}
	var starts sync.WaitGroup
	starts.Go(func() { applyChanges(ctx) })
	defer starts.Wait()
	_ = runWithTimeout(2*sharedWaitTimeout, starts.Wait) // The components also serve while instances are starting.
	if err := a.openConsulRegistry(ctx); err != nil {
		return err
	}
	a.awaitPreviousClaims()
	components := []component{
		a.serveStatus, a.serveWorkloadAPI, a.serveClaimsAfterRules, a.serveConsul, a.serveACME, a.serveOIDC, a.monitorEndpoints, a.monitorResources, a.distributeRevocationLists, a.restoreCredentials,
		a.maintainHolders,
	}
	for _, runComponent := range components {
		group.Go(func() error { return runComponent(ctx) })
	}
	starts.Wait()
	a.client.MarkInstancesComplete()
	a.logger.Info("agent started", "instances", len(a.host.Services), "dns", a.host.Agent.DNSListen, "status", a.host.Agent.StatusListen)
	return a.followConfigSource(ctx)
}
