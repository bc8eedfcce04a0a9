package replica

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A pruneSurvey tells a read-only replica which entries have expired. Such a replica follows neither the log nor the
// members' keys, so it asks them as a client does. See journal/full-disk.md.
type pruneSurvey struct {
	dialer transport.Dialer
	// ownChain is the stored one, and chain the latest that is known.
	ownChain, chain *verify.Chain
}

// A surveyReply is untrusted. Only key is proven.
type surveyReply struct {
	key    schema.PublicKey
	links  []schema.EpochLink
	status protocol.Status
}

// fetchCommonFirstIndex returns an index before which a correct member has pruned the entries of this replica's log, or 0.
func (s *pruneSurvey) fetchCommonFirstIndex(ctx context.Context) int64 {
	for {
		members := s.chain.Latest().Members
		replies := make([]surveyReply, len(members))
		var calls sync.WaitGroup
		for i, member := range members {
			calls.Go(func() { replies[i] = s.askMember(ctx, member.Address) })
		}
		calls.Wait()
		if !s.mergeLinks(replies) {
			return s.findCommonFirstIndex(replies)
		}
	}
}

// askMember leaves the fields of each failed call zero.
func (s *pruneSurvey) askMember(ctx context.Context, address string) (reply surveyReply) {
	ctx, cancel := context.WithTimeout(ctx, chainFetchTimeout)
	defer cancel()
	conn, err := s.dialer.Dial(ctx, address, nil)
	if err != nil {
		return reply
	}
	context.AfterFunc(ctx, conn.Close)
	reply.key = conn.PeerKey()
	if chain, isChain := callReplica(conn, &protocol.GetChain{Epoch: s.chain.GetSyncEpoch(nil)}).(*protocol.ChainReply); isChain {
		reply.links = chain.Links
	}
	if status, isStatus := callReplica(conn, &protocol.GetStatus{}).(*protocol.StatusReply); isStatus && json.Unmarshal(status.JSON, &reply.status) != nil {
		reply.status = protocol.Status{}
	}
	return reply
}

// mergeLinks reports whether the valid links of replies have changed the chain.
func (s *pruneSurvey) mergeLinks(replies []surveyReply) bool {
	previous := s.chain
	for _, reply := range replies {
		if merged, err := s.chain.Merge(reply.links, nil); err == nil {
			s.chain = merged
		}
	}
	return s.chain != previous
}

// findCommonFirstIndex takes one reply for each member of the latest epoch.
func (s *pruneSurvey) findCommonFirstIndex(replies []surveyReply) int64 {
	membership := s.chain.Latest()
	indexes := make([]int64, len(replies))
	for i, reply := range replies {
		if reply.key == membership.Members[i].SigningKey && reply.status.Generation == s.chain.Generation() {
			indexes[i] = reply.status.FirstIndex
		}
	}
	slices.Sort(indexes)
	firstIndex := indexes[len(indexes)-1-membership.MaxFaulty()]
	// This log may hold the only copy of the entries that a later recovery has dropped.
	for _, recovery := range s.chain.ListRecoveries() {
		if recovery.Plan.Generation > s.ownChain.Generation() {
			firstIndex = min(firstIndex, recovery.Plan.Kept.Size)
		}
	}
	return firstIndex
}
