// Command burst simulates a burst of certificate requests through relays, and prints what the replicas wait for.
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
	flag.Parse()
	if burst.SiteDelay = *roundTrip / 2; burst.Fault != "" {
		burst.FaultyReplicas = strings.Split(*faulty, ",")
	}
	debug.SetGCPercent(100)
	if err := burst.Run(os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "burst:", err)
		os.Exit(1)
	}
}
