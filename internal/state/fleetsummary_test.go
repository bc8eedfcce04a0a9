package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// summarizeFleet knows the age of no entry.
func (h *harness) summarizeFleet() *FleetSummary {
	return h.getView().SummarizeFleet(h.now.Time(), func(int64) time.Duration { return h.getView().Seal().Age })
}

func (h *harness) requireOverdue(expected ...string) {
	h.Helper()
	summary := h.summarizeFleet()
	var actual []string
	for _, overdue := range summary.Overdue {
		actual = append(actual, overdue.Instance)
	}
	if !slices.Equal(actual, expected) || summary.OverdueCount != len(expected) {
		h.Fatalf("%d certificates are overdue, of %q, expected %q", summary.OverdueCount, actual, expected)
	}
}

func TestOnlyCertificatesOfRunningProcessesAreOverdue(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	dead := h.startProcess("h2", "program")
	h.accept(agent.signIssue("late", "10.0.0.1:1"), agent.signIssue("renewed", ""), agent.signIssue("released", ""), dead.signIssue("dead", ""))
	h.accept(h.sign("h2", makeIssue("by-command", "")), agent.signRegister("name-only", "10.0.0.2:1"), agent.signRelease("released"))
	dead.kill()
	h.advanceAge(time.Minute) // The certificates are backdated by 24 s.
	h.requireOverdue()
	h.accept(agent.signIssue("renewed", ""))
	h.advanceAge(20 * time.Second)
	h.requireOverdue("late")
	requireEqual(t, "InstanceCount", h.summarizeFleet().InstanceCount, 6)
	h.accept(agent.signIssue("late", "10.0.0.1:1"))
	h.requireOverdue()
}

func TestShortCertificateIsOverdueByItsOwnLifetime(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, func(parameters *schema.Parameters) { parameters.CertificateLifetime = time.Hour })
	issue := makeIssue("short", "")
	agent := h.startProcess("h1", "agent")
	issue.Incarnation, issue.Lifetime = agent.id, 10*time.Minute
	h.accept(h.sign("h1", issue))
	issuanceAge := h.getView().Seal().Age
	h.advanceAge(6 * time.Minute)
	h.requireOverdue()
	h.now += toMilliseconds(2 * time.Minute) // The log is idle.
	h.requireOverdue("short")
	h.accept(agent.signRegister("short", "10.0.0.1:1"))
	requireEqual(t, "OverdueCount after a Register", h.getView().SummarizeFleet(h.now.Time(), func(int64) time.Duration { return issuanceAge }).OverdueCount, 1)
}

func TestOverdueListIsBounded(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	first := h.accept(agent.signIssue("first", ""))
	h.advanceAge(2 * time.Second)
	var requests []*schema.Request
	for index := range 3 * maxOverdueCount {
		requests = append(requests, agent.signIssue(fmt.Sprint("i", index), ""))
	}
	h.accept(requests...)
	h.advanceAge(100 * time.Second)
	summary := h.summarizeFleet()
	requireEqual(t, "OverdueCount", summary.OverdueCount, 3*maxOverdueCount+1)
	requireEqual(t, "the length of Overdue", len(summary.Overdue), maxOverdueCount)
	requireEqual(t, "the first CertificateIndex", summary.Overdue[0].CertificateIndex, first)
}

func TestHostsAreCountedByDatacenter(t *testing.T) {
	runUnderBothMarks(t, func(t *testing.T, h *harness) {
		h.accept(h.signEnroll("token", "idle", "idle"), h.signEnroll("token", "revoked", "revoked"))
		h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "revoked"}))
		running, dead := h.startAgent("h1"), h.startAgent("h2")
		h.accept(running.signEndpoint(makeName("a"), "10.0.0.1:1", &schema.EndpointOptions{}), dead.signEndpoint(makeName("b"), "10.0.0.2:1", &schema.EndpointOptions{}))
		dead.kill()
		datacenters := h.summarizeFleet().Datacenters
		requireEqual(t, "the number of datacenters", len(datacenters), 1)
		requireEqual(t, "the datacenter", datacenters[0], DatacenterHosts{Name: datacenters[0].Name, UpCount: 1, DownCount: 1, IdleCount: 1})
	})
}

func TestReadInstance(t *testing.T) {
	t.Parallel()
	h, agent := newProcessHarness(t)
	read := func(name schema.InstanceName) *InstanceFacts {
		facts, err := h.newReader(h.getView).ReadInstance(name)
		h.requireNoError(err)
		return facts
	}
	unknown := read(schema.InstanceName{Service: "mail", Instance: "a"})
	requireEqual(t, "an unknown instance", fmt.Sprint(unknown.Lease, unknown.Host, unknown.GrantedGroups), "<nil> <nil> []")

	index := h.accept(agent.signIssue("a", "10.0.0.1:1"))
	facts := read(makeName("a"))
	requireEqual(t, "a running instance", fmt.Sprint(facts.Lease.CertificateIndex, facts.Processes, facts.GrantedGroups, facts.Host.Name, facts.Host.Obstacle), fmt.Sprint(index, " [{agent false}] [web]h1"))
	h.accept(h.signAsAdmins(&schema.RevokeCertificate{Name: makeName("a"), Index: index, KeepInstance: true}))
	requireEqual(t, "IsCertificateRevoked", read(makeName("a")).IsCertificateRevoked, true)
	agent.kill()
	requireEqual(t, "the processes", fmt.Sprint(read(makeName("a")).Processes), "[{agent true}]")
}

// BenchmarkFleetScans times the reads of every instance record, also if each is overdue or matches. Run it with -benchtime 3x.
func BenchmarkFleetScans(b *testing.B) {
	h := newServingHarness(b, func(parameters *schema.Parameters) { parameters.CertificateLifetime = 6 * time.Hour })
	agent := h.startProcess("h1", "agent")
	for first := 0; first < *instanceCount; first += 1000 {
		requests := h.makeUnsignedIssues(first, 1000)
		for index := range requests {
			requests[index].Operation.(*schema.Issue).Incarnation = agent.id
			requests[index] = checkSyntax(h.hash, requests[index].Request)
		}
		h.machine.Execute(1, h.now, requests)
	}
	b.Run("summary", func(b *testing.B) {
		for b.Loop() {
			requireEqual(b, "InstanceCount", h.summarizeFleet().InstanceCount, *instanceCount)
		}
	})
	b.Run("overdue", func(b *testing.B) {
		h.now += toMilliseconds(5 * time.Hour)
		for b.Loop() {
			requireEqual(b, "OverdueCount", h.summarizeFleet().OverdueCount, *instanceCount)
		}
	})
	for name, test := range map[string]struct {
		text  string
		count int
	}{"address": {"10.0.0.7:", 1}, "host": {"h1", *instanceCount}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				count := 0
				h.getView().VisitInstanceNames(test.text, func(_, _ []byte) { count++ })
				requireEqual(b, "the number of matches", count, test.count)
			}
		})
	}
}
