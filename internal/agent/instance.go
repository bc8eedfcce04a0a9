package agent

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/verify"
)

// A certificateSummary is all that stays in memory of a certificate that only the files need.
// The zero value stands for no certificate.
type certificateSummary struct {
	index               int64
	notBefore, notAfter time.Time
}

func summarizeCertificate(credential *renewal.Credential) certificateSummary {
	return certificateSummary{credential.Receipt.Index, credential.Leaf.NotBefore, credential.Leaf.NotAfter}
}

// A snapshot is what the agent has verified for an instance.
type snapshot struct {
	certificate certificateSummary
	// credential belongs to certificate. Unless a listener serves it, it is nil once it is in the files.
	credential *renewal.Credential
	// revocationList is the client's, at the time when the snapshot was read.
	revocationList *revocation.List
	// isConfirmingList says that revocationList may be superseded, and that the client still waits for a quorum to decide that.
	isConfirmingList bool
	// bundle is that of revocationList, or without one the client's.
	bundle *verify.Bundle
}

// A lifecycle is the state of an instance. It only increases, and may skip states.
type lifecycle uint8

const (
	// starting: the instance is in the registry, its files are being read, and it has no Identity.
	starting lifecycle = iota
	// awaitingCertificate: its Identity is requesting the first certificate.
	awaitingCertificate
	// active: it has a certificate, which may have expired or been revoked, and its Identity renews it.
	active
	// failed: the client has refused its settings, so it has no Identity.
	failed
	// stopped: an update has replaced or removed it.
	stopped
)

// isRunning reports whether the instance has an Identity that is not closed, and a delivery task if it has files.
func (l lifecycle) isRunning() bool { return l == awaitingCertificate || l == active }

// An instance is one service instance with one set of settings. Only a health check gives it a goroutine.
type instance struct {
	agent   *agent
	service *config.Service
	source  sourceID
	// index orders the instances of source. The mutex of the registry guards it.
	index uint32
	// listeners is nil if service names neither the Workload API nor ACME.
	listeners atomic.Pointer[listenerSettings]
	// delivery is nil if the instance has no files.
	delivery *delivery

	// The start sets the next six fields, which others may read once lifecycle is not starting.
	identity *blocking.Identity
	// startErr is why identity is nil.
	startErr error
	// cancel ends the health check and the reload command.
	cancel context.CancelFunc
	// hasRestoredRoots says that the start found a credential, and with it the roots that the workload had last.
	hasRestoredRoots bool
	// hasFormerCertificate says that the start found a certificate of the instance in its files, whether or not that verified.
	hasFormerCertificate bool
	// insufficientTrust, unless nil, is what the client held when it could not verify the certificate in the files.
	insufficientTrust *trustVersion

	// lateCredential, unless nil, is what a read of the files has found after readTimeout.
	lateCredential                     atomic.Pointer[renewal.Credential]
	renewalCount, deliveryFailureCount atomic.Int64

	mutex     sync.Mutex
	lifecycle lifecycle
	current   snapshot
	// storedBundles are those that the start has found in the files.
	storedBundles storedBundles
	// changed, unless nil, is closed when current or lifecycle changes.
	changed chan struct{}
	// delivered is the certificate in the files, and deliveryErr the result of the last write and reload.
	delivered   certificateSummary
	deliveryErr error
	// damageErr is how the files differ from those that were written.
	damageErr error
	// unwrittenSince, unless zero, is since when a snapshot has waited for its write.
	unwrittenSince time.Time
	// acmeErr is why the ACME listener cannot serve the instance.
	acmeErr error
	// healthErr is why the health check has withdrawn the endpoint.
	healthErr error
}

func newInstance(a *agent, source sourceID, settings upsert) *instance {
	i := &instance{agent: a, service: settings.service, source: source, index: settings.index}
	i.listeners.Store(settings.listeners)
	if i.service.Files != nil {
		i.delivery = newDelivery(i)
	}
	return i
}

// getOrder returns the sort key of i. The caller holds the mutex of the registry.
func (i *instance) getOrder() uint64 { return uint64(i.source)<<32 | uint64(i.index) }

func (i *instance) getLifecycle() lifecycle {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.lifecycle
}

// start starts renewal and registration, which end when the client is closed, and delivery,
// which ends with ctx. Predecessor, unless nil, is the stopped instance with the same name.
func (i *instance) start(ctx context.Context, predecessor *instance) {
	service := i.service
	ctx, i.cancel = context.WithCancel(ctx)
	settings := blocking.IdentityConfig{
		Name:              service.InstanceName(),
		GenerateKey:       func() (crypto.Signer, error) { return blocking.GenerateKey(service.KeyType) },
		HasSlowKeys:       strings.HasPrefix(service.KeyType, "rsa"),
		Ports:             service.ListPorts(),
		Aliases:           service.Aliases,
		Lifetime:          service.Lifetime.Duration,
		Issuer:            service.Issuer,
		ExtraNames:        service.ExtraNames,
		Labels:            service.GetLabels(),
		OnIssue:           i.acceptCredential,
		DiscardCredential: i.source != claimSource && !i.isACMEServer() && !usesTLS(service.Health),
	}
	if service.Health == nil {
		settings.Address = service.Address
	}
	if service.TrustsRSA() {
		i.agent.client.FollowRSALists()
	}
	settings.Stored = i.restoreCredential(ctx, predecessor)
	if i.source == claimSource {
		i.identity, i.startErr = i.agent.client.NewExclusiveIdentity(settings)
	} else {
		i.identity, i.startErr = i.agent.client.NewIdentity(settings)
	}
	i.updateSnapshot(func(current *snapshot) {
		switch {
		case i.startErr != nil:
			i.lifecycle = failed
		case current.certificate == certificateSummary{}:
			i.lifecycle = awaitingCertificate
		default:
			i.lifecycle = active
		}
	})
	if err := errors.Join(i.startErr, i.checkSettings()); err != nil {
		i.getLogger().Error("cannot apply a setting; correct it and reload the agent", "error", err)
	}
	// This applies new owners and modes to a stored credential, and repeats a reload that a crash lost.
	i.scheduleDelivery()
	if service.Health != nil && i.startErr == nil {
		go i.followHealthCheck(ctx)
	}
}

// stop leaves the files and the endpoint as they are. The start has ended, and the caller closes the delivery.
func (i *instance) stop() {
	i.cancel()
	i.updateSnapshot(func(*snapshot) { i.lifecycle = stopped }) // This ends the wait in acceptCredential.
	if i.identity != nil {
		i.identity.Close()
	}
	i.agent.endpoints.forgetInstance(i)
}

// checkSettings returns why a setting of i has no effect, or nil.
func (i *instance) checkSettings() (err error) {
	if i.service.Files != nil {
		err = i.service.Files.CheckRemovedKeys()
	}
	if listeners := i.listeners.Load(); listeners != nil {
		err = errors.Join(err, listeners.err)
	}
	return err
}

// getRequestError returns the error of the latest renewal or registration. The start has ended.
func (i *instance) getRequestError() error {
	if i.identity == nil {
		return i.startErr
	}
	return i.identity.Err()
}

func (i *instance) isACMEServer() bool {
	return i.service.InstanceName().String() == i.agent.host.Agent.ACMECertificate
}

func (i *instance) getLogger() *slog.Logger {
	return i.agent.logger.With("instance", i.service.InstanceName().String())
}

func (i *instance) acceptCredential(credential *renewal.Credential) {
	i.renewalCount.Add(1)
	i.getLogger().Info("certificate issued", "index", credential.Receipt.Index, "not_after", credential.Leaf.NotAfter)
	i.updateSnapshot(func(current *snapshot) {
		current.certificate, current.credential = summarizeCertificate(credential), credential
		if i.lifecycle == awaitingCertificate {
			i.lifecycle = active
		}
	})
	if i.delivery == nil {
		i.releaseCredential(credential)
		return
	}
	i.scheduleDelivery()
	// Waiting for the write slows issuance to the disk's rate, which bounds the credentials in memory.
	for timeout := time.After(writeWaitTimeout); i.service.Workload == nil; {
		current, lifecycle, changed := i.watchSnapshot()
		if current.credential != credential || lifecycle == stopped {
			return
		}
		select {
		case <-changed:
		case <-timeout:
			return
		}
	}
}

// releaseCredential drops credential from memory, unless the Workload API or a claim serves it.
func (i *instance) releaseCredential(credential *renewal.Credential) {
	if i.service.Workload != nil || i.source == claimSource {
		return
	}
	i.updateSnapshot(func(current *snapshot) {
		if current.credential == credential {
			current.credential = nil
		}
	})
}

func (i *instance) updateSnapshot(change func(*snapshot)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change(&i.current)
	if i.changed != nil {
		close(i.changed)
		i.changed = nil
	}
}

func (i *instance) getSnapshot() snapshot {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.readSnapshot()
}

// readSnapshot returns the snapshot for the files. The caller holds the mutex.
func (i *instance) readSnapshot() snapshot { return i.completeSnapshot(i.storedBundles.files) }

// completeSnapshot adds the CRL to the current snapshot. storedBundle may be nil. The caller holds the mutex.
func (i *instance) completeSnapshot(storedBundle *verify.Bundle) snapshot {
	current := i.current
	current.isConfirmingList = i.agent.client.IsConfirmingList() // A confirmation covers only a list that is read after it.
	current.revocationList, _ = i.agent.client.RevocationList()
	switch list := current.revocationList; {
	case list == nil:
		current.bundle = cmp.Or(storedBundle, i.agent.client.Bundle())
	case list.Receipt == nil && storedBundle != nil:
		current.revocationList = new(*list)
		current.revocationList.Bundle, current.bundle = storedBundle, storedBundle
	default:
		current.bundle = list.Bundle
	}
	if i.service.TrustsRSA() {
		current.revocationList, current.bundle = revocation.WithRSA(current.revocationList), current.bundle.WithRSA()
	}
	return current
}

// watchSnapshot returns the snapshot for the Workload API, the lifecycle, and a channel that is closed when either changes.
func (i *instance) watchSnapshot() (snapshot, lifecycle, <-chan struct{}) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.changed == nil {
		i.changed = make(chan struct{})
	}
	return i.completeSnapshot(i.storedBundles.verified), i.lifecycle, i.changed
}

// scheduleDelivery does nothing while i is starting, since the start ends with a call.
func (i *instance) scheduleDelivery() {
	i.mutex.Lock()
	isDue := i.delivery != nil && i.lifecycle.isRunning()
	if isDue {
		i.unwrittenSince = cmp.Or(i.unwrittenSince, time.Now())
	}
	i.mutex.Unlock()
	if isDue {
		i.delivery.task.Schedule()
	}
}
