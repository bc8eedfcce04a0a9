package heartbeat

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/lomafreight/septet/internal/base/x25519"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// computeReferenceKey derives a Key with the standard library.
func computeReferenceKey(genesis schema.Hash, own ed25519.PrivateKey, peer schema.PublicKey) Key {
	secret := testutil.Must(x25519.ConvertPrivateKey(own).ECDH(testutil.Must(x25519.ConvertPublicKey(peer[:]))))
	return sha256.Sum256(schema.SignedMessage("heartbeat-key", genesis, secret))
}

func TestDerivedKeysEqualThoseOfThePeers(t *testing.T) {
	t.Parallel()
	genesis := schema.Hash{1}
	for peerCount := range 32 {
		own := verifytest.DeriveKey(fmt.Sprint("own ", peerCount))
		peers, expected := make([]schema.PublicKey, peerCount), make([]Key, peerCount)
		for i := range peers {
			peer := verifytest.DeriveKey(fmt.Sprint("peer ", i, " of ", peerCount))
			peers[i], expected[i] = schema.PublicKeyOf(peer), computeReferenceKey(genesis, peer, schema.PublicKeyOf(own))
		}
		deriver := NewKeyDeriver(genesis, own)
		for i, key := range deriver.DeriveKeys(peers) {
			if alone, err := deriver.DeriveKey(peers[i]); err != nil || key != expected[i] || alone != key {
				t.Fatalf("key %d of %d is %x in a group, and alone %x with the error %v, expected %x", i, peerCount, key, alone, err, expected[i])
			}
		}
	}
}

func TestPeersOfLowOrderHaveNoKey(t *testing.T) {
	t.Parallel()
	minusOne := schema.PublicKey(bytes.Repeat([]byte{0xff}, ed25519.PublicKeySize))
	minusOne[0], minusOne[31] = 0xec, 0x7f
	for order, peer := range map[int]schema.PublicKey{1: {1}, 2: minusOne, 4: {}} {
		if key, err := NewKeyDeriver(schema.Hash{}, verifytest.DeriveKey("own")).DeriveKey(peer); err == nil {
			t.Errorf("the point of order %d has the key %x, expected an error", order, key)
		}
	}
}
