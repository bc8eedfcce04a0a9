package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A recordKind is the first byte of a key in the state trie. Never renumber the kinds.
type recordKind uint8

const (
	kindCluster recordKind = iota + 1
	kindCeremony
	kindPrincipal
	kindOperator
	kindGroup
	kindToken
	kindHost
	kindInstance
	kindCertificatePage
	kindRequest
	kindRevocation
	kindRelay
	kindAbsenceNotice
	kindRetiredKeyPage
)

// The kinds of state version 4.
const (
	kindIncarnation  recordKind = registry.KindIncarnation
	kindProcess      recordKind = registry.KindProcess
	kindRegistration recordKind = registry.KindRegistration

	kindIncarnationID recordKind = 35
	kindQueuedUpdate  recordKind = 36
	kindIndexBlock    recordKind = 37
	kindBlockStack    recordKind = 38
)

// The kinds of state version 5.
const (
	kindForgottenHead recordKind = 48
	kindForgottenPage recordKind = 49

	kindRevocationHistory recordKind = 52
	kindHistoryPage       recordKind = 53

	kindKeyActivity recordKind = 56

	kindTransition  recordKind = 60
	kindRevokedHost recordKind = 61
)

// newRecord returns an empty record of a kind, or nil for an unknown kind.
func newRecord(kind recordKind) wire.Message {
	switch kind {
	case kindCluster:
		return new(cluster)
	case kindCeremony:
		return new(ceremony)
	case kindPrincipal:
		return new(principal)
	case kindOperator:
		return new(operator)
	case kindGroup:
		return new(group)
	case kindToken:
		return new(token)
	case kindHost:
		return new(host)
	case kindInstance:
		return new(instance)
	case kindCertificatePage:
		return new(certificatePage)
	case kindRequest:
		return new(committedRequest)
	case kindKeyActivity:
		return new(keyActivity)
	case kindRevocation:
		return new(revocation)
	case kindRelay:
		return new(schema.InstanceName)
	case kindAbsenceNotice:
		return new(absenceNotice)
	case kindRetiredKeyPage:
		return new(retiredKeyPage)
	case kindIncarnation:
		return new(registry.Incarnation)
	case kindProcess, kindIncarnationID, kindBlockStack:
		return new(registry.Reference)
	case kindRegistration:
		return new(registry.Registration)
	case kindQueuedUpdate:
		return new(queuedUpdate)
	case kindIndexBlock:
		return new(indexBlock)
	case kindRevocationHistory:
		return new(revocationHistory)
	case kindHistoryPage:
		return new(schema.HistoryPage)
	case kindTransition:
		return new(transition)
	case kindRevokedHost:
		return new(revokedHost)
	case kindForgottenHead:
		return new(forgottenHead)
	case kindForgottenPage:
		return new(forgottenPage)
	default:
		return nil
	}
}

func (k recordKind) prefix() trie.Prefix { return trie.BytePrefix([]byte{byte(k)}) }

// hashKey returns SHA-256(identifier) with the kind in its first byte.
func (k recordKind) hashKey(identifier []byte) trie.Key {
	key := sha256.Sum256(identifier)
	key[0] = byte(k)
	return key
}

func (k recordKind) nameKey(name string) trie.Key { return k.hashKey([]byte(name)) }

// orderedKey returns a key that sorts by number.
func (k recordKind) orderedKey(number int64) trie.Key {
	key := trie.Key{byte(k)}
	binary.BigEndian.PutUint64(key[1:], uint64(number))
	return key
}

// getKeyNumber is the inverse of orderedKey.
func getKeyNumber(key trie.Key) int64 { return int64(binary.BigEndian.Uint64(key[1:])) }

// A recordSource is a trie.Trie or a *trie.Editor.
type recordSource interface {
	Get(key trie.Key) ([]byte, bool)
}

// loadRecord returns the record at key. For an absent key it returns a zero record and false.
func loadRecord[T any, P wire.Pointer[T]](source recordSource, key trie.Key) (P, bool) {
	value, found := source.Get(key)
	if !found {
		return new(T), false
	}
	return decodeRecord[T, P](value), true
}

// decodeRecord decodes a value that this package has encoded or, in a snapshot, has checked.
func decodeRecord[T any, P wire.Pointer[T]](value []byte) P {
	record := P(new(T))
	decodeInto(record, value)
	return record
}

func decodeInto(record wire.Message, value []byte) {
	if err := wire.Unmarshal(value, record); err != nil {
		panic(fmt.Sprintf("state: record is corrupt: %v", err))
	}
}

// A principalRole says what a key is registered as.
type principalRole uint8

const (
	roleRetired principalRole = iota + 1
	roleHost
	roleOperator
	roleAdmin
	roleMember
)

// A principal records a key, so that it is not registered twice. Only that of a retired host key expires, to a fingerprint.
type principal struct {
	Role principalRole
	// Name is that of the host, operator or member.
	Name string
	// TombstoneEnd is the log age after which the record is deleted, or 0 if it is permanent.
	TombstoneEnd time.Duration
}

func (p *principal) Wire(c *wire.Codec) {
	wire.Uint8(c, &p.Role)
	c.String(&p.Name, schema.MaxLabelLength)
	wire.Extension(c, &p.TombstoneEnd, schema.WireDuration)
}

func (p *principal) getDeadline() time.Duration { return cmp.Or(p.TombstoneEnd, noDeadline) }

func (p *principal) isOperatorOrAdmin() bool { return p.Role == roleOperator || p.Role == roleAdmin }

func loadPrincipal(source recordSource, key schema.PublicKey) *principal {
	record, _ := loadRecord[principal](source, kindPrincipal.hashKey(key[:]))
	return record
}

// A rateBucket is a token bucket in log age, stored as the age at which it is full again.
type rateBucket time.Duration

func (b *rateBucket) Wire(c *wire.Codec) { wire.Int64(c, b) }

// takeToken removes one token from a bucket of burst tokens that gains one per interval, or
// returns the wait until that is possible.
func (b *rateBucket) takeToken(age, interval time.Duration, burst uint32) (wait time.Duration) {
	fullAt := max(time.Duration(*b), age) + interval
	if wait := fullAt - age - time.Duration(burst)*interval; wait > 0 {
		return wait
	}
	*b = rateBucket(fullAt)
	return 0
}

// addDebt takes what the bucket gains in duration, even if it has less.
func (b *rateBucket) addDebt(age, duration time.Duration) {
	*b = rateBucket(max(time.Duration(*b), age) + duration)
}

func refuseRate(wait time.Duration, format string, arguments ...any) *schema.Refusal {
	refusal := schema.Refuse(schema.Overloaded, format, arguments...)
	refusal.RetryAfter = wait.Truncate(time.Millisecond) + time.Millisecond
	return refusal
}

// refuseQuota is refuseRate for a limit that does not concern the author's other requests.
func refuseQuota(wait time.Duration, format string, arguments ...any) *schema.Refusal {
	refusal := refuseRate(wait, format, arguments...)
	refusal.Code = schema.QuotaExceeded
	return refusal
}
