package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/sim"
)

// For a second the liars are the only sources of a replica that is a few entries behind.
func TestRefusalsOfLiarsStartNoSnapshotDownload(t *testing.T) {
	s, faultTarget := newTransferScenario(t, 10)
	s.Lie(s.liars, "force-snapshot")
	faultTarget.Crash()
	s.workload.FloodRegistrations(s.honest[1], 1)
	s.require(s.RunFor(time.Second))
	hiddenUntil := s.Now() + time.Second
	s.Network.Intercept = func(from, to *sim.Replica, payload []byte) [][]byte {
		switch message, _ := peermsg.Messages.Unmarshal(payload); message := message.(type) {
		case *peermsg.Announce:
			if to == faultTarget && s.Now() < hiddenUntil && !slices.Contains(s.liars, from) {
				message.Size = 0
				payload = peermsg.Messages.Marshal(message)
			}
		case *peermsg.FetchSnapshot:
			t.Fatalf("%s asks %s for a snapshot", from.Name, to.Name)
		}
		return [][]byte{payload}
	}
	s.requireRepair(faultTarget, 2*time.Second)
	s.requireLies("force-snapshot")
}
