package dkg

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// Secrets are everything that a member keeps in its key directory for the threshold keys. The
// zero value is that of a new member. ComputeStep never modifies Secrets; it returns new ones.
type Secrets struct {
	active     *Shares
	pending    *pendingSecrets
	superseded supersededShares
	// sharing is the public part of active, or nil. It outlives the log entries that describe it.
	sharing *Sharing
}

// pendingSecrets belong to the newest ceremony in which the member has taken part.
type pendingSecrets struct {
	ceremonyID uint64
	// seed determines the member's decryption keys and its dealing.
	seed [32]byte
	// shares are stored, not derived again, because the dealings leave the state on activation.
	shares *Shares
	// excludedCount is the number of excluded dealers when shares were computed. It orders the
	// sets of dealings within a ceremony.
	excludedCount uint8
}

// Wire implements the canonical encoding.
func (s *Secrets) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	wire.Optional(c, &s.active)
	wire.Optional(c, &s.pending)
}

func (p *pendingSecrets) Wire(c *wire.Codec) {
	wire.Uint64(c, &p.ceremonyID)
	c.Fixed(p.seed[:])
	wire.Optional(c, &p.shares)
	wire.Uint8(c, &p.excludedCount)
}

// GetShares returns the member's shares of sharing, or nil if it holds none or sharing is nil.
// The shares of a completed ceremony are available even before ComputeStep has activated them.
func (s *Secrets) GetShares(sharing *Sharing) *Shares {
	switch {
	case sharing == nil:
		return nil
	case s.active != nil && s.active.SharingID == sharing.ID:
		return s.active
	case s.pending != nil && s.pending.ceremonyID == sharing.ID:
		return cmp.Or(s.superseded.findShares(sharing), s.pending.shares)
	default:
		return s.superseded.findShares(sharing)
	}
}

// GetSharing returns the sharing of the member's active shares, or nil.
func (s *Secrets) GetSharing() *Sharing {
	if s.active == nil || s.sharing == nil || s.sharing.ID != s.active.SharingID {
		return nil
	}
	return s.sharing
}

// HasErasedShares reports whether the shares of a later sharing have replaced those of sharingID.
func (s *Secrets) HasErasedShares(sharingID uint64) bool {
	return s.active != nil && s.active.SharingID > sharingID
}

// DiscardDroppedCeremony returns a copy of s without the seed of ceremony steps that an admin recovery has
// dropped from the log, or nil if s has none. ComputeStep would wait for the log to reach those steps. LastID and
// ceremony, which may be nil, must come from a state that is no older than any that ComputeStep has seen.
func (s *Secrets) DiscardDroppedCeremony(lastID uint64, ceremony *Ceremony) *Secrets {
	if s.pending != nil && (s.pending.ceremonyID > lastID || ceremony != nil && s.isAheadOf(ceremony)) {
		kept := *s
		kept.replacePending(nil)
		return &kept
	}
	return nil
}

// NeedsNewCeremony reports whether member self can obtain shares only from a ceremony that has not
// started, as after a restore of its key directory. Active and ceremony are as for ComputeStep.
func (s *Secrets) NeedsNewCeremony(self schema.MemberID, active *Sharing, ceremony *Ceremony) bool {
	if ceremony == nil {
		return active != nil && active.CheckShares(s.GetShares(active)) != nil
	}
	index := slices.Index(ceremony.Recipients, self)
	if index < 0 || len(ceremony.postedKeys[index].keys) == 0 || s.isAheadOf(ceremony) {
		return false
	}
	if s.pending == nil {
		return true
	}
	dealer := ceremony.listDealers()[0]
	decryptionKey := s.pending.deriveDecryptionKey(ceremony, dealer)
	defer eraseScalars(decryptionKey)
	return !isPublicKeyOf(ceremony.getEncryptionKey(index, dealer), decryptionKey)
}

// EraseExcept overwrites the seed and the shares of s in memory, unless kept refers to them too.
func (s *Secrets) EraseExcept(kept *Secrets) {
	for _, shares := range s.listShares() {
		if shares != nil && !slices.Contains(kept.listShares(), shares) {
			clear(shares.Keys)
			shares.SharingID = 0
		}
	}
	if s.pending != nil && s.pending != kept.pending {
		clear(s.pending.seed[:])
	}
}

func (s *Secrets) listShares() []*Shares {
	shares := append([]*Shares{s.active}, s.superseded[:]...)
	if s.pending != nil {
		shares = append(shares, s.pending.shares)
	}
	return shares
}

// A Step is what a member does next. Both fields are often nil.
type Step struct {
	// Persist replaces the member's Secrets. It must be durable, and the old Secrets erased,
	// before Payload is submitted.
	Persist *Secrets
	// Payload is for a schema.KeyCeremony request. ComputeStep returns the same bytes until the
	// ceremony has accepted them or no longer needs them.
	Payload []byte
}

// ComputeStep returns the next step of member self. The active sharing and the pending ceremony, either
// of which may be nil, must come from one state of the log. That state should be committed, because
// activation erases the previous shares. It may be older than the state of an earlier call, as
// after the loss of a data directory.
//
// ComputeStep is idempotent: call it after every change of sharing or ceremony and after every start.
// An error means that the member cannot contribute to the ceremony; Step.Persist is still valid.
func ComputeStep(self schema.MemberID, secrets *Secrets, active *Sharing, ceremony *Ceremony, random io.Reader) (Step, error) {
	next := *secrets
	next.activateSharing(active)
	var step Step
	var err error
	switch {
	case ceremony == nil || next.isAheadOf(ceremony):
	case slices.Contains(ceremony.WaitingFor(), self):
		var m message
		m, err = next.createMessage(self, ceremony, random)
		if m != nil {
			step.Payload = wire.Marshal(&payload{ceremony.ID, m})
		}
	case slices.Contains(ceremony.acknowledged, self) && next.pending != nil:
		// A restored key directory may have the seed without the shares that the member has acknowledged.
		_, err = next.receiveDealings(self, ceremony)
	}
	if next != *secrets {
		step.Persist = &next
	}
	return step, err
}

// activateSharing drops every secret that is older than sharing, and the seed that produced it.
func (s *Secrets) activateSharing(sharing *Sharing) {
	if sharing == nil {
		return
	}
	if s.active == nil || s.active.SharingID < sharing.ID {
		s.active, s.sharing = s.GetShares(sharing), nil
	}
	if s.active != nil && s.active.SharingID == sharing.ID && s.GetSharing() == nil && sharing.CheckShares(s.active) == nil {
		s.sharing = sharing
	}
	if s.pending != nil && s.pending.ceremonyID <= sharing.ID {
		s.pending = nil
	}
	s.superseded.removeThrough(sharing.ID)
}

// isAheadOf reports whether the secrets come from a later state of the log than c. Acting on c
// would then overwrite a seed or shares that the member has already acknowledged.
func (s *Secrets) isAheadOf(c *Ceremony) bool {
	if s.active != nil && s.active.SharingID >= c.ID {
		return true
	}
	p := s.pending
	return p != nil && (p.ceremonyID > c.ID || p.ceremonyID == c.ID && int(p.excludedCount) > len(c.excluded))
}

// createMessage returns what c is waiting for from self, and updates s to what must be durable first.
func (s *Secrets) createMessage(self schema.MemberID, c *Ceremony, random io.Reader) (message, error) {
	if s.pending == nil || s.pending.ceremonyID < c.ID {
		pending := &pendingSecrets{ceremonyID: c.ID}
		if _, err := io.ReadFull(random, pending.seed[:]); err != nil {
			return nil, fmt.Errorf("generate the seed for ceremony %d: %w", c.ID, err)
		}
		s.replacePending(pending)
	}
	switch {
	case len(c.listRecipientsWithoutKeys()) > 0:
		var m encryptionKeys
		for _, dealer := range c.listDealers() {
			m.keys = append(m.keys, newElement(s.pending.deriveDecryptionKey(c, dealer)))
		}
		return &m, nil
	case !c.hasAllDealings():
		previous := s.GetShares(c.Previous)
		if c.Previous != nil && c.Previous.CheckShares(previous) != nil {
			return nil, fmt.Errorf("member %d cannot deal: it holds no valid shares of sharing %d", self, c.Previous.ID)
		}
		return c.createDealing(self, s.pending.seed[:], previous), nil
	default:
		return s.receiveDealings(self, c)
	}
}

// receiveDealings returns a complaint about the first invalid dealing, or else stores the combined
// shares and returns an acknowledgement.
func (s *Secrets) receiveDealings(self schema.MemberID, c *Ceremony) (message, error) {
	index, weights := slices.Index(c.Recipients, self), c.computeWeights()
	combined := &Shares{c.ID, make([]frost.SecretShare, c.Roots.countKeys())}
	defer clear(combined.Keys)
	for i := range c.dealings {
		d := &c.dealings[i]
		decryptionKey := s.pending.deriveDecryptionKey(c, d.dealer)
		defer eraseScalars(decryptionKey)
		if !isPublicKeyOf(c.getEncryptionKey(index, d.dealer), decryptionKey) {
			return nil, fmt.Errorf("encryption keys of member %d in ceremony %d do not come from this key directory", self, c.ID)
		}
		shares, valid := c.decryptShares(d, index, decryptionKey)
		if !valid {
			return &complaint{dealer: d.dealer, decryptionKey: *decryptionKey}, nil
		}
		for key := range combined.Keys {
			sum := &combined.Keys[key]
			sum.ID = self
			sum.Scalar.MultiplyAdd(weights[i], &shares[key], &sum.Scalar)
		}
	}
	if stored := s.pending.shares; stored == nil || !stored.hasSameKeys(combined) {
		s.replacePending(&pendingSecrets{ceremonyID: c.ID, seed: s.pending.seed, shares: &Shares{c.ID, slices.Clone(combined.Keys)}, excludedCount: uint8(len(c.excluded))})
	}
	return &acknowledgement{c.hashDealings()}, nil
}

func (p *pendingSecrets) deriveDecryptionKey(c *Ceremony, dealer schema.MemberID) *edwards25519.Scalar {
	return hashToScalar("decryption-key", c.hashContext(), p.seed[:], encodeID(dealer))
}
