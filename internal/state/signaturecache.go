package state

import (
	"crypto/rand"
	"crypto/sha256"
	"sync"

	"github.com/lomafreight/septet/schema"
)

// signatureGenerationSize is at least one signature for each of 250,000 hosts, and takes 9 MB. Fair queues serve the hosts
// of a burst in turn, so the signatures of all other hosts can arrive between two requests of one signature.
const signatureGenerationSize = 1 << 18

// A sharedSignature is all that determines whether the signature of a tree of requests is valid.
type sharedSignature struct {
	author     schema.PublicKey
	saltedRoot schema.Hash
	signature  schema.Signature
}

// A signatureDigest is a truncated SHA-256 digest of digestSalt and a sharedSignature.
type signatureDigest [16]byte

// digestSalt is secret, so that nobody can search for a valid and an invalid signature with the same signatureDigest.
var digestSalt = rand.Text()

func (s *sharedSignature) computeDigest() signatureDigest {
	input := append(make([]byte, 0, 3*sha256.BlockSize), digestSalt...)
	input = append(input, s.author[:]...)
	input = append(input, s.saltedRoot[:]...)
	digest := sha256.Sum256(append(input, s.signature[:]...))
	return signatureDigest(digest[:])
}

// A SignatureCache holds two generations of valid shared signatures of one genesis, so that each is
// checked once although its requests arrive apart. It changes no result. The zero value is empty, and
// it is safe for concurrent use.
type SignatureCache struct {
	mutex             sync.Mutex
	current, previous map[signatureDigest]bool
}

func (c *SignatureCache) hasSignature(digest signatureDigest) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current[digest] || c.previous[digest]
}

func (c *SignatureCache) addSignature(digest signatureDigest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == signatureGenerationSize {
		c.current, c.previous = map[signatureDigest]bool{}, c.current
	}
	c.current[digest] = true
}
