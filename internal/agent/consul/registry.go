package consul

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

const (
	// commitTimeout is how long a registration waits for the cluster's verdict. Without one it is accepted, and sent later.
	commitTimeout = 3 * time.Second
	// maintenanceInterval is the precision of a TTL.
	maintenanceInterval = 250 * time.Millisecond
	// confirmationTimeout is how long after the agent's start the stored status of a TTL check counts again, without an update.
	confirmationTimeout = 2 * time.Second
	// These are ten times what a host with the default grant can have in the log, and far above any use.
	maxServices, maxChecksPerService = 10_000, 64
	maxOutputLength                  = 4 << 10
)

var instanceIDPattern = regexp.MustCompile(`^c-[a-z2-7]{16}$`)

func generateInstanceID() string { return "c-" + strings.ToLower(rand.Text()[:16]) }

// IsInstanceID reports whether id has the form that registrations get.
func IsInstanceID(id string) bool { return instanceIDPattern.MatchString(id) }

// A Cluster is the agent's client. No method but ChangeInstance blocks.
type Cluster interface {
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
	Logger      *slog.Logger
}

// A Registry holds the services that callers have registered on this host, and runs their checks.
type Registry struct {
	RegistryConfig
	lifetime context.Context
	// changeMutex orders the changes of definitions, which wait for the cluster and the disk. Results of checks do not take it.
	changeMutex sync.Mutex

	mutex sync.Mutex
	// services and checks are by ID.
	services map[string]*registration
	checks   map[string]*check
}

// A registration is one service with its checks. Its exported fields are stored.
type registration struct {
	Definition serviceDefinition
	// Name has a random instance ID, since the ID of Definition is unique only on this host.
	Name    schema.InstanceName
	Address string
	Checks  []*check

	// isUnsaved is set when a check has changed its status.
	isUnsaved bool
	err       atomic.Pointer[error]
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

// OpenRegistry declares the stored registrations to the cluster, and runs their checks until ctx is done.
func OpenRegistry(ctx context.Context, config RegistryConfig) (*Registry, error) {
	r := &Registry{RegistryConfig: config, lifetime: ctx, services: map[string]*registration{}, checks: map[string]*check{}}
	stored, err := r.loadRegistrations()
	if err != nil {
		return nil, err
	}
	for _, s := range stored {
		for _, c := range s.Checks {
			c.isUnconfirmed = c.Status != critical
		}
		r.installRegistration(s)
	}
	return r, nil
}

// installRegistration replaces any with the same ID. The checks that both have keep running.
func (r *Registry) installRegistration(s *registration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeRegistration(s.Definition.ID, s)
	r.services[s.Definition.ID] = s
	for _, c := range s.Checks {
		if r.checks[c.Definition.ID] = c; c.stop == nil {
			r.startCheck(c)
		}
	}
	r.Cluster.HoldInstance(s.Name, s)
	r.publishEndpoint(s)
}

// removeRegistration ends all of the service id that successor, which may be nil, does not have. The caller holds the mutex.
func (r *Registry) removeRegistration(id string, successor *registration) {
	previous := r.services[id]
	if previous == nil {
		return
	}
	delete(r.services, id)
	for _, c := range previous.Checks {
		if delete(r.checks, c.Definition.ID); successor == nil || !slices.Contains(successor.Checks, c) {
			c.stop()
		}
	}
	if successor == nil || successor.Name != previous.Name {
		r.Cluster.RemoveInstance(previous.Name)
	}
}

func (r *Registry) startCheck(c *check) {
	var ctx context.Context
	ctx, c.stop = context.WithCancel(r.lifetime)
	if c.updatedAt, c.criticalAt = time.Now(), time.Now(); c.Definition.TTL != 0 {
		return
	}
	go c.Definition.runProbes(ctx, func(result checkStatus, output string) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if ctx.Err() == nil {
			r.recordResult(c, c.applyThresholds(result), output)
		}
	})
}

// recordResult is called with the mutex.
func (r *Registry) recordResult(c *check, status checkStatus, output string) {
	s := r.services[c.Definition.ServiceID]
	isChanged, wasUnconfirmed := status != c.Status, c.isUnconfirmed
	c.Status, c.output, c.updatedAt = status, strings.ToValidUTF8(output[:min(len(output), maxOutputLength)], ""), time.Now()
	c.isUnconfirmed = wasUnconfirmed && c.failureCount > 0 && status != critical
	if isChanged {
		r.Logger.Info("check has a new status", "instance", s.Name.String(), "check", c.Definition.ID, "status", status, "output", c.output)
		c.criticalAt, s.isUnsaved = c.updatedAt, true
	}
	if isChanged || wasUnconfirmed != c.isUnconfirmed {
		r.publishEndpoint(s)
	}
}

// publishEndpoint leaves a healthy endpoint as it was before the agent's start until each check has confirmed that. The caller holds the mutex.
func (r *Registry) publishEndpoint(s *registration) {
	endpoint := s.buildEndpoint()
	if !endpoint.Options.IsUnhealthy && slices.ContainsFunc(s.Checks, func(c *check) bool { return c.isUnconfirmed }) {
		r.Cluster.AnnounceEndpoint(s.Name, endpoint.Address, endpoint.Options)
	} else {
		r.Cluster.SetEndpoint(s.Name, endpoint)
	}
}

// Run expires TTLs and stores the results of checks, until the context of OpenRegistry is done.
func (r *Registry) Run() {
	var slowWork sync.WaitGroup
	defer slowWork.Wait()
	slowWork.Go(func() { r.repeatMaintenance(r.maintainFiles) })
	r.repeatMaintenance(r.maintainEndpoints)
}

func (r *Registry) repeatMaintenance(maintain func()) {
	for {
		select {
		case <-r.lifetime.Done():
			return
		case <-time.After(maintenanceInterval):
			maintain()
		}
	}
}

func (r *Registry) maintainEndpoints() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.services {
		for _, c := range s.Checks {
			if ttl := time.Duration(c.Definition.TTL); ttl != 0 && c.Status != critical && time.Since(c.updatedAt) > ttl {
				r.recordResult(c, critical, "TTL expired")
			} else if ttl != 0 && c.isUnconfirmed && time.Since(c.updatedAt) > confirmationTimeout {
				c.isUnconfirmed = false
				r.publishEndpoint(s)
			}
		}
	}
}

func (r *Registry) maintainFiles() {
	r.changeMutex.Lock()
	defer r.changeMutex.Unlock()
	var unsaved, failed []*registration
	r.mutex.Lock()
	for _, s := range r.services {
		if slices.ContainsFunc(s.Checks, func(c *check) bool {
			timeout := time.Duration(c.Definition.DeregisterCriticalServiceAfter)
			return timeout != 0 && c.Status == critical && time.Since(c.criticalAt) > max(timeout, time.Minute) // Consul has that minimum.
		}) {
			failed = append(failed, s)
		} else if s.isUnsaved {
			unsaved, s.isUnsaved = append(unsaved, s), false
		}
	}
	r.mutex.Unlock()
	var errs []error
	for _, s := range failed {
		errs = append(errs, r.deregisterService(s.Definition.ID))
	}
	for _, s := range unsaved {
		errs = append(errs, r.saveRegistration(s))
	}
	if err := errors.Join(errs...); err != nil {
		r.Logger.Warn("cannot update the stored registrations", "error", err)
	}
}

// changeService replaces the definition of a service, unless that is nil, and adds the checks. It keeps each other check for which
// isKept holds. If the cluster refuses the result, nothing changes. The caller holds changeMutex.
func (r *Registry) changeService(ctx context.Context, id string, definition *serviceDefinition, added []*checkDefinition, isKept func(*check) bool) error {
	var address string
	if definition != nil {
		var err error
		if address, err = r.completeAddress(ctx, definition); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	previous := r.services[id]
	next, err := r.planChange(previous, definition, address, added, isKept)
	var endpoint *reconcile.Endpoint
	if err == nil {
		endpoint = next.buildEndpoint()
	}
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	if previous == nil || next.Name != previous.Name || next.Address != previous.Address {
		ctx, cancel := context.WithTimeout(r.lifetime, commitTimeout)
		defer cancel()
		r.Cluster.HoldInstance(next.Name, next) // The request then belongs to the agent, whose removal and mark apply to it.
		_, err = r.Cluster.ChangeInstance(ctx, &schema.Register{Name: next.Name, Address: endpoint.Address, Options: &endpoint.Options})
		if submit.FindRejection(err) == nil {
			err = nil
		}
	}
	if err == nil {
		err = r.saveRegistration(next)
	}
	if err == nil {
		r.installRegistration(next)
		return nil
	}
	if previous == nil || next.Name != previous.Name {
		r.Cluster.RemoveInstance(next.Name)
	} else {
		r.installRegistration(previous)
	}
	return err
}

// planChange is called with the mutex. Previous may be nil.
func (r *Registry) planChange(previous *registration, definition *serviceDefinition, address string, added []*checkDefinition, isKept func(*check) bool) (*registration, error) {
	next := new(registration)
	if previous != nil {
		next.Definition, next.Name, next.Address = previous.Definition, previous.Name, previous.Address
		next.Checks = slices.DeleteFunc(slices.Clone(previous.Checks), func(c *check) bool {
			return !isKept(c) || slices.ContainsFunc(added, func(d *checkDefinition) bool { return d.ID == c.Definition.ID })
		})
	}
	if definition != nil {
		if next.Definition, next.Address = *definition, address; next.Name.Service != definition.getService() {
			next.Name = schema.InstanceName{Service: definition.getService(), Instance: generateInstanceID()}
		}
	}
	for _, d := range added {
		switch c := r.checks[d.ID]; {
		case c == nil:
			next.Checks = append(next.Checks, &check{Definition: d, Status: d.Status})
		case c.Definition.ServiceID != d.ServiceID:
			return nil, newStatusError(http.StatusConflict, "check %q belongs to service %q", d.ID, c.Definition.ServiceID)
		case reflect.DeepEqual(c.Definition, d):
			next.Checks = append(next.Checks, c)
		default:
			next.Checks = append(next.Checks, &check{Definition: d, Status: c.Status, output: c.output, isUnconfirmed: c.isUnconfirmed})
		}
	}
	if previous == nil && len(r.services) >= maxServices || len(next.Checks) > maxChecksPerService {
		return nil, newStatusError(http.StatusBadRequest, "a host has at most %d services, and a service at most %d checks", maxServices, maxChecksPerService)
	}
	return next, nil
}

func (r *Registry) completeAddress(ctx context.Context, definition *serviceDefinition) (string, error) {
	ip, err := netip.ParseAddr(definition.Address)
	if err != nil { // It is empty.
		if ip, err = r.FindAddress(ctx); err != nil {
			return "", fmt.Errorf("the service has no Address, and the host's is not known: %w", err)
		}
	}
	address := netip.AddrPortFrom(ip.Unmap(), uint16(definition.Port)).String()
	if _, err = schema.ParseServiceAddress(address); err == nil && ip.IsUnspecified() {
		err = fmt.Errorf("field Address is %s, expected one that others can reach", ip)
	}
	return address, markBadRequest(err)
}

// deregisterService is called with changeMutex.
func (r *Registry) deregisterService(id string) error {
	if err := r.deleteRegistration(id); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeRegistration(id, nil)
	return nil
}

func (r *Registry) updateTTLCheck(id string, status checkStatus, output string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := r.checks[id]
	switch {
	case c == nil:
		return refuseUnknownID("check", id)
	case c.Definition.TTL == 0:
		return newStatusError(http.StatusBadRequest, "check %q has no TTL", id)
	}
	r.recordResult(c, status, output)
	return nil
}

// refuseUnknownID has the text by which clients recognize it.
func refuseUnknownID(kind, id string) error {
	return newStatusError(http.StatusNotFound, "Unknown %s ID %q", kind, id)
}

// ListProblems returns why the cluster does not hold a registration, for each one that it does not.
func (r *Registry) ListProblems() (problems []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.services)) {
		if err := r.services[id].err.Load(); err != nil && *err != nil {
			problems = append(problems, fmt.Sprintf("%s (%q): %v", r.services[id].Name, id, *err))
		}
	}
	return problems
}
