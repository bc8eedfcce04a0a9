// Command worstcase searches the simulator for the two faulty replicas that delay certificates most, and
// prints the ten worst as a case file. With -cases it simulates a case file instead.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	seed            = flag.Uint64("seed", 1, "`seed` of the search and of each run")
	sites           = flag.String("sites", "aaabbcc", "site of each replica, as `letters`; the first replica leads")
	roundTrip       = flag.Duration("round-trip", 20*time.Millisecond, "`duration` of a round trip between sites")
	requestRate     = flag.Int("rate", 0, "`number` of requests a second, in place of that of each case")
	changeRate      = flag.Int("change-rate", 0, "`number` of registrations a second beside those requests")
	relaysPerSite   = flag.Int("relays", 0, "`number` of relays in each site")
	relayFault      = flag.String("relay-fault", "silent", "`behaviours` of one relay in 20 during the fault, separated by commas")
	metricName      = flag.String("metric", "p99", "`figure` to maximize: p99, or any for whichever of p99, p99.9 and the stall is furthest over its target")
	generationCount = flag.Int("generations", 10, "`number` of generations")
	generationSize  = flag.Int("size", 24, "`number` of adversaries in a generation; the first has three times as many")
	hasHostileHosts = flag.Bool("hostile-hosts", false, "add ten hostile hosts to each adversary")
	workerCount     = flag.Int("workers", runtime.GOMAXPROCS(0), "`number` of runs at once")
	casePath        = flag.String("cases", "", "case `file` to simulate in place of a search")
	caseLine        = flag.String("case", "", "one `line` of a case file to simulate; the result is JSON")
	isShortened     = flag.Bool("short", false, "estimate each result from 4.5 s, as the search does before its last step")
	isLogged        = flag.Bool("log", false, "print the replicas' logs and a timeline of latencies")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(400)
	var err error
	switch {
	case flag.NArg() > 0:
		err = fmt.Errorf("arguments are %q, expected only flags", flag.Args())
	case !regexp.MustCompile("^[a-c]{7}$").MatchString(*sites):
		err = fmt.Errorf("-sites is %q, expected seven of the letters a to c", *sites)
	case min(*generationCount, *generationSize, *workerCount) < 1:
		err = fmt.Errorf("-generations, -size and -workers are %d, %d and %d, expected positive numbers", *generationCount, *generationSize, *workerCount)
	case *roundTrip <= 0 || min(*requestRate, *changeRate, *relaysPerSite) < 0:
		err = fmt.Errorf("-round-trip, -rate, -change-rate and -relays are %v, %d, %d and %d, expected a positive duration and no negative number", *roundTrip, *requestRate, *changeRate, *relaysPerSite)
	case metrics[*metricName] == nil:
		err = fmt.Errorf("-metric is %q, expected p99 or any", *metricName)
	case *caseLine != "":
		err = runCase()
	case *casePath != "":
		err = runCaseFile()
	default:
		err = runSearch()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "worstcase:", err)
		os.Exit(1)
	}
}

func runCase() error {
	storm, err := parseCase(*caseLine)
	if err != nil {
		return err
	}
	storm.Seed, storm.SiteDelay, storm.RequestsPerSecond, storm.RelaysPerSite = *seed, *roundTrip/2, cmp.Or(*requestRate, storm.RequestsPerSecond), *relaysPerSite
	storm.ChangesPerSecond = *changeRate
	if storm.Fault != "" {
		storm.FaultyRelayCount, storm.RelayBehaviours = (*relaysPerSite*3+19)/20, strings.Split(*relayFault, ",")
	}
	for _, letter := range *sites {
		storm.Sites = append(storm.Sites, int(letter-'a'))
	}
	if *isLogged {
		storm.Log = os.Stderr
	}
	result, err := measureStorm(storm, *isShortened)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

func runCaseFile() error {
	text, err := os.ReadFile(*casePath)
	if err != nil {
		return err
	}
	lines := slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool {
		return strings.TrimSpace(line) == "" || strings.HasPrefix(line, "#")
	})
	_, err = newProcessPool(*isShortened, os.Stdout)(lines)
	return err
}

func runSearch() error {
	g := generator{rand.New(rand.NewPCG(*seed, 0)), *hasHostileHosts}
	worst, err := searchAdversaries(g, *generationCount, *generationSize, newProcessPool(true, os.Stderr), metrics[*metricName])
	if err == nil && !*isShortened {
		err = rankCandidates(worst, newProcessPool(false, os.Stderr), metrics[*metricName])
	}
	if err != nil {
		return err
	}
	for i, c := range worst {
		fmt.Printf("# simulated in sites %s: %v\n%s\n", *sites, c.measurement, formatCase(fmt.Sprint("worst-", i+1), c.adversary))
	}
	return nil
}

// newProcessPool runs each case in a process of its own, since processor time is counted per process.
// It reports each result to progress.
func newProcessPool(isShortened bool, progress io.Writer) measureFunc {
	return func(lines []string) ([]measurement, error) {
		executable, err := os.Executable()
		if err != nil {
			return nil, err
		}
		results := make([]measurement, len(lines))
		var group errgroup.Group
		group.SetLimit(*workerCount)
		for i, line := range lines {
			group.Go(func() error {
				var output bytes.Buffer
				command := exec.Command(executable, slices.Concat(os.Args[1:], []string{fmt.Sprint("-short=", isShortened), "-case", line})...)
				command.Env, command.Stdout, command.Stderr = append(os.Environ(), "GOMAXPROCS=1"), &output, os.Stderr
				err := command.Run()
				if err == nil {
					err = json.Unmarshal(output.Bytes(), &results[i])
				}
				if err != nil {
					return fmt.Errorf("case %q: %w", line, err)
				}
				fmt.Fprintln(progress, results[i], strings.Replace(line, " "+referenceLoad, "", 1))
				return nil
			})
		}
		return results, group.Wait()
	}
}
