package harness

import (
	"cmp"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
)

// A Cluster is a development cluster that belongs to one test. Its methods end the test on failure.
type Cluster struct {
	*devcluster.Cluster
	t testing.TB
}

// StartCluster returns seven serving replicas and an enrolled host, without an agent. It fills in
// the options that are zero; the default certificate lifetime is 6 hours.
func StartCluster(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	cluster := OpenCluster(t, options)
	Check(t, cluster.Start(NewContext(t)))
	return cluster
}

// OpenCluster is StartCluster, but starts no process and enrols no host.
func OpenCluster(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildProgram(t, "septet")
	}
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	options.CertificateLifetime = cmp.Or(options.CertificateLifetime, 6*time.Hour)
	if options.BasePort == 0 {
		options.BasePort = ReservePorts(t)
	}
	cluster, err := devcluster.Open(NewContext(t), options)
	Check(t, err)
	t.Cleanup(func() {
		cluster.Close()
		processes := []*devcluster.Process{cluster.Agent()}
		for number := 1; number <= devcluster.MaxReplicaNumber; number++ {
			processes = append(processes, cluster.Replica(number))
		}
		for number := 1; number <= cluster.RelayCount; number++ {
			processes = append(processes, cluster.Relay(number))
		}
		inspectLogs(t, processes...)
	})
	return &Cluster{cluster, t}
}

// ForTest returns the same cluster for use in a subtest.
func (c *Cluster) ForTest(t testing.TB) *Cluster { return &Cluster{c.Cluster, t} }

// RunSeptet runs a septet command with the configuration of the development host.
func (c *Cluster) RunSeptet(arguments ...string) Result {
	return RunCommand(c.t, c.Command(NewContext(c.t), arguments...))
}

// IssueCertificate runs `septet cert issue` and returns the directory that it wrote.
func (c *Cluster) IssueCertificate(service, instance string, flags ...string) string {
	c.t.Helper()
	directory := c.t.TempDir()
	c.RunSeptet(append([]string{"cert", "issue", service, "--instance", instance, "--out", directory, "--timeout", Timeout.String()}, flags...)...).Expect(0)
	return directory
}

// OpenClient returns a client of the development host, which is closed when the test ends.
func (c *Cluster) OpenClient() *client.Client {
	c.t.Helper()
	opened, err := c.NewClient()
	Check(c.t, err)
	c.t.Cleanup(opened.Close)
	return opened
}

// StartReadyAgent starts the agent and waits until it is ready.
func (c *Cluster) StartReadyAgent() *devcluster.Process {
	c.t.Helper()
	process, err := c.StartAgent()
	Check(c.t, err)
	Check(c.t, c.WaitUntilAgentReady(NewContext(c.t)))
	return process
}

// StartReplicas starts the replicas with the given numbers, or all seven if there are none.
func (c *Cluster) StartReplicas(numbers ...int) {
	c.t.Helper()
	for _, number := range listReplicaNumbers(numbers) {
		_, err := c.StartReplica(number)
		Check(c.t, err)
	}
}

// KillReplicas sends SIGKILL to the replicas with the given numbers, or to all seven if there are none.
func (c *Cluster) KillReplicas(numbers ...int) {
	// Pausing them first makes them fail at the same instant.
	for _, number := range listReplicaNumbers(numbers) {
		c.Replica(number).Pause()
	}
	for _, number := range listReplicaNumbers(numbers) {
		c.Replica(number).Kill()
	}
}

func listReplicaNumbers(numbers []int) []int {
	if len(numbers) == 0 {
		return []int{1, 2, 3, 4, 5, 6, 7}
	}
	return numbers
}

// Status is the output of `septet status --json`.
type Status struct {
	Leader    string
	Epoch     uint64
	Size      int64
	Serving   int
	HasQuorum bool `json:"has_quorum"`
	Replicas  []struct {
		Name, Address, Error string
		Status               *client.Status
	}
}

// GetStatus runs `septet status --json`.
func (c *Cluster) GetStatus() Status {
	c.t.Helper()
	var status Status
	c.RunSeptet("status", "--json").DecodeJSON(&status)
	return status
}

// WaitForStatus returns the first status for which condition holds.
func (c *Cluster) WaitForStatus(description string, condition func(Status) bool) (status Status) {
	c.t.Helper()
	WaitUntil(c.t, description, func() error {
		result := c.RunSeptet("status", "--json")
		status = (Status{})
		if json.Unmarshal([]byte(result.Stdout), &status) == nil && condition(status) {
			return nil
		}
		return errors.New(c.RunSeptet("status").Stdout + result.Stderr)
	})
	return status
}

// QueryDNS asks the agent one question about a name in the cluster's domain, such as "hello.svc".
func (c *Cluster) QueryDNS(name string, recordType uint16) (*dns.Msg, error) {
	question := new(dns.Msg).SetQuestion(name+"."+devcluster.Domain+".", recordType).SetEdns0(dns.DefaultMsgSize, false)
	response, _, err := (&dns.Client{Timeout: 10 * time.Second}).ExchangeContext(c.t.Context(), question, c.DNSAddress())
	return response, err
}

// WaitForDNS waits until the agent answers an SRV question about name with responseCode.
func (c *Cluster) WaitForDNS(name string, responseCode int) {
	c.t.Helper()
	WaitUntil(c.t, name+" gives "+dns.RcodeToString[responseCode], func() error {
		response, err := c.QueryDNS(name, dns.TypeSRV)
		if err == nil && response.Rcode != responseCode {
			err = errors.New(response.String())
		}
		return err
	})
}
