package issuer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

const dropMessage = -1

// dropAndDelay loses a tenth of the messages and reorders the others.
func (c *testCluster) dropAndDelay(_, _ schema.MemberID, _ Message) time.Duration {
	if c.random.IntN(10) == 0 {
		return dropMessage
	}
	return time.Duration(c.random.IntN(10)) * time.Millisecond
}

// onResponse returns a fault that affects only shares.
func onResponse(fault func(*SignResponse) time.Duration) func(Message) time.Duration {
	return func(message Message) time.Duration {
		if response, ok := message.(*SignResponse); ok && len(response.Shares) > 0 {
			return fault(response)
		}
		return 0
	}
}

// onOpening returns a fault that affects only openings.
func onOpening(fault func(*frost.Opening) time.Duration) func(Message) time.Duration {
	return func(message Message) time.Duration {
		if response, ok := message.(*OpeningResponse); ok {
			return fault(&response.Opening)
		}
		return 0
	}
}

type signerFault struct {
	name     string
	provable bool
	apply    func(Message) time.Duration
}

var openingFaults = []signerFault{
	{"withholds openings", false, onOpening(func(*frost.Opening) time.Duration { return dropMessage })},
	{"omits a point", true, onOpening(func(o *frost.Opening) time.Duration { o.Points = o.Points[1:]; return 0 })},
	{"invalid proof", true, onOpening(func(o *frost.Opening) time.Duration { o.Proof.Response = o.Proof.Challenge; return 0 })},
}

var signerFaults = []signerFault{
	{"dead", false, func(Message) time.Duration { return dropMessage }},
	{"withholds shares", false, onResponse(func(*SignResponse) time.Duration { return dropMessage })},
	{"slightly slow", false, onResponse(func(*SignResponse) time.Duration { return 30 * time.Millisecond })},
	{"very slow", false, onResponse(func(*SignResponse) time.Duration { return 700 * time.Millisecond })},
	{"refuses", false, onResponse(func(r *SignResponse) time.Duration { r.Refusal, r.Shares = UnknownNonce, nil; return 0 })},
	{"omits a share", true, onResponse(func(r *SignResponse) time.Duration { r.Shares = r.Shares[1:]; return 0 })},
	{"invalid share", true, onResponse(func(r *SignResponse) time.Duration { r.Shares[0].Negate(&r.Shares[0]); return 0 })},
	{"invalid commitment", true, func(message Message) time.Duration {
		switch response := message.(type) {
		case *OpeningResponse: // a valid point that does not have the committed hash
			_, commitments := frost.GenerateNonces(new(frost.SecretShare), new([32]byte), 1)
			response.Opening.Points[0] = commitments[0].Hiding
		case *CommitmentResponse:
			if !response.Lane.IsCommitReveal() {
				response.Commitments[0].Hiding.X[0] ^= 1
			}
		}
		return 0
	}},
	{"withholds commitments", false, func(message Message) time.Duration {
		if _, ok := message.(*CommitmentResponse); ok {
			return dropMessage
		}
		return 0
	}},
}

func TestTwoFaultySignersCostFewRequestsATimeout(t *testing.T) {
	runSignerFaults(t, InteractiveLane, signerFaults)
}

func TestTwoFaultySignersCostFewBulkRequestsATimeout(t *testing.T) {
	runSignerFaults(t, BulkLane, slices.Concat(signerFaults, openingFaults))
}

func runSignerFaults(t *testing.T, lane Lane, faults []signerFault) {
	expectedP90, expectedMaximum := time.Duration(roundTripCounts[lane])*2*oneWayDelay, 150*time.Millisecond
	for _, fault := range faults {
		for _, percent := range []int{100, 10} {
			t.Run(fmt.Sprintf("%s/%d%%", fault.name, percent), func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t, 0)
				faulty := []schema.MemberID{2, 4} // one far from the coordinator and one near
				c.intercept = func(from, _ schema.MemberID, message Message) time.Duration {
					if slices.Contains(faulty, from) && c.random.IntN(100) < percent {
						return fault.apply(message)
					}
					return 0
				}
				c.runLoad(1, lane, 100, 25*time.Millisecond)
				t.Logf("p50 %v, p90 %v, maximum %v, %d retries", c.getLatency(50), c.getLatency(90), c.getLatency(100), c.nodes[1].Stats().Retries)
				if c.getLatency(90) > expectedP90 || c.getLatency(100) > expectedMaximum {
					t.Errorf("expected at most %v at p90 and %v in all", expectedP90, expectedMaximum)
				}
				for member := range c.culprits {
					if !fault.provable || !slices.Contains(faulty, member) {
						t.Errorf("member %d is blamed without proof", member)
					}
				}
				if fault.provable && percent == 100 && len(c.culprits) != len(faulty) {
					t.Errorf("culprits are %v, expected %v", c.culprits, faulty)
				}
			})
		}
	}
}

func TestDisconnectionEndsSessionAtOnce(t *testing.T) {
	c := newTestCluster(t, 0)
	c.intercept = func(from, _ schema.MemberID, _ Message) time.Duration {
		if from == 2 {
			return dropMessage
		}
		return 0
	}
	c.clock.After(time.Millisecond, func() { c.nodes[1].SetPeerConnected(2, false) })
	c.runLoad(1, InteractiveLane, 5, 25*time.Millisecond)
	if latency := c.getLatency(100); latency > 5*oneWayDelay {
		t.Errorf("largest latency is %v, expected no hedge timeout", latency)
	}
	c.intercept = nil
	c.startNode(2)
	c.nodes[1].SetPeerConnected(2, true)
	c.runLoad(1, InteractiveLane, 10, 25*time.Millisecond)
	if c.nodes[2].Stats().Shares == 0 {
		t.Error("member 2 is unused after it has reconnected")
	}
}

func TestSigningSurvivesLossAndRestarts(t *testing.T) {
	for seed := range byte(4) {
		c := newTestCluster(t, seed)
		c.intercept = c.dropAndDelay
		for range 10 {
			c.signTargets(1, BulkLane, c.createTargets(3)...)
			c.signTargets(2, UrgentLane, Target{Head, firstControlIndex + c.nextIndex})
			c.clock.RunFor(30 * time.Millisecond)
			c.startNode(allMembers[2+c.random.IntN(5)])
		}
		c.waitForSignatures()
		t.Logf("p50 %v, maximum %v", c.getLatency(50), c.getLatency(100))
		if len(c.culprits) != 0 {
			t.Errorf("seed %d: culprits are %v, expected none", seed, c.culprits)
		}
	}
}

func TestOverloadDoesNotMultiplyWork(t *testing.T) {
	c := newTestCluster(t, 0)
	for _, id := range allMembers {
		c.nodes[id].jobDuration = time.Duration(15+c.random.IntN(15)) * time.Millisecond
	}
	for _, id := range allMembers {
		c.signTargets(id, BulkLane, c.createTargets(128)...)
	}
	c.waitForSignatures()
	var shareCount uint64
	for _, id := range allMembers {
		shareCount += c.nodes[id].Stats().Shares
	}
	t.Logf("%d shares in %v", shareCount, c.getLatency(100))
	if needed := uint64(7 * 128 * 4); shareCount > needed*5/4 {
		t.Errorf("%d shares were computed, expected at most a quarter more than %d", shareCount, needed)
	}
}

// A faultyCoordinator is member 1 sending handwritten messages to member 2.
type faultyCoordinator struct {
	*testCluster
	commitments  []frost.Commitment
	nonceHashes  map[NonceRange]schema.Hash
	openingCount int
	nonces       []NonceRange // one for each commitment
	responses    []*SignResponse
}

func newFaultyCoordinator(t testing.TB, lane Lane) *faultyCoordinator {
	f := &faultyCoordinator{testCluster: newTestCluster(t, 0), nonceHashes: map[NonceRange]schema.Hash{}}
	f.intercept = func(_, _ schema.MemberID, message Message) time.Duration {
		switch message := message.(type) {
		case *CommitmentResponse:
			f.commitments = append(f.commitments, message.Commitments...)
			for index, hash := range message.NonceHashes {
				f.nonceHashes[NonceRange{message.BlockID, uint8(index), 1}] = hash
			}
			for index := range len(message.Commitments) + len(message.NonceHashes) {
				f.nonces = append(f.nonces, NonceRange{message.BlockID, uint8(index), 1})
			}
		case *OpeningResponse:
			f.openingCount++
		case *SignResponse:
			f.responses = append(f.responses, message)
		}
		return dropMessage
	}
	_ = f.deliver(&CommitmentRequest{1, lane, 4})
	return f
}

func (f *faultyCoordinator) deliver(message Message) error {
	err := f.nodes[2].Receive(1, Messages.Marshal(message))
	f.clock.RunFor(time.Millisecond)
	return err
}

func (f *faultyCoordinator) listRefusals() (refusals []Refusal) {
	for _, response := range f.responses {
		refusals = append(refusals, response.Refusal)
	}
	return refusals
}

// buildRequest names one nonce per target, for all five signers. A signer cannot check the sums, so
// they are those of arbitrary commitments.
func (f *faultyCoordinator) buildRequest(lane Lane, nonces ...NonceRange) *SignRequest {
	f.nextIndex = max(f.nextIndex, firstControlIndex)
	request := &SignRequest{
		Sharing: 1, Lane: lane, Signers: slices.Clone(allMembers[:5]), Targets: f.createTargets(len(nonces)),
		NonceRanges: slices.Repeat([][]NonceRange{slices.Clone(nonces)}, 5),
	}
	sharing := f.nodes[1].sharing
	job := &signingJob{request: request, commitments: [][]frost.Commitment{f.commitments[:min(len(nonces), len(f.commitments))]}, keys: sharing.keys}
	if lane.IsCommitReveal() {
		var hashes []schema.Hash
		for _, nonce := range nonces {
			hashes = append(hashes, f.nonceHashes[nonce])
		}
		job.nonceHashes = slices.Repeat([][]schema.Hash{hashes}, 5)
	}
	job.signers, _ = sharing.getSignerSet(request.Signers)
	if rejected, err := job.run(&f.nodes[1].config); rejected != nil || err != nil {
		f.t.Fatal(rejected, err)
	}
	return request
}

func TestNonceSignsOnce(t *testing.T) {
	f := newFaultyCoordinator(t, InteractiveLane)
	first, second, third := f.nonces[0], f.nonces[1], f.nonces[2]
	_ = f.deliver(f.buildRequest(InteractiveLane, first))
	_ = f.deliver(f.buildRequest(InteractiveLane, first))
	_ = f.deliver(f.buildRequest(InteractiveLane, second, second))
	_ = f.deliver(f.buildRequest(UrgentLane, third))                                    // another lane
	_ = f.nodes[2].Receive(3, Messages.Marshal(f.buildRequest(InteractiveLane, third))) // another coordinator
	f.setSharing(2, f.sharings[2])
	_ = f.deliver(f.buildRequest(InteractiveLane, third))
	refusals := f.listRefusals()
	expected := append([]Refusal{NotRefused}, slices.Repeat([]Refusal{UnknownNonce}, 5)...)
	if !slices.Equal(refusals, expected) || f.nodes[2].Stats().Shares != 1 {
		t.Errorf("refusals are %v with %d shares, expected %v with one", refusals, f.nodes[2].Stats().Shares, expected)
	}
}

func TestSignerRejectsInvalidRequests(t *testing.T) {
	for name, corrupt := range map[string]func(*SignRequest){
		"too few signers":        func(r *SignRequest) { r.Signers, r.NonceRanges = r.Signers[:4], r.NonceRanges[:4] },
		"repeated signer":        func(r *SignRequest) { r.Signers[4] = 4 },
		"unknown signer":         func(r *SignRequest) { r.Signers[4] = 9 },
		"unsorted signers":       func(r *SignRequest) { slices.Reverse(r.Signers) },
		"without the signer":     func(r *SignRequest) { r.Signers = allMembers[2:] },
		"missing nonce ranges":   func(r *SignRequest) { r.NonceRanges = r.NonceRanges[:4] },
		"too few nonces":         func(r *SignRequest) { r.NonceRanges[1] = nil },
		"too many nonces":        func(r *SignRequest) { r.NonceRanges[1][0].Count++ },
		"nonce past its block":   func(r *SignRequest) { r.NonceRanges[1][0].FirstIndex = 4 },
		"future block":           func(r *SignRequest) { r.NonceRanges[1][0].BlockID += 1 << 20 },
		"evicted block":          func(r *SignRequest) { r.NonceRanges[1][0].BlockID -= 1 << 20 },
		"missing sum":            func(r *SignRequest) { r.CommitmentSums = nil },
		"missing sum, early":     func(r *SignRequest) { r.CommitmentSums, r.GroupCommitments = nil, nil },
		"invalid sum":            func(r *SignRequest) { r.CommitmentSums[0].Binding.Y[0] ^= 1 },
		"wrong group commitment": func(r *SignRequest) { r.GroupCommitments[0] = r.CommitmentSums[0].Hiding },
		"rejected target":        func(r *SignRequest) { r.Targets[0].Index = rejectedIndex },
		"other sharing":          func(r *SignRequest) { r.Sharing = 2 },
		"no targets":             func(r *SignRequest) { r.Targets, r.NonceRanges[1], r.CommitmentSums = nil, nil, nil },
	} {
		f := newFaultyCoordinator(t, UrgentLane)
		request := f.buildRequest(UrgentLane, f.nonces[0])
		corrupt(request)
		if err := f.deliver(request); f.nodes[2].Stats().Shares != 0 || err == nil && len(f.responses) == 0 {
			t.Errorf("%s: expected an error or a refusal, and no share", name)
		}
	}
}

func TestSignerRefusesUrgentServiceTarget(t *testing.T) {
	f := newFaultyCoordinator(t, UrgentLane)
	f.nodes[2].config.LoadMessage = func(target Target) (Content, error) { return Content{Bytes: buildMessage(target)}, nil }
	_ = f.deliver(f.buildRequest(UrgentLane, f.nonces[0]))
	if len(f.responses) != 1 || f.responses[0].Refusal != Unsignable {
		t.Errorf("responses are %v, expected one refusal", f.responses)
	}
}

func TestFloodIsBounded(t *testing.T) {
	f := newFaultyCoordinator(t, UrgentLane)
	limits := limitsByLane[UrgentLane]
	const duration = 500 * time.Millisecond
	for end := f.clock.Now() + duration; f.clock.Now() < end; {
		_ = f.deliver(&CommitmentRequest{1, UrgentLane, 65535})
		request := f.buildRequest(UrgentLane, f.nonces[len(f.nonces)-1])
		request.Targets[0].Index = 1 << 40 // never available
		_ = f.deliver(request)
	}
	if quota := int((time.Second+duration)/limits.nonceCost) + MaxCommitmentCount; len(f.commitments) > quota {
		t.Errorf("signer generated %d nonces, expected at most %d", len(f.commitments), quota)
	}
	lane, _ := f.nodes[2].signer.getLane(1, UrgentLane)
	if count := len(lane.nonces.blocks); count > limits.maxNonceBlocks || lane.owedNonces > limits.maxPoolSize || lane.queuedTargets > 2*limits.window {
		t.Errorf("signer holds %d nonce blocks and %d targets, and owes %d nonces", count, lane.queuedTargets, lane.owedNonces)
	}
	f.intercept = nil
	f.signTargets(3, UrgentLane, Target{Head, firstControlIndex})
	f.waitForSignatures()
}

func FuzzReceive(f *testing.F) {
	c := newFaultyCoordinator(f, InteractiveLane)
	shareRequest := c.captureShareRequest()
	f.Add(Messages.Marshal(shareRequest))
	f.Add(Messages.Marshal(&OpeningResponse{Opening: shareRequest.Openings[0]}))
	f.Add(Messages.Marshal(&CommitmentResponse{Sharing: 1, NonceHashes: []schema.Hash{{}}}))
	f.Add(Messages.Marshal(c.buildRequest(InteractiveLane, c.nonces[:2]...)))
	_ = c.deliver(&CommitmentRequest{1, BulkLane, 2})
	f.Add(Messages.Marshal(c.buildRequest(BulkLane, c.nonces[len(c.nonces)-2:]...)))
	f.Add(Messages.Marshal(&CommitmentRequest{1, UrgentLane, 1}))
	f.Add(Messages.Marshal(&CommitmentResponse{Sharing: 1, Lane: InteractiveLane, Commitments: c.commitments}))
	f.Add(Messages.Marshal(&SignResponse{Refusal: QueueFull}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, err := Messages.Unmarshal(payload); err == nil && !slices.Equal(Messages.Marshal(message), payload) {
			t.Error("payload is not the canonical encoding of its message")
		}
		_ = c.nodes[2].Receive(1, payload)
		c.clock.RunFor(time.Millisecond)
		c.commitments, c.nonces, c.responses = nil, nil, nil
		clear(c.nonceHashes)
	})
}

func TestThreeSilentMembersStopSigningUntilOneReturns(t *testing.T) {
	c := newTestCluster(t, 0)
	firstSilent := schema.MemberID(5)
	c.intercept = func(from, to schema.MemberID, _ Message) time.Duration {
		if max(from, to) >= firstSilent {
			return dropMessage
		}
		return 0
	}
	c.signTargets(1, BulkLane, c.createTargets(40)...)
	c.clock.RunFor(20 * time.Second)
	if c.pending != 40 {
		t.Fatalf("four members signed %d targets", 40-c.pending)
	}
	firstSilent++
	if !c.clock.RunUntil(2*sessionTimeout, func() bool { return c.pending == 0 }) {
		t.Errorf("%d targets are pending with five members", c.pending)
	}
	t.Log(c.getLatency(100) - 20*time.Second)
}
