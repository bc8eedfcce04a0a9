package largefleet

import (
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
	"github.com/lomafreight/septet/schema"
)

var testSize = Size{HostCount: 3000, InstanceCount: 30_000, ShardCount: 3}

func TestEveryProcessDerivesTheSameSchedule(t *testing.T) {
	first, second, phases := newPlan(testSize), newPlan(testSize), definePhases(testSize.InstanceCount)
	for _, name := range []string{"churn", "revocation", "burst", "region-loss"} {
		if next := phases[name]; !slices.Equal(first.addPhase(&next), second.addPhase(&next)) || !slices.Equal(first.instances, second.instances) {
			t.Errorf("two plans differ after %s", name)
		}
	}
}

func TestChurnHasItsRatesAndHalfOfItsInstancesAreShortLived(t *testing.T) {
	p, churn := newPlan(testSize), definePhases(testSize.InstanceCount)["churn"]
	churn.Duration = 5 * time.Minute
	counts, startedAt, isStopped, shortCount := map[eventKind]float64{}, map[int32]time.Duration{}, map[int32]bool{}, 0.0
	for _, e := range p.addPhase(&churn) {
		if counts[e.kind]++; isStopped[e.instance] {
			t.Fatalf("event %+v follows the stop of its instance", e)
		}
		if start, isNew := startedAt[e.instance]; e.kind == startEvent {
			startedAt[e.instance] = e.at
		} else if isStopped[e.instance] = e.kind == stopEvent; isStopped[e.instance] && isNew && e.at-start < time.Minute {
			shortCount++
		}
	}
	for kind, rate := range map[eventKind]float64{startEvent: 30, stopEvent: 30, renewalEvent: 30_000 / 1800.0} {
		if expected := rate * churn.Duration.Seconds(); math.Abs(counts[kind]-expected) > 2 {
			t.Errorf("kind %d has %v events, expected %v", kind, counts[kind], expected)
		}
	}
	if share := shortCount / counts[startEvent]; share < 0.4 || share > 0.5 {
		t.Errorf("%.2f of the new instances stop within a minute, expected 0.4 to 0.5", share)
	}
	if largest, smallest := len(p.serviceInstances[0]), len(p.serviceInstances[len(p.serviceNames)-1]); largest < 100*smallest {
		t.Errorf("services have %d to %d instances, expected a skew", smallest, largest)
	}
}

func TestFactorMultipliesTheRatesOfOnePhase(t *testing.T) {
	phases, err := (&Options{Size: testSize, Phases: []string{"faulty-churn@4", "churn"}}).listPhases()
	if err != nil {
		t.Fatal(err)
	}
	if scaled, plain := phases[len(phases)-2], phases[len(phases)-1]; !scaled.HasFaults || scaled.ChurnRate != 4*plain.ChurnRate || scaled.RenewalRate != 4*plain.RenewalRate {
		t.Errorf("phase is %+v, expected faults and four times the rates of %+v", scaled, plain)
	}
}

func TestNoEventConcernsALostHost(t *testing.T) {
	p, loss := newPlan(testSize), definePhases(testSize.InstanceCount)["region-loss"]
	balance := 0
	for _, e := range p.addPhase(&loss) {
		if e.at >= faultDelay && p.isInLostDatacenter(e.instance) {
			t.Fatalf("event %+v is on a lost host", e)
		}
		balance += map[eventKind]int{startEvent: 1, stopEvent: -1}[e.kind]
	}
	if expected := int(loss.ReplacementRate * (loss.Duration - faultDelay).Seconds()); balance != expected {
		t.Errorf("%d instances were replaced, expected %d", balance, expected)
	}
}

func TestReceiptBoundsTheFreshnessOfLaterAnswers(t *testing.T) {
	known, now := new(table), time.Now()
	known.recordTree(now, schema.Tree{Size: 70})
	known.recordTree(now, schema.Tree{Size: 60})
	deadline := now.Add(names.MaxStaleness)
	if early, late := known.getMinSize(deadline), known.getMinSize(deadline.Add(1)); early != 0 || late != 70 {
		t.Errorf("least sizes are %d at the deadline and %d after it, expected 0 and 70", early, late)
	}
}

func TestLateReceiptOfAStopExcusesOnlyAnAnswerAfterItsScheduledTime(t *testing.T) {
	c, churn := newChecker(testSize, nil), definePhases(testSize.InstanceCount)["churn"]
	events := c.addPhase(&churn)
	stop := events[slices.IndexFunc(events, func(e event) bool { return e.kind == stopEvent && e.at > time.Second })]
	c.rows[stop.instance].StartIndex = 10
	answer := names.Answer{Record: &names.Record{Complete: true}, Head: &schema.Head{Tree: schema.Tree{Size: 20}}}
	for elapsed, isRight := range map[time.Duration]bool{stop.at - 2*maxClockSkew: false, stop.at: true} {
		if _, err := c.checkAnswer(int(c.instances[stop.instance].service), answer, 0, elapsed); (err == nil) != isRight {
			t.Errorf("at %v an answer without the instance that stops at %v has the error %v", elapsed, stop.at, err)
		}
	}
}

func TestCheckAddressesDetectsWrongAnswersOfDNS(t *testing.T) {
	c := newChecker(testSize, []phase{{Kind: enrolPhase}})
	service := len(c.serviceNames) - 1
	running, stopped := c.serviceInstances[service][0], c.serviceInstances[service][1]
	c.rows[running], c.rows[stopped], c.instances[stopped].stopAt = row{StartIndex: 10}, row{StartIndex: 10, StopIndex: 20}, 1
	both := []netip.Addr{getAddress(running).Addr(), getAddress(stopped).Addr()}
	for name, test := range map[string]struct {
		minSize       int64
		addresses     []netip.Addr
		expectedError string
	}{
		"before the starts":     {10, nil, ""},
		"with a recent stop":    {20, both, ""},
		"without a recent stop": {20, both[:1], ""},
		"not removed":           {21, both, "removed"},
		"missing":               {11, both[1:], "lacks"},
		"unknown":               {10, []netip.Addr{netip.MustParseAddr("11.0.0.1")}, "not registered"},
	} {
		if _, err := c.checkAddresses(service, test.addresses, test.minSize, 0); (err == nil) != (test.expectedError == "") || !strings.Contains(fleet.DescribeFailure(err), test.expectedError) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestCheckAnswerDetectsWrongAnswers(t *testing.T) {
	c := newChecker(testSize, []phase{{Kind: enrolPhase}})
	service := len(c.serviceNames) - 1
	getEndpoint := func(instance int32) schema.Endpoint {
		return schema.Endpoint{InstanceName: c.getName(instance), Address: getAddress(instance).String(), Datacenter: sites.Datacenters[getDatacenterIndex(c.instances[instance].host)]}
	}
	running, stopped := c.serviceInstances[service][0], c.serviceInstances[service][1]
	c.rows[running], c.rows[stopped], c.instances[stopped].stopAt = row{StartIndex: 10}, row{StartIndex: 10, StopIndex: 20}, 1
	moved, renamed := getEndpoint(running), getEndpoint(running)
	moved.Address, renamed.Instance = getAddress(stopped).String(), "x"+renamed.Instance[1:]
	both := []schema.Endpoint{getEndpoint(running), getEndpoint(stopped)}
	c.rows[stopped].IsStopRepeated = true
	if _, err := c.checkAnswer(service, names.Answer{Record: &names.Record{Endpoints: both[:1], Complete: true}, Head: &schema.Head{Tree: schema.Tree{Size: 20}}}, 10, 0); err != nil {
		t.Errorf("an answer before the receipt of a repeated removal has the error %v", err)
	}
	c.rows[stopped].IsStopRepeated = false
	for name, test := range map[string]struct {
		size          int64
		endpoints     []schema.Endpoint
		isSubset      bool
		expectedError string
	}{
		"before the starts":  {size: 10},
		"before the stop":    {size: 20, endpoints: both},
		"after the stop":     {size: 21, endpoints: both[:1]},
		"subset":             {size: 20, endpoints: both[1:], isSubset: true},
		"old head":           {size: 9, expectedError: "was committed"},
		"missing":            {size: 11, endpoints: both[1:], expectedError: "lacks"},
		"removed too early":  {size: 20, endpoints: both[:1], expectedError: "lacks"},
		"not removed":        {size: 21, endpoints: both, expectedError: "removed"},
		"empty subset":       {size: 20, isSubset: true, expectedError: "empty"},
		"repeated":           {size: 21, endpoints: []schema.Endpoint{both[0], both[0]}, expectedError: "repeated"},
		"other address":      {size: 21, endpoints: []schema.Endpoint{moved}, expectedError: "not registered"},
		"other name":         {size: 21, endpoints: []schema.Endpoint{renamed}, expectedError: "not registered"},
		"of another service": {size: 21, endpoints: []schema.Endpoint{both[0], getEndpoint(0)}, expectedError: "not registered"},
	} {
		head := &schema.Head{Tree: schema.Tree{Size: test.size}}
		_, err := c.checkAnswer(service, names.Answer{Record: &names.Record{Endpoints: test.endpoints, Complete: !test.isSubset}, Head: head}, 10, 0)
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fleet.DescribeFailure(err), test.expectedError) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestReportDiscardsAPhaseWhoseGeneratorLagged(t *testing.T) {
	for lag, expected := range map[time.Duration]string{maxLag / 2: "=> H1 met\n", 2 * maxLag: "=> DISCARDED: the generator lagged\n"} {
		r := &report{Options: new(Options), phase: definePhases(1)["churn"]}
		r.Requests = []fleet.Outcome{{Ended: 100 * time.Millisecond}}
		r.Lag.Record(lag)
		r.summarize()
		var text strings.Builder
		if r.writeText(&text); !strings.HasSuffix(text.String(), expected) {
			t.Errorf("report with a lag of %v is %q, expected the end %q", lag, &text, expected)
		}
	}
}

const testLayout = "127.0.0.1 coordinator # r1\n\n127.0.0.2 r1 r2 r3 r4 r5 r6 r7 shard0 shard1 shard2\n"

func FuzzParseLayout(f *testing.F) {
	f.Add(testLayout)
	f.Fuzz(func(t *testing.T, text string) {
		for line := range strings.Lines(text) { // A name would be looked up in DNS.
			if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "127.0.0.1" && fields[0] != "127.0.0.2" {
				return
			}
		}
		if parsed, err := parseLayout(t.Context(), text, 1); err == nil && slices.ContainsFunc(parsed.roles, func(r role) bool { return !r.address.IsValid() }) {
			t.Errorf("layout %q has a role without an address", text)
		}
	})
}

func TestOptionsRefuseBadInput(t *testing.T) {
	for expected, options := range map[string]Options{
		"--hosts is 2":           {Size: Size{HostCount: 2, InstanceCount: 100}},
		"--instances is 500":     {Size: Size{HostCount: 1000, InstanceCount: 500}},
		"--shards is 4":          {Size: Size{HostCount: 10, InstanceCount: 100, ShardCount: 4}},
		`phase is "faulty-o`:     {Size: testSize, Phases: []string{"faulty-overload"}},
		`of phase churn is "0"`:  {Size: testSize, Phases: []string{"churn@0"}},
		"follows region-loss":    {Size: testSize, Phases: []string{"region-loss", "churn"}},
		"with --dedicated-rel":   {Size: testSize, HasDedicatedRelay: true},
		"cold-restart first":     {Size: testSize, IsResumed: true, Phases: []string{"churn"}},
		"--agents is 1":          {Size: Size{HostCount: 10, InstanceCount: 100, AgentCount: 1}, Phases: []string{"cold-restart"}},
		"r7 is on no machine":    {Size: testSize, Layout: strings.Replace(testLayout, "r7", "", 1)},
		"relay1 is on no":        {Size: testSize, Layout: testLayout + "127.0.0.3 relay2"},
		"r1 is on 127.0.0.2 and": {Size: testSize, Layout: testLayout + "127.0.0.3 r1"},
		"[r8] are unknown":       {Size: testSize, Layout: testLayout + "127.0.0.3 r8"},
		`--machine is "other"`:   {Size: testSize, Layout: testLayout, MachineName: "other"},
	} {
		if err := Run(t.Context(), options); !strings.Contains(fleet.DescribeFailure(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
