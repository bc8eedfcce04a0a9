package renewal

import (
	"container/list"
	"crypto"
	"crypto/x509"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/schema"
)

// A certificate is renewed at a uniformly random fraction of its lifetime within these bounds.
// Each renewal draws again, so instances that started together spread out further every time.
const minRenewalFraction, maxRenewalFraction = 0.4, 0.6

// IdentityConfig configures an Identity. Name and GenerateKey are required.
type IdentityConfig struct {
	Name    schema.InstanceName
	Aliases []string
	// Lifetime, unless 0, is the one to request. A stored credential that was requested with a longer one, and has it, is renewed at once.
	Lifetime time.Duration
	// UsesRSA and ExtraNames are those of schema.Issue.
	UsesRSA    bool
	ExtraNames []string
	// GenerateKey runs off the loop, and returns the key for each certificate.
	GenerateKey func() (crypto.Signer, error)
	// HasSlowKeys says that GenerateKey takes long, as for RSA.
	HasSlowKeys bool
	// Stored is a verified credential from an earlier run. It is ignored if it is for another name or key.
	Stored *Credential
	// DiscardCredential gives each credential only to OnIssue.
	DiscardCredential bool
	// Issue obtains each certificate, and may add the instance's endpoint to the request. If it is nil, the request has
	// none. An error that matches context.Canceled starts the update again, without a backoff.
	Issue func(scope *sched.Scope, publicKeyInfo []byte, done func(*Certificate, error))
	// OnIssue, unless nil, gets each new credential. The next update waits for done. The use of the credential,
	// and the closing of the Identity or the host, wait for at most onIssueTimeout.
	OnIssue func(credential *Credential, done func())
	// OnChange, unless nil, follows each change of the credential or of the error, and Close.
	OnChange func()
}

// BuildIssue returns the operation for a certificate, without an endpoint.
func (i *Identity) BuildIssue(publicKeyInfo []byte) *schema.Issue {
	c := &i.config
	issue := &schema.Issue{Name: c.Name, PublicKeyInfo: publicKeyInfo, AcceptsTerms: true, Lifetime: c.Lifetime, UsesRSA: c.UsesRSA, ExtraNames: c.ExtraNames}
	if len(c.Aliases) > 0 {
		issue.Options = &schema.EndpointOptions{Aliases: c.Aliases}
	}
	return issue
}

type identityState uint8

const (
	// idle lasts until the renewal is due.
	idle identityState = iota
	queued
	// generating lasts while a slow key is queued or being generated.
	generating
	// requesting covers the generation of any other key, and the request.
	requesting
	// delivering lasts while OnIssue has the new credential.
	delivering
	backingOff
	closed
)

// An Identity keeps one instance's certificate renewed. Its getters and predicates may be called from any goroutine.
type Identity struct {
	set     *Set
	config  IdentityConfig
	current atomic.Pointer[snapshot]

	state identityState
	// scope belongs to the current state, and is cancelled when that ends. It is nil in a state without a timer or a request.
	scope              *sched.Scope
	member, queueEntry *list.Element
	failureCount       int
	// slowKey, unless nil, is for the next request.
	slowKey *generatedKey
	// onClosed holds the callbacks of Close that wait for the running update.
	onClosed []func()
}

// A snapshot is the state of an Identity that other goroutines read. It is never modified.
type snapshot struct {
	credential *Credential
	// err is that of the latest update.
	err      error
	isClosed bool

	// serial, root and lifetime are those of the latest certificate. Without one, lifetime is 0.
	serial int64
	// position is that of the head of its receipt, which no longer verifies once a recovery has dropped it. It is zero without a receipt.
	position trust.Position
	root     schema.RootID
	rsaRoot  schema.RSARootID
	lifetime time.Duration
	// Renewal is due at this time of the scheduler, or at this time of a seal.
	renewAt     time.Duration
	renewalTime time.Time
	// It is also due at a later seal that is dated before notBefore, since the clocks were then set back.
	notBefore time.Time
	// expiresAt is a time of the scheduler.
	expiresAt time.Duration
}

// Add starts an Identity, and the tracking of the CRL. No callback of config runs before Add has returned.
func (s *Set) Add(config IdentityConfig) *Identity {
	i, stored := &Identity{set: s, config: config}, config.Stored
	i.config.Stored = nil
	initial := new(snapshot)
	if stored != nil && stored.matchesName(config.Name) {
		i.setCredential(initial, stored)
		i.trackCertificate(initial, stored, s.env.WallTime())
		if stored.exceedsLifetime(config.Lifetime) || !stored.matchesContents(&config) || s.config.Trust.ContainsLost(initial.position) {
			initial.renewAt = 0
		}
	}
	i.current.Store(initial)
	s.startScanning()
	i.member = s.members.PushBack(i)
	i.queueUpdate()
	return i
}

// GetCredential returns the latest credential, which may be expired or revoked, or nil before the first.
func (i *Identity) GetCredential() *Credential { return i.current.Load().credential }

// Err returns the error of the latest update, or nil if it succeeded.
func (i *Identity) Err() error { return i.current.Load().err }

// GetUsableCredential returns a credential that is not expired, revoked or of a retired root, once the wait for the
// host's first CRL has ended. Without one it returns a rejection or env.ErrClosed, or else two nil results.
func (i *Identity) GetUsableCredential() (*Credential, error) {
	current := i.current.Load()
	held, isConfirming := i.set.config.Revocations.GetState()
	if c := current.credential; c != nil && revocation.CheckCertificate(held, i.config.Name, c.Leaf, i.set.EstimateTime()) == nil {
		if !isConfirming {
			return c, nil
		}
	} else if submit.FindRejection(current.err) != nil {
		return nil, current.err
	}
	if current.isClosed {
		return nil, env.ErrClosed
	}
	return nil, nil
}

// IsRenewalDue also holds without a certificate, and if the CRL names it or retires its root.
func (i *Identity) IsRenewalDue() bool {
	current, head := i.current.Load(), i.set.config.Trust.GetHead()
	isDueAtHead := head != nil && (head.Seal.Time.Time().After(current.renewalTime) || head.Size > current.serial && head.Seal.Time.Time().Before(current.notBefore))
	return i.set.env.Now() >= current.renewAt || isDueAtHead || i.set.isExpiredByClockStep(current) || current.isEndedBy(i.set.config.Revocations.GetList())
}

// HasValidCertificate reports whether the latest certificate is neither expired, nor revoked, nor of a retired root.
// It needs no credential in memory.
func (i *Identity) HasValidCertificate() bool {
	current := i.current.Load()
	return i.set.env.Now() < current.expiresAt && !current.isEndedBy(i.set.config.Revocations.GetList())
}

// isEndedBy reports whether held, which may be nil, names the certificate or retires its root.
func (s *snapshot) isEndedBy(held *revocation.List) bool {
	return held.IsSerialRevoked(s.serial) || held != nil &&
		held.Bundle.HasRetired(&schema.CertificateTerms{Issuer: schema.Issuer{Root: s.root}, RSAIssuer: schema.RSAIssuer{Root: s.rsaRoot}, BundleVersion: s.serial})
}

// IsRenewalPending reports whether the Identity is due to replace credential, which may be nil, or has replaced it.
// It compares the serial numbers because a certificate is tracked before OnIssue, and published after it.
func (i *Identity) IsRenewalPending(credential *Credential) bool {
	return credential == nil || i.IsRenewalDue() || credential.Leaf.SerialNumber.Int64() != i.current.Load().serial
}

// Renew makes the renewal due now.
func (i *Identity) Renew() {
	if i.current.Load().renewAt != 0 {
		i.makeRenewalDue()
		i.queueUpdate()
	}
}

// Interrupt starts an update now. It abandons a pending request, which cannot undo the next, since that has a higher sequence number.
func (i *Identity) Interrupt() {
	if i.state == requesting {
		i.scope.Close()
	} else {
		i.queueUpdate()
	}
}

// Close stops renewal, and calls done once no update is running.
func (i *Identity) Close(done func()) {
	i.publishSnapshot(func(next *snapshot) { next.isClosed = true })
	i.set.members.Remove(i.member)
	switch i.state {
	case requesting, delivering:
		i.onClosed = append(i.onClosed, done)
		i.scope.Close()
		return
	case queued:
		i.set.queue.Remove(i.queueEntry)
	case generating:
		i.set.keyQueue.Remove(i.queueEntry) // This has no effect once the generation has started.
	}
	i.setState(closed, nil)
	done()
}

func (i *Identity) setState(state identityState, scope *sched.Scope) {
	previous := i.scope
	if i.state, i.scope = state, scope; previous != nil {
		previous.Close()
	}
}

func (i *Identity) editSnapshot(edit func(next *snapshot)) {
	next := *i.current.Load()
	edit(&next)
	i.current.Store(&next)
}

func (i *Identity) publishSnapshot(edit func(next *snapshot)) {
	if i.editSnapshot(edit); i.config.OnChange != nil {
		i.config.OnChange()
	}
}

func (i *Identity) makeRenewalDue() { i.editSnapshot(func(next *snapshot) { next.renewAt = 0 }) }

func (i *Identity) setCredential(next *snapshot, credential *Credential) {
	if !i.config.DiscardCredential {
		next.credential = credential
	}
}

// trackCertificate makes the next renewal depend on the certificate of credential.
func (i *Identity) trackCertificate(next *snapshot, credential *Credential, now time.Time) {
	next.serial, next.position = credential.Leaf.SerialNumber.Int64(), trust.Position{}
	if credential.Receipt != nil {
		next.position = trust.GetPosition(&credential.Receipt.Head)
	}
	if root := i.set.SelectBundle(credential).FindIssuer(credential.Leaf); root != nil {
		next.root, next.rsaRoot = root.ID, root.RSAID
	}
	next.scheduleRenewal(i.set.env, credential.Leaf, now)
}

// scheduleRenewal converts the renewal time to the scheduler's clock, given the current time. For a new
// certificate that is the cluster's time, so a wrong local clock neither delays nor repeats renewal.
func (s *snapshot) scheduleRenewal(e *env.Env, leaf *x509.Certificate, now time.Time) {
	s.lifetime = leaf.NotAfter.Sub(leaf.NotBefore)
	offset := time.Duration(float64(s.lifetime) * (minRenewalFraction + (maxRenewalFraction-minRenewalFraction)*e.Random.Float64()))
	s.notBefore, s.renewalTime = leaf.NotBefore, leaf.NotBefore.Add(offset)
	s.renewAt = e.Now() + min(s.renewalTime.Sub(now), offset)
	s.expiresAt = s.renewAt + s.lifetime - offset
}
