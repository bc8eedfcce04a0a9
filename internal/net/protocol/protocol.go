// Package protocol defines the messages between a client and a replica.
//
// A connection carries frames in both directions. Each frame is a call ID, which the client
// chooses, and one message. A call ends with one reply or a Refused; a Submit or Hedge may first get
// any number of Accepted. Calls are concurrent, and replies come in any order.
//
// Invariant: a client verifies every reply against the genesis hash, except for Accepted, Refused,
// EpochReply, KeyAccountsReply and StatusReply, which are one replica's word.
package protocol

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// Limits on frames.
const (
	MaxCallLength    = 128 << 10
	MaxReplyLength   = 16 << 20
	MaxLinksPerReply = 64
	// MaxLinksPerOffer ordinary links of any size fit in MaxCallLength.
	MaxLinksPerOffer = 8
	MaxKeysPerCheck  = 512
)

// A Message is a call or a reply.
type Message wire.Message

// Released programs have used the codes 7, 8, 9, 11, 20, 135 and 136, which are not used again.
var messages = wire.NewUnion(map[uint8]Message{
	1: &GetChain{}, 2: &GetStatus{}, 3: &Submit{}, 4: &Sync{}, 5: &GetReceipt{},
	6: &GetConsistency{}, 10: &Cancel{},
	12: &Hedge{}, 13: &GetKeyAccounts{}, 14: &Run{},
	16: &GetAttestation{}, 17: &GetCheckpoint{}, 18: &GetStateChunk{},
	21: &GetRecoveries{}, 22: &PrepareRecovery{}, 23: &SignRecovery{}, 24: &OfferLinks{}, 25: &GetHistoryPage{}, 26: &StoreHistoryPage{},
	32: &Heartbeat{}, 33: &GetRegistrations{}, 34: &HeartbeatColumn{}, 35: &GetRevocationList{}, 36: &GetRevocationPage{},
	40: &RelayedSubmit{},
	60: &GetGrant{}, 61: &GetFleetReport{}, 62: &GetRSASignature{},

	128: &Refused{}, 129: &ChainReply{}, 130: &StatusReply{}, 131: &Accepted{}, 132: &Committed{},
	133: &SyncReply{}, 134: &ConsistencyReply{}, 137: &KeyAccountsReply{}, 138: &RunReply{},
	144: &AttestationReply{}, 145: &CheckpointReply{}, 146: &StateChunkReply{},
	150: &RecoveriesReply{}, 151: &RecoveryStatus{}, 152: &RecoverySignature{}, 154: &EpochReply{}, 155: &HistoryPageReply{}, 156: &MissingHistoryPage{},
	160: &HeartbeatReply{}, 161: &RegistrationsReply{}, 162: &LongRevocationList{}, 163: &RevocationPage{},
	170: &SignedRefusal{}, 171: &Rejection{},
	188: &GrantReply{}, 189: &RSASignature{},
})

// A Frame is a message with the ID of its call. ID 0 refuses a frame that could not be decoded.
type Frame struct {
	CallID  uint64
	Message Message
}

// Wire implements wire.Message.
func (f *Frame) Wire(c *wire.Codec) {
	wire.Uint64(c, &f.CallID)
	messages.Code(c, &f.Message)
}

// Refused ends any call that the replica does not serve.
type Refused struct {
	schema.Refusal
}

// RefuseUndecodable returns the refusal of a frame that has caused err.
func RefuseUndecodable(err error) *schema.Refusal {
	return schema.Refuse(schema.Malformed, "%v; if this program is of another release than the server, upgrade the older one (docs/upgrade.md)", err)
}

// GetChain asks for the epoch chain and the latest head. It needs neither enrolment nor a quorum.
type GetChain struct {
	WithGenesis bool
	// Epoch is the result of the caller's Chain.GetSyncEpoch. The reply starts with the link that ends it.
	Epoch uint64
}

// Wire implements wire.Message.
func (m *GetChain) Wire(c *wire.Codec) {
	c.Bool(&m.WithGenesis)
	wire.Uint64(c, &m.Epoch)
}

// ListReplyLinks returns the first of links, for a ChainReply. A reader takes any shorter list for the end of the chain.
func ListReplyLinks(links []schema.EpochLink) []schema.EpochLink {
	return slices.Clip(links[:min(len(links), MaxLinksPerReply)])
}

// ChainReply answers GetChain. If Links has MaxLinksPerReply elements, more may follow.
type ChainReply struct {
	Genesis *schema.Genesis
	Links   []schema.EpochLink
	// Head is nil until the first batch has committed.
	Head *schema.Head
}

// Wire implements wire.Message.
func (m *ChainReply) Wire(c *wire.Codec) {
	wire.Optional(c, &m.Genesis)
	wire.List(c, &m.Links, MaxLinksPerReply)
	wire.Optional(c, &m.Head)
}

// OfferLinks gives a replica links of the epoch chain, which verify themselves. Its peers send it, since
// a replica that has missed their moves and rotations can neither dial nor authenticate them.
type OfferLinks struct {
	Links []schema.EpochLink
}

// Wire implements wire.Message.
func (m *OfferLinks) Wire(c *wire.Codec) { wire.List(c, &m.Links, MaxLinksPerOffer) }

// EpochReply answers OfferLinks with the result of the replica's Chain.GetSyncEpoch afterwards.
type EpochReply struct {
	Epoch uint64
}

// Wire implements wire.Message.
func (m *EpochReply) Wire(c *wire.Codec) { wire.Uint64(c, &m.Epoch) }

// Submit asks the replica to commit an encoded schema.Request. Submitting it again, through any
// replica, returns the original entry.
type Submit struct {
	Request []byte
}

// Wire implements wire.Message.
func (m *Submit) Wire(c *wire.Codec) { c.Bytes(&m.Request, schema.MaxRequestLength) }

// Hedge is an optional Submit, of a request that another replica gets too. A loaded replica refuses it
// as Overloaded, with a quarter of its own queue's wait as the RetryAfter.
type Hedge Submit

// Wire implements wire.Message.
func (m *Hedge) Wire(c *wire.Codec) { (*Submit)(m).Wire(c) }

// Cancel has the call ID of a Submit or Hedge whose reply is no longer needed, and gets none itself. If that
// request is still queued it is dropped, which saves a threshold signature after a hedge.
type Cancel struct{}

// Wire implements wire.Message.
func (*Cancel) Wire(*wire.Codec) {}

// Accepted says that a Submit is queued, or that the page of a StoreHistoryPage is durable.
type Accepted struct{}

// Wire implements wire.Message. The duration is unused.
func (*Accepted) Wire(c *wire.Codec) { schema.WireDuration(c, new(time.Duration)) }

// Committed answers Submit, GetReceipt and GetRevocationList.
type Committed struct {
	Receipt schema.Receipt
	// Signed is the DER certificate for a Submit of an Issue, whose head then has an origin
	// signature, or the DER CRL for GetRevocationList. Otherwise it is empty, and may be if the certificate's root is retired.
	Signed []byte
	// Publication is zero unless Receipt is that of a schema.BundleEntry, for GetRevocationList.
	Publication PublicationParts
}

// MayAnswerRequest reports whether m has no more than the reply to a request can have, which is far less than a CRL.
func (m *Committed) MayAnswerRequest() bool {
	return len(m.Signed) <= schema.MaxEntryLength && m.Publication == PublicationParts{}
}

// PublicationParts complete the first CRL of a schema.BundleEntry.
type PublicationParts struct {
	// Bundle is the encoded schema.Bundle, or empty if the caller has it.
	Bundle string
	// SecondList is the CRL of a second trusted root, as a patch to the first.
	SecondList string
}

// Wire implements wire.Message.
func (m *Committed) Wire(c *wire.Codec) {
	m.Receipt.Wire(c)
	c.Bytes(&m.Signed, MaxReplyLength)
	wire.Extension(c, &m.Publication, func(c *wire.Codec, parts *PublicationParts) {
		c.String(&parts.Bundle, MaxReplyLength)
		c.String(&parts.SecondList, MaxReplyLength)
	})
}

// Sync carries a resolver's request, as package names encodes it. It needs an enrolled key.
type Sync struct {
	Payload []byte
	// NeedsWholeReply is not encoded: see RequireWholeReply.
	NeedsWholeReply bool
}

// Wire implements wire.Message.
func (m *Sync) Wire(c *wire.Codec) { c.Bytes(&m.Payload, MaxCallLength) }

// SyncReply answers Sync.
type SyncReply struct {
	Payload []byte
}

// Wire implements wire.Message.
func (m *SyncReply) Wire(c *wire.Codec) { c.Bytes(&m.Payload, MaxReplyLength) }

// CheckKeys holds the keys of a GetKeyAccounts.
type CheckKeys struct {
	Keys []schema.PublicKey
}

// Wire implements wire.Message.
func (m *CheckKeys) Wire(c *wire.Codec) { wire.List(c, &m.Keys, MaxKeysPerCheck) }

// GetKeyAccounts asks, for a relay, which keys may read names and which belong to one host. It needs an enrolled key.
type GetKeyAccounts struct{ CheckKeys }

// KeyAccountsReply answers GetKeyAccounts.
type KeyAccountsReply struct {
	// Accounts has the hash of each key's account, or zero if that key may not read names.
	Accounts []schema.Hash
	// Age is the log age of the state that the replica has read.
	Age time.Duration
}

// Wire implements wire.Message.
func (m *KeyAccountsReply) Wire(c *wire.Codec) {
	wire.List(c, &m.Accounts, MaxKeysPerCheck)
	schema.WireDuration(c, &m.Age)
}

// GetReceipt asks for the entry at Index under the latest head. It needs an enrolled key.
type GetReceipt struct {
	Index int64
}

// Wire implements wire.Message.
func (m *GetReceipt) Wire(c *wire.Codec) { wire.Int64(c, &m.Index) }

// GetConsistency asks for the proof that one committed tree is a prefix of another.
type GetConsistency struct {
	OldSize, NewSize int64
}

// Wire implements wire.Message.
func (m *GetConsistency) Wire(c *wire.Codec) {
	wire.Int64(c, &m.OldSize)
	wire.Int64(c, &m.NewSize)
}

// ConsistencyReply answers GetConsistency.
type ConsistencyReply struct {
	Proof schema.Proof
}

// Wire implements wire.Message.
func (m *ConsistencyReply) Wire(c *wire.Codec) { m.Proof.Wire(c) }

// GetRevocationList asks for the latest CRL of a replica or a relay. It needs no enrolment.
type GetRevocationList struct {
	Query RevocationListQuery
}

// Wire implements wire.Message.
func (m *GetRevocationList) Wire(c *wire.Codec) {
	wire.Int64(c, &m.Query.MinIndex)
	wire.Int64(c, &m.Query.BaseIndex)
	m.Query.BundleHash.Wire(c)
}

// A RevocationListQuery says which CRL the caller needs, and which it has.
type RevocationListQuery struct {
	// MinIndex is the lowest acceptable index. With 0, only a voting member answers, and with a CRL
	// that is at least as new as any in a head that it has cosigned.
	MinIndex int64
	// BaseIndex is the number of the caller's CRL, or 0. The reply may hold a patch to that, as the input of crl.ApplyPatch.
	BaseIndex int64
	// BundleHash is the SHA-256 of the encoded schema.Bundle that the caller has, which may be empty.
	BundleHash schema.Hash
	// NeedsWholeReply excludes a LongRevocationList. It is not encoded: see RequireWholeReply.
	NeedsWholeReply bool
}
