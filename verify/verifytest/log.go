// Package verifytest builds signed logs for tests. A Log holds every private key of a cluster, so
// it can sign what honest replicas would, and what they would not.
package verifytest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Log is an in-memory log with its epoch chain. It is not safe for concurrent use, and it
// panics on misuse.
type Log struct {
	Chain *verify.Chain
	// Keys holds the current signing key of each member.
	Keys     map[schema.MemberID]ed25519.PrivateKey
	AdminKey ed25519.PrivateKey
	// CAKey and LogKey are trusted once PublishAuthority has been called.
	CAKey, LogKey ed25519.PrivateKey
	// Head is the latest head.
	Head *schema.Head
	// StateVersion, which starts at 1, Time, Age, NameRoot and StateRoot go into the next seal.
	StateVersion uint16
	Time         schema.Timestamp
	Age          time.Duration
	NameRoot     schema.Hash
	StateRoot    schema.Hash
	// BundleVersion goes into the terms of the next certificates.
	BundleVersion int64

	entries [][]byte
	hashes  []tlog.Hash
	slot    uint64
}

// DeriveKey returns the same key for the same label.
func DeriveKey(label string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(label))
	return ed25519.NewKeyFromSeed(seed[:])
}

// NewLog returns a log in the domain example.test, with members r1, r2 and so on in datacenters
// dc1 to dc3. Its head covers the genesis and the first seal. Each edit may change the genesis.
func NewLog(memberCount int, edits ...func(*schema.Genesis)) *Log {
	l := &Log{
		Keys: make(map[schema.MemberID]ed25519.PrivateKey), StateVersion: 1,
		AdminKey: DeriveKey("admin"), CAKey: DeriveKey("ca"), LogKey: DeriveKey("log"),
	}
	genesis := &schema.Genesis{
		Domain:     "example.test",
		Time:       schema.TimestampOf(time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)),
		Admins:     schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(l.AdminKey)}},
		Parameters: schema.DefaultParameters(6 * time.Hour),
	}
	for id := schema.MemberID(1); int(id) <= memberCount; id++ {
		name := fmt.Sprintf("r%d", id)
		l.Keys[id] = DeriveKey(name)
		genesis.Members = append(genesis.Members, schema.Member{
			ID: id, Name: name, SigningKey: schema.PublicKeyOf(l.Keys[id]),
			Datacenter: fmt.Sprintf("dc%d", 1+(id-1)%3), Address: fmt.Sprintf("%s.example.test:7000", name),
		})
	}
	for _, edit := range edits {
		edit(genesis)
	}
	l.Chain, l.Time = must(verify.NewChain(genesis, genesis.Hash())), genesis.Time
	l.Append(genesis)
	l.Commit()
	return l
}

// Size returns the number of entries, committed or not.
func (l *Log) Size() int64 { return int64(len(l.entries)) }

// Append adds entry to the open batch and returns its index.
func (l *Log) Append(entry schema.Entry) int64 {
	index, data := l.Size(), schema.MarshalEntry(entry)
	l.hashes = append(l.hashes, must(tlog.StoredHashes(index, data, l))...)
	l.entries = append(l.entries, data)
	return index
}

// Commit seals the open batch and returns its head, cosigned by the first quorum of members.
func (l *Log) Commit() *schema.Head { return l.seal(l.Chain.Latest()) }

// EndEpoch seals the open batch as a boundary, and starts an epoch whose membership is the latest
// after edit. The caller updates Keys afterwards.
func (l *Log) EndEpoch(edit func(next *schema.Membership)) schema.EpochLink {
	next := *l.Chain.Latest()
	next.Epoch, next.Members = next.Epoch+1, slices.Clone(next.Members)
	edit(&next)
	link := schema.EpochLink{Boundary: *l.seal(&next), Next: next}
	l.Chain = must(l.Chain.Extend([]schema.EpochLink{link}))
	return link
}

// RotateKey ends the epoch with a new signing key for one member.
func (l *Log) RotateKey(id schema.MemberID) schema.EpochLink {
	key := DeriveKey(fmt.Sprintf("member %d after epoch %d", id, l.Chain.Epoch()))
	link := l.EndEpoch(func(next *schema.Membership) { next.ByID(id).SigningKey = schema.PublicKeyOf(key) })
	l.Keys[id] = key
	return link
}

// Cosign returns the cosignature of head by a member's current key.
func (l *Log) Cosign(head *schema.Head, id schema.MemberID) schema.Cosignature {
	message := head.CosignatureMessage(l.Chain.Origin(), head.Seal.CosignatureTime())
	return schema.Cosignature{Member: id, Signature: schema.Sign(l.Keys[id], message)}
}

// BuildReceipt returns the receipt for index under the latest head.
func (l *Log) BuildReceipt(index int64) *schema.Receipt {
	proof := must(tlog.ProveRecord(l.Head.Size, index, l))
	return &schema.Receipt{Index: index, Entry: l.entries[index], Proof: schema.Proof(proof), Head: *l.Head}
}

// ProveConsistency returns the proof that the tree of oldSize is a prefix of that of newSize.
func (l *Log) ProveConsistency(oldSize, newSize int64) schema.Proof {
	if oldSize == 0 {
		return nil
	}
	return schema.Proof(must(tlog.ProveTree(newSize, oldSize, l)))
}

// ReadHashes implements tlog.HashReader.
func (l *Log) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = l.hashes[index]
	}
	return hashes, nil
}

func (l *Log) seal(after *schema.Membership) *schema.Head {
	membership := l.Chain.Latest()
	head := &schema.Head{Seal: schema.Seal{
		Generation: l.Chain.Generation(), StateVersion: l.StateVersion, Epoch: membership.Epoch, Slot: l.slot, Time: l.Time, Age: l.Age,
		MembershipDigest: after.Digest(l.Chain.GenesisHash()), NameRoot: l.NameRoot, StateRoot: l.StateRoot,
	}}
	l.slot++
	index := l.Append(&head.Seal)
	head.Tree = schema.Tree{Size: l.Size(), Root: must(tlog.TreeHash(l.Size(), l))}
	head.SealProof = schema.Proof(must(tlog.ProveRecord(head.Size, index, l)))
	for _, member := range membership.Members[:membership.Quorum()] {
		head.Cosignatures = append(head.Cosignatures, l.Cosign(head, member.ID))
	}
	if after.Authority != nil {
		head.OriginSignature = new(schema.Sign(l.LogKey, head.NoteText(l.Chain.Origin())))
	}
	l.Head = head
	return head
}

func must[T any](value T, err error) T {
	if err != nil {
		panic("verifytest: " + err.Error())
	}
	return value
}
