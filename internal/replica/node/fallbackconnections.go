package node

import (
	"container/list"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

const (
	// These bound the connections of hosts that have relays, while the fleet uses relays.
	maxEnrolledFallbacks, maxUnenrolledFallbacks = 352, 48
	// Resolvers stay connected, so their grants end at maxResolverCount hosts. The other connections take turns in the rest: from
	// crowdedHostCount hosts on, calls get as many grants a second as leave each its minFallbackAge.
	maxResolverCount, crowdedHostCount = 256, 320
	crowdedGrantRate                   = (maxEnrolledFallbacks - maxResolverCount) / float64(minFallbackAge/time.Second)
	// minFallbackAge is the time that a connection has for its calls before one of an equal account evicts it.
	minFallbackAge = 3 * time.Second
	// A sample evicts one in excessDivisor of the connections beyond the bound, so that relays that return have time to take their hosts.
	excessDivisor = 64
)

// fallbackConnections divides a number of connections among accounts. The zero value is empty.
type fallbackConnections struct {
	// byAge holds each *fallbackConnection, oldest first.
	byAge list.List
	// counts has the number of connections of each account, and syncCounts that of its connections for syncs.
	counts, syncCounts map[string]int
}

type fallbackConnection struct {
	account    string
	isForSyncs bool
	openedAt   time.Duration
	evict      func()
	// element is nil once the connection is removed.
	element *list.Element
}

func (c *fallbackConnections) add(account string, purpose protocol.DialPurpose, now time.Duration, evict func()) *fallbackConnection {
	if c.counts == nil {
		c.counts, c.syncCounts = map[string]int{}, map[string]int{}
	}
	added := &fallbackConnection{account: account, isForSyncs: purpose.IsForSyncs(), openedAt: now, evict: evict}
	added.element = c.byAge.PushBack(added)
	c.addToCounts(added, 1)
	return added
}

func (c *fallbackConnections) addToCounts(connection *fallbackConnection, delta int) {
	update := func(counts map[string]int) {
		if counts[connection.account] += delta; counts[connection.account] == 0 {
			delete(counts, connection.account)
		}
	}
	if update(c.counts); connection.isForSyncs {
		update(c.syncCounts)
	}
}

// remove is idempotent.
func (c *fallbackConnections) remove(removed *fallbackConnection) {
	if removed.element == nil {
		return
	}
	c.byAge.Remove(removed.element)
	removed.element = nil
	c.addToCounts(removed, -1)
}

// makeRoom reports whether account may add a connection. With maxCount of them, it evicts the oldest of the largest account.
// Among equal accounts it spares the connections for syncs, unless those exceed maxResolverCount.
func (c *fallbackConnections) makeRoom(account string, maxCount int, now time.Duration) bool {
	if c.byAge.Len() < maxCount {
		return true
	}
	var evicted *fallbackConnection
	for element, index := c.byAge.Front(), 0; index < maxCount; element, index = element.Next(), index+1 {
		candidate, _ := element.Value.(*fallbackConnection)
		if evicted == nil || c.rankForEviction(candidate) > c.rankForEviction(evicted) {
			evicted = candidate
		}
	}
	if c.counts[evicted.account] <= c.counts[account]+1 && now < evicted.openedAt+minFallbackAge {
		return false
	}
	c.evictConnection(evicted)
	return true
}

func (c *fallbackConnections) rankForEviction(connection *fallbackConnection) int {
	rank := 2 * c.counts[connection.account]
	if !connection.isForSyncs || len(c.syncCounts) > maxResolverCount {
		rank++
	}
	return rank
}

// reduceExcess evicts some of the oldest connections, if there are more than maxCount.
func (c *fallbackConnections) reduceExcess(maxCount int) {
	for range (c.byAge.Len() - maxCount + excessDivisor - 1) / excessDivisor {
		oldest, _ := c.byAge.Front().Value.(*fallbackConnection)
		c.evictConnection(oldest)
	}
}

func (c *fallbackConnections) evictConnection(evicted *fallbackConnection) {
	c.remove(evicted)
	evicted.evict()
}
