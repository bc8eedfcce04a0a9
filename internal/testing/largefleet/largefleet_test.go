package largefleet

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
	"github.com/lomafreight/septet/internal/testing/testutil"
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
	if addedCount := len(p.instances) - testSize.InstanceCount; addedCount > countStarts([]phase{churn}) {
		t.Errorf("%d instances were added, expected at most %d", addedCount, countStarts([]phase{churn}))
	}
	if largest, smallest := len(p.serviceInstances[0]), len(p.serviceInstances[len(p.serviceNames)-1]); largest < 100*smallest {
		t.Errorf("services have %d to %d instances, expected a skew", smallest, largest)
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

func openTestTable(t *testing.T, path string, origin time.Time) *table {
	opened, err := openTable(path, testSize.InstanceCount, origin)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, opened.close()) })
	return opened
}

func TestHeadOfOneMappingBoundsTheFreshnessOfAnother(t *testing.T) {
	path, origin := filepath.Join(t.TempDir(), "table"), time.Now()
	writer, reader := openTestTable(t, path, origin), openTestTable(t, path, origin)
	writer.recordHead(origin.Add(time.Second), 70)
	writer.recordHead(origin.Add(time.Second), 60)
	deadline := origin.Add(time.Second + names.MaxStaleness)
	if early, late := reader.getMinSize(deadline), reader.getMinSize(deadline.Add(sizeInterval)); early != 0 || late != 70 {
		t.Errorf("least sizes are %d at the deadline and %d after it, expected 0 and 70", early, late)
	}
}

func TestCheckAnswerDetectsWrongAnswers(t *testing.T) {
	c := newChecker(newPlan(testSize), openTestTable(t, filepath.Join(t.TempDir(), "table"), time.Now()))
	service := len(c.serviceNames) - 1
	getEndpoint := func(instance int32) schema.Endpoint {
		return schema.Endpoint{InstanceName: c.getName(instance), Address: getAddress(instance).String(), Datacenter: sites.Datacenters[getDatacenterIndex(c.instances[instance].host)]}
	}
	running, stopped := c.serviceInstances[service][0], c.serviceInstances[service][1]
	c.rows[running].startIndex.Store(10)
	c.rows[stopped].startIndex.Store(10)
	c.rows[stopped].stopIndex.Store(20)
	moved, renamed := getEndpoint(running), getEndpoint(running)
	moved.Address, renamed.Instance = getAddress(stopped).String(), "x"+renamed.Instance[1:]
	both := []schema.Endpoint{getEndpoint(running), getEndpoint(stopped)}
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
		_, err := c.checkAnswer(service, names.Answer{Record: &names.Record{Endpoints: test.endpoints, Complete: !test.isSubset}, Head: head}, 10)
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fleet.DescribeFailure(err), test.expectedError) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestReportDiscardsAPhaseWhoseGeneratorLagged(t *testing.T) {
	for lag, expected := range map[time.Duration]string{maxLag / 2: "=> H1 met\n", 2 * maxLag: "=> DISCARDED: the generator lagged\n"} {
		r := &report{Options: new(Options), phase: definePhases(1)["churn"], usage: usage{replicas: roleUsage{times: []time.Duration{0}}}}
		r.Requests = []fleet.Outcome{{Ended: 100 * time.Millisecond}}
		r.Lag.Record(lag)
		r.summarize()
		var text strings.Builder
		if r.writeText(&text); !strings.HasSuffix(text.String(), expected) {
			t.Errorf("report with a lag of %v is %q, expected the end %q", lag, &text, expected)
		}
	}
}

func TestOptionsRefuseBadInput(t *testing.T) {
	for expected, options := range map[string]Options{
		"--hosts is 2":         {Size: Size{HostCount: 2, InstanceCount: 100}},
		"--instances is 500":   {Size: Size{HostCount: 1000, InstanceCount: 500}},
		"--shards is 4":        {Size: Size{HostCount: 10, InstanceCount: 100, ShardCount: 4}},
		`phase is "faulty-o`:   {Size: testSize, Phases: []string{"faulty-overload"}},
		"follows region-loss":  {Size: testSize, Phases: []string{"region-loss", "churn"}},
		"with --dedicated-rel": {Size: testSize, HasDedicatedRelay: true},
	} {
		if err := Run(t.Context(), options); !strings.Contains(fleet.DescribeFailure(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
