// Package trust holds the epoch chain, the head and the bundle of roots that a host has verified, and
// extends them from the replies of its peers.
//
// Invariants: nothing is adopted before package verify has accepted it under the chain that the Store holds at the
// adoption. The chain changes only to a longer one or to a higher generation, and never drops an epoch in which the
// Store has verified a head. The head only grows, unless a recovery drops it.
package trust

import (
	"cmp"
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
	// Losses is published for each rise of the generation, after the chain and the head have changed.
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
	// latestHead is the verified head of the latest epoch, also if a recovery has dropped it.
	latestHead *schema.Head
}

// New returns a Store. It reads the state file, so call it before the loop runs.
func New(e *env.Env, config Config) (*Store, error) {
	s := &Store{env: e, config: config}
	initial := s.loadStateFile()
	if config.Chain != nil && isLaterChain(config.Chain, initial.chain) {
		initial.setChain(config.Chain)
	}
	s.current.Store(&initial)
	if config.Head != nil {
		if config.Chain == nil {
			return nil, invalid.Errorf("a Head needs a Chain")
		}
		if err := initial.chain.VerifyHead(config.Head); err != nil && !errors.Is(err, verify.ErrDropped) {
			return nil, err
		}
		s.ObserveHead(config.Head)
	}
	return s, nil
}

// GetGenesisHash returns the trust anchor.
func (s *Store) GetGenesisHash() schema.Hash { return s.config.GenesisHash }

// GetChain returns the latest verified chain, or nil before the first contact.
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

// isLaterChain orders verified chains by generation, and then by length. Held may be nil.
func isLaterChain(chain, held *verify.Chain) bool {
	return held == nil || cmp.Or(cmp.Compare(chain.Generation(), held.Generation()), cmp.Compare(chain.Epoch(), held.Epoch())) > 0
}

// setChain also replaces a head that chain contradicts, by its last boundary. Without one the head stays until
// a larger one arrives, since callers rely on a head once there has been one.
func (s *snapshot) setChain(chain *verify.Chain) {
	s.chain = chain
	if s.head != nil && chain.VerifyHead(s.head) != nil {
		s.head = cmp.Or(chain.GetLastBoundary(), s.head)
	}
}

// ObserveChain adopts chain if it is later than the current one. The caller has verified it as a successor of that.
func (s *Store) ObserveChain(chain *verify.Chain) {
	previous := s.current.Load()
	if !isLaterChain(chain, previous.chain) {
		return
	}
	s.editSnapshot(func(next *snapshot) { next.setChain(chain) })
	isHeadDropped := previous.head != nil && chain.VerifyHead(previous.head) != nil
	if isHeadDropped {
		s.wasHeadSeen = false
		s.env.Logger.Warn("the admins have recovered the log; replacing what it has lost", "generation", chain.Generation(), "seen_size", previous.head.Size)
	}
	s.ChainChanges.Publish(chain)
	for _, recovery := range chain.ListRecoveries() {
		if previous.chain == nil || recovery.Plan.Generation > previous.chain.Generation() {
			s.Losses.Publish(Loss{&recovery.Plan})
		}
	}
	if s.GetHead() != previous.head {
		s.HeadChanges.Publish(s.GetHead())
	}
}

// ObserveHead adopts a verified head unless it is smaller than the current one, or a recovery has dropped it since.
func (s *Store) ObserveHead(head *schema.Head) {
	if s.IsHeadDropped(head) {
		return
	}
	held := s.GetHead()
	isLarger := held == nil || head.Size > held.Size || s.IsHeadDropped(held) && head.Seal.Epoch > held.Seal.Epoch
	if isLarger {
		s.editSnapshot(func(next *snapshot) {
			next.head = new(*head) // a pointer into a receipt would keep the whole receipt alive
			if next.latestHead == nil || head.Seal.Epoch >= next.latestHead.Seal.Epoch {
				next.latestHead = next.head
			}
		})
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

// verifyAndApply runs check off the loop, and then apply. It repeats check if the chain has changed meanwhile.
func verifyAndApply[T any](s *Store, check func(*snapshot) (T, error), apply func(T, error)) {
	base := s.current.Load()
	env.Compute(s.env, sched.Urgent, func() (T, error) { return check(base) }, func(result T, err error) {
		if s.GetChain() != base.chain {
			verifyAndApply(s, check, apply)
		} else {
			apply(result, err)
		}
	})
}

// NewChainCall returns the call that asks for the links that may extend the chain, or replace its end.
func (s *Store) NewChainCall() *protocol.GetChain {
	if current := s.current.Load(); current.chain != nil {
		return &protocol.GetChain{Epoch: current.chain.GetSyncEpoch(current.latestHead)}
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
		return verifyChainReply(base, s.config.GenesisHash, call, reply)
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
func verifyChainReply(base *snapshot, genesisHash schema.Hash, call *protocol.GetChain, reply *protocol.ChainReply) (update chainUpdate, err error) {
	chain := base.chain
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
	if chain, err = chain.Merge(reply.Links, base.latestHead); err != nil {
		return update, err
	}
	update.chain = chain
	update.hasMore = len(reply.Links) == protocol.MaxLinksPerReply && chain.Epoch() >= call.Epoch+protocol.MaxLinksPerReply && chain.GetSyncEpoch(base.latestHead) > call.Epoch
	if !update.hasMore && reply.Head != nil {
		if err = chain.VerifyHead(reply.Head); err == nil {
			update.head = reply.Head
		} else if errors.Is(err, verify.ErrDropped) {
			err = schema.Refuse(schema.Unavailable, "it has not learned of generation %d: %v", chain.Generation(), err)
		}
	}
	return update, err
}

// LacksEpochOf reports whether head shows an epoch or a generation that the chain does not have.
func (s *Store) LacksEpochOf(head *schema.Head) bool {
	chain := s.GetChain()
	if chain == nil {
		return true
	}
	_, err := chain.MembershipAfter(head)
	return err != nil || head.Seal.Generation > chain.Generation()
}
