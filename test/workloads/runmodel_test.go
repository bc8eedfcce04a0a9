//go:build linux

package workloads

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/test/harness"
)

// A modelInstance is what was last asked for the instance i of one service.
type modelInstance struct {
	service string
	// host is nil while nobody has the instance, and job also if `name register` has set its endpoint.
	host    *host
	job     *job
	address string
	// logOffset is the length of the agent's log at the start of job.
	logOffset int
}

// A claimModel applies random steps to real agents and commands, and knows what must resolve afterwards.
type claimModel struct {
	t         *testing.T
	random    *rand.Rand
	cluster   *harness.Cluster
	hosts     []*host
	instances []*modelInstance
	step      int
}

func TestRandomClaimsAndFaultsLeaveWhatWasAskedFor(t *testing.T) {
	const seed, stepCount = 1, 40
	cluster, _ := startCluster(t, 10*time.Minute)
	m := &claimModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), cluster: cluster}
	for index := range 2 {
		m.hosts = append(m.hosts, startClaimHost(t, cluster, fmt.Sprint("model", index), ""))
	}
	for index := range 4 {
		m.instances = append(m.instances, &modelInstance{service: fmt.Sprint("report-model", index)})
	}
	for m.step = range stepCount {
		m.applyRandomStep()
		m.requireEndpoints()
	}
	time.Sleep(8 * time.Second) // A restarted agent releases nothing for 6 s.
	m.requireEndpoints()
}

func (m *claimModel) applyRandomStep() {
	h, i := m.hosts[m.random.IntN(len(m.hosts))], m.instances[m.random.IntN(len(m.instances))]
	address := fmt.Sprint("10.1.1.", m.step+1)
	arguments := fmt.Sprintf("%s --instance i --address %s:80", i.service, address)
	logStep := func(description string) {
		m.t.Logf("step %d, %s, %s: %s", m.step, filepath.Base(h.directory), i.service, description)
	}
	switch choice := m.random.IntN(10); {
	case choice < 2:
		logStep("restart the agent")
		m.restartAgent(h, i)
	case choice < 3:
		logStep("restart a replica")
		number := 1 + m.random.IntN(7)
		m.cluster.KillReplicas(number)
		m.cluster.StartReplicas(number)
	case i.host == nil && choice < 5:
		logStep("register")
		h.waitForScript("septet name register "+arguments, 0) // The other host may have yet to release the instance.
		i.host, i.address = h, address
	case i.host == nil:
		logStep("start a job")
		h.waitForScript("septet run "+i.service+" --instance i -- true", 0)
		i.host, i.address, i.job = h, address, h.startJob(fmt.Sprint("job", m.step), arguments)
		i.logOffset = len(harness.ReadFile(m.t, h.getPath("agent.log")))
	case choice < 7:
		logStep("claim a held instance")
		m.requireRefusal(h, i, arguments)
	case i.job == nil:
		logStep("release")
		i.host.runAsAdmin("instance", "release", i.service, "--instance", "i").Expect(0)
		i.host = nil
	default:
		logStep("end the job")
		m.endJob(i)
	}
}

func (m *claimModel) requireRefusal(h *host, i *modelInstance, arguments string) {
	if i.job != nil && i.host == h { // After a restart, the first to claim gets the instance.
		harness.WaitUntil(m.t, "the job holds its claim", func() error {
			return h.runScript("curl -s http://"+h.statusAddress+"/readyz").Match(0, i.service)
		})
	}
	h.runScript(fmt.Sprintf("septet run --timeout %v %s -- true", harness.Timeout, arguments)).Expect(exitRejected, "instance "+i.service+"/i")
}

func (m *claimModel) endJob(i *modelInstance) {
	m.requireNoRemoval(i)
	if m.random.IntN(2) == 0 {
		i.job.Kill()
	} else {
		harness.Check(m.t, syscall.Kill(i.job.PID(), syscall.SIGUSR1))
		_ = i.job.Wait() // The command exits with 7.
	}
	i.host, i.job = nil, nil
}

// restartAgent ends the job of i while the agent is absent, if that is on h.
func (m *claimModel) restartAgent(h *host, i *modelInstance) {
	if m.random.IntN(2) == 0 {
		h.agent.Kill()
	} else {
		harness.Check(m.t, h.agent.Stop())
	}
	if i.host == h && i.job != nil {
		m.endJob(i)
	}
	h.startReadyAgent()
	h.waitForScript("curl -s --unix-socket agent.sock http://agent/", 0)
}

func (m *claimModel) requireEndpoints() {
	for _, i := range m.instances {
		if i.host == nil {
			waitForAddresses(m.t, i.service+".svc")
		} else {
			waitForAddresses(m.t, i.service+".svc", i.address)
			m.requireNoRemoval(i)
		}
	}
}

var removalPattern = regexp.MustCompile(`(endpoint withdrawn|instance released).*`)

// requireNoRemoval also finds a gap that no lookup has seen.
func (m *claimModel) requireNoRemoval(i *modelInstance) {
	if i.job == nil {
		return
	}
	for _, line := range removalPattern.FindAllString(harness.ReadFile(m.t, i.host.getPath("agent.log"))[i.logOffset:], -1) {
		if strings.Contains(line, i.service+"/i") {
			m.t.Fatalf("the agent has logged %q while the job runs", line)
		}
	}
}
