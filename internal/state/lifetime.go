package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
)

const (
	// A host that has used over half of its allowance gets certificates of half the lifetime, and of half of that
	// for each further 1/shorteningSteps of the allowance, at most maxHalvings times. See journal/short-lived-instances.md.
	shorteningSteps = 16
	maxHalvings     = 6
	// A shortened renewal has at least renewalGrowth times what remains of its predecessor. Renewals at half
	// of the lifetime therefore double it, and an instance that has run for long keeps the whole.
	renewalGrowth = 4
)

// chooseLifetime returns NotAfter minus NotBefore of the certificate for issue, plus its start delay.
func (t *transaction) chooseLifetime(r *leaseRequest, issue *schema.Issue) time.Duration {
	if delay := t.computeStartDelay(issue); delay > 0 && issue.Lifetime != 0 {
		limit := t.cluster.Parameters.CertificateLifetime
		return min(t.computePreferredLifetime(r, issue)+delay, limit, cmp.Or(r.grant.MaxLifetime, limit))
	}
	return max(t.computePreferredLifetime(r, issue), t.computeMinLifetime())
}

// computeStartDelay returns the whole seconds by which LimitsBackdating moves NotBefore.
func (t *transaction) computeStartDelay(issue *schema.Issue) time.Duration {
	if !issue.LimitsBackdating {
		return 0
	}
	return max(0, t.cluster.Parameters.MaxClockSkew-schema.LimitedBackdating+time.Second-1).Truncate(time.Second)
}

// makeIssuanceForRequest takes the result of chooseLifetime. A start delay never moves NotAfter, so the certificate ends
// one skew bound before the age until which it can be revoked, as every other does.
func (t *transaction) makeIssuanceForRequest(issue *schema.Issue, lifetime time.Duration) schema.Issuance {
	delay := t.computeStartDelay(issue)
	if delay == 0 {
		return t.makeShorterIssuance(lifetime)
	}
	start := t.makeIssuance().NotBefore
	return schema.Issuance{NotBefore: start + toMilliseconds(delay), NotAfter: truncateToSecond(start + toMilliseconds(lifetime))}
}

func (t *transaction) computeMinLifetime() time.Duration {
	if !t.rules.HasMinLifetime {
		return 0
	}
	return t.cluster.Parameters.ComputeMinLifetime()
}

// checkMaxLifetime refuses a group whose max_lifetime is below minLifetime.
func checkMaxLifetime(name string, grant *schema.Grant, minLifetime time.Duration) *schema.Refusal {
	if grant.MaxLifetime != 0 && grant.MaxLifetime < minLifetime {
		return schema.Refuse(schema.Conflict, "max_lifetime of group %s is %v, expected at least %v, five times max_clock_skew: raise it, or lower the skew",
			name, grant.MaxLifetime, minLifetime)
	}
	return nil
}

// checkGroupsAllowMinLifetime keeps the upgrade to HasMinLifetime from stopping a group's renewals. A later raise of the
// skew is not checked: while three clocks are wrong it is the only request that can commit, and no operator's grant may block it.
func (t *transaction) checkGroupsAllowMinLifetime(next *schema.Parameters) *schema.Refusal {
	if t.cluster.getRules().HasMinLifetime || !GetRules(next.StateVersion).HasMinLifetime {
		return nil
	}
	for _, value := range t.records.Scan(kindGroup.prefix()) {
		record := decodeRecord[group](value)
		if refusal := checkMaxLifetime(record.Name, &record.Grant, next.ComputeMinLifetime()); refusal != nil && !record.Deleted {
			return refusal
		}
	}
	return nil
}

// computePreferredLifetime applies the request, the grant and the host's allowance.
func (t *transaction) computePreferredLifetime(r *leaseRequest, issue *schema.Issue) time.Duration {
	limit := t.cluster.Parameters.CertificateLifetime
	if !t.rules.HasShorterLifetimes {
		return limit
	}
	limit = min(limit, cmp.Or(r.grant.MaxLifetime, limit))
	if issue.Lifetime != 0 {
		return min(issue.Lifetime, limit)
	}
	allowance := computeAllowance(r.grant)
	excess := r.host.countChargedCertificates(t.seal.Age) - allowance/2
	if excess <= 0 {
		return limit
	}
	lifetime := max(limit>>min(1+excess*shorteningSteps/allowance, maxHalvings), 5*t.cluster.Parameters.MaxClockSkew, schema.MinCertificateLifetime)
	if !r.isMove() {
		for _, certificate := range r.target.Certificates {
			if r.target.belongsToLease(certificate) {
				lifetime = max(lifetime, renewalGrowth*(certificate.EndAge-t.seal.Age))
			}
		}
	}
	return min(lifetime.Truncate(time.Second), limit)
}

// checkWorkloadRules refuses a namespace, a validity or a key type that the state version lacks.
func (t *transaction) checkWorkloadRules(request *VerifiedRequest) *schema.Refusal {
	if issue, isIssue := request.Operation.(*schema.Issue); isIssue && issue.LimitsBackdating && !t.rules.HasLimitedBackdating {
		return schema.Refuse(schema.Conflict, "limited backdating needs state version 5")
	}
	if t.rules.HasNamespaces && t.rules.HasShorterLifetimes && t.rules.CertifiesP521 {
		return nil
	}
	var services []string
	var lifetime time.Duration
	if name := getTargetName(request); name != nil {
		services = []string{name.Service}
	}
	switch o := request.Operation.(type) {
	case *schema.Issue:
		if lifetime = o.Lifetime; !t.rules.CertifiesP521 && pki.IsP521(o.PublicKeyInfo) {
			return schema.Refuse(schema.Conflict, "a P-521 key needs state version 4")
		}
	case *schema.RevokeCertificate:
		services = []string{o.Name.Service}
	case *schema.RevokeInstance:
		services = []string{o.Name.Service}
	case *schema.SetGroup:
		services, lifetime = o.Grant.Services, o.Grant.MaxLifetime
	case *schema.SetOperator:
		services = o.Services
	}
	switch {
	case !t.rules.HasNamespaces && slices.ContainsFunc(services, schema.HasNamespace):
		return schema.Refuse(schema.Conflict, "a namespace needs state version 4")
	case !t.rules.HasShorterLifetimes && lifetime != 0:
		return schema.Refuse(schema.Conflict, "a lifetime other than certificate_lifetime needs state version 4")
	default:
		return nil
	}
}

// checkNameLength refuses an instance that has no DNS name. Only one with a namespace can be that long.
func (t *transaction) checkNameLength(name schema.InstanceName) *schema.Refusal {
	if len(name.Service) <= schema.MaxLabelLength || !schema.HasNamespace(name.Service) {
		return nil
	}
	if dnsName := schema.InstanceDNSName(t.base.origin.genesis.Domain, name); len(dnsName) > schema.MaxDNSNameLength {
		return schema.Refuse(schema.Malformed, "DNS name %s has %d characters, expected at most %d", dnsName, len(dnsName), schema.MaxDNSNameLength)
	}
	return nil
}
