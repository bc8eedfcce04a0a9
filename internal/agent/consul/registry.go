package consul

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/schema"
)

const (
	// maintenanceInterval is the precision of a TTL, and the time between two attempts to write a file.
	maintenanceInterval = 250 * time.Millisecond
	maxOutputLength     = 4 << 10
)

var instanceIDPattern = regexp.MustCompile(`^c-[a-z2-7]{16}$`)

func generateInstanceID() string { return "c-" + strings.ToLower(rand.Text()[:16]) }

// IsInstanceID reports whether id has the form that registrations get.
func IsInstanceID(id string) bool { return instanceIDPattern.MatchString(id) }

// A Cluster is the agent's client. No method but ChangeInstance and CheckInherited blocks.
type Cluster interface {
	CheckInherited(context.Context, schema.InstanceName) (bool, error)
	ChangeInstance(context.Context, schema.Operation) (*schema.Receipt, error)
	HoldInstance(schema.InstanceName, reconcile.Owner)
	SetEndpoint(schema.InstanceName, *reconcile.Endpoint)
	AnnounceEndpoint(name schema.InstanceName, address string, options schema.EndpointOptions)
	RemoveInstance(schema.InstanceName)
}

// RegistryConfig configures a Registry.
type RegistryConfig struct {
	Cluster Cluster
	// Directory holds one file for each registration.
	Directory            string
	Datacenter, NodeName string
	// FindAddress returns the host's IP address, for a service that names none.
	FindAddress func(context.Context) (netip.Addr, error)
	// HasAddress reports whether the host still has an earlier result of FindAddress. It does not block.
	HasAddress func(netip.Addr) bool
	// HostKey is the host's public key. ReadHostName asks the cluster under which name that is enrolled.
	HostKey      string
	ReadHostName func(context.Context) (string, error)
	Logger       *slog.Logger
}

// A Registry holds the services that callers have registered on this host, and runs their checks.
type Registry struct {
	RegistryConfig
	lifetime context.Context

	// mutex is never held while the cluster or the disk is awaited, so that a failed check takes effect at once.
	mutex sync.Mutex
	// services is by ID. CheckOwners is by the ID of a check, and also covers those of a change that is running.
	services, checkOwners map[string]*serviceState
	// hostName is empty until it is known.
	hostName string
}

// A serviceState exists while its ID is registered, is used by a call, or has an outdated file.
type serviceState struct {
	id string
	// changeLock is held for a whole change, and fileLock from a write until current is what was written.
	changeLock, fileLock contextLock

	// The mutex of the Registry guards the other fields.
	userCount int
	// current is the last confirmed registration, and next that of the running change. Either may be nil.
	current, next *registration
	// interruptCommit is set while next awaits the cluster. It makes that request start again.
	interruptCommit func()
	// isUnsaved says that the file may differ from current. SaveErr is the result of the last write.
	isUnsaved bool
	saveErr   error
}

// A contextLock is a channel with capacity 1. Its waiters get it in the order of their arrival.
type contextLock chan struct{}

func (l contextLock) lock(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for an earlier call of the service: %w", ctx.Err())
	}
}

func (l contextLock) tryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

func (l contextLock) unlock() { <-l }

// A registration is one service with its checks. Its exported fields are stored.
type registration struct {
	Definition serviceDefinition
	// Name has a random instance ID, since the ID of Definition is unique only on this host.
	Name    schema.InstanceName
	Address string
	// FirstAddress is the Address that the last registration of Definition has confirmed. It is empty until the host has lost that.
	FirstAddress string `json:",omitempty"`
	Checks       []*check
	// Host has stored the registration. Unless its Key is the Registry's, the cluster is not told of Name, which may be another host's.
	Host hostIdentity

	err atomic.Pointer[error]
}

// SetEndpointError implements reconcile.Owner.
func (s *registration) SetEndpointError(err error) { s.err.Store(&err) }

func (s *registration) buildEndpoint() *reconcile.Endpoint {
	hasStatus := func(status checkStatus) bool {
		return slices.ContainsFunc(s.Checks, func(c *check) bool { return c.Status == status })
	}
	options := schema.EndpointOptions{IsUnhealthy: hasStatus(critical), Labels: s.Definition.buildLabels(hasStatus(warning) && !hasStatus(critical))}
	return &reconcile.Endpoint{Address: s.Address, Options: options}
}

func (s *registration) isUnconfirmed() bool {
	return slices.ContainsFunc(s.Checks, func(c *check) bool { return c.isUnconfirmed })
}

// listChecks allows s to be nil.
func (s *registration) listChecks() []*check {
	if s == nil {
		return nil
	}
	return s.Checks
}

// findCheck returns nil unless s, which may be nil, has the check id.
func (s *registration) findCheck(id string) *check {
	for _, c := range s.listChecks() {
		if c.Definition.ID == id {
			return c
		}
	}
	return nil
}

// OpenRegistry declares the stored registrations to the cluster, and runs their checks until ctx is done.
func OpenRegistry(ctx context.Context, config RegistryConfig) (*Registry, error) {
	r := &Registry{RegistryConfig: config, lifetime: ctx, services: map[string]*serviceState{}, checkOwners: map[string]*serviceState{}}
	stored, err := r.loadRegistrations()
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, loaded := range stored {
		s := r.ensureService(loaded.Definition.ID)
		for _, c := range loaded.Checks {
			s.isUnsaved = c.restoreResult() || s.isUnsaved
		}
		if r.isOwn(loaded) {
			r.hostName = cmp.Or(r.hostName, loaded.Host.Name)
		}
		r.installRegistration(s, loaded)
	}
	return r, nil
}

// ensureService is called with the mutex.
func (r *Registry) ensureService(id string) *serviceState {
	if r.services[id] == nil {
		r.services[id] = &serviceState{id: id, changeLock: make(contextLock, 1), fileLock: make(contextLock, 1)}
	}
	return r.services[id]
}

// retainService returns the state of id, which stays in the Registry until releaseService.
func (r *Registry) retainService(id string) *serviceState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := r.ensureService(id)
	s.userCount++
	return s
}

func (r *Registry) releaseService(s *serviceState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.userCount--
	if s.userCount == 0 && s.current == nil && !s.isUnsaved {
		delete(r.services, s.id)
	}
}

// installRegistration makes kept, which may be nil, the only registration of s, and ends all of s.current and s.next that it lacks.
// The caller holds the mutex.
func (r *Registry) installRegistration(s *serviceState, kept *registration) {
	for _, replaced := range []*registration{s.current, s.next} {
		if replaced == nil || replaced == kept {
			continue
		}
		for _, c := range replaced.Checks {
			delete(r.checkOwners, c.Definition.ID)
			if c.stop != nil && kept.findCheck(c.Definition.ID) != c {
				c.stop()
			}
		}
		if (kept == nil || kept.Name != replaced.Name) && r.isOwn(replaced) {
			r.Cluster.RemoveInstance(replaced.Name)
		}
	}
	s.current, s.next, s.interruptCommit = kept, nil, nil
	if kept == nil {
		return
	}
	for _, c := range kept.Checks {
		r.checkOwners[c.Definition.ID] = s
		if c.stop == nil {
			r.startCheck(s, c)
		}
	}
	r.holdInstance(kept)
}

// holdInstance is called with the mutex.
func (r *Registry) holdInstance(s *registration) {
	if r.isOwn(s) {
		s.err.Store(nil) // HoldInstance forgets the last error too.
		r.Cluster.HoldInstance(s.Name, s)
		r.declareEndpoint(s)
	}
}

func (r *Registry) startCheck(s *serviceState, c *check) {
	var ctx context.Context
	ctx, c.stop = context.WithCancel(r.lifetime)
	c.criticalAt = time.Now()
	if c.Definition.TTL != 0 {
		return
	}
	go c.Definition.runProbes(ctx, func(result checkStatus, output string) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if ctx.Err() == nil {
			r.recordResult(s, c, c.applyThresholds(result), output)
		}
	})
}

// recordResult takes a check of s.current. The caller holds the mutex.
func (r *Registry) recordResult(s *serviceState, c *check, status checkStatus, output string) {
	isChanged, wasUnconfirmed := status != c.Status, c.isUnconfirmed
	c.Status, c.output = status, strings.ToValidUTF8(output[:min(len(output), maxOutputLength)], "")
	c.isUnconfirmed = wasUnconfirmed && c.failureCount > 0 && status != critical
	if isChanged {
		r.Logger.Info("check has a new status", "instance", s.current.Name.String(), "check", c.Definition.ID, "status", status, "output", c.output)
		c.criticalAt, s.isUnsaved = time.Now(), true
	}
	if isChanged || wasUnconfirmed != c.isUnconfirmed {
		r.publishResults(s)
	}
}

// publishResults gives the cluster the status of the checks, with the definition of a running change. The caller holds the mutex.
func (r *Registry) publishResults(s *serviceState) {
	if s.current != nil && (s.next == nil || s.next.Name != s.current.Name) {
		r.declareEndpoint(s.current)
	}
	switch {
	case s.interruptCommit != nil:
		s.interruptCommit()
	case s.next != nil:
		s.inheritResults()
		r.declareEndpoint(s.next)
	}
}

// declareEndpoint leaves a healthy endpoint as it was before the agent's start until each probe has confirmed that. The caller holds the mutex.
func (r *Registry) declareEndpoint(s *registration) {
	if !r.isOwn(s) {
		return
	}
	endpoint := s.buildEndpoint()
	if !endpoint.Options.IsUnhealthy && s.isUnconfirmed() {
		r.Cluster.AnnounceEndpoint(s.Name, endpoint.Address, endpoint.Options)
	} else {
		r.Cluster.SetEndpoint(s.Name, endpoint)
	}
}

// Run expires TTLs, maintains the files, deregisters failed services and follows the host's identity and address, until the context of OpenRegistry is done.
func (r *Registry) Run() {
	var slowWork sync.WaitGroup
	defer slowWork.Wait()
	slowWork.Go(func() { r.repeatMaintenance(maintenanceInterval, r.maintainFiles) })
	slowWork.Go(func() { r.repeatMaintenance(fileCheckInterval, r.markMissingFiles) })
	slowWork.Go(func() { r.repeatMaintenance(addressInterval, r.updateDefaultAddresses) })
	slowWork.Go(func() { r.repeatMaintenance(maintenanceInterval, r.resolveOwners) })
	r.repeatMaintenance(maintenanceInterval, r.expireChecks)
}

func (r *Registry) repeatMaintenance(interval time.Duration, maintain func()) {
	for r.lifetime.Err() == nil {
		maintain()
		r.sleep(interval)
	}
}

// sleep ends early with the context of OpenRegistry.
func (r *Registry) sleep(duration time.Duration) {
	select {
	case <-r.lifetime.Done():
	case <-time.After(duration):
	}
}

func (r *Registry) expireChecks() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.services {
		for _, c := range s.current.listChecks() {
			if c.hasExpired() {
				r.recordResult(s, c, critical, expiredOutput)
			}
		}
	}
}

// isDueForDeregistration is called with the mutex.
func (s *serviceState) isDueForDeregistration() bool {
	return slices.ContainsFunc(s.current.listChecks(), func(c *check) bool {
		timeout := time.Duration(c.Definition.DeregisterCriticalServiceAfter)
		return timeout != 0 && c.Status == critical && time.Since(c.criticalAt) > max(timeout, time.Minute) // Consul has that minimum.
	})
}

// maintainFiles ignores errors, which saveRegistration has recorded. The next call repeats the write.
func (r *Registry) maintainFiles() {
	var dueIDs []string
	r.mutex.Lock()
	for id, s := range r.services {
		if s.isUnsaved || s.isDueForDeregistration() {
			dueIDs = append(dueIDs, id)
		}
	}
	r.mutex.Unlock()
	for _, id := range dueIDs {
		s := r.retainService(id)
		if s.changeLock.tryLock() { // A running change may reset the checks.
			r.mutex.Lock()
			isDue := s.isDueForDeregistration()
			r.mutex.Unlock()
			if isDue {
				_ = r.storeChange(s)
			}
			s.changeLock.unlock()
		}
		_ = r.saveResults(r.lifetime, s)
		r.releaseService(s)
	}
}

// updateTTLCheck applies status at once. If it cannot store that, it returns an error, and Run repeats the write.
func (r *Registry) updateTTLCheck(ctx context.Context, id string, status checkStatus, output string) error {
	s, err := r.recordUpdate(id, status, output)
	if err != nil {
		return err
	}
	defer r.releaseService(s)
	return r.saveResults(ctx, s)
}

// recordUpdate retains the service that it returns.
func (r *Registry) recordUpdate(id string, status checkStatus, output string) (*serviceState, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s, c := r.findCheck(id)
	switch {
	case c == nil:
		return nil, refuseUnknownID("check", id)
	case c.Definition.TTL == 0:
		return nil, newStatusError(http.StatusBadRequest, "check %q has no TTL", id)
	case status != critical:
		c.restartTTL()
		s.isUnsaved = true
	}
	r.recordResult(s, c, status, output)
	s.userCount++
	return s, nil
}

// findCheck returns no check unless a confirmed registration has id. The caller holds the mutex.
func (r *Registry) findCheck(id string) (*serviceState, *check) {
	s := r.checkOwners[id]
	if s == nil {
		return nil, nil
	}
	return s, s.current.findCheck(id)
}

// refuseUnknownID has the text by which clients recognize it.
func refuseUnknownID(kind, id string) error {
	return newStatusError(http.StatusNotFound, "Unknown %s ID %q", kind, id)
}

// ListProblems returns why the cluster or the disk does not hold a registration, for each one that it does not.
func (r *Registry) ListProblems() (problems []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.services)) {
		s := r.services[id]
		if s.current == nil {
			continue
		}
		if err := s.current.err.Load(); err != nil && *err != nil {
			problems = append(problems, fmt.Sprintf("%s (%q): %v", s.current.Name, id, *err))
		}
		if s.saveErr != nil {
			problems = append(problems, fmt.Sprintf("%s (%q): %v", s.current.Name, id, s.saveErr))
		}
	}
	return problems
}
