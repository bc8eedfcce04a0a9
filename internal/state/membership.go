package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// applyGenesis appends the genesis entry and builds the state of slot 0.
func (t *transaction) applyGenesis() {
	genesis := t.base.origin.genesis
	t.appendEntry(genesis)
	cluster := t.editCluster()
	cluster.Parameters = genesis.Parameters
	t.replaceAdmins(genesis.Admins)
	for _, member := range genesis.Members {
		t.addMember(member)
		cluster.LastMemberID = member.ID
	}
	t.startCeremony()
}

// addMember appends a member whose ID exceeds that of every other.
func (t *transaction) addMember(member schema.Member) {
	cluster := t.editCluster()
	cluster.Membership.Members = append(cluster.Membership.Members, member)
	cluster.Replicas = append(cluster.Replicas, replica{MaxStateVersion: cluster.Parameters.StateVersion, KeyAge: t.seal.Age})
	t.storePrincipal(member.SigningKey, roleMember, member.Name)
	t.storeEndpoint(makeReplicaEndpoint(&member))
}

// retireMember retires the key and removes the endpoint of member.
func (t *transaction) retireMember(member *schema.Member) {
	t.storePrincipal(member.SigningKey, roleRetired, member.Name)
	t.names.deleteName(makeReplicaEndpoint(member).InstanceName)
}

func makeReplicaEndpoint(member *schema.Member) *schema.Endpoint {
	name := schema.InstanceName{Service: member.Name + schema.ReplicaSuffix, Instance: member.Name}
	return &schema.Endpoint{InstanceName: name, Address: member.Address, Datacenter: member.Datacenter}
}

// activatePendingChange puts the pending membership in force, if there is one.
func (t *transaction) activatePendingChange() {
	change := t.cluster.Pending
	if change.isEmpty() {
		return
	}
	membership, cluster := t.editMembership(), t.editCluster()
	if t.rules.StaggersKeyRotations {
		cluster.storeRotationPhases()
	}
	for _, id := range change.Remove {
		position := cluster.findMember(id)
		t.retireMember(&membership.Members[position])
		membership.Members = slices.Delete(membership.Members, position, position+1)
		cluster.Replicas = slices.Delete(cluster.Replicas, position, position+1)
	}
	for _, member := range change.Add {
		t.addMember(member)
	}
	cluster.Pending = membershipChange{}
	if t.rules.SequencesMemberRequests {
		t.supersedeMemberRequests(cluster.Replicas[len(cluster.Replicas)-len(change.Add):])
	}
}

// supersedeMemberRequests ends every request signed so far that changes the membership or names one of replicas. A
// request names a member only by name, so it would otherwise apply to a later member of that name.
func (t *transaction) supersedeMemberRequests(replicas []replica) {
	sequence := computeMaxSequenceBefore(t.getNextIndex())
	t.editCluster().MembershipSequence = sequence
	for i := range replicas {
		replicas[i].AddressSequence, replicas[i].RotationSequence = sequence, sequence
	}
}

// findPendingMember returns the member with key that the pending change adds, or nil.
func (s *cluster) findPendingMember(key schema.PublicKey) *schema.Member {
	return (&schema.Membership{Members: s.Pending.Add}).ByKey(key)
}

func (t *transaction) planChangeMembership(request *VerifiedRequest, o *schema.ChangeMembership) (effect, *schema.Refusal) {
	if refusal := checkSequence(request, t.cluster.MembershipSequence, "the", "membership"); refusal != nil {
		return nil, refusal
	}
	change, refusal := t.resolveChange(o)
	if refusal != nil {
		return nil, refusal
	}
	if limit := t.getMaxChangeSize(); max(len(change.Remove), len(change.Add)) > limit {
		return nil, schema.Refuse(schema.Conflict, "change removes %d members and adds %d, expected at most %d of each", len(change.Remove), len(change.Add), limit)
	}
	if change.isEmpty() && t.cluster.Pending.isEmpty() {
		return nil, schema.Refuse(schema.NotFound, "no membership change is pending")
	}
	return func() {
		cluster := t.editCluster()
		cluster.Pending, cluster.MembershipSequence = change, t.computeLastSequence(request)
		for _, member := range change.Add {
			cluster.LastMemberID = max(cluster.LastMemberID, member.ID)
		}
		t.startCeremony()
		t.ceremony.Activation = activationTerms{AcceptsLogLoss: o.AcceptsLogLoss && !change.isEmpty()}
	}, checkMembers(change.applyTo(t.cluster.Membership.Members))
}

// getMaxChangeSize bounds the members that one change removes, and those that it adds. New members start
// without a certificate, so a larger step would suspend service requests. A change activates only if every
// member that it keeps runs, so it must be able to remove all that a quorum can lack.
func (t *transaction) getMaxChangeSize() int {
	membership := &t.cluster.Membership
	if !t.rules.RemovesAllSpareMembers {
		return max(2, membership.MaxFaulty())
	}
	return max(2, len(membership.Members)-membership.Quorum())
}

// resolveChange turns names into IDs. A member of the superseded change that is added again with
// the same name and key keeps its ID, so that a running learner need not start over.
func (t *transaction) resolveChange(o *schema.ChangeMembership) (change membershipChange, refusal *schema.Refusal) {
	for _, name := range o.Remove {
		member := t.cluster.Membership.ByName(name)
		if member == nil {
			return change, refuseUnknownMember(name)
		}
		if slices.Contains(change.Remove, member.ID) {
			return change, schema.Refuse(schema.Malformed, "member %s is removed twice", name)
		}
		change.Remove = append(change.Remove, member.ID)
	}
	lastID := t.cluster.LastMemberID
	for _, member := range o.Add {
		if refusal := t.checkUnregisteredKey(member.SigningKey); refusal != nil {
			if current := t.cluster.Membership.ByName(member.Name); current != nil && !slices.Contains(change.Remove, current.ID) {
				refusal = schema.Refuse(schema.Conflict, "%s is already a member, and %s", member.Name, refusal.Reason)
			}
			return change, refusal
		}
		switch pending := t.cluster.findPendingMember(member.SigningKey); {
		case pending != nil && pending.Name == member.Name:
			member.ID = pending.ID
		case lastID == math.MaxUint16:
			return change, schema.Refuse(schema.Conflict, "all %d member IDs have been used", lastID)
		default:
			lastID++
			member.ID = lastID
		}
		change.Add = append(change.Add, member)
	}
	slices.SortStableFunc(change.Add, func(a, b schema.Member) int { return cmp.Compare(a.ID, b.ID) })
	return change, nil
}

func checkMembers(members []schema.Member) *schema.Refusal {
	if err := (&schema.Membership{Members: members}).Validate(); err != nil {
		return schema.Refuse(schema.Conflict, "%v", err)
	}
	return nil
}

func refuseUnknownMember(name string) *schema.Refusal {
	return schema.Refuse(schema.NotFound, "member %q does not exist", name)
}

// findMemberByName returns the position of a current member.
func (t *transaction) findMemberByName(name string) (int, *schema.Refusal) {
	member := t.cluster.Membership.ByName(name)
	if member == nil {
		return 0, refuseUnknownMember(name)
	}
	return t.cluster.findMember(member.ID), nil
}

func (t *transaction) planSetMemberAddress(request *VerifiedRequest, o *schema.SetMemberAddress) (effect, *schema.Refusal) {
	position, refusal := t.findMemberByName(o.Member)
	if refusal != nil {
		return nil, refusal
	}
	members := slices.Clone(t.cluster.Membership.Members)
	members[position].Address = o.Address
	refusal = checkSequence(request, t.cluster.Replicas[position].AddressSequence, "the address of member", o.Member)
	return func() {
		t.editMembership().Members = members
		t.editCluster().Replicas[position].AddressSequence = t.computeLastSequence(request)
		t.storeEndpoint(makeReplicaEndpoint(&members[position]))
	}, cmp.Or(refusal, checkMembers(members), checkMembers(t.cluster.Pending.applyTo(members)))
}

// planRequireRotation also refills the member's rotation bucket, so that it can comply at once.
func (t *transaction) planRequireRotation(request *VerifiedRequest, o *schema.RequireRotation) (effect, *schema.Refusal) {
	position, refusal := t.findMemberByName(o.Member)
	if refusal == nil && t.rules.SequencesMemberRequests {
		refusal = checkSequence(request, t.cluster.Replicas[position].RotationSequence, "the rotation of member", o.Member)
	}
	return func() {
		replica := &t.editCluster().Replicas[position]
		replica.RotationRequired, replica.Rotations = true, 0
		if t.rules.SequencesMemberRequests {
			replica.RotationSequence = t.computeLastSequence(request)
		}
	}, refusal
}
