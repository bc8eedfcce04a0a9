package blocking

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// Register sets the endpoint of an instance to an IP:port and extends its lease. Its errors are Submit's.
func (c *Client) Register(ctx context.Context, name schema.InstanceName, address string) (*schema.Receipt, error) {
	if address == "" {
		return nil, invalid.Errorf("address is empty, expected IP:port")
	}
	if err := validateEndpoint(name, address); err != nil {
		return nil, err
	}
	return c.ChangeInstance(ctx, &schema.Register{Name: name, Address: address})
}

// Deregister removes the endpoint of an instance, if it has one. Its errors are Submit's.
func (c *Client) Deregister(ctx context.Context, name schema.InstanceName) (*schema.Receipt, error) {
	if err := name.Validate(); err != nil {
		return nil, err
	}
	return c.ChangeInstance(ctx, &schema.Deregister{Name: name})
}

// Release removes the endpoint of an instance and ends its lease, so that it no longer counts toward the host's
// quota and any host may take it. Its certificates stay valid. It needs state version 2. Its errors are Submit's.
func (c *Client) Release(ctx context.Context, name schema.InstanceName) (*schema.Receipt, error) {
	if err := name.Validate(); err != nil {
		return nil, err
	}
	return c.ChangeInstance(ctx, &schema.Release{Name: name})
}

// Enroll adds the client's host key to the token's group, under a host name and the client's
// datacenter. Store the key durably first: repeating the call with the same key is harmless.
// After an enrolment has ended, use a new key: the cluster refuses the old one.
func (c *Client) Enroll(ctx context.Context, token *Token, host string) (*schema.Receipt, error) {
	hostKey := c.getHostKey()
	if hostKey == nil {
		return nil, ErrNoHostKey
	}
	if token.GenesisHash != c.config.GenesisHash {
		return nil, invalid.Errorf("token is for genesis %s, expected %s", token.GenesisHash, c.config.GenesisHash)
	}
	if err := errors.Join(schema.ValidateLabel("host name", host), schema.ValidateLabel("datacenter", c.config.Datacenter)); err != nil {
		return nil, err
	}
	if err := AwaitError(ctx, c, func(scope *sched.Scope, done func(error)) {
		if !c.core.Peers.HasRelays() {
			c.core.Peers.RememberRelays(token.Relays)
		}
		c.core.Reader.CheckPinnedTree(scope, token.Tree, done)
	}); err != nil {
		return nil, fmt.Errorf("check the head that the token pins: %w", err)
	}
	operation := &schema.Enroll{Host: host, Datacenter: c.config.Datacenter, HostKey: schema.PublicKeyOf(hostKey)}
	return c.execute(ctx, submit.Request{Build: submit.Fixed(operation), Signers: []ed25519.PrivateKey{token.Key, hostKey}})
}

// RotateHostKey replaces the host key in the log and in the client. Store newKey durably first,
// and keep both keys after an *OutcomeUnknownError, since either may be in force. If Submit
// returns a receipt for its Request, the client uses newKey.
func (c *Client) RotateHostKey(ctx context.Context, newKey ed25519.PrivateKey) (*schema.Receipt, error) {
	return getReceipt(Await(ctx, c, func(scope *sched.Scope, done func(*submit.Result, error)) {
		c.core.Submitter.RotateHostKey(scope, newKey, done)
	}))
}

// MaintainEnrolment keeps the host from counting as absent until ctx is done, and then returns nil, or until Close, and then returns ErrClosed.
func (c *Client) MaintainEnrolment(ctx context.Context) error {
	if c.getHostKey() == nil {
		return ErrNoHostKey
	}
	_ = AwaitError(ctx, c, func(scope *sched.Scope, done func(error)) { // It ends only with ctx or the client.
		c.core.Submitter.MaintainEnrolment(scope)
		scope.OnCancel(func() { done(nil) })
	})
	if ctx.Err() == nil {
		return ErrClosed
	}
	return nil
}

// validateEndpoint checks a name, and an address unless it is empty.
func validateEndpoint(name schema.InstanceName, address string) error {
	if err := name.Validate(); err != nil || address == "" {
		return err
	}
	_, err := schema.ParseServiceAddress(address)
	return err
}
