package consul

import (
	"cmp"
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/lomafreight/septet/schema"
)

// This file keeps the registrations in step with the host: its address can change, and its files can be copied to another.

const (
	addressInterval = 5 * time.Second
	// ownerRetryDelay follows a failed read, which dials every replica.
	ownerRetryDelay = 10 * time.Second
)

// A hostIdentity is zero in the files of earlier programs. Name is also empty until the cluster has supplied it.
type hostIdentity struct{ Key, Name string }

func (r *Registry) isOwn(s *registration) bool { return s.Host.Key == r.HostKey }

// listServiceIDs calls isSelected with the mutex.
func (r *Registry) listServiceIDs(isSelected func(*registration) bool) (ids []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, s := range r.services {
		if s.current != nil && isSelected(s.current) {
			ids = append(ids, id)
		}
	}
	return ids
}

// editServices calls edit concurrently, with changeLock, for each of ids that is still registered. It skips one whose
// running change exceeds changeTimeout.
func (r *Registry) editServices(ids []string, edit func(*serviceState)) {
	ctx, cancel := context.WithTimeout(r.lifetime, changeTimeout)
	defer cancel()
	var edits sync.WaitGroup
	defer edits.Wait()
	for _, id := range ids {
		edits.Go(func() {
			s := r.retainService(id)
			defer r.releaseService(s)
			if s.changeLock.lock(ctx) != nil {
				return
			}
			defer s.changeLock.unlock()
			if s.current != nil {
				edit(s)
			}
		})
	}
}

// updateDefaultAddresses gives a service that names no address the one that it was registered with while the host has that,
// and otherwise the host's current one. It changes nothing while that is unknown.
func (r *Registry) updateDefaultAddresses() {
	if len(r.listServiceIDs(func(s *registration) bool { return s.Definition.Address == "" })) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.lifetime, addressInterval)
	defer cancel()
	ip, err := r.FindAddress(ctx)
	if err != nil {
		return
	}
	hasAddress := map[netip.Addr]bool{ip: true}
	findChange := func(s *registration) (address string, isChanged bool) { // The caller holds the mutex.
		if s.Definition.Address != "" {
			return "", false
		}
		first, _ := netip.ParseAddrPort(cmp.Or(s.FirstAddress, s.Address)) // An invalid one is not the host's.
		if _, isKnown := hasAddress[first.Addr()]; !isKnown {
			hasAddress[first.Addr()] = first.IsValid() && r.HasAddress(first.Addr())
		}
		chosen := ip
		if hasAddress[first.Addr()] {
			chosen = first.Addr()
		}
		address, err := formatAddress(chosen, &s.Definition)
		return address, err == nil && address != s.Address
	}
	ids := r.listServiceIDs(func(s *registration) bool {
		_, isChanged := findChange(s)
		return isChanged
	})
	r.editServices(ids, func(s *serviceState) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		current := s.current
		address, isChanged := findChange(current)
		if !isChanged {
			return
		}
		r.Logger.Info("the host has a new address", "id", s.id, "previous", current.Address, "address", address)
		// The previous endpoint would stay in its instance if the cluster refused the new address.
		if r.isOwn(current) {
			r.Cluster.RemoveInstance(current.Name)
		}
		current.Name.Instance = generateInstanceID()
		current.FirstAddress = cmp.Or(current.FirstAddress, current.Address)
		current.Address, s.isUnsaved = address, true
		r.holdInstance(current)
	})
}

// resolveOwners decides on each registration that another key has stored, and adds the host's name to the others.
func (r *Registry) resolveOwners() {
	// The reads are made without changeLock, so that a deregistration does not wait for a quorum.
	var foreignName schema.InstanceName
	foreignIDs := r.listServiceIDs(func(s *registration) bool {
		if !r.isOwn(s) {
			foreignName = s.Name
		}
		return !r.isOwn(s)
	})
	if len(foreignIDs) > 0 {
		if _, err := r.Cluster.CheckInherited(r.lifetime, foreignName); err != nil { // Later calls return at once.
			return
		}
		r.editServices(foreignIDs, func(s *serviceState) { // The next pass repeats a failure.
			if s.current.Host.Name == "" {
				_ = r.resolveOwner(r.lifetime, s)
			} else {
				_ = r.resolveInherited(r.lifetime, s)
			}
		})
	}
	ids := r.listServiceIDs(func(s *registration) bool { return !r.isOwn(s) || s.Host.Name == "" })
	if len(ids) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.lifetime, changeTimeout)
	defer cancel()
	if _, err := r.ensureHostName(ctx); err != nil {
		r.Logger.Warn("cannot read the host's name for the registrations of Consul's API", "error", err)
		r.sleep(ownerRetryDelay)
		return
	}
	r.editServices(ids, func(s *serviceState) { _ = r.resolveOwner(r.lifetime, s) })
}

func (r *Registry) ensureHostName(ctx context.Context) (name string, err error) {
	r.mutex.Lock()
	name = r.hostName
	r.mutex.Unlock()
	if name != "" {
		return name, nil
	}
	if name, err = r.ReadHostName(ctx); err != nil {
		return "", err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hostName = name
	return name, nil
}

// resolveInherited makes s.current the host's own if the host holds its instance. The caller holds changeLock.
func (r *Registry) resolveInherited(ctx context.Context, s *serviceState) error {
	if s.current == nil || r.isOwn(s.current) {
		return nil
	}
	isInherited, err := r.Cluster.CheckInherited(ctx, s.current.Name)
	if err == nil && isInherited {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.adoptRegistration(s)
	}
	return err
}

// resolveOwner leaves s with a registration of this host, or with none. It waits for the cluster only if another key has
// stored that. The caller holds changeLock.
func (r *Registry) resolveOwner(ctx context.Context, s *serviceState) error {
	if err := r.resolveInherited(ctx, s); err != nil || s.current == nil {
		return err
	}
	if !r.isOwn(s.current) && s.current.Host.Name != "" {
		if _, err := r.ensureHostName(ctx); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch stored := &s.current.Host; {
	case r.isOwn(s.current):
		s.isUnsaved = s.isUnsaved || stored.Name != r.hostName
		stored.Name = r.hostName
	case stored.Name != "" && stored.Name != r.hostName:
		r.Logger.Warn("discarding a registration of another host", "id", s.id, "host", stored.Name)
		r.installRegistration(s, nil)
		s.isUnsaved = true
	default: // The instance has ended, or is that of a host whose name was not stored.
		s.current.Name.Instance = generateInstanceID()
		r.adoptRegistration(s)
	}
	return nil
}

// adoptRegistration is called with changeLock and the mutex.
func (r *Registry) adoptRegistration(s *serviceState) {
	s.current.Host, s.isUnsaved = hostIdentity{r.HostKey, r.hostName}, true
	r.holdInstance(s.current)
}
