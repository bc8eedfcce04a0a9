package liar_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/dealer"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// newIdleScenario returns a scenario without requests, whose liars have the key of a host.
func newIdleScenario(t *testing.T, liarCount int) *scenario {
	s := newScenario(t, liarCount)
	s.require(s.workload.Drain(time.Second))
	s.workload.Avoid(s.liars...)
	accomplice, err := s.EnrolHost("accomplice", "a")
	s.require(err)
	for _, replica := range s.liars {
		replica.SetHostKey(accomplice.Key)
	}
	return s
}

func (s *scenario) getView() *state.View { return s.honest[len(s.honest)-1].Node.CommittedView() }

func (s *scenario) collectStaleSteps() {
	s.Helper()
	s.Lie(s.liars, "collect-steps")
	s.require(s.RunUntil(10*time.Second, "the leader has the steps", s.liars[0].HasCollectedSteps))
	s.require(s.RunUntil(10*time.Second, "the resharing completes", func() bool { return s.getView().Ceremony() == nil }))
	s.requireView(0)
}

func TestLeaderCannotKeepADeadHostByTheOrderOfABatch(t *testing.T) {
	s := newIdleScenario(t, 1)
	var agents []*sim.Agent
	for _, name := range []string{"dead", "live"} {
		host, err := s.EnrolHost(name, "web", s.honest...)
		s.require(err)
		agents = append(agents, host.StartProcess("agent", map[string]string{name: "10.0.0.1:443"}))
		s.require(agents[len(agents)-1].WaitUntilRegistered())
	}
	s.collectStaleSteps()
	s.Lie(s.liars, "shield-hosts", "censor-marks")
	s.require(s.RunFor(25 * time.Second))
	agents[0].IsCutOff = true
	s.require(s.RunUntil(28*time.Second, "the dead host has left", func() bool { return len(nametrie.ListEndpoints(s.getView().Names(), "web")) == 1 }))
	s.requireLies("censor-marks")
	s.requireView(1)
}

func TestLeaderCannotBlockItsRemovalByTheOrderOfABatch(t *testing.T) {
	s := newIdleScenario(t, 1)
	s.collectStaleSteps()
	s.Lie(s.liars, "censor-steps")
	s.administer(&schema.ChangeMembership{Remove: []string{s.liars[0].Name}})
	s.require(s.RunUntil(3*time.Second, "the leader is removed", func() bool { return s.getView().Membership().ByName(s.liars[0].Name) == nil }))
	s.requireLies("censor-steps")
}

func TestLeaderCannotBlockARootReplacementByTheOrderOfABatch(t *testing.T) {
	s := newIdleScenario(t, 1)
	s.collectStaleSteps()
	s.Lie(s.liars, "censor-authority")
	s.administer(&schema.ReplaceRoot{})
	s.require(s.RunUntil(3*time.Second, "the root is logged", func() bool { return s.getView().UnpublishedRoot() != nil }))
	s.require(s.RunUntil(time.Second, "the root is published", func() bool { return s.getView().UnpublishedRoot() == nil }))
	s.requireLies("censor-authority")
}

// activateRSARoot lets the workload's host and the liars' host use the RSA issuer.
func (s *scenario) activateRSARoot() {
	s.Helper()
	plan := &dealer.Plan{GenesisHash: s.Genesis.Hash(), Domain: s.Genesis.Domain, Members: s.getView().Membership().Members}
	now := s.getView().Seal().Time.Time()
	output, err := dealer.Deal(plan, testutil.Must(thresholdrsa.BuildKey(testutil.GetSafePrimes())), now, 1000*time.Hour)
	s.require(err)
	s.require(s.workload.Administer(&schema.AddRSARoot{RSADealing: output.Dealing}))
	s.require(s.RunFor(time.Second))
	certification, err := output.BuildCertification([]*x509.Certificate{testutil.Must(x509.ParseCertificate(output.Certificate))}, now)
	s.require(err)
	certification.Root = s.getView().ListRSAKeys()[0].Issuer.Root
	s.require(s.workload.Administer(certification))
	grant := schema.Grant{Services: []string{"*"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1 << 20, OperationsPerMinute: 1 << 20, Issuers: []string{"frost", "rsa"}}
	for _, group := range []string{"fleet", "accomplice"} {
		s.require(s.workload.Administer(&schema.SetGroup{Group: group, Grant: grant}))
	}
	s.require(s.RunFor(time.Second))
}

// signRequest returns a request of key that follows the committed log. Requests with different numbers are distinct.
func (s *scenario) signRequest(key ed25519.PrivateKey, number int, operation schema.Operation) []byte {
	view := s.getView()
	request, err := schema.NewRequest(s.Genesis.Hash(), key, schema.NextSequence(0, view.LogSize())+uint64(number), view.Seal().Age+time.Minute, operation)
	s.require(err)
	return request.Marshal()
}

func (s *scenario) signRSAIssue(instance string) []byte {
	return s.signRequest(s.workload.Key, 0, &schema.Issue{
		Name: schema.InstanceName{Service: "rsa", Instance: instance}, PublicKeyInfo: pki.EncodePublicKeyInfo(schema.PublicKeyOf(s.workload.Key)),
		AcceptsTerms: true, UsesRSA: true,
	})
}

func (s *scenario) areLogged(encodings [][]byte) func() bool {
	requests := state.VerifyRequests(s.Genesis.Hash(), encodings)
	return func() bool {
		requests = slices.DeleteFunc(requests, func(request state.VerifiedRequest) bool {
			_, isLogged := s.getView().FindRequest(&request)
			return isLogged
		})
		return len(requests) == 0
	}
}

// requireRSACertificate makes one call, so it is the entry replica that keeps the request.
func (s *scenario) requireRSACertificate(timeout time.Duration) {
	s.Helper()
	var result protocol.Message
	s.workload.Call(s.honest[0], &protocol.Submit{Request: s.signRSAIssue("victim")}, func(reply protocol.Message, err error) {
		if result = reply; err != nil {
			s.Errorf("the call has failed: %v", err)
		}
	})
	s.require(s.RunUntil(timeout, "the certificate is issued", func() bool { return result != nil || s.Failed() }))
	if _, isCommitted := result.(*protocol.Committed); !isCommitted {
		s.Errorf("the reply is %v, expected a certificate", result)
	}
}

func TestLeaderCannotDenyAnRSACertificateByTheOrderOfABatch(t *testing.T) {
	s := newIdleScenario(t, 1)
	s.activateRSARoot()
	s.Lie(s.liars, "censor-rsa")
	s.requireRSACertificate(time.Second)
	s.requireLies("censor-rsa")
	s.requireView(1)
}

// With late cosignatures, the new view carries over the batch that has refused the request, although all have executed it.
func TestNextLeaderProposesARequestThatACarriedOverBatchHasRefused(t *testing.T) {
	s := newIdleScenario(t, 1)
	s.activateRSARoot()
	s.Lie(s.liars, "censor-rsa")
	s.delayMessages(func(s *scenario, _, _ *sim.Replica, message any) time.Duration {
		if _, isCosignature := message.(*peermsg.Cosign); isCosignature {
			return 100 * time.Millisecond
		}
		return 0
	})
	s.requireRSACertificate(2 * time.Second)
	s.requireView(1)
}

func TestNextLeaderCannotIgnoreARequestThatALimitHasRefused(t *testing.T) {
	s := newIdleScenario(t, 2)
	s.activateRSARoot()
	s.Lie(s.liars[:1], "censor-rsa")
	s.Lie(s.liars[1:], "censor-host")
	s.requireRSACertificate(2 * time.Second)
	s.requireView(2)
}

// The liars complain throughout, so one complaint of a correct member would end the view.
func TestRSARequestsForSeveralBatchesReplaceNoLeader(t *testing.T) {
	s := newIdleScenario(t, 2)
	s.activateRSARoot()
	replaceLeadingLiars(s)
	s.Lie(s.liars, "complain")
	var all [][]byte
	signRSAIssues := func(count int) [][]byte {
		for range count {
			all = append(all, s.signRSAIssue(fmt.Sprint("i", len(all))))
		}
		return all[len(all)-count:]
	}
	for _, liar := range s.liars {
		forward := &peermsg.Forward{Urgent: true, Slot: math.MaxUint64, Requests: signRSAIssues(2 * state.MaxRSARequestsPerBatch)}
		s.honest[0].Node.Receive(s.getID(liar), peermsg.Messages.Marshal(forward))
		for _, watcher := range s.honest[1:] {
			watch := &peermsg.Watch{Slot: math.MaxUint64, Requests: signRSAIssues(peermsg.MaxWatchedPerPeer)}
			watcher.Node.Receive(s.getID(liar), peermsg.Messages.Marshal(watch))
		}
	}
	for _, encoded := range signRSAIssues(24) {
		s.workload.Call(s.honest[1], &protocol.Submit{Request: encoded}, func(protocol.Message, error) {})
	}
	s.require(s.RunUntil(3*time.Second, "all requests are logged", s.areLogged(all)))
	s.requireView(2)
}

// listStepCopies returns the requests of a Watch of watch-step-copies, or nil.
func listStepCopies(payload []byte) [][]byte {
	message, _ := peermsg.Messages.Unmarshal(payload)
	watch, isWatch := message.(*peermsg.Watch)
	if !isWatch || len(watch.Requests) <= state.MaxCostlyRefusals {
		return nil
	}
	return watch.Requests
}

// A replica that took the copies from a client would forward them as their origin.
func TestCopiesOfCeremonyStepsReplaceNoLeader(t *testing.T) {
	t.Parallel()
	t.Run("watched", func(t *testing.T) { runStepCopies(newIdleScenario(t, 2)) })
	t.Run("submitted", func(t *testing.T) {
		s := newIdleScenario(t, 2)
		refusedCount := 0
		s.Network.Intercept = func(_, to *sim.Replica, payload []byte) [][]byte {
			for _, encoded := range listStepCopies(payload) {
				s.workload.Call(to, &protocol.Submit{Request: encoded}, func(_ protocol.Message, err error) {
					if refusal := peers.GetRefusal(err); refusal != nil && refusal.Code == schema.Unauthorized {
						refusedCount++
					}
				})
			}
			return [][]byte{payload}
		}
		runStepCopies(s)
		if refusedCount == 0 {
			t.Error("no submitted step was refused as unauthorized")
		}
	})
}

func runStepCopies(s *scenario) {
	replaceLeadingLiars(s)
	s.Lie(s.liars, "favour-accomplices", "watch-step-copies")
	firstID := s.getView().LastCeremonyID()
	s.require(s.RunFor(12 * time.Second))
	s.requireLies("watch-step-copies")
	if count := s.getView().LastCeremonyID() - firstID; count < 5 {
		s.Errorf("the liars have started %d resharings, expected at least 5", count)
	}
	s.requireView(2)
}
