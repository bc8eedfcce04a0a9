package sim

import (
	"crypto/ed25519"
	"time"

	"github.com/lomafreight/septet/internal/host"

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
	// MarkCount counts the times that the agent has found itself marked down.
	MarkCount int

	preferred []*Replica
}

// StartAgent enrols the host name, which prefers replicas, and registers it as an instance of service.
func (c *Cluster) StartAgent(name, service string, preferred ...*Replica) (*Agent, error) {
	a, token := &Agent{Client: c.NewClient(), Name: name, preferred: preferred}, c.GenerateKey()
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
	return c.StartSender(a, 0)
}

// StartSender starts another process with the host key of agent. It registers nothing.
func (c *Cluster) StartSender(agent *Agent, sender schema.SenderID) (*Agent, error) {
	a, emitter := &Agent{Name: agent.Name, Sender: sender, preferred: agent.preferred}, &heartbeat.Emitter{GetSender: func() schema.SenderID { return sender }}
	a.Client = c.StartClient(host.Config{HostKey: agent.Key, Chain: agent.chain, Head: agent.head, Heartbeats: emitter})
	a.Prefer(a.preferred...)
	var err error
	a.Lookups.KeepStarting(func(resolver *names.Resolver) {
		_, err = resolver.Watch(names.GetDownHostQuery(schema.PublicKeyOf(a.Key), sender), a.clearMark)
	})
	return a, err
}

func (a *Agent) clearMark(answer names.Answer, err error) {
	if err == nil && len(answer.Endpoints) > 0 {
		a.MarkCount++
		a.Trust.ObserveHead(answer.Head)
		a.Submit(schema.NewMarkUp(a.Sender), []ed25519.PrivateKey{a.Key}, nil)
	}
}
