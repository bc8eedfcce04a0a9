package ingress

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/replica/signing"
	"github.com/lomafreight/septet/schema"
)

// A stalledSigner completes no signature.
type stalledSigner struct {
	*signing.Signer
	rsaCallCount int
}

func (s *stalledSigner) SignRSA(rsaissuer.Target, bool, func([]byte, error)) { s.rsaCallCount++ }

func (*stalledSigner) SignHead(*schema.Head, issuer.Lane, time.Duration, func(*schema.Head, error)) {}

// newRSAFixture returns a logged RSA request of each of the first rsaissuer.MaxBacklog hosts of newRelayFixture.
func newRSAFixture(t *testing.T) (f *fixture, signer *stalledSigner, logged []*schema.Request) {
	f, signer = newRelayFixture(t), &stalledSigner{Signer: new(signing.Signer)}
	f.Source.AddRSARoot()
	for index := range rsaissuer.MaxBacklog {
		logged = append(logged, f.signRSAIssue(fmt.Sprint("host-", index)))
	}
	f.Source.Execute(logged...)
	f.Source.Publish()
	f.Stored.Batches = f.ReplaySource()
	f.initFrontend()
	f.frontend.Signer, f.frontend.OnRefused = signer, func(string, schema.Operation, *schema.Refusal) {}
	return f, signer, logged
}

func (f *fixture) signRSAIssue(host string) *schema.Request {
	name := schema.InstanceName{Service: "web", Instance: host}
	return f.Source.Sign(host, &schema.Issue{Name: name, PublicKeyInfo: pki.EncodePublicKeyInfo(getKey(host)), AcceptsTerms: true, UsesRSA: true})
}

func (f *fixture) submitAs(host string, encoded []byte) {
	if refusal := f.frontend.NewClient(getKey(host)).Submit(1, encoded, f.recordReply); refusal != nil {
		f.RequireNoError(refusal)
	}
}

func TestRSABacklogIsNoLoadForOtherRequests(t *testing.T) {
	f, signer, logged := newRSAFixture(t)
	for index, request := range logged {
		f.submitAs(fmt.Sprint("host-", index), request.Marshal())
	}
	f.Clock.RunFor(10 * time.Second)
	if signer.rsaCallCount != rsaissuer.MaxBacklog-1 {
		t.Fatalf("%d signatures have started, expected %d", signer.rsaCallCount, rsaissuer.MaxBacklog-1)
	}
	f.submitAs("host-100", f.signRegister("host-100", 0))
	f.Clock.RunFor(time.Millisecond)
	if wait := f.frontend.EstimateOwnWait(); f.frontend.IsBusy() || !f.frontend.isLoadLight() || f.frontend.windowRequests != 1 {
		t.Errorf("the estimated wait is %v, the load %d and the window %d, expected those of one request", wait, f.frontend.CountLoad(), f.frontend.windowRequests)
	}
}

func TestReplaysDoNotFillTheRSABacklog(t *testing.T) {
	for _, caller := range []string{"unknown", "relay-0"} {
		t.Run(caller, func(t *testing.T) {
			f, _, logged := newRSAFixture(t)
			client := f.frontend.NewClient(getKey(caller))
			for index, request := range logged {
				f.submitRelayed(client, uint64(index), fmt.Sprint("host-", index), request.Marshal())
			}
			f.Clock.RunFor(time.Second)
			f.replies = nil
			f.submitAs("host-0", f.Source.Sign("host-0", logged[0].Operation).Marshal())
			if f.Clock.RunFor(time.Millisecond); len(f.forwarded) != 1 {
				t.Errorf("the new request of an author was not forwarded, and has the replies %v", f.replies)
			}
			f.quorumRefusal = schema.Refuse(schema.Unavailable, "no quorum")
			f.frontend.ReviewSubmissions()
			if f.requireEmptyBacklog(t); f.frontend.rsaBacklog.total.GetTotal() != 0 {
				t.Errorf("the RSA backlog has %d requests, expected 0", f.frontend.rsaBacklog.total.GetTotal())
			}
		})
	}
}
