package state

import (
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/edsig"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// Limits on a batch.
const (
	MaxBatchLength   = 1 << 20
	MaxBatchRequests = 8192
	// MaxBatchEntries adds a root entry, the revocation list entries, the bundle entry and the seal.
	MaxBatchEntries = MaxBatchRequests + schema.MaxSigningRoots + 3
	// BatchOverhead and RequestOverhead are the bytes that the encoding adds per batch and per request.
	BatchOverhead   = 13
	RequestOverhead = 2
	// MaxAgeOverhead is added by a batch that has a MaxAge.
	MaxAgeOverhead = 9
)

// A Batch is the payload of one consensus slot. The zero Batch is the null batch.
type Batch struct {
	Proposer schema.MemberID
	Time     schema.Timestamp
	// MaxAge, unless 0, is the log age beyond which Time does not advance it. It needs Rules.LimitsAgePerBatch.
	MaxAge time.Duration
	// Requests may hold invalid requests and duplicates, which execution skips.
	Requests [][]byte
}

// Wire implements the canonical encoding.
func (b *Batch) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	b.Proposer.Wire(c)
	b.Time.Wire(c)
	hasMaxAge := b.MaxAge != 0
	if c.Marker(&hasMaxAge, "\xff"); hasMaxAge { // no request count starts with 0xff
		schema.WireDuration(c, &b.MaxAge)
		if b.MaxAge <= 0 {
			c.Fail(fmt.Errorf("batch has the maximum age %v, expected a positive one", b.MaxAge))
		}
	} else if c.Decoding() {
		b.MaxAge = 0
	}
	wire.ByteStrings(c, &b.Requests, MaxBatchRequests, schema.MaxRequestLength)
}

// ParseBatch decodes a slot's payload. The empty payload is the null batch.
func ParseBatch(payload []byte) (*Batch, error) {
	if len(payload) > MaxBatchLength {
		return nil, fmt.Errorf("batch has %d bytes, expected at most %d", len(payload), MaxBatchLength)
	}
	batch := new(Batch)
	if len(payload) == 0 {
		return batch, nil
	}
	if err := wire.Unmarshal(payload, batch); err != nil {
		return nil, err
	}
	return batch, nil
}

// A VerifiedRequest is a request with the result of every check that needs no state. It is
// immutable. Copies of one request can differ in their signatures and so in Refusal: never cache a
// VerifiedRequest by ID alone.
type VerifiedRequest struct {
	// Request is nil, and ID is zero, if the input could not be decoded.
	*schema.Request
	ID schema.Hash
	// Refusal is nil if the request is well formed and all its signatures are valid.
	Refusal *schema.Refusal

	// targetKey is that of the instance which the request is about, or zero. Hashing it here takes it off the serial path.
	targetKey trie.Key
	// logged is nil unless a replay has found the request in a certificate entry with the right TBS hash.
	logged *loggedCertificate
}

// VerifyRequests runs the stateless checks and returns one result per input. It is the expensive
// part of execution, and is safe to call concurrently on parts of a batch.
func VerifyRequests(genesis schema.Hash, encoded [][]byte) []VerifiedRequest {
	return new(SignatureCache).VerifyRequests(genesis, encoded)
}

// VerifyRequests is the function of that name, and skips the signatures that c holds.
func (c *SignatureCache) VerifyRequests(genesis schema.Hash, encoded [][]byte) []VerifiedRequest {
	requests := make([]VerifiedRequest, len(encoded))
	for i, data := range encoded {
		request, err := schema.ParseRequest(data)
		if err != nil {
			requests[i].Refusal = schema.Refuse(schema.Malformed, "%v", err)
			continue
		}
		requests[i] = checkSyntax(genesis, request)
	}
	c.checkCryptography(genesis, requests)
	return requests
}

func checkSyntax(genesis schema.Hash, request *schema.Request) VerifiedRequest {
	verified := VerifiedRequest{Request: request, ID: request.ID(genesis)}
	if name := schema.GetTargetName(request.Operation); name != nil {
		verified.targetKey = makeInstanceKey(*name)
	}
	if err := validateOperation(request.Operation); err != nil {
		verified.Refusal = schema.Refuse(schema.Malformed, "%v", err)
	} else if _, isIssue := request.Operation.(*schema.Issue); request.Path != nil && !isIssue {
		verified.Refusal = schema.Refuse(schema.Malformed, "only a certificate request may have a shared signature")
	}
	return verified
}

// checkCryptography sets the Refusal of each request with an invalid key or signature.
func (c *SignatureCache) checkCryptography(genesis schema.Hash, requests []VerifiedRequest) {
	var items []edsig.Item
	// A dependency says that a request is valid only if an item is.
	type dependency struct{ requestIndex, itemIndex int }
	dependencies := make([]dependency, 0, len(requests))
	addItem := func(requestIndex int, key schema.PublicKey, message []byte, signature schema.Signature) {
		dependencies = append(dependencies, dependency{requestIndex, len(items)})
		items = append(items, edsig.Item{PublicKey: key, Message: message, Signature: signature})
	}
	sharedItems := map[signatureDigest]int{}
	var paths schema.PathCache
	const noRun, cachedRun = -1, -2
	findSharedItem := func(shared sharedSignature) int {
		digest := shared.computeDigest()
		if itemIndex, found := sharedItems[digest]; found {
			return itemIndex
		}
		if c.hasSignature(digest) {
			return cachedRun
		}
		sharedItems[digest] = len(items)
		items = append(items, edsig.Item{PublicKey: shared.author, Message: schema.RequestTreeMessage(genesis, shared.saltedRoot), Signature: shared.signature})
		return len(items) - 1
	}
	// The requests of one signature are mostly adjacent, and then need one lookup.
	run, runItemIndex := sharedSignature{}, noRun
	for i := range requests {
		request := &requests[i]
		if request.Refusal != nil {
			continue
		}
		if err := validateNewKey(request.Operation); err != nil {
			request.Refusal = schema.Refuse(schema.Malformed, "%v", err)
			continue
		}
		if request.Path == nil {
			addItem(i, request.Author, schema.RequestMessage(genesis, request.ID), request.Signature)
		} else {
			if shared := (sharedSignature{request.Author, paths.ComputeRoot(request.Path, request.ID), request.Signature}); runItemIndex == noRun || shared != run {
				run, runItemIndex = shared, findSharedItem(shared)
			}
			if runItemIndex != cachedRun {
				dependencies = append(dependencies, dependency{i, runItemIndex})
			}
		}
		for _, approval := range request.Approvals {
			addItem(i, approval.Key, schema.RequestMessage(genesis, request.ID), approval.Signature)
		}
		if o, isRecordLoss := request.Operation.(*schema.RecordLoss); isRecordLoss {
			for _, approval := range o.Recovery.Approvals {
				addItem(i, approval.Key, o.Recovery.ApprovalMessage(genesis), approval.Signature)
			}
		}
	}
	isInvalid := make([]bool, len(items))
	for _, itemIndex := range edsig.VerifyBatch(items) {
		isInvalid[itemIndex] = true
	}
	for _, d := range dependencies {
		if isInvalid[d.itemIndex] {
			requests[d.requestIndex].Refusal = schema.Refuse(schema.Unauthorized,
				"signature by key %s is invalid for genesis %s", schema.PublicKey(items[d.itemIndex].PublicKey), genesis)
		}
	}
	for digest, itemIndex := range sharedItems {
		if !isInvalid[itemIndex] {
			c.addSignature(digest)
		}
	}
}
