package state

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

const (
	testLifetime                  = 100 * time.Second
	testStart    schema.Timestamp = 1_800_000_000_000
)

// Up to maxCheckedLeafCount leaves, the harness checks the invariants after each batch.
const maxCheckedLeafCount = 300

// testLeafKey is the SubjectPublicKeyInfo of the P-256 base point.
var testLeafKey, _ = hex.DecodeString("3059301306072a8648ce3d020106082a8648ce3d03010703420004" +
	"6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296" +
	"4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5")

// A harness drives one Machine, and replays every batch on a second one and on a Replayer.
type harness struct {
	// pages are those of the last planRecovery.
	pages []*schema.HistoryPage
	testing.TB
	genesis           *schema.Genesis
	hash              schema.Hash
	machine, follower *Machine
	replayer          *Replayer
	now               schema.Timestamp
	sequence          uint64
	last              *Result
	// history has the entries of each batch of execute.
	history [][][]byte
	// beforeBatch, unless nil, precedes each batch of execute.
	beforeBatch func([]*schema.Request)
	// keys holds every private key that the test has derived, and secrets those of the ceremonies.
	keys    map[schema.PublicKey]ed25519.PrivateKey
	secrets map[schema.MemberID]*dkg.Secrets
	random  *rand.ChaCha8
}

// deriveKey returns the public key for a label, whose private key the harness can then sign with.
func (h *harness) deriveKey(label string) schema.PublicKey {
	seed := sha256.Sum256([]byte(label))
	key := ed25519.NewKeyFromSeed(seed[:])
	h.keys[schema.PublicKeyOf(key)] = key
	return schema.PublicKeyOf(key)
}

func (h *harness) makeMember(name string) schema.Member {
	return schema.Member{Name: name, SigningKey: h.deriveKey(name), Datacenter: "east", Address: name + ".test:7000"}
}

// newHarness returns a harness at slot 0, with members r1 to r4 and 2 of 3 admins.
func newHarness(t testing.TB, edits ...func(*schema.Parameters)) *harness {
	h := &harness{
		TB: t, now: testStart, random: rand.NewChaCha8([32]byte{}),
		keys: map[schema.PublicKey]ed25519.PrivateKey{}, secrets: map[schema.MemberID]*dkg.Secrets{},
	}
	h.genesis = &schema.Genesis{Domain: "example.test", Time: h.now, Parameters: schema.DefaultParameters(testLifetime)}
	for _, edit := range edits {
		edit(&h.genesis.Parameters)
	}
	h.genesis.Admins = schema.Admins{Threshold: 2, Keys: []schema.PublicKey{h.deriveKey("admin1"), h.deriveKey("admin2"), h.deriveKey("admin3")}}
	for id := schema.MemberID(1); id <= 4; id++ {
		member := h.makeMember(fmt.Sprint("r", id))
		member.ID = id
		h.genesis.Members = append(h.genesis.Members, member)
	}
	h.loadGenesis()
	return h
}

func (h *harness) loadGenesis() {
	h.hash = h.genesis.Hash()
	var err error
	h.machine, h.last, err = New(h.genesis)
	h.requireNoError(err)
	h.follower, _, err = New(h.genesis)
	h.requireNoError(err)
}

func useVersion1(parameters *schema.Parameters) { parameters.StateVersion = 1 }
func useVersion2(parameters *schema.Parameters) { parameters.StateVersion = 2 }
func useVersion3(parameters *schema.Parameters) { parameters.StateVersion = 3 }
func useVersion4(parameters *schema.Parameters) { parameters.StateVersion = 4 }

// signParameters returns the admins' request for the present parameters with edit.
func (h *harness) signParameters(edit func(*schema.Parameters)) *schema.Request {
	parameters := *h.getView().Parameters()
	edit(&parameters)
	return h.signAsAdmins(&schema.SetParameters{Parameters: parameters})
}

func useLatestVersion(parameters *schema.Parameters) { parameters.StateVersion = MaxStateVersion }

// newServingHarness adds the authority, transport certificates, group "web" and hosts h1 and h2.
func newServingHarness(t testing.TB, edits ...func(*schema.Parameters)) *harness {
	h := newHarness(t, edits...)
	h.runCeremony()
	h.accept(h.sign("r1", h.makePublication()))
	h.renewMembers()
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*")}), h.signAsAdmins(h.makeToken("token", "web", 100)))
	h.accept(h.signEnroll("token", "h1", "h1"), h.signEnroll("token", "h2", "h2"))
	return h
}

func makeGrant(services ...string) schema.Grant {
	return schema.Grant{Services: services, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1 << 24, OperationsPerMinute: 1 << 24}
}

func (h *harness) makeToken(label, group string, maxUses uint32) *schema.CreateToken {
	return &schema.CreateToken{TokenKey: h.deriveKey(label), Group: group, Lifetime: time.Minute, MaxUses: maxUses}
}

func makeName(instance string) schema.InstanceName {
	return schema.InstanceName{Service: "web-shop", Instance: instance}
}

func makeIssue(instance, address string) *schema.Issue {
	return &schema.Issue{Name: makeName(instance), PublicKeyInfo: testLeafKey, Address: address}
}

func (h *harness) getView() *View { return h.machine.View() }

func (h *harness) requireNoError(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func (h *harness) signWithKey(author schema.PublicKey, validity time.Duration, operation schema.Operation) *schema.Request {
	h.Helper()
	h.sequence = schema.NextSequence(h.sequence, h.getView().LogSize())
	request, err := schema.NewRequestInGeneration(h.hash, h.getView().Seal().Generation, h.keys[author], h.sequence, h.getView().Seal().Age+validity, operation)
	h.requireNoError(err)
	return request
}

// sign returns a request by the key with the label author, with the longest validity.
func (h *harness) sign(author string, operation schema.Operation, approvers ...string) *schema.Request {
	h.Helper()
	request := h.signWithKey(h.deriveKey(author), schema.MaxValidity, operation)
	for _, approver := range approvers {
		request.Approve(h.hash, h.keys[h.deriveKey(approver)])
	}
	return request
}

func (h *harness) signAsAdmins(operation schema.Operation) *schema.Request {
	return h.sign("admin1", operation, "admin2")
}

func (h *harness) signEnroll(token, host, hostKey string) *schema.Request {
	return h.sign(token, &schema.Enroll{Host: host, Datacenter: "west", HostKey: h.deriveKey(hostKey)}, hostKey)
}

func (h *harness) signRotation(oldKey, newKey string) *schema.Request {
	return h.sign(oldKey, &schema.RotateSigningKey{NewKey: h.deriveKey(newKey)}, newKey)
}

func (h *harness) verify(requests ...*schema.Request) []VerifiedRequest {
	var encoded [][]byte
	for _, request := range requests {
		encoded = append(encoded, request.Marshal())
	}
	return VerifyRequests(h.hash, encoded)
}

// execute runs one batch at h.now, and requires that the follower derives the same entries.
func (h *harness) execute(requests ...*schema.Request) []Outcome {
	h.Helper()
	if h.beforeBatch != nil {
		h.beforeBatch(requests)
	}
	before := h.getView()
	h.last = h.machine.Execute(h.getView().Membership().Members[0].ID, h.now, h.verify(requests...))
	_, err := h.follower.Replay(h.last.Entries, CheckSignatures)
	h.requireNoError(err)
	h.replayInStages(before)
	h.checkConsumers(before)
	if h.getView().CountLeaves() <= maxCheckedLeafCount {
		h.requireNoError(h.machine.CheckInvariants())
	}
	h.history = append(h.history, h.last.Entries)
	return h.last.Outcomes
}

// replayInStages requires that a Replayer derives the last batch too. The Replayer restarts from the
// View before every 20 slots, and after a batch that it has not seen.
func (h *harness) replayInStages(before *View) {
	h.Helper()
	if h.replayer == nil || h.replayer.machine.view.seal != before.seal || before.seal.Slot%20 == 0 {
		machine := &Machine{view: before, indexes: newIndexes()}
		var chunk provenChunk
		for key, value := range before.records.All() {
			h.requireNoError(chunk.decodeLeaf(partRecords, key, value))
		}
		machine.indexes.addRecords(chunk.records)
		h.replayer = machine.NewReplayer()
	}
	group, _ := h.replayer.Execute(before.PrepareReplay(before.logSize, [][][]byte{h.last.Entries}, SkipSignatures))
	for part := range ReplayPartCount {
		h.replayer.UpdatePart(part, group)
	}
	_, err := h.replayer.Finish(group, func(*SealedBatch, *View) error { return nil })
	h.requireNoError(err)
	requireEqual(h, "state root of the Replayer", h.replayer.machine.view.records.Root(), h.getView().seal.StateRoot)
}

// accept requires that every request gets a new entry, and returns the index of the first.
func (h *harness) accept(requests ...*schema.Request) int64 {
	h.Helper()
	for i, outcome := range h.execute(requests...) {
		if outcome.Refusal != nil || outcome.Duplicate {
			h.Fatalf("%T has outcome %+v, expected a new entry", requests[i].Operation, outcome)
		}
	}
	return h.last.FirstIndex
}

// refuse requires that the dry run and the execution give the same refusal, and that nothing changes.
func (h *harness) refuse(code schema.RefusalCode, reason string, request *schema.Request) (retryAfter time.Duration) {
	h.Helper()
	h.execute()
	before := h.getView()
	predicted := before.Check(&h.verify(request)[0])
	refusal := h.execute(request)[0].Refusal
	if refusal == nil || refusal.Code != code || !strings.Contains(refusal.Reason, reason) {
		h.Fatalf("%T has refusal %v, expected %v with %q", request.Operation, refusal, code, reason)
	}
	if predicted == nil || *predicted != *refusal {
		h.Fatalf("dry run gives %v, expected %v", predicted, refusal)
	}
	requireEqual(h, "state root after a refusal", h.getView().Seal().StateRoot, before.Seal().StateRoot)
	requireEqual(h, "name root after a refusal", h.getView().Seal().NameRoot, before.Seal().NameRoot)
	return refusal.RetryAfter
}

// advanceAge runs empty batches for duration, and keeps the members' certificates valid.
func (h *harness) advanceAge(duration time.Duration) {
	h.Helper()
	for duration > 0 {
		step := min(duration, h.getView().Parameters().MaxAgeStep())
		h.now, duration = h.now+toMilliseconds(step), duration-step
		h.execute()
	}
	if !h.getView().HasCertifiedQuorum(h.now) {
		h.renewMembers()
	}
}

func (h *harness) renewMembers() { h.accept(h.signRenewals(MaxStateVersion)...) }

func (h *harness) signRenewals(stateVersion uint16) (requests []*schema.Request) {
	for _, member := range h.getView().Membership().Members {
		renewal := &schema.RenewTransport{Member: member.Name, TransportKey: h.deriveKey(fmt.Sprint("transport", h.sequence)), MaxStateVersion: stateVersion}
		requests = append(requests, h.signWithKey(member.SigningKey, time.Minute, renewal))
	}
	return requests
}

// runCeremony posts the payloads of all members but the silent ones, until none has a next step.
func (h *harness) runCeremony(silent ...string) {
	h.Helper()
	for {
		view := h.getView()
		var requests []*schema.Request
		for _, member := range slices.Concat(view.Membership().Members, view.cluster.Pending.Add) {
			if slices.Contains(silent, member.Name) {
				continue
			}
			if h.secrets[member.ID] == nil {
				h.secrets[member.ID] = new(dkg.Secrets)
			}
			step, err := dkg.ComputeStep(member.ID, h.secrets[member.ID], view.Sharing(), view.Ceremony(), h.random)
			h.requireNoError(err)
			if step.Persist != nil {
				h.secrets[member.ID] = step.Persist
			}
			if step.Payload != nil {
				requests = append(requests, h.signWithKey(member.SigningKey, time.Minute, &schema.KeyCeremony{Payload: step.Payload}))
			}
		}
		if len(requests) == 0 {
			return
		}
		if refusal := h.execute(requests...)[0].Refusal; refusal != nil {
			h.Fatal(refusal)
		}
	}
}

// signWithCAKey interpolates the key of root from the members' shares and signs message with it.
func (h *harness) signWithCAKey(root schema.RootID, message []byte) schema.Signature {
	h.Helper()
	sharing, secret := h.getView().Sharing(), edwards25519.NewScalar()
	for _, id := range sharing.Holders() {
		weight, err := frost.LagrangeCoefficient(id, sharing.Holders())
		h.requireNoError(err)
		secret.MultiplyAdd(weight, &sharing.SelectShare(h.secrets[id].GetShares(sharing), sharing.FindRootGroup(root)).Scalar, secret)
	}
	hashToScalar := func(parts ...[]byte) *edwards25519.Scalar {
		digest := sha512.Sum512(slices.Concat(parts...))
		scalar, err := edwards25519.NewScalar().SetUniformBytes(digest[:])
		h.requireNoError(err)
		return scalar
	}
	nonce := hashToScalar(secret.Bytes(), message)
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	response := nonce.MultiplyAdd(hashToScalar(commitment, sharing.FindRootGroup(root).PublicKey[:], message), secret, nonce)
	return schema.Signature(append(commitment, response.Bytes()...))
}

func (h *harness) makePublication() *schema.PublishAuthority {
	root := h.getView().UnpublishedRoot()
	tbs, err := h.getView().Profile().EncodeRootTBS(root.Index, &root.Entry)
	h.requireNoError(err)
	return &schema.PublishAuthority{RootSignature: h.signWithCAKey(h.getView().GetKeyID(root.Entry.Root), tbs)}
}

// requireAddresses requires that service has exactly the expected addresses, in sorted order.
func (h *harness) requireAddresses(service string, expected ...string) {
	h.Helper()
	var addresses []string
	for _, endpoint := range nametrie.ListEndpoints(h.getView().Names(), service) {
		addresses = append(addresses, endpoint.Address)
	}
	if slices.Sort(addresses); !slices.Equal(addresses, expected) {
		h.Fatalf("service %s has addresses %v, expected %v", service, addresses, expected)
	}
}

// restoreMachine returns a Machine built from the snapshot of the current view.
func (h *harness) restoreMachine() *Machine {
	h.Helper()
	restorer := h.newRestorer()
	for chunk, err := range h.getView().SnapshotChunks() {
		h.requireNoError(err)
		h.requireNoError(restorer.AddChunk(chunk))
	}
	machine, err := restorer.Finish()
	h.requireNoError(err)
	return machine
}

func (h *harness) newRestorer() *Restorer {
	h.Helper()
	restorer, err := NewRestorer(h.genesis, h.getView().Seal(), h.getView().LogSize())
	h.requireNoError(err)
	return restorer
}

// makeUnsignedIssues returns h1's requests for count instances, as if their signatures were valid.
func (h *harness) makeUnsignedIssues(first, count int) []VerifiedRequest {
	requests, author := make([]VerifiedRequest, count), h.deriveKey("h1")
	h.sequence = schema.NextSequence(h.sequence, h.getView().LogSize())
	for i := range requests {
		number := first + i
		issue := &schema.Issue{
			Name:          schema.InstanceName{Service: fmt.Sprint("web-service-", number/4), Instance: fmt.Sprint("instance-", number)},
			PublicKeyInfo: testLeafKey,
			Address:       fmt.Sprintf("10.%d.%d.%d:8443", number>>16, number>>8&255, number&255),
		}
		requests[i] = checkSyntax(h.hash, &schema.Request{Author: author, Sequence: h.sequence, Expiry: h.getView().Seal().Age + time.Minute, Operation: issue})
	}
	return requests
}
