package schema

import "github.com/lomafreight/septet/internal/base/wire"

// An Operation is the change that a Request asks for.
type Operation interface {
	Wire(*Codec)
	// Priority returns the class in which the operation is queued, batched and signed.
	Priority() Priority
}

// A Priority orders operations under load. Lower values go first.
type Priority uint8

// The priorities.
const (
	// PriorityControl is for operations on the cluster itself. Only these execute while fewer
	// than a quorum of members hold valid certificates.
	PriorityControl Priority = iota
	// PriorityRemoval is for operations that withdraw a name or an authorization.
	PriorityRemoval
	// PriorityService is for all other operations.
	PriorityService
)

// The tags are part of the log format: never renumber them.
var operations = wire.NewUnion(map[uint8]Operation{
	1: &Issue{}, 2: &Register{}, 3: &Deregister{}, 4: &Enroll{}, 5: &RotateHostKey{}, 6: &RenewEnrolment{}, 8: &MarkHostUp{}, 9: &MarkSenderUp{},
	10: &OpenIncarnation{}, 14: &CancelRequest{}, 15: &Release{},

	16: &SetGroup{}, 17: &DeleteGroup{}, 18: &CreateToken{}, 19: &RevokeToken{},
	20: &RevokeCertificate{}, 21: &RevokeInstance{}, 22: &RevokeHost{}, 23: &RevokeHostAndTokens{},

	32: &SetOperator{}, 33: &SetAdmins{}, 34: &SetParameters{}, 35: &ChangeMembership{},
	36: &SetMemberAddress{}, 37: &RefreshShares{}, 38: &RequireRotation{},
	39: &RotateRoot{}, 40: &ActivateRoot{}, 41: &RetireRoot{}, 42: &SetExtraRoot{}, 43: &SetDistributionPoint{}, 44: &ReplaceRoot{},

	48: &RenewTransport{}, 49: &RotateSigningKey{}, 50: &KeyCeremony{}, 51: &PublishAuthority{}, 52: &RequestResharing{}, 53: &RecordLoss{},
	54: &RestoreSharing{}, 55: &ReportLostLifetime{}, 56: &MarkHostsDown{}, 57: &ReportLostMemberID{}, 58: &ReportLostRetirement{},

	64: &MarkIncarnationsDown{},

	80: &AddRSARoot{}, 81: &CertifyRSARoot{}, 82: &ActivateRSARoot{}, 83: &RetireRSARoot{}, 84: &AcknowledgeRSAShare{}, 85: &EnableJWTKey{}, 86: &IssueJWT{},
})

// WireOperation codes the tag and the fields of operation.
func WireOperation(c *Codec, operation *Operation) { operations.Code(c, operation) }

// ListOperationNames returns the names of the types of Operation, in ascending order.
func ListOperationNames() []string { return operations.ListTypeNames() }

// Embedding one of these types gives an operation its priority.
type (
	controlPriority struct{}
	removalPriority struct{}
	servicePriority struct{}
)

func (controlPriority) Priority() Priority { return PriorityControl }
func (removalPriority) Priority() Priority { return PriorityRemoval }
func (servicePriority) Priority() Priority { return PriorityService }
