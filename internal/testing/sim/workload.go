package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/host"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	workloadServiceCount = 4
	lookupInterval       = 100 * time.Millisecond
)

// A Workload is an enrolled host that issues certificates for new instances at a steady rate, and
// looks their names up through a production resolver.
type Workload struct {
	*Client
	// Interval is the time between requests. While it is zero none are made.
	Interval time.Duration
	// AcceptsTerms is that of each schema.Issue.
	AcceptsTerms bool
	// Issued holds the verified certificates in order, and StartedCount counts the requests.
	Issued       []*protocol.Committed
	StartedCount int
	// MaxLatency is that of the slowest certificate. Tests may reset it and the lookup counts.
	MaxLatency                     time.Duration
	AnsweredLookups, FailedLookups int

	resolver *names.Resolver
	// lookupSize is that of the head of the latest answer.
	lookupSize int64
	floodCount int
	// registered holds each service's endpoints with the entries that added them.
	registered [workloadServiceCount][]registration
}

type registration struct {
	instance string
	receipt  *schema.Receipt
}

// Boot starts the seven replicas, waits until they serve, and enrols a host that makes a request
// every interval.
func (c *Cluster) Boot(interval time.Duration) (*Workload, error) {
	for _, replica := range c.Replicas {
		replica.Start()
	}
	if err := c.WaitUntilServing(time.Minute, c.Replicas...); err != nil {
		return nil, err
	}
	return c.StartWorkload(interval)
}

// WaitUntilServing runs the cluster until replicas admit service requests.
func (c *Cluster) WaitUntilServing(timeout time.Duration, replicas ...*Replica) error {
	return c.RunUntil(timeout, "the replicas serve", func() bool {
		return !slices.ContainsFunc(replicas, func(r *Replica) bool { return !r.IsServing() })
	})
}

// StartWorkload enrols a host that makes a request every interval.
func (c *Cluster) StartWorkload(interval time.Duration) (*Workload, error) {
	return c.startWorkloadOf(c.StartClient(host.Config{KeepNamesFresh: true}), interval)
}

// StartWorkloadIn is StartWorkload for a host in site, which discovers the relays.
func (c *Cluster) StartWorkloadIn(site int, interval time.Duration) (*Workload, error) {
	client := c.StartClient(host.Config{KeepNamesFresh: true, Datacenter: getDatacenterName(site)})
	client.Site = site
	return c.startWorkloadOf(client, interval)
}

func (c *Cluster) startWorkloadOf(client *Client, interval time.Duration) (*Workload, error) {
	w := &Workload{Client: client, Interval: interval}
	token := c.GenerateKey()
	grant := schema.Grant{Services: []string{"*"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1 << 20, OperationsPerMinute: 1 << 20}
	err := w.Administer(&schema.SetGroup{Group: "fleet", Grant: grant})
	if err == nil {
		err = w.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "fleet", Lifetime: time.Hour, MaxUses: 1})
	}
	if err == nil {
		err = w.Commit(&schema.Enroll{Host: w.getHostName(), Datacenter: "dc0", HostKey: schema.PublicKeyOf(w.Key)}, token, w.Key)
	}
	if err == nil {
		w.Lookups.KeepStarting(func(resolver *names.Resolver) { w.resolver = resolver })
	}
	if err != nil {
		return nil, err
	}
	w.issuePeriodically()
	sched.Every(c.clock, lookupInterval, w.lookUp)
	return w, nil
}

func (w *Workload) getHostName() string { return "host-" + schema.PublicKeyOf(w.Key).String()[:8] }

func (w *Workload) issuePeriodically() {
	if w.Interval > 0 {
		w.Issue()
	}
	w.cluster.After(max(w.Interval, time.Millisecond), w.issuePeriodically)
}

// Flood asks one replica for count certificates, and ignores the replies.
func (w *Workload) Flood(to *Replica, count int) {
	w.flood(to, count, func(issue *schema.Issue) schema.Operation { return issue })
}

// FloodRegistrations is Flood without certificates, which fills the log at a fraction of the cost.
func (w *Workload) FloodRegistrations(to *Replica, count int) {
	w.flood(to, count, func(issue *schema.Issue) schema.Operation {
		return &schema.Register{Name: issue.Name, Address: issue.Address}
	})
}

func (w *Workload) flood(to *Replica, count int, convert func(*schema.Issue) schema.Operation) {
	for range count {
		w.floodCount++
		w.sequence = schema.NextSequence(w.sequence, w.head.Size)
		request, err := schema.NewRequestInGeneration(w.chain.GenesisHash(), w.head.Seal.Generation, w.Key, w.sequence, w.head.Seal.Age+requestValidity, convert(w.buildIssue("flood", w.floodCount)))
		if w.cluster.require(err) {
			w.Call(to, &protocol.Submit{Request: request.Marshal()}, func(protocol.Message, error) {})
		}
	}
}

func (w *Workload) buildIssue(service string, number int) *schema.Issue {
	return &schema.Issue{
		Name:          schema.InstanceName{Service: service, Instance: fmt.Sprint(w.getHostName(), "-", number)},
		Address:       fmt.Sprintf("10.0.%d.%d:443", number/256%256, number%256),
		PublicKeyInfo: pki.EncodePublicKeyInfo(schema.PublicKeyOf(w.Key)),
		AcceptsTerms:  w.AcceptsTerms,
	}
}

// Issue requests a certificate for a new instance, and registers it.
func (w *Workload) Issue() {
	number, start := w.StartedCount, w.cluster.Now()
	w.StartedCount++
	service := number % workloadServiceCount
	operation := w.buildIssue(fmt.Sprint("service-", service), number)
	w.Submit(operation, []ed25519.PrivateKey{w.Key}, func(s *Submission) {
		if s.Refusal != nil {
			w.cluster.violate("a valid request was rejected: %w", s.Refusal)
			return
		}
		w.Issued, w.MaxLatency = append(w.Issued, s.Committed), max(w.MaxLatency, w.cluster.Now()-start)
		w.registered[service] = append(w.registered[service], registration{operation.Name.Instance, &s.Committed.Receipt})
	})
}

// lookUp checks one service's answer against what this host has registered.
func (w *Workload) lookUp() {
	service := w.cluster.Random.IntN(workloadServiceCount)
	w.resolver.Resolve(names.Query{Service: fmt.Sprint("service-", service), All: true}, func(answer names.Answer, err error) {
		if err != nil {
			w.FailedLookups++
			return
		}
		w.AnsweredLookups, w.lookupSize = w.AnsweredLookups+1, answer.Head.Size
		w.cluster.checker.checkHead(answer.Head)
		w.cluster.checker.checkFreshness(answer)
		if answer.Head.Seal.Age >= w.cluster.Genesis.Parameters.CertificateLifetime {
			return // leases may have lapsed
		}
		listed := map[string]bool{}
		for _, endpoint := range answer.Endpoints {
			listed[endpoint.Instance] = true
		}
		for _, r := range w.registered[service] {
			index, branch := r.receipt.Index, w.cluster.checker.findBranch(answer.Head.Seal.Generation)
			if branch != nil && listed[r.instance] != (index < answer.Head.Size && branch.containsEntry(index, r.receipt.Entry)) {
				w.cluster.violate("instance %s of entry %d: listed is %v under a head of size %d", r.instance, index, listed[r.instance], answer.Head.Size)
			}
		}
	})
}

// Drain stops new requests, waits for the others, and checks that every receipt still holds on
// each of replicas.
func (w *Workload) Drain(timeout time.Duration, replicas ...*Replica) error {
	return w.drain(timeout, func() []*Replica { return replicas })
}

// drain is Drain for a membership that may change meanwhile.
func (w *Workload) drain(timeout time.Duration, listReplicas func() []*Replica) error {
	c := w.cluster
	w.Interval = 0
	if err := c.RunUntil(timeout, "every request has its certificate", func() bool { return len(w.Issued) == w.StartedCount }); err != nil {
		return err
	}
	size := int64(len(c.Entries()))
	err := c.RunUntil(timeout, "the replicas hold the whole log", func() bool {
		return !slices.ContainsFunc(listReplicas(), func(r *Replica) bool {
			return r.Node == nil || r.Node.CommittedSize() < size || r.Node.Log().Stats().MissingTileCount > 0
		})
	})
	for _, replica := range listReplicas() {
		for _, issued := range w.Issued {
			if err != nil {
				return err
			}
			if index := issued.Receipt.Index; index >= replica.Node.Log().FirstIndex() && !c.checker.isReceiptLost(&issued.Receipt) {
				var entry []byte
				entry, err = replica.Node.Log().ReadEntry(index)
				if err == nil && !slices.Equal(entry, issued.Receipt.Entry) {
					err = fmt.Errorf("%s has another entry at index %d than its receipt", replica.Name, index)
				}
			}
		}
	}
	return err
}
