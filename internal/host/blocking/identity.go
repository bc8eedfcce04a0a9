package blocking

import (
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/schema"
)

// A Credential is a certificate with its private key.
type Credential struct {
	Certificate
	Key crypto.Signer
}

// IdentityConfig is client.IdentityConfig, which documents it.
type IdentityConfig struct {
	Name              schema.InstanceName
	Address           string
	Ports             []schema.NamedPort
	Aliases           []string
	GenerateKey       func() (crypto.Signer, error)
	Stored            *Credential
	OnIssue           func(*Credential)
	DiscardCredential bool
}

// An Identity keeps one instance's certificate renewed and its endpoint registered. It never gives
// up, and needs no valid certificate to get the next. It is safe for concurrent use.
type Identity struct {
	client *Client
	config IdentityConfig
	// task runs update. Only that function uses failureCount.
	task         *workqueue.Task
	failureCount int

	mutex      sync.Mutex
	credential *Credential
	err        error
	isClosed   bool
	// changed, unless nil, is closed when credential, err or isClosed changes.
	changed     chan struct{}
	address     string
	isUnhealthy bool
	// isAddressManaged is false until an address is configured or set. Until then the endpoint is left alone.
	isAddressManaged bool
	// isAddressPending says that the log may not hold address.
	isAddressPending bool
	// limitingVersion, unless 0, is the state version of the latest request, which must be repeated under a later one.
	limitingVersion uint16
	// isDeregistered says that the latest request has removed the endpoint.
	isDeregistered bool
	// addressCommitTime is the boot time at which the latest request for address succeeded.
	addressCommitTime time.Duration
	interruptUpdate   context.CancelFunc

	// serial, root and lifetime are those of the latest certificate. Without one, lifetime is 0.
	serial   int64
	root     schema.RootID
	lifetime time.Duration
	// epoch is that of the latest certificate's receipt, and addressPosition covers the latest request.
	epoch           uint64
	addressPosition logPosition
	// Renewal is due at this boot time, or at this time of a seal.
	renewalBootTime time.Duration
	renewalTime     time.Time
	// It is also due at a later seal that is dated before notBefore, since the clocks were then set back.
	notBefore time.Time
}

// NewIdentity starts an Identity in the background. Call WaitForCredential before using it.
func (c *Client) NewIdentity(config IdentityConfig) (*Identity, error) {
	if c.getHostKey() == nil {
		return nil, ErrNoHostKey
	}
	if err := validateEndpoint(config.Name, config.Address); err != nil {
		return nil, err
	}
	if err := (&schema.EndpointOptions{Ports: config.Ports, Aliases: config.Aliases}).Validate("any"); err != nil {
		return nil, err
	}
	if c.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	if config.GenerateKey == nil {
		config.GenerateKey = func() (crypto.Signer, error) { return GenerateKey("") }
	}
	i := &Identity{client: c, config: config, address: config.Address, isAddressManaged: config.Address != "", isAddressPending: config.Address != ""}
	i.config.Stored = nil
	if config.Stored != nil && config.Stored.matches(config.Name) {
		i.setCredential(config.Stored)
		i.trackCertificate(config.Stored, time.Now())
		if !config.Stored.hasAliases(config.Aliases) {
			i.renewalBootTime = 0
		}
	}
	c.identities.add(i)
	for _, record := range c.trust.listRecoveries() {
		i.replaceLost(logLoss{record: record}, false)
	}
	c.revocations.start()
	return i, nil
}

func (c *Credential) matches(name schema.InstanceName) bool {
	if c.Leaf == nil || c.Root == nil || c.Key == nil {
		return false
	}
	certifiedName, err := ParseInstanceName(c.Leaf)
	publicKey, ok := c.Key.Public().(interface{ Equal(crypto.PublicKey) bool })
	return err == nil && certifiedName == name && ok && publicKey.Equal(c.Leaf.PublicKey)
}

// hasAliases requires that c matches some instance.
func (c *Credential) hasAliases(aliases []string) bool {
	return slices.EqualFunc(c.Leaf.DNSNames[2:], aliases, func(name, alias string) bool { return strings.HasPrefix(name, alias+".") })
}

// Close stops renewal. The endpoint stays until its lease lapses or Client.Deregister removes it.
func (i *Identity) Close() {
	i.publish(func() {
		i.isClosed = true
		if i.interruptUpdate != nil {
			i.interruptUpdate()
		}
	})
	i.client.identities.remove(i)
}

// Credential returns the latest credential, which may be expired or revoked, or nil before the first.
func (i *Identity) Credential() *Credential {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.credential
}

// Err returns the error of the latest renewal or change of address, or nil if it succeeded.
func (i *Identity) Err() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.err
}

// WaitForCredential returns a credential that is not expired, revoked or of a retired root, once a quorum has confirmed the
// client's first CRL. The wait for that ends after 5 seconds without a quorum, or 10 seconds after the client has first reached
// one. It returns early if the cluster rejects the request, although the Identity keeps trying.
func (i *Identity) WaitForCredential(ctx context.Context) (*Credential, error) {
	if i.config.DiscardCredential {
		return nil, invalid.Errorf("WaitForCredential is not available with IdentityConfig.DiscardCredential")
	}
	for startedAt := time.Now(); ; {
		i.mutex.Lock()
		credential, err, isClosed, changed := i.credential, i.err, i.isClosed, i.getChangedChannel()
		i.mutex.Unlock()
		list, isConfirming, listChanged := i.client.revocations.getState()
		if credential != nil && time.Now().Before(credential.Leaf.NotAfter) && !list.IsRevoked(credential.Leaf) && !list.isIssuerRetired(credential.Leaf) {
			if !isConfirming {
				return credential, nil
			}
		} else if FindRejection(err) != nil {
			return nil, err
		}
		if isClosed {
			return nil, ErrClosed
		}
		select {
		case <-changed:
		case <-listChanged:
		case <-i.client.lifetime.Done():
			return nil, ErrClosed
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for a certificate for %s: %w", i.config.Name, i.client.addQuorumLoss(errors.Join(context.Cause(ctx), err), startedAt))
		}
	}
}

// SetAddress makes the Identity register an IP:port, or withdraw the endpoint if address is empty.
// The change is made in the background, ahead of a renewal, and later renewals keep it.
func (i *Identity) SetAddress(address string) error { return i.setEndpoint(address, false) }

// SetUnhealthyAddress is SetAddress for an instance that must not be a member of its service. Its own name
// still resolves, except under state version 1.
func (i *Identity) SetUnhealthyAddress(address string) error { return i.setEndpoint(address, true) }

func (i *Identity) setEndpoint(address string, isUnhealthy bool) error {
	if err := validateEndpoint(i.config.Name, address); err != nil {
		return err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if address == i.address && isUnhealthy == i.isUnhealthy && i.isAddressManaged {
		return nil
	}
	i.address, i.isUnhealthy, i.isAddressManaged, i.isAddressPending = address, isUnhealthy, true, true
	if i.interruptUpdate != nil {
		// The next request has a higher sequence number, so the interrupted one cannot undo it.
		i.interruptUpdate()
	}
	i.task.Schedule()
	return nil
}

// Renew makes the renewal due now, for a program that has lost the credential.
func (i *Identity) Renew() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.renewalBootTime != 0 {
		i.renewalBootTime = 0
		i.task.Schedule()
	}
}

// getChangedChannel returns a channel that the next publish closes. The caller holds the mutex.
func (i *Identity) getChangedChannel() <-chan struct{} {
	if i.changed == nil {
		i.changed = make(chan struct{})
	}
	return i.changed
}

// publish applies change and wakes the goroutines that wait for one.
func (i *Identity) publish(change func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change()
	if i.changed != nil {
		close(i.changed)
		i.changed = nil
	}
}

// ParseInstanceName returns the instance that a Septet service certificate names. It verifies
// nothing: pass it the peer certificate of a connection that an Identity has accepted.
func ParseInstanceName(certificate *x509.Certificate) (schema.InstanceName, error) {
	for names := certificate.DNSNames; len(names) >= 2; names = names[1:] { // Aliases may precede the two.
		instance, serviceName, _ := strings.Cut(names[1], ".")
		service, zone, _ := strings.Cut(names[0], ".")
		if serviceName == names[0] && strings.HasPrefix(zone, "svc.") {
			return schema.InstanceName{Service: service, Instance: instance}, nil
		}
	}
	return schema.InstanceName{}, invalid.Errorf("certificate for %q is not a service certificate", certificate.DNSNames)
}
