package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// An instance has at most one registration of each incarnation of its holder. While one of them has an address, the
// endpoint is the one that compareCandidates prefers. Otherwise any endpoint is a command's.

// A registrationKind orders the registrations of live incarnations, before their ranks do.
type registrationKind uint8

const (
	withoutAddress registrationKind = iota
	unhealthyAddress
	healthyAddress
)

// A registrationLease is what an instance record holds of a registration. A renewal changes nothing else of it.
type registrationLease struct {
	// Index is that of the incarnation.
	Index uint32
	Kind  registrationKind
	// End is in log age, and is no later than the LeaseEnd of the instance.
	End time.Duration
}

func (r *registrationLease) Wire(c *wire.Codec) {
	wire.Uint32(c, &r.Index)
	wire.Uint8(c, &r.Kind)
	schema.WireDuration(c, &r.End)
}

func (r registrationLease) hasAddress() bool { return r.Kind != withoutAddress }

func wireRegistrationLeases(c *wire.Codec, list *immutableList[registrationLease]) {
	wireImmutableList(c, list, MaxLiveIncarnations+1) // setRegistrations keeps at most one that is down
}

func (i *instance) hasRegisteredAddress() bool {
	return slices.ContainsFunc(i.Registrations.listElements(), registrationLease.hasAddress)
}

// hasCommandEndpoint reports whether the instance has an endpoint that belongs to no process.
func (i *instance) hasCommandEndpoint() bool {
	return i.Address != "" && !i.hasRegisteredAddress() && !i.Options.Get().IsMonitored
}

// hasForeignEndpoint reports whether a command has set the endpoint of an instance in which incarnation has no registration.
func (i *instance) hasForeignEndpoint(incarnation *registry.Incarnation) bool {
	return i.hasCommandEndpoint() && i.findRegistration(incarnation) < 0
}

// keepsCommandEndpoint reports whether target has a command's endpoint that remains when incarnation gives up the instance.
func (t *transaction) keepsCommandEndpoint(target *instance, incarnation *registry.Incarnation) bool {
	return target.hasForeignEndpoint(incarnation) || t.rules.ReleaseKeepsCommandEndpoint && target.hasCommandEndpoint()
}

// findRegistration returns the position in Registrations of that of incarnation, or -1.
func (i *instance) findRegistration(incarnation *registry.Incarnation) int {
	return slices.IndexFunc(i.Registrations.listElements(), func(lease registrationLease) bool { return lease.Index == incarnation.Index })
}

func (t *transaction) loadRegistration(target *instance, index uint32) *registry.Registration {
	record, _ := loadRecord[registry.Registration](t.records, registry.MakeRegistrationKey(index, target.key))
	return record
}

// storeRegistration gives a registration of target an address, which may be empty. The caller updates the instance with lease.
func (t *transaction) storeRegistration(target *instance, lease *registrationLease, address string, options *schema.EndpointOptions) {
	switch {
	case address == "":
		lease.Kind, options = withoutAddress, nil
	case options.Get().IsUnhealthy:
		lease.Kind = unhealthyAddress
	default:
		lease.Kind = healthyAddress
	}
	delete(t.indexes.sortedRegistrations, lease.Index)
	t.storeRecord(registry.MakeRegistrationKey(lease.Index, target.key), &registry.Registration{Name: target.Name, Address: address, Options: options})
}

// deleteRegistrations returns leases without those for which isDeleted holds, and deletes their records. Requester
// is the incarnation whose request causes that, or nil.
func (t *transaction) deleteRegistrations(target *instance, leases []registrationLease, requester *registry.Incarnation, isDeleted func(registrationLease) bool) (kept []registrationLease) {
	for _, lease := range leases {
		if isDeleted(lease) {
			t.records.Delete(registry.MakeRegistrationKey(lease.Index, target.key))
			t.noteIncarnationChange(lease.Index, requester == nil || requester.Index != lease.Index)
		} else {
			kept = append(kept, lease)
		}
	}
	return kept
}

// clearRegisteredAddresses precedes a change of the endpoint of target that no incarnation has requested. An endpoint
// that isReplaced deletes those registrations, so that a process which no longer wants one does not release the new endpoint.
func (t *transaction) clearRegisteredAddresses(target *instance, isReplaced bool) {
	if !target.hasRegisteredAddress() {
		return
	}
	if isReplaced {
		target.Registrations = makeImmutableList(t.deleteRegistrations(target, target.Registrations.listElements(), nil, registrationLease.hasAddress))
		return
	}
	leases := slices.Clone(target.Registrations.listElements())
	for position := range leases {
		if lease := &leases[position]; lease.hasAddress() {
			t.storeRegistration(target, lease, "", nil)
			t.noteIncarnationChange(lease.Index, true)
		}
	}
	target.Registrations = makeImmutableList(leases)
}

// getOwnEndpoint returns the address and options that incarnation has registered for target.
func (t *transaction) getOwnEndpoint(target *instance, incarnation *registry.Incarnation) (string, *schema.EndpointOptions) {
	leases, position := target.Registrations.listElements(), target.findRegistration(incarnation)
	switch {
	case position < 0 || !leases[position].hasAddress():
		return "", nil
	case len(leases) == 1: // a renewal reads no further record
		return target.Address, target.Options
	default:
		own := t.loadRegistration(target, incarnation.Index)
		return own.Address, own.Options
	}
}

// checkRegistrant lets an incarnation that is down only correct what it has registered, which stays withdrawn.
func checkRegistrant(request *VerifiedRequest, target *instance, incarnation *registry.Incarnation) *schema.Refusal {
	_, isRegister := request.Operation.(*schema.Register)
	if incarnation.Status == registry.Live || isRegister && target.findRegistration(incarnation) >= 0 {
		return nil
	}
	return schema.Refuse(schema.IncarnationEnded, "incarnation %d of host %s was marked down by entry %d", incarnation.ID, incarnation.Host, incarnation.EndIndex)
}

// extendRegistration creates or extends that of r.incarnation until endAge. Without an address, r keeps the previous
// one while the grant covers it.
func (t *transaction) extendRegistration(r *leaseRequest, endAge time.Duration) {
	target, incarnation := r.target, r.incarnation
	leases, position := slices.Clone(target.Registrations.listElements()), target.findRegistration(incarnation)
	isNew := position < 0
	if isNew {
		leases, position = append(leases, registrationLease{Index: incarnation.Index}), len(leases)
	}
	extendAge(&leases[position].End, endAge)
	ownAddress, ownOptions := t.getOwnEndpoint(target, incarnation)
	hasLostGrant := r.address == "" && ownAddress != "" && !r.grant.coversEndpoint(ownAddress, ownOptions)
	if hasLostGrant {
		t.noteIncarnationChange(incarnation.Index, true)
	}
	if isNew || hasLostGrant || t.changesEndpoint(r) {
		t.storeRegistration(target, &leases[position], r.address, r.options)
	} else if len(leases) == 1 {
		target.Registrations = makeImmutableList(leases)
		return
	}
	t.setRegistrations(target, r.host, leases)
}

// withdrawRegistration clears the address that incarnation has registered. Only another live incarnation's endpoint remains,
// and a foreign one unless the process keeps the instance.
func (t *transaction) withdrawRegistration(target *instance, owner *host, incarnation *registry.Incarnation, keepsInstance bool) {
	leases, isForeign := slices.Clone(target.Registrations.listElements()), !keepsInstance && t.keepsCommandEndpoint(target, incarnation)
	if position := target.findRegistration(incarnation); position >= 0 && leases[position].hasAddress() {
		t.storeRegistration(target, &leases[position], "", nil)
	} else {
		t.chargeRegistrationReads(target)
	}
	t.setRegistrations(target, owner, t.deleteRegistrations(target, leases, incarnation, func(lease registrationLease) bool {
		return lease.Index != incarnation.Index && t.getStatus(lease) == registry.Down
	}))
	if !target.hasRegisteredAddress() && !isForeign {
		t.withdrawEndpoint(target)
	}
}

// chargeRegistrationReads counts each registration of target toward the host's operations, for a removal that finds nothing of its author.
// Every other request that reads many takes a token of the host's allowance, or undoes one that has.
func (t *transaction) chargeRegistrationReads(target *instance) {
	t.work.registrationReadCount += len(target.Registrations.listElements())
}

// dropRegistrations deletes those of target for which isDeleted holds, and updates its endpoint. Requester may be nil.
func (t *transaction) dropRegistrations(target *instance, requester *registry.Incarnation, isDeleted func(registrationLease) bool) {
	if leases := target.Registrations.listElements(); len(leases) > 0 {
		t.setRegistrations(target, t.loadHolder(target), t.deleteRegistrations(target, leases, requester, isDeleted))
	}
}

func (t *transaction) getStatus(lease registrationLease) registry.Status {
	record := t.peekIncarnation(lease.Index)
	return record.Status
}

// hasRegistration reports whether target has one of an incarnation with status, other than excluded, which may be nil.
func (t *transaction) hasRegistration(target *instance, status registry.Status, excluded *registry.Incarnation) bool {
	return slices.ContainsFunc(target.Registrations.listElements(), func(lease registrationLease) bool {
		return (excluded == nil || lease.Index != excluded.Index) && t.getStatus(lease) == status
	})
}

// A candidate is a registration with its incarnation.
type candidate struct {
	registrationLease
	incarnation *registry.Incarnation
}

// compareCandidates prefers a live incarnation, then a healthy address, then any address, and then the newer process.
func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.incarnation.Status, a.incarnation.Status), cmp.Compare(a.Kind, b.Kind),
		cmp.Compare(a.incarnation.Rank, b.incarnation.Rank), cmp.Compare(a.incarnation.ID, b.incarnation.ID))
}

// setRegistrations makes leases those of target, which owner holds, and shows the preferred one. It deletes every
// other one whose incarnation is down. The caller then stores target. Owner changes only if a registration
// replaces an endpoint of state version 3.
func (t *transaction) setRegistrations(target *instance, owner *host, leases []registrationLease) {
	var best candidate
	var downIndexes []uint32
	for position, lease := range leases {
		incarnation := t.peekIncarnation(lease.Index)
		if incarnation.Status == registry.Down {
			downIndexes = append(downIndexes, lease.Index)
		}
		if next := (candidate{lease, incarnation}); position == 0 || compareCandidates(next, best) > 0 {
			best = next
		}
	}
	hadAddress := target.hasRegisteredAddress()
	target.Registrations = makeImmutableList(t.deleteRegistrations(target, leases, nil, func(lease registrationLease) bool {
		return lease.Index != best.Index && slices.Contains(downIndexes, lease.Index)
	}))
	if best.hasAddress() {
		shown := t.loadRegistration(target, best.Index)
		t.showEndpoint(target, owner, shown.Address, shown.Options, best.incarnation.Status == registry.Down)
	} else if hadAddress {
		t.showEndpoint(target, owner, "", nil, false)
	}
}

func (t *transaction) showEndpoint(target *instance, owner *host, address string, options *schema.EndpointOptions, isDown bool) {
	if address == target.Address && options.Equal(target.Options) && isDown == target.IsHostDown && len(target.Standbys.listElements()) == 0 {
		return
	}
	previous := *target
	t.countSenderEndpoints(owner, previous.listSenderIDs(), -1)
	target.Address, target.Options, target.Standbys, target.IsHostDown = address, options, standbyList{}, isDown
	t.publishEndpoint(&previous, target, owner.Datacenter)
}
