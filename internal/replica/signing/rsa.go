package signing

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// rsaSigner is the part of a Signer for RSA roots.
type rsaSigner struct {
	// rsaIssuer is nil while the replica has no member ID.
	rsaIssuer *rsaissuer.Issuer
	rsaGroups map[schema.RSARootID]*thresholdrsa.Group
	// examinedRSARoot is the latest root whose share this process has tried to decrypt.
	examinedRSARoot schema.RSARootID
}

func (s *Signer) newRSAIssuer() *rsaissuer.Issuer {
	return rsaissuer.New(rsaissuer.Config{
		Self: s.self, Scheduler: s.Scheduler, Random: s.Random, CoreCount: s.CoreCount, FindKey: s.findRSAKey, IsBusy: s.IsBusy, ReportCulprit: s.Peers.ReportFault,
		Send: func(to schema.MemberID, payload []byte) {
			s.Peers.SendOn(transport.LaneBulk, to, &peermsg.RSASigning{Payload: payload})
		},
		IsAvailable: func(index int64) bool { return !s.IsPromised() && index < s.GetSignableSize() },
		LoadMessage: s.loadRSAMessage,
	})
}

func isFROSTCertificate(outcome state.Outcome) bool {
	return outcome.Entry != nil && outcome.RSARoot == 0
}

// loadRSAMessage runs off the loop. Without the proof of a blinding, its author could have any message signed.
func (s *Signer) loadRSAMessage(target rsaissuer.Target) (message thresholdrsa.Message, err error) {
	encoded, err := s.Ledger.Log.ReadEntry(target.Index)
	if err != nil {
		return message, err
	}
	tbs, jwt, err := s.deriveRSATBS(target, encoded)
	if message.Digest = sha256.Sum256(tbs); err != nil || jwt == nil {
		return message, err
	}
	key := s.Executor.GetView().FindRSAKey(target.Root)
	if key == nil || !thresholdrsa.VerifyBlinding(key.Dealing.Modulus, jwt.BuildBlindingContext(), jwt.Blinding, jwt.BlindingProof) {
		return message, fmt.Errorf("the blinding of entry %d has no valid proof for RSA key %d", target.Index, target.Root)
	}
	message.Blinding = string(jwt.Blinding)
	return message, nil
}

func (s *Signer) findRSAKey(root schema.RSARootID) *rsaissuer.Key {
	logged := s.Executor.GetView().FindRSAKey(root)
	if logged == nil {
		delete(s.rsaGroups, root)
		return nil
	}
	if s.rsaGroups[root] == nil {
		s.rsaGroups[root], _ = logged.BuildGroup() // The state has checked it.
	}
	key := &rsaissuer.Key{Group: s.rsaGroups[root]}
	for _, holder := range logged.Dealing.Holders {
		key.Holders = append(key.Holders, holder.Member)
	}
	if slices.Contains(key.Holders, s.self) {
		key.Share = s.Keys.FindRSAShare(root)
	}
	return key
}

// deriveRSATBS is deriveTBS for an RSA key. It also returns the operation of a JWT, and otherwise nil.
func (s *Signer) deriveRSATBS(target rsaissuer.Target, encoded []byte) ([]byte, *schema.IssueJWT, error) {
	view := s.Executor.GetView()
	parsed, err := schema.ParseEntry(encoded)
	switch entry := parsed.(type) {
	case *schema.CertificateEntry:
		if entry.Terms.RSAIssuer.Root != target.Root {
			break
		}
		tbs, err := view.Profile().EncodeCertificateTBS(target.Index, entry)
		if err == nil && sha256.Sum256(tbs) != entry.TBSHash {
			return nil, nil, fmt.Errorf("derived TBS of entry %d does not have the logged hash", target.Index)
		}
		jwt, _ := entry.Request.Operation.(*schema.IssueJWT)
		return tbs, jwt, err
	case *schema.BundleEntry:
		key := view.FindRSAKey(target.Root)
		if key == nil || !key.SignsRevocationLists() || len(entry.ListHashes) == 0 {
			break
		}
		if logged := s.history.findTBS(entry.ListHashes[0]); logged != nil {
			tbs, err := pki.DeriveRSARevocationListTBS(logged, &key.Issuer)
			return tbs, nil, err
		}
		return nil, nil, errRevocationListReplaced
	}
	return nil, nil, errors.Join(fmt.Errorf("RSA root %d does not sign entry %d", target.Root, target.Index), err)
}

// SignRSA calls done with the signature of target, or an error.
func (s *Signer) SignRSA(target rsaissuer.Target, isUrgent bool, done func([]byte, error)) {
	if s.rsaIssuer == nil {
		done(nil, errNoIssuer)
	} else {
		s.rsaIssuer.Sign(target, isUrgent, done)
	}
}

// ReceiveRSA passes a peer's message to the RSA issuer.
func (s *Signer) ReceiveRSA(from schema.MemberID, payload []byte) error {
	if s.rsaIssuer == nil {
		return nil
	}
	return s.rsaIssuer.Receive(from, payload)
}

// UpdateRSAShares stores the member's share of each new root in the committed state, and erases those of retired roots.
// It then erases the superseded signing keys, to which no later dealing can be encrypted.
func (s *Signer) UpdateRSAShares() {
	view := s.Committer.GetView()
	if view != nil && !s.StopOnError(s.storeRSAShares(view)) {
		s.StopOnError(s.Keys.EraseSuperseded(view.Membership().Epoch))
	}
}

// PrepareKeyRotation must precede the rotation of the signing key that the chain has put in force. Until the committed
// state has reached that epoch, the missing entries may hold a share for the present key.
func (s *Signer) PrepareKeyRotation() error {
	s.UpdateRSAShares()
	view, epoch := s.Committer.GetView(), s.GetChain().Epoch()
	if view != nil && view.Membership().Epoch >= epoch && !s.IsStopped() {
		return nil
	}
	return s.Keys.RetainForDecryption(epoch)
}

func (s *Signer) storeRSAShares(view *state.View) error {
	if len(view.ListRSAKeys())+len(s.Keys.RSAShares) == 0 {
		return nil
	}
	shares := slices.DeleteFunc(slices.Clone(s.Keys.RSAShares), func(share keystore.RSAShare) bool {
		return int64(share.Root) < view.LogSize() && view.FindRSAKey(share.Root) == nil
	})
	isChanged := len(shares) != len(s.Keys.RSAShares)
	for _, key := range view.ListRSAKeys() {
		if root := key.Issuer.Root; root > s.examinedRSARoot && s.Keys.FindRSAShare(root) == nil {
			s.examinedRSARoot = root
			if share, err := s.decryptRSAShare(&key); err != nil {
				s.Logger.Warn("this member has no share of an RSA root; the admins must deal again", "root", root, "error", err)
			} else {
				shares, isChanged = append(shares, keystore.RSAShare{Root: root, Share: share}), true
			}
		}
	}
	if !isChanged {
		return nil
	}
	return s.Keys.SetRSAShares(shares)
}

func (s *Signer) decryptRSAShare(key *state.RSAKey) ([]byte, error) {
	index := slices.IndexFunc(key.Dealing.Holders, func(holder schema.RSAHolder) bool { return s.Keys.FindDecryptionKey(holder.SigningKey) != nil })
	if index < 0 {
		return nil, errors.New("none is encrypted to its present key")
	}
	holder := key.Dealing.Holders[index]
	share, err := rsaissuer.DecryptShare(s.GetChain().GenesisHash(), key.Dealing.Modulus, s.Keys.FindDecryptionKey(holder.SigningKey), holder.EncryptedShare)
	if group, _ := key.BuildGroup(); err == nil && !group.IsKeyShare(index, share) {
		return nil, errors.New("its share does not match its verification key")
	}
	return share, err
}
