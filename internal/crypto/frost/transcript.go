package frost

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/scratch"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/batchhash"
	"github.com/lomafreight/septet/internal/crypto/curve"
	"github.com/lomafreight/septet/schema"
)

const (
	// nonceHashDomain is short enough for the input to be one block of SHA-256.
	nonceHashDomain   = "septet/v1/nonce-hash/"
	nonceDigestDomain = "septet/v1/nonce-digest/"
	transcriptDomain  = "septet/v1/signing-transcript/"
)

var (
	bytePool scratch.Pool[byte]
	hashPool scratch.Pool[schema.Hash]
)

// hashNoncePoints sets hashes to the commitment of signer to each point, which determines the point if that decodes.
func hashNoncePoints(hashes []schema.Hash, signer schema.MemberID, points []Eighth) {
	const groupLength = 16
	var inputs [groupLength][len(nonceHashDomain) + 2 + 32]byte
	var messages [groupLength][]byte
	for i := range inputs {
		binary.BigEndian.AppendUint16(append(inputs[i][:0], nonceHashDomain...), uint16(signer))
		messages[i] = inputs[i][:]
	}
	for start := 0; start < len(points); start += groupLength {
		group := points[start:min(start+groupLength, len(points))]
		for i := range group {
			*(*[32]byte)(inputs[i][len(nonceHashDomain)+2:]) = (*curve.Affine)(&group[i]).Bytes()
		}
		batchhash.Sum256(hashes[start:], messages[:len(group)])
	}
}

// DigestNonceHashes returns one signer's commitment to a session, given its nonce hash for each input.
func DigestNonceHashes(hashes []schema.Hash) schema.Hash {
	borrowed := bytePool.Borrow(len(nonceDigestDomain) + sha256.Size*len(hashes))
	defer borrowed.Release()
	input := append(borrowed.Elements[:0], nonceDigestDomain...)
	for i := range hashes {
		input = append(input, hashes[i][:]...)
	}
	return sha256.Sum256(input)
}

// An Opening reveals a signer's nonce point for each input of one Transcript.
type Opening struct {
	Points []Eighth
	Proof  TranscriptProof
}

// Wire implements the canonical encoding.
func (o *Opening) Wire(c *wire.Codec) {
	wire.List(c, &o.Points, MaxInputCount)
	o.Proof.Wire(c)
}

// MaxInputCount bounds the inputs of a Transcript.
const MaxInputCount = 256

// A Transcript fixes the signers, the inputs and all nonces of a commit-reveal session before any
// nonce point is known.
type Transcript struct {
	signers      *SignerSet
	inputs       []Input
	nonceDigests []schema.Hash // one per signer
	digest       schema.Hash
	// ownOpening is that of the signer at ownIndex, which is -1 before OpenNonces.
	ownOpening Opening
	ownIndex   int
}

// NewTranscript retains inputs, which must not be empty, and nonceDigests, which are untrusted: the
// result of DigestNonceHashes for each signer.
func NewTranscript(signers *SignerSet, inputs []Input, nonceDigests []schema.Hash) (*Transcript, error) {
	if len(nonceDigests) != len(signers.ids) {
		return nil, fmt.Errorf("nonce digests of %d signers, expected %d", len(nonceDigests), len(signers.ids))
	}
	hash := sha256.New()
	hash.Write(slices.Concat([]byte(transcriptDomain), signers.encoding))
	for i := range nonceDigests {
		hash.Write(nonceDigests[i][:])
	}
	var header []byte
	for _, input := range inputs {
		header = binary.BigEndian.AppendUint64(append(header[:0], input.Key.encoding[:]...), uint64(len(input.Message)))
		hash.Write(header)
		hash.Write(input.Message)
	}
	return &Transcript{signers: signers, inputs: inputs, nonceDigests: nonceDigests, digest: schema.Hash(hash.Sum(nil)), ownIndex: -1}, nil
}

// OpenNonces returns the Opening of nonces, which are from GenerateHashedNonces, or an error unless this
// Transcript has their digest. From then on they must sign with its Batch or never. Share is that of the
// first input's key.
func (t *Transcript) OpenNonces(share *SecretShare, nonces []NonceBlock) (Opening, error) {
	ownIndex, err := t.signers.findSigner(share.ID)
	if err != nil {
		return Opening{}, err
	}
	points := make([]Eighth, 0, len(t.inputs))
	for i := range nonces {
		points = append(points, nonces[i].listUnusedPoints()...)
	}
	if err := t.checkNonceDigest(ownIndex, points); err != nil {
		return Opening{}, err
	}
	t.ownIndex, t.ownOpening = ownIndex, Opening{points, t.getVerificationShare(ownIndex).proveTranscript(share, t.digest)}
	return t.ownOpening, nil
}

func (t *Transcript) checkNonceDigest(signer int, points []Eighth) error {
	hashes := hashPool.Borrow(len(points))
	defer hashes.Release()
	if hashNoncePoints(hashes.Elements, t.signers.ids[signer], points); DigestNonceHashes(hashes.Elements) != t.nonceDigests[signer] {
		return errors.New("nonce points do not have the committed digest")
	}
	return nil
}

func (t *Transcript) getVerificationShare(signer int) *verificationShare {
	return t.inputs[0].Key.verificationShares[t.signers.ids[signer]]
}

// VerifyOpenings returns the Batch to sign with, or an error unless every signer has opened the nonces of
// this Transcript for this Transcript. It retains openings, in which it overwrites the caller's own.
func (t *Transcript) VerifyOpenings(openings []Opening) (*Batch, error) {
	if len(openings) != len(t.signers.ids) {
		return nil, fmt.Errorf("openings of %d signers, expected %d", len(openings), len(t.signers.ids))
	}
	if t.ownIndex >= 0 {
		openings[t.ownIndex] = t.ownOpening
	}
	b := allocateBatch(t.signers, t.inputs)
	b.openings = openings
	for signer, id := range t.signers.ids {
		if err := t.addOpening(signer, &openings[signer], b.groupCommitments, signer == 0); err != nil {
			return nil, fmt.Errorf("opening of member %d: %w", id, err)
		}
	}
	for i := range b.groupCommitments {
		b.groupCommitments[i].MultiplyByCofactor(&b.groupCommitments[i])
	}
	b.deriveChallenges(t.inputs, curve.Normalize(b.groupCommitments))
	return b, nil
}

// addOpening checks an opening, and adds its points to sums, which are uninitialized if isFirst.
func (t *Transcript) addOpening(signer int, opening *Opening, sums []curve.Point, isFirst bool) error {
	if len(opening.Points) != len(t.inputs) {
		return fmt.Errorf("%d nonce points for %d inputs", len(opening.Points), len(t.inputs))
	}
	if signer != t.ownIndex {
		if !t.getVerificationShare(signer).verifyTranscript(&opening.Proof, t.digest) {
			return errors.New("proof is not for this transcript")
		}
		if err := t.checkNonceDigest(signer, opening.Points); err != nil {
			return err
		}
	}
	addPoint := (*Eighth).addTo
	if isFirst {
		addPoint = (*Eighth).decode
	}
	for i := range opening.Points {
		if err := addPoint(&opening.Points[i], &sums[i]); err != nil {
			return fmt.Errorf("nonce point %d: %w", i, err)
		}
	}
	return nil
}

// FindCulprits returns the signers whose openings made VerifyOpenings fail.
func (t *Transcript) FindCulprits(openings []Opening) (culprits []schema.MemberID) {
	for signer, id := range t.signers.ids {
		if t.addOpening(signer, &openings[signer], make([]curve.Point, len(t.inputs)), true) != nil {
			culprits = append(culprits, id)
		}
	}
	return culprits
}
