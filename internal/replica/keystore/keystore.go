// Package keystore holds what a replica keeps in its key directory: its secrets, and all that must survive the loss
// of its data directory. That is the epoch chain, the Record, and the sizes of the log and the WAL.
//
// Invariants: all secrets are in one file that is replaced atomically, so a key and the facts
// about it never disagree; and a change is durable before the caller can act on it.
package keystore

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/schema"
)

const fileName = "secrets"

// Keys is the content of a key directory.
type Keys struct {
	// Identity is the first signing key's public half. It binds a data directory to this one.
	Identity schema.PublicKey
	Signing  ed25519.PrivateKey
	// Next is the key of a rotation that may already have been requested, or nil.
	Next ed25519.PrivateKey
	// Previous is the key that the link of a recovery has replaced, until its generation has a head, and otherwise nil.
	Previous ed25519.PrivateKey
	// Superseded holds earlier signing keys, which only decrypt the RSA shares in entries that the replica has yet to commit.
	Superseded []SupersededKey
	// Learner is set from a loss of data until a key generated afterwards is in force, the data is back, or a recovery names it.
	Learner   *Learner
	Threshold dkg.Secrets
	// PeerAddresses are the members' last known addresses, from which a replica without data
	// fetches the epoch chain.
	PeerAddresses []string
	RSAShares     []RSAShare
}

// A Learner records that the signing key may have signed votes which the replica has forgotten.
type Learner struct {
	// Mark is random, so that an admin recovery names one loss and cannot be replayed for the next.
	Mark schema.Hash
	// NextIsNewer reports that Keys.Next was generated after the mark.
	NextIsNewer bool
	// wasRecovered is ignored. A recovery before state version 4 let such a learner vote.
	wasRecovered bool
}

// Wire implements the stored encoding.
func (l *Learner) Wire(c *wire.Codec) {
	l.Mark.Wire(c)
	c.Bool(&l.NextIsNewer)
	c.Bool(&l.wasRecovered)
}

// Wire implements the stored encoding.
func (k *Keys) Wire(c *wire.Codec) {
	wire.MarkedList(c, &k.Superseded, "\xfd", func() { wire.List(c, &k.Superseded, maxSupersededKeys) })
	wire.MarkedList(c, &k.RSAShares, "\xff", func() { wire.List(c, &k.RSAShares, maxRSAShares) })
	wire.MarkedList(c, (*[]byte)(&k.Previous), "\xfe", func() { c.Bytes((*[]byte)(&k.Previous), ed25519.PrivateKeySize) })
	c.Version(1)
	k.Identity.Wire(c)
	c.Bytes((*[]byte)(&k.Signing), ed25519.PrivateKeySize)
	c.Bytes((*[]byte)(&k.Next), ed25519.PrivateKeySize)
	if c.Decoding() && (len(k.Signing) != ed25519.PrivateKeySize || len(k.Next)%ed25519.PrivateKeySize != 0 || len(k.Previous)%ed25519.PrivateKeySize != 0) {
		c.Fail(fmt.Errorf("signing keys have %d, %d and %d bytes, expected %d", len(k.Signing), len(k.Next), len(k.Previous), ed25519.PrivateKeySize))
	}
	wire.Optional(c, &k.Learner)
	k.Threshold.Wire(c)
	wire.Strings(c, &k.PeerAddresses, schema.MaxMembers, schema.MaxAddressLength)
	k.Threshold.WireSuperseded(c)
}

// MayVote reports whether the replica remembers every vote of its signing key in the latest generation.
func (k *Keys) MayVote() bool { return k.Learner == nil }

// GetLearnerMark returns the Mark of Learner, or zero without one.
func (k *Keys) GetLearnerMark() (mark schema.Hash) {
	if k.Learner != nil {
		mark = k.Learner.Mark
	}
	return mark
}

// A Store is an open key directory. It is not safe for concurrent use.
type Store struct {
	// Keys and Record are read-only. The Store's methods replace them.
	Keys
	Record     Record
	directory  disk.FS
	random     io.Reader
	suspectKey []byte
}

// Create generates the first signing key. It refuses a directory that already holds keys.
func Create(directory disk.FS, random io.Reader) (*Store, error) {
	if _, err := directory.ReadFile(fileName); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(errors.New("key directory is already initialized"), err)
	}
	key, err := GenerateKey(random)
	if err != nil {
		return nil, err
	}
	store := &Store{directory: directory, random: random}
	return store, store.save(Keys{Identity: schema.PublicKeyOf(key), Signing: key})
}

// Open reads the keys in directory. It corrects one flipped bit in memory, and Scrub in the file.
func Open(directory disk.FS, random io.Reader) (*Store, error) {
	data, err := directory.ReadFile(fileName)
	if err != nil {
		return nil, fmt.Errorf("read keys: %w", err)
	}
	defer clear(data)
	encoded, isIntact := splitChecksum(data)
	if !isIntact {
		return nil, fmt.Errorf("file %q in the key directory is corrupt; the admins must replace this member", fileName)
	}
	store := &Store{directory: directory, random: random}
	if err := wire.Unmarshal(encoded, &store.Keys); err != nil {
		return nil, fmt.Errorf("read keys: %w", err)
	}
	store.Signing, store.Next, store.Previous = bytes.Clone(store.Signing), bytes.Clone(store.Next), bytes.Clone(store.Previous) // they alias data
	return store, store.loadSuspectKey()
}

// HasKeys reports whether directory holds the file that Open reads.
func HasKeys(directory disk.FS) bool { return disk.Exists(directory, fileName) }

// Rewrite stores the keys in memory again.
func (s *Store) Rewrite() error { return s.save(s.Keys) }

// Scrub rewrites each file that differs from the keys and the Record in memory.
func (s *Store) Scrub() (wasDamaged bool, err error) {
	data := s.encodeFile()
	defer clear(data)
	wasDamaged, err = disk.ScrubFile(s.directory, fileName, data, 0o600)
	wasSuspectKeyDamaged, suspectKeyErr := s.scrubSuspectKey()
	wasRecordDamaged, recordErr := s.scrubRecord()
	return wasDamaged || wasSuspectKeyDamaged || wasRecordDamaged, errors.Join(err, suspectKeyErr, recordErr)
}

// Close overwrites the threshold secrets in memory. The Store must not be used afterwards.
func (s *Store) Close() { s.Threshold.EraseExcept(new(dkg.Secrets)) }

// GenerateKey derives an Ed25519 key from exactly 32 bytes of random.
func GenerateKey(random io.Reader) (ed25519.PrivateKey, error) {
	seed := make([]byte, ed25519.SeedSize)
	defer clear(seed)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// MarkLearner records a loss of data.
func (s *Store) MarkLearner() error {
	keys := s.Keys
	keys.Learner = new(Learner)
	if _, err := io.ReadFull(s.random, keys.Learner.Mark[:]); err != nil {
		return fmt.Errorf("generate learner mark: %w", err)
	}
	return s.save(keys)
}

// UnmarkLearner undoes MarkLearner. Call it only if the data directory holds every vote of the signing key in the latest generation.
func (s *Store) UnmarkLearner() error {
	keys := s.Keys
	keys.Learner = nil
	return s.save(keys)
}

// PrepareRotation generates Next, unless a rotation is already pending.
func (s *Store) PrepareRotation() (err error) {
	if s.Next != nil {
		return nil
	}
	keys := s.Keys
	keys.Next, err = GenerateKey(s.random)
	if err != nil {
		return err
	}
	if s.Learner != nil {
		learner := *s.Learner
		learner.NextIsNewer, keys.Learner = true, &learner
	}
	return s.save(keys)
}

// CompleteRotation makes Next the signing key and erases the old one. Call it only once the
// boundary head that puts Next in force is durable.
func (s *Store) CompleteRotation() error { return s.activateNext(nil) }

// CompleteRevertibleRotation is CompleteRotation for the link of a recovery, which a later one may replace. It keeps the old key in Previous.
func (s *Store) CompleteRevertibleRotation() error { return s.activateNext(s.Signing) }

// RevertRotation makes Previous the signing key again, and the rotation pending. Call it before the first vote in the
// generation that has Previous in force.
func (s *Store) RevertRotation() error {
	keys := s.Keys
	keys.Signing, keys.Next, keys.Previous = keys.Previous, keys.Signing, nil
	if s.Learner != nil {
		keys.Learner = &Learner{Mark: s.Learner.Mark}
	}
	return s.save(keys)
}

// ErasePrevious does nothing if Previous is nil.
func (s *Store) ErasePrevious() error {
	if s.Previous == nil {
		return nil
	}
	keys := s.Keys
	keys.Previous = nil
	return s.save(keys)
}

func (s *Store) activateNext(previous ed25519.PrivateKey) error {
	keys := s.Keys
	keys.Signing, keys.Next, keys.Previous = keys.Next, nil, previous
	if s.Learner != nil && s.Learner.NextIsNewer {
		keys.Learner = nil
	}
	return s.save(keys)
}

// SetThreshold replaces the threshold secrets and erases the old ones.
func (s *Store) SetThreshold(secrets *dkg.Secrets) error {
	keys := s.Keys
	keys.Threshold = *secrets
	return s.save(keys)
}

// SetPeerAddresses replaces the members' last known addresses.
func (s *Store) SetPeerAddresses(addresses []string) error {
	keys := s.Keys
	keys.PeerAddresses = addresses
	return s.save(keys)
}

func (s *Store) save(keys Keys) error {
	data := keys.encodeFile()
	defer clear(data)
	if err := disk.WriteFile(s.directory, fileName, data, 0o600); err != nil {
		return fmt.Errorf("save keys: %w", err)
	}
	s.Threshold.EraseExcept(&keys.Threshold)
	s.Keys = keys
	return nil
}

// encodeFile uses a buffer that need not grow, so that clearing the result leaves no copy.
func (k *Keys) encodeFile() []byte { return appendChecksum(wire.Append(make([]byte, 0, 16<<10), k)) }
