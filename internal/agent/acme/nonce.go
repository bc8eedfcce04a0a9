package acme

import (
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"sync"
)

// maxNonceCount is how many later responses a nonce outlasts. A client retries with a new one.
const maxNonceCount = 4096

// A nonceSet holds the latest nonces that are unused. Its zero value is empty.
type nonceSet struct {
	mutex     sync.Mutex
	unused    map[string]bool
	ring      [maxNonceCount]string
	nextIndex int
}

func (s *nonceSet) createNonce() string {
	nonce := generateID()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unused == nil {
		s.unused = map[string]bool{}
	}
	delete(s.unused, s.ring[s.nextIndex])
	s.unused[nonce], s.ring[s.nextIndex], s.nextIndex = true, nonce, (s.nextIndex+1)%maxNonceCount
	return nonce
}

// consumeNonce returns the problem of section 6.5 of RFC 8555, unless nonce was unused.
func (s *nonceSet) consumeNonce(nonce string) error {
	if _, err := base64.RawURLEncoding.DecodeString(nonce); err != nil {
		return newMalformedProblem("nonce %q is not unpadded base64url", nonce)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.unused[nonce] {
		return newProblem(http.StatusBadRequest, "badNonce", "nonce %q is unknown or has been used", nonce)
	}
	delete(s.unused, nonce)
	return nil
}

// generateID returns 128 random bits in canonical base64url, since clients decode and re-encode nonces.
func generateID() string {
	var id [16]byte
	rand.Read(id[:])
	return base64.RawURLEncoding.EncodeToString(id[:])
}
