package logclient

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// ErrNotCurrent reports a committed head after which the log may have further entries.
var ErrNotCurrent = errors.New("no quorum of members attests that the sources serve the latest head")

// A LogEnd is the largest tree that a source serves, and what the sources and the members say.
type LogEnd struct {
	Tree   *Tree
	Claims []Claim
	// FreshnessErr matches ErrNotCurrent unless a quorum attests that Tree has every entry that was
	// committed when the search began. It is nil if the members were skipped.
	FreshnessErr error
	// IsGenerationLatest reports that a quorum attests in the generation of Tree's chain, so that no later one has a head.
	IsGenerationLatest bool
}

// LogEndOptions configure FindLogEnd.
type LogEndOptions struct {
	// Known, which may be nil, saves fetching the older epochs.
	Known *verify.Chain
	// GetMinSize returns a size that the caller knows to be committed.
	GetMinSize  func(*verify.Chain) int64
	SkipMembers bool
}

// FindLogEnd finds the end of the log. It asks the sources again after the members, and waits up to
// the timeout for a correct source to catch up with them. A slow member can use up that timeout while another rotates its
// key, which voids its attestation. So the search is repeated, once for each member that may be faulty.
func (c *Client) FindLogEnd(ctx context.Context, options LogEndOptions) (*LogEnd, error) {
	tree, sources, err := c.OpenLatest(ctx, options.Known, 0)
	if err != nil {
		return nil, err
	}
	var nonce schema.Hash
	rand.Read(nonce[:])
	var members []Claim
	var freshnessErr error
	attempt := func() bool {
		if !options.SkipMembers {
			members = c.fetchMemberClaims(ctx, tree.Chain, nonce, members)
		}
		minSize := max(options.GetMinSize(tree.Chain), getAttestedSize(tree.Chain, nonce, members))
		for _, claim := range slices.Concat(sources, members) {
			minSize = max(minSize, claim.getProvenSize())
		}
		if minSize > tree.Head.Size {
			later, laterSources, err := c.OpenLatest(ctx, tree.Chain, minSize)
			if err == nil && later.Head.Size > tree.Head.Size {
				tree, sources = later, laterSources
			}
		}
		if !options.SkipMembers {
			freshnessErr = checkFreshness(tree, nonce, members)
		}
		return freshnessErr == nil
	}
	for range tree.Chain.Latest().MaxFaulty() + 1 {
		epoch, answeringCount := tree.Chain.Epoch(), len(tree.Chain.Latest().Members)-countTimeouts(members)
		c.Retry(ctx, attempt)
		remainingCount := len(tree.Chain.Latest().Members) - countTimeouts(members)
		isUnchanged := tree.Chain.Epoch() == epoch && remainingCount == answeringCount
		if freshnessErr == nil || ctx.Err() != nil || isUnchanged || remainingCount < tree.Chain.Latest().Quorum() {
			break
		}
	}
	return &LogEnd{tree, slices.Concat(sources, members), freshnessErr, getAttestedSize(tree.Chain, nonce, members) > 0}, ctx.Err()
}

func countTimeouts(members []Claim) (count int) {
	for _, claim := range members {
		if claim.hasTimedOut {
			count++
		}
	}
	return count
}

// listAttestations returns those of members that are valid in the latest epoch of chain.
func listAttestations(chain *verify.Chain, nonce schema.Hash, members []Claim) (valid []verify.Attestation) {
	for _, claim := range members {
		if claim.attestation == nil {
			continue
		}
		member := chain.Latest().ByID(claim.attestation.Member)
		if member != nil && claim.attestation.IsSignedBy(member.SigningKey, chain.GetSigningDomain(), tlog.RecordHash(nonce[:])) {
			valid = append(valid, *claim.attestation)
		}
	}
	return valid
}

// getAttestedSize returns the smallest size that covers a quorum's attestations, or 0.
func getAttestedSize(chain *verify.Chain, nonce schema.Hash, members []Claim) int64 {
	var sizes []int64
	for _, attestation := range listAttestations(chain, nonce, members) {
		sizes = append(sizes, attestation.Size)
	}
	if len(sizes) < chain.Latest().Quorum() {
		return 0
	}
	slices.Sort(sizes)
	return sizes[chain.Latest().Quorum()-1]
}

func checkFreshness(tree *Tree, nonce schema.Hash, members []Claim) error {
	valid := listAttestations(tree.Chain, nonce, members)
	proof := &verify.FreshnessProof{
		Nonces:       schema.Tree{Size: 1, Root: tlog.RecordHash(nonce[:])},
		Attestations: slices.DeleteFunc(slices.Clone(valid), func(a verify.Attestation) bool { return a.Size > tree.Head.Size }),
	}
	if err := tree.Chain.VerifyFreshness(tree.Head, nonce, proof); err != nil {
		return fmt.Errorf("%w: size %d: %w; %d members attest a larger size; --skip-members accepts a log that may be behind",
			ErrNotCurrent, tree.Head.Size, err, len(valid)-len(proof.Attestations))
	}
	return nil
}
