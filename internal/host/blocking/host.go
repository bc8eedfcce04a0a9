package blocking

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/schema"
)

// Register sets the endpoint of an instance to an IP:port and extends its lease. Its errors are Submit's.
func (c *Client) Register(ctx context.Context, name schema.InstanceName, address string) (*schema.Receipt, error) {
	return c.registerEndpoint(ctx, name, address, schema.EndpointOptions{}, commitOnce)
}

func (c *Client) registerEndpoint(ctx context.Context, name schema.InstanceName, address string, options schema.EndpointOptions, policy commitPolicy) (*schema.Receipt, error) {
	if address == "" {
		return nil, invalid.Errorf("address is empty, expected IP:port")
	}
	if err := validateEndpoint(name, address); err != nil {
		return nil, err
	}
	completed, err := c.completeOptions(ctx, address, options)
	if err != nil {
		return nil, err
	}
	return c.executeEndpointRequest(ctx, completed, policy, checkCommit, func(options *schema.EndpointOptions) schema.Operation {
		return &schema.Register{Name: name, Address: address, Options: options}
	})
}

// Deregister removes the endpoint of an instance, if it has one. Its errors are Submit's.
func (c *Client) Deregister(ctx context.Context, name schema.InstanceName) (*schema.Receipt, error) {
	if err := name.Validate(); err != nil {
		return nil, err
	}
	return c.executeAsHost(ctx, &schema.Deregister{Name: name}, checkCommit)
}

// Release removes the endpoint of an instance and ends its lease, so that it no longer counts toward the host's
// quota and any host may take it. Its certificates stay valid. It needs state version 2. Its errors are Submit's.
func (c *Client) Release(ctx context.Context, name schema.InstanceName) (*schema.Receipt, error) {
	if err := name.Validate(); err != nil {
		return nil, err
	}
	return c.executeAsHost(ctx, &schema.Release{Name: name}, checkCommit)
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
	if err := c.checkPinnedTree(ctx, token.Tree); err != nil {
		return nil, fmt.Errorf("check the head that the token pins: %w", err)
	}
	operation := &schema.Enroll{Host: host, Datacenter: c.config.Datacenter, HostKey: schema.PublicKeyOf(hostKey)}
	return c.execute(ctx, operation, []ed25519.PrivateKey{token.Key, hostKey}, checkCommit)
}

// RotateHostKey replaces the host key in the log and in the client. Store newKey durably first,
// and keep both keys after an *OutcomeUnknownError, since either may be in force. If Submit
// returns a receipt for its Request, the client uses newKey.
func (c *Client) RotateHostKey(ctx context.Context, newKey ed25519.PrivateKey) (*schema.Receipt, error) {
	oldKey := c.getHostKey()
	if oldKey == nil {
		return nil, ErrNoHostKey
	}
	if len(newKey) != ed25519.PrivateKeySize {
		return nil, invalid.Errorf("new key has %d bytes, expected %d", len(newKey), ed25519.PrivateKeySize)
	}
	c.activeRotationCount.Add(1)
	defer c.activeRotationCount.Add(-1)
	receipt, err := c.Execute(ctx, &schema.RotateHostKey{NewKey: schema.PublicKeyOf(newKey)}, oldKey, newKey)
	if err == nil {
		c.setHostKey(newKey)
	} else if _, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnknown {
		c.pendingHostKeys.Store(schema.PublicKeyOf(newKey), newKey)
	}
	return receipt, err
}

// completeRotation adopts the new key if request, which has committed, is that of a RotateHostKey with an unknown outcome.
func (c *Client) completeRotation(request *schema.Request, receipt *schema.Receipt) {
	rotation, isRotation := request.Operation.(*schema.RotateHostKey)
	if !isRotation {
		return
	}
	pending, _ := c.pendingHostKeys.Load(rotation.NewKey)
	oldKey := c.getHostKey()
	if newKey, isPending := pending.(ed25519.PrivateKey); isPending && request.Author == schema.PublicKeyOf(oldKey) {
		c.redo.recordRotation(request, []ed25519.PrivateKey{oldKey, newKey}, receipt)
		c.setHostKey(newKey)
	}
}

// mayHaveRotated reports whether a RotateHostKey of this client may have retired key, a result of getHostKey.
// The checks follow the order of a rotation's states, so they miss no concurrent transition.
func (c *Client) mayHaveRotated(ctx context.Context, key ed25519.PrivateKey) bool {
	if c.activeRotationCount.Load() > 0 {
		return true
	}
	hasUnknownOutcome := false
	for range c.pendingHostKeys.Range {
		hasUnknownOutcome = true
	}
	return hasUnknownOutcome && (c.IsHostKeyDenied(ctx) || ctx.Err() != nil) || !key.Equal(c.getHostKey())
}

func (c *Client) setHostKey(key ed25519.PrivateKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingHostKeys.Clear()
	c.hostKey = key
	if c.onHostKeyChange != nil {
		c.onHostKeyChange()
	}
}

func (c *Client) executeAsHost(ctx context.Context, operation schema.Operation, check commitCheck) (*schema.Receipt, error) {
	return c.commitAsHost(func(signers []ed25519.PrivateKey) (*schema.Receipt, error) {
		return c.execute(ctx, operation, signers, check)
	})
}

// commitAsHost calls commit with the host key, and records its receipt.
func (c *Client) commitAsHost(commit func(signers []ed25519.PrivateKey) (*schema.Receipt, error)) (*schema.Receipt, error) {
	hostKey := c.getHostKey()
	if hostKey == nil {
		return nil, ErrNoHostKey
	}
	createdAt := sched.BootTime()
	receipt, err := commit([]ed25519.PrivateKey{hostKey})
	if err == nil {
		c.identities.liveness.recordCommit(receipt.Index, createdAt)
		c.hasHostCommit.Store(true)
	}
	return receipt, err
}

// validateEndpoint checks a name, and an address unless it is empty.
func validateEndpoint(name schema.InstanceName, address string) error {
	if err := name.Validate(); err != nil || address == "" {
		return err
	}
	_, err := schema.ParseServiceAddress(address)
	return err
}
