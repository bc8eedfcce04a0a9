package revocation_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/hosttest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A lossFixture is a host that has seen a branch with a CRL, and a recovery that drops it.
type lossFixture struct {
	*hosttest.Host
	log         *verifytest.Log
	droppedHead *schema.Head
	droppedList *x509.RevocationList
	record      *schema.RecoveryRecord
}

func newLossFixture(t *testing.T) *lossFixture {
	f := &lossFixture{log: verifytest.NewLog(7)}
	f.log.PublishAuthority()
	f.log.Commit()
	dropped := f.log.Fork()
	for range 10 {
		dropped.Commit()
	}
	_, der := dropped.AppendRevocationList()
	f.droppedList = testutil.Must(x509.ParseRevocationList(der))
	f.droppedHead, f.log.Time = dropped.Commit(), dropped.Time+60_000
	f.record = f.log.Recover(4, 5, 6)
	f.Host = hosttest.New(t, host.Config{Chain: dropped.Chain, Head: f.droppedHead})
	return f
}

func (f *lossFixture) signRequest(head *schema.Head) (request *schema.Request) {
	f.Run(func(done func(error)) {
		f.Submitter.Sign(head, &schema.RenewEnrolment{}, time.Minute, []ed25519.PrivateKey{ed25519.NewKeyFromSeed(make([]byte, 32))}, func(signed *schema.Request, err error) {
			request = signed
			done(err)
		})
	})
	return request
}

// A verification off the loop may have accepted the head just before the recovery.
func TestDroppedHeadDoesNotOutlastTheRecovery(t *testing.T) {
	f := newLossFixture(t)
	f.ApplyRecovery(f.record)
	f.Trust.ObserveHead(f.droppedHead)
	if head := f.Trust.GetHead(); head.Tree != f.log.Head.Tree {
		t.Errorf("the head has size %d, expected the recovered %d", head.Size, f.log.Head.Size)
	}
	for _, head := range []*schema.Head{f.droppedHead, f.log.Head} {
		if size := schema.SequenceLogSize(f.signRequest(head).Sequence); size > head.Size {
			t.Errorf("the sequence number claims %d entries, expected at most %d", size, head.Size)
		}
	}
}

// Under state version 1 no sync announces the CRL, so only the recovery shows that the restored one is lost.
func TestRestoredRevocationListOfADroppedBranchIsReplaced(t *testing.T) {
	for _, isRestoredFirst := range []bool{true, false} {
		f := newLossFixture(t)
		restored := testutil.Must(revocation.VerifyStored(f.Trust.GetBundle(), []*x509.RevocationList{f.droppedList}))
		if isRestoredFirst {
			f.Revocations.Restore(restored)
		}
		f.ApplyRecovery(f.record)
		index, der := f.log.AppendRevocationList(1)
		current := &revocation.List{RevocationList: testutil.Must(x509.ParseRevocationList(der)), Receipt: &schema.Receipt{Index: index, Head: *f.log.Commit()}}
		f.Run(func(done func(error)) { f.Revocations.ObserveFetch(current, done) })
		f.Revocations.Restore(restored)
		if list := f.Revocations.GetList(); !list.IsSerialRevoked(1) {
			t.Errorf("isRestoredFirst=%t: the CRL has index %d, expected the recovered log's %d", isRestoredFirst, list.Number, index)
		}
	}
}

// Before state version 3, replicas refuse both calls as temporarily unavailable until the log has outgrown the dropped head.
func TestRecoveryEndsCallsThatAwaitTheDroppedBranch(t *testing.T) {
	f := newLossFixture(t)
	f.Clock.Origin = f.droppedHead.Seal.Time.Time()
	f.Trust.SetBundle(&verify.Bundle{Version: f.droppedHead.Size - 2, Receipt: &schema.Receipt{Head: *f.droppedHead}})
	var submitErr, fetchErr error
	f.Submitter.Execute(f.Lifetime, submit.Request{Signed: f.signRequest(f.droppedHead)}, func(_ *submit.Result, err error) { submitErr = err })
	f.Revocations.FetchList(f.Revocations.GetMinListIndex(), func(_ *revocation.List, err error) { fetchErr = err })
	f.Clock.RunFor(time.Second)
	f.ApplyRecovery(f.record)
	if minIndex := f.Revocations.GetMinListIndex(); !errors.Is(submitErr, trust.ErrBranchDropped) || !errors.Is(fetchErr, trust.ErrBranchDropped) || minIndex != 1 {
		t.Errorf("the calls returned %v and %v, and the least CRL index is %d; expected %v and 1", submitErr, fetchErr, minIndex, trust.ErrBranchDropped)
	}
}

func TestBundleOutlastsARestartButNotARecoveryThatDropsIt(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	log.Commit()
	reply, config := commitPublication(t, log.Fork()), host.Config{Chain: log.Chain, Storage: hosttest.Storage{}}
	openHost := func(expectedRootCount int) *hosttest.Host {
		t.Helper()
		h := hosttest.New(t, config)
		if count := len(h.Trust.GetBundle().Roots); count != expectedRootCount {
			t.Fatalf("the host starts with %d roots, expected %d", count, expectedRootCount)
		}
		return h
	}
	acceptReply := func(h *hosttest.Host, reply *protocol.Committed) {
		list := testutil.Must(revocation.VerifyPublication(h.Trust.GetChain(), reply.Signed, reply, nil))
		h.Run(func(done func(error)) { h.Revocations.ObserveFetch(list, done) })
	}
	acceptReply(openHost(1), reply)
	restarted := openHost(2)
	acceptReply(restarted, reply)
	restarted.ApplyRecovery(log.Recover(4, 5, 6))
	index, der := log.AppendRevocationList()
	log.Commit()
	acceptReply(restarted, &protocol.Committed{Receipt: *log.BuildReceipt(index), Signed: der})
	openHost(1)
}

func TestIdentityDistrustsAStoredBundleThatARecoveryHasDropped(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	log.Commit()
	reply := commitPublication(t, log.Fork())
	stored := testutil.Must(revocation.VerifyPublication(log.Chain, reply.Signed, reply, nil)).Bundle
	credential := &renewal.Credential{Certificate: renewal.Certificate{Leaf: &x509.Certificate{RawIssuer: log.Chain.Root().RawSubject}, Bundle: stored}}
	h := hosttest.New(t, host.Config{Chain: log.Chain})
	h.ApplyRecovery(log.Recover(4, 5, 6))
	if version := h.Renewals.SelectBundle(credential).Version; version != 0 {
		t.Errorf("the trusted bundle has version %d, expected 0", version)
	}
}
