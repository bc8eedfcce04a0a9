package trust

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/statefile"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A stateFile is what a Store knows about its file, which processes may share.
type stateFile struct {
	// writer is nil without a Storage.
	writer         *statefile.Writer
	saved          savedState
	nextHeadSaveAt time.Duration
	// err is that of the latest write.
	err error
}

// A savedState is the snapshot of the last successful write.
type savedState struct {
	snapshot
	// ownDigest is the SHA-256 of a state file that holds nothing which this process has not seen.
	ownDigest [sha256.Size]byte
}

// storedTrust is the format of the state file.
type storedTrust struct {
	chain []byte
	head  *schema.Head
	// chainMAC, under the host key, shows that a client with that key has verified chain.
	chainMAC schema.Hash
	// bundle is nil for the initial bundle.
	bundle *storedBundle
}

type storedBundle struct {
	encoded []byte
	receipt schema.Receipt
}

func (s *storedBundle) Wire(c *wire.Codec) {
	c.Bytes(&s.encoded, math.MaxInt32)
	s.receipt.Wire(c)
}

func (s *storedTrust) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	c.Bytes(&s.chain, math.MaxInt32)
	wire.Optional(c, &s.head)
	wire.Extension(c, &s.chainMAC, func(c *wire.Codec, mac *schema.Hash) { mac.Wire(c) })
	wire.Extension(c, &s.bundle, wire.Optional)
}

// loadStateFile only reports an unusable file, since the replicas can supply all that it holds.
func (s *Store) loadStateFile() snapshot {
	storage, saved := s.config.Storage, &s.file.saved
	if storage == nil {
		return snapshot{}
	}
	s.file.writer = statefile.NewWriter(s.env, s.prepareWrite)
	data, err := storage.Read("")
	if err == nil {
		saved.ownDigest = sha256.Sum256(data)
		saved.snapshot, err = s.config.parseStateFile(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.env.Logger.Warn("ignoring the state file", "file", storage.GetName(""), "error", err)
	}
	if saved.chain != nil {
		s.file.nextHeadSaveAt = s.env.Now() + headSaveInterval
	}
	return saved.snapshot
}

// parseStateFile returns the chain and the head even if the bundle is invalid.
func (c *Config) parseStateFile(data []byte) (parsed snapshot, err error) {
	stored := new(storedTrust)
	if err := wire.Unmarshal(data, stored); err != nil {
		return parsed, err
	}
	chain, err := verify.ParseChainWithMAC(stored.chain, c.GenesisHash, stored.chainMAC, c.MACKey)
	if err == nil && stored.head != nil {
		err = chain.VerifyHead(stored.head)
	}
	if err != nil {
		return parsed, err
	}
	parsed.chain, parsed.head, parsed.latestHead = chain, stored.head, stored.head
	if stored.bundle == nil {
		return parsed, nil
	}
	// The bundle stays in force until a later one replaces it, also if a recovery has dropped its entry.
	bundleHead := &stored.bundle.receipt.Head
	bundle, err := chain.TruncateBeforeLoss(bundleHead).Truncate(bundleHead.Size).VerifyBundle(stored.bundle.encoded, &stored.bundle.receipt)
	if err == nil {
		parsed.bundle = bundle
	}
	return parsed, err
}

func (s *snapshot) hasSameBundle(other *snapshot) bool {
	var empty verify.Bundle
	return bytes.Equal(cmp.Or(s.bundle, &empty).Encoded, cmp.Or(other.bundle, &empty).Encoded)
}

// isChainSaveDue reports whether chain is unsaved and, if hasMore is set, at least twice as long as the saved one.
// A download then writes a linear number of bytes, and an interruption loses less than half of it.
func (f *stateFile) isChainSaveDue(chain *verify.Chain, hasMore bool) bool {
	return chain != f.saved.chain && (!hasMore || f.saved.chain == nil || chain.Epoch() >= 2*f.saved.chain.Epoch())
}

// saveIf waits for a write if isDue is set, for at most statefile.WaitTimeout.
func (s *Store) saveIf(scope *sched.Scope, isDue bool, done func()) {
	if isDue && s.file.writer != nil {
		s.file.writer.WriteWithTimeout(scope, done)
	} else {
		done()
	}
}

// SaveChangedBundle writes the state file if it lacks the bundle. It waits for at most statefile.WaitTimeout.
func (s *Store) SaveChangedBundle(scope *sched.Scope, done func()) {
	s.saveIf(scope, !s.current.Load().hasSameBundle(&s.file.saved.snapshot), done)
}

// Save writes the state file unless it is up to date, and waits however long that takes.
func (s *Store) Save(done func(error)) {
	if s.file.writer == nil {
		done(nil)
		return
	}
	s.file.writer.Write(func() { done(s.file.err) })
}

// Rewrite is Save for files that may have been deleted.
func (s *Store) Rewrite(done func(error)) {
	s.Save(func(error) { // A running write would restore the saved state.
		s.file.saved.snapshot = snapshot{}
		s.Save(done)
	})
}

func (s *Store) prepareWrite() (write, finish func()) {
	current, saved := s.current.Load(), s.file.saved
	var err error
	return func() { err = s.writeFiles(current, &saved) }, func() { s.file.saved, s.file.err = saved, err }
}

// writeFiles runs off the loop, and updates saved.
func (s *Store) writeFiles(current *snapshot, saved *savedState) error {
	storage := s.config.Storage
	if current.chain == saved.chain && current.head == saved.head && current.hasSameBundle(&saved.snapshot) {
		return nil
	}
	err := storage.Update("", func() []byte {
		var other snapshot
		if data, err := storage.Read(""); err == nil && sha256.Sum256(data) != saved.ownDigest {
			other, _ = s.config.parseStateFile(data) // What does not verify is replaced.
		}
		if other.chain == nil {
			data := s.config.encodeStateFile(current)
			saved.ownDigest = sha256.Sum256(data)
			return data
		}
		return s.config.encodeStateFile(mergeSnapshots(*current, &other))
	})
	if err != nil {
		s.env.Logger.Warn("cannot write the state file", "file", storage.GetName(""), "error", err)
		return err
	}
	saved.snapshot = *current
	return nil
}

// mergeSnapshots returns the later chain, head and bundle of two snapshots.
func mergeSnapshots(own snapshot, other *snapshot) *snapshot {
	if isLaterChain(other.chain, own.chain) {
		own.chain = other.chain
	}
	// The chain rejects a head or a bundle that a recovery has dropped.
	isValidHead := func(head *schema.Head) bool { return head != nil && own.chain.VerifyHead(head) == nil }
	isValidBundle := func(bundle *verify.Bundle) bool {
		return bundle != nil && bundle.Receipt != nil && isValidHead(&bundle.Receipt.Head)
	}
	if !isValidHead(own.head) {
		own.head = nil
	}
	if isValidHead(other.head) && (own.head == nil || other.head.Size > own.head.Size) {
		own.head = other.head
	}
	if isValidBundle(other.bundle) && (!isValidBundle(own.bundle) || other.bundle.Version > own.bundle.Version) {
		own.bundle = other.bundle
	}
	return &own
}

func (c *Config) encodeStateFile(state *snapshot) []byte {
	stored := new(storedTrust)
	if state.head != nil && state.chain.VerifyHead(state.head) == nil {
		stored.head = state.head
	}
	if state.bundle != nil && state.bundle.Receipt != nil {
		stored.bundle = &storedBundle{state.bundle.Encoded, *state.bundle.Receipt}
	}
	stored.chain, stored.chainMAC = state.chain.MarshalWithMAC(c.MACKey)
	return wire.Marshal(stored)
}
