package state

import (
	"maps"
	"math"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// maxEarlierTokens bounds the usable tokens that one enrolment has presented before its latest.
const maxEarlierTokens = 32

// hostTokens holds the fields of a host record from state version 3 on, which decide the tokens that its revocation affects.
type hostTokens struct {
	// EarlierTokens are those that a repeated Enroll has replaced as Token. It is nil rather than empty, and is never modified.
	EarlierTokens *[]schema.PublicKey
	// RevocationIndex is that of the entry that last revoked a host of this name under state version 3, or 0.
	RevocationIndex int64
	// IsAbsent marks the tombstone of an enrolment that an absence has ended, until it is revoked.
	IsAbsent bool
}

func wireHostTokens(c *wire.Codec, h *hostTokens) {
	earlier := h.listEarlierTokens()
	wire.List(c, &earlier, maxEarlierTokens)
	if c.Decoding() && len(earlier) > 0 {
		h.EarlierTokens = new(earlier) // &earlier would allocate in each encoding too
	}
	wire.Int64(c, &h.RevocationIndex)
	c.Bool(&h.IsAbsent)
}

func (h *hostTokens) listEarlierTokens() []schema.PublicKey {
	if h.EarlierTokens == nil {
		return nil
	}
	return *h.EarlierTokens
}

// listTokens returns a new slice that includes every usable token that the enrolment has presented.
func (h *host) listTokens() []schema.PublicKey {
	return append(slices.Clone(h.listEarlierTokens()), h.Token)
}

// replaceHostToken makes key the latest token of record.
func (t *transaction) replaceHostToken(record *host, key schema.PublicKey) *schema.Refusal {
	if t.rules.TracksHostTokens && key != record.Token {
		earlier := slices.DeleteFunc(record.listTokens(), func(other schema.PublicKey) bool { return other == key || !t.isTokenUsable(other) })
		if len(earlier) > maxEarlierTokens {
			return schema.Refuse(schema.Conflict, "host %s is enrolled and has presented %d usable tokens, which is the limit: use one of them, or revoke token %s",
				record.Name, len(earlier), earlier[0])
		}
		if record.EarlierTokens = nil; len(earlier) > 0 {
			record.EarlierTokens = &earlier
		}
	}
	record.Token = key
	return nil
}

// barsUsableToken reports whether a usable token cannot admit the name of tombstone.
func (t *transaction) barsUsableToken(tombstone *host) bool {
	if !tombstone.IsAbsent && tombstone.Token != (schema.PublicKey{}) && t.isTokenUsable(tombstone.Token) {
		return true
	}
	return tombstone.RevocationIndex > 0 && t.findOldestUsableToken() < tombstone.RevocationIndex
}

// findOldestUsableToken returns the lowest CreationIndex of the tokens that are usable as they were before the batch.
func (t *transaction) findOldestUsableToken() int64 {
	if t.oldestUsableToken == nil {
		values := maps.Collect(t.records.Scan(kindToken.prefix()))
		maps.Copy(values, t.replacedTokens)
		oldest := int64(math.MaxInt64)
		for _, value := range values {
			if value == nil {
				continue
			}
			if record := decodeRecord[token](value); record.checkUsable(t.seal.Age) == nil {
				oldest = min(oldest, record.CreationIndex)
			}
		}
		t.oldestUsableToken = &oldest
	}
	return *t.oldestUsableToken
}

// noteTokenChange must precede each update of the token record with key.
func (t *transaction) noteTokenChange(key trie.Key) {
	if _, isNoted := t.replacedTokens[key]; isNoted {
		return
	}
	if t.replacedTokens == nil {
		t.replacedTokens = map[trie.Key][]byte{}
	}
	t.replacedTokens[key], _ = t.records.Get(key)
}

// checkBarredToken refuses the token with key if it precedes the revocation of tombstone, which is empty for a new name.
func (t *transaction) checkBarredToken(tombstone *host, key schema.PublicKey, record *token) *schema.Refusal {
	switch {
	case tombstone.Revoked && !tombstone.IsAbsent && key == tombstone.Token:
		return schema.Refuse(schema.Unauthorized, "host %s was revoked after it joined with this token: create a new token for it", tombstone.Name)
	case record.CreationIndex < tombstone.RevocationIndex:
		return schema.Refuse(schema.Unauthorized, "host %s was revoked, and may hold this token: create a new token for it", tombstone.Name)
	default:
		return nil
	}
}
