// Package trust holds the epoch chain, the head and the bundle of roots that a host has verified, and
// extends them from the replies of its peers.
//
// Invariants: nothing is adopted before package verify has accepted it under the chain that the Store holds at the
// adoption. The chain and the head only grow, except in an admin recovery, which Losses announces.
package trust

import (
	"crypto/ed25519"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/statefile"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// headSaveInterval is the shortest time between two writes of the state file for a head alone.
const headSaveInterval = 10 * time.Minute

// Config configures a Store. Only GenesisHash is required.
type Config struct {
	GenesisHash schema.Hash
	// Chain and Head save fetching and verifying them.
	Chain *verify.Chain
	Head  *schema.Head
	// Storage keeps the state between runs.
	Storage statefile.Storage
	// MACKey authenticates the stored chain, which then needs no signature checks.
	MACKey ed25519.PrivateKey
}

// A Store is a host's trusted state. Its getters and checks may be called from any goroutine, except for GetHeadAge.
type Store struct {
	// ChainChanges and HeadChanges are published after each change.
	ChainChanges sched.Event[*verify.Chain]
	HeadChanges  sched.Event[*schema.Head]
	// Losses is published after a recovery has replaced the chain and the head.
	Losses sched.Event[Loss]

	env     *env.Env
	config  Config
	current atomic.Pointer[snapshot]
	// headSeenAt is when a replica last presented the head, if wasHeadSeen is set. A stored head was not.
	headSeenAt  time.Duration
	wasHeadSeen bool
	file        stateFile
}

// A snapshot is the trusted state at one time. It is never modified.
type snapshot struct {
	chain *verify.Chain
	head  *schema.Head
	// bundle is that of the held CRL or of the state file, or nil.
	bundle *verify.Bundle
	// droppedAddresses holds members' addresses that only a dropped link has.
	droppedAddresses []string
	recoveryState
}

// New returns a Store. It reads the state file, so call it before the loop runs.
func New(e *env.Env, config Config) (*Store, error) {
	s := &Store{env: e, config: config}
	initial := s.loadStateFile()
	if config.Chain != nil && (initial.chain == nil || config.Chain.Epoch() > initial.chain.Epoch()) {
		initial.chain = config.Chain
	}
	initial.droppedAddresses = selectUnloggedAddresses(initial.droppedAddresses, initial.chain)
	s.current.Store(&initial)
	if config.Head != nil {
		if config.Chain == nil {
			return nil, invalid.Errorf("a Head needs a Chain")
		}
		if err := initial.chain.VerifyHead(config.Head); err != nil {
			return nil, err
		}
		s.ObserveHead(config.Head)
	}
	return s, nil
}

// GetGenesisHash returns the trust anchor.
func (s *Store) GetGenesisHash() schema.Hash { return s.config.GenesisHash }

// GetChain returns the longest verified chain, or nil before the first contact.
func (s *Store) GetChain() *verify.Chain { return s.current.Load().chain }

// GetHead returns the largest verified head, or nil.
func (s *Store) GetHead() *schema.Head { return s.current.Load().head }

// GetHeadAge returns the time since a replica last presented the head.
func (s *Store) GetHeadAge() time.Duration {
	if !s.wasHeadSeen {
		return math.MaxInt64
	}
	return s.env.Now() - s.headSeenAt
}

// GetBundle returns the held roots, or nil before the chain has any.
func (s *Store) GetBundle() *verify.Bundle {
	current := s.current.Load()
	if current.bundle == nil && current.chain != nil {
		return current.chain.InitialBundle()
	}
	return current.bundle
}

func (s *Store) editSnapshot(edit func(next *snapshot)) {
	next := *s.current.Load()
	edit(&next)
	s.current.Store(&next)
}

// SetBundle replaces the bundle with a verified one. SaveChangedBundle must follow.
func (s *Store) SetBundle(bundle *verify.Bundle) {
	s.editSnapshot(func(next *snapshot) { next.bundle = bundle })
}

// ObserveChain adopts a verified chain if it is longer than the current one.
func (s *Store) ObserveChain(chain *verify.Chain) {
	if held := s.GetChain(); held == nil || chain.Epoch() > held.Epoch() {
		s.editSnapshot(func(next *snapshot) { next.setChain(chain, false) })
		s.ChainChanges.Publish(chain)
	}
}

// ObserveHead adopts a verified head unless it is smaller than the current one, or a recovery has dropped it since.
func (s *Store) ObserveHead(head *schema.Head) {
	current := s.current.Load()
	isLarger := current.head == nil || head.Size > current.head.Size && !current.isDroppedHead(head)
	if isLarger {
		s.editSnapshot(func(next *snapshot) { next.head = new(*head) }) // a pointer into a receipt would keep the whole receipt alive
	}
	if head.Size == s.GetHead().Size {
		s.headSeenAt, s.wasHeadSeen = s.env.Now(), true
	}
	if s.file.writer != nil && s.env.Now() >= s.file.nextHeadSaveAt {
		s.file.nextHeadSaveAt = s.env.Now() + headSaveInterval
		s.file.writer.Start()
	}
	if isLarger {
		s.HeadChanges.Publish(s.GetHead())
	}
}

// verifyAndApply runs check off the loop, and then apply. It repeats check if the chain or its recoveries have changed meanwhile.
func verifyAndApply[T any](s *Store, check func(*snapshot) (T, error), apply func(T, error)) {
	base := s.current.Load()
	env.Compute(s.env, sched.Urgent, func() (T, error) { return check(base) }, func(result T, err error) {
		if current := s.current.Load(); current.chain != base.chain || !current.hasSameRecoveries(base) {
			verifyAndApply(s, check, apply)
		} else {
			apply(result, err)
		}
	})
}

// NewChainCall returns the call that asks for what follows the current chain.
func (s *Store) NewChainCall() *protocol.GetChain {
	if chain := s.GetChain(); chain != nil {
		return &protocol.GetChain{Epoch: chain.Epoch()}
	}
	return &protocol.GetChain{WithGenesis: true}
}

// A chainUpdate is the verified part of a ChainReply. Its chain and its head may be nil.
type chainUpdate struct {
	chain   *verify.Chain
	head    *schema.Head
	hasMore bool
}

// ApplyChainReply verifies and adopts the reply to call, and reports whether more links may follow.
func (s *Store) ApplyChainReply(scope *sched.Scope, call *protocol.GetChain, reply *protocol.ChainReply, done func(hasMore bool, err error)) {
	verifyAndApply(s, func(base *snapshot) (chainUpdate, error) {
		return verifyChainReply(base.chain, s.config.GenesisHash, call, reply)
	}, func(update chainUpdate, err error) {
		if update.chain != nil {
			s.ObserveChain(update.chain)
		}
		if update.head != nil {
			s.ObserveHead(update.head)
		}
		s.saveIf(scope, update.chain != nil && s.file.isChainSaveDue(update.chain, update.hasMore), func() { done(update.hasMore, err) })
	})
}

// verifyChainReply returns the extended chain even if the reply's head is invalid.
func verifyChainReply(chain *verify.Chain, genesisHash schema.Hash, call *protocol.GetChain, reply *protocol.ChainReply) (update chainUpdate, err error) {
	if chain == nil {
		if reply.Genesis == nil {
			return update, errors.New("reply lacks the genesis")
		}
		if chain, err = verify.NewChain(reply.Genesis, genesisHash); err != nil {
			return update, err
		}
	}
	if chain.Epoch() < call.Epoch {
		return chainUpdate{hasMore: true}, nil // a recovery has shortened the chain since call was made
	}
	if chain, err = chain.Extend(reply.Links); err != nil {
		return update, err
	}
	update.chain = chain
	update.hasMore = len(reply.Links) == protocol.MaxLinksPerReply && chain.Epoch() >= call.Epoch+protocol.MaxLinksPerReply
	if !update.hasMore && reply.Head != nil {
		if err = chain.VerifyHead(reply.Head); err == nil {
			update.head = reply.Head
		}
	}
	return update, err
}

// LacksEpochOf reports whether head shows an epoch that the chain does not have.
func (s *Store) LacksEpochOf(head *schema.Head) bool {
	chain := s.GetChain()
	if chain == nil {
		return true
	}
	_, err := chain.MembershipAfter(head)
	return err != nil
}
