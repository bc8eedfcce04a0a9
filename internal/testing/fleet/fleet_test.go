package fleet

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/schema"
)

func TestPlanIsSkewedAndComplete(t *testing.T) {
	p := newPlan("test", 160_000, 1000)
	if services, largest := len(p.serviceNames), p.serviceStarts[1]; services != 40_000 || largest < 5500 || largest > 6500 {
		t.Errorf("%d services, the largest of %d instances; expected 40,000 and about 6,000", services, largest)
	}
	addresses := make(map[string]bool)
	for instance := range p.instances {
		addresses[getAddress(instance)] = true
		if found, ok := p.findInstance(p.getName(instance)); !ok || found != instance {
			t.Fatalf("instance %d is found as %d", instance, found)
		}
	}
	if len(addresses) != len(p.instances) {
		t.Errorf("%d distinct addresses, expected %d", len(addresses), len(p.instances))
	}
	for count := 1; count < 500; count++ {
		starts := ComputeServiceStarts(count, max(1, count/meanServiceSize))
		if starts[len(starts)-1] != count || !slices.IsSorted(starts) || len(slices.Compact(slices.Clone(starts))) != len(starts) {
			t.Fatalf("%d instances give the service starts %v", count, starts)
		}
	}
}

func TestHistogramQuantilesSurviveJSONAndMerging(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var halves [2]Histogram
	var durations []time.Duration
	for i := range 10_000 {
		durations = append(durations, time.Duration(random.Int64N(1<<random.IntN(50))))
		halves[i%2].Record(durations[i])
	}
	slices.Sort(durations)
	var merged Histogram
	encoded, err := json.Marshal(&halves[0])
	err = errors.Join(err, json.Unmarshal(encoded, &merged))
	if err != nil {
		t.Fatal(err)
	}
	merged.Merge(&halves[1])
	for _, percent := range []int{25, 50, 75, 100} {
		exact, actual := durations[percent*100-1], merged.ComputeQuantile(float64(percent)/100)
		if actual < exact || actual > exact+exact/100 {
			t.Errorf("percentile %d is %v, expected %v or up to 1%% more", percent, actual, exact)
		}
	}
}

func TestMaxStallCountsOnlyTimeWithOutstandingRequests(t *testing.T) {
	const failure = "failed"
	for expected, outcomes := range map[time.Duration][]Outcome{
		2:  {{0, 1, ""}, {100, 102, ""}},
		5:  {{0, 10, ""}, {1, 5, ""}},
		7:  {{0, 7, failure}, {100, 101, ""}},
		20: {{0, 10, failure}, {5, 20, ""}},
	} {
		if stall := computeMaxStall(outcomes); stall != expected {
			t.Errorf("stall of %v is %d, expected %d", outcomes, stall, expected)
		}
	}
}

func TestCheckAnswerDetectsWrongAnswers(t *testing.T) {
	p := newPlan("test", 8, 1)
	r := newRegistry(p, func(int) string { return "dc" })
	newHead := func(size int64) *schema.Head { return &schema.Head{Tree: schema.Tree{Size: size}} }
	leaf := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Unix(3600, 0)}
	r.confirm(newConfirmation(0, &client.Certificate{Leaf: leaf, Receipt: &schema.Receipt{Index: 10, Head: *newHead(12)}}, time.Second))
	registered := schema.Endpoint{InstanceName: p.getName(0), Address: getAddress(0), Datacenter: "dc"}
	moved, foreign := registered, registered
	moved.Address, foreign.InstanceName, foreign.Address = getAddress(1), p.getName(7), getAddress(7)

	var last checkedAnswer
	check := func(size int64, elapsed time.Duration, endpoints ...schema.Endpoint) error {
		return r.checkAnswer(0, &blocking.Answer{Endpoints: endpoints, Complete: true, Head: newHead(size)}, r.getMinSize(elapsed), &last)
	}
	if err := errors.Join(check(12, time.Hour, registered), check(10, 5*time.Second)); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"missing":       check(12, 0),
		"too old":       check(10, 6*time.Second),
		"wrong address": check(12, 0, moved),
		"wrong service": check(12, 0, registered, foreign),
		"repeated":      check(12, 0, registered, registered),
	} {
		if err == nil {
			t.Errorf("%s: the answer was accepted", name)
		}
	}
}

func newOptions(cluster *mockcluster.Cluster) Options {
	return Options{
		GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, AdminKeys: []ed25519.PrivateKey{client.GenerateSigningKey()},
		InstanceCount: 40, HostCount: 4, Timeout: time.Minute, ResolverCount: 4, ServicesPerResolver: 5, ShardCount: 1,
	}
}

func TestShardsShareOneStormAndRenewIt(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	options := newOptions(cluster)
	options.RunID, options.ShardCount, options.Rate, options.LookupRate = "test", 2, 200, 1000
	var reports []*Report
	for options.ShardIndex = range options.ShardCount {
		report, err := RunStorm(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		reports = append(reports, report)
	}
	merged, err := MergeReports(reports)
	if err != nil || merged.Err() != nil || merged.Verified != 40 || merged.Lookups == 0 {
		t.Fatalf("merged report is %+v with error %v, expected 40 verified and correct lookups", merged, err)
	}
	requestCount := cluster.CountRequests()
	options.ShardIndex, options.ShardCount, options.Renew = 0, 1, true
	options.LookupRate = 0
	if report, err := RunStorm(t.Context(), options); err != nil || report.Verified != 40 || cluster.CountRequests() != requestCount+40 {
		t.Errorf("renewal gives %+v and %v, expected 40 certificates and no enrolment", report, err)
	}
}

func TestStormCountsFailures(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	cluster.SetFault(func(call mockcluster.Call) {
		if _, isSubmit := call.Message.(*protocol.Submit); isSubmit {
			call.Reply(mockcluster.Refuse(schema.Unauthorized, "unknown host"))
		} else {
			call.Serve(call.Reply)
		}
	}, 1, 2, 3, 4, 5, 6, 7)
	options := newOptions(cluster)
	options.RunID, options.Renew = "test", true
	report, err := RunStorm(t.Context(), options)
	if err != nil || report.Failed != 40 || report.Err() == nil || !strings.Contains(report.Errors[0], "unknown host") {
		t.Errorf("report is %+v with error %v, expected 40 failures with their cause", report, err)
	}
}
