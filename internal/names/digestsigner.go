package names

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/changes"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// maxQueuedRequests bounds the requests of one replica that await the signer.
	maxQueuedRequests = 16
	// A replica is charged signerCostFactor times the estimated cost of its requests, so it gets half of a core.
	signerCostFactor = 2
)

// A digestSigner is a member's side of digest rounds. It serves the requests of each replica, its own
// included, in order and off the loop.
type digestSigner struct {
	config     *ServerConfig
	versions   *versionStore
	requesters map[schema.MemberID]*requester
}

// A requester is one replica's share of a digestSigner.
type requester struct {
	// queue[0] is running, and owns selections.
	queue      []*digestJob
	selections selectionTable
	limit      rateLimit
}

// A digestJob computes and signs the digests of one request.
type digestJob struct {
	nonceRoot tlog.Hash
	request   *DigestRequest
	done      func(*digestJob)
	// After deadline its round has ended, or its resolvers are stale.
	deadline time.Duration
	isOwn    bool

	genesis    schema.Hash
	membership *schema.Membership
	// key is nil if the member cannot sign. The job then only updates the selections.
	key   ed25519.PrivateKey
	next  trie.Trie
	bases []trie.Trie

	cost time.Duration
	// response is nil if the member has nothing to say. The other results are set if it has signed.
	response *DigestResponse
	digests  merkleTree
	// changes[i] belongs to query i of an own request, and is nil if it exceeds changes.MaxLength.
	changes [][]byte
}

func newDigestSigner(config *ServerConfig, versions *versionStore) *digestSigner {
	s := &digestSigner{config, versions, map[schema.MemberID]*requester{}}
	sched.Every(config.Scheduler, retention, func() {
		now := config.Scheduler.Now()
		maps.DeleteFunc(s.requesters, func(_ schema.MemberID, r *requester) bool {
			return len(r.queue) == 0 && r.limit.getDebt(now) < -retention
		})
	})
	return s
}

// queueRequest calls done unless it drops the request, which the sender then repeats.
func (s *digestSigner) queueRequest(from schema.MemberID, nonceRoot tlog.Hash, request *DigestRequest, done func(*digestJob)) {
	r := s.requesters[from]
	if r == nil {
		r = &requester{selections: selectionTable{entries: map[uint64]*tableEntry{}}}
		s.requesters[from] = r
	}
	isQueued := slices.ContainsFunc(r.queue, func(job *digestJob) bool { return job.nonceRoot == nonceRoot })
	if isQueued || len(r.queue) >= maxQueuedRequests || r.limit.getDebt(s.config.Scheduler.Now()) > quorumTimeout {
		return
	}
	r.queue = append(r.queue, &digestJob{nonceRoot: nonceRoot, request: request, done: done, deadline: s.config.Scheduler.Now() + MaxStaleness, isOwn: from == s.config.Self()})
	if len(r.queue) == 1 {
		s.startJob(r)
	}
}

func (s *digestSigner) startJob(r *requester) {
	job, now := r.queue[0], s.config.Scheduler.Now()
	job.genesis, job.membership = s.config.Genesis, s.config.Membership()
	if now < job.deadline && s.loadVersions(job) {
		_, job.key = s.config.Attest()
		job.key = slices.Clone(job.key) // A rotation erases the original.
	}
	s.config.Scheduler.Go(sched.Urgent, func() { job.run(&r.selections, now) }, func() {
		r.limit.addCost(now, signerCostFactor*job.cost)
		r.queue = slices.Delete(r.queue, 0, 1)
		if len(r.queue) > 0 {
			s.startJob(r)
		}
		job.done(job)
	})
}

func (s *digestSigner) loadVersions(job *digestJob) (found bool) {
	job.next, found = s.versions.findVersion(job.request.NameRoot, retention)
	job.bases = make([]trie.Trie, len(job.request.Bases))
	for index := 0; index < len(job.bases) && found; index++ {
		job.bases[index], found = s.versions.findVersion(job.request.Bases[index], retention)
	}
	return found
}

func (r *DigestRequest) validate() error {
	for _, query := range r.Queries {
		if int(query.NonceIndex) >= len(r.Nonces) || int(query.BaseIndex) >= len(r.Bases) {
			return errors.New("digest query has an index beyond the request's nonces or bases")
		}
	}
	if len(r.Queries) == 0 {
		return errors.New("digest request has 0 queries, expected at least 1")
	}
	return nil
}

func (j *digestJob) run(selections *selectionTable, now time.Duration) {
	defer clear(j.key)
	request := j.request
	j.cost = time.Duration(60*len(request.Attestations)+len(request.Nonces)+len(request.Queries)+10*len(request.Definitions)) * time.Microsecond
	missingIDs := selections.applyRequest(request, now)
	switch {
	case len(missingIDs) > 0:
		j.response = &DigestResponse{MissingIDs: missingIDs}
	case j.key != nil && j.isFresh() && j.computeDigests(selections):
		j.response = &DigestResponse{Signature: schema.Sign(j.key, j.getMessage())}
	}
}

// isFresh makes the check that each resolver of the round would make of a FreshnessProof.
func (j *digestJob) isFresh() bool {
	nonceRoot := buildMerkleTree(j.request.Nonces).getRoot()
	return verify.CheckAttestations(j.genesis, j.membership, nonceRoot, j.request.Size, j.request.Attestations) == nil
}

// computeDigests returns false if the work would exceed the time for which a round waits.
func (j *digestJob) computeDigests(selections *selectionTable) bool {
	request := j.request
	encoders, digests := make([]*changes.Encoder, len(j.bases)), make([]schema.Hash, len(request.Queries))
	j.changes = make([][]byte, len(request.Queries))
	var buffer []byte
	for index, query := range request.Queries {
		if j.cost > quorumTimeout {
			return false
		}
		if encoders[query.BaseIndex] == nil {
			encoders[query.BaseIndex] = changes.NewEncoder(j.bases[query.BaseIndex], j.next, &j.cost)
		}
		entry := selections.entries[query.SelectionID]
		var fits bool
		buffer, fits = encoders[query.BaseIndex].AppendChanges(buffer[:0], entry.selection)
		if fits {
			digests[index] = verify.ComputeDigest(request.Nonces[query.NonceIndex], entry.hash, request.Bases[query.BaseIndex], buffer)
		}
		if fits && j.isOwn {
			j.changes[index] = append([]byte{}, buffer...)
		}
	}
	j.digests = buildMerkleTree(digests)
	return true
}

func (j *digestJob) getMessage() []byte {
	return verify.DigestMessage(j.genesis, j.membership.Epoch, j.request.Size, j.request.NameRoot, j.digests.getRoot())
}
