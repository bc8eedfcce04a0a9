package liar_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/internal/testing/sim"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

var (
	seedFlag = flag.Uint64("seed", 1, "seed of the scenarios")
	logFlag  = flag.Bool("log", false, "print the replicas' logs")
)

// The bounds are in virtual time, with one-way delays of 1 to 10 ms.
const (
	requestInterval = 200 * time.Millisecond
	// maxFirstLatency covers a client's timeout of 1 s on each of two liars, and their replacement.
	maxFirstLatency = 3500 * time.Millisecond
	// maxSettledLatency holds at honest entry replicas from three seconds after the first lie.
	maxSettledLatency = 200 * time.Millisecond
)

func TestMain(m *testing.M) { testutil.RunSimulations(m) }

func isShortened() bool { return sim.HasRaceDetector || testing.Short() }

// A scenario is a cluster that has booted honestly. Its liars are the first leader and its successor.
type scenario struct {
	*testing.T
	*sim.Cluster
	workload      *sim.Workload
	liars, honest []*sim.Replica
}

func newScenario(t *testing.T, liarCount int) *scenario {
	if isShortened() && !strings.Contains(t.Name(), "/equivocate/2") {
		t.Skip("skipped with -short or -race") //nolint:forbidigo // .ci/run also runs the package without either.
	}
	t.Parallel()
	options := sim.Options{Seed: *seedFlag}
	if *logFlag {
		options.Log = os.Stderr
	}
	s := &scenario{T: t, Cluster: sim.New(options)}
	var err error
	s.workload, err = s.Boot(requestInterval)
	s.require(err)
	s.liars, s.honest = s.Replicas[:liarCount], s.Replicas[liarCount:]
	if leader := s.getLeader(); leader != s.liars[0].Name {
		t.Fatalf("the leader is %q, expected %s", leader, s.liars[0].Name)
	}
	return s
}

func (s *scenario) require(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *scenario) getLeader() string { return s.honest[len(s.honest)-1].Node.Status().Leader }

func (s *scenario) requireLies(behaviours ...string) {
	s.Helper()
	for _, behaviour := range behaviours {
		if !slices.ContainsFunc(s.liars, func(r *sim.Replica) bool { return r.CountLies(behaviour) > 0 }) {
			s.Fatalf("no replica has lied with %s", behaviour)
		}
	}
}

// measureLatency runs the workload for duration, and returns the latency of its slowest request.
func (s *scenario) measureLatency(duration time.Duration) time.Duration {
	s.Helper()
	s.workload.Interval, s.workload.MaxLatency = requestInterval, 0
	s.require(s.RunFor(duration))
	s.require(s.workload.Drain(10 * time.Second))
	return s.workload.MaxLatency
}

// measureFirstAndSettledLatency starts at the liars, and ends at the honest replicas.
func (s *scenario) measureFirstAndSettledLatency() (first, settled time.Duration) {
	s.Helper()
	s.workload.Prefer(s.liars...)
	first = s.measureLatency(3 * time.Second)
	s.workload.Avoid(s.liars...)
	settled = s.measureLatency(time.Second)
	s.Logf("slowest certificate: %v at first, %v when settled", first.Round(time.Millisecond), settled.Round(time.Millisecond))
	return first, settled
}

// An expectation is what a behaviour needs beyond a steady workload, and what must follow from it.
type expectation struct {
	// prepare makes the cluster do what the behaviour lies about.
	prepare func(*scenario)
	// isReplaced requires an honest leader in the end, and evidence a proof against the first liar.
	isReplaced bool
	evidence   evidence.Kind
}

var expectations = map[string]expectation{
	"silent":             {isReplaced: true},
	"equivocate":         {isReplaced: true, evidence: evidence.KindEquivocation},
	"slow-leader":        {isReplaced: true, prepare: runAtFleetRate},
	"withhold-slot":      {isReplaced: true, prepare: runAtFleetRate},
	"forge-time":         {isReplaced: true, prepare: watchBatchTimes},
	"censor-host":        {isReplaced: true},
	"censor-datacenter":  {isReplaced: true},
	"forge-heads":        {evidence: evidence.KindFalseCosignature},
	"censor-renewals":    {isReplaced: true, prepare: func(s *scenario) { s.ClockOffset += 4 * time.Hour }},
	"forge-view-changes": {prepare: func(s *scenario) { s.liars[0].Pause(time.Second) }},
	"no-attestations":    {prepare: addResolverAtHonestReplica},
	"bad-attestations":   {prepare: addResolverAtHonestReplica},
	"deny-rollback":      {prepare: restartLiar},
	"flood":              {isReplaced: true},
	"invalid-requests":   {prepare: replaceLeadingLiars},
	"invalid-batches":    {isReplaced: true, prepare: runAtFleetRate},
	"sign-unlogged":      {prepare: watchShares},
	"replay":             {prepare: func(s *scenario) { s.administer(&schema.RequireRotation{Member: s.honest[0].Name}) }},
	"bad-dealing":        {prepare: func(s *scenario) { s.administer(&schema.RefreshShares{}) }},
	"zero-share-dealing": {prepare: func(s *scenario) { s.administer(&schema.RefreshShares{}) }},
	"no-ceremony":        {prepare: func(s *scenario) { s.administer(&schema.RefreshShares{}) }},
	"forge-transfers":    {prepare: wipeOneReplica},
	"force-snapshot":     {prepare: wipeOneReplica},
	"stall-transfers":    {prepare: wipeOneReplica},
}

func (s *scenario) administer(operation schema.Operation) {
	s.workload.Submit(operation, s.AdminKeys[:2], nil)
}

// runAtFleetRate makes 15 requests a second for 4 s.
func runAtFleetRate(s *scenario) {
	s.workload.Interval = time.Second / 15
	s.require(s.RunFor(4 * time.Second))
}

// watchBatchTimes fails the test if a batch with a time beyond the skew bound commits, or if the liars
// equivocate, for which they would be replaced whatever their batches' times.
func watchBatchTimes(s *scenario) {
	replica := s.honest[0].Node
	startTime := replica.CommittedView().Seal().Time.Time().Add(-s.Now())
	var checkTime func()
	checkTime = func() {
		if skew := replica.CommittedView().Seal().Time.Time().Sub(startTime.Add(s.Now())).Abs(); skew > s.Genesis.Parameters.MaxClockSkew {
			s.Errorf("a committed batch's time differs from the true time by %v", skew)
			return
		}
		s.After(time.Millisecond, checkTime)
	}
	checkTime()
	s.Cleanup(func() {
		if stored := replica.Status().Evidence; len(stored) > 0 {
			s.Errorf("the evidence is %v, expected none", stored)
		}
	})
}

func addResolverAtHonestReplica(s *scenario) {
	added, err := s.StartWorkload(0)
	s.require(err)
	added.Avoid(s.liars...)
	s.Cleanup(func() { s.checkLookups(added) })
}

func (s *scenario) checkLookups(workload *sim.Workload) {
	if workload.FailedLookups > 0 || workload.AnsweredLookups == 0 {
		s.Errorf("%d lookups failed and %d were answered", workload.FailedLookups, workload.AnsweredLookups)
	}
}

func restartLiar(s *scenario) {
	s.liars[0].Crash()
	s.liars[0].Start()
}

func replaceLeadingLiars(s *scenario) {
	for _, replica := range s.liars {
		replica.Pause(800 * time.Millisecond)
		s.require(s.RunFor(time.Second))
	}
}

func wipeOneReplica(s *scenario) {
	faultTarget := s.honest[0]
	faultTarget.WipeData()
	faultTarget.Start()
	s.hideHonestSources(faultTarget)
}

// hideHonestSources has the honest replicas announce an empty log to faultTarget until it asks a liar.
func (s *scenario) hideHonestSources(faultTarget *sim.Replica) {
	s.Network.Intercept = func(from, to *sim.Replica, payload []byte) [][]byte {
		switch message, _ := peermsg.Messages.Unmarshal(payload); message := message.(type) {
		case *peermsg.Announce:
			if to == faultTarget && !slices.Contains(s.liars, from) {
				message.Size = 0
				payload = peermsg.Messages.Marshal(message)
			}
		case *peermsg.FetchEntries, *peermsg.FetchSnapshot:
			if from == faultTarget {
				s.After(50*time.Millisecond, func() { s.Network.Intercept = nil })
			}
		}
		return [][]byte{payload}
	}
}

func TestEachBehaviourCostsBoundedTimeAndNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for _, behaviour := range liar.ListBehaviours() {
		for liarCount := 1; liarCount <= 2; liarCount++ {
			t.Run(fmt.Sprint(behaviour, "/", liarCount), func(t *testing.T) { checkBehaviour(newScenario(t, liarCount), behaviour) })
		}
	}
	t.Run("equivocate/2-with-a-partition", func(t *testing.T) {
		s := newScenario(t, 2)
		s.partitionRivalSides(300 * time.Millisecond)
		checkBehaviour(s, "equivocate")
	})
}

// partitionRivalSides separates the three honest replicas that get an equivocating leader's batch from the two that get
// its rival. Neither side then sees evidence, so only the size of a quorum keeps the two from deciding with the liars.
func (s *scenario) partitionRivalSides(duration time.Duration) {
	getSide := func(replica *sim.Replica) bool { return slices.Contains(s.honest[3:], replica) }
	s.Network.IsBlocked = func(from, to *sim.Replica) bool {
		return !slices.Contains(s.liars, from) && !slices.Contains(s.liars, to) && getSide(from) != getSide(to)
	}
	s.After(duration, func() { s.Network.IsBlocked = nil })
}

func checkBehaviour(s *scenario, behaviour string) {
	expected := expectations[behaviour]
	s.Lie(s.liars, behaviour)
	if expected.prepare != nil {
		expected.prepare(s)
	}
	first, settled := s.measureFirstAndSettledLatency()
	s.requireLies(behaviour)
	if first > maxFirstLatency || settled > maxSettledLatency {
		s.Errorf("expected at most %v at first and %v when settled", maxFirstLatency, maxSettledLatency)
	}
	s.checkLookups(s.workload)
	if leader := s.getLeader(); expected.isReplaced && !slices.ContainsFunc(s.honest, func(r *sim.Replica) bool { return r.Name == leader }) {
		s.Errorf("the leader is %q, expected an honest one", leader)
	}
	if view := s.honest[len(s.honest)-1].Node.Status().View; view > uint64(len(s.liars)) {
		s.Errorf("the view is %d: an honest leader was replaced", view)
	}
	s.checkHonestAnswers()
	findings := s.CheckEvidence()
	if expected.evidence != "" && !slices.ContainsFunc(findings, func(f *evidence.Finding) bool {
		return f.Kind == expected.evidence && f.Culprits[0].Name == s.liars[0].Name
	}) {
		s.Errorf("no replica holds %s evidence against %s", expected.evidence, s.liars[0].Name)
	}
	s.require(s.WaitUntilServing(5*time.Second, s.honest...))
	s.require(s.workload.Drain(5*time.Second, s.honest...))
}

// checkHonestAnswers checks the answers that clients cannot verify or that stock clients read.
func (s *scenario) checkHonestAnswers() {
	replica := s.honest[len(s.honest)-1]
	pendingCount := 1
	s.workload.Call(replica, &protocol.GetReceipt{}, func(reply protocol.Message, err error) {
		if committed, isCommitted := reply.(*protocol.Committed); isCommitted {
			err = replica.Node.Chain().VerifyHead(&committed.Receipt.Head)
		}
		if err != nil {
			s.Errorf("the published head: %v", err)
		}
		pendingCount--
	})
	s.require(s.RunUntil(2*time.Second, "the replica has answered", func() bool { return pendingCount == 0 }))
}

func TestTwoLiarsWithEveryBehaviourAtOnce(t *testing.T) {
	s := newScenario(t, 2)
	s.Lie(s.liars, slices.DeleteFunc(liar.ListBehaviours(), func(name string) bool { return name == "silent" || strings.HasPrefix(name, "no-") })...)
	if first, settled := s.measureFirstAndSettledLatency(); first > maxFirstLatency || settled > maxSettledLatency {
		t.Errorf("the slowest certificate took %v at first and %v when settled", first, settled)
	}
	s.CheckEvidence()
	s.require(s.workload.Drain(5*time.Second, s.honest...))
}

func TestUnknownBehaviourIsRefused(t *testing.T) {
	if err := (liar.Plan{Behaviours: []string{"silent", "loud"}}).Validate(); err == nil || !strings.Contains(err.Error(), `"loud"`) {
		t.Errorf("error is %v, expected one that names the behaviour", err)
	}
}

func TestSeptetContainsNoLyingCode(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../../cmd/septet").Output()
	if err != nil {
		t.Fatal(err)
	}
	dependencies := strings.Fields(string(output))
	imports := func(name string) bool {
		return slices.Contains(dependencies, "github.com/lomafreight/septet/internal/"+name)
	}
	if !imports("replica/node") || imports("testing/liar") || imports("testing/sim") {
		t.Errorf("cmd/septet imports node: %v, liar: %v, sim: %v; expected node only", imports("replica/node"), imports("testing/liar"), imports("testing/sim"))
	}
}
