package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/sched"
	"github.com/lomafreight/septet/schema"
)

const (
	// A certificate is renewed at a uniformly random fraction of its lifetime within these bounds.
	// Each renewal draws again, so instances that started together spread out further every time.
	minRenewalFraction = 0.4
	maxRenewalFraction = 0.6
	// maxSleep bounds how late a renewal is after a suspension, during which timers stop.
	maxSleep = 5 * time.Second
	// updateTimeout doubles with each failure, so that a long backlog cannot outlast every request.
	updateTimeout = 30 * time.Second
	// A failed update is repeated after a backoff within these bounds.
	minUpdateDelay = 500 * time.Millisecond
	maxUpdateDelay = 30 * time.Second
)

// A Credential is a certificate with its private key.
type Credential struct {
	Certificate
	Key crypto.Signer
}

// IdentityConfig configures an Identity. Only Name is required.
type IdentityConfig struct {
	Name schema.InstanceName
	// Address, unless empty, is kept registered as the instance's endpoint.
	Address string
	// GenerateKey returns the key for each certificate. The default is a new P-256 key.
	GenerateKey func() (crypto.Signer, error)
	// Stored is a verified credential from an earlier run. It is used until its renewal is due,
	// and is ignored if it is for another name or key.
	Stored *Credential
	// OnIssue is called with each new credential, on the identity's goroutine.
	OnIssue func(*Credential)
}

// An Identity keeps one instance's certificate renewed and its endpoint registered. It never gives
// up, and needs no valid certificate to get the next. It is safe for concurrent use.
type Identity struct {
	client *Client
	config IdentityConfig
	cancel context.CancelFunc
	done   chan struct{}
	wakeup chan struct{}

	mutex      sync.Mutex
	credential *Credential
	err        error
	// changed is closed and replaced when credential or err changes.
	changed chan struct{}
	address string
	// isAddressManaged is false until an address is configured or set. Until then the endpoint is left alone.
	isAddressManaged bool
	// isAddressPending says that the log may not hold address.
	isAddressPending bool
	interruptUpdate  context.CancelFunc

	// Renewal is due at this boot time, or at this time of a seal. Only run uses them.
	renewalBootTime time.Duration
	renewalTime     time.Time
}

// NewIdentity starts an Identity in the background. Call WaitForCredential before using it.
func (c *Client) NewIdentity(config IdentityConfig) (*Identity, error) {
	if c.getHostKey() == nil {
		return nil, ErrNoHostKey
	}
	if err := validateEndpoint(config.Name, config.Address); err != nil {
		return nil, err
	}
	if config.GenerateKey == nil {
		config.GenerateKey = func() (crypto.Signer, error) { return GenerateKey("") }
	}
	ctx, cancel := context.WithCancel(c.lifetime)
	i := &Identity{
		client: c, config: config, cancel: cancel,
		address: config.Address, isAddressManaged: config.Address != "", isAddressPending: config.Address != "",
		done: make(chan struct{}), wakeup: make(chan struct{}, 1), changed: make(chan struct{}),
	}
	if config.Stored != nil && config.Stored.matches(config.Name) {
		i.credential = config.Stored
		i.scheduleRenewal(config.Stored, time.Now())
	}
	if !c.runInBackground(func() { i.run(ctx) }) {
		cancel()
		return nil, ErrClosed
	}
	c.revocations.startPolling()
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

// Close stops renewal. The endpoint stays until its lease lapses or Client.Deregister removes it.
func (i *Identity) Close() {
	i.cancel()
	<-i.done
}

// Credential returns the latest credential, which may have expired, or nil before the first.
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

// WaitForCredential returns an unexpired credential, once the client has also tried to fetch the
// CRL. It returns early if the cluster rejects the request, although the Identity keeps trying.
func (i *Identity) WaitForCredential(ctx context.Context) (*Credential, error) {
	for {
		i.mutex.Lock()
		credential, err, changed := i.credential, i.err, i.changed
		i.mutex.Unlock()
		_, hasPolled, listChanged := i.client.revocations.getState()
		if credential != nil && time.Now().Before(credential.Leaf.NotAfter) {
			if hasPolled {
				return credential, nil
			}
		} else if _, isRejected := errors.AsType[*RejectedError](err); isRejected {
			return nil, err
		}
		select {
		case <-changed:
		case <-listChanged:
		case <-i.done:
			return nil, ErrClosed
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for a certificate for %s: %w", i.config.Name, errors.Join(context.Cause(ctx), err))
		}
	}
}

// SetAddress makes the Identity register an IP:port, or withdraw the endpoint if address is empty.
// The change is made in the background, ahead of a renewal, and later renewals keep it.
func (i *Identity) SetAddress(address string) error {
	if err := validateEndpoint(i.config.Name, address); err != nil {
		return err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if address == i.address && i.isAddressManaged {
		return nil
	}
	i.address, i.isAddressManaged, i.isAddressPending = address, true, true
	if i.interruptUpdate != nil {
		// The next request has a higher sequence number, so the interrupted one cannot undo it.
		i.interruptUpdate()
	}
	signal(i.wakeup)
	return nil
}

func (i *Identity) run(ctx context.Context) {
	defer close(i.done)
	for failureCount := 0; ctx.Err() == nil; {
		// Waiting here keeps a queued identity from holding a key and a grown stack, and from timing out.
		select {
		case i.client.updateSlots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		list, _, listChanged := i.client.revocations.getState()
		isIdle, err := i.update(ctx, list, computeBackoff(updateTimeout, DefaultValidity, failureCount+1))
		<-i.client.updateSlots
		if errors.Is(err, context.Canceled) || errors.Is(err, ErrClosed) {
			continue
		}
		delay := min(i.renewalBootTime-sched.BootTime(), maxSleep)
		if !isIdle {
			i.publish(func() { i.err = err })
			if err == nil {
				failureCount = 0
				continue
			}
			i.client.config.Logger.Warn("cannot update the identity", "instance", i.config.Name.String(), "error", err)
			failureCount++
			delay = computeBackoff(minUpdateDelay, i.getMaxUpdateDelay(), failureCount)
		}
		select {
		case <-time.After(delay):
		case <-i.wakeup:
		case <-listChanged:
		case <-ctx.Done():
		}
	}
}

// getMaxUpdateDelay leaves a certificate with a short lifetime several attempts before it expires.
func (i *Identity) getMaxUpdateDelay() time.Duration {
	if credential := i.Credential(); credential != nil {
		return min(maxUpdateDelay, credential.Leaf.NotAfter.Sub(credential.Leaf.NotBefore)/10)
	}
	return maxUpdateDelay
}

// update makes the one request that is most urgent, or reports that none is needed.
func (i *Identity) update(ctx context.Context, list *RevocationList, timeout time.Duration) (isIdle bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	i.mutex.Lock()
	credential, address, isAddressPending := i.credential, i.address, i.isAddressPending
	i.interruptUpdate = cancel
	i.mutex.Unlock()
	switch {
	case isAddressPending && address == "":
		_, err = i.client.Deregister(ctx, i.config.Name)
	case credential == nil || i.isRenewalDue() || list.IsRevoked(credential.Leaf):
		err = i.renew(ctx, address)
	case isAddressPending:
		_, err = i.client.Register(ctx, i.config.Name, address)
	default:
		return true, nil
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	// A change of address since the request was made has cancelled ctx.
	if err == nil && ctx.Err() == nil {
		i.isAddressPending = false
	}
	return false, err
}

func (i *Identity) renew(ctx context.Context, address string) error {
	key, err := i.config.GenerateKey()
	if err != nil {
		return fmt.Errorf("generate a key: %w", err)
	}
	certificate, err := i.client.Issue(ctx, IssueRequest{Name: i.config.Name, PublicKey: key.Public(), Address: address})
	if err != nil {
		return err
	}
	credential := &Credential{Certificate: *certificate, Key: key}
	i.scheduleRenewal(credential, certificate.Receipt.Head.Seal.Time.Time())
	if i.config.OnIssue != nil {
		i.config.OnIssue(credential)
	}
	i.publish(func() { i.credential, i.err = credential, nil })
	return nil
}

// scheduleRenewal converts the renewal time to the boot clock, given the current time. For a new
// certificate that is the cluster's time, so a wrong local clock neither delays nor repeats renewal.
func (i *Identity) scheduleRenewal(credential *Credential, now time.Time) {
	lifetime := credential.Leaf.NotAfter.Sub(credential.Leaf.NotBefore)
	offset := time.Duration(float64(lifetime) * (minRenewalFraction + (maxRenewalFraction-minRenewalFraction)*rand.Float64()))
	i.renewalTime = credential.Leaf.NotBefore.Add(offset)
	i.renewalBootTime = sched.BootTime() + min(i.renewalTime.Sub(now), offset)
}

func (i *Identity) isRenewalDue() bool {
	head := i.client.Head()
	return sched.BootTime() >= i.renewalBootTime || (head != nil && head.Seal.Time.Time().After(i.renewalTime))
}

// publish applies change and wakes the callers of WaitForCredential.
func (i *Identity) publish(change func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change()
	close(i.changed)
	i.changed = make(chan struct{})
}
