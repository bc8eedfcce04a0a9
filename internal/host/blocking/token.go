package blocking

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	tokenPrefix         = "septet-token-"
	tokenChecksumLength = 4
	maxTokenLength      = 16 << 10
	maxTokenRelays      = 16
	// relayLookupTimeout bounds the search for a token's relays, without which it works too.
	relayLookupTimeout = 2 * time.Second
)

// A Token lets new hosts enrol in a group. It is a secret, and is never sent to a replica.
type Token struct {
	Key         ed25519.PrivateKey
	GenesisHash schema.Hash
	// Tree is a committed tree that holds the token's entry. A host joins only a log that extends
	// it, so that signing keys which leaked after their epoch cannot present another history.
	Tree     schema.Tree
	Replicas []string
	// Relays holds some of those that the log listed, so that a host enrols without a connection to a replica.
	Relays []peers.Relay
}

// CreateToken logs a new token that enrols up to maxUses hosts in group during lifetime. The
// author is an operator or an admin, and approvers are further admins. Its errors are Submit's.
func (c *Client) CreateToken(ctx context.Context, group string, lifetime time.Duration, maxUses uint32, author ed25519.PrivateKey, approvers ...ed25519.PrivateKey) (*Token, error) {
	key := GenerateSigningKey()
	operation := &schema.CreateToken{TokenKey: schema.PublicKeyOf(key), Group: group, Lifetime: lifetime, MaxUses: maxUses}
	receipt, err := c.Execute(ctx, operation, author, approvers...)
	if err != nil {
		return nil, err
	}
	token := NewToken(key, c.Chain(), receipt.Head.Tree)
	token.Relays = c.drawRelays(ctx)
	return token, nil
}

// drawRelays returns a random choice of the log's relays, with equally many of each member's datacenter as far as possible.
func (c *Client) drawRelays(ctx context.Context) (drawn []peers.Relay) {
	ctx, cancel := context.WithTimeout(ctx, relayLookupTimeout)
	defer cancel()
	relaysByDatacenter := map[string][]peers.Relay{}
	for _, member := range c.Chain().Latest().Members {
		if answer, err := c.ResolveRecord(ctx, names.Query{Service: nametrie.GetRelayService(member.Datacenter), All: true}); err == nil {
			relays := peers.ListRelays(member.Datacenter, answer.Endpoints)
			rand.Shuffle(len(relays), reflect.Swapper(relays))
			relaysByDatacenter[member.Datacenter] = relays
		}
	}
	for rank := range maxTokenRelays {
		for _, relays := range relaysByDatacenter {
			if rank < len(relays) && len(drawn) < maxTokenRelays {
				drawn = append(drawn, relays[rank])
			}
		}
	}
	return drawn
}

// NewToken returns the token for key, with the addresses of the chain's latest members.
func NewToken(key ed25519.PrivateKey, chain *verify.Chain, tree schema.Tree) *Token {
	token := &Token{Key: key, GenesisHash: chain.GenesisHash(), Tree: tree}
	for _, member := range chain.Latest().Members {
		token.Replicas = append(token.Replicas, member.Address)
	}
	return token
}

// tokenBody is the binary form of a Token.
type tokenBody Token

func (t *tokenBody) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	seed := make([]byte, ed25519.SeedSize)
	copy(seed, t.Key)
	c.Fixed(seed)
	if c.Decoding() {
		t.Key = ed25519.NewKeyFromSeed(seed)
	}
	t.GenesisHash.Wire(c)
	t.Tree.Wire(c)
	wire.Strings(c, &t.Replicas, schema.MaxMembers, schema.MaxAddressLength)
	hasRelays := len(t.Relays) > 0
	wire.Extension(c, &hasRelays, func(c *wire.Codec, hasRelays *bool) {
		wire.List(c, &t.Relays, maxTokenRelays)
		*hasRelays = len(t.Relays) > 0
	})
}

// Encode returns the token as one line of URL-safe text that ends with a checksum.
func (t *Token) Encode() (string, error) {
	body, err := wire.Encode((*tokenBody)(t))
	if err != nil {
		return "", invalid.Errorf("encode token: %w", err)
	}
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(append(body, computeTokenChecksum(body)...)), nil
}

// String describes the token without its secret.
func (t *Token) String() string { return "join token " + schema.PublicKeyOf(t.Key).String() }

// ParseToken parses what Encode returns. It ignores white space, also inside the token. Its errors
// never quote the text.
func ParseToken(text string) (*Token, error) {
	if len(text) > maxTokenLength {
		return nil, invalid.Errorf("token has %d characters, expected at most %d", len(text), maxTokenLength)
	}
	encoded, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""), tokenPrefix)
	if !hasPrefix {
		return nil, invalid.Errorf("token does not start with %q", tokenPrefix)
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	bodyLength := len(data) - tokenChecksumLength
	if err != nil || bodyLength < 0 || !bytes.Equal(data[bodyLength:], computeTokenChecksum(data[:bodyLength])) {
		return nil, invalid.Errorf("token is truncated or altered: its checksum does not match")
	}
	token := new(Token)
	if err := wire.Unmarshal(data[:bodyLength], (*tokenBody)(token)); err != nil {
		return nil, invalid.MarkError(err)
	}
	if slices.ContainsFunc(token.Relays, func(relay peers.Relay) bool { return relay.Validate() != nil }) {
		return nil, invalid.Errorf("token has an invalid relay")
	}
	return token, nil
}

func computeTokenChecksum(body []byte) []byte {
	hash := sha256.Sum256(body)
	return hash[:tokenChecksumLength]
}
