package state

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// A revocation record is one entry of the CRL. Its key sorts by the certificate's index.
type revocation struct {
	issuedCertificate
	Time schema.Timestamp
}

func (r *revocation) Wire(c *wire.Codec) {
	r.issuedCertificate.Wire(c)
	r.Time.Wire(c)
}

// loadRevocationTarget returns an instance that scope covers, and that has a record or pages. A revocation ignores
// the instance's sequence number, or a host could escape it by sending requests.
func (t *transaction) loadRevocationTarget(scope scope, name schema.InstanceName) (*instance, *schema.Refusal) {
	target, found := loadInstance(t.records, name)
	refusal := scope.checkPatterns(name.Service)
	if refusal == nil && !found && (!t.rules.SurvivesClockCorrections || len(t.listCertificatePages(target.key)) == 0) {
		refusal = schema.Refuse(schema.NotFound, "instance %s does not exist", name)
	}
	return target, refusal
}

func (t *transaction) planRevokeCertificate(scope scope, o *schema.RevokeCertificate) (effect, *schema.Refusal) {
	target, refusal := t.loadRevocationTarget(scope, o.Name)
	if refusal != nil {
		return nil, refusal
	}
	certificates := t.listCertificates(target)
	position := slices.IndexFunc(certificates, func(c issuedCertificate) bool { return c.Index == o.Index })
	if position < 0 {
		return nil, schema.Refuse(schema.NotFound, "entry %d is not an unexpired certificate of instance %s", o.Index, o.Name)
	}
	return func() {
		t.revokeCertificate(certificates[position])
		if !o.KeepInstance {
			// The lease stays, so that the instance's other certificates can still be revoked.
			target.Revoked = true
			t.withdrawEndpoint(target)
			t.storeInstance(target)
		}
	}, nil
}

func (t *transaction) planRevokeInstance(scope scope, o *schema.RevokeInstance) (effect, *schema.Refusal) {
	target, refusal := t.loadRevocationTarget(scope, o.Name)
	return func() {
		target.Revoked = true
		t.revokeCertificates(t.listCertificates(target))
		t.endLease(target)
	}, refusal
}

func (t *transaction) planRevokeHost(request *VerifiedRequest, scope scope, o *schema.RevokeHost) (effect, *schema.Refusal) {
	record, found := loadHost(t.records, o.Host)
	if !found {
		return nil, schema.Refuse(schema.NotFound, "host %q does not exist", o.Host)
	}
	refusal := cmp.Or(scope.checkPatterns(t.loadGrant(record.Group).Services...), checkSequence(request, record.RevocationSequence, "host", o.Host))
	if refusal = cmp.Or(refusal, t.revocationRefusals[request.ID]); refusal != nil { // before the leases are read, since a faulty member can repeat a refused request
		return nil, refusal
	}
	leases := t.listLeases(o.Host)
	for _, target := range leases {
		if t.rules.EndsAuthorityWithGrant { // the host may hold leases from a wider grant
			refusal = cmp.Or(refusal, scope.checkPatterns(target.Name.Service))
		}
	}
	released, releasedRefusal := t.listReleasedCertificates(record, scope)
	if refusal = cmp.Or(refusal, releasedRefusal); refusal != nil && t.rules.BoundsEndpointWork {
		if t.revocationRefusals == nil {
			t.revocationRefusals = map[schema.Hash]*schema.Refusal{}
		}
		t.revocationRefusals[request.ID] = refusal
	}
	return func() {
		record.RevocationSequence = t.computeLastSequence(request)
		isFirstRevocation := !record.Revoked || record.IsAbsent
		if isFirstRevocation {
			for _, key := range record.listTokens() {
				t.countRevokedHost(key)
			}
		}
		if t.rules.TracksHostTokens && (isFirstRevocation || record.RevocationIndex == 0) {
			record.RevocationIndex = t.getNextIndex()
		}
		record.IsAbsent = false
		t.endEnrolment(record)
		t.revokeCertificates(released)
		for _, target := range leases {
			t.revokeCertificates(t.listLeaseCertificates(target))
		}
		t.endRevokedLeases(o.Host, 0)
	}, refusal
}

func (t *transaction) planRevokeHostAndTokens(request *VerifiedRequest, scope scope, o *schema.RevokeHostAndTokens) (effect, *schema.Refusal) {
	if !t.rules.TracksHostTokens {
		return nil, schema.Refuse(schema.Conflict, "revoking a host together with its tokens needs state version 3")
	}
	revokeHost, refusal := t.planRevokeHost(request, scope, &o.RevokeHost)
	if refusal != nil {
		return nil, refusal
	}
	record, _ := loadHost(t.records, o.Host)
	return func() {
		revokeHost()
		for _, key := range record.listTokens() {
			if t.isTokenUsable(key) {
				revokeToken, _ := t.planRevokeToken(scope, &schema.RevokeToken{TokenKey: key}) // scope covers its group, which is the host's
				revokeToken()
			}
		}
	}, nil
}

// listReleasedCertificates returns those that the name of record has released and that scope covers. It refuses
// if scope omits a valid one of the latest enrolment. Those of earlier hosts of the name must not keep an operator from revoking its own.
func (t *transaction) listReleasedCertificates(record *host, scope scope) (certificates []issuedCertificate, refusal *schema.Refusal) {
	isOwnAndValid := func(certificate issuedCertificate) bool {
		_, isRevoked := t.records.Get(kindRevocation.orderedKey(certificate.Index))
		// The latest enrolment or revocation has set RevocationSequence.
		return certificate.Index >= schema.SequenceLogSize(record.RevocationSequence) && !t.hasExpired(certificate) && !isRevoked
	}
	for _, page := range t.listCertificatePages(record.recordKey) {
		for position, certificate := range page.Certificates {
			if t.rules.SharesReleasedPages && t.hasExpired(certificate) { // its page lasts as long as the others
				if t.rules.SurvivesClockCorrections { // The CRL omits it, unless a correction makes it valid again.
					certificates = append(certificates, certificate)
				}
				continue
			}
			service := page.getService(position)
			if scopeRefusal := scope.checkPatterns(service); service == "" || scopeRefusal == nil {
				certificates = append(certificates, certificate)
			} else if isOwnAndValid(certificate) {
				refusal = cmp.Or(refusal, scopeRefusal)
			}
		}
	}
	return certificates, refusal
}

// listLeases returns the instances that a host holds, in key order. A dry run has no index to find them.
func (t *transaction) listLeases(hostName string) (leases []*instance) {
	if t.indexes == nil {
		return nil
	}
	for _, key := range t.indexes.listOwned(hostName) {
		if value, found := t.records.Get(key); found {
			if target := decodeInstance(key, value); target.Host == hostName {
				leases = append(leases, target)
			}
		}
	}
	return leases
}

func (t *transaction) revokeCertificates(certificates []issuedCertificate) {
	for _, certificate := range certificates {
		t.revokeCertificate(certificate)
	}
}

// revokeCertificate adds certificate to the CRL, unless it is there.
func (t *transaction) revokeCertificate(certificate issuedCertificate) {
	key := kindRevocation.orderedKey(certificate.Index)
	if _, found := t.records.Get(key); found {
		return
	}
	revocationTime := t.makeIssuance().NotBefore // no later than the CRL's thisUpdate
	if !t.rules.BackdatesRevocations {
		revocationTime = truncateToSecond(t.seal.Time)
	}
	t.storeRecord(key, &revocation{certificate, revocationTime})
	t.revocationsChanged, t.revokedIndexes = true, append(t.revokedIndexes, certificate.Index)
}

// publishRevocationList appends a CRL entry if one is due. Revocation records change only in a
// batch that does so or while there is no CRL, which is why the latest CRL can be derived from any later state.
func (t *transaction) publishRevocationList() {
	if t.cluster.Membership.Authority == nil || t.cluster.getRoots().isReplacing() || !t.isRevocationListDue() {
		return
	}
	issuance := t.makeListIssuance()
	if issuance.NotBefore > t.seal.Time {
		return
	}
	t.appendPublication(issuance)
	if t.announcesRevocationLists() {
		t.storeEndpoint(nametrie.MakeRevocationListEndpoint(t.publication.Index))
	}
}

// announcesRevocationLists already holds in the batch that ends state version 1, so that every seal
// of a later version names its CRL.
func (t *transaction) announcesRevocationLists() bool {
	return t.cluster.getRules().AnnouncesRevocationLists
}

func (t *transaction) isRevocationListDue() bool {
	if t.revocationsChanged || t.cluster.RevocationList == nil {
		return true
	}
	// New parameters may have another state version or certificate lifetime.
	if t.announcesRevocationLists() && t.cluster.Parameters != t.base.cluster.Parameters {
		return true
	}
	if t.hasLossVote { // its loss may cover the next CRL number
		return false
	}
	last := &t.cluster.RevocationList.Entry
	lifetime := last.NotAfter - last.NotBefore
	// A CRL outlasts the renewal, at up to 60% of its lifetime, of every certificate that is delivered with it.
	if t.rules.RenewsRevocationListEarly && t.makeIssuance().NotBefore >= last.NotBefore+lifetime/4 {
		return true
	}
	return t.seal.Time < last.NotBefore || t.seal.Time >= last.NotBefore+lifetime/2
}

// extendRevocation keeps the serial number of certificate in the CRL until it expires, if it is there.
func (t *transaction) extendRevocation(certificate issuedCertificate) (isRevoked bool) {
	key := kindRevocation.orderedKey(certificate.Index)
	value, found := t.records.Get(key)
	if found {
		record := decodeRecord[revocation](value)
		record.NotAfter, record.EndAge = max(record.NotAfter, certificate.NotAfter), max(record.EndAge, certificate.EndAge)
		t.storeRecord(key, record)
	}
	return found
}
