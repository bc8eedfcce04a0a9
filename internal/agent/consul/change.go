package consul

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A change is planned, committed if it registers a service, stored, and then installed. If a step fails, the previous
// registration is installed again, which overrides a request with an unknown outcome. See journal/consul-api.md.

const (
	// changeTimeout counts from the arrival of a call. It exceeds the 10 s that lying relays and replicas can add to a request.
	changeTimeout = 15 * time.Second
	// These are ten times what a host with the default grant can have in the log, and far above any use.
	maxServices, maxChecksPerService = 10_000, 64
)

// A change is one call's edit of a service. The checks that it does not name stay, unless replacesChecks is set.
type change struct {
	// definition, unless nil, replaces that of the service. Address is then its endpoint.
	definition *serviceDefinition
	address    string

	addedChecks    []*checkDefinition
	removedCheckID string
	replacesChecks bool
}

// changeService returns nil once the change is stored, and with a definition also committed. Otherwise it undoes the change.
func (r *Registry) changeService(ctx context.Context, id string, edit *change) (err error) {
	deadline := time.Now().Add(changeTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if edit.definition != nil {
		if edit.address, err = r.completeAddress(ctx, edit.definition); err != nil {
			return err
		}
	}
	s := r.retainService(id)
	defer r.releaseService(s)
	if err := s.changeLock.lock(ctx); err != nil {
		return err
	}
	defer s.changeLock.unlock()
	if edit.definition != nil {
		if err := r.resolveOwner(ctx, s); err != nil {
			return fmt.Errorf("the registration is not committed: %w", err)
		}
	}
	if err := r.beginChange(s, edit); err != nil {
		return err
	}
	if edit.definition != nil {
		if err := r.commitChange(s, deadline); err != nil {
			return err
		}
	}
	return r.storeChange(s)
}

func (r *Registry) deregisterService(ctx context.Context, id string) error {
	s := r.retainService(id)
	defer r.releaseService(s)
	if err := s.changeLock.lock(ctx); err != nil {
		return err
	}
	defer s.changeLock.unlock()
	if s.current == nil { // Only the holder of changeLock writes it.
		return refuseUnknownID("service", id)
	}
	return r.storeChange(s)
}

// beginChange sets s.next, and reserves the IDs of its checks. The caller holds changeLock.
func (r *Registry) beginChange(s *serviceState, edit *change) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case edit.removedCheckID != "" && s.current.findCheck(edit.removedCheckID) == nil:
		return refuseUnknownID("check", edit.removedCheckID)
	case edit.definition == nil && s.current == nil:
		return refuseUnknownID("service", s.id)
	}
	for _, d := range edit.addedChecks {
		if owner := r.checkOwners[d.ID]; owner != nil && owner != s {
			return newStatusError(http.StatusConflict, "check %q belongs to service %q", d.ID, owner.id)
		}
	}
	next := edit.buildRegistration(s.current)
	if s.current == nil && len(r.services) > maxServices || len(next.Checks) > maxChecksPerService {
		return newStatusError(http.StatusBadRequest, "a host has at most %d services, and a service at most %d checks", maxServices, maxChecksPerService)
	}
	if s.current == nil {
		next.Host = hostIdentity{r.HostKey, r.hostName}
	}
	s.next = next
	for _, c := range next.Checks {
		r.checkOwners[c.Definition.ID] = s
	}
	if edit.definition != nil {
		s.interruptCommit = func() {} // The first request is not built yet.
	}
	if s.current == nil || next.Name != s.current.Name {
		r.Cluster.HoldInstance(next.Name, next) // The request then belongs to the agent, whose removal and mark apply to it.
	}
	return nil
}

// buildRegistration returns previous, which may be nil, with the change. The caller holds the mutex.
func (edit *change) buildRegistration(previous *registration) *registration {
	next := new(registration)
	if previous != nil {
		next.Definition, next.Name, next.Address, next.Host = previous.Definition, previous.Name, previous.Address, previous.Host
		next.FirstAddress = previous.FirstAddress
		next.Checks = slices.DeleteFunc(slices.Clone(previous.Checks), func(c *check) bool {
			isAdded := slices.ContainsFunc(edit.addedChecks, func(d *checkDefinition) bool { return d.ID == c.Definition.ID })
			return isAdded || edit.replacesChecks || c.Definition.ID == edit.removedCheckID
		})
	}
	if edit.definition != nil {
		next.Definition, next.Address, next.FirstAddress = *edit.definition, edit.address, ""
		if service := edit.definition.getService(); next.Name.Service != service {
			next.Name = schema.InstanceName{Service: service, Instance: generateInstanceID()}
		}
	}
	for _, d := range edit.addedChecks {
		// A registration restarts the timers of its checks. An equal probe that has not failed keeps running, or frequent
		// registrations would cancel each probe before its timeout.
		c := previous.findCheck(d.ID)
		if c == nil || c.Status == critical || d.TTL != 0 || !reflect.DeepEqual(c.Definition, d) {
			c = &check{Definition: d, Status: d.Status}
		}
		next.Checks = append(next.Checks, c)
	}
	return next
}

// inheritResults gives each check of s.next that has not started a whole TTL, and the latest result of the check that it
// replaces. A TTL check and a probe share no result. The caller holds the mutex.
func (s *serviceState) inheritResults() {
	for _, c := range s.next.listChecks() {
		if c.stop != nil {
			continue
		}
		c.restartTTL()
		if replaced := s.current.findCheck(c.Definition.ID); replaced != nil && (replaced.Definition.TTL == 0) == (c.Definition.TTL == 0) {
			c.Status, c.output, c.isUnconfirmed = replaced.Status, replaced.output, replaced.isUnconfirmed
			c.successCount, c.failureCount = replaced.successCount, replaced.failureCount
		}
	}
}

// commitChange registers s.next, or undoes the change. It continues if the caller disconnects, whose timeout may be shorter
// than every commit. The caller holds changeLock.
func (r *Registry) commitChange(s *serviceState, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(r.lifetime, deadline)
	defer cancel()
	isInterrupted, err := r.sendRegistration(ctx, s)
	for isInterrupted {
		isInterrupted, err = r.sendRegistration(ctx, s)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.installRegistration(s, s.current)
		return fmt.Errorf("the registration is not committed: %w", err)
	}
	s.interruptCommit = nil
	r.publishResults(s)
	return nil
}

// sendRegistration commits s.next with the latest results, unless a newer result interrupts that.
func (r *Registry) sendRegistration(ctx context.Context, s *serviceState) (isInterrupted bool, err error) {
	attempt, interrupt := context.WithCancel(ctx)
	defer interrupt()
	r.mutex.Lock()
	s.interruptCommit = interrupt
	s.inheritResults()
	endpoint := s.next.buildEndpoint()
	endpoint.Options.IsUnhealthy = endpoint.Options.IsUnhealthy || s.next.isUnconfirmed()
	operation := &schema.Register{Name: s.next.Name, Address: endpoint.Address, Options: &endpoint.Options}
	r.mutex.Unlock()
	_, err = r.Cluster.ChangeInstance(attempt, operation)
	return err != nil && attempt.Err() != nil && ctx.Err() == nil, err
}

// storeChange stores and installs s.next, or undoes the change. Nil deregisters the service. The caller holds changeLock.
func (r *Registry) storeChange(s *serviceState) error {
	err := s.fileLock.lock(r.lifetime)
	if err == nil {
		defer s.fileLock.unlock()
		err = r.saveRegistration(s, s.next)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.installRegistration(s, s.current)
		return err
	}
	s.inheritResults()
	r.installRegistration(s, s.next)
	return nil
}

func (r *Registry) completeAddress(ctx context.Context, definition *serviceDefinition) (string, error) {
	ip, err := netip.ParseAddr(definition.Address)
	if err != nil { // It is empty.
		if ip, err = r.FindAddress(ctx); err != nil {
			return "", fmt.Errorf("the service has no Address, and the host's is not known: %w", err)
		}
	}
	return formatAddress(ip, definition)
}

func formatAddress(ip netip.Addr, definition *serviceDefinition) (address string, err error) {
	address = netip.AddrPortFrom(ip.Unmap(), uint16(definition.Port)).String()
	if _, err = schema.ParseServiceAddress(address); err == nil && ip.IsUnspecified() {
		err = fmt.Errorf("field Address is %s, expected one that others can reach", ip)
	}
	return address, markBadRequest(err)
}
