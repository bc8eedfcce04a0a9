// Command recovery checks a bounded model of the admin recovery exhaustively.
//
// A membership has four members, one of which is faulty and signs anything. A quorum is therefore any two
// correct members for safety, and all three for liveness. The admins sign any link. Signatures are never removed, and a
// member acts on them at any later time or never, which covers loss, delay, replay and abandoned recoveries.
//
// Consensus is not modelled: each epoch decides one fixed sequence of entries, and a member may execute the next one
// at any time. Every variable of a member is in its key directory, so the loss of a data directory changes the state only
// in a variant that stores one elsewhere. The liveness check covers the loss of all data directories, and assumes that
// the members can still learn each head.
//
// properties.go has what is checked, member.go the rules, and checks.go the bounds and the weakened variants.
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync"
)

func main() {
	pattern := flag.String("run", "", "run only the checks whose name matches this regular expression")
	printsTraces := flag.Bool("traces", false, "print the counterexample of each weakened variant")
	isDeep := flag.Bool("deep", false, "use the larger bounds, which take minutes and several GB")
	flag.Parse()
	filter, err := regexp.Compile(*pattern)
	if err != nil {
		fmt.Fprintln(os.Stderr, "invalid -run:", err)
		os.Exit(2)
	}

	var group sync.WaitGroup
	var mutex sync.Mutex
	hasFailed := false
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	for _, c := range listChecks(*isDeep) {
		if !filter.MatchString(c.getName()) {
			continue
		}
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			report, isExpected := runCheck(c, *printsTraces)
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Println(report)
			hasFailed = hasFailed || !isExpected
		})
	}
	group.Wait()
	if hasFailed {
		os.Exit(1)
	}
}

// runCheck reports whether the search finds exactly the violation that c expects.
func runCheck(c check, printsTrace bool) (report string, isExpected bool) {
	result := newModel(c.bounds, c.variant).search()
	isExpected = result.violation == c.expected
	report = fmt.Sprintf("recovery: %s: holds in %d states", c.getName(), result.stateCount)
	if result.violation != noViolation {
		report = fmt.Sprintf("recovery: %s: %s after %d steps", c.getName(), result.violation, len(result.trace))
		if printsTrace || !isExpected {
			report += "\n\t" + strings.Join(result.trace, "\n\t")
		}
	}
	if !isExpected {
		report = fmt.Sprintf("FAIL: %s\n\texpected: %q", report, c.expected)
	}
	return report, isExpected
}
