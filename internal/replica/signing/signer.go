package signing

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// Timeout bounds one threshold signature, the wait behind others included.
	Timeout = 30 * time.Second
	// minStormSize is the number of instances below which a storm is too short to prepare for.
	minStormSize = 20_000
	// instancesPerHost is that of a dense host. It predicts the first storm of a fleet that has only enrolled.
	instancesPerHost = 160
)

var (
	errNoIssuer               = errors.New("replica is not a member")
	errRevocationListReplaced = errors.New("a newer revocation list has replaced it")
)

// Config holds the inputs of a Signer.
type Config struct {
	env.Env
	Keys  *keystore.Store
	Peers interface {
		GetSelf() schema.MemberID
		List() []*peers.Peer
		ReportFault(id schema.MemberID, err error)
		SendDeferred(to schema.MemberID, message peermsg.Message)
		SendOn(lane transport.Lane, to schema.MemberID, message peermsg.Message)
	}
	Executor interface {
		GetSize() int64
		GetView() *state.View
	}
	Committer interface {
		GetView() *state.View
		SetCosignObserver(observer func(schema.MemberID, int64))
	}
	// IsPromised reports whether the replica has signed a recovery, and so releases no share.
	IsPromised func() bool
	// GetSignableSize returns the size of the log for which it releases shares. ObserveAppend must follow its growth.
	GetSignableSize func() int64
	// IsBusy reports whether other requests have a backlog, to which RSA signatures then yield.
	IsBusy func() bool
	// CoreCount bounds the workers for RSA shares.
	CoreCount int
	// OnHeadSigned takes each head with a new origin signature, before the caller of SignHead does.
	OnHeadSigned func(*schema.Head)
}

// The Signer connects the threshold issuer to the log. What a share is released for is decided
// here alone, in loadMessage.
type Signer struct {
	Config
	// issuer is nil while the replica has no member ID.
	issuer    *issuer.Issuer
	self      schema.MemberID
	sharingID uint64
	// holdsShares reports whether the issuer can contribute to signatures under that sharing.
	holdsShares bool
	history     revocationHistory
	tbsCache    tbsCache
	rsaSigner
}

// Init must precede all other calls.
func (s *Signer) Init(config Config) {
	s.Config, s.rsaGroups = config, map[schema.RSARootID]*thresholdrsa.Group{}
}

// GetMemberID returns the ID under which the issuer signs, or zero.
func (s *Signer) GetMemberID() schema.MemberID { return s.self }

// GetSharingID returns the ID of the active sharing, or zero.
func (s *Signer) GetSharingID() uint64 { return s.sharingID }

// HoldsShares reports whether the replica can contribute to signatures under the active sharing.
func (s *Signer) HoldsShares() bool { return s.holdsShares }

// Reconcile follows the member ID and the committed sharing.
func (s *Signer) Reconcile() {
	if s.Peers.GetSelf() != 0 && s.Peers.GetSelf() != s.self {
		s.EraseShares()
		s.self, s.sharingID, s.holdsShares, s.issuer = s.Peers.GetSelf(), 0, false, s.newIssuer()
		s.rsaIssuer = s.newRSAIssuer()
	}
	s.UpdateRSAShares()
	active := s.Committer.GetView().Sharing()
	if s.issuer == nil || active == nil || active.ID == s.sharingID {
		return
	}
	// Shares of the right sharing are wrong if a copy of the key directory has acknowledged others.
	shares := s.Keys.Threshold.GetShares(active)
	if active.CheckShares(shares) != nil {
		shares = nil
	}
	// An error must not stop the replica: every member would stop, and none could commit a repair.
	err := s.issuer.SetSharing(issuer.Sharing{ID: active.ID, Keys: listKeys(active, shares)})
	s.sharingID, s.holdsShares = active.ID, err == nil && shares != nil
	if err != nil {
		s.Logger.Error("cannot sign under the committed sharing", "error", err)
		return
	}
	s.Logger.Info("activated sharing", "sharing", active.ID, "holds_shares", s.holdsShares)
}

// listKeys returns the keys of sharing with the member's shares, which may be nil.
func listKeys(sharing *dkg.Sharing, shares *dkg.Shares) (keys []issuer.Key) {
	for _, root := range sharing.Roots {
		keys = append(keys, issuer.Key{ID: issuer.KeyID(root), Group: sharing.FindRootGroup(root)})
	}
	keys = append(keys, issuer.Key{ID: issuer.LogKey, Group: sharing.GetLogGroup()})
	for i := range keys {
		keys[i].Share = sharing.SelectShare(shares, keys[i].Group)
	}
	return keys
}

func (s *Signer) newIssuer() *issuer.Issuer {
	origin := s.GetChain().Origin()
	created := issuer.New(issuer.Config{
		Self: s.Peers.GetSelf(), Scheduler: s.Scheduler, Random: s.Random,
		Send: s.sendPayload,
		IsAvailable: func(target issuer.Target) bool {
			size := s.GetSignableSize()
			return !s.IsPromised() && (target.Index < size || target.Kind == issuer.Head && target.Index == size)
		},
		LoadMessage:   func(target issuer.Target) (issuer.Content, error) { return s.loadMessage(origin, target) },
		ReportCulprit: func(member schema.MemberID, err error) { s.Peers.ReportFault(member, err) },
	})
	for _, other := range s.Peers.List() {
		created.SetPeerConnected(other.ID, other.Channel != protocol.ChannelDown)
	}
	s.Committer.SetCosignObserver(created.ObserveProgress)
	return created
}

func (s *Signer) sendPayload(to schema.MemberID, delivery issuer.Delivery, payload []byte) {
	message := &peermsg.Signing{Payload: payload}
	switch delivery {
	case issuer.BulkDelivery:
		s.Peers.SendOn(transport.LaneBulk, to, message)
	case issuer.DeferredDelivery:
		s.Peers.SendDeferred(to, message)
	case issuer.ImmediateDelivery:
		s.Peers.SendOn(transport.LaneControl, to, message)
	}
}

// loadMessage derives what to sign from this replica's own durable log, so no signature exists for
// anything outside it. It runs off the loop.
func (s *Signer) loadMessage(origin string, target issuer.Target) (content issuer.Content, err error) {
	if target.Kind == issuer.Certificate {
		encoded, err := s.Ledger.Log.ReadEntry(target.Index)
		if err != nil {
			return content, err
		}
		return s.deriveTBS(target.Index, encoded)
	}
	last, err := s.Ledger.Log.ReadEntry(target.Index - 1)
	if err != nil {
		return content, err
	}
	if !schema.IsSeal(last) {
		return content, fmt.Errorf("tree of size %d does not end with a seal", target.Index)
	}
	tree, err := s.Ledger.Log.TreeAt(target.Index)
	return issuer.Content{Bytes: schema.Tree{Size: tree.N, Root: tree.Hash}.NoteText(origin), Key: issuer.LogKey}, err
}

// deriveTBS returns what a root's key signs for the log entry at index. It runs off the loop.
func (s *Signer) deriveTBS(index int64, encoded []byte) (tbs issuer.Content, err error) {
	view := s.Executor.GetView()
	if cached, found := s.tbsCache.findCertificate(index, encoded); found && cached.RSARoot == 0 {
		return issuer.Content{Bytes: cached.TBS, Key: issuer.KeyID(view.GetKeyID(cached.Root)), IsControl: cached.IsControl}, nil
	}
	parsed, err := schema.ParseEntry(encoded)
	if err != nil {
		return tbs, err
	}
	var logged schema.Issuance
	switch entry := parsed.(type) {
	case *schema.CertificateEntry:
		if entry.Terms.RSAIssuer.Root != 0 {
			return tbs, fmt.Errorf("an RSA root signs entry %d", index)
		}
		logged, tbs.IsControl = entry.Issuance, entry.Request.Operation.Priority() == schema.PriorityControl
		tbs.Key = issuer.KeyID(view.GetKeyID(entry.Terms.Issuer.Root))
		tbs.Bytes, err = view.Profile().EncodeCertificateTBS(index, entry)
	case *schema.RootEntry:
		logged, tbs.Key, tbs.IsControl = entry.Issuance, issuer.KeyID(view.GetKeyID(entry.Root)), true
		tbs.Bytes, err = view.Profile().EncodeRootTBS(index, entry)
	case *schema.RevocationListEntry:
		logged, tbs.Key, tbs.Bytes = entry.Issuance, issuer.KeyID(view.GetKeyID(entry.Issuer.Root)), s.history.findTBS(entry.TBSHash)
		if tbs.Bytes == nil {
			err = errRevocationListReplaced
		}
	default:
		err = fmt.Errorf("entry %d is a %T, which no root signs", index, parsed)
	}
	if err == nil && sha256.Sum256(tbs.Bytes) != logged.TBSHash {
		err = fmt.Errorf("derived TBS of entry %d does not have the logged hash", index)
	}
	return tbs, err
}

// Sign calls done for each target, with its threshold signature or an error.
func (s *Signer) Sign(targets []issuer.Target, lane issuer.Lane, timeout time.Duration, done func(issuer.Target, schema.Signature, error)) {
	if s.issuer != nil {
		s.issuer.Sign(targets, lane, timeout, done)
		return
	}
	for _, target := range targets {
		done(target, schema.Signature{}, errNoIssuer)
	}
}

// SignEarly asks for the signatures of targets that are proposed and not yet executed.
func (s *Signer) SignEarly(targets []issuer.Target) {
	if s.issuer != nil {
		s.issuer.SignEarly(targets)
	}
}

// SignHead calls done with a copy of a committed head that has its origin signature.
func (s *Signer) SignHead(head *schema.Head, lane issuer.Lane, timeout time.Duration, done func(*schema.Head, error)) {
	s.Sign([]issuer.Target{{Kind: issuer.Head, Index: head.Size}}, lane, timeout, func(_ issuer.Target, signature schema.Signature, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		signed := *head
		signed.OriginSignature = &signature
		s.OnHeadSigned(&signed)
		done(&signed, nil)
	})
}

// Receive passes a peer's message to the issuer.
func (s *Signer) Receive(from schema.MemberID, payload []byte) error {
	if s.issuer == nil {
		return nil
	}
	return s.issuer.Receive(from, payload)
}

// PredictStormSize returns the number of certificates in a storm of the whole fleet, or 0 if that needs no preparation.
func PredictStormSize(view *state.View) int {
	if fleetSize := max(view.CountEndpoints(), view.CountHosts()*instancesPerHost); fleetSize >= minStormSize {
		return fleetSize
	}
	return 0
}

// ObserveAppend resumes the signatures that wait for the log to grow.
func (s *Signer) ObserveAppend() {
	if s.issuer != nil {
		s.issuer.ObserveProgress(s.self, s.Executor.GetSize())
		s.issuer.ResumeTargets()
		s.rsaIssuer.ResumeTasks()
	}
}

// SetPeerConnected tells the issuer whether member can be asked for shares.
func (s *Signer) SetPeerConnected(member schema.MemberID, connected bool) {
	if s.issuer != nil {
		s.issuer.SetPeerConnected(member, connected)
	}
}

// AvoidSigner tells the issuer that member has probably delayed requests.
func (s *Signer) AvoidSigner(member schema.MemberID) {
	if s.issuer != nil {
		s.issuer.AvoidSigner(member)
	}
}

// RecordBatches keeps the CRLs and certificates of durable batches, so that they can be signed.
func (s *Signer) RecordBatches(batches []*ledger.Batch) {
	for _, batch := range batches {
		s.history.addLists(batch.View)
		s.tbsCache.addOutcomes(batch.Outcomes)
		if s.rsaIssuer != nil && slices.ContainsFunc(batch.Outcomes, isFROSTCertificate) {
			s.rsaIssuer.ObserveOtherCertificate()
		}
	}
}

// Stats returns the issuer's figures.
func (s *Signer) Stats() issuer.Stats {
	if s.issuer == nil {
		return issuer.Stats{}
	}
	return s.issuer.Stats()
}

// EraseShares overwrites the issuer's shares in memory.
func (s *Signer) EraseShares() {
	if s.issuer != nil {
		s.issuer.EraseShares()
	}
}
