package sim

import (
	"crypto"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// An Agent is one long-running process of a host, which keeps identities and their endpoints.
type Agent struct {
	*Client
	// Name is that of its host, and Service that of all its instances.
	Name, Service string
	// OpenCount counts the requests with which it has opened an incarnation.
	OpenCount int

	preferred  []*Replica
	identities map[string]*host.Identity
}

// EnrolHost enrols the host name, whose processes prefer replicas. The result runs none, and only serves to start them.
func (c *Cluster) EnrolHost(name, service string, preferred ...*Replica) (*Agent, error) {
	a, token := &Agent{Client: c.NewClient(), Name: name, Service: service, preferred: preferred}, c.GenerateKey()
	grant := schema.Grant{Services: []string{service}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 64, OperationsPerMinute: 600}
	err := a.Administer(&schema.SetGroup{Group: name, Grant: grant})
	if err == nil {
		err = a.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: name, Lifetime: time.Hour, MaxUses: 1})
	}
	if err == nil {
		err = a.Commit(&schema.Enroll{Host: name, Datacenter: "dc0", HostKey: schema.PublicKeyOf(a.Key)}, token, a.Key)
	}
	return a, err
}

// StartProcess starts another process of the host of a, with an instance for each of addresses. Process is "agent", or
// empty for a Go program.
func (a *Agent) StartProcess(process string, addresses map[string]string) *Agent {
	started := &Agent{Name: a.Name, Service: a.Service, preferred: a.preferred, identities: map[string]*host.Identity{}}
	started.Client = a.cluster.StartClient(host.Config{HostKey: a.Key, Chain: a.chain, Process: process})
	started.Prefer(a.preferred...)
	started.Submitter.Commits.Subscribe(func(result *submit.Result) {
		if _, isOpen := result.Request.Operation.(*schema.OpenIncarnation); isOpen {
			started.OpenCount++
		}
	})
	for _, instance := range slices.Sorted(maps.Keys(addresses)) {
		started.SetAddress(instance, addresses[instance], false)
	}
	started.Endpoints.MarkComplete()
	return started
}

// SetAddress adds instance to the process, or changes its endpoint.
func (a *Agent) SetAddress(instance, address string, isUnhealthy bool) {
	if a.identities[instance] == nil {
		a.identities[instance] = a.NewIdentity(renewal.IdentityConfig{
			Name:        schema.InstanceName{Service: a.Service, Instance: instance},
			GenerateKey: func() (crypto.Signer, error) { return a.cluster.GenerateKey(), nil },
		}, schema.EndpointOptions{})
	}
	a.identities[instance].SetAddress(address, isUnhealthy)
}

// RemoveInstance releases instance, if the process has it.
func (a *Agent) RemoveInstance(instance string) {
	if identity := a.identities[instance]; identity != nil {
		delete(a.identities, instance)
		identity.Close(func() {})
		a.Endpoints.Release(schema.InstanceName{Service: a.Service, Instance: instance})
	}
}

// WaitUntilRegistered runs the cluster until each instance of the process has a certificate.
func (a *Agent) WaitUntilRegistered() error {
	return a.cluster.RunUntil(time.Minute, fmt.Sprint("a process of ", a.Name, " has its certificates"), func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(a.identities)), func(identity *host.Identity) bool { return identity.GetCredential() == nil })
	})
}
