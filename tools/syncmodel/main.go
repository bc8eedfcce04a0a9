// Command syncmodel measures the sync traffic of resolvers of 100 names under several patterns of name
// changes. It runs the real servers and resolvers in virtual time, without consensus, TLS or processor
// time, and checks every answer against the trie of its head.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/pprof"
	"slices"
	"time"
)

func main() {
	var options options
	flag.IntVar(&options.instanceIDLength, "id-length", 16, "characters in an instance ID")
	flag.Float64Var(&options.bandwidth, "bandwidth", 1250, "MB/s that a replica can send")
	showsCost, profile := flag.Bool("cost", false, "measure processor time and memory in the large fleet instead, with the next options"), flag.String("profile", "", "file for a CPU profile")
	var cost costOptions
	flag.IntVar(&cost.instanceCount, "instances", 1_000_000, "instances of 40,000 services")
	flag.IntVar(&cost.hostCount, "hosts", 1000, "resolvers of the one server")
	flag.IntVar(&cost.changeRate, "changes", 2000, "starts and stops a second")
	flag.DurationVar(&cost.duration, "duration", 4*time.Second, "virtual time of the measurement")
	flag.BoolVar(&cost.hasRelay, "relay", true, "serve the resolvers through a relay")
	flag.BoolVar(&cost.isBurst, "burst", false, "start the instances, from 5% on, and stop none")
	flag.Parse()
	if *profile != "" {
		file, err := os.Create(*profile)
		if err == nil {
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			log.Fatal(err)
		}
		defer pprof.StopCPUProfile()
	}
	if *showsCost {
		if err := measureCost(cost); err != nil {
			log.Panic(err)
		}
		return
	}
	for _, scenario := range scenarios {
		if flag.NArg() > 0 && !slices.Contains(flag.Args(), scenario.name) {
			continue
		}
		result, err := runScenario(scenario, options)
		if err != nil {
			log.Panicf("%s: %v", scenario.name, err)
		}
		fmt.Printf("%-8s %v\n", scenario.name, result)
	}
}
