package sim

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/x509"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/replica/ingress"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// warmUpRequestCount requests precede a Burst, and fill the commitment pools.
const warmUpRequestCount = 8000

// A Burst is a Storm whose requests all start at once. So does its Fault, and its other times and rates are unused.
type Burst struct {
	Storm
	RequestCount int
	// CoreCount is that of each replica, and Slowdown that of the third.
	CoreCount, Slowdown float64
}

// Run writes a timeline, the rate between 30% and 80% of the certificates, and what each correct replica has waited for meanwhile.
func (b Burst) Run(output io.Writer) error {
	b.RequestsPerSecond = 3 * b.HostCount // Each host gets a key of its own.
	healthy := b.Storm
	healthy.Fault = ""
	c, hosts, err := healthy.startCluster()
	if err != nil {
		return err
	}
	c.CoreCount, c.Replicas[2].Slowdown = b.CoreCount, b.Slowdown
	leafKey, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), c.GenerateKey().Seed())
	if err != nil {
		return err
	}
	publicKeyInfo, completedCount := testutil.Must(x509.MarshalPKIXPublicKey(leafKey.Public())), 0
	submitRequests := func(service string, count int) {
		completedCount = 0
		for number := range count {
			host := hosts[number%len(hosts)]
			issue := host.buildStormIssue(fmt.Sprint(service, number/25), number)
			issue.PublicKeyInfo = publicKeyInfo
			host.submitValid(issue, []ed25519.PrivateKey{host.Key}, func() { completedCount++ })
		}
	}
	submitRequests("earlier-", warmUpRequestCount)
	if err := c.RunUntil(time.Minute, "the warm-up has ended", func() bool { return completedCount == warmUpRequestCount }); err != nil {
		return err
	}
	if err := c.RunFor(5 * time.Second); err != nil {
		return err
	}
	b.injectFault(c)
	submitRequests("service-", b.RequestCount)
	start, previousCount, previous := c.Now(), 0, c.sampleReplicas()
	sched.Every(c.clock, time.Second, func() {
		current := c.sampleReplicas()
		fmt.Fprintf(output, "%v: %d certificates; r7 %s\n", c.Now()-start, completedCount-previousCount, current[6].describeSince(&previous[6], time.Second))
		previousCount, previous = completedCount, current
	})
	var samples [][]replicaSample
	var times []time.Duration
	for _, percent := range []int{30, 80, 100} {
		if err := c.RunUntil(time.Minute, "the burst proceeds", func() bool { return completedCount >= b.RequestCount*percent/100 }); err != nil {
			return err
		}
		samples, times = append(samples, c.sampleReplicas()), append(times, c.Now()-start)
		fmt.Fprintf(output, "%d%% after %.2f s\n", percent, (c.Now() - start).Seconds())
	}
	fmt.Fprintf(output, "%.0f a second\n", float64(b.RequestCount)/2/(times[1]-times[0]).Seconds())
	for index, replica := range c.Replicas {
		if !slices.Contains(b.FaultyReplicas, replica.Name) {
			fmt.Fprintln(output, replica.Name, samples[1][index].describeSince(&samples[0][index], times[1]-times[0]))
		}
	}
	return nil
}

// A replicaSample holds the counters of one replica.
type replicaSample struct {
	node.Stats
	usedTime      time.Duration
	sentByteCount int64
}

func (c *Cluster) sampleReplicas() []replicaSample {
	samples := make([]replicaSample, len(c.Replicas))
	for index, replica := range c.Replicas {
		if replica.Node != nil {
			samples[index] = replicaSample{replica.Node.Stats(), replica.process.usedTime, replica.SentByteCount}
		}
	}
	return samples
}

func (s *replicaSample) describeSince(earlier *replicaSample, elapsed time.Duration) string {
	seconds, requestCount := elapsed.Seconds(), s.RequestsCommitted-earlier.RequestsCommitted
	text := fmt.Sprintf("%.0f/s, %.0f slots/s, %.1f cores, %.0f MB/s, %d view changes, %d retries; ms:", float64(requestCount)/seconds, float64(s.Batches-earlier.Batches)/seconds,
		(s.usedTime-earlier.usedTime).Seconds()/seconds, float64(s.sentByteCount-earlier.sentByteCount)/seconds/1e6, s.ViewChanges-earlier.ViewChanges, s.Issuer.Retries-earlier.Issuer.Retries)
	for stage, name := range ingress.StageNames {
		text += fmt.Sprintf(" %s %d", name, (s.StageDurations[stage]-earlier.StageDurations[stage]).Milliseconds()/int64(max(1, requestCount)))
	}
	text += "; %:"
	for _, component := range slices.Sorted(maps.Keys(s.StateTimes)) {
		for _, state := range slices.Sorted(maps.Keys(s.StateTimes[component])) {
			if percent := 100 * (s.StateTimes[component][state] - earlier.StateTimes[component][state]) / elapsed; percent >= 10 && state != "idle" {
				text += fmt.Sprintf(" %s.%s %d", component, state, percent)
			}
		}
	}
	return text
}
