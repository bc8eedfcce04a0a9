package main

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/internal/testing/sim"
)

func TestSearchIsSeededAndFindsACombination(t *testing.T) {
	harmful := []string{"r1,r2", "shares", "discard-requests", "pad-batches"}
	measure := func(lines []string) (results []measurement, _ error) {
		for _, line := range lines {
			storm, err := parseCase(line)
			if err == nil {
				err = liar.Plan{Behaviours: strings.Split(storm.Fault, ",")}.Validate()
			}
			if err != nil || storm.Duration != 40*time.Second || len(storm.HostileBehaviours) != hostileHostCount {
				t.Fatalf("%q gives %+v with error %v", line, storm, err)
			}
			present := slices.DeleteFunc(slices.Clone(harmful), func(text string) bool { return !strings.Contains(line, text) })
			results = append(results, measurement{P99: time.Duration(len(present))})
		}
		return results, nil
	}
	search := func(generationCount int) []candidate {
		worst, err := searchAdversaries(generator{rand.New(rand.NewPCG(1, 0)), true}, generationCount, 24, measure, metrics["p99"])
		if err != nil {
			t.Fatal(err)
		}
		return worst
	}
	first, last := search(1), search(30)
	if int(first[0].P99) == len(harmful) || int(last[0].P99) != len(harmful) || len(last) != survivorCount {
		t.Errorf("the worst of %d has %d harmful parts, after %d at first; expected %d only at the end", len(last), last[0].P99, first[0].P99, len(harmful))
	}
	if !reflect.DeepEqual(last, search(30)) {
		t.Error("one seed gave two results")
	}
}

func TestQuantilesAreWeighted(t *testing.T) {
	result := &sim.StormResult{Samples: []sim.Sample{{Start: 0, Latency: 10}, {Start: 1, Latency: 20}, {Start: 2, Latency: 50}}}
	actual := summarizeResult(result, func(sample sim.Sample) float64 { return []float64{980, 15, 5}[sample.Start] })
	if expected := (measurement{P50: 10, P99: 20, P999: 50, Stall: 31}); actual != expected {
		t.Errorf("measurement is %#v, expected %#v", actual, expected)
	}
}

func FuzzParseCase(f *testing.F) {
	f.Add("a 1 2 r1,r2 kill 3 " + referenceLoad)
	f.Add("a 1 2 - - 0 --rate 0")
	f.Fuzz(func(t *testing.T, line string) {
		storm, err := parseCase(line)
		if err == nil && min(storm.HostCount, storm.RequestsPerSecond) <= 0 {
			t.Errorf("%q gives %+v", line, storm)
		}
	})
}
