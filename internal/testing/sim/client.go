package sim

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	callTimeout     = time.Second
	retryDelay      = 50 * time.Millisecond
	avoidDuration   = 10 * time.Second
	requestValidity = 10 * time.Minute
)

var errTimeout = errors.New("call timed out")

// A Client is a host. It verifies replies with the production code, and knows only the genesis.
type Client struct {
	Key ed25519.PrivateKey

	cluster  *Cluster
	chain    *verify.Chain
	head     *schema.Head
	sequence uint64
	sessions map[*process]*liar.Session
	// avoidUntil holds, by name, the replicas that have timed out or given an invalid reply.
	avoidUntil map[string]time.Duration
	// preferred replicas are its resolver's first choice, and get the next preferredCount requests.
	preferred      []*Replica
	preferredCount int
	calls          map[uint64]func(protocol.Message, error)
	lastCall       uint64
}

// NewClient returns a client with a new key, which is not enrolled.
func (c *Cluster) NewClient() *Client {
	chain, err := verify.NewChain(c.Genesis, c.Genesis.Hash())
	c.require(err)
	return &Client{
		Key: c.GenerateKey(), cluster: c, chain: chain,
		sessions: map[*process]*liar.Session{}, avoidUntil: map[string]time.Duration{}, calls: map[uint64]func(protocol.Message, error){},
	}
}

// Call sends message to a replica, and calls done once with the final reply, a *schema.Refusal or
// a timeout.
func (c *Client) Call(to *Replica, message protocol.Message, done func(protocol.Message, error)) {
	c.lastCall++
	id, network := c.lastCall, &c.cluster.Network
	c.calls[id] = done
	p, timeout := to.process, callTimeout
	if p == nil {
		timeout = network.drawDelay() // the connection is refused
	} else {
		p.After(network.drawDelay(), func() { c.getSession(p).Handle(c.reencode(protocol.Frame{CallID: id, Message: message})) })
	}
	c.cluster.After(timeout, func() {
		if p != nil && c.calls[id] != nil {
			c.avoid(to)
		}
		c.finishCall(id, nil, errTimeout)
	})
}

func (c *Client) getSession(p *process) *liar.Session {
	if c.sessions[p] == nil {
		maps.DeleteFunc(c.sessions, func(old *process, _ *liar.Session) bool { return !old.isRunning() })
		c.sessions[p] = p.inbox.NewSession(schema.PublicKeyOf(c.Key), func(frame protocol.Frame) {
			frame = c.reencode(frame)
			c.cluster.After(c.cluster.Network.drawDelay(), func() {
				switch reply := frame.Message.(type) {
				case *protocol.Accepted:
				case *protocol.Refused:
					c.finishCall(frame.CallID, nil, &reply.Refusal)
				default:
					c.finishCall(frame.CallID, reply, nil)
				}
			})
		})
	}
	return c.sessions[p]
}

// reencode passes a frame through its encoding, so that the two ends share no memory.
func (c *Client) reencode(frame protocol.Frame) (decoded protocol.Frame) {
	c.cluster.require(wire.Unmarshal(wire.Marshal(&frame), &decoded))
	return decoded
}

func (c *Client) finishCall(id uint64, reply protocol.Message, err error) {
	if done := c.calls[id]; done != nil {
		delete(c.calls, id)
		done(reply, err)
	}
}

// findReplica returns the machine of a member of the client's latest epoch, or any machine.
func (c *Client) findReplica(id schema.MemberID) *Replica {
	if member := c.chain.Latest().ByID(id); member != nil {
		// Twins share an address.
		machines := slices.DeleteFunc(slices.Clone(c.cluster.Replicas), func(r *Replica) bool { return r.Address != member.Address })
		if len(machines) > 0 {
			return machines[c.cluster.Random.IntN(len(machines))]
		}
	}
	return c.cluster.Replicas[c.cluster.Random.IntN(len(c.cluster.Replicas))]
}

func (c *Client) avoid(replica *Replica) {
	c.avoidUntil[replica.Name] = c.cluster.Now() + avoidDuration
}

// drawReplica avoids at most f members. If more have failed, the cause is not theirs.
func (c *Client) drawReplica() *Replica {
	latest := c.chain.Latest()
	members := slices.DeleteFunc(slices.Clone(latest.Members), func(m schema.Member) bool { return c.cluster.Now() < c.avoidUntil[m.Name] })
	if len(members) < latest.Quorum() {
		members = latest.Members
	}
	return c.findReplica(members[c.cluster.Random.IntN(len(members))].ID)
}

// refresh extends the chain and the head from one replica.
func (c *Client) refresh(from *Replica, done func(error)) {
	c.Call(from, &protocol.GetChain{Epoch: c.chain.Epoch()}, func(message protocol.Message, err error) {
		if reply, isChain := message.(*protocol.ChainReply); isChain {
			var extended *verify.Chain
			if extended, err = c.chain.Extend(reply.Links); err == nil {
				if c.chain = extended; reply.Head != nil && c.chain.VerifyHead(reply.Head) == nil {
					c.acceptHead(reply.Head)
				}
			}
		}
		done(err)
	})
}

func (c *Client) acceptHead(head *schema.Head) {
	c.cluster.checker.checkHead(head)
	if c.head == nil || head.Size > c.head.Size {
		c.head = head
	}
}

// A Submission is a request that its client retries until it commits or is rejected.
type Submission struct {
	// One of Committed and Refusal is set when it has ended.
	Committed *protocol.Committed
	Refusal   *schema.Refusal

	client    *Client
	operation schema.Operation
	signers   []ed25519.PrivateKey
	request   *schema.Request
	// refusedBy lists, by code, the members that have refused request. Only f+1 with one code end it.
	refusedBy map[schema.RefusalCode][]string
	isSent    bool
	done      func(*Submission)
}

// HasEnded reports whether the submission has committed or been rejected.
func (s *Submission) HasEnded() bool { return s.Committed != nil || s.Refusal != nil }

// Submit has signers, the author first, sign operation. Done may be nil.
func (c *Client) Submit(operation schema.Operation, signers []ed25519.PrivateKey, done func(*Submission)) *Submission {
	s := &Submission{client: c, operation: operation, signers: signers, done: done}
	s.sign()
	return s
}

func (s *Submission) sign() {
	c, genesis := s.client, s.client.chain.GenesisHash()
	c.refresh(c.drawReplica(), func(error) {
		if c.head == nil {
			c.cluster.After(retryDelay, s.sign)
			return
		}
		c.sequence = schema.NextSequence(c.sequence, c.head.Size)
		request, err := schema.NewRequest(genesis, s.signers[0], c.sequence, c.head.Seal.Age+requestValidity, s.operation)
		if c.cluster.require(err) {
			for _, approver := range s.signers[1:] {
				request.Approve(genesis, approver)
			}
			s.request, s.refusedBy = request, map[schema.RefusalCode][]string{}
			s.send()
		}
	})
}

func (s *Submission) send() {
	c, to := s.client, s.client.drawReplica()
	if !s.isSent && c.preferredCount > 0 {
		c.preferredCount--
		to = c.preferred[c.preferredCount%len(c.preferred)]
	}
	s.isSent = true
	c.Call(to, &protocol.Submit{Request: s.request.Marshal()}, func(message protocol.Message, err error) {
		if reply, isCommitted := message.(*protocol.Committed); isCommitted {
			if err = s.verify(reply); err == nil {
				c.acceptHead(&reply.Receipt.Head)
				s.end(reply, nil)
				return
			}
		}
		var refusal *schema.Refusal
		if errors.As(err, &refusal) && !refusal.Code.Temporary() && !slices.Contains(s.refusedBy[refusal.Code], to.Name) {
			s.refusedBy[refusal.Code] = append(s.refusedBy[refusal.Code], to.Name)
		}
		switch {
		case refusal == nil || len(s.refusedBy[refusal.Code]) <= c.chain.Latest().MaxFaulty():
			c.refresh(to, func(error) { c.cluster.After(retryDelay, s.send) })
		case refusal.Code == schema.Superseded || refusal.Code == schema.Expired:
			s.sign()
		default:
			s.end(nil, refusal)
		}
	})
}

func (s *Submission) verify(reply *protocol.Committed) error {
	if _, isIssue := s.operation.(*schema.Issue); isIssue {
		_, err := s.client.chain.VerifyCertificate(reply.Signed, &reply.Receipt, s.request)
		return err
	}
	return s.client.chain.VerifyCommit(&reply.Receipt, s.request)
}

func (s *Submission) end(committed *protocol.Committed, refusal *schema.Refusal) {
	if s.Committed, s.Refusal = committed, refusal; s.done != nil {
		s.done(s)
	}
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
