package largefleet

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestTimeSharesDivideTheCoresOfARolesMachines(t *testing.T) {
	var shares timeShares
	shares.add(&machineUsage{Elapsed: time.Hour, CoreCount: 64, Processes: []processUsage{{Kind: relayRole, Time: time.Hour}}}, replicaRole)
	shares.add(&machineUsage{
		Elapsed: 10 * time.Second, CoreCount: 4,
		Processes: []processUsage{{Kind: replicaRole, Time: 20 * time.Second, KernelTime: 4 * time.Second, RunQueueTime: 5 * time.Second}},
		Counters:  machineCounters{BusyTime: 22 * time.Second, StolenTime: 8 * time.Second, DiskWaitTime: 400 * time.Millisecond, DiskBusyTime: time.Second, SentBytes: 30e6},
	}, replicaRole)
	const expected = "user 40%, kernel 10%, other 5%, disk wait 1%, stolen 20%, idle 24%; 2.00 cores, run queue 0.50; disks 10% busy, 3.0 MB/s out, 0.0 in"
	if text := shares.String(); text != expected {
		t.Errorf("shares are %q, expected %q", text, expected)
	}
}

func TestTimersCountFromTheFirstSampleAndThroughARestart(t *testing.T) {
	var sampler timerSampler
	for _, values := range [][3]string{{"100", "50", "500"}, {"104", "51", "510"}, {"1", "1", "10"}} {
		sampler.addSample("# HELP septet_wait_seconds_total Text.\nprocess_cpu_seconds_total " + values[0] + "\nseptet_wait_seconds_total{cause=\"votes\"} " + values[0] +
			"\nseptet_commit_seconds_sum " + values[1] + "\nseptet_commit_seconds_count " + values[2] + "\n")
	}
	const expected = "commit 100 ms (2/s), wait.votes 0.50"
	if text := describeTimers(sampler.getGrowth(), 10*time.Second); text != expected {
		t.Errorf("timers are %q, expected %q", text, expected)
	}
}

func TestSamplesEndWhereTheTailBegins(t *testing.T) {
	c, ends := &coordinator{samples: map[string][]*machineUsage{}}, []time.Duration{time.Minute}
	for second := range 60 {
		c.handleUpdate(&message{Usage: &machineUsage{Name: "a", Elapsed: time.Duration(second+1) * time.Second}})
	}
	for second := range 9 {
		ends = append(ends, time.Duration(second+1)*time.Second)
	}
	if selected := c.selectSamples(computeQuantile(ends, tailQuantile)); len(selected) != 1 || selected[0].Elapsed != 9*time.Second {
		t.Errorf("samples are %+v, expected that of second 9", selected)
	}
}

func TestTimelineNamesTheShardsThatHaveNotReported(t *testing.T) {
	c := &coordinator{progress: map[string]shardProgress{}}
	for name, pendingCount := range map[string]int{"shard0": 1, "shard1": 2, "shard2": 7} {
		c.handleUpdate(&message{Name: name, Progress: &shardProgress{PendingCount: pendingCount}})
	}
	if text := describeUnfinishedShards(c.progress, 3, false); text != "" {
		t.Errorf("text is %q while all shards run, expected none", text)
	}
	c.handleUpdate(&message{Name: "shard1", Progress: &shardProgress{IsFinished: true}})
	if text := describeUnfinishedShards(c.progress, 3, false); !strings.HasPrefix(text, "; 2 shards have not reported: shard2 at 0 s (0 events, 7 operations") || strings.Contains(text, "shard1") {
		t.Errorf("text is %q, expected shard2 and then shard0", text)
	}
}

func TestReadProcessTimesOfThisProcess(t *testing.T) {
	if _, err := os.Stat("/proc/self/stat"); err != nil {
		testutil.SkipForMissingRequirement(t, "/proc is missing")
	}
	for deadline := time.Now().Add(time.Minute); readProcessTimes(os.Getpid()).kernel == 0; {
		if time.Now().After(deadline) {
			t.Fatal("kernel time is 0 after a minute of system calls")
		}
	}
	if times := readProcessTimes(os.Getpid()); times.total < times.kernel {
		t.Errorf("times are %+v, expected a total that includes the kernel's", times)
	}
}
