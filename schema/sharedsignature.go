package schema

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/bits"

	"github.com/lomafreight/septet/internal/base/wire"
)

// MaxRequestsPerSignature bounds the requests that share one signature.
const MaxRequestsPerSignature = 1 << maxPathLength

const (
	maxPathLength = 5
	// pathMarker precedes a SignaturePath. It is not a valid count of approvals.
	pathMarker = "\xff"
)

// A pathHash is a truncated SHA-256 digest. The author draws the salt after the requests are fixed, and each
// node hashes its own number, so a forgery needs a second preimage of one given node, and not a collision.
type pathHash [16]byte

// A SignaturePath proves that a request is one of several under one signature. The n requests are the
// nodes n to 2n-1 of a Merkle tree, in which node 1 is the root and node i has the children 2i and 2i+1.
type SignaturePath struct {
	salt       [16]byte
	leafNumber uint8
	// siblings starts at the leaf's, and is zero after that of the root's child.
	siblings [maxPathLength]pathHash
}

// Wire implements the canonical encoding.
func (p *SignaturePath) Wire(c *Codec) {
	c.Fixed(p.salt[:])
	wire.Uint8(c, &p.leafNumber)
	if p.leafNumber < 2 || p.leafNumber >= 2*MaxRequestsPerSignature {
		c.Fail(fmt.Errorf("leaf number is %d, expected 2 to %d", p.leafNumber, 2*MaxRequestsPerSignature-1))
		return
	}
	for i := range bits.Len8(p.leafNumber) - 1 {
		c.Fixed(p.siblings[i][:])
	}
}

// hashNode hashes a request ID if isLeaf, and otherwise the hashes of two children.
func hashNode(salt *[16]byte, number uint8, isLeaf bool, first, second pathHash) pathHash {
	input := [50]byte{16: number}
	if isLeaf {
		input[17] = 1
	}
	copy(input[:], salt[:])
	copy(input[18:], first[:])
	copy(input[34:], second[:])
	digest := sha256.Sum256(input[:])
	return pathHash(digest[:])
}

func hashLeaf(salt *[16]byte, number uint8, id Hash) pathHash {
	return hashNode(salt, number, true, pathHash(id[:16]), pathHash(id[16:]))
}

// ComputeRoot returns the salt and the root hash of the tree in which the request with id has this path.
func (p *SignaturePath) ComputeRoot(id Hash) (saltedRoot Hash) {
	return new(PathCache).ComputeRoot(p, id)
}

// A PathCache holds the last inner node of each number, so that the consecutive requests of one tree take two hashes
// each, and not six. It changes no result. The zero value is empty.
type PathCache struct {
	nodes [MaxRequestsPerSignature]struct {
		salt                [16]byte
		first, second, hash pathHash
		isValid             bool
	}
}

// ComputeRoot is that of SignaturePath.
func (c *PathCache) ComputeRoot(p *SignaturePath, id Hash) (saltedRoot Hash) {
	hash := hashLeaf(&p.salt, p.leafNumber, id)
	for i, number := 0, p.leafNumber; number > 1; i, number = i+1, number/2 {
		first, second, node := hash, p.siblings[i], &c.nodes[number/2]
		if number%2 == 1 {
			first, second = second, first
		}
		if !node.isValid || node.salt != p.salt || node.first != first || node.second != second {
			node.salt, node.first, node.second, node.isValid = p.salt, first, second, true
			node.hash = hashNode(&p.salt, number/2, false, first, second)
		}
		hash = node.hash
	}
	return Hash(append(append(saltedRoot[:0], p.salt[:]...), hash[:]...))
}

// RequestTreeMessage returns what an author signs for the requests whose paths lead to saltedRoot.
func RequestTreeMessage(genesis, saltedRoot Hash) []byte {
	return SignedMessage("request-tree", genesis, saltedRoot[:])
}

// SignRequests sets Signature and Path of requests, which must be author's and within their size limits. Up
// to MaxRequestsPerSignature consecutive ones share a signature, so more than one need state version 2.
// Once any of those is published, each can be submitted by whoever knows its fields.
func SignRequests(genesis Hash, author ed25519.PrivateKey, requests ...*Request) {
	for treeCount := (len(requests) + MaxRequestsPerSignature - 1) / MaxRequestsPerSignature; treeCount > 0; treeCount-- {
		leafCount := len(requests) / treeCount
		signTree(genesis, author, requests[:leafCount])
		requests = requests[leafCount:]
	}
}

func signTree(genesis Hash, author ed25519.PrivateKey, requests []*Request) {
	leafCount := uint8(len(requests))
	if leafCount == 1 {
		requests[0].Signature, requests[0].Path = Sign(author, RequestMessage(genesis, requests[0].ID(genesis))), nil
		return
	}
	var salt [16]byte
	rand.Read(salt[:])
	var nodes [2 * MaxRequestsPerSignature]pathHash
	for i, request := range requests {
		nodes[int(leafCount)+i] = hashLeaf(&salt, leafCount+uint8(i), request.ID(genesis))
	}
	for number := leafCount - 1; number >= 1; number-- {
		nodes[number] = hashNode(&salt, number, false, nodes[2*number], nodes[2*number+1])
	}
	signature := Sign(author, RequestTreeMessage(genesis, Hash(append(salt[:], nodes[1][:]...))))
	for i, request := range requests {
		path := &SignaturePath{salt: salt, leafNumber: leafCount + uint8(i)}
		for level, number := 0, path.leafNumber; number > 1; level, number = level+1, number/2 {
			path.siblings[level] = nodes[number^1]
		}
		request.Signature, request.Path = signature, path
	}
}
