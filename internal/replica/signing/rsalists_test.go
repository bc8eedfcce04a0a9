package signing

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/publication"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
)

type headlessCommitter struct{ *envtest.Replica }

func (headlessCommitter) GetHead() *schema.Head { return nil }

// newRSAListCache returns a call for each of publicationCount CRLs, in ascending order.
func newRSAListCache(t *testing.T, publicationCount int) (cache *RevocationCache, replica *envtest.Replica, calls []*protocol.GetRSASignature) {
	signer, replica := newSigner(t)
	signer.IsPromised, signer.IsBusy = func() bool { return false }, func() bool { return false }
	log := replica.Source
	root := log.AddRSARoot()
	for index := range publicationCount {
		log.Execute(log.Sign("admin", &schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: "other", Certificate: fmt.Append(nil, index)}}))
		calls = append(calls, &protocol.GetRSASignature{Root: root, ListIndex: log.Machine.View().Publication().Index})
	}
	log.Publish()
	signer.RecordBatches(replica.ReplaySource())
	signer.Reconcile()
	cache = new(RevocationCache)
	cache.Init(RevocationConfig{Env: replica.Env, Committer: headlessCommitter{replica}, Signer: signer, IsResumed: func() bool { return true }}, nil)
	return cache, replica, calls
}

func TestCallersCauseSignaturesOnlyOfRecentLists(t *testing.T) {
	cache, replica, calls := newRSAListCache(t, 300)
	for index, call := range calls {
		if refusal := cache.ServeRSASignature(call, func(protocol.Message) {}); refusal != nil && index == len(calls)-1 {
			t.Errorf("the call for the latest list has the refusal %v", refusal)
		}
	}
	replica.Clock.RunFor(time.Millisecond)
	if count := len(replica.Peers.Sent) / len(replica.Peers.List()); count > rsaissuer.MaxBacklog {
		t.Errorf("the calls have started %d signatures, expected at most %d", count, rsaissuer.MaxBacklog)
	}
}

// A stream of revocations replaces a list 30 times a second, and a long one takes seconds to reach a host.
func TestServedListGetsItsRSASignatureAfterManyLaterOnes(t *testing.T) {
	cache, _, calls := newRSAListCache(t, 5*maxRecentLists)
	cache.HasQuorum = func() bool { return false }
	signed := &ledger.SignedPublication{Publication: state.Publication{Index: calls[0].ListIndex}}
	cache.finishSigning(signed, publication.New(nil, &schema.Receipt{Index: signed.Index}, [][]byte{nil}, nil), nil)
	if refusal := cache.ServeRSASignature(calls[0], func(protocol.Message) {}); refusal != nil {
		t.Errorf("the call for the served list has the refusal %v", refusal)
	}
	if cache.ServeRSASignature(calls[1], func(protocol.Message) {}) == nil {
		t.Error("the call for an old list that was never served has no refusal")
	}
}

func TestWaitingCallsDoNotBlockACachedSignature(t *testing.T) {
	cache, _, calls := newRSAListCache(t, 2)
	for range maxRSAWaiters {
		_ = cache.ServeRSASignature(calls[0], func(protocol.Message) {})
	}
	cache.rsa.signatures[rsaissuer.Target{Root: calls[1].Root, Index: calls[1].ListIndex}] = []byte{1}
	var reply protocol.Message
	refusal := cache.ServeRSASignature(calls[1], func(message protocol.Message) { reply = message })
	if _, isSignature := reply.(*protocol.RSASignature); !isSignature {
		t.Errorf("the reply is %v and the refusal %v, expected the signature", reply, refusal)
	}
}
