// Package registry defines the records of the state trie that say what a process has registered. The state machine
// writes them, and a host reads its own with a proof.
//
// Invariants: each incarnation is stored under its index, and is reachable from its host's key and its process name.
// Its registrations are one subtree under that index, so an adoption rewrites none of them.
package registry

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// The first bytes of the keys. Package state has the other kinds. Never renumber them.
const (
	KindIncarnation = 32 + iota
	KindProcess
	KindRegistration
)

// A Status is the stage of an incarnation. It never decreases.
type Status uint8

// The statuses.
const (
	// Live is the status of an incarnation that must send heartbeats.
	Live Status = iota
	// Down is the status after a mark. The record stays until it is adopted or has no registration.
	Down
)

// An Incarnation is a span of the life of one process.
type Incarnation struct {
	ID schema.IncarnationID
	// Index is unique among the stored incarnations. Those of one datacenter are dense.
	Index      uint32
	Host       string
	HostKey    schema.PublicKey
	Datacenter string
	// Process, Nonce and Rank are those of the schema.OpenIncarnation. Rank is not 0.
	Process string
	Nonce   uint64
	Rank    schema.IncarnationID
	Status  Status
	// Revision is the first log index of the last batch that has changed its registrations without its request, or 0.
	Revision int64
	// EndIndex is the log index of the entry that has marked it down, or 0.
	EndIndex int64
	// QueuePosition is where the state machine has last queued an update of its endpoints.
	QueuePosition int64
}

// Wire implements the canonical encoding.
func (i *Incarnation) Wire(c *wire.Codec) {
	i.ID.Wire(c)
	wire.Uint32(c, &i.Index)
	c.String(&i.Host, schema.MaxLabelLength)
	i.HostKey.Wire(c)
	c.String(&i.Datacenter, schema.MaxLabelLength)
	c.String(&i.Process, schema.MaxLabelLength)
	wire.Uint64(c, &i.Nonce)
	i.Rank.Wire(c)
	wire.Uint8(c, &i.Status)
	wire.Int64(c, &i.Revision)
	wire.Int64(c, &i.EndIndex)
	wire.Int64(c, &i.QueuePosition)
}

// A Reference is a record that holds the index of an incarnation.
type Reference struct{ Index uint32 }

// Wire implements the canonical encoding.
func (r *Reference) Wire(c *wire.Codec) { wire.Uint32(c, &r.Index) }

// A Registration is what one incarnation has requested for one instance.
type Registration struct {
	Name schema.InstanceName
	// Address is empty if the incarnation only holds certificates of the instance. Options is then nil.
	Address string
	Options *schema.EndpointOptions
}

// Wire implements the canonical encoding.
func (r *Registration) Wire(c *wire.Codec) {
	r.Name.Wire(c)
	c.String(&r.Address, schema.MaxAddressLength)
	wire.Optional(c, &r.Options)
}

// indexEnd is the length of the kind and the index at the start of a key.
const indexEnd = 5

func setKindAndIndex(key trie.Key, kind byte, index uint32) trie.Key {
	key[0] = kind
	binary.BigEndian.PutUint32(key[1:], index)
	return key
}

// MakeIncarnationKey returns the key of the Incarnation with index.
func MakeIncarnationKey(index uint32) trie.Key {
	return setKindAndIndex(trie.Key{}, KindIncarnation, index)
}

// GetKeyIndex returns the index in the key of an Incarnation or a Registration.
func GetKeyIndex(key trie.Key) uint32 { return binary.BigEndian.Uint32(key[1:]) }

// MakeRegistrationKey returns the key of the Registration of the incarnation with index. InstanceKey is the key
// of the instance's own record.
func MakeRegistrationKey(index uint32, instanceKey trie.Key) trie.Key {
	return setKindAndIndex(instanceKey, KindRegistration, index)
}

// GetRegistrationPrefix returns the prefix that holds the registrations of the incarnation with index.
func GetRegistrationPrefix(index uint32) trie.Prefix {
	return trie.NewPrefix(MakeRegistrationKey(index, trie.Key{}), 8*indexEnd)
}

// hostKeyEnd is the length of the kind and the hash of the host's key at the start of the key of a process.
const hostKeyEnd = 20

// MakeProcessKey returns the key of the Reference to the incarnation of process on the host with hostKey.
func MakeProcessKey(hostKey schema.PublicKey, process string) trie.Key {
	key, processHash := sha256.Sum256(hostKey[:]), sha256.Sum256([]byte(process))
	key[0] = KindProcess
	copy(key[hostKeyEnd:], processHash[:])
	return key
}

// GetProcessPrefix returns the prefix that holds the references to all incarnations of the host with hostKey.
func GetProcessPrefix(hostKey schema.PublicKey) trie.Prefix {
	return trie.NewPrefix(MakeProcessKey(hostKey, ""), 8*hostKeyEnd)
}
