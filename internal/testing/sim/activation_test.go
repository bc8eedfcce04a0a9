package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A replacementScenario is a cluster in which r8 and r9 are to replace r6 and r7.
type replacementScenario struct {
	*testing.T
	cluster  *Cluster
	workload *Workload
	added    []*Replica
	change   *schema.ChangeMembership
	// The network drops the acknowledgements of delayed, unless it is nil, and counts them. The member repeats them.
	delayed      *Replica
	droppedCount int
	// withholdsLog makes every source refuse entries and tiles, so that catch-up can only take a snapshot.
	withholdsLog bool
}

func newReplacementScenario(t *testing.T, stateVersion uint16) *replacementScenario {
	s := &replacementScenario{T: t}
	s.cluster, s.workload = bootIdleCluster(t, stateVersion)
	s.addReplicas()
	return s
}

func (s *replacementScenario) addReplicas() {
	s.added = []*Replica{s.cluster.AddReplica(), s.cluster.AddReplica()}
	startAll(s.added...)
	s.change = &schema.ChangeMembership{Remove: []string{"r6", "r7"}, Add: []schema.Member{s.added[0].Member, s.added[1].Member}}
}

// runAtEachStateVersion runs test on a new scenario for each state version.
func runAtEachStateVersion(t *testing.T, test func(*replacementScenario)) {
	t.Parallel()
	for version := uint16(1); version <= state.MaxStateVersion; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) { test(newReplacementScenario(t, version)) })
	}
}

// delayAcknowledgement submits the change, and returns when only the acknowledgement of member is missing. It is in flight.
func (s *replacementScenario) delayAcknowledgement(member *Replica) {
	s.Helper()
	s.delayed = member
	s.cluster.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
		var requests [][]byte
		switch message, _ := decodePayload(payload); message := message.(type) {
		case *peermsg.Forward:
			requests = message.Requests
		case *peermsg.Bundle:
			requests = message.Requests
		case *peermsg.Watch:
			requests = message.Requests
		case *peermsg.Entries:
			if s.withholdsLog {
				payload = peermsg.Messages.Marshal(&peermsg.Entries{FetchEntries: message.FetchEntries})
			}
		case *peermsg.Tiles:
			if s.withholdsLog {
				return nil
			}
		}
		if slices.ContainsFunc(requests, s.isDelayed) {
			s.droppedCount++
			return nil
		}
		return [][]byte{payload}
	}
	require(s.T, s.workload.Administer(s.change))
	require(s.T, s.cluster.RunUntil(5*time.Second, "only "+member.Name+" has yet to acknowledge", func() bool {
		ceremony := member.Node.CommittedView().Ceremony()
		return ceremony != nil && s.droppedCount > 0 && slices.Equal(ceremony.WaitingFor(), []schema.MemberID{member.process.directory.Self})
	}))
	s.runFor(200 * time.Millisecond)
}

func (s *replacementScenario) isDelayed(encoded []byte) bool {
	const tagOffset, acknowledgementTag = 9, 4
	request, err := schema.ParseRequest(encoded)
	require(s.T, err)
	step, isStep := request.Operation.(*schema.KeyCeremony)
	return isStep && s.delayed != nil && request.Author == s.delayed.SigningKey && step.Payload[tagOffset] == acknowledgementTag
}

func (s *replacementScenario) runFor(duration time.Duration) {
	s.Helper()
	require(s.T, s.cluster.RunFor(duration))
}

func (s *replacementScenario) isActivated() bool { return getMembership(s.cluster).ByName("r8") != nil }

func (s *replacementScenario) requireIssuance() {
	s.Helper()
	s.workload.Issue()
	require(s.T, s.workload.Drain(30*time.Second))
}

// requirePendingFor requires that the current members still serve after duration.
func (s *replacementScenario) requirePendingFor(duration time.Duration) {
	s.Helper()
	s.runFor(duration)
	if s.isActivated() {
		s.Fatalf("the change has activated:\n%s", s.cluster.Describe())
	}
	s.requireIssuance()
}

// requireActivation ends every fault, and waits until the new members serve with the whole log.
func (s *replacementScenario) requireActivation() {
	s.Helper()
	s.cluster.Network.Intercept = nil
	startAll(s.cluster.Replicas...)
	require(s.T, s.cluster.WaitUntilServing(30*time.Second, s.added...))
	for _, member := range s.added {
		waitForBackfill(s.T, member)
		requireWholeLog(s.T, member)
	}
}

func TestDelayedAcknowledgementActivatesNoMembership(t *testing.T) {
	runAtEachStateVersion(t, func(s *replacementScenario) {
		s.delayAcknowledgement(s.cluster.Replicas[4])
		crashAll(s.added[0], s.added[1], s.cluster.Replicas[3])
		s.runFor(6 * time.Second)
		s.delayed = nil
		s.requirePendingFor(20 * time.Second)
		s.requireActivation()
	})
}

func TestMembershipDoesNotActivateWhileANewMemberIsDown(t *testing.T) {
	t.Parallel()
	for _, absence := range []time.Duration{0, 10 * time.Second} {
		t.Run(absence.String(), func(t *testing.T) {
			runAtEachStateVersion(t, func(s *replacementScenario) {
				late := s.cluster.Replicas[4]
				stallCeremony(s.T, s.workload, s.change, late)
				s.added[0].Crash()
				s.runFor(absence)
				late.Start()
				s.requirePendingFor(20 * time.Second)
				if waitingFor := s.cluster.Replicas[0].Node.Status().CeremonyWaitingFor; !slices.Equal(waitingFor, []string{"r8"}) {
					s.Errorf("the ceremony waits for %v, expected r8 alone", waitingFor)
				}
				s.requireActivation()
			})
		})
	}
}

// A new member holds the log when it acknowledges. The log then grows by a bundle, which the member can reach only
// through a snapshot. The invariant checker reads its log when the membership activates.
func TestNewMemberKeepsTheLogUntilItsActivation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		delayedIndex int
		// beforeGrowth and afterGrowth, unless nil, are applied to r8.
		beforeGrowth, afterGrowth func(*Replica)
		delay                     time.Duration
	}{
		"its acknowledgement is logged":    {delayedIndex: 4, delay: time.Second},
		"its acknowledgement is in flight": {delayedIndex: 7, delay: time.Second},
		"it restarts":                      {delayedIndex: 4, delay: time.Second, beforeGrowth: (*Replica).Crash},
		"it loses power":                   {delayedIndex: 4, delay: time.Second, afterGrowth: (*Replica).Crash},
		"the last member is very late":     {delayedIndex: 4, delay: 25 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachStateVersion(t, func(s *replacementScenario) {
				s.delayAcknowledgement(s.cluster.Replicas[test.delayedIndex])
				if test.beforeGrowth != nil {
					test.beforeGrowth(s.added[0])
				}
				s.withholdsLog = true
				s.workload.FloodRegistrations(s.cluster.Replicas[0], logstore.TileWidth)
				s.runFor(500 * time.Millisecond)
				s.added[0].Start()
				s.runFor(test.delay)
				if test.afterGrowth != nil {
					test.afterGrowth(s.added[0])
				}
				s.delayed = nil
				s.runFor(3 * time.Second)
				s.added[0].Start()
				s.runFor(3 * time.Second)
				s.requireActivation()
			})
		})
	}
}

// The new members fail after their acknowledgements, and the last acknowledgement arrives just after the destruction of
// as many members as the margin allows.
func TestMarginCoversAMembershipThatMayActivate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fail           func(*Replica)
		failedCount    int
		expectedMargin int
	}{
		"one is down":          {(*Replica).Crash, 1, 1},
		"both are down":        {(*Replica).Crash, 2, 0},
		"both lose their data": {func(member *Replica) { member.WipeData(); member.Start() }, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachStateVersion(t, func(s *replacementScenario) {
				s.delayAcknowledgement(s.cluster.Replicas[4])
				for _, member := range s.added[:test.failedCount] {
					test.fail(member)
				}
				s.runFor(time.Second)
				run := &randomRun{Cluster: s.cluster}
				margin, _ := run.assessMembers()
				if margin != test.expectedMargin {
					s.Errorf("the largest reported margin is %d, expected %d", margin, test.expectedMargin)
				}
				if verdict := run.observeCluster().CheckStop([]string{"r3", "r4"}, 0); verdict.Safe {
					s.Error("safe-to-stop allows r3 and r4 to stop")
				}
				crashAll(s.cluster.Replicas[4-margin : 4]...)
				s.delayed = nil
				s.runFor(5 * time.Second)
				s.requireIssuance()
			})
		})
	}
}

// newLostLogScenario returns a scenario in which only r6 and r7 hold the first bundle, and both are down.
func newLostLogScenario(t *testing.T) *replacementScenario {
	s := &replacementScenario{T: t}
	s.cluster, s.workload = bootWithBundles(t, 2)
	interceptWithoutEntries(s.cluster, func(_, _ *Replica, message peermsg.Message) bool { return !isType[*peermsg.Tiles](message) })
	for _, replica := range s.cluster.Replicas[:5] {
		replica.WipeData()
		requireRejoin(t, s.workload, replica)
	}
	crashAll(s.cluster.Replicas[5:]...)
	s.cluster.Network.Intercept = nil
	s.addReplicas()
	return s
}

func TestLogIsNotLostWhileItsHoldersAreDown(t *testing.T) {
	s := newLostLogScenario(t)
	require(t, s.workload.Administer(s.change))
	s.requirePendingFor(90 * time.Second)
	s.requireActivation()
}

func TestAdminsMayAcceptTheLossOfEntriesThatAbsentMembersHold(t *testing.T) {
	s := newLostLogScenario(t)
	s.change.AcceptsLogLoss = true
	require(t, s.workload.Administer(s.change))
	s.requirePendingFor(50 * time.Second) // a holder may still return
	require(t, s.cluster.WaitUntilServing(30*time.Second, s.added...))
}

// The acknowledgement of r5 is in flight while so many members fail that the new membership has no quorum.
func TestOldSharesAreKeptUntilTheNewMembershipSignsAHead(t *testing.T) {
	s := newReplacementScenario(t, state.MaxStateVersion)
	oldSharing := s.cluster.Replicas[0].Node.CommittedView().Sharing()
	countHolders := func() (count int) {
		for _, replica := range s.cluster.Replicas {
			keys, err := keystore.Open(replica.Keys.Clone(), nil)
			require(t, err)
			if keys.Threshold.GetShares(oldSharing) != nil {
				count++
			}
		}
		return count
	}
	s.delayAcknowledgement(s.cluster.Replicas[4])
	crashAll(s.added[0], s.added[1], s.cluster.Replicas[3])
	s.delayed = nil
	s.runFor(10 * time.Second)
	if count := countHolders(); !s.isActivated() || count != 7 {
		t.Fatalf("isActivated is %v and %d replicas hold the old shares, expected true and 7", s.isActivated(), count)
	}
	s.requireActivation()
	s.runFor(10 * time.Second)
	if count := countHolders(); count != 0 {
		t.Errorf("%d replicas hold the old shares, expected 0", count)
	}
}

// r2 takes its own steps, but r3 never hears it. If r3 then waited for good, every other member would blame r3.
func TestMemberThatHidesFromOnePeerCannotStallAChange(t *testing.T) {
	s := newReplacementScenario(t, state.MaxStateVersion)
	s.cluster.Network.IsBlocked = func(from, to *Replica) bool { return from == s.cluster.Replicas[1] && to == s.cluster.Replicas[2] }
	s.runFor(4 * time.Second)
	require(t, s.workload.Administer(s.change))
	require(t, s.cluster.WaitUntilServing(15*time.Second, s.added...))
}

// r8 is provisioned again from its image after it has acknowledged its shares.
func TestNewMemberThatLostItsSeedObtainsAnotherCeremony(t *testing.T) {
	runAtEachStateVersion(t, func(s *replacementScenario) {
		restored, observer := s.added[0], s.cluster.Replicas[0]
		restoreBackup := createBackup(restored)
		s.delayAcknowledgement(s.cluster.Replicas[4])
		restoreBackup()
		s.runFor(2 * time.Second)
		if s.cluster.Genesis.Parameters.StateVersion < 3 {
			if margin, causes := observer.Node.Status().Margin, restored.Node.Status().ImpairmentCauses; margin != 1 || len(causes) == 0 {
				s.Errorf("the margin is %d and r8 reports the causes %q, expected 1 and a remedy", margin, causes)
			}
			require(s.T, s.workload.Administer(&schema.RefreshShares{}))
		} else if ceremony := observer.Node.CommittedView().Ceremony(); ceremony == nil || ceremony.ID != 3 {
			s.Error("r8 has not replaced key ceremony 2")
		}
		s.requireActivation()
		s.runFor(time.Second)
		if impairments := restored.Node.Status().Impairments; impairments != 0 {
			s.Errorf("r8 %v, expected a healthy member", impairments)
		}
	})
}
