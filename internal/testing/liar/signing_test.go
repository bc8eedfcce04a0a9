package liar_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/schema"
)

// watchShares fails the test if an honest replica gives a liar a share for anything but a logged
// certificate or a head, or two shares for one nonce.
func watchShares(s *scenario) {
	type session struct {
		coordinator, signer *sim.Replica
		id                  uint64
	}
	type nonceID struct {
		signer  *sim.Replica
		blockID uint64
		index   uint8
	}
	requests, usedNonces := map[session]*issuer.SignRequest{}, map[nonceID]bool{}
	s.Network.Intercept = func(from, to *sim.Replica, payload []byte) [][]byte {
		var message issuer.Message
		if outer, _ := peermsg.Messages.Unmarshal(bytes.Clone(payload)); outer != nil {
			if signing, isSigning := outer.(*peermsg.Signing); isSigning {
				message, _ = issuer.Messages.Unmarshal(signing.Payload)
			}
		}
		switch message := message.(type) {
		case *issuer.SignRequest:
			requests[session{from, to, message.Session}] = message
		case *issuer.SignResponse:
			request := requests[session{to, from, message.Session}]
			if from.IsFaulty || request == nil {
				break
			}
			position := slices.Index(request.Signers, from.Node.Chain().Latest().ByName(from.Name).ID)
			var nonces []nonceID
			for _, nonceRange := range request.NonceRanges[position] {
				for offset := range nonceRange.Count {
					nonces = append(nonces, nonceID{from, nonceRange.BlockID, nonceRange.FirstIndex + offset})
				}
			}
			for i := range message.Shares {
				nonce := nonces[i]
				if target := request.Targets[i]; usedNonces[nonce] || !isSignable(s.Entries(), target) {
					s.Errorf("%s gave a share for %+v; its nonce was used before: %v", from.Name, target, usedNonces[nonce])
				}
				usedNonces[nonce] = true
			}
		}
		return [][]byte{payload}
	}
	s.Cleanup(func() {
		if len(usedNonces) == 0 {
			s.Error("no share was observed")
		}
	})
}

func isSignable(entries [][]byte, target issuer.Target) bool {
	if target.Kind == issuer.Head {
		return target.Index > 0 && target.Index <= int64(len(entries)) && schema.IsSeal(entries[target.Index-1])
	}
	if target.Index >= int64(len(entries)) {
		return false
	}
	entry, _ := schema.ParseEntry(entries[target.Index])
	switch entry.(type) {
	case *schema.CertificateEntry, *schema.RevocationListEntry:
		return true
	}
	return false
}

// replaceLiars swaps the liars for new machines while they lie, then stops them and two others, so
// that the new members' shares are needed.
func (s *scenario) replaceLiars() {
	s.Helper()
	change := new(schema.ChangeMembership)
	var added []*sim.Replica
	for _, removed := range s.liars {
		replica := s.AddReplica()
		replica.Start()
		added, change.Add, change.Remove = append(added, replica), append(change.Add, replica.Member), append(change.Remove, removed.Name)
	}
	s.require(s.workload.Administer(change))
	s.require(s.WaitUntilServing(10*time.Second, added...))
	for _, replica := range slices.Concat(s.liars, s.honest[:2]) {
		replica.Crash()
	}
}

func TestBadDealersAreExcludedAndReplaced(t *testing.T) {
	s := newScenario(t, 2)
	s.Lie(s.liars, "bad-dealing")
	// A resharing takes the first five dealings, so two slow honest members let the liars' in.
	s.Network.Intercept = func(from, _ *sim.Replica, payload []byte) [][]byte {
		ceremony := from.Node.CommittedView().Ceremony()
		message, _ := peermsg.Messages.Unmarshal(payload)
		switch message.(type) {
		case *peermsg.Forward, *peermsg.Watch:
			if len(payload) > 600 && slices.Contains(s.honest[3:], from) && ceremony != nil && len(ceremony.Excluded()) == 0 {
				return nil
			}
		}
		return [][]byte{payload}
	}
	observer := s.honest[0].Node
	sharing := observer.Status().Sharing
	s.administer(&schema.RefreshShares{})
	s.require(s.RunUntil(10*time.Second, "both dealers are excluded", func() bool {
		ceremony := observer.CommittedView().Ceremony()
		return ceremony != nil && slices.Equal(slices.Sorted(slices.Values(ceremony.Excluded())), []schema.MemberID{1, 2})
	}))
	s.Network.Intercept = nil
	s.require(s.RunUntil(5*time.Second, "the resharing completes", func() bool { return observer.Status().Sharing > sharing }))
	s.replaceLiars()
	s.measureLatency(time.Second)
}

func TestWithholdersAreNamedAndReplaced(t *testing.T) {
	s := newScenario(t, 2)
	s.Lie(s.liars, "no-ceremony")
	s.require(s.workload.Administer(&schema.RefreshShares{}))
	if latency := s.measureLatency(2 * time.Second); latency > maxFirstLatency {
		t.Errorf("the old sharing took %v to sign", latency)
	}
	if waitingFor := s.honest[0].Node.Status().CeremonyWaitingFor; !slices.Equal(waitingFor, []string{"r1", "r2"}) {
		t.Errorf("the ceremony waits for %v, expected the two liars", waitingFor)
	}
	s.replaceLiars()
	s.measureLatency(time.Second)
}
