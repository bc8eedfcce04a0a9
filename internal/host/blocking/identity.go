package blocking

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// IdentityConfig is client.IdentityConfig, which documents it.
type IdentityConfig struct {
	Name              schema.InstanceName
	Address           string
	Ports             []schema.NamedPort
	Aliases           []string
	Labels            schema.Labels
	Lifetime          time.Duration
	Issuer            schema.IssuerKind
	ExtraNames        []string
	TrustsRSA         bool
	GenerateKey       func() (crypto.Signer, error)
	Stored            *renewal.Credential
	OnIssue           func(*renewal.Credential)
	DiscardCredential bool
	// HasSlowKeys is that of renewal.IdentityConfig. Package client lacks it.
	HasSlowKeys bool
}

// An Identity keeps one instance's certificate renewed and its endpoint registered. It is safe for concurrent use.
type Identity struct {
	client  *Client
	config  IdentityConfig
	core    *host.Identity
	changes notifier
}

// NewIdentity starts an Identity in the background.
func (c *Client) NewIdentity(config IdentityConfig) (*Identity, error) {
	return c.newIdentity(config, false)
}

// NewExclusiveIdentity is NewIdentity without a stored credential. From state version 5 on, the cluster refuses
// its first certificate while a command or another process has registered the instance.
func (c *Client) NewExclusiveIdentity(config IdentityConfig) (*Identity, error) {
	config.Stored = nil
	return c.newIdentity(config, true)
}

func (c *Client) newIdentity(config IdentityConfig, isExclusive bool) (*Identity, error) {
	if c.getHostKey() == nil {
		return nil, ErrNoHostKey
	}
	if err := validateEndpoint(config.Name, config.Address); err != nil {
		return nil, err
	}
	if err := cmp.Or(schema.ValidateLifetime("Lifetime", config.Lifetime), config.Issuer.Validate(), schema.ValidateExtraNames(config.ExtraNames)); err != nil {
		return nil, err
	}
	options := schema.EndpointOptions{Ports: config.Ports, Aliases: config.Aliases, Labels: config.Labels}
	if err := options.Validate("any"); err != nil {
		return nil, err
	}
	i := &Identity{client: c, config: config}
	i.config.Stored, i.config.TrustsRSA = nil, config.TrustsRSA || config.Issuer == schema.IssuerRSA
	settings := renewal.IdentityConfig{
		Name: config.Name, Aliases: config.Aliases, Lifetime: config.Lifetime, GenerateKey: config.GenerateKey, Stored: config.Stored, DiscardCredential: config.DiscardCredential,
		UsesRSA: config.Issuer == schema.IssuerRSA, ExtraNames: config.ExtraNames, OnChange: i.changes.notifyAll, HasSlowKeys: config.HasSlowKeys,
	}
	if config.GenerateKey == nil {
		settings.GenerateKey = func() (crypto.Signer, error) { return GenerateKey("") }
	}
	if config.OnIssue != nil {
		settings.OnIssue = i.startOnIssue
	}
	if c.RunOnLoop(func() {
		i.core = c.core.NewIdentity(settings, options)
		if isExclusive {
			c.core.Endpoints.RequireExclusiveIssue(config.Name)
		}
		if config.Address != "" {
			i.core.SetAddress(config.Address, false)
		}
	}) != nil {
		return nil, ErrClosed
	}
	return i, nil
}

// startOnIssue uses a goroutine that Close does not wait for, since OnIssue may be its caller.
func (i *Identity) startOnIssue(credential *renewal.Credential, done func()) {
	go func() {
		defer i.client.loop.Post(done)
		i.config.OnIssue(credential)
	}()
}

// Close stops renewal, and waits for the running update.
func (i *Identity) Close() {
	_ = AwaitError(context.Background(), i.client, func(_ *sched.Scope, done func(error)) { // A closed client has stopped it.
		i.core.Close(func() { done(nil) })
	})
}

// Credential returns the latest credential, which may be expired or revoked, or nil before the first.
func (i *Identity) Credential() *renewal.Credential { return i.core.GetCredential() }

// Err returns the error of the latest renewal or change of address, or nil if it succeeded.
func (i *Identity) Err() error { return i.core.Err() }

// SetAddress makes the Identity register an IP:port, or withdraw the endpoint if address is empty.
func (i *Identity) SetAddress(address string) error { return i.setEndpoint(address, false) }

// SetUnhealthyAddress is SetAddress for an instance that must not be a member of its service.
func (i *Identity) SetUnhealthyAddress(address string) error { return i.setEndpoint(address, true) }

func (i *Identity) setEndpoint(address string, isUnhealthy bool) error {
	err := validateEndpoint(i.config.Name, address)
	if err == nil {
		i.client.Post(func() { i.core.SetAddress(address, isUnhealthy) })
	}
	return err
}

// RestoreEndpoint repeats the Identity's latest registration or withdrawal in the background.
func (i *Identity) RestoreEndpoint() { i.client.Post(i.core.RestoreEndpoint) }

// Renew makes the renewal due now, for a program that has lost the credential.
func (i *Identity) Renew() { _ = i.client.RunOnLoop(i.core.Renew) } // A closed client renews nothing.

// IsRenewalPending reports whether the Identity is due to replace credential, which may be nil, or has replaced it.
func (i *Identity) IsRenewalPending(credential *renewal.Credential) bool {
	return i.core.IsRenewalPending(credential)
}

// SelectBundle returns the client's bundle, unless that has yet to catch up with a stored credential.
func (i *Identity) SelectBundle(credential *renewal.Credential) *verify.Bundle {
	return i.client.core.Renewals.SelectBundle(credential)
}

// WaitForCredential returns a credential that is not expired, revoked or of a retired root.
func (i *Identity) WaitForCredential(ctx context.Context) (*renewal.Credential, error) {
	if i.config.DiscardCredential {
		return nil, invalid.Errorf("WaitForCredential is not available with IdentityConfig.DiscardCredential")
	}
	for c, startedAt := i.client, i.client.loop.Now(); ; {
		changed, listChanged := i.changes.getChannel(), c.listChanges.getChannel()
		if credential, err := i.core.GetUsableCredential(); credential != nil || err != nil {
			return credential, err
		}
		select {
		case <-changed:
		case <-listChanged:
		case <-c.lifetime.Done():
			return nil, ErrClosed
		case <-ctx.Done():
			err := errors.Join(context.Cause(ctx), i.Err())
			_ = c.RunOnLoop(func() { err = c.core.Peers.AddQuorumLoss(err, startedAt) }) // A closed client has no failures to add.
			return nil, fmt.Errorf("wait for a certificate for %s: %w", i.config.Name, err)
		}
	}
}

// GetClockLead returns by how much the wall clock is known to be ahead of the cluster's.
func (c *Client) GetClockLead() time.Duration {
	now := time.Now() // It precedes the estimate, so the result is 0 without a lead.
	return max(0, now.Sub(c.core.Renewals.EstimateTime()))
}
