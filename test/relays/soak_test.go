//go:build soak

package relays

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/liar/relayliar"
	"github.com/lomafreight/septet/test/harness"
)

var (
	soakDuration  = flag.Duration("soak-duration", 10*time.Minute, "`time` after which no further fault starts")
	soakSeed      = flag.Uint64("soak-seed", 1, "`seed` of the faults")
	soakDirectory = flag.String("soak-directory", "", "`directory` that keeps the cluster and its logs")
	soakOutages   = flag.Bool("soak-outages", true, "also pause and restart the correct replicas")
)

const (
	soakHostCount = 12
	// absent is the answer of a service that has only its static endpoint.
	absent = ""
	// markBound is the promised time from the end of a process or an outage until DNS lacks the process.
	markBound = 30 * time.Second
)

// A soak runs random faults of hosts beside random faults of relays and replicas. It needs an idle machine, since it asserts markBound.
type soak struct {
	*fleet
	// outageEnd is the Unix time in nanoseconds at which the last outage ended, or math.MaxInt64 during one.
	outageEnd atomic.Int64
	end       time.Time
}

// A soakHost has the only instance of the service with its name.
type soakHost struct {
	*soak
	t            *testing.T
	random       *rand.Rand
	name         string
	number       int
	addressCount int
	current      *soakAgent
	// spare is the directory of an enrolled host that runs no agent.
	spare string
}

type soakAgent struct {
	*devcluster.Process
	directory, ip string
	// wasCloned is set once a clone has adopted its incarnation, so that it has opened another.
	wasCloned bool
}

func TestDNSFollowsRandomFaultsOfProcesses(t *testing.T) {
	options := devcluster.Options{SiteSizes: []int{3, 2, 2}, RelayCount: 6, Directory: *soakDirectory}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	program := harness.BuildProgram(t, "septet-fleet")
	options.GetRelayCommand = func(_ int, command []string) []string {
		return append([]string{program, relayliar.Command, "--behaviour-file", options.Directory + "/" + behaviourFile}, command[2:]...)
	}
	options.GetReplicaCommand = func(number int, command []string) []string {
		if number > 2 {
			return command
		}
		return append([]string{program, "liar", "--accomplice", devcluster.ReplicaName(3 - number), "--behaviour-file", options.Directory + "/replica-behaviour"}, command[3:]...)
	}
	s := &soak{fleet: &fleet{Cluster: harness.StartCluster(t, options), t: t}}
	s.client = s.enrollAgent("client", 2)
	s.client.start()
	var hosts []*soakHost
	for number := range soakHostCount {
		h := &soakHost{soak: s, t: t, number: number, name: fmt.Sprint("h", number), random: rand.New(rand.NewPCG(*soakSeed, uint64(number)))}
		h.spare = h.name + "-spare"
		for _, name := range []string{h.name, h.spare} {
			_, err := s.EnrollHost(harness.NewContext(t), name, devcluster.HostGroup, fmt.Sprint("dc", 1+number%3))
			harness.Check(t, err)
		}
		s.registerEndpoint(h.name)
		h.current = h.startAgent(h.name, h.createIP())
		s.client.waitForAnswer(h.name, h.current.ip, true)
		hosts = append(hosts, h)
	}
	s.end = time.Now().Add(*soakDuration)
	var group sync.WaitGroup
	for _, h := range hosts {
		group.Go(h.runFaults)
	}
	s.runClusterFaults(rand.New(rand.NewPCG(*soakSeed, soakHostCount)))
	group.Wait()
}

func (s *soak) logEvent(format string, arguments ...any) {
	s.t.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (s *soak) runClusterFaults(random *rand.Rand) {
	replicaPlans := []string{
		"", "silent", "withhold-heartbeats,accuse-hosts", "strip-heartbeats,accuse-hosts", "rotate-heartbeats,accuse-hosts",
		"replay-heartbeats,shield-hosts", "expiring-votes", "replay-nonces", "false-refusals,accuse-hosts", "replay,omit-names,shield-hosts",
	}
	relayPlans := append(relayliar.ListCombinations(), nil, []string{"withhold-rows"}, []string{"drop-heartbeats"}, []string{"delay-calls"}, []string{"replay-calls"})
	for time.Now().Before(s.end) {
		replicaPlan, relayPlan := replicaPlans[random.IntN(len(replicaPlans))], relayPlans[random.IntN(len(relayPlans))]
		relayPlan = slices.DeleteFunc(slices.Clone(relayPlan), func(behaviour string) bool { return behaviour == "flood-replicas" }) // It needs several cores.
		s.logEvent("liars: %q, relays: %q", replicaPlan, relayPlan)
		harness.Check(s.t, disk.WritePath(s.Path("replica-behaviour"), []byte(replicaPlan), 0o644))
		s.setBehaviours(relayPlan...)
		time.Sleep(50 * time.Second)
		if kind := random.IntN(6); *soakOutages && kind < 3 {
			s.runOutage(kind, time.Duration(2+random.IntN(40))*time.Second)
		}
	}
}

func (s *soak) runOutage(kind int, duration time.Duration) {
	s.outageEnd.Store(math.MaxInt64)
	s.logEvent("outage of %v: %s", duration, []string{"three paused replicas", "all replicas killed", "all replicas and relays killed"}[kind])
	if kind == 0 {
		for number := 3; number <= 5; number++ {
			s.Replica(number).Pause()
		}
		time.Sleep(duration)
		for number := 3; number <= 5; number++ {
			s.Replica(number).Resume()
		}
	} else {
		s.KillReplicas()
		for number := 1; kind == 2 && number <= s.RelayCount; number++ {
			s.Relay(number).Kill()
			s.startRelay(number)
		}
		time.Sleep(duration)
		s.StartReplicas()
	}
	s.WaitForStatus("the correct replicas serve", func(status harness.Status) bool {
		for _, replica := range status.Replicas[2:] {
			if replica.Status == nil || replica.Status.WaitingFor != "" {
				return false
			}
		}
		return true
	})
	s.outageEnd.Store(time.Now().UnixNano())
	s.logEvent("the outage has ended")
}

func (h *soakHost) createIP() string {
	h.addressCount++
	return fmt.Sprintf("10.%d.0.%d", 1+h.number, h.addressCount)
}

func (h *soakHost) startAgent(directory, ip string) *soakAgent {
	configPath := h.Path(directory, "septet.toml")
	host, err := config.LoadHost(configPath)
	harness.Check(h.t, err)
	host.Agent.DNSListen, host.Agent.StatusListen = "", ""
	host.Services = []config.Service{{Name: h.name, Instance: "a", Address: ip + ":443", Files: &config.Files{Directory: "files"}}}
	encoded, err := host.Encode()
	harness.Check(h.t, err)
	harness.WriteFile(h.t, configPath, strings.ReplaceAll(string(encoded), h.Path(directory)+"/", ""))
	return &soakAgent{harness.StartProcess(h.t, h.Path(directory, "agent.log"), h.Executable, "agent", "--config", configPath), directory, ip, false}
}

// queryAddress returns the address of the instance in its service, or false without a fresh answer.
func (h *soakHost) queryAddress() (ip string, isFresh bool) {
	time.Sleep(sampleInterval)
	question := new(dns.Msg).SetQuestion(h.name+".svc."+devcluster.Domain+".", dns.TypeA)
	response, _, err := (&dns.Client{Timeout: time.Second}).Exchange(question, h.client.dnsAddress)
	if err != nil || response.Rcode == dns.RcodeServerFailure {
		return "", false
	}
	for _, record := range response.Answer {
		if address := dns.Field(record, 1); address != staticIP {
			ip += address
		}
	}
	return ip, true
}

// requireAnswers reports false if an answer within duration is not in allowed.
func (h *soakHost) requireAnswers(step string, duration time.Duration, allowed ...string) bool {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		if ip, isFresh := h.queryAddress(); isFresh && !slices.Contains(allowed, ip) {
			h.t.Errorf("%s %s, %s: the answer is %q, expected one of %q", time.Now().Format("15:04:05.000"), h.name, step, ip, allowed)
			return false
		}
	}
	return true
}

// waitForAddress requires that each answer before expected is in allowed, and comes within bound of the call or of an outage.
func (h *soakHost) waitForAddress(step string, bound time.Duration, expected string, allowed ...string) {
	start, hasFailed := time.Now().UnixNano(), false
	for {
		ip, isFresh := h.queryAddress()
		elapsed := time.Duration(time.Now().UnixNano() - max(start, h.outageEnd.Load()))
		switch {
		case isFresh && ip == expected:
			h.logEvent("%s, %s: converged after %.1f s", h.name, step, max(elapsed, 0).Seconds())
			return
		case elapsed > harness.Timeout:
			h.t.Fatalf("%s, %s: the answer is still %q, expected %q", h.name, step, ip, expected)
		case isFresh && !hasFailed && (elapsed > bound || !slices.Contains(allowed, ip)):
			hasFailed = true
			h.t.Errorf("%s %s, %s: the answer is %q after %v, expected %q", time.Now().Format("15:04:05.000"), h.name, step, ip, elapsed, expected)
		}
	}
}

func (h *soakHost) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(limit)))
}

func (h *soakHost) runFaults() {
	faults := []func(){h.restartAgent, h.restartRepeatedly, h.pauseBriefly, h.pauseUntilMarked, h.replaceDeadAgent, h.runClone, h.runCloneDuringPause, h.moveInstance}
	for time.Now().Before(h.end) {
		faults[h.random.IntN(len(faults))]()
		if !h.requireAnswers("idle", 8*time.Second+h.drawDuration(20*time.Second), h.current.ip) {
			h.waitForAddress("repair", harness.Timeout, h.current.ip, absent)
		}
	}
}

func (h *soakHost) restartAgent() {
	h.logEvent("%s, restart", h.name)
	h.current.Kill()
	h.requireAnswers("restart", h.drawDuration(5*time.Second), h.current.ip)
	h.current = h.startAgent(h.current.directory, h.current.ip)
}

// restartRepeatedly kills agents whose requests may be in progress, each with another address.
func (h *soakHost) restartRepeatedly() {
	allowed := []string{h.current.ip}
	for range 4 {
		h.current.Kill()
		h.current = h.startAgent(h.current.directory, h.createIP())
		allowed = append(allowed, h.current.ip)
		time.Sleep(h.drawDuration(time.Second))
	}
	h.waitForAddress("crash loop", harness.Timeout, h.current.ip, allowed...)
}

func (h *soakHost) pauseBriefly() {
	h.logEvent("%s, short pause", h.name)
	h.current.Pause()
	h.requireAnswers("short pause", 12*time.Second, h.current.ip)
	h.current.Resume()
}

func (h *soakHost) pauseUntilMarked() {
	h.current.Pause()
	h.waitForAddress("mark after a pause", markBound, absent, h.current.ip)
	h.requireAnswers("paused", h.drawDuration(5*time.Second), absent)
	h.current.Resume()
	h.waitForAddress("return after a pause", harness.Timeout, h.current.ip, absent)
}

// replaceDeadAgent requires that the dead agent's address does not return.
func (h *soakHost) replaceDeadAgent() {
	h.current.Kill()
	h.waitForAddress("mark after a kill", markBound, absent, h.current.ip)
	h.current = h.startAgent(h.current.directory, h.createIP())
	h.waitForAddress("return with another address", harness.Timeout, h.current.ip, absent)
}

func (h *soakHost) startClone() *soakAgent {
	ip := h.createIP()
	directory := fmt.Sprint(h.name, "-clone-", h.addressCount)
	harness.RunCommand(h.t, exec.CommandContext(h.t.Context(), "cp", "-a", h.Path(h.current.directory), h.Path(directory))).Expect(0)
	harness.Check(h.t, os.Remove(h.Path(directory, "agent.log")))
	return h.startAgent(directory, ip)
}

func (h *soakHost) runClone() {
	clone := h.startClone()
	h.waitForAddress("start of a clone", harness.Timeout, clone.ip, h.current.ip)
	h.requireAnswers("clone", h.drawDuration(20*time.Second), clone.ip)
	clone.Kill()
	h.waitForAddress("mark of a clone", markBound, h.current.ip, clone.ip, absent)
	h.current.wasCloned = true
}

// runCloneDuringPause resumes the original only when its clone is marked down.
func (h *soakHost) runCloneDuringPause() {
	h.current.Pause()
	clone := h.startClone()
	h.waitForAddress("start of a clone in a pause", harness.Timeout, clone.ip, h.current.ip, absent)
	clone.Kill()
	allowed := []string{clone.ip}
	if h.current.wasCloned { // The mark of the original's own incarnation may be the later one.
		allowed = append(allowed, h.current.ip)
	}
	h.waitForAddress("mark of a clone in a pause", markBound, absent, allowed...)
	h.current.wasCloned = true
	h.current.Resume()
	h.waitForAddress("return after a clone", harness.Timeout, h.current.ip, absent)
}

// moveInstance starts the new holder before the mark, and requires that the earlier one does not get the instance back.
func (h *soakHost) moveInstance() {
	previous := h.current
	previous.Pause()
	h.current, h.spare = h.startAgent(h.spare, h.createIP()), previous.directory
	h.waitForAddress("move", harness.Timeout, h.current.ip, previous.ip, absent)
	previous.Resume()
	h.requireAnswers("return of the earlier holder", 15*time.Second, h.current.ip)
	previous.Kill()
}
