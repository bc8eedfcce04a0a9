package state

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Quotas of a member's operations. A bucket of renewals gains one per heartbeat interval.
const (
	renewalBurst = 16
	// A member may rejoin rejoinBurst times in a row, each time with a rotation and a resharing. A
	// faulty member can imitate that, and every rotation adds a link to the epoch chain for good, so
	// that bucket refills slowly. See journal/member-quotas.md.
	rejoinBurst             = 12
	rotationRefillInterval  = 48 * time.Hour
	resharingRefillInterval = 10 * time.Minute
)

// findAuthorMember returns the position of the current member that signed request.
func (t *transaction) findAuthorMember(request *VerifiedRequest) (int, *schema.Refusal) {
	member := t.cluster.Membership.ByKey(request.Author)
	if member == nil {
		return 0, refuseAuthor(request, loadPrincipal(t.records, request.Author), "a member")
	}
	return t.cluster.findMember(member.ID), nil
}

func (t *transaction) planRenewTransport(request *VerifiedRequest, o *schema.RenewTransport) (effect, *schema.Refusal) {
	position, refusal := t.findAuthorMember(request)
	refusal = cmp.Or(refusal, checkNoApprovals(request))
	if refusal != nil {
		return nil, refusal
	}
	if name := t.cluster.Membership.Members[position].Name; name != o.Member {
		return nil, schema.Refuse(schema.Unauthorized, "member %s cannot renew the certificate of %q", name, o.Member)
	}
	if t.cluster.Membership.Authority == nil {
		return nil, schema.Refuse(schema.Unavailable, "the root certificate is not yet published")
	}
	updated := t.cluster.Replicas[position]
	if refusal := cmp.Or(checkSequence(request, updated.RenewalSequence, "the certificate of member", o.Member), t.cluster.getRoots().checkNotReplacing()); refusal != nil {
		return nil, refusal
	}
	if wait := updated.Renewals.takeToken(t.seal.Age, t.cluster.Parameters.HeartbeatInterval(), renewalBurst); wait > 0 {
		return nil, refuseRate(wait, "member %s exceeds its quota of certificate renewals", o.Member)
	}
	updated.RenewalSequence, updated.MaxStateVersion = request.Sequence, o.MaxStateVersion
	return func() {
		t.editCluster().Replicas[position] = updated
		t.terms = schema.CertificateTerms{Issuer: t.cluster.getRoots().getActiveIssuer()}
	}, nil
}

// recordTransportCertificate keeps the certificate of an accepted RenewTransport, and ignores others.
func (t *transaction) recordTransportCertificate(index int64, entry *schema.CertificateEntry) {
	if o, isRenewal := entry.Request.Operation.(*schema.RenewTransport); isRenewal {
		position, _ := t.findMemberByName(o.Member)
		replica := &t.editCluster().Replicas[position]
		previous := replica.Certificates[:min(1, len(replica.Certificates))]
		replica.Certificates = append([]TransportCertificate{{index, o.TransportKey, entry.Issuance}}, previous...)
	}
}

// planRotateSigningKey needs no sequence number, since it retires the key that signed it.
func (t *transaction) planRotateSigningKey(request *VerifiedRequest, o *schema.RotateSigningKey) (effect, *schema.Refusal) {
	position, refusal := t.findAuthorMember(request)
	refusal = cmp.Or(refusal, checkKeyApproval(request, o.NewKey), t.checkUnusedKey(o.NewKey))
	if refusal != nil {
		return nil, refusal
	}
	name, updated := t.cluster.Membership.Members[position].Name, t.cluster.Replicas[position]
	// A member that has not seen the requirement may have generated the key before the leak that caused it.
	// Such a rotation neither clears the requirement nor is free because of it.
	remainsRequired := updated.RotationRequired && t.rules.SequencesMemberRequests && request.Sequence <= updated.RotationSequence
	updated.RotationRequired = updated.RotationRequired && !remainsRequired
	wait := t.chargeRotation(position, &updated)
	if wait > 0 {
		return nil, refuseRate(wait, "member %s exceeds its quota of signing key rotations, which `septet member rotate %[1]s` refills", name)
	}
	updated.KeyAge, updated.RotationRequired = t.seal.Age, remainsRequired
	return func() {
		t.editMembership().Members[position].SigningKey = o.NewKey
		t.editCluster().Replicas[position] = updated
		t.storePrincipal(request.Author, roleRetired, name)
		t.storePrincipal(o.NewKey, roleMember, name)
	}, nil
}

// chargeRotation takes a rotation from the quota of member, or returns the time until it can. One
// that the schedule or the admins demand is free.
func (t *transaction) chargeRotation(position int, member *replica) (wait time.Duration) {
	parameters := &t.cluster.Parameters
	switch {
	case !t.rules.LimitsUnscheduledRotations:
		return member.Rotations.takeToken(t.seal.Age, min(10*time.Minute, parameters.KeyRotationInterval/2, parameters.CertificateLifetime/2), 4)
	case member.RotationRequired || t.cluster.isRotationScheduled(position, t.seal.Age):
		return 0
	default:
		return member.Rotations.takeToken(t.seal.Age, rotationRefillInterval, rejoinBurst)
	}
}
