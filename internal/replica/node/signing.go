package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

const (
	// signingTimeout bounds one threshold signature, the wait behind others included.
	signingTimeout = 30 * time.Second
	// minReserveFleetSize is the number of endpoints below which a storm is too short to prepare for.
	minReserveFleetSize = 20_000
)

var (
	errNoIssuer               = errors.New("replica is not a member")
	errRevocationListReplaced = errors.New("a newer revocation list has replaced it")
)

// The signing connects the threshold issuer to the log. What a share is released for is decided
// here alone, in loadMessage.
type signing struct {
	*Node
	// issuer is nil while the replica has no member ID.
	issuer    *issuer.Issuer
	self      schema.MemberID
	sharingID uint64
	// holdsShares reports whether the issuer can contribute to signatures under that sharing.
	holdsShares bool
}

// reconcile follows the member ID and the committed sharing.
func (s *signing) reconcile() {
	if s.peers.self != 0 && s.peers.self != s.self {
		s.self, s.sharingID, s.holdsShares, s.issuer = s.peers.self, 0, false, s.newIssuer()
	}
	active := s.committer.view.Sharing()
	if s.issuer == nil || active == nil || active.ID == s.sharingID {
		return
	}
	sharing := issuer.Sharing{ID: active.ID, CAGroup: &active.CA, LogGroup: &active.Log}
	// Shares of the right sharing are wrong if a copy of the key directory has acknowledged others.
	if shares := s.keys.Threshold.GetShares(active); active.CheckShares(shares) == nil {
		sharing.CAShare, sharing.LogShare = &shares.CA, &shares.Log
	}
	// An error must not stop the replica: every member would stop, and none could commit a repair.
	err := s.issuer.SetSharing(sharing)
	s.sharingID, s.holdsShares = active.ID, err == nil && sharing.CAShare != nil
	if err != nil {
		s.logger.Error("cannot sign under the committed sharing", "error", err)
		return
	}
	s.logger.Info("activated sharing", "sharing", active.ID, "holds_shares", s.holdsShares)
}

func (s *signing) newIssuer() *issuer.Issuer {
	origin := s.chain.Origin()
	created := issuer.New(issuer.Config{
		Self: s.peers.self, Scheduler: s.scheduler, Random: s.config.Random,
		Send: func(to schema.MemberID, urgent bool, payload []byte) {
			lane := transport.LaneBulk
			if urgent {
				lane = transport.LaneControl
			}
			s.peers.sendOn(lane, to, &Signing{payload})
		},
		IsAvailable: func(target issuer.Target) bool {
			size := s.executor.tree.Size
			return target.Index < size || target.Kind == issuer.Head && target.Index == size
		},
		LoadMessage:   func(target issuer.Target) ([]byte, bool, error) { return s.loadMessage(origin, target) },
		ReportCulprit: func(member schema.MemberID, err error) { s.peers.reportFault(s.peers.find(member), err) },
	})
	for _, other := range s.peers.list {
		created.SetPeerConnected(other.ID, other.channel != protocol.ChannelDown)
	}
	return created
}

// loadMessage derives what to sign from this replica's own durable log, so no signature exists for
// anything outside it. It runs off the loop.
func (s *signing) loadMessage(origin string, target issuer.Target) (message []byte, isControl bool, err error) {
	if target.Kind == issuer.Certificate {
		encoded, err := s.ledger.Log.ReadEntry(target.Index)
		if err != nil {
			return nil, false, err
		}
		return s.deriveTBS(target.Index, encoded)
	}
	last, err := s.ledger.Log.ReadEntry(target.Index - 1)
	if err != nil {
		return nil, false, err
	}
	if !schema.IsSeal(last) {
		return nil, false, fmt.Errorf("tree of size %d does not end with a seal", target.Index)
	}
	tree, err := s.ledger.Log.TreeAt(target.Index)
	return schema.Tree{Size: tree.N, Root: tree.Hash}.NoteText(origin), false, err
}

// deriveTBS returns what the CA key signs for the log entry at index. It runs off the loop.
func (s *signing) deriveTBS(index int64, encoded []byte) (tbs []byte, isControl bool, err error) {
	parsed, err := schema.ParseEntry(encoded)
	if err != nil {
		return nil, false, err
	}
	view := s.executor.getView()
	var logged schema.Issuance
	switch entry := parsed.(type) {
	case *schema.CertificateEntry:
		logged, isControl = entry.Issuance, entry.Request.Operation.Priority() == schema.PriorityControl
		tbs, err = view.Profile().EncodeCertificateTBS(index, entry)
	case *schema.RootEntry:
		logged, isControl = entry.Issuance, true
		tbs, err = view.Profile().EncodeRootTBS(index, entry)
	case *schema.RevocationListEntry:
		logged, tbs = entry.Issuance, s.revocations.history.findTBS(entry.TBSHash)
		if tbs == nil {
			err = errRevocationListReplaced
		}
	default:
		err = fmt.Errorf("entry %d is a %T, which the CA key does not sign", index, parsed)
	}
	if err == nil && sha256.Sum256(tbs) != logged.TBSHash {
		err = fmt.Errorf("derived TBS of entry %d does not have the logged hash", index)
	}
	return tbs, isControl, err
}

func (s *signing) sign(targets []issuer.Target, urgent bool, timeout time.Duration, done func(issuer.Target, schema.Signature, error)) {
	if s.issuer != nil {
		s.issuer.Sign(targets, urgent, timeout, done)
		return
	}
	for _, target := range targets {
		done(target, schema.Signature{}, errNoIssuer)
	}
}

// signEarly asks for the signatures of the certificates at positions in a proposal, and of its
// head, at the indexes that they get if the pipeline is decided and every request is accepted.
func (s *signing) signEarly(batch *preparedBatch, positions []int) {
	firstIndex, predictable := s.executor.predictFirstIndex(batch.slot)
	if s.issuer == nil || !predictable {
		return
	}
	targets := []issuer.Target{{Kind: issuer.Head, Index: firstIndex + int64(len(batch.digests)) + 1}}
	for _, position := range positions {
		targets = append(targets, issuer.Target{Kind: issuer.Certificate, Index: firstIndex + int64(position)})
	}
	s.issuer.SignEarly(targets)
}

// signHead calls done with a copy of a committed head that has its origin signature.
func (s *signing) signHead(head *schema.Head, timeout time.Duration, done func(*schema.Head, error)) {
	s.sign([]issuer.Target{{Kind: issuer.Head, Index: head.Size}}, false, timeout, func(_ issuer.Target, signature schema.Signature, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		signed := *head
		signed.OriginSignature = &signature
		s.publisher.observeSigned(&signed)
		done(&signed, nil)
	})
}

func (s *signing) receive(from schema.MemberID, payload []byte) error {
	if s.issuer == nil {
		return nil
	}
	return s.issuer.Receive(from, payload)
}

// poll prepares, while the replica is idle, for its share of a renewal of the whole fleet.
func (s *signing) poll() {
	if view := s.committer.view; s.issuer != nil && !s.intake.isBusy() && view.Names().Len() >= minReserveFleetSize {
		s.issuer.BuildReserve(view.Names().Len() / len(view.Membership().Members))
	}
}

func (s *signing) advance() {
	if s.issuer != nil {
		s.issuer.Advance()
	}
}

func (s *signing) setPeerConnected(member schema.MemberID, connected bool) {
	if s.issuer != nil {
		s.issuer.SetPeerConnected(member, connected)
	}
}
