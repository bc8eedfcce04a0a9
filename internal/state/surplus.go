package state

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// Revoking a host lists all its unexpired certificates in the CRL, which every host downloads, so
// their number is bounded. Each instance may hold unchargedCertificates, so that no other instance
// can block its renewal. Further ones, and those of a released lease, are surplus, and draw on one token bucket of the host. A host
// then holds at most unchargedCertificates+2*surplusPerInstance for each instance that its grant allows.
const (
	unchargedCertificates = 4
	// surplusPerInstance times the grant's MaxInstances, within the bounds below, is the size of the
	// bucket and what it gains in one certificate lifetime.
	surplusPerInstance     = 4
	minSurplus, maxSurplus = 1 << 10, 1 << 30
)

// exceedsUnchargedCertificates reports whether the next certificate of target takes a token.
func (t *transaction) exceedsUnchargedCertificates(target *instance) bool {
	return t.rules.BoundsCertificatesPerHost && t.countLeaseCertificates(target) >= unchargedCertificates
}

// exceedsUnchargedRegistrations reports whether creating or extending the registration of incarnation takes a token.
// Otherwise a host could keep one in the state for each pair of a process and an instance.
func exceedsUnchargedRegistrations(target *instance, incarnation *registry.Incarnation) bool {
	otherCount := len(target.Registrations.listElements())
	if target.findRegistration(incarnation) >= 0 {
		otherCount--
	}
	return otherCount >= unchargedCertificates
}

// chargeReleasedCertificates takes a token for each certificate of the lease that may have taken none.
func (t *transaction) chargeReleasedCertificates(record *host, grant *parsedGrant, target *instance) (refusal *schema.Refusal) {
	for range min(t.countLeaseCertificates(target), unchargedCertificates) {
		refusal = cmp.Or(refusal, t.takeSurplusToken(record, grant, target))
	}
	return refusal
}

// countLeaseCertificates counts the unexpired ones outside the pages.
func (t *transaction) countLeaseCertificates(target *instance) (count int) {
	for _, certificate := range target.Certificates {
		if certificate.EndAge >= t.seal.Age && target.belongsToLease(certificate) {
			count++
		}
	}
	return count
}

func (t *transaction) takeSurplusToken(record *host, grant *parsedGrant, target *instance) *schema.Refusal {
	lifetime := t.cluster.Parameters.CertificateLifetime
	if time.Duration(record.SurplusCertificates) > t.seal.Age+lifetime {
		record.SurplusCertificates = 0 // it was charged under a longer lifetime
	}
	limit := uint32(min(max(surplusPerInstance*uint64(grant.MaxInstances), minSurplus), maxSurplus))
	wait := record.SurplusCertificates.takeToken(t.seal.Age, lifetime/time.Duration(limit), limit)
	if wait > 0 {
		return refuseQuota(wait, "instance %s is being released or holds at least %d unexpired certificates or registrations, and host %s exceeds the %d further ones per %v of group %s",
			target.Name, unchargedCertificates, record.Name, limit, lifetime, record.Group)
	}
	return nil
}
