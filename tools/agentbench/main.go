// Agentbench times `septet run` and Consul's blocking queries, on the cluster of `septet dev` whose file env the shell has read.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"
)

func main() {
	runCount := flag.Int("runs", 200, "`number` of commands to start")
	queryCount := flag.Int("queries", 1000, "`number` of blocked queries")
	instanceCount := flag.Int("instances", 20, "`number` of instances that the service gains, one per change")
	flag.Parse()
	if err := cmp.Or(measureRuns(*runCount, false), measureRuns(*runCount, true)); err != nil {
		log.Fatal(err)
	}
	if err := measureBlockedQueries(*queryCount, *instanceCount); err != nil {
		log.Fatal(err)
	}
}

func printPercentiles(label string, durations []time.Duration) {
	slices.Sort(durations)
	getMilliseconds := func(percent int) float64 { return durations[(len(durations)-1)*percent/100].Seconds() * 1000 }
	fmt.Printf("%s: count=%d p50_ms=%.1f p99_ms=%.1f max_ms=%.1f\n", label, len(durations), getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
}

// measureRuns times each from the start of `septet run` until its command reads the clock. The agent looks a named instance up first.
func measureRuns(count int, isNamed bool) error {
	var durations []time.Duration
	label := "septet run"
	if isNamed {
		label += " --instance"
	}
	for index := range count {
		arguments := []string{"run", "job", "--address", "127.0.0.1:1"}
		if isNamed {
			arguments = append(arguments, "--instance", fmt.Sprint("named-", index%10))
		}
		start := time.Now()
		output, err := exec.Command("septet", append(arguments, "--", "date", "+%s%N")...).CombinedOutput()
		nanoseconds, parseErr := strconv.ParseInt(strings.TrimSpace(string(output)), 10, 64)
		if err != nil || parseErr != nil {
			return fmt.Errorf("septet run has printed %q", output)
		}
		durations = append(durations, time.Unix(0, nanoseconds).Sub(start))
	}
	printPercentiles(label, durations)
	return nil
}

func callConsul(method, path, body string) (content, index string, err error) {
	request, err := http.NewRequestWithContext(context.Background(), method, "http://"+os.Getenv("CONSUL_HTTP_ADDR")+"/v1/"+path, strings.NewReader(body))
	if err != nil {
		return "", "", err
	}
	request.Header.Set("X-Consul-Token", os.Getenv("CONSUL_HTTP_TOKEN"))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", "", err
	}
	defer response.Body.Close()
	encoded, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, encoded)
	}
	return string(encoded), response.Header.Get("X-Consul-Index"), err
}

// measureBlockedQueries times each response from the agent's sync, which is when its DNS first has the new instance.
func measureBlockedQueries(queryCount, instanceCount int) error {
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = queryCount
	service := fmt.Sprint("blocked-", os.Getpid())
	var durations []time.Duration
	for port := 1; port <= instanceCount; port++ {
		_, index, err := callConsul(http.MethodGet, "health/service/"+service, "")
		if err != nil {
			return err
		}
		var queries errgroup.Group
		answeredAt := make([]time.Time, queryCount)
		for position := range answeredAt {
			queries.Go(func() error {
				content, _, err := callConsul(http.MethodGet, "health/service/"+service+"?index="+index, "")
				if answeredAt[position] = time.Now(); err == nil && strings.Count(content, `"Port"`) != port {
					err = fmt.Errorf("the response is %s, expected %d instances", content, port)
				}
				return err
			})
		}
		time.Sleep(500 * time.Millisecond)
		definition := fmt.Sprintf(`{"ID": "%s-%d", "Name": %[1]q, "Port": %[2]d, "Tags": ["p%[2]d", "traefik.enable=true"]}`, service, port)
		if _, _, err := callConsul(http.MethodPut, "agent/service/register", definition); err != nil {
			return err
		}
		syncedAt, err := waitForSync(service, port)
		if err = cmp.Or(err, queries.Wait()); err != nil {
			return err
		}
		for _, at := range answeredAt {
			durations = append(durations, at.Sub(syncedAt))
		}
	}
	printPercentiles("blocked queries", durations)
	return nil
}

// waitForSync returns the start of the last DNS query that has fewer than count records.
func waitForSync(service string, count int) (time.Time, error) {
	question := new(dns.Msg).SetQuestion(service+".svc."+os.Getenv("SEPTET_DOMAIN")+".", dns.TypeSRV).SetEdns0(dns.MaxMsgSize, false)
	for previous := time.Now(); ; time.Sleep(time.Millisecond) {
		start := time.Now()
		response, _, err := (&dns.Client{Net: "tcp"}).Exchange(question, os.Getenv("SEPTET_DNS"))
		if err != nil || len(response.Answer) == count {
			return previous, err
		}
		previous = start
	}
}
