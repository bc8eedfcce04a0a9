package doctor

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// newObservation returns the observation of a healthy cluster with one member, r1 and so on, per site.
func newObservation(sites string) *Observation {
	observation, now := &Observation{Membership: new(schema.Membership), Size: 10}, time.Now()
	for index, site := range sites {
		observation.Membership.Members = append(observation.Membership.Members, schema.Member{Name: fmt.Sprint("r", index+1), Datacenter: string(site)})
	}
	for _, member := range observation.Membership.Members {
		status := &client.Status{Phase: protocol.PhaseServing, Size: observation.Size, WallTime: now, Parameters: schema.DefaultParameters(time.Hour)}
		for _, peer := range observation.Membership.Members {
			if peer != member {
				status.Peers = append(status.Peers, protocol.PeerStatus{Name: peer.Name, Channel: protocol.ChannelNormal, Voting: true})
			}
		}
		observation.Members = append(observation.Members, client.MemberStatus{Member: member, Status: status, SentAt: now})
	}
	return observation
}

func (s *Observation) getStatus(number int) *client.Status { return s.Members[number-1].Status }

// disconnect makes each of the reporters say that the subject is down.
func (s *Observation) disconnect(subject int, reporters ...int) {
	for _, reporter := range reporters {
		peers := s.getStatus(reporter).Peers
		peer := &peers[slices.IndexFunc(peers, func(peer protocol.PeerStatus) bool { return peer.Name == fmt.Sprint("r", subject) })]
		peer.Channel, peer.Voting = protocol.ChannelDown, false
	}
}

func (s *Observation) cutLink(first, second int) {
	s.disconnect(first, second)
	s.disconnect(second, first)
}

func TestCheckStopTrustsNoSingleMember(t *testing.T) {
	for name, test := range map[string]struct {
		modify     func(*Observation)
		spareCount int
		expected   bool
	}{
		"healthy":                              {func(*Observation) {}, 1, true},
		"more spares than the cluster has":     {func(*Observation) {}, 9, true},
		"the member that stops is down":        {func(s *Observation) { s.Members[0].Status = nil }, 1, true},
		"two liars deny another's vote":        {func(s *Observation) { s.disconnect(2, 6, 7) }, 0, true},
		"one is not heard by two others":       {func(s *Observation) { s.disconnect(2, 6, 7) }, 1, false},
		"one is down, although all hear it":    {func(s *Observation) { s.Members[1].Status = nil }, 1, false},
		"one is down and no spare is required": {func(s *Observation) { s.Members[1].Status = nil }, 0, true},
		"only two vouch for an isolated one":   {func(s *Observation) { s.disconnect(2, 1, 3, 4, 5) }, 1, false},
		"one is behind the verified head":      {func(s *Observation) { s.getStatus(2).Size-- }, 1, false},
		"one reports that it lags":             {func(s *Observation) { s.getStatus(2).Impairments = health.Lagging }, 1, false},
		"two others do not hear each other":    {func(s *Observation) { s.cutLink(2, 3) }, 1, false},
		"the member that stops lacks a link":   {func(s *Observation) { s.cutLink(1, 3) }, 1, true},
		"one has not adopted the deadlines":    {func(s *Observation) { s.getStatus(2).IsAdoptingDeadlines = true }, 1, false},
		"one lacks shares":                     {func(s *Observation) { s.getStatus(2).Impairments = health.LacksShares }, 1, false},
		"one is a learner":                     {func(s *Observation) { s.getStatus(2).Phase = protocol.PhaseLearner }, 1, false},
		"one has no quorum":                    {func(s *Observation) { s.getStatus(2).WaitingFor = "a quorum" }, 1, false},
		"one repeats its testimony": {func(s *Observation) {
			s.disconnect(2, 1, 3, 4, 5, 6)
			s.getStatus(7).Peers = slices.Repeat(s.getStatus(7).Peers, 5)
			s.getStatus(2).Peers = append(s.getStatus(2).Peers, s.getStatus(7).Peers...)
		}, 1, false},
	} {
		observation := newObservation("aabbccd")
		test.modify(observation)
		if verdict := observation.CheckStop([]string{"r1"}, test.spareCount); verdict.Safe != test.expected {
			t.Errorf("%s: verdict is %+v, expected safe = %v", name, verdict, test.expected)
		}
	}
	if verdict := newObservation("abcd").CheckStop([]string{"r1"}, 1); !verdict.Safe {
		t.Errorf("verdict for four healthy members is %+v, expected safe", verdict)
	}
}

// requireFindings compares each finding with the prefix "SEVERITY SUMMARY" at its index.
func requireFindings(t *testing.T, check func(*Report), expected ...string) {
	t.Helper()
	report := new(Report)
	check(report)
	if !slices.EqualFunc(report.Findings, expected, func(finding Finding, prefix string) bool {
		return strings.HasPrefix(string(finding.Severity)+" "+finding.Summary, prefix) && (finding.Remedy == "") == (finding.Severity == OK)
	}) {
		t.Errorf("findings are %+v, expected %q", report.Findings, expected)
	}
}

func TestClocksAreComparedWithTheMedian(t *testing.T) {
	observation := newObservation("aabbccd")
	shift := func(number int, offset time.Duration) {
		observation.getStatus(number).WallTime = observation.getStatus(number).WallTime.Add(offset)
	}
	check := func(r *Report) { r.checkClocks(observation) }
	observation.Members[0].RoundTrip = time.Minute
	requireFindings(t, check, "ok")
	shift(2, 20*time.Second)
	observation.getStatus(3).WallTime, observation.getStatus(3).Parameters.MaxClockSkew = time.Time{}, math.MaxInt64
	requireFindings(t, check, "warning the clock of r2 is 20s ahead", "failure the clock of r3")

	observation = newObservation("aabbccd")
	for number := 1; number <= 7; number++ {
		shift(number, time.Hour)
	}
	requireFindings(t, check, "failure the clock of this machine is 1h0m0s behind")
}

func TestReachabilityLocatesTheFault(t *testing.T) {
	observation := newObservation("aabbccd")
	observation.disconnect(2, 3, 4, 5, 6)
	observation.disconnect(3, 7)
	for index := range 2 {
		observation.Members[index].Status, observation.Members[index].Err = nil, errors.New("timeout")
	}
	requireFindings(t, func(r *Report) { r.checkReachability(observation) },
		"warning r1 does not answer this machine, although", "warning r2 does not answer: timeout", "warning r3 answers, but has no connection according to r7")
}

func TestCeremonyThatWaitsForADeadMemberIsReported(t *testing.T) {
	observation := newObservation("aabbccd")
	observation.Members[6].Status = nil
	for number := 1; number <= 3; number++ {
		observation.getStatus(number).CeremonyWaitingFor = []string{"r7"}
	}
	observation.getStatus(4).CeremonyWaitingFor = []string{"r1"}
	requireFindings(t, func(r *Report) { r.checkMembers(observation) }, "warning 6 of 7 members answer", "warning a key ceremony waits for r7")
}

func TestImpairedMembersAreReported(t *testing.T) {
	observation := newObservation("aabbccd")
	check := func(r *Report) { r.checkMembers(observation) }
	observation.getStatus(1).Impairments, observation.getStatus(1).ImpairmentCauses = health.CannotRestart, []string{"data/wal was deleted"}
	requireFindings(t, check, "warning 7 of 7 members answer, 6 are healthy, and the quorum is 5, so 1 more", "warning r1 would lose data in a restart; data/wal was deleted")
	observation.getStatus(2).Impairments, observation.getStatus(3).Impairments = health.LacksShares, health.LacksLog
	requireFindings(t, check, "failure 7 of 7 members answer, 4 are healthy, and the quorum is 5, so none", "warning r1", "warning r2 holds no shares", "warning r3 lacks")
}

func TestPlacement(t *testing.T) {
	requireFindings(t, func(r *Report) { r.checkPlacement(newObservation("aabbccd").Membership) }, "ok")
	requireFindings(t, func(r *Report) { r.checkPlacement(newObservation("aaabbcc").Membership) }, "warning loss of a leaves 4 members")
}

// The agent creates the target of a link in files.directory. No program does so for another directory.
func TestDanglingLinkIsNotWritable(t *testing.T) {
	directory := t.TempDir()
	link := filepath.Join(directory, "link")
	testutil.RequireNoError(t, os.Symlink(filepath.Join(directory, "absent"), link))
	for _, path := range []string{link, filepath.Join(link, "data")} {
		requireFindings(t, func(r *Report) { r.checkDisk(path, 0) }, "failure "+link+" is not writable")
	}
	host := &config.Host{StateDirectory: directory, Services: []config.Service{{Files: &config.Files{Directory: link}}}}
	requireFindings(t, func(r *Report) { r.checkHostDisks(host) }, "ok")
}

func TestFileChecks(t *testing.T) {
	directory := t.TempDir()
	requireFindings(t, func(r *Report) { r.checkDisk(filepath.Join(directory, "not", "created"), 0) })
	requireFindings(t, func(r *Report) { r.checkDisk(directory, math.MaxUint64) }, "failure "+directory+" has ")
	if _, err := measureSync(directory); err != nil {
		t.Error(err)
	}
	if files, _ := os.ReadDir(directory); len(files) > 0 {
		t.Errorf("the checks left %v", files)
	}
	if err := os.Chmod(directory, 0o777); err != nil {
		t.Fatal(err)
	}
	requireFindings(t, func(r *Report) { r.checkProtected(directory) }, "failure "+directory+" has mode 0777")
}

func TestMarginCoversAPendingMembershipThatMoreThanFMembersReport(t *testing.T) {
	for reporterCount, expected := range map[int]int{2: 2, 3: 1} {
		observation := newObservation("aabbccd")
		pending := append(slices.Clone(observation.Membership.Members[:6]), schema.Member{ID: 8, Name: "r7"}) // nobody hears it
		for number := 1; number <= reporterCount; number++ {
			observation.getStatus(number).PendingMembers, observation.getStatus(number).MayActivateSoon = pending, true
		}
		margin, verdict := observation.Assess().Margin(), observation.CheckStop([]string{"r1"}, 1)
		if margin != expected || verdict.Safe != (expected == 2) {
			t.Errorf("with %d reporters the margin is %d and the verdict %+v, expected the margin %d", reporterCount, margin, verdict, expected)
		}
	}
}

func TestMemberOfAnUnverifiedEpochAddsNothingToTheMargin(t *testing.T) {
	for reporterCount, expected := range map[int]int{1: 1, 7: -5} {
		observation := newObservation("aabbccd")
		for number := 1; number <= reporterCount; number++ {
			observation.getStatus(number).Epoch++
		}
		margin, verdict := observation.Assess().Margin(), observation.CheckStop([]string{"r7"}, 0)
		if margin != expected || verdict.Safe != (expected > 0) {
			t.Errorf("with %d reporters the margin is %d and the verdict %+v, expected the margin %d", reporterCount, margin, verdict, expected)
		}
	}
}
