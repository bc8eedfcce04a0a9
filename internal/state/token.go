package state

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A token record outlives the request that created it, so that a copy of that request cannot revive it.
type token struct {
	Group         string
	ExpiryAge     time.Duration
	RemainingUses uint32
	Revoked       bool
	tokenExtension
}

// tokenExtension holds the fields of state version 2: the sources of the token's authority, and the expiry of its CreateToken.
type tokenExtension struct {
	GroupGeneration int64
	Author          schema.PublicKey
	RequestExpiry   time.Duration
	// Key and RevokedHostCount are for lists.
	Key              schema.PublicKey
	RevokedHostCount uint32
	// CreationIndex is that of the CreateToken entry, or 0 before state version 3.
	CreationIndex int64
}

func (k *token) Wire(c *wire.Codec) {
	c.String(&k.Group, schema.MaxLabelLength)
	schema.WireDuration(c, &k.ExpiryAge)
	wire.Uint32(c, &k.RemainingUses)
	c.Bool(&k.Revoked)
	wire.Extension(c, &k.tokenExtension, func(c *wire.Codec, e *tokenExtension) {
		wire.Int64(c, &e.GroupGeneration)
		e.Author.Wire(c)
		schema.WireDuration(c, &e.RequestExpiry)
		e.Key.Wire(c)
		wire.Uint32(c, &e.RevokedHostCount)
		wire.Extension(c, &e.CreationIndex, wire.Int64)
	})
}

func (k *token) getDeadline() time.Duration {
	if k.Author == (schema.PublicKey{}) { // it was created under state version 1
		return k.ExpiryAge + schema.MaxAdminValidity
	}
	return max(k.RequestExpiry, k.ExpiryAge+schema.MaxValidity)
}

// storeToken ends the lifetime of a token that is revoked or used up.
func (t *transaction) storeToken(key schema.PublicKey, record *token) {
	if t.rules.TracksTokenSources && (record.Revoked || record.RemainingUses == 0) {
		record.ExpiryAge = min(record.ExpiryAge, t.seal.Age)
		t.indexes.addTimer(record.getDeadline(), makeTokenKey(key))
	}
	t.storeRecord(makeTokenKey(key), record)
}

func (k *token) checkUsable(age time.Duration) *schema.Refusal {
	switch {
	case k.Revoked:
		return schema.Refuse(schema.Unauthorized, "join token has been revoked")
	case k.RemainingUses == 0:
		return schema.Refuse(schema.Unauthorized, "join token has no uses left")
	case age > k.ExpiryAge:
		return schema.Refuse(schema.Unauthorized, "join token expired %v ago", age-k.ExpiryAge)
	default:
		return nil
	}
}

// checkTokenSources refuses a token whose group has been deleted, or whose author could no longer create it.
func (t *transaction) checkTokenSources(record *token, grant *parsedGrant) *schema.Refusal {
	if grant.Deleted {
		return schema.Refuse(schema.Unauthorized, "group %s of the join token has been deleted", record.Group)
	}
	if record.Author == (schema.PublicKey{}) && t.rules.TracksTokenSources && t.enforces(t.rules.DistrustsUnknownAuthors) {
		return schema.Refuse(schema.Unauthorized, "join token was created under state version 1, which did not record its author: create a new token")
	}
	if record.Author != (schema.PublicKey{}) && t.loadScope(loadPrincipal(t.records, record.Author)).checkPatterns(grant.Services...) != nil {
		return schema.Refuse(schema.Unauthorized, "key %s, which created the join token, no longer controls group %s", record.Author, record.Group)
	}
	return nil
}

func makeTokenKey(key schema.PublicKey) trie.Key { return kindToken.hashKey(key[:]) }

func loadToken(records recordSource, key schema.PublicKey) (*token, bool) {
	return loadRecord[token](records, makeTokenKey(key))
}

func (t *transaction) isTokenUsable(key schema.PublicKey) bool {
	record, found := loadToken(t.records, key)
	return found && record.checkUsable(t.seal.Age) == nil
}

// countRevokedHost notes that a revoked host may hold the token with key.
func (t *transaction) countRevokedHost(key schema.PublicKey) {
	if record, found := loadToken(t.records, key); found {
		record.Key = key
		record.RevokedHostCount++
		t.storeRecord(makeTokenKey(key), record)
	}
}

func (t *transaction) planCreateToken(request *VerifiedRequest, scope scope, o *schema.CreateToken) (effect, *schema.Refusal) {
	group, refusal := t.loadLiveGroup(scope, o.Group)
	if refusal == nil && group.Generation > 0 {
		refusal = checkSequence(request, computeMaxSequenceBefore(group.Generation), "group", o.Group)
	}
	if refusal != nil {
		return nil, refusal
	}
	if _, found := loadToken(t.records, o.TokenKey); found {
		return nil, schema.Refuse(schema.Conflict, "join token %s already exists", o.TokenKey)
	}
	return func() {
		key, record := makeTokenKey(o.TokenKey), &token{Group: o.Group, ExpiryAge: t.seal.Age + o.Lifetime, RemainingUses: o.MaxUses}
		if t.rules.TracksTokenSources {
			record.tokenExtension = tokenExtension{GroupGeneration: group.Generation, Author: request.Author, RequestExpiry: request.Expiry, Key: o.TokenKey}
		}
		if t.rules.TracksHostTokens {
			record.CreationIndex = t.getNextIndex()
		}
		t.storeRecord(key, record)
		t.indexes.addTimer(record.getDeadline(), key)
		t.recordRegistration(o.TokenKey)
	}, t.checkUnusedKey(o.TokenKey)
}

func (t *transaction) planRevokeToken(scope scope, o *schema.RevokeToken) (effect, *schema.Refusal) {
	record, found := loadToken(t.records, o.TokenKey)
	if !found {
		return nil, schema.Refuse(schema.NotFound, "join token %s does not exist", o.TokenKey)
	}
	return func() {
		record.Revoked = true
		t.storeToken(o.TokenKey, record)
	}, scope.checkPatterns(t.loadGrant(record.Group).Services...)
}
