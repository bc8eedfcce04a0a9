package client

import (
	"context"
	"crypto"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
)

// A Credential is a certificate with its private key.
//
// Its fields are:
//
//	Certificate
//	Key crypto.Signer
type Credential = renewal.Credential

// IdentityConfig configures an Identity. Only Name is required.
type IdentityConfig struct {
	Name schema.InstanceName
	// Address, unless empty, is kept registered as the instance's endpoint while the Client runs.
	Address string
	// Ports, sorted by name, and Aliases are those of schema.EndpointOptions. They need state version 2.
	Ports   []schema.NamedPort
	Aliases []string
	// Labels are those of the endpoint. The caller must not modify them afterwards.
	Labels schema.Labels
	// Lifetime is that of IssueRequest. A Stored credential with a longer one is renewed at once.
	Lifetime time.Duration
	// Issuer and ExtraNames are those of IssueRequest.
	Issuer     schema.IssuerKind
	ExtraNames []string
	// TrustsRSA makes the TLS configurations accept the certificates of RSA roots too, as they do with schema.IssuerRSA.
	TrustsRSA bool
	// GenerateKey returns the key for each certificate. The default is a new P-256 key.
	GenerateKey func() (crypto.Signer, error)
	// Stored is a verified credential from an earlier run. It is used until it is renewed: at once, unless Config.Process
	// has kept its registration, since its lease may have been released. It is ignored if it is for another name or key.
	Stored *Credential
	// OnIssue is called with each new credential. The identity's next renewal waits for it, and so
	// do the client's other identities once 256 or more calls are running. It may call any method
	// of the Identity and the Client; either Close, and the use of the credential, wait for it for at most 2 seconds.
	OnIssue func(*Credential)
	// DiscardCredential gives each credential only to OnIssue, which saves about 6 KB. It is for a
	// program that stores the credentials of many instances itself. Credential then returns nil, and
	// WaitForCredential and the TLS configurations fail. See journal/agent-memory.md.
	DiscardCredential bool
}

// An Identity keeps one instance's certificate renewed and its endpoint registered. It never gives
// up, and needs no valid certificate to get the next. It is safe for concurrent use.
type Identity struct {
	client *Client
	inner  *blocking.Identity
}

// NewIdentity starts an Identity in the background. Call WaitForCredential before using it.
func (c *Client) NewIdentity(config IdentityConfig) (*Identity, error) {
	inner, err := c.inner.NewIdentity(blocking.IdentityConfig{
		Name: config.Name, Address: config.Address, Ports: config.Ports, Aliases: config.Aliases, Labels: config.Labels,
		Lifetime: config.Lifetime, Issuer: config.Issuer, ExtraNames: config.ExtraNames, TrustsRSA: config.TrustsRSA,
		GenerateKey: config.GenerateKey, Stored: config.Stored, OnIssue: config.OnIssue, DiscardCredential: config.DiscardCredential,
	})
	if err != nil {
		return nil, err
	}
	return &Identity{c, inner}, nil
}

// Close stops renewal. The endpoint stays until its lease lapses, Client.Deregister removes it, or up to 30 s after the Client is closed.
func (i *Identity) Close() {
	i.inner.Close()
}

// Credential returns the latest credential, which may be expired or revoked, or nil before the first.
func (i *Identity) Credential() *Credential {
	return i.inner.Credential()
}

// Err returns the error of the latest renewal or change of address, or nil if it succeeded.
func (i *Identity) Err() error {
	return i.inner.Err()
}

// WaitForCredential returns a credential that is not expired, revoked or of a retired root, once a quorum has confirmed the
// client's first CRL. The wait for that ends after 5 seconds without a quorum, or 10 seconds after the client has first reached
// one. It returns early if the cluster rejects the request, although the Identity keeps trying.
func (i *Identity) WaitForCredential(ctx context.Context) (*Credential, error) {
	return i.inner.WaitForCredential(ctx)
}

// Renew makes the renewal due now, for a program that has lost the credential.
func (i *Identity) Renew() {
	i.inner.Renew()
}

// SetAddress makes the Identity register an IP:port, or withdraw the endpoint if address is empty.
// The change is made in the background, ahead of a renewal, and later renewals keep it.
func (i *Identity) SetAddress(address string) error {
	return i.inner.SetAddress(address)
}

// SetUnhealthyAddress is SetAddress for an instance that must not be a member of its service. Its own name
// still resolves, except under state version 1.
func (i *Identity) SetUnhealthyAddress(address string) error {
	return i.inner.SetUnhealthyAddress(address)
}

// ErrEndpointUnsettled reports a CheckEndpoint too soon after a change of address.
var ErrEndpointUnsettled = blocking.ErrEndpointUnsettled

// An EndpointConflictError reports that somebody else has changed the endpoint of an Identity: an
// operator, or another process with the same host key and instance name.
//
// An empty address stands for no endpoint. The fields are:
//
//	Expected string // the Identity's address
//	Resolved string // the cluster's
//	Name     string // empty if the instance differs as a member of its service, and otherwise the name that does
type EndpointConflictError = blocking.EndpointConflictError

// CheckEndpoint compares the Identity's address, health, ports and aliases with fresh lookups, and returns an
// *EndpointConflictError if they differ. Any other error means that they cannot be compared now.
// An Identity that never had an address has nothing to compare. The lookup leaves nothing cached.
func (i *Identity) CheckEndpoint(ctx context.Context) error {
	return i.inner.CheckEndpoint(ctx)
}

// RestoreEndpoint repeats the Identity's latest registration or withdrawal in the background. The client does that
// by itself after a change by somebody else, from state version 4 on.
func (i *Identity) RestoreEndpoint() {
	i.inner.RestoreEndpoint()
}
