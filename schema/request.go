package schema

import (
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
)

// Limits on a request.
const (
	MaxRequestLength = 32 << 10
	// MaxValidity bounds how far a request's Expiry may lie ahead of the log's age.
	MaxValidity = time.Hour
	// MaxAdminValidity replaces MaxValidity for admins, who collect signatures offline.
	MaxAdminValidity = 30 * 24 * time.Hour
)

// sequenceCounterBits is the width of the part of a sequence number that counts requests.
const sequenceCounterBits = 20

// NextSequence returns the sequence number that follows previous for an author that has seen a
// committed head of logSize entries. It exceeds that of every request in that head, so authors
// need neither a clock nor stored state.
func NextSequence(previous uint64, logSize int64) uint64 {
	return max(previous+1, uint64(logSize)<<sequenceCounterBits)
}

// DrawSequenceAndExpiry returns the Sequence and the Expiry of a new request, for an author whose last sequence
// number is previous, who has read the state of logSize entries, and whose latest head has seal.
//
// Both are partly random. Otherwise two processes with the same head would give the same operation the same ID,
// and the second would get the receipt of the first. The expiry is early by up to a sixteenth of validity, and by
// at most a minute.
func DrawSequenceAndExpiry(previous uint64, logSize int64, seal *Seal, validity time.Duration) (sequence uint64, expiry time.Duration) {
	return DrawSequenceAndExpiryFrom(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), previous, logSize, seal, validity)
}

// DrawSequenceAndExpiryFrom is DrawSequenceAndExpiry with the caller's random source.
func DrawSequenceAndExpiryFrom(random *rand.Rand, previous uint64, logSize int64, seal *Seal, validity time.Duration) (sequence uint64, expiry time.Duration) {
	sequence = NextSequence(previous, logSize)
	// Under state version 1, only an equal sequence number keeps a withheld request from undoing a later one with the same head.
	if sequence == NextSequence(0, logSize) && seal.StateVersion > 1 {
		sequence += random.Uint64N(1 << (sequenceCounterBits - 1))
	}
	return sequence, (seal.Age + validity - time.Duration(random.Int64N(int64(min(max(validity, 0)/16, time.Minute)+1)))).Truncate(time.Millisecond)
}

// SequenceLogSize returns the log size that the author of sequence claims to have seen.
func SequenceLogSize(sequence uint64) int64 { return int64(sequence >> sequenceCounterBits) }

// A Request is an operation with the signatures that authorize it. It holds no secret.
type Request struct {
	// Author is a host, token, operator, admin or member key.
	Author PublicKey
	// Sequence orders the requests on one object: a delayed request cannot undo a later one.
	Sequence uint64
	// Expiry is the last log age at which the request can commit.
	Expiry time.Duration
	// Generation is that of the head by which the author has dated the request. The sequence number cannot
	// show that a request is of a dropped branch whose size is unknown.
	Generation uint64
	Operation  Operation

	// Signature is the author's, and Approvals are those of further admins or of a key that the
	// operation registers. All sign the request's ID, which does not depend on them.
	Signature Signature
	Approvals []Approval
	// Path is nil unless Signature covers several requests. The author has then signed its root.
	Path *SignaturePath
}

// requestBody is the signed part of a Request.
type requestBody Request

func (r *requestBody) Wire(c *Codec) {
	c.Version(FormatVersion)
	r.Author.Wire(c)
	wire.Uint64(c, &r.Sequence)
	WireDuration(c, &r.Expiry)
	codeOptionalNumber(c, "generation", &r.Generation) // no operation has the tag 0xff
	operations.Code(c, &r.Operation)
}

// Wire implements the canonical encoding.
func (r *Request) Wire(c *Codec) {
	(*requestBody)(r).Wire(c)
	r.Signature.Wire(c)
	hasPath := r.Path != nil
	c.Marker(&hasPath, pathMarker)
	if c.Decoding() {
		r.Path = nil
		if hasPath {
			r.Path = new(SignaturePath)
		}
	}
	if hasPath {
		r.Path.Wire(c)
	}
	wire.List(c, &r.Approvals, MaxAdmins)
}

// NewRequest is NewRequestInGeneration for a log that has had no recovery.
func NewRequest(genesis Hash, author ed25519.PrivateKey, sequence uint64, expiry time.Duration, operation Operation) (*Request, error) {
	return NewRequestInGeneration(genesis, 0, author, sequence, expiry, operation)
}

// NewRequestInGeneration returns a request signed by author, or an error if operation exceeds a size limit.
func NewRequestInGeneration(genesis Hash, generation uint64, author ed25519.PrivateKey, sequence uint64, expiry time.Duration, operation Operation) (*Request, error) {
	request := &Request{Author: PublicKeyOf(author), Sequence: sequence, Expiry: expiry.Truncate(time.Millisecond), Generation: generation, Operation: operation}
	if _, err := wire.Encode(request); err != nil {
		return nil, invalid.Errorf("encode %T: %w", operation, err)
	}
	SignRequests(genesis, author, request)
	return request, nil
}

// ParseRequest decodes a request. It checks neither signatures nor authorization.
func ParseRequest(data []byte) (*Request, error) {
	if len(data) > MaxRequestLength {
		return nil, invalid.Errorf("request has %d bytes, expected at most %d", len(data), MaxRequestLength)
	}
	request := new(Request)
	if err := wire.Unmarshal(data, request); err != nil {
		return nil, invalid.MarkError(err)
	}
	return request, nil
}

// Marshal returns the request's encoding.
func (r *Request) Marshal() []byte { return wire.Marshal(r) }

// ID returns the hash of the signed part.
func (r *Request) ID(genesis Hash) Hash {
	return wire.Hash(appendMessagePrefix(make([]byte, 0, 64), "request", genesis), (*requestBody)(r))
}

// Approve adds the signature of key.
func (r *Request) Approve(genesis Hash, key ed25519.PrivateKey) {
	r.Approvals = append(r.Approvals, Approval{PublicKeyOf(key), Sign(key, RequestMessage(genesis, r.ID(genesis)))})
}

// Signers returns the author's key, then those of the approvals.
func (r *Request) Signers() []PublicKey {
	signers := []PublicKey{r.Author}
	for _, approval := range r.Approvals {
		signers = append(signers, approval.Key)
	}
	return signers
}

// RequestMessage returns what the signers of the request with id sign.
func RequestMessage(genesis, id Hash) []byte { return SignedMessage("request-id", genesis, id[:]) }
