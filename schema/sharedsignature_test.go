package schema_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func signTogether(count int) []*schema.Request {
	key, requests := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]*schema.Request, count)
	for i := range requests {
		requests[i] = &schema.Request{Author: schema.PublicKeyOf(key), Sequence: uint64(i), Operation: &schema.RenewEnrolment{}}
	}
	schema.SignRequests(schema.Hash{1}, key, requests...)
	return requests
}

func hasValidSharedSignature(request *schema.Request) bool {
	genesis := schema.Hash{1}
	return request.Path != nil && ed25519.Verify(request.Author[:], schema.RequestTreeMessage(genesis, request.Path.ComputeRoot(request.ID(genesis))), request.Signature[:])
}

func TestEachRequestOfASharedSignatureVerifiesAlone(t *testing.T) {
	for _, count := range []int{2, 3, 5, 17, 31, 32, 33, 65} {
		signatures := map[schema.Signature]bool{}
		for i, signed := range signTogether(count) {
			request, err := schema.ParseRequest(signed.Marshal())
			if err != nil || !hasValidSharedSignature(request) || !bytes.Equal(request.Marshal(), signed.Marshal()) {
				t.Fatalf("request %d of %d does not verify after decoding, error %v", i, count, err)
			}
			signatures[request.Signature] = true
		}
		if expected := (count + 31) / 32; len(signatures) != expected {
			t.Errorf("%d requests have %d signatures, expected %d", count, len(signatures), expected)
		}
	}
}

func TestSharedSignatureCoversEveryBit(t *testing.T) {
	encoded := signTogether(5)[3].Marshal()
	for bit := range 8 * len(encoded) {
		corrupted := slices.Clone(encoded)
		corrupted[bit/8] ^= 1 << (bit % 8)
		if request, err := schema.ParseRequest(corrupted); err == nil && hasValidSharedSignature(request) {
			t.Errorf("the request verifies with bit %d flipped", bit)
		}
	}
}

func TestPathCacheGivesTheSameRootForEveryCorruption(t *testing.T) {
	requests, genesis := signTogether(7), schema.Hash{1}
	encoded := requests[3].Marshal()
	var cache schema.PathCache
	for bit := range 8 * len(encoded) {
		corrupted := slices.Clone(encoded)
		corrupted[bit/8] ^= 1 << (bit % 8)
		cache.ComputeRoot(requests[bit%7].Path, requests[bit%7].ID(genesis))
		if request, err := schema.ParseRequest(corrupted); err == nil && request.Path != nil &&
			cache.ComputeRoot(request.Path, request.ID(genesis)) != request.Path.ComputeRoot(request.ID(genesis)) {
			t.Errorf("the cache changes the root with bit %d flipped", bit)
		}
	}
}

// This follows docs/formats.md, for the second of three requests.
func TestSharedSignatureMatchesItsSpecification(t *testing.T) {
	genesis, requests := schema.Hash{1}, signTogether(3)
	_, path, _ := bytes.Cut(requests[1].Marshal(), requests[1].Signature[:])
	salt := path[1:17]
	hashNode := func(number, isLeaf byte, content ...[]byte) []byte {
		digest := sha256.Sum256(slices.Concat(salt, []byte{number, isLeaf}, slices.Concat(content...)))
		return digest[:16]
	}
	hashLeaf := func(number byte) []byte { return hashNode(number, 1, new(requests[number-3].ID(genesis))[:]) }
	if expected := slices.Concat([]byte{0xff}, salt, []byte{4}, hashLeaf(5), hashLeaf(3), []byte{0}); !bytes.Equal(path, expected) {
		t.Errorf("the signature is followed by %x, expected %x", path, expected)
	}
	root := hashNode(1, 0, hashNode(2, 0, hashLeaf(4), hashLeaf(5)), hashLeaf(3))
	if !ed25519.Verify(requests[1].Author[:], slices.Concat([]byte("septet/v1/request-tree\x00"), genesis[:], salt, root), requests[1].Signature[:]) {
		t.Error("the signature is not that of the specified root")
	}
	if bytes.Contains(signTogether(3)[1].Marshal(), salt) {
		t.Error("two trees have the same salt")
	}
}
