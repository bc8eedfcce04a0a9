package names

import (
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// A relay fetches 40 consistency proofs a second, with a burst of 80. Any resolver can ask for them,
	// and they share a replica's query limit with the checks of keys.
	fetchCost, fetchBurst = 25 * time.Millisecond, 2 * time.Second
	// A sync that arrives during a round waits for two. From slowRoundDuration on, two such syncs in a row nearly take MaxStaleness.
	slowRoundDuration = time.Second
	// The round after a slow one starts slowRoundPause after the last cohort, and has no nonce that has waited for maxNonceWait.
	slowRoundPause, maxNonceWait = 3 * cohortInterval, 400 * time.Millisecond
)

var (
	errFilling = schema.Refuse(schema.Unavailable, "relay is filling its mirror")
	// errOldNonce has the code after which a resolver repeats its sync at once, with its selection and a new nonce.
	errOldNonce = schema.Refuse(schema.NotFound, "sync has waited for a slow round, and needs a new nonce")
)

// An Upstream is a Relay's access to the replicas. The rules of Cluster apply.
type Upstream interface {
	Cluster
	// FetchConsistency obtains and verifies the proof between two trees, where 0 < older.Size < newer.Size.
	FetchConsistency(older, newer schema.Tree, done func(schema.Proof, error))
}

// A Relay serves syncs from a verified mirror of the trie. The nonces of its waiting resolvers form
// a tree whose root is the nonce of the mirror's next sync, so one attested round upstream covers
// them all. At most one starts in each cohortInterval, which bounds what a relay costs the replicas. Resolvers verify its replies as they do a replica's. See journal/relay-tier.md.
//
// Its methods, except for Status, and those of its sessions run on the loop.
type Relay struct {
	server   *Server
	mirror   *Resolver
	upstream Upstream
	// isHeadDropped makes the next head of the mirror replace that of the server, even if it is smaller.
	isHeadDropped bool

	// waiting holds the syncs for the next round, and open is the round of the mirror's sync.
	waiting     []*pendingSync
	open        *round
	nextStartAt time.Duration
	// proofs serves the resolvers whose head the mirror has had. For any other head, fetches holds the
	// settled syncs that await each consistency proof.
	proofs       proofCache
	nextExpiryAt time.Duration
	fetches      map[[2]schema.Tree][]*pendingSync
	fetchLimit   rateLimit
}

// NewRelay returns a Relay that refuses syncs until its mirror has a head. Random seeds the mirror's nonces,
// workerCount goroutines build the replies, and isCongested is as in ServerConfig.
func NewRelay(scheduler sched.Scheduler, upstream Upstream, random io.Reader, workerCount int, isCongested func() bool) (*Relay, error) {
	mirror, err := NewResolver(ResolverConfig{Scheduler: scheduler, Cluster: upstream, Random: random, Mirror: true})
	if err != nil {
		return nil, err
	}
	getMembership := func() *schema.Membership { return upstream.Chain().Latest() }
	r := &Relay{
		server: NewServer(ServerConfig{Scheduler: scheduler, Membership: getMembership, IsCongested: isCongested}),
		mirror: mirror, upstream: upstream, proofs: proofCache{}, fetches: map[[2]schema.Tree][]*pendingSync{},
	}
	r.server.scheduleSync, r.server.isRelay, mirror.downstream = r.scheduleSync, true, r
	r.server.setWorkerCount(workerCount)
	return r, nil
}

// NewSession returns the Session for a connection. The caller must Close it.
func (r *Relay) NewSession() *Session { return r.server.NewSession() }

// Stats returns the counters.
func (r *Relay) Stats() ServerStats { return r.server.Stats() }

// Status describes the mirror. It may be called from any goroutine.
func (r *Relay) Status() ResolverStatus { return r.mirror.Status() }

func (r *Relay) scheduleSync(pending *pendingSync) {
	switch {
	case pending.nonce != nil && r.mirror.view.Load().isFilling():
		r.server.refuseSync(pending, errFilling)
	case pending.isRefresh && !pending.isNewSession:
		r.server.awaitCohort(pending, r.awaitRound)
	case pending.nonce != nil:
		r.awaitRound(pending)
	case pending.canStayAtBase(): // the delta then holds only the added names
		r.server.queueReplyAtBase(pending)
	default:
		r.queueReply(pending)
	}
	r.server.startWorkers()
}

func (r *Relay) awaitRound(pending *pendingSync) {
	r.waiting = append(r.waiting, pending)
	r.scheduleRound()
}

// scheduleRound advances the mirror's next sync if a resolver waits for it.
func (r *Relay) scheduleRound() {
	if len(r.waiting) > 0 {
		r.mirror.refreshAt = min(r.mirror.refreshAt, r.nextStartAt)
		r.mirror.scheduleExchange()
	}
}

// startRound returns the nonce of the mirror's sync. The tree includes ownNonce, which keeps the root
// unpredictable and the mirror's own deadline valid.
func (r *Relay) startRound(ownNonce schema.Hash) (*schema.Hash, *NoncePreimage) {
	r.server.stats.Rounds++
	selected, deferred := r.server.selectForRound(r.waiting, maxHeartbeatsPerSync)
	r.open, r.waiting = newRound(selected, ownNonce), deferred
	r.nextStartAt = r.server.config.Scheduler.Now().Truncate(cohortInterval) + cohortInterval + time.Millisecond // after that cohort has joined
	return new(schema.Hash(r.open.nonces.getRoot())), r.open.getRelayPreimage()
}

// recordProofs takes the verified reply to a sync of the mirror from the head previous, which may be nil.
func (r *Relay) recordProofs(previous *schema.Head, verified *update) {
	now := r.server.config.Scheduler.Now()
	if previous == nil {
		r.proofs = proofCache{}
		return
	}
	if size := verified.view.head.Size; previous.Size < size {
		r.proofs.addHashes(verified.history.proofs, now)
		r.proofs.addProof(previous.Tree, size, verified.consistency, now)
		if now >= r.nextExpiryAt {
			r.nextExpiryAt = now + time.Second
			r.proofs.dropExpired(now)
		}
	}
}

// completeRound takes the verified reply to a sync of the complete mirror from the head previous, and answers the open round, if any.
func (r *Relay) completeRound(previous *schema.Head, verified *update) {
	if r.isHeadDropped {
		r.isHeadDropped, r.server.head, r.server.versions.versions = false, nil, nil
	}
	r.recordProofs(previous, verified)
	for _, next := range verified.history.versions {
		r.server.AddVersion(next.size, next.nameTrie)
	}
	r.server.SetHead(verified.view.head, verified.view.mirror.Trie)
	if r.open == nil {
		return
	}
	nonces := r.open.nonces
	for syncIndex, pending := range r.open.syncs {
		index := r.open.leafIndexes[syncIndex]
		pending.freshness = verified.freshness
		pending.relayed = &verify.RelayProof{Nonces: nonces.getTree(), NonceIndex: int64(index), NonceProof: nonces.proveLeaf(index)}
		r.queueReply(pending)
	}
	r.open = nil
	if r.server.config.Scheduler.Now()-verified.startedAt >= slowRoundDuration {
		r.gatherResolvers()
	}
	r.server.startWorkers()
	r.scheduleRound()
}

// gatherResolvers follows a slow round. It lets all resolvers join the next with new nonces, so that each sync takes one round.
func (r *Relay) gatherResolvers() {
	now := r.server.config.Scheduler.Now()
	r.nextStartAt = now.Truncate(cohortInterval) + slowRoundPause + time.Millisecond
	r.mirror.refreshAt = r.nextStartAt
	if r.server.isSaturated() { // It would refuse the selections.
		return
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(pending *pendingSync) bool {
		isOld := !pending.isNewSession && now-pending.admittedAt >= maxNonceWait
		if isOld {
			r.server.refuseSync(pending, errOldNonce)
		}
		return isOld
	})
}

// failRound refuses the open round. The next one starts when the mirror retries.
func (r *Relay) failRound(err error) {
	r.refuseSyncs(r.open.syncs, schema.Refuse(schema.Unavailable, "relay: %v", err))
	r.open, r.nextStartAt = nil, r.mirror.refreshAt
}

// refuseWaiting sends the resolvers elsewhere while the mirror fills.
func (r *Relay) refuseWaiting() {
	if r.open != nil {
		r.waiting = append(r.waiting, r.open.syncs...)
	}
	r.refuseSyncs(r.waiting, errFilling)
	r.open, r.waiting = nil, nil
}

func (r *Relay) refuseSyncs(syncs []*pendingSync, refusal *schema.Refusal) {
	for _, pending := range syncs {
		r.server.refuseSync(pending, refusal)
	}
}

// queueReply is Server.queueReply with a consistency proof that is derived or fetched. All the resolvers
// that are at one head share a fetch.
func (r *Relay) queueReply(pending *pendingSync) {
	server, now := r.server, r.server.config.Scheduler.Now()
	if !server.settleAtHead(pending) {
		return
	}
	trees := [2]schema.Tree{{Size: pending.oldSize, Root: pending.oldRoot}, server.head.Tree}
	needsProof := pending.oldSize > 0 && pending.oldSize < server.head.Size
	if needsProof {
		pending.consistency = r.proofs.deriveProof(pending.oldSize, server.head.Size)
	}
	switch {
	case !needsProof || pending.consistency != nil:
		server.queueSettled(pending)
	case r.fetches[trees] != nil:
		r.fetches[trees] = append(r.fetches[trees], pending)
	case r.fetchLimit.getDebt(now) > fetchBurst:
		server.refuseSync(pending, schema.Refuse(schema.Overloaded, "relay fetches at most %d consistency proofs a second", time.Second/fetchCost))
	default:
		r.fetchLimit.addCost(now, fetchCost)
		r.fetches[trees] = []*pendingSync{pending}
		proofs := r.proofs
		r.upstream.FetchConsistency(trees[0], trees[1], func(proof schema.Proof, err error) { r.finishFetch(proofs, trees, proof, err) })
	}
}

// finishFetch takes the cache from the start of the fetch, since a recovery may have dropped the head since.
func (r *Relay) finishFetch(proofs proofCache, trees [2]schema.Tree, proof schema.Proof, err error) {
	syncs := r.fetches[trees]
	delete(r.fetches, trees)
	if err != nil {
		r.refuseSyncs(syncs, schema.Refuse(schema.Unavailable, "relay: fetch a consistency proof: %v", err))
		return
	}
	proofs.addProof(trees[0], trees[1].Size, proof, r.server.config.Scheduler.Now())
	for _, pending := range syncs {
		pending.consistency = proof
		r.server.queueSettled(pending)
	}
	r.server.startWorkers()
}
