package state

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// Revoking a host lists all its unexpired certificates in the CRL, which every host downloads, so their number is bounded.
// Each instance may hold unchargedCertificates, so that no other instance can block its renewal. Further ones, and
// those of a released lease, count toward the allowance of the host until they expire.
const (
	unchargedCertificates = 4
	// The allowance is allowancePerInstance times the grant's MaxInstances, within these bounds.
	allowancePerInstance       = 8
	minAllowance, maxAllowance = 1 << 11, 1 << 31
	// maxExpiryCounts covers the 9 ages that roundUpExpiry can give for each power of two from a second to a year.
	maxExpiryCounts = 255
)

// ComputeAllowance returns the allowance of a host whose grant has maxInstances.
func ComputeAllowance(maxInstances uint32) int64 {
	return min(max(allowancePerInstance*int64(maxInstances), minAllowance), maxAllowance)
}

func computeAllowance(grant *parsedGrant) int64 { return ComputeAllowance(grant.MaxInstances) }

// An expiryCount is the number of a host's charged certificates that have expired by the log age End, and not by the previous one.
type expiryCount struct {
	End   time.Duration
	Count uint32
}

func (e *expiryCount) Wire(c *wire.Codec) {
	schema.WireDuration(c, &e.End)
	wire.Uint32(c, &e.Count)
}

func (h *host) countChargedCertificates(age time.Duration) (count int64) {
	for _, element := range h.ChargedCertificates.listElements() {
		if element.End >= age {
			count += int64(element.Count)
		}
	}
	return count
}

// roundUpExpiry adds at most a second or a quarter of what remains, so that many certificates share an expiryCount.
func roundUpExpiry(age, endAge time.Duration) time.Duration {
	step := time.Second << max(bits.Len64(uint64((endAge-age)/time.Second))-3, 0)
	return (endAge + step - 1).Truncate(step)
}

// exceedsUnchargedCertificates reports whether the next certificate of target is charged.
func (t *transaction) exceedsUnchargedCertificates(target *instance) bool {
	if !t.rules.BoundsCertificatesPerHost || len(target.Certificates) < unchargedCertificates {
		return false
	}
	return len(t.listLatestExpiries(target)) == unchargedCertificates
}

// exceedsUnchargedRegistrations reports whether creating or extending the registration of incarnation is charged as a certificate.
// Otherwise a host could keep one in the state for each pair of a process and an instance.
func exceedsUnchargedRegistrations(target *instance, incarnation *registry.Incarnation) bool {
	otherCount := len(target.Registrations.listElements())
	if target.findRegistration(incarnation) >= 0 {
		otherCount--
	}
	return otherCount >= unchargedCertificates
}

// chargeReleasedCertificates charges each certificate of the lease that may not have been.
func (t *transaction) chargeReleasedCertificates(record *host, grant *parsedGrant, target *instance) (refusal *schema.Refusal) {
	for _, endAge := range t.listLatestExpiries(target) {
		refusal = cmp.Or(refusal, t.chargeAllowance(record, grant, target, endAge))
	}
	return refusal
}

// listLatestExpiries returns the EndAge of the lease's unexpired certificates, or of the unchargedCertificates that expire last.
// None of those is in a page.
func (t *transaction) listLatestExpiries(target *instance) (endAges []time.Duration) {
	for _, certificate := range target.Certificates {
		if certificate.EndAge >= t.seal.Age && target.belongsToLease(certificate) {
			endAges = append(endAges, certificate.EndAge)
		}
	}
	slices.Sort(endAges)
	return endAges[max(len(endAges)-unchargedCertificates, 0):]
}

// chargeAllowance counts a certificate of target until endAge in record, which only an effect stores.
func (t *transaction) chargeAllowance(record *host, grant *parsedGrant, target *instance, endAge time.Duration) *schema.Refusal {
	if !t.rules.HasShorterLifetimes {
		return t.takeAllowanceToken(record, grant, target)
	}
	age, allowance := t.seal.Age, computeAllowance(grant)
	counts := slices.DeleteFunc(slices.Clone(record.ChargedCertificates.listElements()), func(e expiryCount) bool { return e.End < age })
	if record.countChargedCertificates(age) >= allowance {
		return refuseQuota(counts[0].End-age+time.Millisecond, "instance %s is being released or holds at least %d unexpired certificates or registrations, and host %s has the %d further ones that group %s allows",
			target.Name, unchargedCertificates, record.Name, allowance, record.Group)
	}
	endAge = roundUpExpiry(age, endAge)
	position, found := slices.BinarySearchFunc(counts, endAge, func(e expiryCount, endAge time.Duration) int { return cmp.Compare(e.End, endAge) })
	if !found {
		counts = slices.Insert(counts, position, expiryCount{End: endAge})
	}
	counts[position].Count++
	record.ChargedCertificates = makeImmutableList(counts)
	return nil
}

// takeAllowanceToken is chargeAllowance in state versions 2 and 3, whose token bucket holds half of the allowance, and gains that in one lifetime.
func (t *transaction) takeAllowanceToken(record *host, grant *parsedGrant, target *instance) *schema.Refusal {
	lifetime := t.cluster.Parameters.CertificateLifetime
	if time.Duration(record.SurplusCertificates) > t.seal.Age+lifetime {
		record.SurplusCertificates = 0 // it was charged under a longer lifetime
	}
	limit := uint32(computeAllowance(grant) / 2)
	wait := record.SurplusCertificates.takeToken(t.seal.Age, lifetime/time.Duration(limit), limit)
	if wait > 0 {
		return refuseQuota(wait, "instance %s is being released or holds at least %d unexpired certificates or registrations, and host %s exceeds the %d further ones per %v of group %s",
			target.Name, unchargedCertificates, record.Name, limit, lifetime, record.Group)
	}
	return nil
}
