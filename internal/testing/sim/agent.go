package sim

import (
	"crypto/ed25519"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

// An Agent is a host with one monitored endpoint, whose production resolver sends heartbeats.
type Agent struct {
	*Client
	Name string
	// Sender is 0 for an agent, and set for a program.
	Sender schema.SenderID
	// IsCutOff drops the syncs that start while it is set.
	IsCutOff bool
	// MarkCount counts the times that the agent has found itself marked down.
	MarkCount int
}

// An agentTransport implements names.Transport.
type agentTransport struct {
	resolverAccess
	agent *Agent
}

func (t agentTransport) Sync(address string, payload []byte, hedge *names.Hedge, reply func([]byte, error)) {
	if t.agent.IsCutOff {
		t.cluster.After(0, func() { reply(nil, errConnectionFailed) })
		return
	}
	t.resolverAccess.Sync(address, payload, hedge, reply)
}

// StartAgent enrols the host name, which prefers replicas, and registers it as an instance of service.
func (c *Cluster) StartAgent(name, service string, preferred ...*Replica) (*Agent, error) {
	a, token := &Agent{Client: c.NewClient(), Name: name}, c.GenerateKey()
	grant := schema.Grant{Services: []string{service}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 16, OperationsPerMinute: 60}
	err := a.Administer(&schema.SetGroup{Group: name, Grant: grant})
	if err == nil {
		err = a.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: name, Lifetime: time.Hour, MaxUses: 1})
	}
	if err == nil {
		err = a.Commit(&schema.Enroll{Host: name, Datacenter: "dc0", HostKey: schema.PublicKeyOf(a.Key)}, token, a.Key)
	}
	if err == nil {
		endpoint := schema.InstanceName{Service: service, Instance: name}
		err = a.Commit(&schema.Register{Name: endpoint, Address: "10.0.0.1:443", Options: &schema.EndpointOptions{IsMonitored: true}}, a.Key)
	}
	if err != nil {
		return nil, err
	}
	return a, c.startHeartbeats(a, preferred)
}

// StartSender starts another process with the host key of agent. It registers nothing.
func (c *Cluster) StartSender(agent *Agent, sender schema.SenderID) (*Agent, error) {
	a := &Agent{Client: c.NewClient(), Name: agent.Name, Sender: sender}
	a.Key, a.chain = agent.Key, agent.chain
	return a, c.startHeartbeats(a, agent.preferred)
}

func (c *Cluster) startHeartbeats(a *Agent, preferred []*Replica) error {
	a.preferred = preferred
	a.updateReplicas()
	resolver, err := names.NewResolver(names.ResolverConfig{
		Scheduler: c.clock, Random: c.entropy,
		Cluster:    resolverAccess{names.NewTier(agentTransport{resolverAccess{Client: a.Client}, a}), a.Client},
		Heartbeats: &heartbeat.Emitter{Genesis: c.Genesis.Hash(), GetKey: func() ed25519.PrivateKey { return a.Key }, GetSender: func() schema.SenderID { return a.Sender }},
	})
	if err == nil {
		_, err = resolver.Watch(names.GetDownHostQuery(schema.PublicKeyOf(a.Key), a.Sender), a.clearMark)
	}
	return err
}

func (a *Agent) clearMark(answer names.Answer, err error) {
	if err == nil && len(answer.Endpoints) > 0 {
		a.MarkCount++
		a.acceptHead(answer.Head)
		a.Submit(schema.NewMarkUp(a.Sender), []ed25519.PrivateKey{a.Key}, nil)
	}
}
