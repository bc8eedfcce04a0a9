package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// The control record has the latest operations that may have ended an authority, and a recovery repeats those that it loses.
// See journal/revocations-after-a-loss.md.

// maxRevocationHistoryLength bounds revocationHistory.Encoded. It is half of the key state.
const maxRevocationHistoryLength = schema.MaxKeyStateLength / 2

var revocationHistoryKey = trie.Key{byte(kindRevocationHistory)}

// A revocationHistory has every recordedRevocation from the log index FirstIndex on.
type revocationHistory struct {
	FirstIndex int64
	// Encoded has each element behind its length as a uint16, oldest first, so that an addition decodes nothing.
	Encoded []byte
	// LastPage has the elements before FirstIndex.
	LastPage schema.HistoryPageID
}

func (h *revocationHistory) Wire(c *wire.Codec) {
	wire.Int64(c, &h.FirstIndex)
	c.Bytes(&h.Encoded, maxRevocationHistoryLength)
	h.LastPage.Wire(c)
}

// A recordedRevocation is an operation, with what a recovery cannot read from an earlier state.
type recordedRevocation struct {
	Index     int64
	Operation schema.Operation
	// Owner names the last host of a blocked instance, or the operator that has set a group.
	Owner string
	// EndedTokens identifies the tokens that a revoked host has presented and that were unusable afterwards. The lost
	// entries may have used them up.
	EndedTokens []tokenID
}

func (r *recordedRevocation) Wire(c *wire.Codec) {
	wire.Int64(c, &r.Index)
	schema.WireOperation(c, &r.Operation)
	c.String(&r.Owner, schema.MaxLabelLength)
	wire.List(c, &r.EndedTokens, maxEarlierTokens+1)
}

// A tokenID is the start of the key of a token record, after its kind.
type tokenID [8]byte

func (id *tokenID) Wire(c *wire.Codec) { c.Fixed(id[:]) }

func loadRevocationHistory(records recordSource) *revocationHistory {
	history, _ := loadRecord[revocationHistory](records, revocationHistoryKey)
	return history
}

// appendElement may make h too long to store.
func (h *revocationHistory) appendElement(added *recordedRevocation) {
	encoded := wire.Marshal(added)
	h.Encoded = slices.Concat(h.Encoded, binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded)
}

// measureFirstElement includes its length field. Without an element it returns a length that fits in no page.
func measureFirstElement(encoded []byte) int {
	if len(encoded) == 0 {
		return math.MaxInt32
	}
	return 2 + int(binary.BigEndian.Uint16(encoded))
}

// evictOldest reports whether h had an element. It leaves a gap before h, which then follows no page. H may be nil.
func (h *revocationHistory) evictOldest() bool {
	if h == nil || len(h.Encoded) == 0 {
		return false
	}
	h.FirstIndex = int64(binary.BigEndian.Uint64(h.Encoded[2:])) + 1
	h.Encoded = h.Encoded[measureFirstElement(h.Encoded):]
	h.LastPage.Hash = schema.Hash{}
	return true
}

// getEncoded returns nil if h is nil.
func (h *revocationHistory) getEncoded() []byte {
	if h == nil {
		return nil
	}
	return h.Encoded
}

// decodeRevocations returns an error for an element that addRevocation would not have written.
func decodeRevocations(encoded []byte) (revocations []recordedRevocation, err error) {
	for remaining := encoded; len(remaining) > 0; {
		if len(remaining) < 2 || len(remaining)-2 < int(binary.BigEndian.Uint16(remaining)) {
			return nil, errors.New("the last revocation is truncated")
		}
		end := 2 + int(binary.BigEndian.Uint16(remaining))
		var decoded recordedRevocation
		if err := wire.Unmarshal(remaining[2:end], &decoded); err != nil {
			return nil, fmt.Errorf("revocation: %w", err)
		}
		if err := decoded.validate(); err != nil {
			return nil, fmt.Errorf("revocation of entry %d: %w", decoded.Index, err)
		}
		revocations, remaining = append(revocations, decoded), remaining[end:]
	}
	return revocations, nil
}

func (r *recordedRevocation) validate() error {
	switch o := r.Operation.(type) {
	case *schema.RevokeHost:
		return schema.ValidateLabel("host name", o.Host)
	case *schema.RevokeCertificate, *schema.RevokeInstance, *schema.RevokeToken, *schema.DeleteGroup, *schema.SetGroup, *schema.SetOperator:
		return validateOperation(o)
	default:
		return fmt.Errorf("operation %T ends no authority", o)
	}
}

// withRecording returns apply, which also adds operation to the history if that may end an authority.
func (t *transaction) withRecording(operation schema.Operation, apply effect) effect {
	if !t.cluster.getRules().RepeatsLostRevocations {
		return apply
	}
	switch o := operation.(type) {
	case *schema.CreateToken:
		return apply
	case *schema.SetGroup:
		if current, found := loadGroup(t.records, o.Group); !found || current.Deleted {
			return apply
		}
	case *schema.SetOperator:
		if len(t.loadScope(&principal{Role: roleOperator, Name: o.Operator})) == 0 {
			return apply
		}
	case *schema.RevokeHostAndTokens: // EndedTokens has the tokens
		operation = &o.RevokeHost
	}
	return func() {
		apply()
		history := loadRevocationHistory(t.records)
		t.addRevocation(history, t.describeRevocation(operation))
		t.storeRevocationHistory(history)
	}
}

// storeRevocationHistory also changes the ControlVersion.
func (t *transaction) storeRevocationHistory(history *revocationHistory) {
	t.editCluster()
	t.storeRecord(revocationHistoryKey, history)
}

// describeRevocation follows the effect of operation.
func (t *transaction) describeRevocation(operation schema.Operation) *recordedRevocation {
	recorded := &recordedRevocation{Index: t.getNextIndex(), Operation: operation}
	switch o := operation.(type) {
	case *schema.RevokeCertificate:
		if !o.KeepInstance {
			recorded.Owner = t.findLastHost(o.Name)
		}
	case *schema.RevokeInstance:
		recorded.Owner = t.findLastHost(o.Name)
	case *schema.SetGroup:
		recorded.Owner = t.loadGrant(o.Group).Operator
	case *schema.RevokeHost:
		record, _ := loadHost(t.records, o.Host)
		for _, key := range record.listTokens() {
			if recordKey := makeTokenKey(key); !t.isTokenUsable(key) {
				recorded.EndedTokens = append(recorded.EndedTokens, tokenID(recordKey[1:]))
			}
		}
	}
	return recorded
}

func (t *transaction) findLastHost(name schema.InstanceName) string {
	target, _ := loadInstance(t.records, name)
	if target.Host != "" {
		return target.Host
	}
	return target.LastHost
}

// isRepeated reports whether a recovery that keeps keptSize entries applies recorded, which is an element of h. If h lacks
// some of the lost entries, a SetGroup could give its grant to hosts that those have revoked, or whose group they have deleted.
func (h *revocationHistory) isRepeated(recorded *recordedRevocation, keptSize int64) bool {
	_, isSetGroup := recorded.Operation.(*schema.SetGroup)
	return recorded.Index >= keptSize && (!isSetGroup || h.FirstIndex <= keptSize)
}

// adoptRevocations repeats the revocations of history that follow the kept tree of plan, and adds them to the state's history.
func (t *transaction) adoptRevocations(plan *schema.RecoveryPlan, history *revocationHistory) {
	if history == nil || !t.rules.RepeatsLostRevocations {
		return
	}
	revocations, _ := decodeRevocations(history.Encoded) // parseRecovery has checked them
	adopted := loadRevocationHistory(t.records)
	continuesKept := t.base.cluster.getRules().RepeatsLostRevocations && history.FirstIndex <= plan.Kept.Size
	if !continuesKept {
		t.deleteRecords(kindHistoryPage)
		// A loss of unknown size may have gone beyond the padding, whose later indexes are used again.
		adopted = &revocationHistory{FirstIndex: min(history.FirstIndex, plan.GetStartSize()), LastPage: schema.HistoryPageID{Number: adopted.LastPage.Number}}
	}
	for _, recorded := range revocations {
		if history.isRepeated(&recorded, plan.Kept.Size) {
			t.repeatRevocation(&recorded)
		}
		if !continuesKept || recorded.Index >= plan.Kept.Size {
			recorded.Index = min(recorded.Index, plan.GetMaxSize())
			t.addRevocation(adopted, &recorded)
		}
	}
	t.storeRevocationHistory(adopted)
	t.settleIncarnations()
}

// repeatRevocation applies recorded with the authority of the admins. It creates no operator, group or token.
func (t *transaction) repeatRevocation(recorded *recordedRevocation) {
	everything, request := scope{"*"}, &VerifiedRequest{Request: &schema.Request{Sequence: math.MaxUint64}}
	switch o := recorded.Operation.(type) {
	case *schema.RevokeCertificate:
		applyUnlessRefused(t.planRevokeCertificate(everything, &schema.RevokeCertificate{Name: o.Name, Index: o.Index, KeepInstance: true}))
		if !o.KeepInstance {
			t.repeatInstanceBlock(o.Name, recorded.Owner)
		}
	case *schema.RevokeInstance:
		applyUnlessRefused(t.planRevokeInstance(everything, o))
		t.repeatInstanceBlock(o.Name, recorded.Owner)
	case *schema.RevokeHost:
		if record, found := loadHost(t.records, o.Host); !found { // The tombstone bars the earlier tokens.
			record.Name, record.Revoked = o.Host, true
			t.storeHost(record)
		}
		applyUnlessRefused(t.planRevokeHost(request, everything, o))
		record, _ := loadHost(t.records, o.Host)
		record.RevocationIndex = t.getNextIndex() // The lost entries may have enrolled a revoked name again.
		t.storeHost(record)
		t.repeatTokenEnds(recorded.EndedTokens)
	case *schema.RevokeToken:
		applyUnlessRefused(t.planRevokeToken(everything, o))
	case *schema.DeleteGroup:
		applyUnlessRefused(t.planDeleteGroup(request, everything, o))
	case *schema.SetGroup:
		if record, refusal := t.loadLiveGroup(everything, o.Group); refusal == nil {
			record.Grant, record.Operator, record.Name = o.Grant, recorded.Owner, o.Group
			t.storeGroup(o.Group, record)
		}
	case *schema.SetOperator:
		if len(t.loadScope(&principal{Role: roleOperator, Name: o.Operator})) > 0 && !applyUnlessRefused(t.planSetOperator(request, o)) {
			applyUnlessRefused(t.planSetOperator(request, &schema.SetOperator{Operator: o.Operator})) // its new key is in use
		}
	}
}

func applyUnlessRefused(apply effect, refusal *schema.Refusal) (isApplied bool) {
	if refusal == nil {
		apply()
	}
	return refusal == nil
}

// repeatInstanceBlock also blocks an instance that only the lost entries have leased to lastHost.
func (t *transaction) repeatInstanceBlock(name schema.InstanceName, lastHost string) {
	target, _ := loadInstance(t.records, name)
	target.Revoked = true
	if target.Host == "" {
		target.LastHost = lastHost
	}
	t.withdrawEndpoint(target)
	t.recordInstanceRequest(&VerifiedRequest{Request: new(schema.Request)}, target)
}

func (t *transaction) repeatTokenEnds(ids []tokenID) {
	var keys []schema.PublicKey
	for _, id := range ids {
		for _, value := range t.records.Scan(trie.BytePrefix(append([]byte{byte(kindToken)}, id[:]...))) {
			keys = append(keys, decodeRecord[token](value).Key)
		}
	}
	for _, key := range keys {
		applyUnlessRefused(t.planRevokeToken(scope{"*"}, &schema.RevokeToken{TokenKey: key}))
	}
}
