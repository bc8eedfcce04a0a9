package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sim"
)

const (
	// caseColumnCount is the number of columns before the storm flags.
	caseColumnCount = 6
	// referenceLoad lasts 40 s, and referenceFaultDelay is in seconds.
	referenceLoad       = "--instances 10800 --rate 270 --hosts 1000 --resolvers 1000 --lookups-per-second 200000"
	referenceFaultDelay = 10
)

// parseCase parses a line with these columns: name, setup seconds, load seconds, faulty replicas, fault,
// seconds before the fault, and flags of `septet-fleet storm`. Lookups are not simulated.
func parseCase(line string) (storm sim.Storm, _ error) {
	columns := strings.Fields(line)
	if len(columns) < caseColumnCount {
		return storm, fmt.Errorf("case has %d columns, expected at least %d", len(columns), caseColumnCount)
	}
	if columns[3] != "-" {
		storm.FaultyReplicas, storm.Fault = strings.Split(columns[3], ","), columns[4]
	}
	flags := flag.NewFlagSet(columns[0], flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.IntVar(&storm.HostCount, "hosts", 0, "")
	flags.IntVar(&storm.RequestsPerSecond, "rate", 0, "")
	flags.Int("resolvers", 0, "")
	flags.Int("lookups-per-second", 0, "")
	instanceCount, hostileCount := flags.Int("instances", 0, ""), flags.Int("hostile-hosts", 0, "")
	hostileNames := flags.String("hostile-behaviours", strings.Join(fleet.ListHostileBehaviours(), ","), "")
	faultSeconds, err := strconv.Atoi(columns[5])
	err = errors.Join(err, flags.Parse(columns[caseColumnCount:]))
	if err != nil {
		return storm, err
	}
	if min(storm.HostCount, storm.RequestsPerSecond, *instanceCount) <= 0 {
		return storm, errors.New("expected positive --hosts, --rate and --instances")
	}
	storm.FaultDelay = time.Duration(faultSeconds) * time.Second
	storm.Duration = time.Duration(*instanceCount) * time.Second / time.Duration(storm.RequestsPerSecond)
	behaviours := strings.Split(*hostileNames, ",")
	for i := range *hostileCount {
		storm.HostileBehaviours = append(storm.HostileBehaviours, behaviours[i%len(behaviours)])
	}
	return storm, nil
}

// formatCase returns the line of a under the reference load.
func formatCase(name string, a adversary) string {
	line := fmt.Sprintf("%s 14 46 r%d,r%d %s %d %s", cmp.Or(name, "-"), a.pair[0], a.pair[1], a.formatFault(), referenceFaultDelay, referenceLoad)
	if a.hostileBehaviour != "" {
		line += fmt.Sprintf(" --hostile-hosts %d --hostile-behaviours %s", hostileHostCount, a.hostileBehaviour)
	}
	return line
}
