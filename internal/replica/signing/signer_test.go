package signing

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/internal/testing/frosttest"
	"github.com/lomafreight/septet/schema"
)

type testCommitter struct{ *envtest.Replica }

func (testCommitter) SetCosignObserver(func(schema.MemberID, int64)) {}

func newSigner(t *testing.T) (*Signer, *envtest.Replica) {
	signer, replica := new(Signer), envtest.NewReplica(t)
	signer.Init(Config{Env: replica.Env, Keys: replica.Keys, Peers: &replica.Peers, Executor: replica, Committer: testCommitter{replica}, GetSignableSize: replica.GetSize})
	signer.RecordBatches(replica.Stored.Batches)
	return signer, replica
}

func TestOnlyLoggedIssuancesAndSealedTreesAreSigned(t *testing.T) {
	signer, replica := newSigner(t)
	origin := replica.GetChain().Origin()
	for index := range replica.GetSize() {
		encoded, err := replica.Ledger.Log.ReadEntry(index)
		replica.RequireNoError(err)
		entry, err := schema.ParseEntry(encoded)
		replica.RequireNoError(err)
		var expected *schema.Issuance
		switch entry := entry.(type) {
		case *schema.CertificateEntry:
			expected = &entry.Issuance
		case *schema.RootEntry:
			expected = &entry.Issuance
		case *schema.RevocationListEntry:
			expected = &entry.Issuance
		}
		message, err := signer.loadMessage(origin, issuer.Target{Kind: issuer.Certificate, Index: index})
		if (err == nil) != (expected != nil) || err == nil && sha256.Sum256(message.Bytes) != expected.TBSHash {
			t.Errorf("entry %d, a %T, gives error %v, expected the TBS of issuance %v", index, entry, err, expected)
		}
		_, err = signer.loadMessage(origin, issuer.Target{Kind: issuer.Head, Index: index + 1})
		if (err == nil) != schema.IsSeal(encoded) {
			t.Errorf("tree that ends with a %T gives error %v", entry, err)
		}
	}
}

func TestHeadIsSignedOnlyOnceItIsInTheLocalLog(t *testing.T) {
	signer, replica := newSigner(t)
	origin, head := replica.GetChain().Origin(), replica.CommitEnrolment("host")
	target := issuer.Target{Kind: issuer.Head, Index: head.Size}
	if _, err := signer.loadMessage(origin, target); err == nil {
		t.Error("a head above the local log has a message to sign")
	}
	replica.ReplaySource()
	message, err := signer.loadMessage(origin, target)
	if err != nil || !bytes.Equal(message.Bytes, head.NoteText(origin)) {
		t.Errorf("message is %q with error %v, expected %q", message.Bytes, err, head.NoteText(origin))
	}
}

func TestMemberWithoutSharesFollowsTheSharing(t *testing.T) {
	signer, replica := newSigner(t)
	signer.Reconcile()
	if expected := replica.GetView().Sharing().ID; signer.GetSharingID() != expected || signer.HoldsShares() {
		t.Errorf("sharing is %d and HoldsShares is %v, expected %d and false", signer.GetSharingID(), signer.HoldsShares(), expected)
	}
	replica.RequireNoError(replica.Failure)
}

func TestChangeOfMemberIDErasesTheOldIssuersShares(t *testing.T) {
	signer, replica := newSigner(t)
	previous := signer.newIssuer()
	group, shares := frosttest.DealSecret(replica.Random, frosttest.GenerateScalar(replica.Random), 3, []schema.MemberID{1, 2, 3, 4})
	replica.RequireNoError(previous.SetSharing(issuer.Sharing{ID: 1, Keys: []issuer.Key{{Group: group, Share: shares[0]}}}))
	signer.self, signer.issuer = replica.Peers.GetSelf()+1, previous
	signer.Reconcile()
	if previous.HoldsShares() {
		t.Error("the issuer of the previous member ID still holds shares")
	}
}
