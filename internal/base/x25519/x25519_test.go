package x25519

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
)

func deriveTestKey(label string) (ed25519.PrivateKey, [ed25519.PublicKeySize]byte) {
	seed := sha256.Sum256([]byte(label))
	key := ed25519.NewKeyFromSeed(seed[:])
	return key, [ed25519.PublicKeySize]byte(key[ed25519.SeedSize:])
}

func computeReferenceSecret(own ed25519.PrivateKey, peer [ed25519.PublicKeySize]byte) ([]byte, error) {
	public, err := ConvertPublicKey(peer[:])
	if err != nil {
		return nil, err
	}
	return ConvertPrivateKey(own).ECDH(public)
}

func TestSharedSecretEqualsThatOfTheStandardLibrary(t *testing.T) {
	t.Parallel()
	for number := range 500 {
		own, ownPublic := deriveTestKey(fmt.Sprint("own ", number))
		peer, peerPublic := deriveTestKey(fmt.Sprint("peer ", number))
		expected, err := computeReferenceSecret(peer, ownPublic)
		if err != nil {
			t.Fatal(err)
		}
		if secret, err := DeriveScalar(own).ComputeSharedSecret(peerPublic); err != nil || !bytes.Equal(secret, expected) {
			t.Fatalf("pair %d has the secret %x and the error %v, expected %x", number, secret, err, expected)
		}
	}
}

func TestKeysOfLowOrderHaveNoSharedSecret(t *testing.T) {
	t.Parallel()
	own, _ := deriveTestKey("own")
	minusOne := [ed25519.PublicKeySize]byte(bytes.Repeat([]byte{0xff}, ed25519.PublicKeySize))
	minusOne[0], minusOne[31] = 0xec, 0x7f
	for order, peer := range map[int][ed25519.PublicKeySize]byte{1: {1}, 2: minusOne, 4: {}} {
		if secret, err := DeriveScalar(own).ComputeSharedSecret(peer); err == nil {
			t.Errorf("the point of order %d has the secret %x, expected an error", order, secret)
		}
	}
}

func BenchmarkSharedSecret(b *testing.B) {
	own, _ := deriveTestKey("own")
	_, peer := deriveTestKey("peer")
	b.Run("scalar", func(b *testing.B) {
		for scalar := DeriveScalar(own); b.Loop(); {
			_, _ = scalar.ComputeSharedSecret(peer)
		}
	})
	b.Run("ecdh", func(b *testing.B) {
		for private := ConvertPrivateKey(own); b.Loop(); {
			public, _ := ConvertPublicKey(peer[:])
			_, _ = private.ECDH(public)
		}
	})
}
