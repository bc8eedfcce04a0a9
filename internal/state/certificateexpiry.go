package state

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A certificate that was issued while all clocks were ahead reaches its EndAge before its NotAfter. Leases and tombstones
// end by age alone, so from then on it waits in pages, whose expiry is postponed.

// maxPostponement bounds one postponement, since NotAfter may be further ahead than a Duration can express.
const maxPostponement = 24 * time.Hour

// computeEarliestClock returns the time of the slowest clock that could accept the batch.
func (t *transaction) computeEarliestClock() schema.Timestamp {
	return t.seal.Time - toMilliseconds(t.cluster.Parameters.MaxClockSkew)
}

// hasExpired reports whether the state may forget certificate.
func (t *transaction) hasExpired(certificate issuedCertificate) bool {
	return certificate.EndAge < t.seal.Age && (!t.rules.SurvivesClockCorrections || certificate.NotAfter < t.computeEarliestClock())
}

// forgetIfExpired calls forgetCertificate if certificate has expired, and reports that.
func (t *transaction) forgetIfExpired(certificate issuedCertificate) bool {
	isExpired := t.hasExpired(certificate)
	if isExpired {
		t.forgetCertificate(certificate)
	}
	return isExpired
}

// postponeExpiry returns an unexpired certificate with an EndAge that the age has not passed.
func (t *transaction) postponeExpiry(certificate issuedCertificate) issuedCertificate {
	if certificate.EndAge < t.seal.Age {
		certificate.EndAge = t.seal.Age + toDuration(min(certificate.NotAfter-t.computeEarliestClock(), toMilliseconds(maxPostponement)))
	}
	return certificate
}

// expirePage keeps only the unexpired certificates of a page whose deadline has passed.
func (t *transaction) expirePage(key trie.Key, page *certificatePage) {
	kept := &certificatePage{pageServices: pageServices{Service: page.Service}}
	var services []serviceName
	for position, certificate := range page.Certificates {
		if t.forgetIfExpired(certificate) {
			continue
		}
		kept.Certificates = append(kept.Certificates, t.postponeExpiry(certificate))
		if position < len(page.Services.listElements()) {
			services = append(services, serviceName(page.getService(position)))
		}
	}
	if len(kept.Certificates) == 0 {
		t.records.Delete(key)
		return
	}
	kept.Services = makeImmutableList(services)
	t.storeRecord(key, kept)
	t.indexes.addTimer(kept.getDeadline(), key)
}

// retainLapsedCertificates precedes the end of a lease that has lapsed. It keeps the unexpired certificates revocable through the
// holder and through the instance.
func (t *transaction) retainLapsedCertificates(target *instance) {
	if !t.rules.SurvivesClockCorrections {
		return
	}
	t.storeReleasedCertificates(kindHost.nameKey(target.Host), target.Name.Service, slices.DeleteFunc(t.listLeaseCertificates(target), t.hasExpired))
	t.pageUnexpiredCertificates(target)
}

// pageUnexpiredCertificates empties target.Certificates. The caller stores or deletes target.
func (t *transaction) pageUnexpiredCertificates(target *instance) {
	page := new(certificatePage)
	for _, certificate := range target.Certificates {
		if !t.forgetIfExpired(certificate) {
			page.Certificates = append(page.Certificates, t.postponeExpiry(certificate))
		}
	}
	if len(page.Certificates) > 0 {
		t.storeCertificatePage(target.key, page)
	}
	target.Certificates = nil
}
