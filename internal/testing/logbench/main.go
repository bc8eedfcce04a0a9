// Command logbench builds a large log through package logstore and measures it.
//
//	logbench build -directory DIR -size N [-batch N]    extend the log to N entries
//	logbench proofs -directory DIR                      open time, memory, proofs and reads
//	logbench transfer -directory DIR                    scrub, install, backfill and HTTP throughput
//	logbench append -directory DIR [-batch N] [-rate N] append latency, open loop
//	logbench graft -directory DATA_DIR -size N [-keep N] -genesis FILE KEY_DIR...
//	                                                    give a stopped test replica a long history
//
// All commands but transfer append generated entries: never use a production replica's directory.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logstore"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "logbench:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	errUsage := errors.New("usage: logbench build|proofs|transfer|append|graft -directory DIR [-size N] [-batch N] [-rate N]")
	if len(arguments) == 0 {
		return errUsage
	}
	flags := flag.NewFlagSet("logbench", flag.ExitOnError)
	path := flags.String("directory", "", "the log's directory")
	size := flags.Int64("size", 1_000_000, "entries to build")
	batchSize := flags.Int("batch", 1, "certificates per seal")
	rate := flags.Int("rate", 270, "batches to append per second")
	keptCount := flags.Int64("keep", math.MaxInt64, "entries whose bodies graft keeps")
	genesisPath := flags.String("genesis", "", "the genesis file for graft")
	if err := flags.Parse(arguments[1:]); err != nil || *path == "" || *batchSize < 1 || *rate < 1 {
		return errUsage
	}
	directory, err := disk.MakeDirectory(*path)
	if err != nil {
		return err
	}
	switch arguments[0] {
	case "build":
		return buildLog(directory, *size, *batchSize)
	case "proofs":
		return measureLog(directory, (*benchmark).measureCold, (*benchmark).measureWarm, (*benchmark).measureRecent)
	case "transfer":
		return measureLog(directory, (*benchmark).measureScrub, (*benchmark).measureJoin, (*benchmark).measureServing)
	case "append":
		return measureAppends(directory, *batchSize, *rate)
	case "graft":
		return graftHistory(directory, *genesisPath, flags.Args(), *size, *keptCount)
	default:
		return errUsage
	}
}

// runWithMaintenance calls write on the log in directory while Maintain runs once per interval.
func runWithMaintenance(directory disk.Directory, interval time.Duration, write func(*logstore.Store) error) error {
	store, err := logstore.Open(directory)
	if err != nil {
		return err
	}
	finished := make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		defer close(finished)
		return write(store)
	})
	group.Go(func() error {
		for {
			select {
			case <-finished:
				return store.Maintain()
			case <-time.After(interval):
				if err := store.Maintain(); err != nil {
					return err
				}
			}
		}
	})
	return errors.Join(group.Wait(), store.Close())
}

// buildLog appends many batches per call, as a replica does when it catches up.
func buildLog(directory disk.Directory, size int64, batchSize int) error {
	const entriesPerCall = 10_000
	initialBytes, err := measureDiskUsage(directory)
	if err != nil {
		return err
	}
	start, certificateCount, entryCount := time.Now(), 0, 0
	err = runWithMaintenance(directory, time.Millisecond, func(store *logstore.Store) error {
		for load := newWorkload(store.Size()); load.size < size; {
			var entries [][]byte
			for len(entries) < entriesPerCall && load.size < size {
				entries = load.appendBatch(entries, batchSize)
				certificateCount += batchSize
			}
			entryCount += len(entries)
			if _, err := store.Append(entries); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	totalBytes, err := measureDiskUsage(directory)
	fmt.Printf("appended %d entries at %.0f/s; %d bytes on disk; %.1f bytes per new certificate\n",
		entryCount, float64(entryCount)/time.Since(start).Seconds(), totalBytes, float64(totalBytes-initialBytes)/float64(certificateCount))
	return err
}

// measureAppends times each Append from its scheduled start, for 10 seconds.
func measureAppends(directory disk.Directory, batchSize, rate int) error {
	return runWithMaintenance(directory, time.Second, func(store *logstore.Store) error {
		load := newWorkload(store.Size())
		var latencies, durations []time.Duration
		start := time.Now()
		for i := range 10 * rate {
			entries := load.appendBatch(nil, batchSize)
			scheduled := start.Add(time.Duration(i+1) * time.Second / time.Duration(rate))
			time.Sleep(time.Until(scheduled))
			called := time.Now()
			if _, err := store.Append(entries); err != nil {
				return err
			}
			latencies, durations = append(latencies, time.Since(scheduled)), append(durations, time.Since(called))
		}
		printPercentiles("append, from schedule", latencies)
		printPercentiles("append, from call", durations)
		return nil
	})
}

func printPercentiles(name string, samples []time.Duration) {
	slices.Sort(samples)
	getMicroseconds := func(quantile float64) float64 { return samples[int(quantile*float64(len(samples)-1))].Seconds() * 1e6 }
	fmt.Printf("%-28s p50 %8.1f µs  p99 %8.1f µs  max %8.1f µs  (%d samples)\n", name, getMicroseconds(0.5), getMicroseconds(0.99), getMicroseconds(1), len(samples))
}

// measureDiskUsage returns the allocated bytes below directory.
func measureDiskUsage(directory disk.Directory) (totalBytes int64, err error) {
	err = filepath.WalkDir(string(directory), func(path string, _ fs.DirEntry, err error) error {
		var status syscall.Stat_t
		err = errors.Join(err, syscall.Stat(path, &status))
		totalBytes += status.Blocks * 512
		return err
	})
	return totalBytes, err
}
