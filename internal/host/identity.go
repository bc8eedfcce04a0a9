package host

import (
	"cmp"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// An Identity keeps one instance's certificate renewed, and its endpoint registered while the process runs.
type Identity struct {
	*renewal.Identity
	host    *Host
	name    schema.InstanceName
	options schema.EndpointOptions
	// endpoint is that of the last SetAddress, once isManaged is set. Only RestoreEndpoint and GetEndpointStatus read it:
	// the desired endpoint is the Reconciler's, which the program's calls change too.
	endpoint            *reconcile.Endpoint
	isManaged, isClosed bool
	endpointErr         atomic.Pointer[error]
}

// NewIdentity starts an Identity without an endpoint. It sets config.Issue. Options has the ports and the labels of its endpoints.
func (h *Host) NewIdentity(config renewal.IdentityConfig, options schema.EndpointOptions) *Identity {
	options.Aliases = config.Aliases
	i := &Identity{host: h, name: config.Name, options: options}
	config.Issue = i.issueCertificate
	i.Identity = h.Renewals.Add(config)
	h.Endpoints.Hold(i.name, i)
	return i
}

func (i *Identity) issueCertificate(scope *sched.Scope, publicKeyInfo []byte, done func(*renewal.Certificate, error)) {
	i.host.RenewCertificate(scope, i.BuildIssue(publicKeyInfo), done)
}

// RenewCertificate commits issue for an instance that the process holds, with its desired endpoint. It does not wait for the quota.
func (h *Host) RenewCertificate(scope *sched.Scope, issue *schema.Issue, done func(*renewal.Certificate, error)) {
	send, finish := adaptExecute(scope, submit.Request{FailsOverQuota: true, IsRepeated: true}, h.Renewals.Issue, getCertificateReceipt, done)
	h.Endpoints.SendRenewal(scope, issue, send, finish)
}

func (i *Identity) makeEndpoint(address string, isUnhealthy bool) *reconcile.Endpoint {
	if address == "" {
		return nil
	}
	endpoint := &reconcile.Endpoint{Address: address, Options: i.options}
	endpoint.Options.IsUnhealthy = isUnhealthy
	return endpoint
}

// SetAddress registers address, or withdraws the endpoint if that is empty.
func (i *Identity) SetAddress(address string, isUnhealthy bool) {
	if !i.isClosed {
		i.endpoint, i.isManaged = i.makeEndpoint(address, isUnhealthy), true
		i.host.Endpoints.SetEndpoint(i.name, i.endpoint)
	}
}

// RestoreEndpoint repeats the latest registration or withdrawal.
func (i *Identity) RestoreEndpoint() {
	if i.isManaged && !i.isClosed {
		i.host.Endpoints.RepeatEndpoint(i.name, i.endpoint)
	}
}

// An EndpointStatus is what a lookup should show of an Identity. It is comparable.
type EndpointStatus struct {
	reconcile.Status
	// IsManaged is set once the Identity has had an address, or has withdrawn one. Endpoint may be nil.
	IsManaged bool
	Endpoint  *reconcile.Endpoint
}

// GetEndpointStatus is not settled while a renewal is due, since the lease may then have lapsed.
func (i *Identity) GetEndpointStatus() EndpointStatus {
	status := EndpointStatus{i.host.Endpoints.GetStatus(i.name), i.isManaged, i.endpoint}
	if status.IsSettled = status.IsSettled && !i.IsRenewalDue(); status.IsUnhealthyRemoved {
		status.Endpoint = nil
	}
	return status
}

var _ reconcile.Renewer = (*Identity)(nil)

// IsIssueDue implements reconcile.Renewer.
func (i *Identity) IsIssueDue() bool { return !i.isClosed && i.IsRenewalDue() }

// SetEndpointError implements reconcile.Owner.
func (i *Identity) SetEndpointError(err error) { i.endpointErr.Store(&err) }

// Err returns the error of the latest renewal, or else why the endpoint is not registered. It may be called from any goroutine.
func (i *Identity) Err() error {
	return cmp.Or(i.Identity.Err(), *cmp.Or(i.endpointErr.Load(), new(error)))
}

// Close stops renewal, and calls done once no update is running. The endpoint stays until its lease lapses or the process ends.
func (i *Identity) Close(done func()) {
	i.isClosed = true
	i.Identity.Close(done)
	i.host.Endpoints.Unhold(i.name, i)
}
