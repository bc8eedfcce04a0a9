package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// checkAdmins requires that the signers are distinct admins and reach the threshold.
func (t *transaction) checkAdmins(request *VerifiedRequest) *schema.Refusal {
	return t.cluster.checkAdminSigners(request.Signers())
}

func (s *cluster) checkAdminSigners(signers []schema.PublicKey) *schema.Refusal {
	admins := &s.Admins
	for i, signer := range signers {
		if !slices.Contains(admins.Keys, signer) {
			return schema.Refuse(schema.Unauthorized, "key %s is not the key of an admin", signer)
		}
		if slices.Contains(signers[:i], signer) {
			return schema.Refuse(schema.Unauthorized, "admin key %s has signed twice", signer)
		}
	}
	if len(signers) < int(admins.Threshold) {
		return schema.Refuse(schema.Unauthorized, "%d admins have signed, expected at least %d", len(signers), admins.Threshold)
	}
	return nil
}

func (t *transaction) planAdminRequest(request *VerifiedRequest) (effect, *schema.Refusal) {
	if refusal := t.checkAdmins(request); refusal != nil {
		return nil, refusal
	}
	switch o := request.Operation.(type) {
	case *schema.SetOperator:
		apply, refusal := t.planSetOperator(request, o)
		return t.withRecording(o, apply), refusal
	case *schema.SetAdmins:
		return t.planSetAdmins(request, o)
	case *schema.SetParameters:
		return t.planSetParameters(request, o)
	case *schema.ChangeMembership:
		return t.planChangeMembership(request, o)
	case *schema.SetMemberAddress:
		return t.planSetMemberAddress(request, o)
	case *schema.RefreshShares:
		return func() {
			t.editCluster().RefreshSequence = request.Sequence
			t.startCeremony()
		}, checkSequence(request, t.cluster.RefreshSequence, "the", "share refresh")
	case *schema.RotateRoot, *schema.ActivateRoot, *schema.RetireRoot, *schema.ReplaceRoot, *schema.SetExtraRoot, *schema.SetDistributionPoint,
		*schema.AddRSARoot, *schema.CertifyRSARoot, *schema.ActivateRSARoot, *schema.RetireRSARoot, *schema.EnableJWTKey:
		return t.planRootRequest(request)
	case *schema.RequireRotation:
		return t.planRequireRotation(request, o)
	default:
		return nil, schema.Refuse(schema.Malformed, "operation %T is not an admin's", o)
	}
}

func (t *transaction) planSetOperator(request *VerifiedRequest, o *schema.SetOperator) (effect, *schema.Refusal) {
	key := kindOperator.nameKey(o.Operator)
	current, _ := loadRecord[operator](t.records, key)
	exists, remains := len(current.Scope) > 0, len(o.Services) > 0
	keepsKey := exists && remains && current.Key == o.Key
	refusal := cmp.Or(checkSequence(request, current.Sequence, "operator", o.Operator), t.checkAliasVersion(o.Services))
	switch {
	case !exists && !remains:
		refusal = schema.Refuse(schema.NotFound, "operator %s does not exist", o.Operator)
	case remains && !keepsKey:
		refusal = cmp.Or(refusal, t.checkUnusedKey(o.Key))
	}
	return func() {
		if exists && !keepsKey {
			t.storePrincipal(current.Key, roleRetired, o.Operator)
		}
		if remains {
			t.storePrincipal(o.Key, roleOperator, o.Operator)
		}
		t.storeRecord(key, &operator{Key: o.Key, Scope: o.Services, Sequence: t.computeLastSequence(request)})
	}, refusal
}

func (t *transaction) planSetAdmins(request *VerifiedRequest, o *schema.SetAdmins) (effect, *schema.Refusal) {
	current := t.cluster.Admins.Keys
	refusal := checkSequence(request, t.cluster.AdminsSequence, "the", "admins")
	for _, key := range o.Admins.Keys {
		if !slices.Contains(current, key) {
			refusal = cmp.Or(refusal, t.checkUnusedKey(key))
		}
	}
	return func() {
		t.replaceAdmins(o.Admins)
		t.editCluster().AdminsSequence = t.computeLastSequence(request)
	}, refusal
}

func (t *transaction) replaceAdmins(admins schema.Admins) {
	for _, key := range t.cluster.Admins.Keys {
		t.storePrincipal(key, roleRetired, "")
	}
	t.editCluster().Admins = admins
	for _, key := range admins.Keys {
		t.storePrincipal(key, roleAdmin, "")
	}
}

func (t *transaction) planSetParameters(request *VerifiedRequest, o *schema.SetParameters) (effect, *schema.Refusal) {
	return func() {
			t.setParameters(o.Parameters)
			t.cluster.ParametersSequence = t.computeLastSequence(request)
		}, cmp.Or(checkSequence(request, t.cluster.ParametersSequence, "the", "parameters"), t.checkStateVersion(o.Parameters.StateVersion),
			t.checkRetention(o.Parameters.Retention), t.checkGroupsAllowMinLifetime(&o.Parameters))
}

// FindNewParameters returns the parameters that entry puts in force, or nil. A recovery may have raised their state version.
func FindNewParameters(entry schema.Entry) *schema.Parameters {
	switch entry := entry.(type) {
	case *schema.ChangeEntry:
		if operation, isSet := entry.Request.Operation.(*schema.SetParameters); isSet {
			return &operation.Parameters
		}
	case *schema.RecoveryEntry:
		return &entry.Plan.Control.Parameters
	}
	return nil
}

func (t *transaction) setParameters(parameters schema.Parameters) {
	cluster, next := t.editCluster(), GetRules(parameters.StateVersion)
	t.migrateState(cluster.getRules(), next)
	if next.RotatesRoots && parameters.CertificateLifetime < cluster.Parameters.CertificateLifetime {
		t.editRoots().LongerLifetimeEnd = t.computeLastCertificateEnd()
	}
	previous := cluster.Parameters
	cluster.Parameters = parameters
	t.updateRingForParameters(&previous)
}

// checkRetention keeps the entry of every valid certificate. The current retention covers their lifetimes, and
// the state records only when the longer ones end.
func (t *transaction) checkRetention(retention time.Duration) *schema.Refusal {
	current := &t.cluster.Parameters
	switch remaining := t.cluster.getRoots().LongerLifetimeEnd - t.seal.Age; {
	case retention >= current.Retention || !t.enforces(t.rules.RetainsValidCertificates):
		return nil
	case retention < current.CertificateLifetime:
		return schema.Refuse(schema.Conflict, "retention is %v, expected at least the lifetime %v of the valid certificates: lower the lifetime first, and the retention once they have expired",
			retention, current.CertificateLifetime)
	case remaining > 0:
		return schema.Refuse(schema.Conflict, "retention cannot be lowered for another %v, until the certificates of an earlier, longer lifetime have expired", remaining)
	default:
		return nil
	}
}

// checkStateVersion lets the version rise only to one that every member has reported.
func (t *transaction) checkStateVersion(version uint16) *schema.Refusal {
	switch current := t.cluster.Parameters.StateVersion; {
	case version == current:
		return nil
	case version < current:
		return schema.Refuse(schema.Conflict, "state version %d is below the current version %d", version, current)
	case !t.cluster.Pending.isEmpty():
		return schema.Refuse(schema.Conflict, "state version cannot change while a membership change is pending")
	}
	for i, member := range t.cluster.Membership.Members {
		if supported := t.cluster.Replicas[i].MaxStateVersion; supported < version {
			return schema.Refuse(schema.Conflict, "member %s supports state version %d, expected %d: upgrade it first", member.Name, supported, version)
		}
	}
	return nil
}
