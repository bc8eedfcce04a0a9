package edsig

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"

	"github.com/lomafreight/septet/internal/crypto/curve"
)

// generateItems returns count valid items, signed by keyCount keys in turn.
func generateItems(count, keyCount int) []Item {
	items := make([]Item, count)
	for i := range items {
		privateKey := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", i%keyCount))
		message := fmt.Appendf(nil, "%0100d", i)
		items[i] = Item{[32]byte(privateKey[32:]), message, [64]byte(ed25519.Sign(privateKey, message))}
	}
	return items
}

// checkAllVerifiers expects single and batch verification to reject the same items.
func checkAllVerifiers(t *testing.T, items []Item, expected []int) {
	t.Helper()
	for i, item := range items {
		if Verify(item.PublicKey, item.Message, item.Signature) == slices.Contains(expected, i) {
			t.Errorf("Verify is wrong for item %d: %x", i, item)
		}
	}
	if invalid := VerifyBatch(items); !slices.Equal(invalid, expected) {
		t.Errorf("VerifyBatch rejects %v, expected %v", invalid, expected)
	}
	// VerifyBatch would hide a wrong rejection here behind its fallback.
	equations, undecodable := buildEquations(items)
	sum := sumEquations(equations)
	if isValid := sum.IsIdentity() && len(undecodable) == 0; isValid != (len(expected) == 0) {
		t.Errorf("the batch equation gives %v for a batch whose invalid items are %v", isValid, expected)
	}
}

func TestBatchNamesInvalidItems(t *testing.T) {
	for _, count := range []int{0, 1, 2, 9} {
		checkAllVerifiers(t, generateItems(count, 4), nil)
	}
	items := generateItems(200, 200)
	var expected []int
	for i := range 96 { // every byte of the signature and of the key
		if item := &items[2*i]; i < 64 {
			item.Signature[i] ^= 1 << (i % 8)
		} else {
			item.PublicKey[i-64] ^= 1 << (i % 8)
		}
		expected = append(expected, 2*i)
	}
	items[199].Message = nil
	checkAllVerifiers(t, items, append(expected, 199))
}

func TestBatchRejectsOneInvalidItem(t *testing.T) {
	for _, count := range []int{3, 150} { // for each method of curve.Combination
		checkAllVerifiers(t, generateItems(count, 2), nil)
		for _, index := range []int{0, count - 1} {
			items := generateItems(count, 2)
			items[index].Message = nil
			checkAllVerifiers(t, items, []int{index})
		}
	}
}

func TestOneInvalidItemCausesAtMostTwoSingleChecks(t *testing.T) {
	valid := generateItems(512, 64)
	for _, index := range []int{0, 7, 256, 511} {
		items := slices.Clone(valid)
		items[index].Message = nil
		equations, _ := buildEquations(items)
		suspects := findSuspects(equations, sumEquations(equations), maxForkCount)
		if invalid := verifyEach(items, suspects); len(suspects) > 2 || !slices.Equal(invalid, []int{index}) {
			t.Errorf("%d suspects hold the invalid items %v, expected at most 2 with item %d", len(suspects), invalid, index)
		}
	}
}

func TestBatchRejectsErrorsThatCancel(t *testing.T) {
	items := generateItems(3, 1)
	first, second := (*[32]byte)(items[1].Signature[32:]), (*[32]byte)(items[2].Signature[32:])
	*first, *second = *second, *first
	checkAllVerifiers(t, items, []int{1, 2})
}

func TestKeyCacheDistinguishesKeysWithOneIndex(t *testing.T) {
	key := generateItems(1, 1)[0].PublicKey
	negatedKey := key
	negatedKey[31] ^= 0x80
	for _, expected := range [][32]byte{key, key, negatedKey, key} {
		_, keys := decodePoints([]Item{{PublicKey: expected}})
		if actual := curve.Normalize([]curve.Point{*keys[0]})[0].Bytes(); actual != expected {
			t.Errorf("decodePoints returns %x, expected %x", actual, expected)
		}
	}
}

// listSmallOrderEncodings returns all 14 encodings, canonical or not, of the points of small order.
func listSmallOrderEncodings() (encodings [][32]byte) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		encoding, _ := hex.DecodeString(text)
		encodings = append(encodings, [32]byte(encoding))
		encoding[31] |= 0x80
		encodings = append(encodings, [32]byte(encoding))
	}
	return encodings
}

func TestZIP215AcceptsSmallOrderPoints(t *testing.T) {
	var items []Item
	for _, key := range listSmallOrderEncodings() {
		for _, commitment := range listSmallOrderEncodings() {
			item := Item{PublicKey: key, Message: []byte("message")}
			copy(item.Signature[:], commitment[:])
			items = append(items, item)
		}
	}
	checkAllVerifiers(t, items, nil)
}

func TestZIP215AcceptsMixedOrderPoints(t *testing.T) {
	var items []Item
	for i, encoding := range listSmallOrderEncodings() {
		seed := sha512.Sum512([]byte{byte(i)})
		secret, _ := edwards25519.NewScalar().SetUniformBytes(seed[:]) // serves as key and as nonce
		point, _ := new(edwards25519.Point).SetBytes(encoding[:])
		encoded := point.Add(point, new(edwards25519.Point).ScalarBaseMult(secret)).Bytes()
		digest := sha512.Sum512(slices.Concat(encoded, encoded))
		challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
		response := edwards25519.NewScalar().MultiplyAdd(challenge, secret, secret)
		items = append(items, Item{PublicKey: [32]byte(encoded), Signature: [64]byte(slices.Concat(encoded, response.Bytes()))})
	}
	checkAllVerifiers(t, items, nil)
}

// Each of these would satisfy the equation if the invalid field were replaced by a neutral value.
func TestInvalidEncodingsAreRejected(t *testing.T) {
	identity, offCurve := [32]byte{1}, [32]byte{2}
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(identity[:])
	groupOrder := one.Negate(one).Bytes()
	groupOrder[0]++
	valid := Item{PublicKey: identity, Signature: [64]byte{1}}
	for _, invalid := range []Item{
		{PublicKey: offCurve, Signature: [64]byte{1}},
		{PublicKey: identity, Signature: [64]byte{2}},
		{PublicKey: identity, Signature: [64]byte(append(identity[:], groupOrder...))},
	} {
		checkAllVerifiers(t, []Item{valid, invalid}, []int{1})
	}
}

func FuzzVerifiersAgree(f *testing.F) {
	valid := generateItems(1, 1)[0]
	f.Add(slices.Concat(valid.PublicKey[:], valid.Signature[:], valid.Message))
	f.Add(make([]byte, 96))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) < 96 {
			return
		}
		item := Item{[32]byte(data), data[96:], [64]byte(data[32:])}
		var expected []int
		if !ed25519consensus.Verify(item.PublicKey[:], item.Message, item.Signature[:]) { // an independent implementation
			expected = []int{1}
		}
		checkAllVerifiers(t, []Item{valid, item}, expected)
	})
}

func BenchmarkVerifyBatch(b *testing.B) {
	for _, shape := range [][2]int{{1, 1}, {2, 2}, {8, 8}, {64, 64}, {512, 512}, {512, 128}, {512, 8}} {
		count, keyCount := shape[0], shape[1]
		b.Run(fmt.Sprintf("signatures=%d/keys=%d", count, keyCount), func(b *testing.B) {
			items := generateItems(count, keyCount)
			for b.Loop() {
				VerifyBatch(items)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*count), "µs/signature")
		})
	}
}

func BenchmarkVerifyBatchWithInvalidItems(b *testing.B) {
	for _, invalidCount := range []int{0, 1, 2, 4, 512} {
		b.Run(fmt.Sprint(invalidCount), func(b *testing.B) {
			items := generateItems(512, 512)
			for i := range invalidCount {
				items[i*len(items)/invalidCount].Message = nil
			}
			for b.Loop() {
				VerifyBatch(items)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(items)), "µs/signature")
		})
	}
}
