// Command sweep runs sim.RunRandom or sim.RunRecovery for a range of seeds and prints the failures.
package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/testing/sim"
)

func main() {
	first := flag.Uint64("first", 1, "first `seed`")
	count := flag.Uint64("count", 100, "`number` of seeds")
	workerCount := flag.Int("workers", runtime.GOMAXPROCS(0), "`number` of seeds to run at once")
	timeout := flag.Duration("timeout", 0, "start no seed after this `duration`; 0 means no limit")
	failFast := flag.Bool("failfast", false, "start no seed after a failure")
	verbose := flag.Bool("log", false, "print the faults, the replicas' logs and each failure in full")
	isRecovery := flag.Bool("recovery", false, "run histories of data loss and admin recovery")
	relayCount := flag.Int("relays", 0, "`number` of relays; without -recovery, any of them may fail or lie")
	flag.Parse()
	runHistory := sim.RunRandomWithRelays
	if *isRecovery {
		runHistory = sim.RunRecoveryWithRelays
	}
	debug.SetGCPercent(400)

	var log io.Writer
	if *verbose {
		log = os.Stdout
	}
	var startedCount, finishedCount, failureCount atomic.Uint64
	var workers sync.WaitGroup
	start := time.Now()
	for range *workerCount {
		workers.Go(func() {
			for *timeout == 0 || time.Since(start) < *timeout {
				offset := startedCount.Add(1) - 1
				if offset >= *count || *failFast && failureCount.Load() > 0 {
					return
				}
				if err := runHistory(*first+offset, *relayCount, log); err != nil {
					failureCount.Add(1)
					message := err.Error()
					if !*verbose {
						message, _, _ = strings.Cut(message, "\n")
					}
					fmt.Printf("FAIL %d: %s\n", *first+offset, message)
				}
				finishedCount.Add(1)
			}
		})
	}
	workers.Wait()
	fmt.Printf("%d seeds from %d, %d failed, in %v\n", finishedCount.Load(), *first, failureCount.Load(), time.Since(start).Round(time.Second))
	if failureCount.Load() > 0 {
		os.Exit(1)
	}
}
