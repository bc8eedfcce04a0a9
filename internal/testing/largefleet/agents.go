package largefleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/schema"
)

// Each real agent keeps instancesPerAgent instances of agentService, with their files. The plan does not have them.
const agentService, instancesPerAgent = "agent-service", 10

// agentAddresses say where a shard reaches a real agent on its machine.
type agentAddresses struct {
	Number                int
	DNSAddress, StatusURL string
}

// listAgents returns the agents that run beside shard.
func (o *Options) listAgents(shard role) (agents []role) {
	for number := shard.number; number < o.AgentCount; number += o.ShardCount {
		agents = append(agents, role{agentRole, number, shard.machineName, shard.address})
	}
	return agents
}

func (m *machine) configureAgent(agent role) error {
	settings, err := config.LoadHost(m.getHostConfigPath(agent))
	if err != nil {
		return err
	}
	settings.Agent.DNSListen, settings.Agent.StatusListen = m.layout.getLocalAddress(agent, servicePortOffset), m.layout.getLocalAddress(agent, statusPortOffset)
	for index := range instancesPerAgent {
		name := fmt.Sprintf("%s-%d", agent.getName(), index)
		settings.Services = append(settings.Services, config.Service{
			Name: agentService, Instance: name, Address: fmt.Sprintf("10.255.%d.%d:%d", agent.number>>8, byte(agent.number), endpointPort+index),
			Files: &config.Files{Directory: m.getPath(agent.getName(), name)},
		})
	}
	text, err := settings.Encode()
	if err != nil {
		return err
	}
	return disk.WritePath(m.getHostConfigPath(agent), text, 0o644)
}

// queryAgent returns the addresses of service. Any response but NOERROR and NXDOMAIN is an error.
func queryAgent(agent agentAddresses, service string) (addresses []netip.Addr, _ error) {
	const maxResponseSize = 1232
	query := new(dns.Msg).SetQuestion(schema.ServiceDNSName(devcluster.Domain, service)+".", dns.TypeA).SetEdns0(maxResponseSize, false)
	response, _, err := (&dns.Client{Timeout: lookupTimeout}).Exchange(query, agent.DNSAddress)
	if err != nil {
		return nil, err
	}
	if response.Rcode != dns.RcodeSuccess && response.Rcode != dns.RcodeNameError {
		return nil, fmt.Errorf("agent %d has answered %s for %s", agent.Number, dns.RcodeToString[response.Rcode], service)
	}
	for _, record := range response.Answer {
		if record, isAddress := record.(*dns.A); isAddress {
			address, _ := netip.AddrFromSlice(record.A) // The zero address fails the check.
			addresses = append(addresses, address.Unmap())
		}
	}
	return addresses, nil
}

// awaitAgents records when each agent has every certificate, and has then resolved its dependencies.
func (s *shard) awaitAgents() {
	for _, agent := range s.Agents {
		finish, dependencies := s.beginOperation(), s.drawDependencies(s.HostCount+agent.Number)
		go func() {
			err := waitUntil(context.Background(), requestTimeout, func(ctx context.Context) error {
				if err := fleet.CheckAgentCertificates(ctx, agent.StatusURL); err != nil {
					return err
				}
				return fleet.RunConcurrently(ctx, len(dependencies), len(dependencies), func(_ context.Context, i int) error {
					_, err := queryAgent(agent, s.serviceNames[dependencies[i]])
					return err
				})
			})
			s.loop.Post(func() {
				s.result.AgentStarts = append(s.result.AgentStarts, s.newOutcome(0, err))
				finish()
			})
		}()
	}
}

// startAgentLookups sends each agent lookupRate queries a second, until scope ends.
func (s *shard) startAgentLookups(scope *sched.Scope) {
	for _, agent := range s.Agents {
		dependencies, count := s.drawDependencies(s.HostCount+agent.Number), 0
		rank := rand.NewZipf(s.operator.Random, popularityExponent, 1, uint64(len(dependencies)-1))
		var lookUpDue func()
		lookUpDue = func() {
			for ; count < int(s.getElapsed().Seconds()*lookupRate); count++ {
				s.lookUpAtAgent(agent, dependencies[rank.Uint64()])
			}
			scope.After(time.Second/lookupRate, lookUpDue)
		}
		lookUpDue()
	}
}

func (s *shard) lookUpAtAgent(agent agentAddresses, service int) {
	minSize := s.getMinSize(time.Now())
	s.resolvers.waitingCount++
	go func() {
		addresses, err := queryAgent(agent, s.serviceNames[service])
		s.loop.Post(func() {
			if s.resolvers.waitingCount--; err != nil {
				s.result.AgentLookups.Refused.add(err)
				return
			}
			lostCount, err := s.checkAddresses(service, addresses, minSize, s.getElapsed())
			s.result.AgentLookups.addAnswer(lostCount, s.getElapsed(), err)
		})
	}()
}
