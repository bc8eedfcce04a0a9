package state

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// A leaseRequest is an Issue or a Register with the records that it concerns.
type leaseRequest struct {
	*VerifiedRequest
	target *instance
	host   *host
	grant  *parsedGrant
	// incarnation is nil for a command. Address may be empty, and options nil.
	incarnation *registry.Incarnation
	address     string
	options     *schema.EndpointOptions
	// standbys are those that state version 3 keeps.
	standbys standbyList
	// moveMark is 0, unless the request takes target from a host that the entry at that index has marked down.
	moveMark int64
	// lifetime is that of the certificate of an Issue.
	lifetime time.Duration
}

func (r *leaseRequest) isMove() bool { return r.moveMark != 0 }

// planLease plans an Issue or a Register.
func (t *transaction) planLease(request *VerifiedRequest, target *instance, id schema.IncarnationID, address string, options *schema.EndpointOptions) (effect, *schema.Refusal) {
	if options != nil && !t.rules.HasEndpointOptions {
		return nil, schema.Refuse(schema.Conflict, "endpoint options need state version 2, and the cluster has version 1")
	}
	if options != nil && !t.rules.HasLabels && !options.Labels.IsEmpty() {
		return nil, schema.Refuse(schema.Conflict, "tags and metadata need state version 4")
	}
	host, grant, refusal := t.loadAuthorHostInto(&t.scratch.author, request)
	if refusal != nil {
		return nil, refusal
	}
	incarnation, refusal := t.loadOwnIncarnation(host, id)
	if incarnation != nil {
		refusal = checkRegistrant(request, target, incarnation)
	}
	if refusal != nil {
		return nil, refusal
	}
	r := &t.scratch.lease
	*r = leaseRequest{request, target, host, grant, incarnation, address, options, t.chooseStandbys(target, host, address, options), t.findMoveMark(target, host), 0}
	if issue, isIssue := request.Operation.(*schema.Issue); isIssue {
		r.lifetime = t.chooseLifetime(r, issue)
	}
	if refusal := cmp.Or(t.checkLease(r), t.checkRewriteRate(r), t.chargeHost(host, grant)); refusal != nil {
		return nil, refusal
	}
	if t.scratch.applyLease == nil {
		t.scratch.applyLease = func() { t.extendLease(r) }
	}
	return t.scratch.applyLease, nil
}

// changesEndpoint reports whether r differs from what its author has registered.
func (t *transaction) changesEndpoint(r *leaseRequest) bool {
	address, options := r.target.Address, r.target.Options
	if r.incarnation != nil {
		address, options = t.getOwnEndpoint(r.target, r.incarnation)
	} else if r.target.hasRegisteredAddress() {
		address = ""
	}
	return r.address != "" && (r.address != address || !r.options.Equal(options))
}

// checkLease also charges the allowance of r.host, which only an effect stores.
func (t *transaction) checkLease(r *leaseRequest) *schema.Refusal {
	target, host, grant := r.target, r.host, r.grant
	var moveRefusal *schema.Refusal
	if r.isMove() {
		// A request from before the mark was refused, and a liar may have kept it. The revocations count
		// as releases, or two hosts could fill the CRL.
		moveRefusal = cmp.Or(checkSequence(r.VerifiedRequest, computeMaxSequenceBefore(r.moveMark), "instance", &target.Name), t.chargeReleasedCertificates(host, grant, target))
		target = new(*target)
		target.Host, target.Certificates, target.Registrations = "", nil, immutableList[registrationLease]{}
	}
	refusal := cmp.Or(checkNoApprovals(r.VerifiedRequest), grant.checkName(host, target.Name), t.checkNameLength(target.Name), grant.checkAddress(r.address), grant.checkAliases(r.options),
		t.checkInstance(r.VerifiedRequest, target, host, r.isMove() || t.changesEndpoint(r)), host.checkSenderLimit(target, r.options, r.standbys))
	if refusal == nil && target.Host == "" {
		refusal = grant.checkInstanceCount(host)
	}
	issue, isIssue := r.Operation.(*schema.Issue)
	if isIssue {
		refusal = cmp.Or(refusal, t.checkTerms(issue, host, grant), t.checkIssuerChoice(r, issue), checkMaxLifetime(grant.name, &grant.Grant, t.computeMinLifetime()))
	}
	if isIssue && issue.IsExclusive && refusal == nil {
		refusal = t.checkExclusiveIssue(r)
	}
	if r.incarnation != nil && exceedsUnchargedRegistrations(target, r.incarnation) {
		refusal = cmp.Or(refusal, t.chargeAllowance(host, grant, target, t.seal.Age+t.cluster.Parameters.CertificateLifetime))
	} else if isIssue && t.exceedsUnchargedCertificates(target) {
		refusal = cmp.Or(refusal, t.chargeAllowance(host, grant, target, t.seal.Age+r.lifetime))
	}
	return cmp.Or(refusal, moveRefusal)
}

func (t *transaction) extendLease(r *leaseRequest) {
	target, host := r.target, r.host
	if r.isMove() {
		t.evictHolder(target)
	}
	if target.Host == "" {
		target.Host, target.LastHost = host.Name, ""
		if t.rules.ReleaseEndsLeaseTerm {
			target.LeaseEnd = 0
		}
		host.InstanceCount++
		t.indexes.addOwnership(host.Name, target.key)
	}
	endAge := t.seal.Age + t.cluster.Parameters.CertificateLifetime
	extendAge(&target.LeaseEnd, endAge)
	if issue, isIssue := r.Operation.(*schema.Issue); isIssue {
		t.chooseTerms(issue, host, r.grant)
		t.issuance = t.makeIssuanceForRequest(issue, r.lifetime)
		t.addCertificate(target, issuedCertificate{t.getNextIndex(), t.issuance.NotAfter, t.seal.Age + r.lifetime})
	}
	t.updateLeasedEndpoint(r, endAge)
	t.recordInstanceRequest(r.VerifiedRequest, target)
	t.recordMonitoredRequest(r.VerifiedRequest, host, r.options)
	if r.incarnation == nil && host.MarkIndex != 0 && r.Sequence > computeMaxSequenceBefore(host.MarkIndex) {
		t.setHostLiveness(host, host.LiveCount, 0) // a command has run on the host since the mark
	}
	t.storeHost(host)
}

func (t *transaction) updateLeasedEndpoint(r *leaseRequest, endAge time.Duration) {
	target := r.target
	if r.incarnation != nil {
		t.extendRegistration(r, endAge)
	} else if t.changesEndpoint(r) || r.address != "" && r.standbys != target.Standbys {
		t.setEndpoint(target, r.host, r.address, r.options, r.standbys)
	}
	if r.address == "" && target.Address != "" && t.rules.EndsAuthorityWithGrant && !target.hasRegisteredAddress() && !r.grant.coversEndpoint(target.Address, target.Options) {
		t.setEndpoint(target, r.host, "", nil, standbyList{}) // or the extended lease would outlast its grant
	}
}

// A removal is the author of a Deregister or a Release. Its fields are nil for an operator, and incarnation also for a command.
type removal struct {
	host        *host
	grant       *parsedGrant
	incarnation *registry.Incarnation
}

// authorizeRemoval applies the checks that a Deregister and a Release share, except for the host's rate.
func (t *transaction) authorizeRemoval(request *VerifiedRequest, target *instance, id schema.IncarnationID, changesEndpoint bool) (r removal, refusal *schema.Refusal) {
	if t.rules.HasRelease && id == 0 && t.isOperatorRequest(request) {
		return r, t.checkOperatorRemoval(request, target)
	}
	if r.host, r.grant, refusal = t.loadAuthorHost(request); refusal != nil {
		return r, refusal
	}
	r.incarnation, refusal = t.loadOwnIncarnation(r.host, id)
	if target.Host != r.host.Name { // a host may withdraw its own endpoint after losing the grant
		refusal = cmp.Or(refusal, r.grant.checkName(r.host, target.Name))
	}
	checked := *target // the holder of a revoked instance may still remove it
	checked.Revoked = target.Revoked && (target.Host != r.host.Name || !t.rules.RemovesRevokedInstances)
	return r, cmp.Or(checkNoApprovals(request), refusal, t.checkInstance(request, &checked, r.host, changesEndpoint))
}

// planDeregister leaves a tombstone even for an unknown instance, whose Register may be delayed.
func (t *transaction) planDeregister(request *VerifiedRequest, target *instance, o *schema.Deregister) (effect, *schema.Refusal) {
	r, refusal := t.authorizeRemoval(request, target, o.Incarnation, target.Address != "")
	if refusal == nil && r.host != nil {
		refusal = t.chargeHost(r.host, r.grant)
	}
	return func() {
		if r.host != nil {
			if target.Host == "" && t.rules.ExpiresHosts {
				target.LastHost = r.host.Name
			}
			t.storeHost(r.host)
		}
		if r.incarnation != nil {
			t.withdrawRegistration(target, r.host, r.incarnation, o.KeepsInstance)
		} else {
			t.withdrawEndpoint(target)
		}
		t.recordInstanceRequest(request, target)
	}, refusal
}

// checkInstance lets only an author who has seen the instance's latest entry change its endpoint. Sequence
// numbers alone do not order the requests of two processes, so a withheld one could undo a later one.
func (t *transaction) checkInstance(request *VerifiedRequest, target *instance, host *host, changesEndpoint bool) *schema.Refusal {
	switch {
	case target.Revoked:
		return schema.Refuse(schema.Unauthorized, "instance %s is revoked: use another instance ID", target.Name)
	case target.Host != "" && target.Host != host.Name:
		return cmp.Or(t.checkLeasesHaveEnded(target.Host), t.refuseHeldInstance(target))
	case changesEndpoint && t.rules.SequencesByLogSize:
		return checkSequence(request, computeMaxSequenceBefore(target.LatestIndex), "instance", &target.Name)
	default:
		return checkSequence(request, target.Sequence, "instance", &target.Name)
	}
}
