package ordering

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func (f *executorFixture) verifyRequest(request *schema.Request) *Request {
	encoded := request.Marshal()
	return &Request{Encoded: encoded, Digest: sha256.Sum256(encoded), Verified: state.VerifyRequests(f.GetChain().GenesisHash(), [][]byte{encoded})[0]}
}

func (f *executorFixture) newBackup() *Proposer {
	p := new(Proposer)
	p.Init(ProposerConfig{Env: f.Env, Peers: &f.Peers, Frontend: idleFrontend{}, Consensus: new(Consensus), Executor: &f.executor})
	p.startTerm(term{epoch: 1, leader: 2})
	return p
}

func TestSenderGetsFewCostlyChecksThatFail(t *testing.T) {
	f := newExecutorFixture(t)
	p := f.newBackup()
	countChecks := func(sender schema.MemberID) (count int) {
		for number := range 200 {
			r := f.verifyRequest(f.Source.Sign("r3", &schema.KeyCeremony{Payload: []byte{byte(number)}}))
			p.watchRequest(sender, f.executor.GetSlot(), r)
			if r.checkedForSlot != 0 {
				count++
			}
		}
		return count
	}
	burst := countChecks(3)
	f.Clock.RunFor(time.Second)
	if perSecond, otherBurst := countChecks(3), countChecks(4); burst != 64 || perSecond != 20 || otherBurst != 64 {
		t.Errorf("member 3 got %d checks and %d a second later, and member 4 got %d, expected 64, 20 and 64", burst, perSecond, otherBurst)
	}
	if !p.watchRequest(3, f.executor.GetSlot(), f.verifyRequest(f.Source.SignEnroll("host"))) {
		t.Error("a host's valid request from member 3 is not watched")
	}
}

// A leader could otherwise add a seal for each copy of a request, or each request that is about to expire.
func TestOnlyANewRequestThatWasExecutableJustifiesAnEmptySeal(t *testing.T) {
	f := newExecutorFixture(t)
	p := f.newBackup()
	repeated, stale := f.verifyRequest(f.Source.SignEnroll("repeated")), f.verifyRequest(f.Source.SignEnroll("stale"))
	p.recordExecutedSlot(&Batch{Digests: []schema.Hash{repeated.Digest}}, &ledger.Batch{View: f.GetView()})
	for _, test := range []struct {
		name        string
		first       *Request
		code        schema.RefusalCode
		isJustified bool
	}{
		{"stale", stale, schema.Conflict, true},
		{"expired", stale, schema.Expired, false},
		{"repeated", repeated, schema.Conflict, false},
		{"never valid", f.verifyRequest(f.Source.Sign("r3", &schema.MarkHostUp{})), schema.Unauthorized, false},
	} {
		batch := &Batch{requests: []*Request{test.first}, Digests: []schema.Hash{test.first.Digest}}
		if isJustified := p.startsWithExecutable(batch, []state.Outcome{{Refusal: &schema.Refusal{Code: test.code}}}); isJustified != test.isJustified {
			t.Errorf("%s: isJustified is %v, expected %v", test.name, isJustified, test.isJustified)
		}
	}
}
