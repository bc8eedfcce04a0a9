package blocking

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A lossFixture is a client that has seen a branch with a CRL, and a recovery that drops it. It contacts no replica.
type lossFixture struct {
	*Client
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
	var err error
	f.droppedList, err = x509.ParseRevocationList(der)
	testutil.RequireNoError(t, err)
	f.droppedHead, f.log.Time = dropped.Commit(), dropped.Time+60_000
	f.record = f.log.Recover(4, 5, 6)
	f.Client, err = New(Config{
		GenesisHash: dropped.Chain.GenesisHash(), Replicas: []string{"127.0.0.1:1"}, Chain: dropped.Chain, Head: f.droppedHead,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("connection refused") },
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(f.Close)
	return f
}

// A call may have verified or read the head just before another goroutine applies the recovery.
func TestDroppedHeadDoesNotOutlastTheRecovery(t *testing.T) {
	f := newLossFixture(t)
	testutil.RequireNoError(t, f.applyRecovery(f.record))
	f.trust.observeHead(f.droppedHead)
	if head := f.Head(); head.Tree != f.log.Head.Tree {
		t.Errorf("the head has size %d, expected the recovered %d", head.Size, f.log.Head.Size)
	}
	for _, head := range []*schema.Head{f.droppedHead, f.log.Head} {
		request, err := f.buildRequest(head, &schema.RenewEnrolment{}, time.Minute, []ed25519.PrivateKey{GenerateSigningKey()})
		testutil.RequireNoError(t, err)
		if size := schema.SequenceLogSize(request.Sequence); size > head.Size {
			t.Errorf("the sequence number claims %d entries, expected at most %d", size, head.Size)
		}
	}
}

// Under state version 1 no sync announces the CRL, so only the recovery shows that the restored one is lost.
func TestRestoredRevocationListOfADroppedBranchIsReplaced(t *testing.T) {
	for _, isRestoredFirst := range []bool{true, false} {
		f := newLossFixture(t)
		if isRestoredFirst {
			testutil.RequireNoError(t, f.RestoreRevocationList(f.droppedList))
		}
		testutil.RequireNoError(t, f.applyRecovery(f.record))
		index, der := f.log.AppendRevocationList(1)
		current, err := x509.ParseRevocationList(der)
		testutil.RequireNoError(t, err)
		f.revocations.observeFetch(&RevocationList{RevocationList: current, Receipt: &schema.Receipt{Index: index, Head: *f.log.Commit()}})
		testutil.RequireNoError(t, f.RestoreRevocationList(f.droppedList))
		if list, _ := f.RevocationList(); !list.IsSerialRevoked(1) {
			t.Errorf("isRestoredFirst=%t: the CRL has index %d, expected the recovered log's %d", isRestoredFirst, list.getIndex(), index)
		}
	}
}

// Before state version 3, replicas refuse both calls as temporarily unavailable until the log has outgrown the dropped head.
func TestRecoveryEndsCallsThatAwaitTheDroppedBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLossFixture(t)
		f.trust.bundle.Store(&verify.Bundle{Version: f.droppedHead.Size - 2, Receipt: &schema.Receipt{Head: *f.droppedHead}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		request, err := f.buildRequest(f.droppedHead, &schema.RenewEnrolment{}, time.Minute, []ed25519.PrivateKey{GenerateSigningKey()})
		testutil.RequireNoError(t, err)
		var submitErr, fetchErr error
		var calls sync.WaitGroup
		calls.Go(func() { _, submitErr = f.submit(ctx, f.droppedHead, request, checkCommit) })
		calls.Go(func() { _, fetchErr = f.fetchRevocationList(ctx, f.getMinListIndex(), 0) })
		time.Sleep(time.Second)
		testutil.RequireNoError(t, f.applyRecovery(f.record))
		calls.Wait()
		if !errors.Is(submitErr, errBranchDropped) || !errors.Is(fetchErr, errBranchDropped) || f.getMinListIndex() != 1 {
			t.Errorf("the calls returned %v and %v, and the least CRL index is %d; expected %v and 1", submitErr, fetchErr, f.getMinListIndex(), errBranchDropped)
		}
	})
}

// Later links of the recovered log may verify under a dropped chain, whose keys then no longer match the record's endorsements.
func TestLinksFromARelayWaitForItsRecoveries(t *testing.T) {
	f := newLossFixture(t)
	relay := &connection{client: f.Client, replica: &replica{client: f.Client, isRelay: true}}
	if !relay.mayFollowRecovery(&protocol.ChainReply{Links: []schema.EpochLink{*f.record.Link}}) || relay.mayFollowRecovery(new(protocol.ChainReply)) {
		t.Error("expected a relay's reply to wait for its recoveries exactly if it has a link")
	}
}
