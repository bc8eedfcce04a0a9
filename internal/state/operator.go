package state

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/internal/trie"
	"github.com/lomafreight/septet/internal/wire"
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
	wire.Strings(c, (*[]string)(&o.Scope), schema.MaxGrantRules, schema.MaxLabelLength+1)
	wire.Uint64(c, &o.Sequence)
}

// A scope holds the service patterns that the author of an operator request controls.
type scope []string

func (s scope) checkPatterns(patterns ...string) *schema.Refusal {
	for _, pattern := range patterns {
		if !CoversPattern(s, pattern) {
			return schema.Refuse(schema.Unauthorized, "service %s is outside the operator's scope %v", pattern, []string(s))
		}
	}
	return nil
}

// A group record is never deleted. As a tombstone it keeps its last grant, which decides who may
// revoke its hosts or create it again.
type group struct {
	schema.Grant
	Deleted  bool
	Sequence uint64
}

func (g *group) Wire(c *wire.Codec) {
	g.Grant.Wire(c)
	c.Bool(&g.Deleted)
	wire.Uint64(c, &g.Sequence)
}

func loadGroup(records recordSource, name string) (*group, bool) {
	return loadRecord[group](records, kindGroup.nameKey(name))
}

func (t *transaction) storeGroup(name string, record *group) {
	t.storeRecord(kindGroup.nameKey(name), record)
	delete(t.indexes.grants, name)
}

// A token record outlives its expiry by the longest validity of a request, so that a delayed
// CreateToken cannot revive it.
type token struct {
	Group         string
	ExpiryAge     time.Duration
	RemainingUses uint32
	Revoked       bool
}

func (k *token) Wire(c *wire.Codec) {
	c.String(&k.Group, schema.MaxLabelLength)
	schema.WireDuration(c, &k.ExpiryAge)
	wire.Uint32(c, &k.RemainingUses)
	c.Bool(&k.Revoked)
}

func (k *token) getDeadline() time.Duration { return k.ExpiryAge + schema.MaxAdminValidity }

func (k *token) checkUsable(age time.Duration) *schema.Refusal {
	switch {
	case k.Revoked:
		return schema.Refuse(schema.Unauthorized, "join token has been revoked")
	case age > k.ExpiryAge:
		return schema.Refuse(schema.Unauthorized, "join token expired %v ago", age-k.ExpiryAge)
	case k.RemainingUses == 0:
		return schema.Refuse(schema.Unauthorized, "join token has no uses left")
	default:
		return nil
	}
}

func makeTokenKey(key schema.PublicKey) trie.Key { return kindToken.hashKey(key[:]) }

func loadToken(records recordSource, key schema.PublicKey) (*token, bool) {
	return loadRecord[token](records, makeTokenKey(key))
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
	record, _ := loadRecord[operator](t.records, kindOperator.nameKey(author.Name))
	return record.Scope, checkNoApprovals(request)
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
		return t.planCreateToken(scope, o)
	case *schema.RevokeToken:
		return t.planRevokeToken(scope, o)
	case *schema.RevokeCertificate:
		return t.planRevokeCertificate(scope, o)
	case *schema.RevokeInstance:
		return t.planRevokeInstance(scope, o)
	case *schema.RevokeHost:
		return t.planRevokeHost(request, scope, o)
	default:
		return nil, schema.Refuse(schema.Malformed, "operation %T is not an operator's", o)
	}
}

func (t *transaction) planSetGroup(request *VerifiedRequest, scope scope, o *schema.SetGroup) (effect, *schema.Refusal) {
	current, _ := loadGroup(t.records, o.Group)
	return func() { t.storeGroup(o.Group, &group{Grant: o.Grant, Sequence: request.Sequence}) },
		cmp.Or(scope.checkPatterns(o.Grant.Services...), scope.checkPatterns(current.Services...), checkSequence(request, current.Sequence, "group", o.Group))
}

// loadLiveGroup returns a group that exists and that scope covers.
func (t *transaction) loadLiveGroup(scope scope, name string) (*group, *schema.Refusal) {
	record, found := loadGroup(t.records, name)
	if !found || record.Deleted {
		return record, schema.Refuse(schema.NotFound, "group %q does not exist", name)
	}
	return record, scope.checkPatterns(record.Services...)
}

func (t *transaction) planDeleteGroup(request *VerifiedRequest, scope scope, o *schema.DeleteGroup) (effect, *schema.Refusal) {
	record, refusal := t.loadLiveGroup(scope, o.Group)
	return func() {
		record.Deleted, record.Sequence = true, request.Sequence
		t.storeGroup(o.Group, record)
	}, cmp.Or(refusal, checkSequence(request, record.Sequence, "group", o.Group))
}

func (t *transaction) planCreateToken(scope scope, o *schema.CreateToken) (effect, *schema.Refusal) {
	if _, refusal := t.loadLiveGroup(scope, o.Group); refusal != nil {
		return nil, refusal
	}
	if _, found := loadToken(t.records, o.TokenKey); found {
		return nil, schema.Refuse(schema.Conflict, "join token %s already exists", o.TokenKey)
	}
	return func() {
		key, record := makeTokenKey(o.TokenKey), &token{Group: o.Group, ExpiryAge: t.seal.Age + o.Lifetime, RemainingUses: o.MaxUses}
		t.storeRecord(key, record)
		t.indexes.addTimer(record.getDeadline(), key)
	}, t.checkUnusedKey(o.TokenKey)
}

func (t *transaction) planRevokeToken(scope scope, o *schema.RevokeToken) (effect, *schema.Refusal) {
	record, found := loadToken(t.records, o.TokenKey)
	if !found {
		return nil, schema.Refuse(schema.NotFound, "join token %s does not exist", o.TokenKey)
	}
	return func() {
		record.Revoked = true
		t.storeRecord(makeTokenKey(o.TokenKey), record)
	}, scope.checkPatterns(t.loadGrant(record.Group).Services...)
}
