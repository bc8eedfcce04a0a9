package issuer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// A Sharing is one generation of shares of the two keys, which have the same members and threshold.
type Sharing struct {
	ID                uint64 // increases with each resharing
	CAGroup, LogGroup *frost.Group
	// CAShare and LogShare are both nil if this replica holds no shares. SetSharing copies them.
	CAShare, LogShare *frost.SecretShare
}

// secretShares holds the share of the key that signs each Kind.
type secretShares [kindCount]frost.SecretShare

// An activeSharing is a Sharing that is checked and prepared for signing.
type activeSharing struct {
	id         uint64
	group      *frost.Group // for the members and the threshold
	keys       [kindCount]*frost.Key
	hasShares  bool
	shares     secretShares
	signerSets boundedMap[string, *frost.SignerSet]
	// firstID is random. Sessions and nonce blocks count from it, so that one of an earlier boot or
	// sharing is not mistaken for a current one, which would look like an invalid share.
	firstID, lastSession uint64
}

func newActiveSharing(config Config, sharing Sharing) (*activeSharing, error) {
	ca, log := sharing.CAGroup, sharing.LogGroup
	if ca == nil || log == nil || ca.Threshold != log.Threshold ||
		!slices.EqualFunc(ca.Members, log.Members, func(a, b frost.Member) bool { return a.ID == b.ID }) {
		return nil, errors.New("CAGroup and LogGroup must have the same members and threshold")
	}
	active := &activeSharing{id: sharing.ID, group: ca, hasShares: sharing.CAShare != nil || sharing.LogShare != nil}
	active.signerSets.capacity = 256
	shares := [kindCount]*frost.SecretShare{Certificate: sharing.CAShare, Head: sharing.LogShare}
	for kind, group := range [kindCount]*frost.Group{Certificate: ca, Head: log} {
		var err error
		active.keys[kind], err = frost.NewKey(group)
		if err != nil {
			return nil, err
		}
		if !active.hasShares {
			continue
		}
		if shares[kind] == nil || shares[kind].ID != config.Self {
			return nil, fmt.Errorf("CAShare and LogShare must both belong to member %d", config.Self)
		}
		if err := group.CheckShare(shares[kind]); err != nil {
			return nil, err
		}
		active.shares[kind] = *shares[kind]
	}
	var seed [8]byte
	if _, err := io.ReadFull(config.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read random source: %w", err)
	}
	active.firstID = binary.BigEndian.Uint64(seed[:])
	active.lastSession = active.firstID
	return active, nil
}

// getSignerSet caches frost.NewSignerSet, whose scalar inversions cost more than a signature share.
func (s *activeSharing) getSignerSet(ids []schema.MemberID) (*frost.SignerSet, error) {
	key := make([]byte, 0, 2*frost.MaxMembers)
	for _, id := range ids {
		key = binary.BigEndian.AppendUint16(key, uint16(id))
	}
	if set, found := s.signerSets.get(string(key)); found {
		return set, nil
	}
	set, err := frost.NewSignerSet(s.group, ids)
	if err == nil {
		s.signerSets.put(string(key), set)
	}
	return set, err
}

// A signingJob is the computation that a SignRequest asks of a signer or of its coordinator. It
// owns copies of its secrets, so the loop may erase the sharing while the job runs.
type signingJob struct {
	request *SignRequest
	// commitments, indexed by signer and target, is nil except at the coordinator, whose job completes
	// request with their sums and the group commitments.
	commitments [][]frost.Commitment
	signers     *frost.SignerSet
	keys        [kindCount]*frost.Key
	secrets     secretShares
	nonces      []frost.NonceBlock // nil at a coordinator that is not a signer

	batch  *frost.Batch
	shares []edwards25519.Scalar
}

// A session may have one message of more than maxShortMessageLength bytes, which only a CRL has. A
// signer hashes every message, so a request of a few kilobytes could otherwise cost it seconds.
const maxShortMessageLength = 16 << 10

var errSecondLongMessage = fmt.Errorf("session has another message of more than %d bytes", maxShortMessageLength)

// A targetError reports a target that the host does not allow to be signed.
type targetError struct {
	target Target
	cause  error
}

func (e *targetError) Error() string {
	return fmt.Sprintf("target of kind %d at index %d: %v", e.target.Kind, e.target.Index, e.cause)
}

func (e *targetError) Unwrap() error { return e.cause }

// run sets j.batch and j.shares, off the loop. It returns the targets that the host rejects, or
// else an error if a commitment is invalid.
func (j *signingJob) run(config *Config) (rejected []*targetError, err error) {
	defer j.eraseSecrets()
	inputs := make([]frost.Input, len(j.request.Targets))
	hasLongMessage := false
	for i, target := range j.request.Targets {
		message, isControl, err := config.LoadMessage(target)
		if err == nil && j.request.Lane == UrgentLane && !isControl {
			err = errors.New("only a control operation may be urgent")
		}
		if len(message) > maxShortMessageLength {
			if hasLongMessage {
				return append(rejected, &targetError{target, errSecondLongMessage}), nil
			}
			hasLongMessage = true
		}
		if err != nil {
			rejected = append(rejected, &targetError{target, err})
		}
		inputs[i] = frost.Input{Key: j.keys[target.Kind], Message: message}
	}
	if rejected != nil {
		return rejected, nil
	}
	j.batch, err = j.buildBatch(inputs)
	if err != nil {
		return nil, err
	}
	nonces := frost.ExtractNonces(j.nonces)
	defer clear(nonces)
	j.shares = make([]edwards25519.Scalar, len(nonces))
	for i := range nonces {
		j.shares[i], err = j.batch.Sign(i, &j.secrets[j.request.Targets[i].Kind], &nonces[i])
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (j *signingJob) buildBatch(inputs []frost.Input) (*frost.Batch, error) {
	request := j.request
	if len(request.GroupCommitments) > 0 {
		return frost.VerifyBatch(j.signers, inputs, request.CommitmentSums, request.GroupCommitments)
	}
	j.sumCommitments()
	batch, groupCommitments, err := frost.NewBatch(j.signers, inputs, request.CommitmentSums)
	request.GroupCommitments = groupCommitments
	return batch, err
}

// sumCommitments sets the CommitmentSums of a coordinator's request, unless that is done.
func (j *signingJob) sumCommitments() {
	if j.commitments != nil && j.request.CommitmentSums == nil {
		j.request.CommitmentSums, _ = frost.SumCommitments(j.commitments) // each was checked on receipt
	}
}

func (j *signingJob) eraseSecrets() {
	j.secrets = secretShares{}
	clear(j.nonces)
}
