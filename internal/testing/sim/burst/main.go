// Command burst simulates a burst of certificate requests through relays, and prints what the replicas wait for.
// With -lost-endpoints it simulates a burst of withdrawals.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/testing/sim"
)

func main() {
	burst := sim.Burst{Storm: sim.Storm{Sites: []int{0, 0, 0, 1, 1, 2, 2}}}
	flag.Uint64Var(&burst.Seed, "seed", 1, "`seed` of the run")
	flag.IntVar(&burst.HostCount, "hosts", 12000, "`number` of hosts")
	flag.IntVar(&burst.RequestCount, "requests", 180000, "`number` of requests")
	flag.IntVar(&burst.RelaysPerSite, "relays", 6, "`number` of relays in each site")
	flag.Float64Var(&burst.CoreCount, "cores", 4, "`number` of cores of each replica")
	flag.StringVar(&burst.Fault, "fault", "kill", "kill, pause or `behaviours` of package liar, or empty")
	faulty := flag.String("faulty", "r1,r2", "`names` of the replicas that have the fault")
	roundTrip := flag.Duration("round-trip", 70*time.Millisecond, "`duration` of a round trip between sites")
	var loss sim.RegionLoss
	flag.IntVar(&loss.EndpointCount, "lost-endpoints", 0, "`number` of endpoints to withdraw, in place of the burst; -requests then arrive over 14 s")
	flag.Float64Var(&burst.Slowdown, "slowdown", 0, "`fraction` by which r3 is slower")
	flag.Parse()
	if burst.SiteDelay = *roundTrip / 2; burst.Fault != "" {
		burst.FaultyReplicas = strings.Split(*faulty, ",")
	}
	debug.SetGCPercent(100)
	run := burst.Run
	if loss.EndpointCount > 0 {
		loss.Storm, loss.CoreCount, loss.Slowdown, loss.DeadHostCount = burst.Storm, burst.CoreCount, burst.Slowdown, (loss.EndpointCount+99)/100
		loss.Duration, loss.RequestsPerSecond = 14*time.Second, max(burst.RequestCount/14, 1)
		run = loss.Run
	}
	if err := run(os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "burst:", err)
		os.Exit(1)
	}
}
