package sim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	callTimeout     = time.Second
	requestValidity = 10 * time.Minute
)

var (
	errTimeout          = errors.New("call timed out")
	errConnectionFailed = errors.New("connection was refused or reset")
)

// A Client is a host. It calls replicas with the production policy, verifies their replies with the
// production code, and knows only the genesis.
type Client struct {
	Key ed25519.PrivateKey
	Machine

	cluster    *Cluster
	datacenter string
	chain      *verify.Chain
	head       *schema.Head
	headSeenAt time.Duration
	sequence   uint64
	// caller identifies a replica by its address.
	caller      *calling.Caller[string]
	connections map[*Replica]*clientConnection
	// preferred replicas are the first choice of its calls and its resolver, and avoided ones the last.
	preferred, avoided []*Replica
	onRecovery         func(isDropped func(*schema.Head) bool)
}

// NewClient returns a client with a new key, which is not enrolled.
func (c *Cluster) NewClient() *Client { return c.NewClientIn("") }

// NewClientIn is NewClient for a host that prefers the replicas of datacenter.
func (c *Cluster) NewClientIn(datacenter string) *Client {
	chain, err := verify.NewChain(c.Genesis, c.Genesis.Hash())
	c.require(err)
	client := &Client{Key: c.GenerateKey(), cluster: c, datacenter: datacenter, chain: chain, connections: map[*Replica]*clientConnection{}}
	client.caller = calling.New(calling.Config[string]{
		Scheduler: c.clock, Random: c.Random, GetConnectionState: client.getConnectionState, Disconnect: client.closeIdleConnections,
	}, nil, 0)
	client.updateReplicas()
	return client
}

// updateReplicas gives the policy the members of the latest epoch.
func (c *Client) updateReplicas() {
	var replicas []calling.Replica[string]
	for _, member := range c.chain.Latest().Members {
		replica := calling.DescribeReplica(member.Address, &member, c.datacenter)
		switch isMember := func(r *Replica) bool { return r.Name == member.Name }; {
		case slices.ContainsFunc(c.avoided, isMember):
			replica.Distance = calling.Fallback
		case slices.ContainsFunc(c.preferred, isMember):
			replica.Distance, replica.Site = calling.Local, member.Name
		}
		replicas = append(replicas, replica)
	}
	c.caller.SetReplicas(replicas, c.chain.Latest().MaxFaulty())
}

// Call sends message to one replica, outside the policy, and calls done once with the final reply, a
// *schema.Refusal or another error.
func (c *Client) Call(to *Replica, message protocol.Message, done func(protocol.Message, error)) {
	connection := c.getConnection(to)
	id := connection.startExchange(message, exchange{done: done})
	c.cluster.After(callTimeout, func() { connection.finishExchange(id, nil, errTimeout) })
}

// callAnyReplica runs call with message. Accept verifies a reply, and done follows its success.
func (c *Client) callAnyReplica(call *calling.Call[string], message protocol.Message, accept func(protocol.Message) error, done func()) {
	call.Send = func(attempt *calling.Attempt[string]) (cancel func()) {
		to, sent, isCancelled := c.findMachine(attempt.Replica), message, false
		if submit, isSubmit := message.(*protocol.Submit); isSubmit && attempt.IsOptional {
			sent = (*protocol.Hedge)(submit)
		}
		finishAttempt := func(reply protocol.Message, err error) {
			if isCancelled {
				return
			}
			if err == nil {
				err = calling.ClassifyVerification(accept(reply))
			}
			attempt.Finish(c.findMemberID(attempt.Replica), err)
			if err == nil {
				done()
			}
		}
		connection := c.getConnection(to)
		id := connection.startExchange(sent, exchange{attempt.Acknowledge, func(reply protocol.Message, err error) {
			if committed, isCommitted := reply.(*protocol.Committed); isCommitted && c.lacksEpochOf(&committed.Receipt.Head) {
				c.refresh(to, func(error) { finishAttempt(reply, nil) })
			} else {
				finishAttempt(reply, err)
			}
		}})
		return func() {
			isCancelled = true
			connection.cancelExchange(id)
		}
	}
	c.caller.Start(call)
}

func (c *Client) lacksEpochOf(head *schema.Head) bool {
	_, err := c.chain.MembershipAfter(head)
	return err != nil
}

func (c *Client) findMemberID(address string) schema.MemberID {
	for _, member := range c.chain.Latest().Members {
		if member.Address == address {
			return member.ID
		}
	}
	return 0
}

// findMachine returns a machine with address, which twins share, or any machine if none has it.
func (c *Client) findMachine(address string) *Replica {
	machines := slices.DeleteFunc(slices.Clone(c.cluster.Replicas), func(r *Replica) bool { return r.Address != address })
	if len(machines) == 0 {
		machines = c.cluster.Replicas
	}
	return machines[c.cluster.Random.IntN(len(machines))]
}

// refresh extends the chain and the head from one replica.
func (c *Client) refresh(from *Replica, done func(error)) {
	c.Call(from, &protocol.GetChain{Epoch: c.chain.GetSyncEpoch(c.head)}, func(message protocol.Message, err error) {
		if err == nil {
			err = c.acceptChain(message)
		}
		done(err)
	})
}

func (c *Client) acceptChain(message protocol.Message) error {
	reply, isChain := message.(*protocol.ChainReply)
	if !isChain {
		return fmt.Errorf("reply is a %T, expected a %T", message, reply)
	}
	extended, err := c.chain.Merge(reply.Links, c.head)
	if err != nil {
		return err
	}
	if previous := c.chain; extended != previous {
		c.chain = extended
		c.updateReplicas()
		if extended.Generation() != previous.Generation() {
			c.forgetDroppedHeads()
		}
	}
	if reply.Head != nil && c.chain.VerifyHead(reply.Head) == nil {
		c.acceptHead(reply.Head)
	}
	return nil
}

func (c *Client) acceptHead(head *schema.Head) {
	c.cluster.checker.checkHead(head)
	if c.head == nil || head.Size >= c.head.Size {
		c.head, c.headSeenAt = head, c.cluster.Now()
	}
}

// fetchHead calls done once the client has a head of more than size entries.
func (c *Client) fetchHead(size int64, done func()) {
	call := &calling.Call[string]{Reject: func(refusals []calling.Failure[string]) {
		c.cluster.violate("GetChain was rejected: %w", refusals[0].Err)
	}}
	c.callAnyReplica(call, &protocol.GetChain{Epoch: c.chain.GetSyncEpoch(c.head)}, func(reply protocol.Message) error {
		err := c.acceptChain(reply)
		if err == nil && (c.head == nil || c.head.Size <= size) {
			return schema.Refuse(schema.Unavailable, "expected a head of more than %d entries", size)
		}
		return err
	}, done)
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
	done      func(*Submission)
}

// HasEnded reports whether the submission has committed or been rejected.
func (s *Submission) HasEnded() bool { return s.Committed != nil || s.Refusal != nil }

// Submit has signers, the author first, sign operation. Done may be nil.
func (c *Client) Submit(operation schema.Operation, signers []ed25519.PrivateKey, done func(*Submission)) *Submission {
	s := &Submission{client: c, operation: operation, signers: signers, done: done}
	if c.head == nil || c.cluster.Now()-c.headSeenAt >= requestValidity/4 {
		c.fetchHead(0, s.signAndSubmit)
	} else {
		s.signAndSubmit()
	}
	return s
}

func (s *Submission) signAndSubmit() {
	c, genesis, size := s.client, s.client.chain.GenesisHash(), s.client.head.Size
	c.sequence = schema.NextSequence(c.sequence, size)
	request, err := schema.NewRequest(genesis, s.signers[0], c.sequence, c.head.Seal.Age+requestValidity, s.operation)
	if !c.cluster.require(err) {
		return
	}
	for _, approver := range s.signers[1:] {
		request.Approve(genesis, approver)
	}
	s.request = request
	call := &calling.Call[string]{IsRedundant: true, Reject: func(refusals []calling.Failure[string]) {
		refusal, _ := errors.AsType[*schema.Refusal](refusals[0].Err)
		if refusal.Code == schema.Superseded || refusal.Code == schema.Expired {
			c.fetchHead(size, s.signAndSubmit)
		} else {
			s.end(nil, refusal)
		}
	}}
	var committed *protocol.Committed
	c.callAnyReplica(call, &protocol.Submit{Request: request.Marshal()}, func(reply protocol.Message) error {
		committed, _ = reply.(*protocol.Committed)
		return s.verify(committed)
	}, func() {
		c.acceptHead(&committed.Receipt.Head)
		s.end(committed, nil)
	})
}

func (s *Submission) verify(reply *protocol.Committed) error {
	if reply == nil {
		return errors.New("reply is not a Committed")
	}
	if _, isIssue := s.operation.(*schema.Issue); isIssue {
		_, err := s.client.chain.VerifyCertificate(reply.Signed, &reply.Receipt, s.request)
		return err
	}
	return s.client.chain.VerifyCommit(&reply.Receipt, s.request)
}

func (s *Submission) end(committed *protocol.Committed, refusal *schema.Refusal) {
	s.Committed, s.Refusal = committed, refusal
	if s.done != nil {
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
