package sim

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const requestValidity = 10 * time.Minute

// A Client is one process that runs the production host logic. It starts with only the genesis.
type Client struct {
	*host.Host
	Key ed25519.PrivateKey
	Machine
	// IsCutOff drops all that the process sends or is sent.
	IsCutOff bool
	// DropsReply, unless nil, selects replies that never arrive.
	DropsReply func(protocol.Message) bool
	// ClockOffset is added to its wall clock.
	ClockOffset time.Duration
	// DatagramCount counts those that it has sent.
	DatagramCount int
	// ReplicaDialCount counts the connections that its host logic has opened to replicas.
	ReplicaDialCount int
	// OnReplicaDial, unless nil, gets the address of each.
	OnReplicaDial func(address string)

	cluster    *Cluster
	datacenter string
	hasCrashed bool
	// chain and head follow those of the host.
	chain *verify.Chain
	head  *schema.Head
	// sequence and callers belong to the requests and calls that a test sends past the host.
	sequence uint64
	callers  map[*Replica]*directCaller
}

// NewClient returns a client with a new key, which is not enrolled.
func (c *Cluster) NewClient() *Client { return c.NewClientIn("") }

// NewClientIn is NewClient for a host that prefers the replicas of datacenter.
func (c *Cluster) NewClientIn(datacenter string) *Client {
	return c.StartClient(host.Config{Datacenter: datacenter})
}

// StartClient starts a process with config, whose environment it fills in. HostKey defaults to a new key, Chain to the
// genesis, and KnownRelays to all that have started.
func (c *Cluster) StartClient(config host.Config) *Client {
	if config.HostKey == nil {
		config.HostKey = c.GenerateKey()
	}
	if config.Chain == nil {
		config.Chain = testutil.Must(verify.NewChain(c.Genesis, c.Genesis.Hash()))
	}
	if config.KnownRelays == nil {
		config.KnownRelays = c.listKnownRelays()
	}
	client := &Client{Key: config.HostKey, cluster: c, datacenter: config.Datacenter}
	config.Scheduler, config.Network, config.Entropy = clientProcess{client}, clientProcess{client}, c.entropy
	config.GenesisHash, config.Validity = config.Chain.GenesisHash(), cmp.Or(config.Validity, requestValidity)
	config.Logger = c.newLogger("host-" + schema.PublicKeyOf(client.Key).String()[:8])
	client.Host = testutil.Must(host.New(config))
	client.chain, client.head = client.Trust.GetChain(), client.Trust.GetHead()
	client.Trust.ChainChanges.Subscribe(func(chain *verify.Chain) { client.chain = chain })
	client.Trust.HeadChanges.Subscribe(func(head *schema.Head) {
		client.head = head
		c.checker.checkHead(head)
	})
	client.Submitter.Commits.Subscribe(func(result *submit.Result) { c.checker.checkHead(&result.Receipt.Head) })
	client.Submitter.HostKeyChanges.Subscribe(func(key ed25519.PrivateKey) { client.Key = key })
	return client
}

// Crash ends the process: none of its callbacks runs again, and its connections are reset.
func (c *Client) Crash() { c.hasCrashed = true }

// Prefer makes replicas the first choice for requests and syncs.
func (c *Client) Prefer(replicas ...*Replica) { c.setPreference(replicas, nil) }

// Avoid undoes Prefer, and uses replicas only if the others fail.
func (c *Client) Avoid(replicas ...*Replica) { c.setPreference(c.cluster.Replicas, replicas) }

func (c *Client) setPreference(preferred, avoided []*Replica) {
	preferredNames, avoidedNames := listNames(preferred), listNames(avoided)
	c.Peers.SetPreference(func(replica *calling.Replica[*peers.Peer], member *schema.Member) {
		if slices.Contains(avoidedNames, member.Name) {
			replica.Distance = calling.Fallback
		} else if slices.Contains(preferredNames, member.Name) {
			replica.Distance, replica.Site = calling.Local, member.Name
		}
	})
}

// A clientProcess implements sched.Scheduler and peers.Network for a Client.
type clientProcess struct{ client *Client }

func (p clientProcess) Now() time.Duration { return p.client.cluster.Now() }

func (p clientProcess) WallTime() time.Time {
	return p.client.cluster.clock.WallTime().Add(p.client.cluster.ClockOffset + p.client.ClockOffset)
}

func (p clientProcess) After(delay time.Duration, callback func()) {
	p.client.cluster.After(delay, func() {
		if !p.client.hasCrashed {
			callback()
		}
	})
}

func (p clientProcess) Go(_ sched.Class, work, done func()) {
	p.After(0, func() {
		if work(); done != nil {
			p.After(0, done)
		}
	})
}

// fetchHead calls done once the client has polled the members, and has a head of more than size entries.
func (c *Client) fetchHead(size int64, done func()) {
	c.Reader.GetHead(c.Lifetime, func(_ *schema.Head, err error) {
		if c.cluster.require(err) {
			c.Reader.GetLargerHead(c.Lifetime, size, func(_ *schema.Head, err error) {
				if c.cluster.require(err) {
					done()
				}
			})
		}
	})
}

// A Submission is an operation that its client repeats until it commits or is refused.
type Submission struct {
	// One of Committed and Refusal is set when it has ended.
	Committed *protocol.Committed
	Refusal   *schema.Refusal
}

// HasEnded reports whether the submission has committed or been refused.
func (s *Submission) HasEnded() bool { return s.Committed != nil || s.Refusal != nil }

// Submit has signers, the author first, sign operation. Done may be nil.
func (c *Client) Submit(operation schema.Operation, signers []ed25519.PrivateKey, done func(*Submission)) *Submission {
	s := new(Submission)
	_, isIssue := operation.(*schema.Issue)
	var execute func()
	execute = func() {
		c.Submitter.Execute(c.Lifetime, submit.Request{Build: submit.Fixed(operation), Signers: signers, NeedsCertificate: isIssue}, func(result *submit.Result, err error) {
			switch rejected := submit.FindRejection(err); {
			case err == nil:
				if s.Committed = (&protocol.Committed{Receipt: *result.Receipt}); isIssue {
					s.Committed.Signed = result.Leaf.Raw
				}
			case rejected != nil:
				s.Refusal = &rejected.Refusal
			case peers.IsUnavailable(err): // Without a timeout, only an expiry or a recovery leaves the outcome unknown.
				c.Lifetime.After(0, execute)
			case peers.GetRefusal(err) != nil:
				s.Refusal = peers.GetRefusal(err)
			default:
				c.cluster.violate("submit a %T: %w", operation, err)
			}
			if s.HasEnded() && done != nil {
				done(s)
			}
		})
	}
	execute()
	return s
}

// Commit submits operation and runs the cluster until it has committed.
func (c *Client) Commit(operation schema.Operation, signers ...ed25519.PrivateKey) error {
	s := c.Submit(operation, signers, nil)
	if err := c.cluster.RunUntil(time.Minute, "a request has ended", s.HasEnded); err != nil {
		return err
	}
	if s.Refusal != nil {
		return s.Refusal
	}
	return nil
}

// Administer is Commit with the approval of two admins.
func (c *Client) Administer(operation schema.Operation) error {
	return c.Commit(operation, c.cluster.AdminKeys[:2]...)
}
