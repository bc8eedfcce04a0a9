// Command synccost measures what syncs cost one replica of a `septet dev` cluster: its CPU time with
// and without resolvers, while names change at a fixed rate. The script run beside it starts the cluster.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/config"
)

const (
	// peerResolverCount resolvers on each other replica make it ask the measured one for attestations.
	peerResolverCount = 1000 / 7
	// startDuration spreads the resolvers' first syncs, and settleDuration lets their intervals adapt.
	startDuration, settleDuration = 9 * time.Second, 4 * time.Second
)

func main() {
	directory := flag.String("dir", "", "directory of the cluster")
	shouldRegister := flag.Bool("register", false, "only register the 160,000 endpoints")
	resolverCount := flag.Int("resolvers", 40_000/7, "resolvers of the first replica")
	changeRate := flag.Int("changes", 15, "name changes a second")
	duration := flag.Duration("duration", 8*time.Second, "length of each of the two measurements")
	flag.Parse()
	f, err := openFleet(context.Background(), *directory)
	if err == nil && *shouldRegister {
		err = f.registerAll(context.Background())
	} else if err == nil {
		err = measureSyncCost(f, *directory, *resolverCount, *changeRate, *duration)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measureSyncCost(f *fleet, directory string, resolverCount, changeRate int, duration time.Duration) error {
	replica, err := config.LoadReplica(filepath.Join(directory, "r1", "replica.toml"))
	if err != nil {
		return err
	}
	errMeasured := errors.New("measurement is complete")
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error { return f.changeNames(ctx, group, changeRate) })
	group.Go(func() error {
		time.Sleep(time.Second)
		without, err := measureRates(replica.StatusListen, duration)
		if err != nil {
			return err
		}
		for _, member := range f.client.Chain().Latest().Members {
			count := peerResolverCount
			if member.Name == replica.Name {
				count = resolverCount
			}
			for i := range count {
				group.Go(func() error {
					time.Sleep(startDuration * time.Duration(i) / time.Duration(count))
					return f.runResolver(ctx, member.Address, uint64(i))
				})
			}
		}
		log.Println("starting resolvers")
		time.Sleep(startDuration + settleDuration)
		with, err := measureRates(replica.StatusListen, duration)
		if err != nil {
			return err
		}
		fmt.Printf("%d resolvers, %d changes/s: %.3f cores (%.3f with, %.3f without), %.0f syncs/s, %.0f refused/s, %.1f MB/s, %.1f kB a sync\n",
			resolverCount, changeRate, with.cores-without.cores, with.cores, without.cores, with.syncs, with.refusals, with.bytes/1e6, with.bytes/with.syncs/1e3)
		return errMeasured
	})
	if err := group.Wait(); !errors.Is(err, errMeasured) {
		return err
	}
	return nil
}

// rates holds the growth of a replica's counters per second.
type rates struct{ cores, syncs, refusals, bytes float64 }

func measureRates(address string, duration time.Duration) (rates, error) {
	start := time.Now()
	before, beforeErr := fetchMetrics(address)
	time.Sleep(duration)
	seconds := time.Since(start).Seconds()
	after, afterErr := fetchMetrics(address)
	getRate := func(name string) float64 { return (after[name] - before[name]) / seconds }
	return rates{
		getRate("process_cpu_seconds_total"), getRate("septet_replica_syncs_total"),
		getRate("septet_replica_sync_refusals_total"), getRate("septet_replica_sync_reply_bytes_total"),
	}, errors.Join(beforeErr, afterErr)
}

func fetchMetrics(address string) (map[string]float64, error) {
	response, err := http.Get("http://" + address + "/metrics") //nolint:noctx // A loopback benchmark.
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		var name string
		var value float64
		if _, err := fmt.Sscan(line, &name, &value); err == nil {
			metrics[name] = value
		}
	}
	return metrics, err
}
