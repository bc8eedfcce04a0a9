package trust_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/hosttest"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestStateFileFollowsARecoveryThatOnlyOneProcessHasSeen(t *testing.T) {
	log, storage := verifytest.NewLog(4), hosttest.Storage{}
	stale, current := openHost(t, log, storage), openHost(t, log, storage)
	commitAndSave(current, log)
	dropped := log.Fork()
	dropped.Commit()
	for range 3 {
		dropped.RotateKey(1)
	}
	commitAndSave(stale, dropped)
	current.ApplyRecovery(log.Recover(1, 2, 3, 4))
	commitAndSave(current, log)
	expectStateFile(t, log, storage)
	commitAndSave(stale, dropped)
	expectStateFile(t, log, storage)
}

func TestAddressOfADroppedLinkIsKeptUntilItIsLoggedAgain(t *testing.T) {
	const movedAddress = "moved.test:7000"
	moveMember := func(log *verifytest.Log, address string) {
		log.EndEpoch(func(next *schema.Membership) { next.Members[0].Address = address })
	}
	log, storage := verifytest.NewLog(7), hosttest.Storage{}
	log.Commit()
	dropped := log.Fork()
	moveMember(dropped, movedAddress)
	log.Time = dropped.Time + 60_000
	running := openHost(t, log, storage)
	checkAddress := func(isExpected bool) {
		t.Helper()
		running.Run(running.Trust.Save)
		for name, h := range map[string]*hosttest.Host{"running": running, "restarted": openHost(t, log, storage)} {
			if isUsed := slices.ContainsFunc(h.Peers.RankReplicas(), func(p *peers.Peer) bool { return p.GetAddress() == movedAddress }); isUsed != isExpected {
				t.Errorf("the %s host uses %s: %t, expected %t", name, movedAddress, isUsed, isExpected)
			}
		}
	}
	running.Trust.ObserveChain(dropped.Chain)
	running.ApplyRecovery(log.Recover(4, 5, 6))
	checkAddress(true)
	for _, address := range []string{movedAddress, "final.test:7000"} {
		moveMember(log, address)
		running.Trust.ObserveChain(log.Chain)
	}
	checkAddress(false)
}

// A recordingRelay refuses each call.
type recordingRelay struct{ calls []protocol.Message }

func (r *recordingRelay) Call(_ *sched.Scope, message protocol.Message, done func(protocol.Message, error)) {
	r.calls = append(r.calls, message)
	done(nil, errors.New("connection refused"))
}
func (*recordingRelay) IsRelay() bool   { return true }
func (*recordingRelay) GetName() string { return "relay" }

// Later links of the recovered log may verify under a dropped chain, whose keys then no longer match the record's endorsements.
func TestLinksFromARelayWaitForItsRecoveries(t *testing.T) {
	log := verifytest.NewLog(7)
	log.Commit()
	h := hosttest.New(t, host.Config{Chain: log.Chain})
	for expectedCount, reply := range []*protocol.ChainReply{{}, {Links: []schema.EpochLink{*log.Recover(4, 5, 6).Link}}} {
		relay := new(recordingRelay)
		h.Run(func(done func(error)) { h.Trust.NewSession(h.Lifetime, relay, nil).PrepareReply(reply, done) })
		if len(relay.calls) != expectedCount {
			t.Errorf("a reply with %d links has waited for %d calls, expected %d", len(reply.Links), len(relay.calls), expectedCount)
		}
	}
}

func TestIssueReturnsNoCertificateThatARecoveryHasRevoked(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	for _, test := range []struct {
		stateVersion uint16
		lostSize     int64
		isRevoked    bool
	}{{3, 1000, true}, {3, 1, false}, {2, 1000, false}} {
		c := testutil.Must(blocking.New(blocking.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: blocking.GenerateSigningKey()}))
		t.Cleanup(c.Close)
		// The record is of another epoch, so it drops no head of the cluster.
		record := &schema.RecoveryRecord{Link: new(schema.EpochLink)}
		record.Marks, record.Terms = []schema.Hash{{1}}, &schema.RecoveryTerms{Epoch: math.MaxUint32, LostSize: test.lostSize}
		record.Link.Boundary.Seal.StateVersion = test.stateVersion
		testutil.RequireNoError(t, c.RunOnLoop(func() { c.Core().Trust.AppendRecovery(record) }))
		_, err := c.Issue(t.Context(), blocking.IssueRequest{Name: schema.InstanceName{Service: "web", Instance: "a"}, PublicKey: blocking.GenerateSigningKey().Public()})
		if !test.isRevoked {
			testutil.RequireNoError(t, err)
			continue
		}
		testutil.ExpectErrorText(t, err, "an admin recovery has revoked its certificate")
		if _, isUnknown := errors.AsType[*submit.OutcomeUnknownError](err); !isUnknown {
			t.Errorf("Issue returned %v, expected an *OutcomeUnknownError", err)
		}
	}
}
