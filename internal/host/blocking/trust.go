package blocking

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// headSaveInterval is the shortest time between two writes of the state file for a head alone.
const headSaveInterval = 10 * time.Minute

// stateLockTimeout bounds how long a process that was paused during its save delays that of another.
const stateLockTimeout = time.Second

// stateSaveTimeout bounds how long one write of the state file delays the client's calls.
const stateSaveTimeout = 5 * time.Second

// A trustStore holds the longest epoch chain and the largest head that the client has verified.
// Only an admin recovery shrinks them.
type trustStore struct {
	config *Config
	// notifyChainChange is called after chain has changed.
	notifyChainChange func()

	mutex sync.Mutex
	chain *verify.Chain
	head  *schema.Head
	// headSeenAt is the boot time at which a replica last presented head. It is 0 for a stored head.
	headSeenAt time.Duration
	savedAt    time.Duration
	// queuedSave, unless nil, belongs to a save that waits for saveMutex. It is closed when that ends, or after stateSaveTimeout.
	queuedSave <-chan struct{}
	// recoveries holds the admin recoveries that have been applied. It only grows.
	recoveries []*schema.RecoveryRecord
	// droppedAddresses holds members' addresses that only a dropped link has. It is replaced, and never modified.
	droppedAddresses []string
	// recoveriesEpochCount is the length of the chain when a replica last listed all its recoveries, or 0.
	recoveriesEpochCount atomic.Uint64
	// recovered is closed and replaced after each recovery.
	recovered atomic.Pointer[chan struct{}]
	// bundle is that of the held CRL or of the state file, or nil.
	bundle      atomic.Pointer[verify.Bundle]
	notifyRelay atomic.Pointer[func(logLoss)]

	// saveMutex is held during a write, which may hang. A change of savedChain or savedBundle also holds mutex.
	saveMutex      sync.Mutex
	savedChain     *verify.Chain
	savedHead      *schema.Head
	savedBundle    []byte
	savedAddresses []string
	// ownFileDigest is the SHA-256 of a state file that holds nothing which the client has not seen.
	ownFileDigest [sha256.Size]byte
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

func newTrustStore(config *Config) (*trustStore, error) {
	t := &trustStore{config: config, notifyChainChange: func() {}}
	t.recovered.Store(new(make(chan struct{})))
	// The replicas can supply all that the file holds, so an unusable file is only reported.
	if err := t.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("ignoring the state file", "file", config.StateFile, "error", err)
	}
	if config.Chain != nil && (t.chain == nil || config.Chain.Epoch() > t.chain.Epoch()) {
		t.chain = config.Chain
	}
	t.loadDroppedAddresses()
	if config.Head != nil {
		if config.Chain == nil {
			return nil, invalid.Errorf("a Head needs a Chain")
		}
		if err := t.chain.VerifyHead(config.Head); err != nil {
			return nil, err
		}
		t.observeHead(config.Head)
	}
	return t, nil
}

func (t *trustStore) getChain() *verify.Chain {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.chain
}

// getHead returns the largest head, or nil, and the time since a replica last presented it.
func (t *trustStore) getHead() (*schema.Head, time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.headSeenAt == 0 {
		return t.head, math.MaxInt64
	}
	return t.head, sched.BootTime() - t.headSeenAt
}

// observeChain adopts chain if it is longer than the current one.
func (t *trustStore) observeChain(chain *verify.Chain) {
	t.mutex.Lock()
	isLonger := t.chain == nil || chain.Epoch() > t.chain.Epoch()
	if isLonger {
		t.setChainLocked(chain, false)
	}
	t.mutex.Unlock()
	if isLonger {
		t.notifyChainChange()
	}
}

// observeHead adopts a verified head unless it is smaller than the current one, or a recovery has dropped it since.
func (t *trustStore) observeHead(head *schema.Head) {
	now := sched.BootTime()
	t.mutex.Lock()
	if t.head == nil || head.Size > t.head.Size && (len(t.recoveries) == 0 || t.chain.VerifyHead(head) == nil) {
		t.head = new(*head) // a pointer into a receipt would keep the whole receipt alive
	}
	if head.Size == t.head.Size {
		t.headSeenAt = now
	}
	isSaveDue := now-t.savedAt > headSaveInterval
	if isSaveDue {
		t.savedAt = now
	}
	t.mutex.Unlock()
	if isSaveDue {
		t.saveWithTimeout()
	}
}

// newChainCall returns the call that asks for what follows the current chain.
func (t *trustStore) newChainCall() *protocol.GetChain {
	if chain := t.getChain(); chain != nil {
		return &protocol.GetChain{Epoch: chain.Epoch()}
	}
	return &protocol.GetChain{WithGenesis: true}
}

// applyChainReply verifies and adopts the reply to call. It reports whether more links may follow.
func (t *trustStore) applyChainReply(call *protocol.GetChain, reply *protocol.ChainReply) (hasMore bool, err error) {
	previous := t.getChain()
	chain := previous
	if chain == nil {
		if reply.Genesis == nil {
			return false, errors.New("reply lacks the genesis")
		}
		chain, err = verify.NewChain(reply.Genesis, t.config.GenesisHash)
		if err != nil {
			return false, err
		}
	}
	if chain.Epoch() < call.Epoch {
		return true, nil // a recovery has shortened the chain since call was made
	}
	chain, err = chain.Extend(reply.Links)
	if err != nil {
		return false, err
	}
	if chain != previous { // otherwise this could undo a concurrent recovery
		t.observeChain(chain)
	}
	hasMore = len(reply.Links) == protocol.MaxLinksPerReply && chain.Epoch() >= call.Epoch+protocol.MaxLinksPerReply
	if t.isChainSaveDue(chain, hasMore) {
		t.saveWithTimeout()
	}
	if hasMore {
		return true, nil
	}
	if reply.Head != nil {
		if err := chain.VerifyHead(reply.Head); err != nil {
			return false, err
		}
		t.observeHead(reply.Head)
	}
	return false, nil
}

// isChainSaveDue reports whether chain is unsaved and, if hasMore is set, at least twice as long as the saved one.
// A download then writes a linear number of bytes, and an interruption loses less than half of it.
func (t *trustStore) isChainSaveDue(chain *verify.Chain, hasMore bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return chain != t.savedChain && (!hasMore || t.savedChain == nil || chain.Epoch() >= 2*t.savedChain.Epoch())
}

func (t *trustStore) load() error {
	if t.config.StateFile == "" {
		return nil
	}
	data, err := os.ReadFile(t.config.StateFile)
	if err != nil {
		return err
	}
	t.ownFileDigest = sha256.Sum256(data)
	return t.adoptStateFile(data)
}

func (t *trustStore) adoptStateFile(data []byte) error {
	stored := new(storedTrust)
	if err := wire.Unmarshal(data, stored); err != nil {
		return err
	}
	chain, err := verify.ParseChainWithMAC(stored.chain, t.config.GenesisHash, stored.chainMAC, t.config.HostKey)
	if err != nil {
		return err
	}
	if stored.head != nil {
		if err := chain.VerifyHead(stored.head); err != nil {
			return err
		}
	}
	t.chain, t.head, t.savedChain, t.savedHead, t.savedAt = chain, stored.head, chain, stored.head, sched.BootTime()
	if stored.bundle == nil {
		return nil
	}
	bundle, err := chain.VerifyBundle(stored.bundle.encoded, &stored.bundle.receipt)
	if err == nil {
		t.bundle.Store(bundle)
		t.savedBundle = bundle.Encoded
	}
	return err
}

func (t *trustStore) saveChangedBundle() {
	t.mutex.Lock()
	bundle := t.bundle.Load()
	isChanged := bundle != nil && !bytes.Equal(bundle.Encoded, t.savedBundle)
	t.mutex.Unlock()
	if isChanged {
		t.saveWithTimeout()
	}
}

// saveWithTimeout waits at most stateSaveTimeout for a save, which continues afterwards.
// Callers share the queued save, so a hung volume blocks two goroutines and causes two waits.
func (t *trustStore) saveWithTimeout() {
	if t.config.StateFile == "" {
		return
	}
	t.mutex.Lock()
	if t.queuedSave == nil {
		ctx, cancel := context.WithTimeout(context.Background(), stateSaveTimeout)
		t.queuedSave = ctx.Done()
		go func() {
			defer cancel()
			t.save()
		}()
	}
	saved := t.queuedSave
	t.mutex.Unlock()
	<-saved
}

// save merges the held chain, head and bundle into the state file, unless it is up to date. Processes may share the file.
func (t *trustStore) save() {
	if t.config.StateFile == "" {
		return
	}
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	t.mutex.Lock()
	t.queuedSave = nil // A later change needs another save.
	t.mutex.Unlock()
	// The chain is read last, so that it covers the others.
	bundle := cmp.Or(t.bundle.Load(), new(verify.Bundle))
	head, _ := t.getHead()
	chain := t.getChain()
	t.saveDroppedAddresses() // before the chain that lacks them
	if chain == t.savedChain && head == t.savedHead && bytes.Equal(bundle.Encoded, t.savedBundle) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), stateLockTimeout)
	defer cancel()
	err := os.MkdirAll(filepath.Dir(t.config.StateFile), 0o700)
	if err == nil {
		err = disk.UpdatePath(ctx, t.config.StateFile, 0o644, func() ([]byte, error) { return t.mergeStateFile(chain, head, bundle), nil })
	}
	if err != nil {
		t.config.Logger.Warn("cannot write the state file", "file", t.config.StateFile, "error", err)
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.savedChain, t.savedHead, t.savedBundle = chain, head, bundle.Encoded
}

// mergeStateFile returns the state file with the later of each argument and of what another process has
// stored, or nil to leave the file as it is. The caller holds saveMutex.
func (t *trustStore) mergeStateFile(chain *verify.Chain, head *schema.Head, bundle *verify.Bundle) []byte {
	other := &trustStore{config: t.config}
	if data, err := os.ReadFile(t.config.StateFile); err == nil && sha256.Sum256(data) != t.ownFileDigest {
		_ = other.adoptStateFile(data) // What does not verify is replaced.
	}
	isDropped := func(record *schema.RecoveryRecord) bool {
		return other.chain.IsDroppedBy(record) || other.chain.MayHaveDroppedLink(record) && !isSameBranch(chain, other.chain)
	}
	isMerged := other.chain != nil && !slices.ContainsFunc(t.listRecoveries(), isDropped)
	if isMerged {
		if !isSameBranch(chain, other.chain) {
			return nil // The other process has applied a recovery that this one has not seen.
		}
		if other.chain.Epoch() > chain.Epoch() {
			chain = other.chain
		}
		// The chain rejects a head or a bundle that a recovery has dropped.
		if head != nil && chain.VerifyHead(head) != nil {
			head = nil
		}
		if other.head != nil && (head == nil || other.head.Size > head.Size) && chain.VerifyHead(other.head) == nil {
			head = other.head
		}
		isValid := func(bundle *verify.Bundle) bool {
			return bundle.Receipt != nil && chain.VerifyHead(&bundle.Receipt.Head) == nil
		}
		if stored := other.bundle.Load(); stored != nil && isValid(stored) && (stored.Version > bundle.Version || !isValid(bundle)) {
			bundle = stored
		}
	}
	stored := &storedTrust{head: head}
	if bundle.Receipt != nil {
		stored.bundle = &storedBundle{bundle.Encoded, *bundle.Receipt}
	}
	stored.chain, stored.chainMAC = chain.MarshalWithMAC(t.config.HostKey)
	data := wire.Marshal(stored)
	if !isMerged {
		t.ownFileDigest = sha256.Sum256(data)
	}
	return data
}

// isSameBranch reports whether one chain is a prefix of the other.
func isSameBranch(a, b *verify.Chain) bool {
	epoch := min(a.Epoch(), b.Epoch())
	return epoch == 0 || a.LinksFrom(epoch - 1)[0].Boundary.Tree == b.LinksFrom(epoch - 1)[0].Boundary.Tree
}
