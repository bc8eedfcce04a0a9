package trie

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

const testMaxLength = 1 << 20

// A proofFixture is a Trie whose contents are model, and a random Selection.
type proofFixture struct {
	trie      Trie
	model     map[Key][]byte
	selection Selection
}

func newProofFixture(random *rand.Rand, updateCount, minPrefixLength int) proofFixture {
	f, editor := proofFixture{model: map[Key][]byte{}}, Trie{}.Edit()
	editRandomly(random, editor, f.model, updateCount)
	var prefixes []Prefix
	for range 12 {
		if prefix := generatePrefix(random); prefix.Len() >= minPrefixLength {
			prefixes = append(prefixes, prefix)
		}
	}
	f.trie, f.selection = editor.Commit(), NewSelection(prefixes...)
	return f
}

func (f proofFixture) prove(t testing.TB, selection Selection) []byte {
	t.Helper()
	proof, err := f.trie.AppendProof(nil, selection, testMaxLength)
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

// checkSelect checks that whatever partial proves for prefix is true, and returns whether it does.
func (f proofFixture) checkSelect(t *testing.T, partial Partial, prefix Prefix) bool {
	t.Helper()
	leaves, isProven := partial.Select(prefix)
	if isProven {
		checkLeaves(t, leaves.All(), f.model, func(key Key) bool { return prefix.Contains(NewPrefix(key, KeyBits)) })
	}
	return isProven
}

// checkSoundness checks that proof is either rejected or proves the true contents.
func (f proofFixture) checkSoundness(t *testing.T, proof []byte) (partial Partial, isAccepted bool) {
	t.Helper()
	partial, err := CheckProof(proof, f.trie.Root(), f.selection)
	for _, prefix := range f.selection.Prefixes() {
		if err == nil && !f.checkSelect(t, partial, prefix) {
			t.Fatalf("accepted proof %x does not prove prefix %v", proof, prefix)
		}
	}
	return partial, err == nil
}

func TestProofShowsItsSelection(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 2))
		f := newProofFixture(random, random.IntN(1<<random.IntN(8)), random.IntN(KeyBits))
		partial, isAccepted := f.checkSoundness(t, f.prove(t, f.selection))
		if !isAccepted {
			t.Fatalf("seed %d: the genuine proof is rejected", seed)
		}
		f.checkSelect(t, partial, generatePrefix(random))
	}
}

func TestCorruptProofIsRejected(t *testing.T) {
	f := newProofFixture(rand.New(rand.NewPCG(3, 3)), 500, 78)
	proof := f.prove(t, f.selection)
	for index := range proof {
		corrupt := bytes.Clone(proof)
		corrupt[index] ^= 1 << (index % 8)
		for _, forged := range [][]byte{corrupt, proof[:index], append(bytes.Clone(proof), byte(index))} {
			if _, isAccepted := f.checkSoundness(t, forged); isAccepted {
				t.Fatalf("proof that is corrupt or cut at byte %d, or extended, is accepted", index)
			}
		}
	}
}

// A proof for fewer prefixes has the right root, and hides leaves behind their hashes.
func TestIncompleteProofIsRejected(t *testing.T) {
	f, rejectedCount := newProofFixture(rand.New(rand.NewPCG(3, 3)), 500, 78), 0
	for index := range f.selection.Prefixes() {
		smaller := NewSelection(slices.Delete(slices.Clone(f.selection.Prefixes()), index, index+1)...)
		if _, isAccepted := f.checkSoundness(t, f.prove(t, smaller)); !isAccepted {
			rejectedCount++
		}
	}
	if rejectedCount == 0 {
		t.Fatal("no prefix's omission changed the proof")
	}
}

func TestProofHasALimitedLengthAndNodeCount(t *testing.T) {
	large, all := Trie{}.Apply(makeNumberedUpdates(maxProofNodes/2+1, 0)), NewSelection(Prefix{})
	for _, maxLength := range []int{100, 64 << 20} {
		if _, err := large.AppendProof(nil, all, maxLength); !errors.Is(err, ErrProofTooLarge) {
			t.Errorf("error with maxLength %d is %v, expected ErrProofTooLarge", maxLength, err)
		}
	}
	// Each half of the keys has a short enough proof, whose own root precedes it.
	forged := []byte{tagInner, 0, 1}
	for side := range byte(2) {
		half, err := large.Subtree(NewPrefix(Key{side << 7}, 1)).AppendProof(nil, all, 64<<20)
		if err != nil {
			t.Fatal(err)
		}
		forged = append(forged, half...)
	}
	if _, err := CheckProof(forged, large.Root(), all); err == nil || !strings.Contains(err.Error(), "more than 65536 nodes") {
		t.Errorf("error is %v, expected one about the number of nodes", err)
	}
}

func FuzzCheckProof(f *testing.F) {
	fixture := newProofFixture(rand.New(rand.NewPCG(3, 3)), 500, 78)
	f.Add(fixture.prove(f, fixture.selection))
	f.Fuzz(func(t *testing.T, proof []byte) { fixture.checkSoundness(t, proof) })
}
