package ordering

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
)

// buildRequests returns count unverified requests that are signed for genesis.
func buildRequests(t *testing.T, genesis schema.Hash, count int) []*Request {
	operation := &schema.Deregister{Name: schema.InstanceName{Service: "a", Instance: "b"}}
	signed, err := schema.NewRequest(genesis, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 1, 0, operation)
	if err != nil {
		t.Fatal(err)
	}
	requests := make([]*Request, count)
	for i := range requests {
		requests[i] = &Request{Encoded: signed.Marshal()}
	}
	return requests
}

func TestInvalidRequestCostsOnlyItsSender(t *testing.T) {
	genesis, otherGenesis := schema.Hash{1}, schema.Hash{2}
	clock := new(sched.Virtual)
	v := newVerifier(clock, genesis)
	for _, step := range []struct {
		name                 string
		delay                time.Duration
		sender               schema.MemberID
		invalidCount         int
		isAccepted           bool
		expectedCheckedCount int
	}{
		{"the first invalid request ends the checks", 0, 1, 1, false, VerificationChunk / 2},
		{"its sender is rejected unchecked", 0, 1, 0, false, 0},
		{"another sender is served", 0, 2, 0, true, 1000},
		{"a decided batch gets every result", 0, decidedSender, 1, true, 1001},
		{"the rejection ends", peers.MuteDuration, 1, 0, true, 1000},
	} {
		clock.RunFor(step.delay)
		requests := slices.Concat(buildRequests(t, otherGenesis, step.invalidCount), buildRequests(t, genesis, 1000))
		var results []bool
		v.verifyRequests(step.sender, requests, func(isAccepted bool) { results = append(results, isAccepted) })
		clock.RunFor(env.TickInterval)
		checked := slices.DeleteFunc(requests, func(r *Request) bool { return r.Verified.Request == nil })
		if !slices.Equal(results, []bool{step.isAccepted}) || len(checked) != step.expectedCheckedCount {
			t.Errorf("%s: the results are %v after %d checks, expected %v after %d", step.name, results, len(checked), step.isAccepted, step.expectedCheckedCount)
		}
	}
}

func TestRequestCacheHoldsTwoGenerations(t *testing.T) {
	var cache requestCache
	getDigest := func(number int) schema.Hash { return schema.Hash{byte(number), byte(number >> 8)} }
	for number := range 2*cacheGenerationCost + 1 {
		cache.addRequest(&Request{Digest: getDigest(number)})
	}
	if cache.findRequest(getDigest(cacheGenerationCost-1)) != nil || cache.findRequest(getDigest(cacheGenerationCost)) == nil {
		t.Error("expected the first generation to be evicted, and the second to remain")
	}
}
