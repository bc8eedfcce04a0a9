package state

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

const (
	// retiredKeyRetention is how long a retired host key has a record. That outlasts every request that it has signed.
	// See journal/host-tombstones.md.
	retiredKeyRetention = 7 * 24 * time.Hour
	// A host may rotate its key hostRotationBurst times in a row, and then once per hostRotationInterval,
	// which bounds its retired keys.
	hostRotationBurst    = 16
	hostRotationInterval = 10 * time.Minute
)

// A host record is an enrolment, and a tombstone once Revoked is set.
type host struct {
	Name, Group, Datacenter string
	Key                     schema.PublicKey
	Revoked                 bool
	InstanceCount           uint32
	Operations              rateBucket
	// RevocationSequence is the highest sequence number of a RevokeHost that is superseded.
	RevocationSequence uint64
	hostExtension

	// recordKey is not encoded.
	recordKey trie.Key
}

// hostExtension holds the fields of state version 2.
type hostExtension struct {
	SurplusCertificates rateBucket
	GroupGeneration     int64
	KeyRotations        rateBucket
	// Deadline is the log age after which a tombstone is deleted, or an enrolment is checked for absence. It and
	// LastRequestAge are 0 in a record of state version 1.
	Deadline, LastRequestAge time.Duration
	// Token is that of the latest Enroll, and cannot admit the name again after a revocation. Before state
	// version 3 an absence clears it.
	Token schema.PublicKey
	// IsMonitored is set if the host may hold a monitored endpoint. DownIndex is that of the entry that
	// has marked it down, or 0 if it is up.
	IsMonitored bool
	DownIndex   int64
	hostExtension3
}

// hostExtension3 holds the fields of state version 3.
type hostExtension3 struct {
	hostTokens
	hostProcesses
}

// hostProcesses holds the senders of state version 3 and the incarnations of version 4.
type hostProcesses struct {
	hostSenders
	hostIncarnations
}

func (h *host) Wire(c *wire.Codec) {
	c.String(&h.Name, schema.MaxLabelLength)
	c.String(&h.Group, schema.MaxLabelLength)
	c.String(&h.Datacenter, schema.MaxLabelLength)
	h.Key.Wire(c)
	c.Bool(&h.Revoked)
	wire.Uint32(c, &h.InstanceCount)
	h.Operations.Wire(c)
	wire.Uint64(c, &h.RevocationSequence)
	wire.Extension(c, &h.hostExtension, func(c *wire.Codec, e *hostExtension) {
		e.SurplusCertificates.Wire(c)
		wire.Int64(c, &e.GroupGeneration)
		e.KeyRotations.Wire(c)
		schema.WireDuration(c, &e.Deadline)
		schema.WireDuration(c, &e.LastRequestAge)
		e.Token.Wire(c)
		c.Bool(&e.IsMonitored)
		wire.Int64(c, &e.DownIndex)
		wire.Extension(c, &e.hostExtension3, func(c *wire.Codec, e *hostExtension3) {
			wireHostTokens(c, &e.hostTokens)
			wire.Extension(c, &e.hostProcesses, func(c *wire.Codec, e *hostProcesses) {
				wireHostSenders(c, &e.hostSenders)
				wire.Extension(c, &e.hostIncarnations, wireHostIncarnations)
			})
		})
	})
}

func (h *host) getDeadline() time.Duration { return h.Deadline }

func loadHost(records recordSource, name string) (*host, bool) {
	key := kindHost.nameKey(name)
	record, found := loadRecord[host](records, key)
	record.recordKey = key
	return record, found
}

// loadHolder returns a copy of the host that holds target. That is usually the author, whose record is cached.
func (t *transaction) loadHolder(target *instance) *host {
	if cached := t.cache.authors[t.storedHostKey]; cached != nil && cached.Name == target.Host {
		return new(*cached)
	}
	record, _ := loadHost(t.records, target.Host)
	return record
}

func (t *transaction) storeHost(record *host) {
	t.storedHostKey = record.Key
	t.storeRecord(record.recordKey, record)
	if cached := t.cache.authors[record.Key]; cached != nil && !record.Revoked {
		*cached = *record
	}
}

// storeHostWithTimer is storeHost for a record with a new Deadline.
func (t *transaction) storeHostWithTimer(record *host) {
	t.storeHost(record)
	t.indexes.addTimer(record.Deadline, record.recordKey)
}

// computeTombstoneEnd returns 0 under state version 1, which makes a tombstone permanent.
func (t *transaction) computeTombstoneEnd(retention time.Duration) time.Duration {
	if !t.rules.ExpiresHosts {
		return 0
	}
	return t.seal.Age + retention
}

// endEnrolment retires the key of record, and stores a tombstone that outlasts every Enroll signed so far.
func (t *transaction) endEnrolment(record *host) {
	if !record.Revoked { // otherwise the key may have expired, and have a new owner
		t.endIncarnations(record)
		t.retireHostKey(record)
	}
	record.Revoked, record.Deadline = true, t.computeTombstoneEnd(schema.MaxValidity)
	t.storeHostWithTimer(record)
}

func (t *transaction) retireHostKey(record *host) {
	key, tombstone := kindPrincipal.hashKey(record.Key[:]), &principal{roleRetired, record.Name, t.computeTombstoneEnd(retiredKeyRetention)}
	if record.Token == (schema.PublicKey{}) { // it joined under state version 1, whose `host join` reuses a key
		tombstone.TombstoneEnd = 0
	}
	t.storeRecord(key, tombstone)
	t.indexes.addTimer(tombstone.getDeadline(), key)
	delete(t.cache.authors, record.Key)
	t.deleteDownLeaves(record)
}

// loadAuthorHost returns a copy of the host that signed request, and its grant.
func (t *transaction) loadAuthorHost(request *VerifiedRequest) (*host, *parsedGrant, *schema.Refusal) {
	return t.loadAuthorHostInto(new(host), request)
}

// loadAuthorHostInto is loadAuthorHost, and may use buffer for the copy.
func (t *transaction) loadAuthorHostInto(buffer *host, request *VerifiedRequest) (*host, *parsedGrant, *schema.Refusal) {
	if cached := t.cache.authors[request.Author]; cached != nil {
		*buffer = *cached
		return buffer, t.loadHostGrant(cached), nil
	}
	author := loadPrincipal(t.records, request.Author)
	if author.Role != roleHost {
		return nil, nil, refuseAuthor(request, author, "an enrolled host")
	}
	record, _ := loadHost(t.records, author.Name)
	t.cache.addAuthor(request.Author, record)
	return record, t.loadHostGrant(record), nil
}

func (t *transaction) loadHostGrant(record *host) *parsedGrant {
	return t.loadGrant(record.Group).selectGeneration(record.GroupGeneration)
}

// chargeHost takes one operation from the bucket in record, which only an effect stores.
func (t *transaction) chargeHost(record *host, grant *parsedGrant) *schema.Refusal {
	rate := max(1, grant.OperationsPerMinute)
	if wait := record.Operations.takeToken(t.seal.Age, time.Minute/time.Duration(rate), rate); wait > 0 {
		return refuseRate(wait, "host %s exceeds the %d operations per minute of group %s", record.Name, rate, record.Group)
	}
	if t.rules.ExpiresHosts {
		record.LastRequestAge = t.seal.Age
	}
	return nil
}

func (t *transaction) planEnroll(request *VerifiedRequest, o *schema.Enroll) (effect, *schema.Refusal) {
	token, found := loadToken(t.records, request.Author)
	if !found {
		return t.planEnrollWithoutToken(request, o)
	}
	if refusal := checkKeyApproval(request, o.HostKey); refusal != nil {
		return nil, refusal
	}
	grant := t.loadGrant(token.Group).selectGeneration(token.GroupGeneration)
	tokenRefusal := cmp.Or(token.checkUsable(t.seal.Age), t.checkTokenSources(token, grant))
	useToken := func() {
		token.RemainingUses--
		t.storeToken(request.Author, token)
	}
	if holder := loadPrincipal(t.records, o.HostKey); holder.Role == roleHost {
		return t.planRepeatedEnroll(request, o, holder.Name, token, useToken, tokenRefusal)
	}
	if refusal := cmp.Or(tokenRefusal, t.checkUnusedKey(o.HostKey)); refusal != nil {
		return nil, refusal
	}
	previous, found := loadHost(t.records, o.Host)
	if found && !previous.Revoked {
		return nil, schema.Refuse(schema.Conflict, "host %s is enrolled with another key: revoke it first and then create a token, or use another name", o.Host)
	}
	if refusal := cmp.Or(t.checkBarredToken(previous, request.Author, token), t.checkLeasesHaveEnded(o.Host)); refusal != nil {
		return nil, refusal
	}
	return func() {
		useToken()
		t.storePrincipal(o.HostKey, roleHost, o.Host)
		record := &host{
			Name: o.Host, Group: token.Group, Datacenter: o.Datacenter, Key: o.HostKey,
			RevocationSequence: previous.RevocationSequence, hostExtension: hostExtension{GroupGeneration: token.GroupGeneration}, recordKey: previous.recordKey,
		}
		if t.rules.ExpiresHosts { // a delayed revocation of an earlier host of this name may outlast its tombstone
			record.RevocationSequence = computeMaxSequenceBefore(t.getNextIndex())
			record.LastRequestAge, record.Deadline, record.Token = t.seal.Age, t.seal.Age+enrolmentCheckInterval, request.Author
		}
		record.RevocationIndex = previous.RevocationIndex
		t.storeHostWithTimer(record)
		t.cache.addAuthor(o.HostKey, record)
	}, nil
}

// planEnrollWithoutToken lets a host repeat its enrolment after the token of that enrolment has left the state.
func (t *transaction) planEnrollWithoutToken(request *VerifiedRequest, o *schema.Enroll) (effect, *schema.Refusal) {
	record, found := loadHost(t.records, o.Host)
	isRepeated := found && !record.Revoked && record.Key == o.HostKey && record.Datacenter == o.Datacenter
	if !t.rules.TracksTokenSources || !isRepeated || t.loadHostGrant(record).Deleted {
		return nil, schema.Refuse(schema.Unauthorized, "key %s is not the key of a join token, or the token has ended", request.Author)
	}
	if record.Token != request.Author {
		return nil, schema.Refuse(schema.Unauthorized, "key %s is not the key of a join token, or the token has ended: host %s remains in group %s",
			request.Author, record.Name, record.Group)
	}
	return func() { t.storeHost(record) }, cmp.Or(checkKeyApproval(request, o.HostKey), t.chargeHost(record, t.loadHostGrant(record)))
}

// planRepeatedEnroll gives a host that lost the first reply a new entry, without using the token. A
// host of a deleted group uses it, to join the group that now has the name.
func (t *transaction) planRepeatedEnroll(request *VerifiedRequest, o *schema.Enroll, hostName string, token *token, useToken effect, tokenRefusal *schema.Refusal) (effect, *schema.Refusal) {
	record, _ := loadHost(t.records, hostName)
	if record.Name != o.Host || record.Datacenter != o.Datacenter || record.Group != token.Group {
		return nil, schema.Refuse(schema.Conflict, "key %s is already enrolled as host %s of group %s in datacenter %s",
			o.HostKey, record.Name, record.Group, record.Datacenter)
	}
	grant := t.loadHostGrant(record)
	rateRefusal := t.chargeHost(record, grant)
	var limitRefusal *schema.Refusal
	if t.rules.TracksTokenSources && (tokenRefusal == nil || !t.isTokenUsable(record.Token)) { // an ended token must not hide a usable one
		limitRefusal = t.replaceHostToken(record, request.Author)
	}
	if !t.rules.TracksGroupGenerations || record.GroupGeneration == token.GroupGeneration && !grant.Deleted {
		return func() { t.storeHost(record) }, cmp.Or(limitRefusal, rateRefusal)
	}
	return func() {
		useToken()
		record.GroupGeneration, record.Token, record.EarlierTokens = token.GroupGeneration, request.Author, nil
		t.storeHost(record)
	}, cmp.Or(tokenRefusal, rateRefusal)
}

// planRotateHostKey needs no sequence number, since it retires the key that signed it.
func (t *transaction) planRotateHostKey(request *VerifiedRequest, o *schema.RotateHostKey) (effect, *schema.Refusal) {
	record, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return nil, refusal
	}
	return func() {
		t.retireHostKey(record)
		t.storePrincipal(o.NewKey, roleHost, record.Name)
		t.rekeyIncarnations(record, o.NewKey)
		record.Key = o.NewKey
		for _, marked := range record.listMarks() {
			t.storeDownLeaf(record, marked)
		}
		t.storeHost(record)
	}, cmp.Or(checkKeyApproval(request, o.NewKey), t.checkUnusedKey(o.NewKey), t.chargeHost(record, grant), t.chargeHostRotation(record))
}

// chargeHostRotation takes one rotation from the bucket in record, which only an effect stores.
func (t *transaction) chargeHostRotation(record *host) *schema.Refusal {
	if !t.rules.LimitsHostRotations {
		return nil
	}
	wait := record.KeyRotations.takeToken(t.seal.Age, hostRotationInterval, hostRotationBurst)
	if wait > 0 {
		return refuseRate(wait, "host %s exceeds its quota of %d key rotations and one more per %v", record.Name, hostRotationBurst, hostRotationInterval)
	}
	return nil
}
