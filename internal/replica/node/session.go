package node

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/ingress"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// One connection may make queryBurst calls at once and queryRate per second, of those that
	// cost the replica more than they cost the caller.
	queryRate, queryBurst = 200, 1000
	// A granted relay asks for its hosts, and may make relayQueryFactor times as many.
	relayQueryFactor = 10
	// keysPerQuery keys in a GetKeyAccounts count as one further query.
	keysPerQuery = 64
	// maxLogReads bounds the calls that read the log at one time. One account gets at most half.
	maxLogReads = 128
	// maxListings bounds the listings of registrations likewise. They read only memory, and each host that starts needs two.
	maxListings = 1024
)

// A Session is one client's connection.
type Session struct {
	node *Node
	key  schema.PublicKey
	send func(protocol.Frame)

	closed  bool
	client  *ingress.Client
	queries *rate.Limiter
	names   *names.Session
	// columnRows is nil before the first HeartbeatColumn.
	columnRows *rate.Limiter
	// relayHost is empty until a granted relay forwards something.
	relayHost string
}

// NewSession returns the Session of a client that has proved key, which is zero if it is anonymous.
// Send is called on the loop and must not block.
func (n *Node) NewSession(key schema.PublicKey, send func(protocol.Frame)) *Session {
	return &Session{node: n, key: key, send: send, client: n.frontend.NewClient(key), queries: rate.NewLimiter(queryRate, queryBurst)}
}

// Close releases the Session. Its requests that are still queued are dropped.
func (s *Session) Close() {
	s.closed = true
	s.client.Close()
	if s.names != nil {
		s.names.Close()
	}
}

// Handle serves one call.
func (s *Session) Handle(call protocol.Frame) {
	if s.closed {
		return
	}
	reply := func(message protocol.Message) {
		if !s.closed {
			s.send(protocol.Frame{CallID: call.CallID, Message: message})
		}
	}
	if refusal := s.dispatchCall(call.CallID, call.Message, reply); refusal != nil {
		reply(&protocol.Refused{Refusal: *refusal})
	}
}

// dispatchCall either returns a refusal or arranges for reply to be called, unless the call is cancelled.
func (s *Session) dispatchCall(id uint64, call protocol.Message, reply func(protocol.Message)) *schema.Refusal {
	n := s.node
	if n.failed && !isServedAfterFailure(call) {
		return n.checkServing()
	}
	switch call := call.(type) {
	case *protocol.Submit:
		return s.client.Submit(id, call.Request, reply)
	case *protocol.Hedge:
		return s.client.Hedge(id, call.Request, reply)
	case *protocol.RelayedSubmit:
		s.recordRelayLoad(0, 1)
		return s.client.SubmitRelayed(id, call, reply)
	case *protocol.Cancel:
		s.client.Cancel(id)
		return nil
	case *protocol.Sync:
		if s.client.IsRelay() {
			n.relayCallAt = n.scheduler.Now()
		}
		return s.syncNames(call, reply)
	case *protocol.HeartbeatColumn:
		return s.recordColumn(call, reply)
	}
	if refusal := s.chargeQuery(); refusal != nil {
		return refusal
	}
	switch call := call.(type) {
	case *protocol.GetChain:
		reply(n.BuildChainReply(call))
	case *protocol.GetStatus:
		return s.replyWithStatus(reply)
	case *protocol.OfferLinks:
		reply(n.ReceiveOffer(call))
	case *protocol.GetRecoveries:
		reply(n.legacyRecords.ListLatest(call.EndEpoch))
	case *protocol.PrepareRecovery:
		reply(n.recovery.Prepare(call))
	case *protocol.SignRecovery:
		signature, refusal := n.recovery.Sign(call)
		if refusal != nil {
			return refusal
		}
		reply(signature)
	case *protocol.GetHistoryPage:
		return n.recovery.ServeHistoryPage(call.ID, reply)
	case *protocol.StoreHistoryPage:
		return n.recovery.ReceiveHistoryPage(&call.Page, reply)
	case *protocol.GetConsistency:
		return s.proveConsistency(call, reply)
	case *protocol.GetAttestation:
		return s.getAttestation(call, reply)
	case *protocol.GetCheckpoint:
		return s.getCheckpoint(reply)
	case *protocol.GetStateChunk:
		return s.serveRead(reply, func() *schema.Refusal { return s.getStateChunk(call, reply) })
	case *protocol.GetFleetReport:
		return s.getFleetReport(call, reply)
	case *protocol.GetGrant:
		return s.getGrant(call, reply)
	case *protocol.GetKeyAccounts:
		return s.checkKeys(call.Keys, reply)
	case *protocol.Heartbeat:
		return s.forwardHeartbeat(call, reply)
	case *protocol.GetRegistrations:
		return s.getRegistrations(call, reply)
	case *protocol.GetReceipt:
		return s.serveRead(reply, func() *schema.Refusal { return s.getReceipt(call.Index, reply) })
	case *protocol.GetRevocationList: // Any key may call, since a CRL follows from the public log and a revoked host's workloads need it.
		return n.revocations.ServeQuery(string(s.client.GetAccount()), call.Query, reply)
	case *protocol.GetRevocationPage:
		return n.revocations.ServePage(call, reply)
	case *protocol.GetRSASignature:
		return n.revocations.ServeRSASignature(call, reply)
	default:
		return schema.Refuse(schema.Malformed, "%T is not a call", call)
	}
	return nil
}

func (s *Session) chargeQuery() *schema.Refusal {
	now, factor := time.Time{}.Add(s.node.scheduler.Now()), 1
	if s.client.IsRelay() {
		factor = relayQueryFactor
	}
	if s.queries.Burst() != factor*queryBurst {
		s.queries = rate.NewLimiter(rate.Limit(factor*queryRate), factor*queryBurst)
	}
	if !s.queries.AllowN(now, 1) {
		return protocol.RefuseFor(time.Second, schema.Overloaded, "more than %d queries per second on one connection", factor*queryRate)
	}
	return nil
}

// BuildChainReply answers a GetChain, which needs neither a session nor a quorum.
func (n *Node) BuildChainReply(call *protocol.GetChain) *protocol.ChainReply {
	reply := &protocol.ChainReply{Links: protocol.ListReplyLinks(n.chain.LinksFrom(call.Epoch)), Head: n.committer.GetHead()}
	if call.WithGenesis {
		reply.Genesis = n.config.Genesis
	}
	return reply
}

// checkEnrolled is evaluated for each call, since a host enrols or is revoked on an open connection.
func (s *Session) checkEnrolled() *schema.Refusal {
	switch {
	case s.node.executor.GetView().MayReadNames(s.key):
		return nil
	case s.node.failed:
		return s.node.checkServing()
	case !s.node.startup.isComplete() || s.node.committer.GetTargetSize() > s.node.executor.GetSize():
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s is catching up and does not know the connection's key", s.node.config.Name)
	default:
		return schema.Refuse(schema.Unauthorized, "the connection's key %s is not enrolled", s.key)
	}
}

func (s *Session) syncNames(call *protocol.Sync, reply func(protocol.Message)) *schema.Refusal {
	if refusal := s.checkEnrolled(); refusal != nil {
		return refusal
	}
	if s.names == nil {
		s.names = s.node.names.NewSession()
		s.names.SetAccount(string(ingress.GetAccount(s.node.executor.GetView(), s.key)))
		s.names.NeedsWholeReplies = call.NeedsWholeReply
		s.names.GetRelayHost = func() string {
			name, _ := s.node.executor.GetView().FindRelay(s.key)
			return name.Instance
		}
	}
	s.names.HandleSync(call.Payload, func(payload []byte, refusal *schema.Refusal) {
		if refusal != nil {
			reply(&protocol.Refused{Refusal: *refusal})
		} else {
			reply(&protocol.SyncReply{Payload: payload})
		}
	})
	return nil
}

func (s *Session) checkKeys(keys []schema.PublicKey, reply func(protocol.Message)) *schema.Refusal {
	if refusal := s.checkEnrolled(); refusal != nil {
		return refusal
	}
	s.queries.ReserveN(time.Time{}.Add(s.node.scheduler.Now()), len(keys)/keysPerQuery)
	reply(listKeyAccounts(s.node.executor.GetView(), keys))
	return nil
}

func listKeyAccounts(view *state.View, keys []schema.PublicKey) protocol.Message {
	accounts := make([]schema.Hash, len(keys))
	for index, key := range keys {
		if view.MayReadNames(key) {
			accounts[index] = sha256.Sum256([]byte(ingress.GetAccount(view, key)))
		}
	}
	return &protocol.KeyAccountsReply{Accounts: accounts, Age: view.Seal().Age}
}

func (s *Session) replyWithStatus(reply func(protocol.Message)) *schema.Refusal {
	status := s.node.Status()
	status.RelayName, _ = s.node.executor.GetView().FindRelay(s.key)
	encoded, err := json.Marshal(status)
	if err != nil {
		return schema.Refuse(schema.Unavailable, "encode status: %v", err)
	}
	reply(&protocol.StatusReply{JSON: encoded})
	return nil
}

func (s *Session) proveConsistency(call *protocol.GetConsistency, reply func(protocol.Message)) *schema.Refusal {
	if call.OldSize > call.NewSize {
		return schema.Refuse(schema.Malformed, "old size %d exceeds new size %d", call.OldSize, call.NewSize)
	}
	if size := s.node.committer.GetSize(); call.NewSize > size {
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "size %d exceeds this replica's committed size %d", call.NewSize, size)
	}
	return s.readLog(reply, func() protocol.Message {
		proof, err := s.node.ledger.Log.ProveConsistency(call.OldSize, call.NewSize)
		if err != nil {
			return refuseRead(err)
		}
		return &protocol.ConsistencyReply{Proof: proof}
	})
}

func (s *Session) getReceipt(index int64, reply func(protocol.Message)) *schema.Refusal {
	if refusal := s.checkEnrolled(); refusal != nil {
		return refusal
	}
	head := s.node.committer.GetHead()
	if published := s.node.publisher.GetHead(); index < ledger.GetHeadSize(published) {
		head = published
	}
	if index >= ledger.GetHeadSize(head) {
		return schema.Refuse(schema.NotFound, "index %d is not below the committed size %d", index, ledger.GetHeadSize(head))
	}
	return s.readLog(reply, func() protocol.Message {
		receipt, err := s.node.ledger.ReadReceipt(index, head)
		if err != nil {
			return refuseRead(err)
		}
		return &protocol.Committed{Receipt: *receipt}
	})
}

// readLog replies with what read returns off the loop, also after the Node has failed.
func (s *Session) readLog(reply func(protocol.Message), read func() protocol.Message) *schema.Refusal {
	return s.readOffLoop(&s.node.logReads, maxLogReads, "log reads", reply, read)
}

// readOffLoop charges read to budget, which admits maxCount reads of its kind.
func (s *Session) readOffLoop(budget *fairshare.Budget[admission.Account], maxCount int, kind string, reply func(protocol.Message), read func() protocol.Message) *schema.Refusal {
	n, account := s.node, s.client.GetAccount()
	if !budget.Reserve(account, 1, maxCount) {
		return protocol.RefuseFor(env.PollInterval, schema.Overloaded, "%s is serving %d %s, and the share of %s is full", n.config.Name, budget.GetTotal(), kind, account)
	}
	var message protocol.Message
	n.config.Scheduler.Go(sched.Urgent, func() { message = read() }, func() {
		budget.Release(account, 1)
		reply(message)
	})
	return nil
}

func refuseRead(err error) protocol.Message {
	if errors.Is(err, logstore.ErrPruned) {
		return &protocol.Refused{Refusal: *schema.Refuse(schema.NotFound, "the entry is older than the retention period: %v", err)}
	}
	return &protocol.Refused{Refusal: *protocol.RefuseFor(time.Second, schema.Unavailable, "read the log: %v", err)}
}
