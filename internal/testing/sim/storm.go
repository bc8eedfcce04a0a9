package sim

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/schema"
)

// The reference deployment. Its machines have four cores, of which the network takes a part.
const (
	stormSiteDelay      = 10 * time.Millisecond
	stormMinDelay       = 500 * time.Microsecond
	stormMaxDelay       = 1500 * time.Microsecond
	stormCoreCount      = 2.5
	stormBytesPerSecond = 40e6
	// Hosts share minKeyCount keys, or one for each three requests a second. That keeps the enrolment short.
	minKeyCount = 99
	// warmUpDuration fills the commitment pools, and is not measured.
	warmUpDuration = 500 * time.Millisecond
	// A fault with the prefix "flap:" is active for flapDuration in every flapPeriod.
	flapDuration, flapPeriod = time.Second, 3 * time.Second
)

// A Storm is an open-loop load of certificate requests on the reference deployment. It sets Cluster.CoreCount.
type Storm struct {
	Seed uint64
	// Sites holds the site of each of the seven replicas. The first leads.
	Sites                        []int
	HostCount, RequestsPerSecond int
	// ChangesPerSecond counts further requests, which need no certificate and are not measured.
	ChangesPerSecond int
	Duration         time.Duration
	// Fault is empty, kill, pause, cut-link, cut-one-way, or behaviours of package liar separated by commas.
	// It applies to the replicas named in FaultyReplicas, or to the link from the first's site to the second's.
	Fault          string
	FaultyReplicas []string
	FaultDelay     time.Duration
	// HostileBehaviours has one element for each further host, which misbehaves from FaultDelay on.
	HostileBehaviours []string
	// SiteDelay is the one-way delay between sites, or 0 for stormSiteDelay.
	SiteDelay time.Duration
	// RelaysPerSite, unless 0, puts the hosts behind relays. The first FaultyRelayCount, which take turns among the
	// sites, have RelayBehaviours from FaultDelay on. Their work takes no processor time.
	RelaysPerSite, FaultyRelayCount int
	RelayBehaviours                 []string
	// Log receives the replicas' logs. It may be nil.
	Log io.Writer
}

// A Sample is the latency of a request that was scheduled at Start, from the beginning of the Storm.
type Sample struct{ Start, Latency time.Duration }

// A StormResult is what a Storm has measured.
type StormResult struct {
	// Samples are in the order of their completion.
	Samples []Sample
	// These are the largest figures of any correct replica.
	ViewChangeCount           uint64
	CoreCount, BytesPerSecond float64
}

// Run fails on a violation, or unless every request gets its certificate.
func (s Storm) Run() (*StormResult, error) {
	c, hosts, err := s.startCluster()
	if err != nil {
		return nil, err
	}
	return s.measureRequests(c, hosts)
}

// startCluster returns a cluster with connected hosts, whose faults begin after warmUpDuration and FaultDelay.
func (s Storm) startCluster() (*Cluster, []*Client, error) {
	c := New(Options{Seed: s.Seed, Sites: s.Sites, Log: s.Log})
	c.HasBadlySignedRequests = true
	c.Network.MinDelay, c.Network.MaxDelay, c.Network.SiteDelay = stormMinDelay, stormMaxDelay, cmp.Or(s.SiteDelay, stormSiteDelay)
	for _, replica := range c.Replicas {
		replica.Start()
	}
	if err := c.WaitUntilServing(time.Minute, c.Replicas...); err != nil {
		return nil, nil, err
	}
	if s.RelaysPerSite > 0 {
		if _, err := c.StartRelays(slices.Repeat(slices.Compact(slices.Sorted(slices.Values(s.Sites))), s.RelaysPerSite)...); err != nil {
			return nil, nil, err
		}
	}
	keyCount := min(s.HostCount, max(minKeyCount, (s.RequestsPerSecond+s.ChangesPerSecond)/3))
	enrolled, err := c.enrollHosts("host", keyCount+len(s.HostileBehaviours), slices.Max(s.Sites)+1)
	if err != nil {
		return nil, nil, err
	}
	hosts := make([]*Client, s.HostCount)
	for i := range hosts {
		hosts[i] = enrolled[i%keyCount].cloneHost()
	}
	// Charging all handshakes at once would lengthen the leader's deadline for seconds.
	if err := c.RunFor((helloFlightCount + 3) * (c.Network.SiteDelay + stormMaxDelay)); err != nil {
		return nil, nil, err
	}
	c.CoreCount = stormCoreCount
	for _, replica := range c.Replicas {
		replica.BytesPerSecond, replica.SentByteCount = stormBytesPerSecond, 0
	}
	c.After(warmUpDuration+s.FaultDelay, func() {
		s.injectFault(c)
		for _, faulty := range c.Relays[:s.FaultyRelayCount] {
			faulty.Lie(s.RelayBehaviours...)
		}
		for i, behaviour := range s.HostileBehaviours {
			enrolled[keyCount+i].startFlooding(behaviour)
		}
	})
	return c, hosts, nil
}

// enrollHosts returns count hosts of group, with the default quotas, which take turns among the sites.
func (c *Cluster) enrollHosts(group string, count, siteCount int) ([]*Client, error) {
	admin, token := c.NewClient(), c.GenerateKey()
	grant := schema.Grant{Services: []string{"*"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: config.DefaultMaxInstances, OperationsPerMinute: config.DefaultOperationsPerMinute}
	for _, operation := range []schema.Operation{
		&schema.SetGroup{Group: group, Grant: grant},
		&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: group, Lifetime: time.Hour, MaxUses: uint32(count)},
	} {
		if err := admin.Administer(operation); err != nil {
			return nil, err
		}
	}
	hosts, enrolledCount := make([]*Client, count), 0
	for i := range hosts {
		host := c.NewClientIn(getDatacenterName(i % siteCount))
		hosts[i], host.Site = host, i%siteCount
		enrolment := &schema.Enroll{Host: fmt.Sprint(group, "-", i), Datacenter: host.datacenter, HostKey: schema.PublicKeyOf(host.Key)}
		host.submitValid(enrolment, []ed25519.PrivateKey{token, host.Key}, func() { enrolledCount++ })
	}
	return hosts, c.RunUntil(time.Minute, "every host is enrolled", func() bool { return enrolledCount == count })
}

// cloneHost returns a client with the key, site and head of c, and its own connections to f+1 replicas or to its relays.
func (c *Client) cloneHost() *Client {
	clone := c.cluster.StartClient(host.Config{HostKey: c.Key, Datacenter: c.datacenter, Chain: c.chain, Head: c.head})
	clone.Site = c.Site
	if clone.Peers.HasRelays() {
		clone.Peers.ConnectToRelays()
		return clone
	}
	for _, replica := range clone.Peers.RankReplicas()[:c.chain.Latest().MaxFaulty()+1] {
		replica.Connect().Session.SyncChain(clone.Lifetime, func(error) {})
	}
	return clone
}

// submitValid is Submit for an operation whose rejection is a violation.
func (c *Client) submitValid(operation schema.Operation, signers []ed25519.PrivateKey, done func()) {
	c.Submit(operation, signers, func(s *Submission) {
		if s.Refusal != nil {
			c.cluster.violate("a valid request was rejected: %w", s.Refusal)
		}
		done()
	})
}

func (c *Client) buildStormIssue(service string, instance int) *schema.Issue {
	return &schema.Issue{
		Name:          schema.InstanceName{Service: service, Instance: fmt.Sprint("i", instance)},
		Address:       fmt.Sprintf("10.0.%d.%d:443", instance/256%256, instance%256),
		PublicKeyInfo: pki.EncodePublicKeyInfo(schema.PublicKeyOf(c.Key)),
	}
}

func (s Storm) measureRequests(c *Cluster, hosts []*Client) (*StormResult, error) {
	var result StormResult
	origin, rate := c.Now()+warmUpDuration, time.Duration(s.RequestsPerSecond)
	pendingCount := int((warmUpDuration + s.Duration).Milliseconds()) * s.RequestsPerSecond / 1000
	for number := range pendingCount {
		host, start := hosts[c.Random.IntN(len(hosts))], time.Duration(number)*time.Second/rate-warmUpDuration
		c.After(warmUpDuration+start, func() {
			host.submitValid(host.buildStormIssue(fmt.Sprint("service-", number/4), number), []ed25519.PrivateKey{host.Key}, func() {
				pendingCount--
				if start >= 0 {
					result.Samples = append(result.Samples, Sample{start, c.Now() - origin - start})
				}
			})
		})
	}
	for number := range int((warmUpDuration + s.Duration).Milliseconds()) * s.ChangesPerSecond / 1000 {
		host := hosts[c.Random.IntN(len(hosts))]
		c.After(time.Duration(number)*time.Second/time.Duration(s.ChangesPerSecond), func() {
			issue := host.buildStormIssue(fmt.Sprint("changed-", number/4), number)
			host.submitValid(&schema.Register{Name: issue.Name, Address: issue.Address}, []ed25519.PrivateKey{host.Key}, func() {})
		})
	}
	err := c.RunUntil(s.Duration+time.Minute, "every request has its certificate", func() bool { return pendingCount == 0 })
	seconds := (c.Now() - origin + warmUpDuration).Seconds()
	for _, replica := range c.Replicas {
		if replica.Node != nil && !replica.IsFaulty {
			result.ViewChangeCount = max(result.ViewChangeCount, replica.Node.Status().View)
			result.CoreCount = max(result.CoreCount, replica.process.usedTime.Seconds()/seconds)
			result.BytesPerSecond = max(result.BytesPerSecond, float64(replica.SentByteCount)/seconds)
		}
	}
	return &result, err
}

func (s Storm) injectFault(c *Cluster) {
	var faulty []*Replica
	for _, name := range s.FaultyReplicas {
		index := slices.IndexFunc(c.Replicas, func(r *Replica) bool { return r.Name == name })
		if index < 0 {
			c.violate("faulty replica is %q, expected one of %v", name, listNames(c.Replicas))
			return
		}
		faulty = append(faulty, c.Replicas[index])
	}
	fault, isFlapping := strings.CutPrefix(s.Fault, "flap:")
	pauseDuration := time.Hour
	if isFlapping {
		pauseDuration = flapDuration
		c.After(flapDuration, func() {
			c.Lie(faulty)
			c.Network.RestoreLinks()
		})
		c.After(flapPeriod, func() { s.injectFault(c) })
	}
	for i, replica := range faulty {
		switch fault {
		case "":
		case "kill":
			replica.Crash()
		case "pause":
			replica.Pause(pauseDuration)
		case "cut-link":
			c.Network.CutLink(replica.Site, faulty[len(faulty)-1-i].Site)
		case "cut-one-way":
			c.Network.CutLink(faulty[0].Site, faulty[len(faulty)-1].Site)
		default:
			c.Lie(faulty, strings.Split(fault, ",")...)
		}
	}
}
