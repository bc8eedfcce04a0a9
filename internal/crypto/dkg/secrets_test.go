package dkg

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

func TestAdvanceIsIdempotentAtEveryStep(t *testing.T) {
	c := newSharedCluster(t)
	c.startCeremony(sevenMembers)
	for _, id := range slices.Concat(sevenMembers, sevenMembers[:5], sevenMembers) {
		first := c.advanceMember(id)
		second, err := ComputeStep(id, c.loadSecrets(id), c.active, c.ceremony, c.random)
		if err != nil || second.Persist != nil || !bytes.Equal(first, second.Payload) {
			t.Fatalf("second step of member %d differs from the first (error %v)", id, err)
		}
		c.requireNoError(c.ceremony.Apply(id, first))
	}
}

func TestActivationErasesSeedAndOldShares(t *testing.T) {
	c := newSharedCluster(t)
	previous := c.active
	c.startCeremony([]schema.MemberID{2, 3, 4, 5, 6, 7, 8})
	c.postKeys()
	c.runRound(1, 2, 3, 4, 5, 2)
	before := c.loadSecrets(2)
	if before.GetShares(previous) == nil {
		t.Fatal("the old shares do not serve until activation")
	}
	c.finishCeremony([]schema.MemberID{1, 2, 3, 4, 5, 6, 7, 8})
	if bytes.Contains(c.stored[2], before.pending.seed[:]) || bytes.Contains(c.stored[2], before.active.Keys[0].Scalar.Bytes()) {
		t.Error("the seed or an old share is still stored")
	}
	if !bytes.Equal(c.stored[1], wire.Marshal(&Secrets{})) {
		t.Error("the removed member still stores a secret")
	}
}

// A member that has lost its data directory replays the log, and may jump ahead by a snapshot.
func TestReplayOfEarlierStatesKeepsSecrets(t *testing.T) {
	type state struct {
		active   *Sharing
		ceremony *Ceremony
	}
	var history []state
	c := newCluster(t, 0)
	runAndReplay := func(members ...schema.MemberID) {
		for _, id := range members {
			history = append(history, state{c.active, c.ceremony.Clone()})
			c.runRound(id)
		}
		for i, earlier := range history {
			if step, err := ComputeStep(2, c.loadSecrets(2), earlier.active, earlier.ceremony, c.random); err != nil || step.Persist != nil {
				t.Fatalf("state %d of %d changes the secrets (error %v)", i, len(history), err)
			}
		}
	}
	c.startCeremony(sevenMembers)
	runAndReplay(slices.Concat(sevenMembers, sevenMembers[:5], sevenMembers)...)
	c.finishCeremony(sevenMembers)
	c.startCeremony(sevenMembers)
	runAndReplay(1, 2, 3)
	c.startCeremony(sevenMembers) // supersedes the pending ceremony
	runAndReplay(sevenMembers...)
	c.postInvalidShare(1, 7, 0)
	runAndReplay(2, 3, 4, 5, 2, 7, 6, 2)

	// Member 2 misses the activation, and next sees the following ceremony.
	c.finishCeremony([]schema.MemberID{1, 3, 4, 5, 6, 7})
	c.checkSharing()
	c.startCeremony(sevenMembers)
	c.finishCeremony(sevenMembers)
	c.checkSharing()
}

func TestMissingSecretsAreReported(t *testing.T) {
	c := newSharedCluster(t)
	c.startCeremony(sevenMembers)
	c.postKeys()
	requireError := func(expectedText string) {
		t.Helper()
		step, err := ComputeStep(7, &Secrets{}, c.active, c.ceremony, c.random)
		if err == nil || !strings.Contains(err.Error(), expectedText) || step.Payload != nil {
			t.Fatalf("ComputeStep returned %v, expected no payload and an error with %q", err, expectedText)
		}
	}
	requireError("no valid shares of sharing 1")
	c.runRound(1, 2, 3, 4, 5)
	requireError("do not come from this key directory")
}

func FuzzSecrets(f *testing.F) {
	c := newSharedCluster(f)
	c.startCeremony(sevenMembers)
	c.postKeys()
	c.runRound(1, 2, 3, 4, 5, 1)
	f.Add(c.stored[1])
	f.Fuzz(func(t *testing.T, data []byte) {
		var secrets Secrets
		if wire.Unmarshal(data, storedSecrets{&secrets}) == nil && !bytes.Equal(data, wire.Marshal(storedSecrets{&secrets})) {
			t.Fatal("secrets have two encodings")
		}
	})
}

func TestAcknowledgedSharesAreDerivedAgainFromARestoredSeed(t *testing.T) {
	c := newSharedCluster(t)
	c.startCeremony(sevenMembers)
	c.postKeys()
	backups := maps.Clone(c.stored)
	c.runRound(1, 2, 3, 4, 5)
	c.runRound(1, 2, 3, 4, 5, 6)
	c.requireWaitingFor(7)
	c.stored = backups
	c.finishCeremony(sevenMembers)
	c.checkSharing()
}
