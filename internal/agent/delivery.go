package agent

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/host/submit"
)

const (
	// writeWaitTimeout bounds how long a slow or failing disk delays an identity's next request.
	writeWaitTimeout = 5 * time.Second
	// A failed delivery is repeated after a backoff within these bounds.
	minDeliveryDelay = 500 * time.Millisecond
	maxDeliveryDelay = 30 * time.Second
	// revocationListTimeout bounds how long a write waits for a valid CRL, so that a workload that needs
	// one normally finds it together with its first certificate after a start or an outage.
	revocationListTimeout = 2 * time.Second
	// supersededListTimeout bounds how long a renewal waits for the successor of a CRL, while the files are still valid.
	supersededListTimeout = 10 * time.Second
	// expiredCertificateDelay bounds how long a certificate that has expired, or no longer verifies, waits for its
	// successor before a new CRL is written beside it. That write would delay the successor's.
	expiredCertificateDelay = 30 * time.Second
	// refusalCheckInterval is how soon that wait ends once the cluster has refused the successor.
	refusalCheckInterval = time.Second
	// minWriteInterval separates two writes, which bounds the reloads and the retained generations.
	minWriteInterval = time.Second
	// reloadPause separates reload_command from the next write. A server that is still reloading may
	// ignore another reload, exit on it, or never serve between them. A tenth of the certificate lifetime applies if that is shorter.
	reloadPause = 5 * time.Second
	// writeMargin is how long before the expiry of the written certificate its successor stops waiting.
	writeMargin = time.Second
	// maxWriteDelay is how long the files may lack a certificate or a CRL before the instance is unready.
	maxWriteDelay = 30 * time.Second
)

// A delivery writes each snapshot of an instance to its files and reloads the workload.
type delivery struct {
	instance *instance
	store    *fileStore
	// task is set by startTask.
	task *workqueue.Task
	// isReloadCheckDue is set by each reload of the agent.
	isReloadCheckDue atomic.Bool
	// isWriteFailing is set while a write, not only the reload command, waits for its next attempt.
	isWriteFailing atomic.Bool

	// Only task uses the remaining fields.
	writtenCertificate certificateSummary
	writtenList        *revocation.List
	// isReloadPending is set from a write until a reload succeeds.
	isReloadPending bool
	// isDamaged is set from the check that finds a file missing until a write succeeds.
	isDamaged bool
	// lostCertificate is the latest whose credential was neither in memory nor in the files.
	lostCertificate certificateSummary
	check           fileCheck
	nextWriteTime   time.Time
	// These end the waits of the next write. Each is zero until its wait begins.
	successorDeadline, listDeadline time.Time
	retryDelay                      time.Duration
	// nextReloadTime is the end of the backoff of a failed reload command. A new write does not wait for it.
	nextReloadTime time.Time
}

func newDelivery(i *instance) *delivery {
	return &delivery{instance: i, store: i.agent.directories.newFileStore(i.service.InstanceName(), i.service.Files), retryDelay: minDeliveryDelay}
}

func (d *delivery) startTask(ctx context.Context, device deviceID) {
	class := deliveryClass{device, len(d.store.settings.ReloadCommand) > 0}
	d.task = d.instance.agent.deliveries.newTask(class, func() { d.deliverWhenDue(ctx) })
}

// close waits for a running write, which may never return. Another instance can then have the directory.
func (d *delivery) close() {
	d.task.Close()
	d.store.releaseDirectory()
}

func (d *delivery) deliverWhenDue(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	isAgentReload := d.isReloadCheckDue.Swap(false)
	d.checkFiles(isAgentReload)
	current := d.instance.getSnapshot()
	if current.certificate == (certificateSummary{}) && !d.instance.hasFormerCertificate || d.isWritten(current) && !d.isReloadPending {
		d.recordProgress()
		return
	}
	if delay := time.Until(d.nextReloadTime); delay > 0 && d.isWritten(current) && !isAgentReload {
		d.recordProgress()
		d.task.ScheduleAfter(delay)
		return
	}
	switch delay := d.computeDelay(current, time.Now()); {
	case delay > 0:
		d.task.ScheduleAfter(min(delay, refusalCheckInterval))
	case d.deliverSnapshot(ctx, current):
		d.retryDelay, d.nextReloadTime = minDeliveryDelay, time.Time{}
		d.isWriteFailing.Store(false)
	default:
		backoff := d.retryDelay/2 + rand.N(d.retryDelay/2)
		d.nextReloadTime = time.Now().Add(backoff)
		d.isWriteFailing.Store(!d.isWritten(current))
		d.task.ScheduleAfter(backoff)
		d.retryDelay = min(2*d.retryDelay, maxDeliveryDelay)
	}
}

// recordProgress is called when the files hold a snapshot that was the latest at the start of the run.
func (d *delivery) recordProgress() {
	i := d.instance
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.unwrittenSince = time.Time{}
	if current := i.readSnapshot(); current.certificate != (certificateSummary{}) && !d.isWritten(current) {
		i.unwrittenSince = time.Now()
	}
}

// startReloadPause follows a reload. The pause does not count towards maxWriteDelay.
func (d *delivery) startReloadPause(now time.Time) {
	i, pause := d.instance, min(reloadPause, d.writtenCertificate.notAfter.Sub(d.writtenCertificate.notBefore)/10)
	if pauseEnd := now.Add(pause); pauseEnd.After(d.nextWriteTime) {
		d.nextWriteTime = pauseEnd
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.unwrittenSince.IsZero() {
		i.unwrittenSince = i.unwrittenSince.Add(pause)
	}
}

// computeDelay returns how long current should wait for a newer snapshot or for nextWriteTime.
func (d *delivery) computeDelay(current snapshot, now time.Time) time.Duration {
	if d.isWritten(current) {
		return 0 // only the reload is pending
	}
	isNew := d.instance.renewalCount.Load() > 0 && current.certificate != d.writtenCertificate
	isUnusable := !isNew && now.After(current.certificate.notAfter) || d.lacksCredential(current)
	if isUnusable && submit.FindRejection(d.instance.getRequestError()) == nil {
		d.successorDeadline = cmp.Or(d.successorDeadline, now.Add(expiredCertificateDelay))
		if now.Before(d.successorDeadline) {
			return d.successorDeadline.Sub(now)
		}
	}
	list, timeout := current.revocationList, revocationListTimeout
	isListUsable := list != nil && list.Receipt != nil && !now.After(list.NextUpdate) && (current.bundle == nil || !revocation.LacksRSAList(list))
	if isListUsable && current.certificate != d.writtenCertificate && isListSuperseded(list, current.certificate) {
		isListUsable, timeout = false, max(timeout, min(supersededListTimeout, d.writtenCertificate.notAfter.Sub(now)/2))
	}
	d.listDeadline = cmp.Or(d.listDeadline, now.Add(timeout))
	var delay time.Duration
	switch {
	case current.isConfirmingList: // The end of the confirmation schedules the delivery.
		return revocationListTimeout
	case !isListUsable && now.Before(d.listDeadline):
		delay = d.listDeadline.Sub(now)
	case now.Before(d.nextWriteTime) && now.Before(d.writtenCertificate.notAfter): // an expired one is replaced at once
		delay = d.nextWriteTime.Sub(now)
	}
	if validity := d.writtenCertificate.notAfter.Sub(now); isNew && validity > 0 {
		return min(delay, max(0, validity-writeMargin))
	}
	return delay
}

// isListSuperseded reports whether list may expire before certificate is renewed. The log then has a later one.
func isListSuperseded(list *revocation.List, certificate certificateSummary) bool {
	return list.Receipt.Index < certificate.index &&
		list.NextUpdate.Before(certificate.notBefore.Add(certificate.notAfter.Sub(certificate.notBefore)*2/3))
}

// lacksCredential reports whether the last attempt to write the certificate of current has found no credential, or there is none.
func (d *delivery) lacksCredential(current snapshot) bool {
	return current.certificate == d.lostCertificate || current.certificate == certificateSummary{}
}

func (d *delivery) isWritten(current snapshot) bool {
	return !d.isDamaged && current.certificate == d.writtenCertificate && isSameList(current.revocationList, d.writtenList)
}

// deliverSnapshot writes current unless it is in the files, reloads the workload and reports success.
func (d *delivery) deliverSnapshot(ctx context.Context, current snapshot) bool {
	i := d.instance
	var err, credentialErr, damageErr error
	if d.writtenList == nil { // The start reads the stored CRL only beside a usable credential.
		i.restoreRevocationList(i.service.Files.Directory)
		current = i.getSnapshot()
	}
	if !d.isWritten(current) {
		credentialErr, err = d.writeSnapshot(current)
	}
	if err == nil {
		d.recordProgress()
	}
	if err == nil && d.isReloadPending {
		err = runReloadCommand(ctx, i.service.Files)
		if err == nil && len(i.service.Files.ReloadCommand) > 0 {
			d.startReloadPause(time.Now())
		}
		d.check.statusHash, damageErr = d.inspectFiles()
	}
	d.isReloadPending = err != nil
	if err = cmp.Or(err, credentialErr); err != nil && ctx.Err() == nil {
		i.deliveryFailureCount.Add(1)
		i.getLogger().Error("cannot deliver the files", "directory", i.service.Files.Directory, "error", err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.delivered, i.deliveryErr, i.damageErr = d.writtenCertificate, err, damageErr
	return err == nil
}

// writeSnapshot returns in credentialErr that the credential of current is lost, and in writeErr that the files lack what it could write.
func (d *delivery) writeSnapshot(current snapshot) (credentialErr, writeErr error) {
	credential := d.findCredential(current)
	if credential == nil {
		isFirstAttempt := !d.lacksCredential(current) // The successor may arrive before the next.
		if d.lostCertificate = current.certificate; current.certificate != (certificateSummary{}) {
			credentialErr = errCredentialLost
		}
		list := current.revocationList
		isOwnDirectory := d.instance.hasFormerCertificate || d.writtenCertificate != certificateSummary{}
		if isFirstAttempt || !isOwnDirectory || list == nil || list.Receipt == nil || isSameList(list, d.writtenList) {
			return credentialErr, nil
		}
	}
	d.isReloadPending = true
	if err := d.writeFiles(current, credential); err != nil {
		return credentialErr, err
	}
	d.writtenList, d.listDeadline, d.nextWriteTime = current.revocationList, time.Time{}, time.Now().Add(minWriteInterval)
	if credential == nil {
		return credentialErr, nil
	}
	d.writtenCertificate, d.lostCertificate, d.isDamaged = current.certificate, certificateSummary{}, false
	if time.Now().Before(current.certificate.notAfter) { // Beside an expired one, only the first CRL waits.
		d.successorDeadline = time.Time{}
	}
	d.instance.releaseCredential(current.credential)
	return nil, nil
}
