package state

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

func TestReplayNamesWhatIsWrong(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	unauthorized := schema.MarshalEntry(&schema.ChangeEntry{Request: *h.sign("h1", &schema.RevokeHost{Host: "h2"})})
	result := h.machine.Execute(1, h.now+1000, h.verify(h.sign("h1", makeIssue("a", "10.0.0.1:80")), h.signAsAdmins(&schema.RevokeHost{Host: "h1"})))
	certificate, revocation, list, seal := result.Entries[0], result.Entries[1], result.Entries[2], result.Entries[3]
	modifySeal := func(modify func(*schema.Seal)) [][]byte {
		modified := result.View.Seal()
		modify(&modified)
		return [][]byte{certificate, revocation, list, schema.MarshalEntry(&modified)}
	}
	flipBit := func(entry []byte, offsetFromEnd int) []byte {
		flipped := bytes.Clone(entry)
		flipped[len(entry)-offsetFromEnd] ^= 1
		return flipped
	}
	before := h.follower.View()
	for _, test := range []struct {
		position int64
		expected string
		entries  [][]byte
	}{
		{0, "empty", nil},
		{2, "not a seal", [][]byte{certificate, revocation, list}},
		{1, "truncated", [][]byte{certificate, revocation[:9], seal}},
		{1, "not the key of an operator", [][]byte{certificate, unauthorized, seal}},
		{1, "repeats entry", [][]byte{certificate, certificate, seal}},
		{0, "CertificateEntry.TBSHash", [][]byte{flipBit(certificate, 1), revocation, list, seal}},
		{1, "signature", [][]byte{certificate, flipBit(revocation, 9), list, seal}},
		{2, "type is Seal, expected RevocationListEntry", [][]byte{certificate, revocation, seal}},
		{4, "follows the seal", [][]byte{certificate, revocation, list, seal, seal}},
		{3, "Seal.Slot", modifySeal(func(s *schema.Seal) { s.Slot++ })},
		{3, "Seal.Epoch", modifySeal(func(s *schema.Seal) { s.Epoch++ })},
		{3, "Seal.Age", modifySeal(func(s *schema.Seal) { s.Age += time.Second })},
		{3, "Seal.StateVersion", modifySeal(func(s *schema.Seal) { s.StateVersion++ })},
		{3, "Seal.MembershipDigest", modifySeal(func(s *schema.Seal) { s.MembershipDigest[0]++ })},
		{3, "Seal.NameRoot", modifySeal(func(s *schema.Seal) { s.NameRoot[0]++ })},
		{3, "Seal.StateRoot", modifySeal(func(s *schema.Seal) { s.StateRoot[0]++ })},
	} {
		_, err := h.follower.Replay(test.entries, CheckSignatures)
		replayError, isReplayError := errors.AsType[*ReplayError](err)
		if !isReplayError || replayError.Index != result.FirstIndex+test.position || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q at entry %d", err, test.expected, result.FirstIndex+test.position)
		}
		requireEqual(t, "view after a failed replay", h.follower.View(), before)
	}
	_, err := h.follower.Replay(result.Entries, SkipSignatures)
	h.requireNoError(err)
}

func (h *harness) signRandomRequest(random *rand.Rand, hostKeys []string) *schema.Request {
	hostNumber := random.IntN(len(hostKeys))
	hostName, author := fmt.Sprint("h", hostNumber+1), hostKeys[hostNumber]
	instance, address := fmt.Sprint("i", random.IntN(1+random.IntN(12))), fmt.Sprintf("10.0.0.%d:80", random.IntN(3))
	switch choice := random.IntN(100); {
	case choice < 55:
		return h.sign(author, makeIssue(instance, address))
	case choice < 70:
		return h.signWithKey(h.deriveKey(author), 30*time.Second, &schema.Register{Name: makeName(instance), Address: address})
	case choice < 73:
		return h.sign(author, &schema.Release{Name: makeName(instance)})
	case choice < 75:
		return h.signAsAdmins([]schema.Operation{&schema.Release{Name: makeName(instance)}, &schema.Deregister{Name: makeName(instance)}}[choice%2])
	case choice < 82:
		return h.sign(author, &schema.Deregister{Name: makeName(instance)})
	case choice < 88:
		return h.signAsAdmins(&schema.RevokeCertificate{Name: makeName(instance), Index: max(0, h.getView().LogSize()-random.Int64N(20)), KeepInstance: h.getView().LogSize()%4 != 0})
	case choice < 89:
		return h.signAsAdmins(&schema.RevokeInstance{Name: makeName(fmt.Sprint("i", 5+random.IntN(7)))})
	case choice < 92:
		return h.signAsAdmins(&schema.RevokeHost{Host: hostName})
	case choice < 95:
		parameters := schema.DefaultParameters(time.Duration(50+random.IntN(200)) * time.Second)
		return h.signAsAdmins(&schema.SetParameters{Parameters: parameters})
	default:
		if _, enrolled := h.getView().FindHost(h.deriveKey(author)); !enrolled {
			hostKeys[hostNumber] = fmt.Sprint("key", h.sequence)
		}
		token := fmt.Sprint("token", h.sequence/64) // a revoked host cannot use its old one
		h.execute(h.signAsAdmins(&schema.CreateToken{TokenKey: h.deriveKey(token), Group: "web", Lifetime: 24 * time.Hour, MaxUses: 1000}))
		return h.signEnroll(token, hostName, hostKeys[hostNumber])
	}
}

// checkInvariants also requires that no instance is overdue, which holds unless a batch has exhausted its expiry budget.
func (h *harness) checkInvariants() {
	h.Helper()
	h.requireNoError(errors.Join(h.machine.CheckInvariants(), h.follower.CheckInvariants()))
	view := h.getView()
	for _, value := range view.records.Subtree(kindInstance.prefix()).All() {
		if record := decodeRecord[instance](value); record.getDeadline() < view.Seal().Age {
			h.Fatalf("instance %s has deadline %v at age %v", record.Name, record.getDeadline(), view.Seal().Age)
		}
	}
}

// The follower never sees the refused requests, is restored from snapshots and suffers failed
// replays. It must still derive the same bytes.
func TestRandomHistoriesAreDeterministic(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		h, random := newServingHarness(t), rand.New(rand.NewPCG(seed, 0))
		hostKeys := []string{"h1", "h2", "h3"}
		var signed []*schema.Request
		for range 150 {
			if random.IntN(50) == 0 {
				h.advanceAge(schema.MaxValidity)
			}
			h.advanceAge(time.Duration(random.IntN(3)*random.IntN(15000)) * time.Millisecond)
			var batch []*schema.Request
			for range random.IntN(6) {
				signed = append(signed, h.signRandomRequest(random, hostKeys))
				batch = append(batch, signed[len(signed)-1-random.IntN(2)*random.IntN(min(len(signed), 8))])
			}
			h.execute(batch...)
			h.checkInvariants()
			switch seal := h.getView().Seal(); random.IntN(8) {
			case 0:
				h.follower = h.restoreMachine()
			case 1, 2:
				seal.Time += 1e6
				revocation := schema.MarshalEntry(&schema.ChangeEntry{Request: *h.signRandomRequest(random, hostKeys)})
				if _, err := h.follower.Replay([][]byte{revocation, schema.MarshalEntry(&seal)}, SkipSignatures); err == nil {
					t.Fatalf("seed %d: replay of a repeated slot succeeded", seed)
				}
			}
		}
		h.executeHistoryInAPipeline(random)
		h.replayHistoryInGroups(random)
	}
}

// executeHistoryInAPipeline seals the batches on another goroutine, a random number of slots after they have run.
func (h *harness) executeHistoryInAPipeline(random *rand.Rand) {
	machine, _, err := New(h.genesis)
	h.requireNoError(err)
	batches := machine.view.PrepareReplay(machine.view.logSize, h.history, SkipSignatures)
	unsealed, results := make(chan *UnsealedBatch), make(chan *Result, len(batches))
	go func() {
		for batch := range unsealed {
			results <- machine.Seal(batch)
		}
	}()
	var waiting []*UnsealedBatch
	for i, batch := range batches {
		for j := range batch.requests {
			batch.requests[j].logged = nil
		}
		seal, _ := batch.entries[len(batch.entries)-1].(*schema.Seal)
		waiting = append(waiting, machine.Run(seal.Proposer, seal.Time, seal.Age, batch.requests))
		for ; len(waiting) > 0 && (random.IntN(8) < len(waiting) || i == len(batches)-1); waiting = waiting[1:] {
			unsealed <- waiting[0]
		}
	}
	close(unsealed)
	for i := range batches {
		h.requireNoError(batches[i].compareEntries(<-results))
	}
}

// replayHistoryInGroups runs each stage of a Replayer over the whole log before the next stage starts.
func (h *harness) replayHistoryInGroups(random *rand.Rand) {
	machine, _, err := New(h.genesis)
	h.requireNoError(err)
	replayer, batches := machine.NewReplayer(), machine.view.PrepareReplay(machine.view.logSize, h.history, SkipSignatures)
	var groups []*ReplayGroup
	for len(batches) > 0 {
		length := 1 + random.IntN(min(len(batches), 100))
		group, rest := replayer.Execute(batches[:length])
		groups, batches = append(groups, group), batches[length-len(rest):]
	}
	for part := range ReplayPartCount {
		for _, group := range groups {
			replayer.UpdatePart(part, group)
		}
	}
	for _, group := range groups {
		_, err := replayer.Finish(group, func(*SealedBatch, *View) error { return nil })
		h.requireNoError(err)
	}
	requireEqual(h, "seal after the pipeline", machine.View().Seal(), h.getView().Seal())

	// The Machine's indexes and caches must be those of its View.
	revocation := h.verify(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	requireEqual(h, "next seal", machine.Execute(1, h.now+5000, revocation).View.Seal(), h.machine.Execute(1, h.now+5000, revocation).View.Seal())
}

func TestExpiryIsBoundedPerBatchAndSameAfterRestore(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	const count = 2*baseExpiryBudget + 100
	h.machine.Execute(1, h.now, h.makeUnsignedIssues(0, count))
	h.machine.Execute(1, h.now+5000, h.makeUnsignedIssues(0, count)) // leaves stale timers
	h.follower = h.restoreMachine()
	for h.getView().CountEndpoints() == 4+count {
		h.now += 10_000
		h.execute()
	}
	for _, expected := range []int{count - baseExpiryBudget, 100, 0} {
		requireEqual(t, "endpoint count", h.getView().CountEndpoints()-4, expected)
		h.execute()
	}
}

func TestBatchSkipsInvalidRequestsAndDuplicates(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	valid := h.sign("h1", makeIssue("a", "")).Marshal()
	forged := bytes.Clone(valid)
	forged[len(forged)-9] ^= 1
	payload := wire.Marshal(&Batch{Proposer: 1, Time: h.now, Requests: [][]byte{forged, nil, valid, []byte("invalid"), valid}})
	requireEqual(t, "payload length", len(payload), BatchOverhead+5*RequestOverhead+3*len(valid)+len("invalid"))
	batch, err := ParseBatch(payload)
	h.requireNoError(err)
	result := h.machine.Execute(batch.Proposer, batch.Time, VerifyRequests(h.hash, batch.Requests))
	requireEqual(t, "entry count", len(result.Entries), 2)
	for i, outcome := range result.Outcomes {
		requireEqual(t, fmt.Sprint("acceptance of request ", i), outcome.Index == result.FirstIndex, i == 2 || i == 4)
	}
}

// The root commits to every record, so a change here is a change of the state version.
func TestGoldenStateRoot(t *testing.T) {
	t.Parallel()
	requireEqual(t, "state root of slot 0", newHarness(t, useVersion1).getView().Seal().StateRoot.String(), "3a11ed67f058b46da4c28883f784d8222b474541ae80ce06edd7fd4a8358a72c")
}

// FuzzExecute runs any decodable request as if its signatures were valid.
func FuzzExecute(f *testing.F) {
	h := newServingHarness(f)
	random := rand.New(rand.NewPCG(1, 0))
	seeds := slices.Concat(h.signRenewals(1), []*schema.Request{
		h.signReplacement("r4", "r5"), h.signRotation("r1", "new"), h.sign("r1", &schema.KeyCeremony{Payload: []byte{1}}),
		h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("*")}), h.signAsAdmins(h.makeToken("other", "web", 1)),
		h.signAsAdmins(&schema.SetAdmins{Admins: h.genesis.Admins}), h.signAsAdmins(&schema.SetMemberAddress{Member: "r1", Address: "a:1"}),
	})
	for range 30 {
		seeds = append(seeds, h.signRandomRequest(random, []string{"h1", "h2"}))
	}
	for i, request := range seeds {
		f.Add(wire.Marshal(&Batch{Proposer: 1, Time: h.now, Requests: [][]byte{seeds[i/2].Marshal(), request.Marshal()}}))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		batch, err := ParseBatch(payload)
		if err != nil {
			return
		}
		var requests []VerifiedRequest
		for _, encoded := range batch.Requests {
			if request, err := schema.ParseRequest(encoded); err == nil {
				requests = append(requests, checkSyntax(h.hash, request))
			}
		}
		cloneMachine := func() *Machine { return &Machine{view: h.getView(), indexes: newIndexes()} }
		if _, err := cloneMachine().Replay(cloneMachine().Execute(batch.Proposer, batch.Time, requests).Entries, SkipSignatures); err != nil {
			t.Fatal(err)
		}
		if _, err := cloneMachine().Replay(batch.Requests, CheckSignatures); err == nil {
			t.Fatal("replay of arbitrary entries succeeded")
		}
	})
}
