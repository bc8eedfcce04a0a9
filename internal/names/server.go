package names

import (
	"crypto/ed25519"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// maxPendingSyncs bounds the syncs of all sessions that await a round or a worker.
	maxPendingSyncs = 1 << 16
	// A worker takes its share of the waiting syncs as one batch, since it waits for the loop between two. A larger
	// batch would delay its first replies, and those of relays.
	minBatchSize, maxBatchSize = 16, 256
	// replicaWorkerCount goroutines build the replies of a replica, which needs its other cores for consensus.
	replicaWorkerCount = 2
	// A sync that only adds names normally moves its resolver to the newest head as well. A replica
	// does that 1,000 times a second, and serves further ones from the resolver's own version.
	advanceCost, advanceBurst = time.Millisecond, 250 * time.Millisecond
)

// A ServerConfig connects a Server to its replica. Every field is required, and every function but
// ProveConsistency is called on the loop.
type ServerConfig struct {
	Scheduler sched.Scheduler
	// GetSigningDomain returns that of the generation in which the replica attests.
	GetSigningDomain func() schema.Hash
	// Self returns the replica's member ID, or 0 if it is not a member.
	Self func() schema.MemberID
	// Membership returns the membership in force after the head last given to SetHead.
	Membership func() *schema.Membership
	// Attest returns the size of the largest head that the replica has ever cosigned, which must
	// count every cosignature that may have left the process, and its current signing key. The key
	// is nil if the replica cannot attest: it is starting, or is a learner.
	Attest func() (size int64, key ed25519.PrivateKey)
	// ProveConsistency returns the proof between two committed sizes, where 0 < oldSize < newSize.
	// It is called off the loop, concurrently.
	ProveConsistency func(oldSize, newSize int64) (schema.Proof, error)
	// Send delivers payload to the Receive method of a peer's Server. It may drop it.
	Send func(to schema.MemberID, payload []byte)
	// OnPeerAhead reports that a round is stalled and that peer claims to have cosigned a head
	// above the Server's. The peer may lie.
	OnPeerAhead func(peer schema.MemberID, size int64)
	// IsCongested reports whether replies are queueing in the network.
	IsCongested func() bool
}

// ServerStats counts a Server's work since its start, except for the last two fields, which are gauges.
type ServerStats struct {
	Syncs, Refusals, ReplyBytes, Rounds uint64
	StoredSelectors                     int
	RefreshInterval                     time.Duration
}

// A Server is the replica's side of the name service. Its methods, and those of its sessions, run
// on the loop.
type Server struct {
	config ServerConfig
	stats  ServerStats
	// scheduleSync leads an admitted sync to its reply or refusal. A Relay replaces it.
	scheduleSync func(*pendingSync)
	isRelay      bool

	head     *schema.Head
	versions *versionStore

	rounds          roundState
	advanceLimit    rateLimit
	forwardingLimit rateLimit
	sessionCount    int // of the open sessions that have synced
	pendingCount    int
	shares          fairshare.Registry[string, *share]
	storedSelectors fairshare.Budget[*share]
	// These hold the settled syncs that await a worker.
	ready, readyForRelays []*pendingSync
	// syncingRelays holds the hosts of the syncs that have a relay's priority.
	syncingRelays map[string]bool
	// isRelayBatch says whether the last batch came from readyForRelays.
	isRelayBatch bool
	idleWorkers  []*replyWorker
	workerCount  int
}

// A pendingSync is an accepted request that has no reply yet.
type pendingSync struct {
	SyncOptions
	session              *Session
	callback             func([]byte, *schema.Refusal)
	nonce                *schema.Hash
	admittedAt, deadline time.Duration
	oldSize              int64
	oldRoot              tlog.Hash
	oldNameRoot          schema.Hash
	// base has an empty trie if the resolver's version is no longer retained.
	base delta.Version
	// deferral is nil unless the reply may be deferred.
	deferral *deferral
	// isRefresh is set if the sync has a nonce and a base, and no relay's round waits for it. It adds no name.
	isRefresh bool
	// isNewSession is set if the request spells out its selection, as a hedge does, which is late already.
	isNewSession bool
	// claimsRelay is what the request says. relayHost is set only while the sync has a relay's priority.
	claimsRelay bool
	relayHost   string
	// phaseShift is added to the resolver's interval, so that its next refresh arrives cohortLead before a cohort's round.
	phaseShift time.Duration
	// isRetried is set once the sync has joined a second round.
	isRetried bool

	// Once settled is set, no round refers to the sync, and a worker may own the fields below.
	settled   bool
	settledAt time.Duration // or when its turn within its share came
	interval  time.Duration
	head      *schema.Head // nil if the resolver stays at its own
	next      delta.Version
	// isDeferred is set if the selection of next is that of deferral.
	isDeferred bool
	// steps is set for a mirror.
	steps     []*sharedStep
	freshness *verify.FreshnessProof
	// Only a Relay sets relayed and consistency.
	relayed     *verify.RelayProof
	consistency schema.Proof
	payload     []byte
	refusal     *schema.Refusal
}

// NewServer returns a Server that refuses syncs until the first SetHead. It attests at once.
func NewServer(config ServerConfig) *Server {
	s := &Server{config: config, versions: newVersionStore(config.Scheduler), syncingRelays: map[string]bool{}}
	s.scheduleSync, s.stats.RefreshInterval = s.scheduleAtReplica, RefreshInterval
	s.setWorkerCount(replicaWorkerCount)
	s.rounds.peerLimits, s.rounds.cohorts = map[schema.MemberID]*rateLimit{}, map[time.Duration][]*pendingSync{}
	return s
}

func (s *Server) setWorkerCount(count int) {
	s.workerCount, s.idleWorkers = count, nil
	for range count {
		s.idleWorkers = append(s.idleWorkers, new(replyWorker))
	}
}

// SetHead makes the Server serve a committed head and the name trie that its seal commits to. It
// ignores a head smaller than the last.
func (s *Server) SetHead(head *schema.Head, nameTrie trie.Trie) {
	if s.head != nil && head.Size < s.head.Size {
		return
	}
	s.head = head
	s.versions.current = s.versions.addVersion(head.Size, nameTrie)
	s.completeRounds()
}

// AddVersion takes the name trie of each executed batch and the log size after it, since another server may serve a head that this one skips.
func (s *Server) AddVersion(size int64, nameTrie trie.Trie) { s.versions.addVersion(size, nameTrie) }

// Stats returns the counters.
func (s *Server) Stats() ServerStats {
	s.stats.StoredSelectors = s.storedSelectors.GetTotal()
	return s.stats
}

func (s *Server) scheduleAtReplica(pending *pendingSync) {
	switch {
	case pending.nonce == nil:
		s.queueMiss(pending)
		s.startWorkers()
	case pending.isRefresh && !pending.isNewSession:
		s.awaitCohort(pending, s.awaitRound)
	default:
		pending.phaseShift = -s.config.Scheduler.Now()%cohortInterval - cohortLead
		s.awaitRound(pending)
	}
}

// settleAtHead fixes the head of a sync's reply. It returns false if it has refused the sync instead.
func (s *Server) settleAtHead(pending *pendingSync) bool {
	if pending.oldSize > s.head.Size {
		s.refuseSync(pending, schema.Refuse(schema.Unavailable, "replica's head has size %d, expected at least the resolver's %d", s.head.Size, pending.oldSize))
		return false
	}
	if pending.Mirror != nil && !s.settleSteps(pending) {
		s.refuseSync(pending, errBaseNotRetained)
		return false
	}
	pending.settled, pending.head, pending.next.Trie = true, s.head, s.versions.current.nameTrie
	return true
}

// queueReply queues a reply under the newest head. The caller then calls startWorkers.
func (s *Server) queueReply(pending *pendingSync) {
	if s.settleAtHead(pending) {
		s.queueSettled(pending)
	}
}

// queueReplyAtBase is queueReply under the resolver's own head, whose version must be retained.
func (s *Server) queueReplyAtBase(pending *pendingSync) {
	pending.settled, pending.next.Trie = true, pending.base.Trie
	s.queueSettled(pending)
}

// queueMiss is queueReply for a sync without a nonce. Under load it leaves the resolver at its head,
// which the resolver's deadline covers. The delta then holds only the added names.
func (s *Server) queueMiss(pending *pendingSync) {
	now := s.config.Scheduler.Now()
	if pending.canStayAtBase() && (s.isPaced() || s.advanceLimit.getDebt(now) > advanceBurst) {
		s.queueReplyAtBase(pending)
		return
	}
	s.advanceLimit.addCost(now, advanceCost)
	s.queueReply(pending)
}

func (p *pendingSync) canStayAtBase() bool { return p.base.Trie.Len() > 0 && p.Mirror == nil }

func (s *Server) refuseSync(pending *pendingSync, refusal *schema.Refusal) {
	pending.settled, pending.refusal = true, refusal
	s.finishSync(pending)
}

func (s *Server) startWorkers() {
	for len(s.ready)+len(s.readyForRelays) > 0 && len(s.idleWorkers) > 0 {
		batch, worker := s.takeBatch(), s.idleWorkers[len(s.idleWorkers)-1]
		s.paceBatch(batch)
		s.idleWorkers = s.idleWorkers[:len(s.idleWorkers)-1]
		membership := s.config.Membership()
		s.config.Scheduler.Go(sched.Urgent, func() { s.buildReplies(worker, batch, membership) }, func() {
			s.idleWorkers = append(s.idleWorkers, worker)
			for _, pending := range batch {
				s.finishBuild(pending)
				s.finishSync(pending)
			}
			// The next batch of a round has the same versions. An idle worker must retain none.
			if s.startWorkers(); slices.Contains(s.idleWorkers, worker) {
				worker.encoder.Reset()
			}
		})
	}
}

// takeBatch alternates between relays and other syncs while both wait, so that a relay waits for at most one
// batch and relays cannot starve the others.
func (s *Server) takeBatch() []*pendingSync {
	queue := &s.ready
	if s.isRelayBatch = len(s.readyForRelays) > 0 && (!s.isRelayBatch || len(s.ready) == 0); s.isRelayBatch {
		queue = &s.readyForRelays
	}
	ready := *queue
	size := min(len(ready), max(minBatchSize, len(ready)/s.workerCount), maxBatchSize)
	batch := slices.Clone(ready[:size])
	clear(ready[:size])
	*queue = ready[size:]
	return batch
}

func (s *Server) finishSync(pending *pendingSync) {
	s.pendingCount--
	pending.session.finishSync(pending)
	// A round may refer to the sync until it expires.
	pending.base, pending.next, pending.steps, pending.payload = delta.Version{}, delta.Version{}, nil, nil
}
