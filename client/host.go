package client

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Register sets the endpoint of an instance to an IP:port and extends its lease. The endpoint outlasts the client, unless
// Config.SendHeartbeats is set or the instance has an Identity here. Its errors are Submit's.
func (c *Client) Register(ctx context.Context, name schema.InstanceName, address string) (*schema.Receipt, error) {
	return c.inner.Register(ctx, name, address)
}

// Deregister removes the endpoint of an instance, if it has one. If the endpoint is tied to this client, that
// of another running process stays. Its errors are Submit's.
func (c *Client) Deregister(ctx context.Context, name schema.InstanceName) (*schema.Receipt, error) {
	return c.inner.Deregister(ctx, name)
}

// Release removes the endpoint of an instance and ends its lease, so that it no longer counts toward the host's
// quota and any host may take it. Its certificates stay valid. If this client and another running process
// both hold the instance, it only ends this client's hold. It needs state version 2. Its errors are Submit's.
func (c *Client) Release(ctx context.Context, name schema.InstanceName) (*schema.Receipt, error) {
	return c.inner.Release(ctx, name)
}

// Enroll adds the client's host key to the token's group, under a host name and the client's
// datacenter. Store the key durably first: repeating the call with the same key is harmless.
// After an enrolment has ended, use a new key: the cluster refuses the old one.
func (c *Client) Enroll(ctx context.Context, token *Token, host string) (*schema.Receipt, error) {
	return c.inner.Enroll(ctx, token, host)
}

// RotateHostKey replaces the host key in the log and in the client. Store newKey durably first,
// and keep both keys after an *OutcomeUnknownError, since either may be in force. If Submit
// returns a receipt for its Request, the client uses newKey.
func (c *Client) RotateHostKey(ctx context.Context, newKey ed25519.PrivateKey) (*schema.Receipt, error) {
	return c.inner.RotateHostKey(ctx, newKey)
}

// MaintainEnrolment keeps the host from counting as absent until ctx is done, and then returns nil, or until
// Close, and then returns ErrClosed. It logs a request only if the client has committed none as the host since its start, or for six hours.
func (c *Client) MaintainEnrolment(ctx context.Context) error {
	return c.inner.MaintainEnrolment(ctx)
}

// A Token lets new hosts enrol in a group. It is a secret, and is never sent to a replica.
//
// Tree is a committed tree that holds the token's entry. A host joins only a log that extends it, so that
// signing keys which leaked after their epoch cannot present another history. The fields and methods are:
//
//	Key         ed25519.PrivateKey
//	GenesisHash schema.Hash
//	Tree        schema.Tree
//	Replicas    []string
//	Relays      []Relay // some of the log's, so that a host enrols without a connection to a replica
//
//	Encode() (string, error) // one line of URL-safe text that ends with a checksum
//	String() string          // a description without the secret
type Token = blocking.Token

// CreateToken logs a new token that enrols up to maxUses hosts in group during lifetime. The
// author is an operator or an admin, and approvers are further admins. Its errors are Submit's.
func (c *Client) CreateToken(ctx context.Context, group string, lifetime time.Duration, maxUses uint32, author ed25519.PrivateKey, approvers ...ed25519.PrivateKey) (*Token, error) {
	return c.inner.CreateToken(ctx, group, lifetime, maxUses, author, approvers...)
}

// NewToken returns the token for key, with the addresses of the chain's latest members.
func NewToken(key ed25519.PrivateKey, chain *verify.Chain, tree schema.Tree) *Token {
	return blocking.NewToken(key, chain, tree)
}

// ParseToken parses what Encode returns. It ignores white space, also inside the token. Its errors
// never quote the text.
func ParseToken(text string) (*Token, error) {
	return blocking.ParseToken(text)
}
