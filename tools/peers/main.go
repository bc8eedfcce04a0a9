// Command peers benchmarks Septet beside CometBFT, step-ca, NSD and CoreDNS, and times Septet's own
// interfaces. The script "run" in this directory installs the programs that it finds in PATH.
//
// Invariants: every server is a process on loopback, pinned with taskset, with new data on the same
// disk. The sides of a comparison run alternately and never at the same time. Requests are timed
// from their scheduled start, and a failed request or a wrong answer fails the run.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

// A benchmark holds the flags and the results so far.
type benchmark struct {
	directory               string
	basePort, roundCount    int
	rate                    float64
	duration, dnsDuration   time.Duration
	stormCount, stepCACount int
	hostCount, serviceCount int
	instanceCounts          string
	interfaces, keyTypes    string

	cores   coreLayout
	results resultTable
}

func main() {
	var b benchmark
	parts := flag.String("parts", "latency,storm,dns", "comma-separated parts to run: latency, storm, dns, interfaces")
	flag.StringVar(&b.directory, "dir", os.TempDir(), "`directory` on a real disk in which the servers' data is kept temporarily")
	flag.IntVar(&b.basePort, "base-port", 21000, "first of the 200 loopback ports to use")
	flag.IntVar(&b.roundCount, "rounds", 3, "number of times that each side runs")
	flag.Float64Var(&b.rate, "rate", 270, "latency: requests a second")
	flag.DurationVar(&b.duration, "duration", 10*time.Second, "latency: duration of a round")
	flag.IntVar(&b.hostCount, "hosts", 1000, "latency and storm: number of Septet hosts")
	flag.IntVar(&b.stormCount, "instances", 160_000, "storm: number of requests to Septet")
	flag.IntVar(&b.stepCACount, "step-ca-instances", 160_000, "storm: number of requests to step-ca")
	flag.IntVar(&b.serviceCount, "services", 40_000, "dns: number of services, each with four addresses")
	flag.DurationVar(&b.dnsDuration, "dns-duration", 3*time.Second, "dns: duration of a round")
	flag.StringVar(&b.interfaces, "interfaces", "cli,client,agent,workload-api,acme", "interfaces: those to time")
	flag.StringVar(&b.instanceCounts, "instance-counts", "1,100,1000,160000", "interfaces: numbers of instances")
	flag.StringVar(&b.keyTypes, "key-types", "p256,p384,ed25519,rsa2048,rsa4096", "interfaces: leaf key types")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := b.runParts(ctx, strings.Split(*parts, ","))
	stop()
	b.results.writeSummary(os.Stdout)
	if err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func (b *benchmark) runParts(ctx context.Context, names []string) (err error) {
	parts := map[string]func(context.Context) error{
		"latency": b.compareLatency, "storm": b.compareStorm, "dns": b.compareDNS, "interfaces": b.timeInterfaces,
	}
	for _, name := range names {
		if parts[name] == nil {
			return fmt.Errorf("part is %q, expected latency, storm, dns or interfaces", name)
		}
	}
	if min(b.roundCount, b.hostCount, b.stormCount, b.stepCACount, b.serviceCount, b.getLatencyCount()) < 1 {
		return fmt.Errorf("-rounds, every count and -rate times -duration must be at least 1")
	}
	b.cores, err = readCoreLayout()
	if err != nil {
		return err
	}
	b.directory, err = os.MkdirTemp(b.directory, "septet-peers")
	if err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	fmt.Printf("%d cores, %d per node\n", len(b.cores.all), len(b.cores.getNode(0)))
	for _, name := range names {
		if err := parts[name](ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// alternateSides runs the sides in turn, once per round. Each gets a new, empty directory.
func (b *benchmark) alternateSides(ctx context.Context, sides ...func(ctx context.Context, directory string) error) error {
	for range b.roundCount {
		for _, runSide := range sides {
			directory, err := os.MkdirTemp(b.directory, "side")
			if err != nil {
				return err
			}
			if err := runSide(ctx, directory); err != nil {
				return err
			}
			if err := os.RemoveAll(directory); err != nil {
				return err
			}
			syscall.Sync() // The next side must not pay for this one's writes.
		}
	}
	return nil
}

// getPeerAddress returns a loopback address above the ports of the Septet cluster.
func (b *benchmark) getPeerAddress(offset int) string {
	return fmt.Sprintf("127.0.0.1:%d", b.basePort+100+offset)
}

func (b *benchmark) getLatencyCount() int { return int(b.rate * b.duration.Seconds()) }
