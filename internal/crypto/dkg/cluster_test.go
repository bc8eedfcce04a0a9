package dkg

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

var sevenMembers = []schema.MemberID{1, 2, 3, 4, 5, 6, 7}

// A cluster is a replicated state and the members' key directories. Every step starts from the
// encoded secrets, as after a restart.
type cluster struct {
	testing.TB
	random   *rand.ChaCha8
	lastID   uint64
	roots    []schema.RootID
	active   *Sharing
	ceremony *Ceremony
	stored   map[schema.MemberID][]byte
}

func newCluster(t testing.TB, seed byte) *cluster {
	return &cluster{TB: t, roots: []schema.RootID{0}, random: rand.NewChaCha8([32]byte{seed}), stored: map[schema.MemberID][]byte{}}
}

// newSharedCluster returns seven members that have generated their keys.
func newSharedCluster(t testing.TB) *cluster {
	c := newCluster(t, 0)
	c.startCeremony(sevenMembers)
	c.finishCeremony(sevenMembers)
	return c
}

func (c *cluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) startCeremony(recipients []schema.MemberID) {
	var err error
	c.lastID++
	c.ceremony, err = NewCeremony(c.lastID, schema.Hash{1}, recipients, c.active, c.roots)
	c.requireNoError(err)
}

func (c *cluster) loadSecrets(id schema.MemberID) *Secrets {
	var secrets Secrets
	if stored := c.stored[id]; stored != nil {
		c.requireNoError(wire.Unmarshal(stored, storedSecrets{&secrets}))
	}
	return &secrets
}

// advanceMember persists the member's step and returns its payload.
func (c *cluster) advanceMember(id schema.MemberID) []byte {
	c.Helper()
	step, err := ComputeStep(id, c.loadSecrets(id), c.active, c.ceremony, c.random)
	c.requireNoError(err)
	if step.Persist != nil {
		c.stored[id] = wire.Marshal(storedSecrets{step.Persist})
	}
	return step.Payload
}

// runRound gives each member one step, and returns the number of payloads.
func (c *cluster) runRound(members ...schema.MemberID) (payloadCount int) {
	c.Helper()
	for _, id := range members {
		if data := c.advanceMember(id); data != nil {
			c.requireNoError(c.ceremony.Apply(id, data))
			payloadCount++
		}
	}
	return payloadCount
}

// postKeys completes the first step and no more.
func (c *cluster) postKeys() { c.runRound(c.ceremony.Recipients...) }

func (c *cluster) finishCeremony(members []schema.MemberID) {
	c.Helper()
	for c.ceremony.Complete() == nil {
		if c.runRound(members...) == 0 {
			c.Fatalf("ceremony is stalled, waiting for %v", c.ceremony.WaitingFor())
		}
	}
	c.active, c.ceremony = c.ceremony.Complete(), nil
	c.runRound(members...)
}

// checkSharing checks every share, and that a threshold of them, and no fewer, gives each key.
func (c *cluster) checkSharing() {
	c.Helper()
	holders, threshold := c.active.Holders(), int(c.active.Groups[0].Threshold)
	for _, id := range holders {
		c.requireNoError(c.active.CheckShares(c.loadSecrets(id).GetShares(c.active)))
	}
	for key, group := range c.active.Groups {
		c.requireNoError(group.PublicKey.Validate())
		for _, subset := range [][]schema.MemberID{holders[:threshold], holders[len(holders)-threshold:], holders[:threshold-1]} {
			var shares []*frost.SecretShare
			for _, id := range subset {
				shares = append(shares, &c.loadSecrets(id).GetShares(c.active).Keys[key])
			}
			if recovered := interpolatePublicKey(shares) == group.PublicKey; recovered != (len(subset) == threshold) {
				c.Fatalf("shares of %v recover key %d: %v, with threshold %d", subset, key, recovered, threshold)
			}
		}
	}
	if c.active.Groups[0].PublicKey == c.active.Groups[1].PublicKey {
		c.Fatal("the CA key equals the log key")
	}
}

func interpolatePublicKey(shares []*frost.SecretShare) schema.PublicKey {
	var ids []schema.MemberID
	for _, share := range shares {
		ids = append(ids, share.ID)
	}
	var secret frost.SecretShare
	for _, share := range shares {
		weight, _ := frost.LagrangeCoefficient(share.ID, ids)
		secret.Scalar.MultiplyAdd(weight, &share.Scalar, &secret.Scalar)
	}
	return secret.VerificationShare()
}

func (c *cluster) encodePayload(m message) []byte { return wire.Marshal(&payload{c.ceremony.ID, m}) }

// createModifiedDealing returns the dealer's dealing after modify, with valid proofs.
func (c *cluster) createModifiedDealing(dealer schema.MemberID, modify func(*dealing)) *dealing {
	seed, previous := []byte{byte(dealer)}, c.loadSecrets(dealer).GetShares(c.active)
	d, context := c.ceremony.createDealing(dealer, seed, previous), c.ceremony.hashContext()
	modify(d)
	for key := range minKeyCount {
		constantTerm := hashToScalar("coefficient", context, seed, []byte{byte(key), 0})
		if previous != nil {
			constantTerm = &previous.Keys[key].Scalar
		}
		d.proofs[key] = provePossession(context, constantTerm, d.encodeStatement(key))
	}
	return d
}

// postInvalidShare posts a dealing in which the target's share of one key is wrong.
func (c *cluster) postInvalidShare(dealer, faultTarget schema.MemberID, key int) {
	c.Helper()
	c.requireNoError(c.ceremony.Apply(dealer, c.encodePayload(c.createModifiedDealing(dealer, func(d *dealing) {
		d.polynomials[key].maskedShares[slices.Index(c.ceremony.Recipients, faultTarget)] = *edwards25519.NewScalar()
	}))))
}

func (c *cluster) requireRefusal(sender schema.MemberID, data []byte, expectedText string) {
	c.Helper()
	before := wire.Marshal(c.ceremony)
	if err := c.ceremony.Apply(sender, data); err == nil || !strings.Contains(err.Error(), expectedText) {
		c.Fatalf("Apply returned %v, expected an error with %q", err, expectedText)
	}
	if !bytes.Equal(before, wire.Marshal(c.ceremony)) {
		c.Fatal("a refused payload changed the ceremony")
	}
}

func (c *cluster) requireWaitingFor(expected ...schema.MemberID) {
	c.Helper()
	if actual := c.ceremony.WaitingFor(); !slices.Equal(actual, expected) {
		c.Fatalf("ceremony waits for %v, expected %v", actual, expected)
	}
}

// storedSecrets codes all that a key directory stores of Secrets.
type storedSecrets struct{ *Secrets }

func (s storedSecrets) Wire(c *wire.Codec) {
	s.Secrets.Wire(c)
	s.WireSuperseded(c)
}
