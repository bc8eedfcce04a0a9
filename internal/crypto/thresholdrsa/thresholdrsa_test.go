package thresholdrsa

import (
	"context"
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func dealTestKey(threshold, holderCount int) (*rsa.PrivateKey, *Group, [][]byte) {
	key := testutil.Must(BuildKey(testutil.GetSafePrimes()))
	public, keyShares, err := Deal(rand.NewChaCha8([32]byte{}), key, threshold, holderCount)
	return key, testutil.Must(NewGroup(testutil.Must(public, err))), keyShares
}

func TestEveryQuorumGivesTheSignatureOfCryptoRSA(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{5, 7}, {3, 4}, {11, 16}} {
		threshold, holderCount := size[0], size[1]
		key, group, keyShares := dealTestKey(threshold, holderCount)
		digest := sha256.Sum256([]byte{byte(holderCount)})
		expected := testutil.Must(rsa.SignPKCS1v15(nil, key, crypto.SHA256, digest[:]))
		var shares [][]byte
		for index, keyShare := range keyShares {
			if shares = append(shares, group.SignShare(keyShare, Message{Digest: digest})); !group.IsKeyShare(index, keyShare) || group.IsKeyShare((index+1)%holderCount, keyShare) {
				t.Fatalf("IsKeyShare does not accept key share %d at just its index", index)
			}
		}
		for subset := 0; subset < 1<<holderCount; subset += 1 + holderCount/8*50 {
			selected := map[int][]byte{}
			for index, share := range shares {
				if subset>>index&1 == 1 {
					selected[index] = share
				}
			}
			if actual, err := group.Combine(Message{Digest: digest}, selected); len(selected) == threshold && !slices.Equal(actual, expected) || len(selected) != threshold && err == nil {
				t.Errorf("holders %b of %d give the signature %x and the error %v", subset, holderCount, actual, err)
			}
		}
	}
}

func TestFourSharesDoNotSign(t *testing.T) {
	t.Parallel()
	_, group, keyShares := dealTestKey(5, 7)
	group.Threshold = 4
	shares := map[int][]byte{}
	for index := range 4 {
		shares[index] = group.SignShare(keyShares[index], Message{})
	}
	if _, err := group.Combine(Message{}, shares); !errors.Is(err, ErrInvalidShare) {
		t.Errorf("error is %v, expected ErrInvalidShare", err)
	}
}

func TestProofHoldsForExactlyTheSharesThatCombine(t *testing.T) {
	t.Parallel()
	key, group, keyShares := dealTestKey(5, 7)
	digest, random, shares := Message{Digest: Digest{1}}, rand.NewChaCha8([32]byte{1}), map[int][]byte{}
	for index := range 5 {
		shares[index] = group.SignShare(keyShares[index], digest)
	}
	valid := shares[2]
	for name, test := range map[string]struct {
		share   []byte
		isValid bool
	}{
		"valid": {valid, true}, "negated": {group.toBytes(new(big.Int).Sub(key.N, toInteger(valid))), true},
		"of another digest": {group.SignShare(keyShares[2], Message{Digest: Digest{2}}), false}, "of another holder": {group.SignShare(keyShares[6], digest), false},
		"zero": {make([]byte, len(valid)), false}, "a factor": {group.toBytes(key.Primes[0]), false}, "the modulus": {group.Modulus, false}, "short": {valid[1:], false},
	} {
		shares[2] = test.share
		_, err := group.Combine(digest, shares)
		proof := testutil.Must(group.ProveShare(random, 2, keyShares[2], digest, test.share))
		if isProven := group.VerifyShare(2, digest, test.share, proof); isProven != test.isValid || (err == nil) != test.isValid {
			t.Errorf("for the share %q, VerifyShare returns %v and Combine the error %v", name, isProven, err)
		}
		if group.VerifyShare(3, digest, test.share, proof) || group.VerifyShare(2, Message{Digest: Digest{3}}, test.share, proof) || group.VerifyShare(2, digest, test.share, proof[1:]) {
			t.Errorf("the proof of the share %q holds for another holder or digest, or truncated", name)
		}
	}
}

func TestSearchFindsTheFirstSafePrimes(t *testing.T) {
	t.Parallel()
	prime, testCount := searchInterval(t.Context(), 128, listOddPrimes(1<<10))
	if prime == nil || prime.BitLen() != 128 || prime.Bit(126) != 1 || !prime.ProbablyPrime(20) || !new(big.Int).Rsh(prime, 1).ProbablyPrime(20) || testCount > 500 {
		t.Errorf("the search has found %v in %d tests, expected a safe prime of 128 bits in at most 500", prime, testCount)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := GenerateKey(ctx, 2048, func(int, int) {}); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected that of the context", err)
	}
}

func BenchmarkSignature(b *testing.B) {
	_, group, keyShares := dealTestKey(5, 7)
	shares := map[int][]byte{}
	for index := range 5 {
		shares[index] = group.SignShare(keyShares[index], Message{})
	}
	b.Run("share", func(b *testing.B) {
		for b.Loop() {
			group.SignShare(keyShares[0], Message{})
		}
	})
	b.Run("combine", func(b *testing.B) {
		for b.Loop() {
			testutil.Must(group.Combine(Message{}, shares))
		}
	})
}
