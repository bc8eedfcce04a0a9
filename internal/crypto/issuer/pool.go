package issuer

import (
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// A commitmentPool holds one signer's checked and unused commitments, oldest first.
type commitmentPool struct {
	blocks     []commitmentBlock
	count      int    // of commitments in blocks
	generation uint64 // counts resets

	requestedCount int           // requested and not yet received
	progressAt     time.Duration // of the oldest open request or the latest response
	timed          bool          // progressAt is the time of the only request, so a response measures the round trip

	short      bool // a session has found too few commitments, since shortSince
	shortSince time.Duration
}

// A commitmentBlock holds the commitments of one nonce block, from firstIndex.
type commitmentBlock struct {
	id         uint64
	firstIndex uint8
	commitmentList
}

// A commitmentList has elements in only one field, which depends on the lane.
type commitmentList struct {
	commitments []frost.Commitment
	nonceHashes []schema.Hash
}

func (l *commitmentList) countElements() int { return len(l.commitments) + len(l.nonceHashes) }

// moveElements appends the first count elements to destination, and removes them.
func (l *commitmentList) moveElements(destination *commitmentList, count int) {
	if len(l.nonceHashes) > 0 {
		destination.nonceHashes, l.nonceHashes = append(destination.nonceHashes, l.nonceHashes[:count]...), l.nonceHashes[count:]
	} else {
		destination.commitments, l.commitments = append(destination.commitments, l.commitments[:count]...), l.commitments[count:]
	}
}

// reset discards commitments whose nonces the signer no longer has.
func (p *commitmentPool) reset() { *p = commitmentPool{generation: p.generation + 1} }

// takeCommitments removes the count oldest commitments, and returns them with the names of their nonces.
func (p *commitmentPool) takeCommitments(count int) (taken commitmentList, ranges []NonceRange) {
	p.count -= count
	for taken.countElements() < count {
		block := &p.blocks[0]
		rangeCount := min(count-taken.countElements(), block.countElements())
		block.moveElements(&taken, rangeCount)
		ranges = append(ranges, NonceRange{block.id, block.firstIndex, uint8(rangeCount)})
		block.firstIndex += uint8(rangeCount)
		if block.countElements() == 0 {
			*block, p.blocks = commitmentBlock{}, p.blocks[1:]
		}
	}
	return taken, ranges
}

// measureShortage returns for how long the pool has held fewer than the count that a session needs.
func (p *commitmentPool) measureShortage(now time.Duration, count int) time.Duration {
	wasShort := p.short
	p.short = p.count < count
	if !p.short || !wasShort {
		p.shortSince = now
	}
	return now - p.shortSince
}

// growPools sizes the pools for targetCount pending targets. A refill takes about as long as a session,
// so the size is a multiple of the most targets that were ever pending.
func (l *coordinatorLane) growPools(targetCount int) {
	l.poolSize = min(max(l.poolSize, 4*targetCount), l.maxPoolSize)
}

// refillPools requests commitments for each pool that has lost a quarter of its size.
func (l *coordinatorLane) refillPools(now time.Duration) {
	l.growPools(l.waiterCount)
	for _, member := range l.members {
		pool := &member.pool
		presumedLost := pool.requestedCount > 0 && now-pool.progressAt > lossFactor*l.hedgeTimeout
		if presumedLost {
			pool.requestedCount = 0
		}
		missingCount := l.poolSize - pool.count - pool.requestedCount
		if missingCount >= l.poolSize/4 {
			l.requestCommitments(now, member, missingCount, !presumedLost)
		}
	}
}

// requestCommitments asks member for count more. If timed, the response measures the round trip.
func (l *coordinatorLane) requestCommitments(now time.Duration, member *peerLane, count int, timed bool) {
	if member.pool.requestedCount == 0 {
		member.pool.progressAt, member.pool.timed = now, timed
	}
	member.pool.requestedCount += count
	l.sendMessage(member.id, l.laneID, &CommitmentRequest{l.sharing.id, l.laneID, uint16(count)})
}

func (c *coordinator) handleCommitmentResponse(from schema.MemberID, response *CommitmentResponse) error {
	lane := c.lanes[response.Lane]
	member := lane.findMember(from)
	if member == nil || response.Sharing != c.sharing.id {
		return nil // sent under another sharing
	}
	received := commitmentList{response.Commitments, response.NonceHashes}
	if received.countElements() == 0 {
		return errors.New("response has no commitments")
	}
	pool, now := &member.pool, c.config.Scheduler.Now()
	if pool.count >= lane.maxPoolSize {
		return nil // the response to a request that was presumed lost
	}
	for i := range response.Commitments {
		if err := response.Commitments[i].Check(); err != nil {
			err = fmt.Errorf("commitment %d: %w", i, err)
			c.distrustPeer(member.peer, err)
			return err
		}
	}
	if pool.timed {
		member.recordRoundTrip(now - pool.progressAt)
	}
	pool.blocks = append(pool.blocks, commitmentBlock{id: response.BlockID, commitmentList: received})
	pool.count += received.countElements()
	pool.requestedCount = max(pool.requestedCount-received.countElements(), 0)
	pool.progressAt, pool.timed = now, false
	lane.scheduleDispatch()
	return nil
}
