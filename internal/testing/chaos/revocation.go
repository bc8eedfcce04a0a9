package chaos

import (
	"context"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/testing/history"
	"github.com/lomafreight/septet/schema"
)

const maxRevocationInterval = 2 * time.Second

var revokedName = schema.InstanceName{Service: "probe", Instance: "revoked"}

// startRevocations records the issuance and revocation of certificates until stop is called. That waits for the running
// calls, since a cancelled revocation could commit without a record.
func (r *runner) startRevocations(ctx context.Context) (stop func()) {
	loopCtx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		calls, random := &recorder{client: r.observer, writer: r.writer}, rand.New(rand.NewPCG(r.options.Seed, 1))
		for sleep(loopCtx, time.Duration(random.Int64N(int64(maxRevocationInterval)))) == nil {
			r.recordRevocation(ctx, calls, random.IntN(2) == 0)
			if len(r.agents) > 0 && random.IntN(3) == 0 {
				r.revokeDeliveredCertificate(ctx, calls, drawElement(random, r.agents...), random)
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *runner) recordRevocation(ctx context.Context, calls *recorder, releasesInstance bool) {
	var index int64
	issue := &history.Event{Kind: history.KindIssue, Service: revokedName.Service, Instance: revokedName.Instance}
	calls.recordCall(ctx, recoveryTimeout, issue, func(ctx context.Context) (*schema.Head, error) {
		receipt, err := calls.issueCertificate(ctx, revokedName, issue)
		if err == nil {
			issue.Data, index = wire.Marshal(receipt), receipt.Index
		}
		return nil, err
	})
	if issue.Data == nil {
		return
	}
	r.revokeCertificate(ctx, calls, issue, index, releasesInstance)
}

// revokeDeliveredCertificate revokes a certificate in the files of a, but not that of the Workload API, whose calls would fail.
func (r *runner) revokeDeliveredCertificate(ctx context.Context, calls *recorder, a *agentHost, random *rand.Rand) {
	i := drawElement(random, a.configured[1:]...)
	files := i.newEvent(history.KindCredential)
	if readCredentialFiles(a.Path(a.name, i.service), files) != nil {
		return // The agent's recorder reports it.
	}
	if leaf, err := x509.ParseCertificate(files.Certificate); err == nil && time.Until(leaf.NotAfter) > shortLifetime/2 {
		r.revokeCertificate(ctx, calls, files, leaf.SerialNumber.Int64(), false)
	}
}

// revokeCertificate records the revocation of the certificate of issue, which is the entry at index.
func (r *runner) revokeCertificate(ctx context.Context, calls *recorder, issue *history.Event, index int64, releasesInstance bool) {
	name := schema.InstanceName{Service: issue.Service, Instance: issue.Instance}
	revoke := &history.Event{Kind: history.KindRevoke, Service: issue.Service, Instance: issue.Instance, Certificate: issue.Certificate}
	calls.recordCall(ctx, recoveryTimeout, revoke, func(ctx context.Context) (*schema.Head, error) {
		if releasesInstance {
			_, err := r.observer.Release(ctx, name)
			if err != nil {
				return nil, err
			}
		}
		receipt, err := r.executeAsAdmins(ctx, &schema.RevokeCertificate{Name: name, Index: index, KeepInstance: true})
		if client.IsRejected(err, schema.NotFound) {
			// A certificate may expire in an outage, so this must count as a failure and not as a rejection.
			return nil, errors.New(err.Error())
		}
		if err == nil {
			revoke.Data = wire.Marshal(receipt)
		}
		return nil, err
	})
}

func (r *recorder) recordRevocationList(ctx context.Context, _ *rand.Rand) {
	event := &history.Event{Kind: history.KindCRL}
	r.recordCall(ctx, r.WriteTimeout, event, func(ctx context.Context) (*schema.Head, error) {
		list, err := r.client.GetRevocationList(ctx)
		if err == nil {
			event.CRL, event.Data = list.Raw, wire.Marshal(list.Receipt)
		}
		return nil, err
	})
}
