package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/sim"
)

// For a second the liars are the only sources of a replica that is a few entries behind. Or they and one honest
// replica are, whose replies are lost: then more than f sources could supply a snapshot, and each has had its turn.
func TestRefusalsOfLiarsStartNoSnapshotDownload(t *testing.T) {
	t.Parallel()
	t.Run("only liars", func(t *testing.T) { checkNoSnapshotDownload(t, 0) })
	t.Run("one honest source", func(t *testing.T) { checkNoSnapshotDownload(t, 1) })
}

func checkNoSnapshotDownload(t *testing.T, honestSourceCount int) {
	s, faultTarget := newTransferScenario(t, 10)
	honestSources := s.honest[1 : 1+honestSourceCount]
	s.Lie(s.liars, "force-snapshot")
	faultTarget.Crash()
	s.workload.FloodRegistrations(s.honest[1], 1)
	s.require(s.RunFor(time.Second))
	hiddenUntil := s.Now() + time.Second
	s.Network.Intercept = func(from, to *sim.Replica, payload []byte) [][]byte {
		switch message, _ := peermsg.Messages.Unmarshal(payload); message := message.(type) {
		case *peermsg.Announce:
			if to == faultTarget && s.Now() < hiddenUntil && !slices.Contains(s.liars, from) && !slices.Contains(honestSources, from) {
				message.Size = 0
				payload = peermsg.Messages.Marshal(message)
			}
		case *peermsg.Entries:
			if s.Now() < hiddenUntil && slices.Contains(honestSources, from) {
				return nil
			}
		case *peermsg.FetchSnapshot:
			t.Fatalf("%s asks %s for a snapshot", from.Name, to.Name)
		}
		return [][]byte{payload}
	}
	s.requireRepair(faultTarget, 2*time.Second)
	s.requireLies("force-snapshot")
}
