package state

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// maxBarredTokens bounds the usable tokens that the revocations of one host name have barred.
const maxBarredTokens = 32

// hostTokens holds the fields of a host record from state version 3 on, which decide the tokens that cannot admit its name.
type hostTokens struct {
	// AdmittingToken is the earliest usable token of this enrolment, if a repeated Enroll has replaced it as Token.
	AdmittingToken schema.PublicKey
	// BarredTokens are those of earlier, revoked enrolments. It is nil rather than empty, and is never modified.
	BarredTokens *[]schema.PublicKey
	// IsAbsent marks the tombstone of an enrolment that an absence has ended, until it is revoked.
	IsAbsent bool
}

func wireHostTokens(c *wire.Codec, h *hostTokens) {
	h.AdmittingToken.Wire(c)
	barred := h.listEarlierTokens()
	wire.List(c, &barred, maxBarredTokens)
	if c.Decoding() && len(barred) > 0 {
		h.BarredTokens = &barred
	}
	c.Bool(&h.IsAbsent)
}

func (h *hostTokens) listEarlierTokens() []schema.PublicKey {
	if h.BarredTokens == nil {
		return nil
	}
	return *h.BarredTokens
}

// replaceHostToken makes key the latest token of record.
func (t *transaction) replaceHostToken(record *host, key schema.PublicKey) {
	if !t.isBeforeVersion3() && key != record.Token && !t.isTokenUsable(record.AdmittingToken) && t.isTokenUsable(record.Token) {
		record.AdmittingToken = record.Token
	}
	record.Token = key
	if record.AdmittingToken == key {
		record.AdmittingToken = schema.PublicKey{}
	}
}

// listBarredTokens returns the usable tokens that cannot admit the name of tombstone again.
func (t *transaction) listBarredTokens(tombstone *host) []schema.PublicKey {
	keys := slices.Clone(tombstone.listEarlierTokens())
	if !tombstone.IsAbsent {
		keys = append(keys, tombstone.AdmittingToken, tombstone.Token)
	}
	return slices.DeleteFunc(keys, func(key schema.PublicKey) bool { return key == schema.PublicKey{} || !t.isTokenUsable(key) })
}

func checkBarredTokens(barredTokens []schema.PublicKey, hostName string, key schema.PublicKey) *schema.Refusal {
	switch {
	case slices.Contains(barredTokens, key):
		return schema.Refuse(schema.Unauthorized, "host %s was revoked after it joined with this token: create a new token for it", hostName)
	case len(barredTokens) > maxBarredTokens:
		return schema.Refuse(schema.Conflict, "%d usable tokens have admitted revoked hosts with the name %s, expected at most %d: revoke token %s, or use another name",
			len(barredTokens), hostName, maxBarredTokens, barredTokens[0])
	default:
		return nil
	}
}
