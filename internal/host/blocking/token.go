package blocking

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	tokenPrefix         = "septet-token-"
	tokenChecksumLength = 4
	maxTokenLength      = 8 << 10
)

// A Token lets new hosts enrol in a group. It is a secret, and is never sent to a replica.
type Token struct {
	Key         ed25519.PrivateKey
	GenesisHash schema.Hash
	// Tree is a committed tree that holds the token's entry. A host joins only a log that extends
	// it, so that signing keys which leaked after their epoch cannot present another history.
	Tree     schema.Tree
	Replicas []string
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
	return NewToken(key, c.Chain(), receipt.Head.Tree), nil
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
	return token, nil
}

func computeTokenChecksum(body []byte) []byte {
	hash := sha256.Sum256(body)
	return hash[:tokenChecksumLength]
}
