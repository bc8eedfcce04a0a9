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
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/ingress"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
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

// BurstCounts describe how the requests of a Burst have travelled.
type BurstCounts struct {
	// ReceiptHeadCount sums the distinct heads in the receipts of each host.
	ReceiptHeadCount int
	// These count the calls that replicas have received.
	SubmitCount, HedgeCount, CancelCount int
}

func (counts *BurstCounts) observeCall(_ schema.PublicKey, call protocol.Message) {
	switch call := call.(type) {
	case *protocol.RelayedSubmit:
		if call.IsHedge {
			counts.HedgeCount++
		} else {
			counts.SubmitCount++
		}
	case *protocol.Cancel:
		counts.CancelCount++
	}
}

// Run is Measure without its counts.
func (b Burst) Run(output io.Writer) error {
	_, err := b.Measure(output)
	return err
}

// Measure writes a timeline, the rate between 30% and 80% of the certificates, and what each correct replica has waited for meanwhile.
func (b Burst) Measure(output io.Writer) (*BurstCounts, error) {
	b.RequestsPerSecond = 3 * b.HostCount // Each host gets a key of its own.
	healthy := b.Storm
	healthy.Fault = ""
	c, hosts, err := healthy.startCluster()
	if err != nil {
		return nil, err
	}
	c.CoreCount, c.Replicas[2].Slowdown = b.CoreCount, b.Slowdown
	leafKey, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), c.GenerateKey().Seed())
	if err != nil {
		return nil, err
	}
	publicKeyInfo, completedCount := testutil.Must(x509.MarshalPKIXPublicKey(leafKey.Public())), 0
	type receiptHead struct {
		host *Client
		size int64
	}
	receiptHeads, counts := map[receiptHead]bool{}, new(BurstCounts)
	submitRequests := func(service string, count int) {
		completedCount = 0
		clear(receiptHeads)
		for number := range count {
			host := hosts[number%len(hosts)]
			issue := host.buildStormIssue(fmt.Sprint(service, number/25), number)
			issue.PublicKeyInfo = publicKeyInfo
			host.Submit(issue, []ed25519.PrivateKey{host.Key}, func(s *Submission) {
				completedCount++
				if s.Refusal != nil {
					c.violate("a valid request was rejected: %w", s.Refusal)
					return
				}
				receiptHeads[receiptHead{host, s.Committed.Receipt.Head.Size}] = true
			})
		}
	}
	submitRequests("earlier-", warmUpRequestCount)
	if err := c.RunUntil(time.Minute, "the warm-up has ended", func() bool { return completedCount == warmUpRequestCount }); err != nil {
		return nil, err
	}
	if err := c.RunFor(5 * time.Second); err != nil {
		return nil, err
	}
	b.injectFault(c)
	c.OnClientCall = counts.observeCall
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
			return nil, err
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
	counts.ReceiptHeadCount = len(receiptHeads)
	fmt.Fprintf(output, "%+v\n", *counts)
	return counts, nil
}

// A replicaSample holds the counters of one replica.
type replicaSample struct {
	node.Stats
	usedTime      time.Duration
	sentByteCount int64
	messageCount  int
}

func (c *Cluster) sampleReplicas() []replicaSample {
	samples := make([]replicaSample, len(c.Replicas))
	for index, replica := range c.Replicas {
		if replica.Node != nil {
			samples[index] = replicaSample{replica.Node.Stats(), replica.process.usedTime, replica.SentByteCount, replica.process.messageCount}
		}
	}
	return samples
}

func (s *replicaSample) describeSince(earlier *replicaSample, elapsed time.Duration) string {
	seconds, requestCount := elapsed.Seconds(), s.RequestsCommitted-earlier.RequestsCommitted
	text := fmt.Sprintf("%.0f/s, %.0f slots/s, %.1f cores, %.0f MB/s, %.0f messages/s, %d view changes, %d retries; ms:", float64(requestCount)/seconds, float64(s.Batches-earlier.Batches)/seconds,
		(s.usedTime-earlier.usedTime).Seconds()/seconds, float64(s.sentByteCount-earlier.sentByteCount)/seconds/1e6, float64(s.messageCount-earlier.messageCount)/seconds,
		s.ViewChanges-earlier.ViewChanges, s.Issuer.Retries-earlier.Issuer.Retries)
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
