package ingress

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/signing"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
)

// A fixture is a Frontend, and replaces its proposer and committer.
type fixture struct {
	*envtest.Replica
	frontend      Frontend
	head          *schema.Head
	quorumRefusal *schema.Refusal
	// loadDelay is what load adds to roundTrip.
	loadDelay    time.Duration
	roundTrip    time.Duration
	executionLag int64
	forwarded    []*ordering.Request
	// longestForward is the most requests of one call.
	longestForward int
	// mayBundle is that of the last ForwardRequests.
	mayBundle bool
	// replies omits each protocol.Accepted.
	replies []protocol.Message
}

func (f *fixture) GetHead() *schema.Head        { return f.head }
func (f *fixture) GetExecutionLag() int64       { return f.executionLag }
func (*fixture) IsResendDue(time.Duration) bool { return false }

func (f *fixture) ForwardRequests(requests []*ordering.Request, _, mayBundle bool) {
	f.mayBundle = mayBundle
	f.forwarded, f.longestForward = append(f.forwarded, requests...), max(f.longestForward, len(requests))
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Replica: envtest.NewReplica(t)}
	f.initFrontend()
	return f
}

// initFrontend starts from the last of f.Stored.Batches.
func (f *fixture) initFrontend() {
	executor, signer := new(ordering.Executor), new(signing.Signer)
	executor.Init(ordering.ExecutorConfig{Env: f.Env}, f.Stored)
	signer.Init(signing.Config{Env: f.Env})
	checkQuorum := func() *schema.Refusal { return f.quorumRefusal }
	f.frontend.Init(Config{
		Env: f.Env, Keys: f.Keys, Peers: &f.Peers, Proposer: f, Executor: executor, Committer: f, Signer: signer,
		GetRoundTrip:    func() time.Duration { return f.roundTrip + f.loadDelay },
		GetMinRoundTrip: func() time.Duration { return f.roundTrip },
		OnRefused:       func(string, schema.Operation, *schema.Refusal) {},
		CheckQuorum:     checkQuorum, CheckServing: checkQuorum, ConfirmHead: func(done func(*schema.Refusal)) { done(nil) },
	})
}

func (f *fixture) recordReply(reply protocol.Message) {
	if _, isAccepted := reply.(*protocol.Accepted); !isAccepted {
		f.replies = append(f.replies, reply)
	}
}

// submitRequest makes call 1 of a new, anonymous Client.
func (f *fixture) submitRequest(encoded []byte) *Client {
	client := f.frontend.NewClient(schema.PublicKey{})
	refusal := client.Submit(1, encoded, f.recordReply)
	if refusal != nil {
		f.RequireNoError(refusal)
	}
	return client
}

func (f *fixture) requireEmptyBacklog(t *testing.T) {
	t.Helper()
	if count, charge := f.frontend.CountUnanswered(), f.frontend.backlog.total.GetTotal(); count != 0 || charge != 0 || f.frontend.windowRequests != 0 {
		t.Errorf("backlog has %d requests, charge %d and window %d, expected 0", count, charge, f.frontend.windowRequests)
	}
}

func TestDuplicatesAreForwardedOnceAndAnsweredOnlyAfterTheCommit(t *testing.T) {
	f := newFixture(t)
	request := f.Source.SignEnroll("host")
	f.submitRequest(request.Marshal())
	f.submitRequest(request.Marshal())
	f.Clock.RunFor(time.Millisecond)
	if len(f.forwarded) != 1 {
		t.Fatalf("%d requests were forwarded, expected 1", len(f.forwarded))
	}
	batches, err := f.Ledger.Execute([]ledger.Decision{{Proposer: 1, Time: f.Source.Time, Requests: []state.VerifiedRequest{f.forwarded[0].Verified}}})
	f.RequireNoError(err)
	f.frontend.ObserveExecution(batches[0], []schema.Hash{f.forwarded[0].Digest})
	f.Clock.RunFor(time.Second)
	if len(f.replies) != 0 {
		t.Fatalf("replies before the commit are %v, expected none", f.replies)
	}

	f.Source.Execute(request)
	f.head = f.Source.Publish()
	f.frontend.ObserveCommit(f.head)
	f.Clock.RunFor(time.Millisecond)
	if len(f.replies) != 2 {
		t.Fatalf("%d calls were answered, expected 2", len(f.replies))
	}
	for _, reply := range f.replies {
		if committed, isCommitted := reply.(*protocol.Committed); !isCommitted || committed.Receipt.Index != f.Stored.Head.Size {
			t.Errorf("reply is %v, expected a receipt for index %d", reply, f.Stored.Head.Size)
		}
	}
	f.requireEmptyBacklog(t)
}

func TestMalformedAndCancelledRequestsAreNotForwarded(t *testing.T) {
	f := newFixture(t)
	f.submitRequest([]byte("malformed"))
	f.submitRequest(f.Source.SignEnroll("cancelled").Marshal()).Cancel(1)
	f.submitRequest(f.Source.SignEnroll("closed").Marshal()).Close()
	f.Clock.RunFor(time.Millisecond)
	if len(f.forwarded) != 0 || len(f.replies) != 1 {
		t.Errorf("%d requests were forwarded and %d answered, expected 0 and 1", len(f.forwarded), len(f.replies))
	}
	f.requireEmptyBacklog(t)
}

func TestWindowBoundsForwardingAndQuorumLossRefusesTheBacklog(t *testing.T) {
	const requestCount = minUnexecuted + 10
	f := newFixture(t)
	for index := range requestCount {
		f.submitRequest(f.Source.SignEnroll(fmt.Sprint("host-", index)).Marshal())
	}
	f.Clock.RunFor(time.Millisecond)
	if len(f.forwarded) == 0 || len(f.forwarded) > minUnexecuted || len(f.replies) != 0 {
		t.Fatalf("%d requests were forwarded and %d answered, expected 1 to %d and 0", len(f.forwarded), len(f.replies), minUnexecuted)
	}
	f.quorumRefusal = schema.Refuse(schema.Unavailable, "no quorum")
	f.frontend.ReviewSubmissions()
	if len(f.replies) != requestCount || f.frontend.GetCounters().RefusedCount != requestCount {
		t.Errorf("%d calls were answered, expected %d refusals", len(f.replies), requestCount)
	}
	f.requireEmptyBacklog(t)
}
