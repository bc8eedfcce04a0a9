package revocation_test

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/hosttest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A lossFixture is a host that has seen a branch with a CRL, and a recovery that drops it.
type lossFixture struct {
	*hosttest.Host
	log         *verifytest.Log
	droppedHead *schema.Head
	droppedList *x509.RevocationList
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
	f.log.DropBranch(dropped)
	f.Host = hosttest.New(t, host.Config{Chain: dropped.Chain, Head: f.droppedHead})
	return f
}

func TestRestoredRevocationListOfADroppedBranchIsReplaced(t *testing.T) {
	for _, isRestoredFirst := range []bool{true, false} {
		f := newLossFixture(t)
		restored := testutil.Must(revocation.VerifyStored(f.Trust.GetBundle(), []*x509.RevocationList{f.droppedList}))
		if isRestoredFirst {
			f.Revocations.Restore(restored)
		}
		f.Trust.ObserveChain(f.log.Chain)
		index, der := f.log.AppendRevocationList(1)
		current := &revocation.List{RevocationList: testutil.Must(x509.ParseRevocationList(der)), Receipt: &schema.Receipt{Index: index, Head: *f.log.Commit()}}
		f.Run(func(done func(error)) { f.Revocations.ObserveFetch(current, done) })
		f.Revocations.Restore(restored)
		if list := f.Revocations.GetList(); !list.IsSerialRevoked(1) {
			t.Errorf("isRestoredFirst=%t: the CRL has index %d, expected the recovered log's %d", isRestoredFirst, list.Number, index)
		}
	}
}

func TestDroppedBundleStaysInForceUntilTheRecoveredLogPublishesOne(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	log.Commit()
	dropped := log.Fork()
	reply, config := commitPublication(t, dropped), host.Config{Chain: log.Chain, Storage: hosttest.Storage{}}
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
	log.DropBranch(dropped)
	restarted.Trust.ObserveChain(log.Chain)
	restarted.Run(restarted.Trust.Save)
	if again := openHost(2); again.Revocations.GetMinListIndex() != again.Trust.GetBundle().Version {
		t.Errorf("the host accepts a CRL from index %d, expected none with an earlier bundle", again.Revocations.GetMinListIndex())
	}
	index, der := log.AppendRevocationList()
	log.Commit()
	acceptReply(restarted, &protocol.Committed{Receipt: *log.BuildReceipt(index), Signed: der})
	openHost(1)
}

func TestIdentityLeavesADroppedBundleForThatOfTheRecoveredLog(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	log.Commit()
	dropped := log.Fork()
	reply := commitPublication(t, dropped)
	stored := testutil.Must(revocation.VerifyPublication(log.Chain, reply.Signed, reply, nil)).Bundle
	credential := &renewal.Credential{Certificate: renewal.Certificate{Leaf: &x509.Certificate{RawIssuer: log.Chain.Root().RawSubject}, Bundle: stored}}
	h := hosttest.New(t, host.Config{Chain: log.Chain})
	log.DropBranch(dropped)
	h.Trust.ObserveChain(log.Chain)
	index, der := log.AppendRevocationList()
	log.Commit()
	list := testutil.Must(revocation.VerifyPublication(log.Chain, der, &protocol.Committed{Receipt: *log.BuildReceipt(index)}, nil))
	h.Run(func(done func(error)) { h.Revocations.ObserveFetch(list, done) })
	if version := h.Renewals.SelectBundle(credential).Version; version != 0 {
		t.Errorf("the trusted bundle has version %d, expected 0", version)
	}
}

// The reply was verified just before the host learned of the recovery.
func TestCertificateOfADroppedReceiptIsNotReturned(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	log.Commit()
	dropped, key := log.Fork(), verifytest.DeriveKey("host")
	issue := &schema.Issue{Name: schema.InstanceName{Service: "web", Instance: "a"}, PublicKeyInfo: testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))}
	request := testutil.Must(schema.NewRequest(log.Chain.GenesisHash(), key, 1, time.Hour, issue))
	index, der := dropped.AppendCertificate(request)
	dropped.Commit()
	result := &submit.Result{Request: request, Receipt: dropped.BuildReceipt(index), Leaf: testutil.Must(x509.ParseCertificate(der))}
	h := hosttest.New(t, host.Config{Chain: log.Chain})
	completeCertificate := func() (err error) {
		h.Renewals.CompleteCertificate(h.Lifetime, result, func(_ *renewal.Certificate, completionErr error) { err = completionErr })
		return err
	}
	testutil.RequireNoError(t, completeCertificate())
	log.DropBranch(dropped)
	h.Trust.ObserveChain(log.Chain)
	if _, isUnknown := errors.AsType[*submit.OutcomeUnknownError](completeCertificate()); !isUnknown {
		t.Error("the certificate is returned, expected an *OutcomeUnknownError")
	}
}

// A loss of unknown size does not pad the log beyond the dropped branch.
func TestDroppedListIsReplacedByOneWithALowerIndex(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	log.Commit()
	keptIndex, keptDER := log.AppendRevocationList()
	log.Commit()
	dropped := log.Fork()
	for range 20 {
		dropped.Commit()
	}
	reply, config := commitPublication(t, dropped), host.Config{Chain: log.Chain, Storage: hosttest.Storage{}}
	h := hosttest.New(t, config)
	acceptReply := func(reply *protocol.Committed) {
		list := testutil.Must(revocation.VerifyPublication(h.Trust.GetChain(), reply.Signed, reply, nil))
		h.Run(func(done func(error)) { h.Revocations.ObserveFetch(list, done) })
	}
	acceptReply(reply)
	log.ApplyRecovery(log.PlanRecovery(log.Size()))
	h.Trust.ObserveChain(log.Chain)
	h.Run(h.Trust.Save)
	index, der := log.AppendRevocationList()
	log.Commit()
	restarted := hosttest.New(t, config)
	if count, minIndex := len(restarted.Trust.GetBundle().Roots), restarted.Revocations.GetMinListIndex(); count != 2 || minIndex <= keptIndex || minIndex > index {
		t.Errorf("a restarted host has %d roots and accepts a CRL from index %d, expected 2 roots and an index of %d to %d", count, minIndex, keptIndex+1, index)
	}
	acceptReply(&protocol.Committed{Receipt: *log.BuildReceipt(keptIndex), Signed: keptDER})
	if number := h.Revocations.GetList().Number.Int64(); number == keptIndex {
		t.Errorf("the CRL has index %d, expected the dropped one until the recovered log publishes one", number)
	}
	acceptReply(&protocol.Committed{Receipt: *log.BuildReceipt(index), Signed: der})
	if number := h.Revocations.GetList().Number.Int64(); number != index {
		t.Errorf("the CRL has index %d, expected the recovered log's %d", number, index)
	}
}
