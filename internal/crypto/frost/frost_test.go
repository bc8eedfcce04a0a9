package frost_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/internal/testing/frosttest"
	"github.com/lomafreight/septet/schema"
)

var members = []schema.MemberID{1, 2, 3, 5, 8, 300, 65535}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A fixture is one batch after its first round.
type fixture struct {
	group       *frost.Group
	shares      []*frost.SecretShare // of the signers
	signers     *frost.SignerSet
	inputs      []frost.Input
	nonces      [][]frost.Nonce
	commitments []frost.Commitment
}

// newFixture prepares inputCount inputs for the members whose bits are set in signerMask.
func newFixture(signerMask uint, inputCount int) *fixture {
	random := rand.NewChaCha8([32]byte{byte(signerMask)})
	group, shares := frosttest.Deal(random, 5, members)
	f := &fixture{group: group, commitments: make([]frost.Commitment, 5*inputCount)}
	key := must(frost.NewKey(group))
	for i := range inputCount {
		f.inputs = append(f.inputs, frost.Input{Key: key, Message: fmt.Appendf(nil, "%0400d", i)})
	}
	var ids []schema.MemberID
	for i, share := range shares {
		if signerMask>>i&1 == 0 {
			continue
		}
		entropy := make([]byte, inputCount*frost.NonceEntropySize)
		_, _ = random.Read(entropy)
		nonces, commitments := frost.GenerateNonces(share, entropy)
		for input, commitment := range commitments {
			f.commitments[5*input+len(ids)] = commitment
		}
		ids, f.shares, f.nonces = append(ids, share.ID), append(f.shares, share), append(f.nonces, nonces)
	}
	f.signers = must(frost.NewSignerSet(group, ids))
	return f
}

func (f *fixture) verifyBatch(signer int, groupCommitments []frost.Eighth) (*frost.Batch, error) {
	return frost.VerifyBatch(f.signers, f.inputs, f.commitments, groupCommitments, f.shares[signer].ID, f.nonces[signer])
}

// addPoint returns the sum of an Eighth and any point.
func addPoint(eighth frost.Eighth, addend *edwards25519.Point) frost.Eighth {
	eighth.Y[31] |= eighth.X[0] << 7
	point := must(new(edwards25519.Point).SetBytes(eighth.Y[:]))
	x, y, z, _ := point.Add(point, addend).ExtendedCoordinates()
	z.Invert(z)
	return frost.Eighth{X: [32]byte(x.Multiply(x, z).Bytes()), Y: [32]byte(y.Multiply(y, z).Bytes())}
}

func (f *fixture) signAll() (*frost.Batch, [][]edwards25519.Scalar) {
	batch, groupCommitments, err := frost.NewBatch(f.signers, f.inputs, f.commitments)
	shares := make([][]edwards25519.Scalar, len(f.shares))
	for signer, share := range f.shares {
		signerBatch := must(f.verifyBatch(signer, groupCommitments))
		for input := range f.inputs {
			shares[signer] = append(shares[signer], must(signerBatch.Sign(input, share, &f.nonces[signer][input])))
		}
	}
	return must(batch, err), shares
}

func (f *fixture) checkSignatures(t *testing.T) {
	t.Helper()
	batch, shares := f.signAll()
	for i, signature := range must(batch.Aggregate(shares)) {
		if !ed25519.Verify(f.group.PublicKey[:], f.inputs[i].Message, signature[:]) {
			t.Errorf("crypto/ed25519 rejects signature %d", i)
		}
	}
}

func TestEverySignerSetSigns(t *testing.T) {
	for mask := range uint(1 << len(members)) {
		if bits.OnesCount(mask) == 5 {
			newFixture(mask, 1+int(mask%11)).checkSignatures(t)
		}
	}
}

var orderEight = must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))))

func TestTorsionInCommitmentHasNoEffect(t *testing.T) {
	f := newFixture(0b11111, 2)
	f.commitments[2].Binding = addPoint(f.commitments[2].Binding, orderEight)
	f.commitments[6].Hiding = addPoint(f.commitments[6].Hiding, orderEight)
	f.checkSignatures(t)
}

func TestInvalidCommitmentsAreRejected(t *testing.T) {
	f := newFixture(0b11111, 1)
	offCurve, unreduced := f.commitments[0].Hiding, f.commitments[0].Hiding
	offCurve.X[3] ^= 1
	unreduced.Y[31] |= 0x80
	invalid := []frost.Eighth{offCurve, unreduced, {Y: [32]byte{1}}}
	for range 7 { // the other points of small order
		invalid = append(invalid, addPoint(invalid[len(invalid)-1], orderEight))
	}
	for _, eighth := range invalid {
		f.commitments[0].Hiding = eighth
		if _, _, err := frost.NewBatch(f.signers, f.inputs, f.commitments); err == nil || f.commitments[0].Check() == nil {
			t.Errorf("commitment %x is accepted", eighth)
		}
	}
}

func TestWrongGroupCommitmentsAreRejected(t *testing.T) {
	f := newFixture(0b11111, 3)
	_, correct, _ := frost.NewBatch(f.signers, f.inputs, f.commitments)
	base := edwards25519.NewGeneratorPoint()
	for name, claimed := range map[string][]frost.Eighth{
		"one wrong":          {correct[0], correct[1], addPoint(correct[2], base)},
		"errors that cancel": {addPoint(correct[0], base), addPoint(correct[1], new(edwards25519.Point).Negate(base)), correct[2]},
		"exchanged":          {correct[1], correct[0], correct[2]},
		"off the curve":      {correct[0], correct[1], {}},
		"too few":            correct[:2],
	} {
		if _, err := f.verifyBatch(2, claimed); err == nil {
			t.Errorf("%s: VerifyBatch accepts the group commitments", name)
		}
	}
}

func TestVerifyBatchRejectsOtherNonces(t *testing.T) {
	f := newFixture(0b11111, 2)
	_, groupCommitments, _ := frost.NewBatch(f.signers, f.inputs, f.commitments)
	f.nonces[0], f.nonces[1], f.shares[2].ID = f.nonces[4], f.nonces[1][:1], 4
	for signer, name := range []string{"nonces of another signer", "too few nonces", "a member that is not a signer"} {
		if _, err := f.verifyBatch(signer, groupCommitments); err == nil {
			t.Errorf("VerifyBatch accepts %s", name)
		}
	}
}

func TestLargeBatchSigns(t *testing.T) { newFixture(0b11111, 128).checkSignatures(t) }

func TestAggregateRejectsErrorsThatCancel(t *testing.T) {
	batch, shares := newFixture(0b11111, 2).signAll()
	shares[0][0].Add(&shares[0][0], frost.IdentifierScalar(1))
	shares[0][1].Subtract(&shares[0][1], frost.IdentifierScalar(1))
	if _, err := batch.Aggregate(shares); err == nil {
		t.Error("Aggregate accepts two invalid signatures")
	}
}

func TestAggregateNamesCulprits(t *testing.T) {
	batch, shares := newFixture(0b1110101, 9).signAll()
	shares[1][8], shares[4][8] = shares[1][7], shares[0][8]
	_, err := batch.Aggregate(shares)
	invalid, ok := errors.AsType[*frost.InvalidShareError](err)
	if expected := []schema.MemberID{3, 65535}; !ok || !slices.Equal(invalid.Culprits, expected) {
		t.Errorf("error is %v, expected the culprits %v", err, expected)
	}
	shares[0] = shares[0][1:]
	for _, incomplete := range [][][]edwards25519.Scalar{shares, shares[1:]} {
		if _, err := batch.Aggregate(incomplete); err == nil {
			t.Error("Aggregate accepts too few shares")
		}
	}
}

func TestNonceSignsOnce(t *testing.T) {
	f := newFixture(0b11111, 1)
	batch, _ := f.signAll()
	if _, err := batch.Sign(0, f.shares[0], &f.nonces[0][0]); err == nil {
		t.Error("Sign accepts a used nonce")
	}
}

func TestInvalidGroupsAndSignerSetsAreRejected(t *testing.T) {
	group := newFixture(0b11111, 0).group
	for _, ids := range [][]schema.MemberID{nil, {1, 2, 3, 5}, {1, 2, 3, 5, 8, 300}, {1, 2, 3, 5, 5}, {2, 1, 3, 5, 8}, {1, 2, 3, 4, 5}, {0, 1, 2, 3, 5}} {
		if _, err := frost.NewSignerSet(group, ids); err == nil {
			t.Errorf("NewSignerSet accepts %v", ids)
		}
	}
	for name, corrupt := range map[string]func(*frost.Group){
		"zero threshold":    func(g *frost.Group) { g.Threshold = 0 },
		"large threshold":   func(g *frost.Group) { g.Threshold = 8 },
		"repeated member":   func(g *frost.Group) { g.Members[1].ID = 1 },
		"zero identifier":   func(g *frost.Group) { g.Members[0].ID = 0 },
		"identity key":      func(g *frost.Group) { g.PublicKey = schema.PublicKey{1} },
		"small-order share": func(g *frost.Group) { g.Members[3].VerificationShare = schema.PublicKey{} },
	} {
		var corrupted frost.Group
		if err := wire.Unmarshal(wire.Marshal(group), &corrupted); err != nil {
			t.Fatal(err)
		}
		corrupt(&corrupted)
		if _, err := frost.NewKey(&corrupted); err == nil {
			t.Errorf("%s: NewKey accepts the group", name)
		}
	}
}

func TestRFC9591Vector(t *testing.T) {
	data, err := os.ReadFile("../../../../shared/vectors/frost-ed25519-sha512.json")
	if errors.Is(err, fs.ErrNotExist) {
		t.Skip("the test vector of RFC 9591 is not in ../shared/vectors")
	}
	type record = map[string]any
	var vector record
	if err := json.Unmarshal(must(data, err), &vector); err != nil {
		t.Fatal(err)
	}
	getBytes := func(from any, name string) []byte { return must(hex.DecodeString(from.(record)[name].(string))) }
	getList := func(section, name string) []any { return vector[section].(record)[name].([]any) }

	group := &frost.Group{Threshold: 2, PublicKey: schema.PublicKey(getBytes(vector["inputs"], "group_public_key"))}
	secrets := map[schema.MemberID]*frost.SecretShare{}
	for i, participant := range getList("inputs", "participant_shares") {
		share := &frost.SecretShare{ID: schema.MemberID(i + 1)}
		must(share.Scalar.SetCanonicalBytes(getBytes(participant, "participant_share")))
		secrets[share.ID] = share
		group.Members = append(group.Members, frost.Member{ID: share.ID, VerificationShare: share.VerificationShare()})
	}
	var ids []schema.MemberID
	var nonces []frost.Nonce
	var commitments []frost.Commitment
	for _, output := range getList("round_one_outputs", "outputs") {
		id := schema.MemberID(output.(record)["identifier"].(float64))
		nonce, commitment := frost.GenerateNonces(secrets[id], append(getBytes(output, "hiding_nonce_randomness"), getBytes(output, "binding_nonce_randomness")...))
		ids, nonces, commitments = append(ids, id), append(nonces, nonce...), append(commitments, commitment...)
	}
	inputs := []frost.Input{{Key: must(frost.NewKey(group)), Message: getBytes(vector["inputs"], "message")}}
	signers := must(frost.NewSignerSet(group, ids))
	batch, groupCommitments, _ := frost.NewBatch(signers, inputs, commitments)
	var shares [][]edwards25519.Scalar
	for i, output := range getList("round_two_outputs", "outputs") {
		signerBatch := must(frost.VerifyBatch(signers, inputs, commitments, groupCommitments, ids[i], nonces[i:i+1]))
		share := must(signerBatch.Sign(0, secrets[ids[i]], &nonces[i]))
		if expected := getBytes(output, "sig_share"); !slices.Equal(share.Bytes(), expected) {
			t.Errorf("share of member %d is %x, expected %x", ids[i], share.Bytes(), expected)
		}
		shares = append(shares, []edwards25519.Scalar{share})
	}
	if signature, expected := must(batch.Aggregate(shares))[0], getBytes(vector["final_output"], "sig"); !slices.Equal(signature[:], expected) {
		t.Errorf("signature is %x, expected %x", signature, expected)
	}
}

func FuzzDecode(f *testing.F) {
	seed := newFixture(0b11111, 1)
	f.Add(wire.Marshal(seed.group))
	f.Add(wire.Marshal(seed.shares[0]))
	f.Add(wire.Marshal(&seed.commitments[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		group, commitment := new(frost.Group), new(frost.Commitment)
		for _, message := range []wire.Message{group, commitment, new(frost.SecretShare)} {
			if wire.Unmarshal(data, message) == nil && !slices.Equal(wire.Marshal(message), data) {
				t.Errorf("%T has a second encoding", message)
			}
		}
		_, _ = frost.NewKey(group)
		_, _ = frost.VerifyBatch(seed.signers, seed.inputs, slices.Repeat([]frost.Commitment{*commitment}, 5), []frost.Eighth{commitment.Hiding}, members[0], seed.nonces[0])
	})
}

// BenchmarkStep times each step per signature. A signature takes five nonces, one
// NewBatch, four VerifyBatch and one Aggregate.
func BenchmarkStep(b *testing.B) {
	for _, count := range []int{1, 32, 128, 256} {
		f := newFixture(0b11111, count)
		batch, shares := newFixture(0b11111, count).signAll()
		_, groupCommitments, _ := frost.NewBatch(f.signers, f.inputs, f.commitments)
		entropy := make([]byte, count*frost.NonceEntropySize)
		for _, step := range []struct {
			name string
			run  func()
		}{
			{"GenerateNonces", func() { frost.GenerateNonces(f.shares[0], entropy) }},
			{"NewBatch", func() { _, _, _ = frost.NewBatch(f.signers, f.inputs, f.commitments) }},
			{"VerifyBatch", func() { must(f.verifyBatch(0, groupCommitments)) }},
			{"Aggregate", func() { must(batch.Aggregate(shares)) }},
		} {
			b.Run(fmt.Sprintf("%s/%d", step.name, count), func(b *testing.B) {
				for b.Loop() {
					step.run()
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*count), "µs/signature")
			})
		}
	}
}
