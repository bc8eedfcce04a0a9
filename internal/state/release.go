package state

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A Release ends a lease without revoking its certificates, which would send a CRL to every host at the end
// of every job. They stay in the instance record, and the host gets pages of them, so that revoking either
// still lists them. See journal/instance-release.md.

// planRelease only deletes the registration of an incarnation while another live one has the instance, or its endpoint is a command's.
func (t *transaction) planRelease(request *VerifiedRequest, target *instance, id schema.IncarnationID) (effect, *schema.Refusal) {
	if !t.rules.HasRelease {
		return nil, schema.Refuse(schema.Conflict, "releasing an instance needs state version 2, and the cluster has version 1")
	}
	r, refusal := t.authorizeRemoval(request, target, id, true)
	if refusal != nil || r.host == nil {
		return func() { t.releaseLease(request, target) }, refusal
	}
	keepsLease := r.incarnation != nil && (t.keepsCommandEndpoint(target, r.incarnation) || t.hasRegistration(target, registry.Live, r.incarnation))
	if !keepsLease {
		refusal = t.chargeReleasedCertificates(r.host, r.grant, target)
	}
	return func() {
		t.storeHost(r.host)
		if r.incarnation != nil {
			if target.findRegistration(r.incarnation) < 0 {
				t.chargeRegistrationReads(target)
			}
			t.dropRegistrations(target, r.incarnation, func(lease registrationLease) bool { return lease.Index == r.incarnation.Index })
		}
		if keepsLease {
			t.recordInstanceRequest(request, target)
		} else {
			target.LastHost = r.host.Name
			t.releaseLease(request, target)
		}
	}, cmp.Or(refusal, t.chargeHost(r.host, r.grant))
}

func (t *transaction) isOperatorRequest(request *VerifiedRequest) bool {
	return loadPrincipal(t.records, request.Author).isOperatorOrAdmin()
}

// checkOperatorRemoval authorizes an operator's Deregister or Release, whose author must have seen the instance's latest entry.
func (t *transaction) checkOperatorRemoval(request *VerifiedRequest, target *instance) *schema.Refusal {
	scope, refusal := t.loadAuthorScope(request)
	refusal = cmp.Or(refusal, scope.checkPatterns(target.Name.Service))
	if refusal == nil && target.Host == "" {
		refusal = schema.Refuse(schema.NotFound, "no host holds instance %s", target.Name)
	}
	return cmp.Or(refusal, checkSequence(request, computeMaxSequenceBefore(target.LatestIndex), "instance", &target.Name))
}

func (t *transaction) releaseLease(request *VerifiedRequest, target *instance) {
	if target.Host != "" {
		t.storeReleasedCertificates(kindHost.nameKey(target.Host), target.Name.Service, t.listLeaseCertificates(target))
	}
	// A withheld renewal must not take the lease again.
	target.ReleaseIndex, target.Sequence = t.getNextIndex(), computeMaxSequenceBefore(t.getNextIndex())
	t.endLease(target)
	t.recordInstanceRequest(request, target)
}

func (t *transaction) storeReleasedCertificates(hostKey trie.Key, service string, certificates []issuedCertificate) {
	if t.rules.SharesReleasedPages {
		for _, certificate := range certificates {
			t.addToOpenPage(hostKey, service, certificate)
		}
		return
	}
	for chunk := range slices.Chunk(certificates, certificatesPerPage) {
		page := &certificatePage{Certificates: chunk}
		if t.rules.ScopesReleasedCertificates {
			page.Service = service
		}
		t.storeCertificatePage(hostKey, page)
	}
}

// openPageFlag is above every index, and is part of the number of an open page.
const openPageFlag = 1 << 63

// addToOpenPage adds a released certificate to the page of those of the host that expire at about the same age.
// A full page moves to an unused key.
func (t *transaction) addToOpenPage(hostKey trie.Key, service string, certificate issuedCertificate) {
	if t.forgetIfExpired(certificate) {
		return
	}
	certificate = t.postponeExpiry(certificate)
	key := makePageKey(hostKey, openPageFlag|uint64(roundUpExpiry(t.seal.Age, certificate.EndAge)))
	page, found := loadRecord[certificatePage](t.records, key)
	page.Certificates = append(page.Certificates, certificate)
	page.Services = makeImmutableList(append(page.Services.listElements(), serviceName(service)))
	if len(page.Certificates) == certificatesPerPage {
		t.records.Delete(key)
		t.storeCertificatePage(hostKey, page)
		return
	}
	t.storeRecord(key, page)
	if !found {
		t.indexes.addTimer(page.getDeadline(), key)
	}
}

func (i *instance) belongsToLease(certificate issuedCertificate) bool {
	return certificate.Index > i.ReleaseIndex
}

// listLeaseCertificates is listCertificates without those of released leases.
func (t *transaction) listLeaseCertificates(target *instance) []issuedCertificate {
	return slices.DeleteFunc(t.listCertificates(target), func(c issuedCertificate) bool { return !target.belongsToLease(c) })
}
