package names

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/changes"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Merkle paths are most of a delta, because any change in the fleet alters hashes near the root. So once a
// round is attested, every member computes its resolvers' changed endpoints and signs their digests, and the
// replies need no paths. See journal/signed-digests.md.
const (
	// maxDefinedSelectors bounds the definitions of one round, at about 300 kB.
	maxDefinedSelectors = 1 << 14
	// A member that lacks selections is charged repairCost for each selector and query that it gets again,
	// which limits those to about 1 MB/s.
	repairCost = 20 * time.Microsecond
	// digestTimeout is long, since proofs are the worst answer to members that are only overloaded.
	digestTimeout = 2 * quorumTimeout
)

// A digestRound collects the signatures of the results of an attested round.
type digestRound struct {
	*round
	head     *schema.Head
	nameTrie trie.Trie
	epoch    uint64
	deadline time.Duration
	request  *DigestRequest
	// entries[i] belongs to request.Queries[i].
	entries []digestEntry
	// own is the replica's own job, once that has signed.
	own *digestJob
	// signatures holds each member's first one, and isValid the results of the checks so far.
	signatures map[schema.MemberID]schema.Signature
	isValid    map[schema.MemberID]bool
}

type digestEntry struct {
	pending    *pendingSync
	nonceIndex int
	selection  *sharedSelection
	// definition has the ID 0 if the members have selection already.
	definition Definition
}

// canUseDigest reports whether the members can be expected to sign the result of a sync. A session gets
// about as many digests as a resolver needs, since each is work for every member.
func (s *Server) canUseDigest(pending *pendingSync) bool {
	now := s.config.Scheduler.Now()
	_, isBaseShared := s.versions.findVersion(pending.baseRoot, sharedRetention)
	isWorthwhile := s.sessionCount >= s.config.MinDigestSessions || pending.LacksPaths && 2*s.sessionCount >= s.config.MinDigestSessions
	return isWorthwhile && pending.AcceptsDigest && pending.oldSize > 0 && pending.oldSize <= s.head.Size && isBaseShared &&
		!pending.session.isInDigestRound && pending.session.digestLimit.getDebt(now) < sessionBurst && changes.IsSupported(pending.kept) &&
		(pending.LacksPaths || now >= s.rounds.digestsStalledUntil)
}

// planDigests returns the syncs of an attested round that get digests. Small definitions go first, so that
// large ones cannot displace them.
func (s *Server) planDigests(attested *round) (entries []digestEntry) {
	now := s.config.Scheduler.Now()
	for index, pending := range attested.syncs {
		if pending.settled || !s.canUseDigest(pending) {
			continue
		}
		entry, session := digestEntry{pending: pending, nonceIndex: index}, pending.session
		if session.digestLimit.getDebt(now) < -sharedRetention {
			session.shared = nil
		}
		session.digestLimit.addCost(now, RefreshInterval/4)
		entry.selection, session.isInDigestRound = session.shared, true
		if session.shared == nil || !session.shared.Equal(pending.kept) {
			s.rounds.lastSelectionID++
			entry.selection = &sharedSelection{pending.kept, s.rounds.lastSelectionID}
			entry.definition = entry.selection.makeDefinition(session.shared)
		}
		entries = append(entries, entry)
	}
	slices.SortStableFunc(entries, func(a, b digestEntry) int {
		return cmp.Compare(a.definition.countSelectors(), b.definition.countSelectors())
	})
	selectorCount := 0
	for _, entry := range entries {
		selectorCount += entry.definition.countSelectors()
		entry.pending.session.isInDigestRound = selectorCount <= maxDefinedSelectors
	}
	return slices.DeleteFunc(entries, func(entry digestEntry) bool { return !entry.pending.session.isInDigestRound })
}

// startDigestRound settles the syncs of an attested round that get digests.
func (s *Server) startDigestRound(attested *round) {
	if _, key := s.config.Attest(); key == nil {
		return
	}
	entries := s.planDigests(attested)
	if len(entries) == 0 {
		return
	}
	request := &DigestRequest{Size: s.head.Size, NameRoot: s.head.Seal.NameRoot, Attestations: attested.attestations, Nonces: attested.leaves}
	for _, entry := range entries {
		pending := entry.pending
		pending.settled, pending.session.shared = true, entry.selection
		if entry.definition.ID != 0 {
			request.Definitions = append(request.Definitions, entry.definition)
		}
		if !slices.Contains(request.Bases, pending.baseRoot) {
			request.Bases = append(request.Bases, pending.baseRoot)
		}
		request.Queries = append(request.Queries, DigestQuery{uint16(entry.nonceIndex), uint16(slices.Index(request.Bases, pending.baseRoot)), entry.selection.id})
	}
	started := &digestRound{
		round: attested, head: s.head, nameTrie: s.versions.current, epoch: s.config.Membership().Epoch,
		deadline: s.config.Scheduler.Now() + s.getDigestTimeout(), request: request, entries: entries,
		signatures: map[schema.MemberID]schema.Signature{}, isValid: map[schema.MemberID]bool{},
	}
	s.rounds.digests[attested.nonces.getRoot()] = started
	s.requestSignatures(started, roundRetryInterval)
}

// requestSignatures asks the members that have not signed, and again after retryDelay, until the round ends.
func (s *Server) requestSignatures(r *digestRound, retryDelay time.Duration) {
	nonceRoot, membership := r.nonces.getRoot(), s.config.Membership()
	switch {
	case s.rounds.digests[nonceRoot] != r:
	case membership.Epoch != r.epoch:
		delete(s.rounds.digests, nonceRoot)
		for _, entry := range r.entries {
			entry.pending.settled, entry.pending.session.isInDigestRound = false, false
			s.awaitRound(entry.pending)
		}
	case s.config.Scheduler.Now() >= r.deadline:
		s.rounds.digestsStalledUntil = r.deadline + 2*retention
		s.finishDigestRound(r, nil)
	default:
		payload := wire.Marshal(&PeerMessage{NonceRoot: nonceRoot, DigestRequest: r.request})
		for _, member := range membership.Members {
			if _, hasSigned := r.signatures[member.ID]; !hasSigned {
				s.sendDigestRequest(r, member.ID, r.request, payload)
			}
		}
		// A member that is only slow has the definitions, and any other asks for them.
		r.request = new(*r.request)
		r.request.Definitions = nil
		s.config.Scheduler.After(min(retryDelay, r.deadline-s.config.Scheduler.Now()), func() { s.requestSignatures(r, retryDelay*3/2) })
	}
}

func (s *Server) sendDigestRequest(r *digestRound, to schema.MemberID, request *DigestRequest, payload []byte) {
	if to != s.config.Self() {
		s.config.Send(to, payload)
		return
	}
	s.signer.queueRequest(to, r.nonces.getRoot(), request, func(job *digestJob) {
		if job.digests != nil && job.membership.Epoch == r.epoch {
			r.own = job
		}
		if job.response != nil {
			s.receiveDigestResponse(to, &PeerMessage{NonceRoot: job.nonceRoot, DigestResponse: job.response})
		}
	})
}

func (s *Server) receiveDigestRequest(from schema.MemberID, message *PeerMessage) error {
	err := message.DigestRequest.validate()
	if err == nil {
		s.signer.queueRequest(from, message.NonceRoot, message.DigestRequest, func(job *digestJob) {
			if job.response != nil {
				s.config.Send(from, wire.Marshal(&PeerMessage{NonceRoot: job.nonceRoot, DigestResponse: job.response}))
			}
		})
	}
	return err
}

func (s *Server) receiveDigestResponse(from schema.MemberID, message *PeerMessage) {
	r, response := s.rounds.digests[message.NonceRoot], message.DigestResponse
	if r == nil {
		return
	}
	switch _, hasSigned := r.signatures[from]; {
	case hasSigned:
	case len(response.MissingIDs) == 0:
		r.signatures[from] = response.Signature
		if signatures := r.collectQuorum(); signatures != nil {
			s.rounds.digestsStalledUntil = 0
			s.finishDigestRound(r, signatures)
		}
	default:
		s.repairSelections(r, from, response.MissingIDs)
	}
}

// repairSelections repeats the round's request to a member that lacks missingIDs, which are in the order of the queries.
func (s *Server) repairSelections(r *digestRound, member schema.MemberID, missingIDs []uint64) {
	request, limit, now := *r.request, s.rounds.repairLimits[member], s.config.Scheduler.Now()
	for _, entry := range r.entries {
		if len(missingIDs) > 0 && entry.selection.id == missingIDs[0] && limit.getDebt(now) < roundRetryInterval {
			request.Definitions, missingIDs = append(request.Definitions, entry.selection.makeDefinition(nil)), missingIDs[1:]
			limit.addCost(now, repairCost*time.Duration(len(entry.selection.Selectors())))
		}
	}
	if len(request.Definitions) > 0 {
		limit.addCost(now, attestationCost+repairCost*time.Duration(len(request.Queries)))
		s.rounds.repairLimits[member] = limit
		s.sendDigestRequest(r, member, &request, wire.Marshal(&PeerMessage{NonceRoot: r.nonces.getRoot(), DigestRequest: &request}))
	}
}

// collectQuorum returns a quorum of signatures of the replica's own digests, or nil.
func (r *digestRound) collectQuorum() (signatures []schema.Cosignature) {
	if r.own == nil || len(r.signatures) < r.own.membership.Quorum() {
		return nil
	}
	for _, member := range r.own.membership.Members {
		signature, hasSigned := r.signatures[member.ID]
		if _, isChecked := r.isValid[member.ID]; hasSigned && !isChecked {
			r.isValid[member.ID] = ed25519.Verify(member.SigningKey[:], r.own.getMessage(), signature[:])
		}
		if r.isValid[member.ID] {
			signatures = append(signatures, schema.Cosignature{Member: member.ID, Signature: signature})
		}
		if len(signatures) == r.own.membership.Quorum() {
			return signatures
		}
	}
	return nil
}

// finishDigestRound answers the round's syncs. Without signatures it answers them with Merkle proofs.
func (s *Server) finishDigestRound(r *digestRound, signatures []schema.Cosignature) {
	delete(s.rounds.digests, r.nonces.getRoot())
	s.recordRoundDuration(r.round)
	for index, entry := range r.entries {
		pending := entry.pending
		pending.head, pending.next.Trie, pending.session.isInDigestRound = r.head, r.nameTrie, false
		if signatures != nil && r.own.changes[index] != nil {
			digests := r.own.digests
			pending.signed = &SignedChanges{r.own.changes[index], verify.DigestProof{
				Digests: digests.getTree(), Index: int64(index), Proof: digests.proveLeaf(index), Signatures: signatures,
			}}
		} else {
			pending.freshness = r.proveFreshness(entry.nonceIndex)
		}
		s.queueSettled(pending)
	}
	s.startWorkers()
}

// getDigestTimeout is short once a round has failed, so that a resolver without paths gets its proofs in time.
func (s *Server) getDigestTimeout() time.Duration {
	if s.config.Scheduler.Now() < s.rounds.digestsStalledUntil {
		return digestTimeout
	}
	return max(digestTimeout, s.getQuorumTimeout())
}
