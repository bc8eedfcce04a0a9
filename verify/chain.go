package verify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/pipeline"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// ErrInvalid matches, with errors.Is, every error of this package except ErrUnknownEpoch.
var ErrInvalid = schema.ErrInvalid

// ErrUnknownEpoch reports that a check needs an epoch after the chain's latest. It is not evidence
// of a fault: extend the chain and repeat the check.
var ErrUnknownEpoch = errors.New("epoch is not in the local epoch chain")

// maxLinks bounds an encoded chain. Seven members that rotate weekly add 365 links a year.
const maxLinks = 1 << 24

// A Chain is a verified epoch chain: a genesis and the link of every epoch that has ended.
//
// A Chain is immutable and safe for concurrent use. Callers must not modify the values that they
// pass to it or that it returns.
type Chain struct {
	genesis     *schema.Genesis
	genesisHash schema.Hash
	origin      string
	// links[i] ends epochs[i] and starts epochs[i+1].
	links  []schema.EpochLink
	epochs []epoch
	// recoveries holds the Recovery of each link that has one.
	recoveries []*schema.SignedRecovery
	// root is nil until an epoch has an Authority.
	root *x509.Certificate
	// signatures is shared by all chains that extend the same NewChain.
	signatures *signatureCache
}

type epoch struct {
	membership *schema.Membership
	digest     schema.Hash
	generation uint64
}

// NewChain returns the chain of epoch 0, if genesis is valid and has expectedHash.
func NewChain(genesis *schema.Genesis, expectedHash schema.Hash) (*Chain, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	if hash := genesis.Hash(); hash != expectedHash {
		return nil, invalid.Errorf("genesis hash is %s, expected %s", hash, expectedHash)
	}
	membership := genesis.Membership()
	return &Chain{
		genesis:     genesis,
		genesisHash: expectedHash,
		origin:      genesis.Origin(),
		epochs:      []epoch{{membership: membership, digest: membership.Digest(expectedHash)}},
		signatures:  new(signatureCache),
	}, nil
}

// Genesis returns the genesis.
func (c *Chain) Genesis() *schema.Genesis { return c.genesis }

// GenesisHash returns the trust anchor.
func (c *Chain) GenesisHash() schema.Hash { return c.genesisHash }

// Origin returns the origin line of the log's checkpoints.
func (c *Chain) Origin() string { return c.origin }

// Epoch returns the number of the latest epoch.
func (c *Chain) Epoch() uint64 { return uint64(len(c.links)) }

// Latest returns the membership of the latest epoch.
func (c *Chain) Latest() *schema.Membership { return c.epochs[c.Epoch()].membership }

// Root returns the certificate of root 0, or nil if the latest epoch has no Authority. A Bundle has the current roots.
func (c *Chain) Root() *x509.Certificate { return c.root }

// Membership returns the membership of an epoch, or ErrUnknownEpoch.
func (c *Chain) Membership(epoch uint64) (*schema.Membership, error) {
	if epoch > c.Epoch() {
		return nil, fmt.Errorf("%w: epoch %d is after epoch %d", ErrUnknownEpoch, epoch, c.Epoch())
	}
	return c.epochs[epoch].membership, nil
}

// LinksFrom returns the link that ends epoch and all later links.
func (c *Chain) LinksFrom(epoch uint64) []schema.EpochLink {
	return slices.Clip(c.links[min(epoch, c.Epoch()):])
}

// Extend returns the chain with links appended in order. It skips a link that the chain already
// has, and returns the receiver itself if there is no other. A gap gives ErrUnknownEpoch.
func (c *Chain) Extend(links []schema.EpochLink) (*Chain, error) {
	extended := *c
	extended.links, extended.epochs, extended.recoveries = slices.Clip(c.links), slices.Clip(c.epochs), slices.Clip(c.recoveries)
	if err := extended.appendLinks(links); err != nil {
		return nil, err
	}
	if extended.Epoch() == c.Epoch() {
		return c, nil
	}
	return &extended, nil
}

// checkLink checks that link ends the latest epoch, or that the chain already has it.
func (c *Chain) checkLink(link *schema.EpochLink) error {
	if epoch := link.GetEndedEpoch(); epoch < c.Epoch() {
		if known := &c.links[epoch]; !isSameLink(link, known) {
			return invalid.Errorf("link at size %d differs from the known boundary of size %d", link.GetStartSize(), known.GetStartSize())
		}
		return nil
	}
	if link.Recovery != nil {
		return c.checkRecoveryLink(link)
	}
	seal := &link.Boundary.Seal
	if link.Next.Epoch != seal.Epoch+1 {
		return invalid.Errorf("next membership has epoch %d, expected %d", link.Next.Epoch, seal.Epoch+1)
	}
	// The boundary that publishes the Authority may already be signed by its log key.
	if err := c.verifyHead(&link.Boundary, link.Next.Authority); err != nil {
		return err
	}
	if err := link.Next.ValidateAfter(c.Latest()); err != nil {
		return err
	}
	if err := c.checkAuthority(link.Next.Authority); err != nil {
		return err
	}
	digest := link.Next.Digest(c.genesisHash)
	if digest != seal.MembershipDigest {
		return invalid.Errorf("next membership has digest %s, expected the seal's %s", digest, seal.MembershipDigest)
	}
	return nil
}

// adoptLink appends link, and parses the root if link publishes it.
func (c *Chain) adoptLink(link schema.EpochLink) (err error) {
	if c.root == nil && link.Next.Authority != nil {
		c.root, err = x509.ParseCertificate(link.Next.Authority.RootCertificate)
		if err != nil {
			return invalid.Errorf("parse root certificate: %w", err)
		}
	}
	started := epoch{&link.Next, link.Boundary.Seal.MembershipDigest, c.Generation()}
	if link.Recovery != nil {
		started.digest, started.generation = link.Next.Digest(c.genesisHash), link.Recovery.Plan.Generation
		c.recoveries = append(c.recoveries, link.Recovery)
	}
	c.links, c.epochs = append(c.links, link), append(c.epochs, started)
	return nil
}

// appendLinks modifies a chain that the caller discards after an error. Each link is checked against the
// prefix before it, on all cores, so the chain is valid by induction once every check has passed.
func (c *Chain) appendLinks(links []schema.EpochLink) error {
	verifiedEpoch := c.Epoch()
	checks := func(yield func(func() error, error) bool) {
		for _, link := range links {
			prefix := *c
			if prefix.Epoch() > verifiedEpoch {
				prefix.signatures = nil // Results are cached by digest, which an unchecked membership may not match.
			}
			var err error
			if link.GetEndedEpoch() == c.Epoch() {
				err = c.adoptLink(link)
			}
			if !yield(func() error { return cmp.Or(prefix.checkLink(&link), err) }, nil) || err != nil {
				return
			}
		}
	}
	runCheck := func(_ context.Context, check func() error) (struct{}, error) { return struct{}{}, check() }
	checkedCount := 0
	for _, err := range pipeline.MapOrdered(context.Background(), 4*runtime.GOMAXPROCS(0), checks, runCheck) {
		if err != nil {
			return fmt.Errorf("link that ends epoch %d: %w", links[checkedCount].GetEndedEpoch(), err)
		}
		checkedCount++
	}
	return nil
}

// checkAuthority rejects any change of a published Authority.
func (c *Chain) checkAuthority(next *schema.Authority) error {
	current := c.Latest().Authority
	if current != nil && (next == nil || next.LogKey != current.LogKey || !bytes.Equal(next.RootCertificate, current.RootCertificate)) {
		return invalid.Errorf("next membership changes the published root certificate or log key")
	}
	return nil
}

// storedChain is the storage format of a Chain.
type storedChain struct {
	genesis schema.Genesis
	links   []schema.EpochLink
}

func (s *storedChain) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	s.genesis.Wire(c)
	wire.List(c, &s.links, maxLinks)
}

// Marshal returns the versioned encoding that ParseChain reads.
func (c *Chain) Marshal() []byte { return wire.Marshal(&storedChain{*c.genesis, c.links}) }

// ParseChain decodes a chain and verifies all of it against expectedHash.
func ParseChain(data []byte, expectedHash schema.Hash) (*Chain, error) {
	chain, links, err := decodeChain(data, expectedHash)
	if err != nil {
		return nil, err
	}
	chain, err = chain.Extend(links)
	if err == nil && chain.Epoch() != uint64(len(links)) {
		return nil, invalid.Errorf("chain of %d links repeats %d of them", len(links), uint64(len(links))-chain.Epoch())
	}
	return chain, err
}

// MarshalWithMAC is Marshal, and also returns a MAC under secret, with which ParseChainWithMAC skips the verification.
func (c *Chain) MarshalWithMAC(secret []byte) (data []byte, mac schema.Hash) {
	data = c.Marshal()
	return data, computeChainMAC(data, secret)
}

// ParseChainWithMAC is ParseChain, but does not verify the links again if MarshalWithMAC returned data and
// mac for the same secret, and that is not empty.
func ParseChainWithMAC(data []byte, expectedHash, mac schema.Hash, secret []byte) (*Chain, error) {
	expectedMAC := computeChainMAC(data, secret)
	if len(secret) == 0 || !hmac.Equal(mac[:], expectedMAC[:]) {
		return ParseChain(data, expectedHash)
	}
	chain, links, err := decodeChain(data, expectedHash)
	if err != nil {
		return nil, err
	}
	for _, link := range links {
		err = chain.adoptLink(link)
		if err != nil {
			return nil, err
		}
	}
	return chain, nil
}

func computeChainMAC(data, secret []byte) schema.Hash {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("septet verified epoch chain\x00"))
	mac.Write(data)
	return schema.Hash(mac.Sum(nil))
}

// decodeChain returns the chain of epoch 0 and the unverified links.
func decodeChain(data []byte, expectedHash schema.Hash) (*Chain, []schema.EpochLink, error) {
	var stored storedChain
	if err := wire.Unmarshal(data, &stored); err != nil {
		return nil, nil, invalid.MarkError(err)
	}
	chain, err := NewChain(&stored.genesis, expectedHash)
	return chain, stored.links, err
}
