package agent

import (
	"cmp"
	"context"
	"crypto"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/verify"
)

// A certificateSummary is all that stays in memory of a certificate that only the files need.
// The zero value stands for no certificate.
type certificateSummary struct {
	index               int64
	notBefore, notAfter time.Time
}

func summarizeCertificate(credential *client.Credential) certificateSummary {
	return certificateSummary{credential.Receipt.Index, credential.Leaf.NotBefore, credential.Leaf.NotAfter}
}

// A snapshot is what the agent has verified for an instance.
type snapshot struct {
	certificate certificateSummary
	// credential belongs to certificate. Unless a listener serves it, it is nil once it is in the files.
	credential *client.Credential
	// revocationList is the client's, at the time when the snapshot was read.
	revocationList *client.RevocationList
	// isConfirmingList says that revocationList may be superseded, and that the client still waits for a quorum to decide that.
	isConfirmingList bool
	// bundle is that of revocationList, or without one the client's.
	bundle *verify.Bundle
}

// An instance is one configured service instance. Only a health check gives it a goroutine.
type instance struct {
	agent    *agent
	service  *config.Service
	identity *blocking.Identity
	// delivery is nil if the instance has no files.
	delivery *delivery
	// cancel ends the health check and the reload command.
	cancel    context.CancelFunc
	isStopped atomic.Bool
	startedAt time.Time
	// isRestored says that the start found a credential, and with it the roots that the workload had last.
	isRestored bool
	// isAdded says that the instance was no caller's default SVID before its start:
	// a reload has added it, or the agent's previous run has skipped it.
	isAdded bool
	// wasUsable is set by observeCredential.
	wasUsable atomic.Bool
	// wasRejected is updated by observeRejection, and also cleared by acceptCredential.
	wasRejected atomic.Bool
	// svidRecord is guarded by the mutex of agent.skipped.
	svidRecord svidRecord
	// insufficientTrust, unless nil, is what the client held when it could not verify the certificate in the files.
	insufficientTrust *trustVersion
	// lateCredential, unless nil, is what a read of the files has found after readTimeout.
	lateCredential atomic.Pointer[client.Credential]
	// isRetargeted says that a reload has found a new target of a link in files.directory.
	isRetargeted atomic.Bool
	// pendingLinkCheckCount counts the reloads whose check for isRetargeted has not ended.
	pendingLinkCheckCount atomic.Int64

	renewalCount, deliveryFailureCount atomic.Int64

	// healthMutex orders the changes of the endpoint by the health check. hasHealthResult is set by the first.
	healthMutex     sync.Mutex
	hasHealthResult bool

	mutex   sync.Mutex
	current snapshot
	// storedBundles are those that the start has found in the files.
	storedBundles storedBundles
	// changed, unless nil, is closed when current changes.
	changed chan struct{}
	// delivered is the certificate in the files, and deliveryErr the result of the last write and reload.
	delivered   certificateSummary
	deliveryErr error
	// unwrittenSince, unless zero, is since when a snapshot has waited for its write.
	unwrittenSince time.Time
	// settingsErr is why a listener does not serve the instance.
	settingsErr error
	// healthErr is why the health check has withdrawn the endpoint.
	healthErr error
}

// start starts renewal and registration, which end when the client is closed, and delivery,
// which ends with ctx. Predecessor, unless nil, is the stopped instance with the same name.
func (i *instance) start(ctx context.Context, predecessor *instance) error {
	service := i.service
	i.startedAt = time.Now()
	ctx, i.cancel = context.WithCancel(ctx)
	isACMEServer := i.isACMEServer()
	settings := blocking.IdentityConfig{
		Name:              service.InstanceName(),
		GenerateKey:       func() (crypto.Signer, error) { return client.GenerateKey(service.KeyType) },
		Ports:             service.ListPorts(),
		Aliases:           service.Aliases,
		OnIssue:           i.acceptCredential,
		DiscardCredential: !isACMEServer && !usesTLS(service.Health),
	}
	if service.Health == nil {
		settings.Address = service.Address
	}
	settings.Stored = i.restoreCredential(ctx, predecessor)
	var err error
	i.identity, err = i.agent.client.NewIdentity(settings)
	if err != nil {
		return err
	}
	// This applies new owners and modes to a stored credential, and repeats a reload that a crash lost.
	i.scheduleDelivery()
	if service.Health != nil {
		go i.followHealthCheck(ctx)
	}
	return nil
}

// stop leaves the files and the endpoint as they are. The caller closes the delivery.
func (i *instance) stop() {
	i.isStopped.Store(true)
	i.cancel()
	i.updateSnapshot(func(*snapshot) {}) // This ends the wait in acceptCredential.
	i.identity.Close()
	i.agent.endpoints.forgetInstance(i)
}

func (i *instance) isACMEServer() bool {
	return i.service.InstanceName().String() == i.agent.host.Agent.ACMECertificate
}

func (i *instance) getLogger() *slog.Logger {
	return i.agent.logger.With("instance", i.service.InstanceName().String())
}

func (i *instance) acceptCredential(credential *client.Credential) {
	i.renewalCount.Add(1)
	i.getLogger().Info("certificate issued", "index", credential.Receipt.Index, "not_after", credential.Leaf.NotAfter)
	i.updateSnapshot(func(current *snapshot) {
		current.certificate, current.credential = summarizeCertificate(credential), credential
	})
	i.wasRejected.Store(false)
	if i.delivery == nil {
		i.releaseCredential(credential)
		return
	}
	i.scheduleDelivery()
	// Waiting for the write slows issuance to the disk's rate, which bounds the credentials in memory.
	for timeout := time.After(writeWaitTimeout); i.service.Workload == nil; {
		current, changed := i.watchSnapshot()
		if current.credential != credential || i.isStopped.Load() {
			return
		}
		select {
		case <-changed:
		case <-timeout:
			return
		}
	}
}

// releaseCredential drops credential from memory, unless the Workload API serves it.
func (i *instance) releaseCredential(credential *client.Credential) {
	if i.service.Workload != nil {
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
	return current
}

// watchSnapshot returns the snapshot for the Workload API and a channel that is closed when there is a newer one.
func (i *instance) watchSnapshot() (snapshot, <-chan struct{}) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.changed == nil {
		i.changed = make(chan struct{})
	}
	return i.completeSnapshot(i.storedBundles.verified), i.changed
}

func (i *instance) scheduleDelivery() {
	if i.delivery == nil {
		return
	}
	i.mutex.Lock()
	i.unwrittenSince = cmp.Or(i.unwrittenSince, time.Now())
	i.mutex.Unlock()
	i.delivery.task.Schedule()
}
