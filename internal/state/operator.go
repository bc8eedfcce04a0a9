package state

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// An operator record is never deleted. With an empty scope it is the tombstone of its name.
type operator struct {
	Key      schema.PublicKey
	Scope    scope
	Sequence uint64
}

func (o *operator) Wire(c *wire.Codec) {
	o.Key.Wire(c)
	wire.Strings(c, (*[]string)(&o.Scope), schema.MaxGrantRules, schema.MaxServiceLength)
	wire.Uint64(c, &o.Sequence)
}

// A scope holds the service patterns that the author of an operator request controls.
type scope []string

func (s scope) checkPatterns(patterns ...string) *schema.Refusal {
	for _, pattern := range patterns {
		if !schema.MatchesService(s, pattern) {
			return schema.Refuse(schema.Unauthorized, "service %s is outside the operator's scope %v", pattern, []string(s))
		}
	}
	return nil
}

// loadAuthorScope returns the scope of an operator, or the full scope for the threshold of admins.
func (t *transaction) loadAuthorScope(request *VerifiedRequest) (scope, *schema.Refusal) {
	if t.isAdminRequest(request) {
		return scope{"*"}, t.checkAdmins(request)
	}
	author := loadPrincipal(t.records, request.Author)
	if author.Role != roleOperator {
		return nil, refuseAuthor(request, author, "an operator or admin")
	}
	return t.loadScope(author), checkNoApprovals(request)
}

// loadScope returns the present scope of an operator or admin, and the empty scope for any other key.
func (t *transaction) loadScope(author *principal) scope {
	switch author.Role {
	case roleAdmin:
		return scope{"*"}
	case roleOperator:
		record, _ := loadRecord[operator](t.records, kindOperator.nameKey(author.Name))
		return record.Scope
	default:
		return nil
	}
}

func (t *transaction) planOperatorRequest(request *VerifiedRequest) (effect, *schema.Refusal) {
	scope, refusal := t.loadAuthorScope(request)
	if refusal != nil {
		return nil, refusal
	}
	switch o := request.Operation.(type) {
	case *schema.SetGroup:
		return t.planSetGroup(request, scope, o)
	case *schema.DeleteGroup:
		return t.planDeleteGroup(request, scope, o)
	case *schema.CreateToken:
		return t.planCreateToken(request, scope, o)
	case *schema.RevokeToken:
		return t.planRevokeToken(scope, o)
	case *schema.RevokeCertificate:
		return t.planRevokeCertificate(scope, o)
	case *schema.RevokeInstance:
		return t.planRevokeInstance(scope, o)
	case *schema.RevokeHost:
		return t.planRevokeHost(request, scope, o)
	case *schema.RevokeHostAndTokens:
		return t.planRevokeHostAndTokens(request, scope, o)
	default:
		return nil, schema.Refuse(schema.Malformed, "operation %T is not an operator's", o)
	}
}
