package admission

import (
	"maps"
	"time"
)

// A few accounts with long backlogs would fill every stage behind a Queue, where others cannot overtake them.
// So while interactive accounts outnumber them, they divide a fixed capacity, and each gets at least bulkAccountLimit. An account is interactive
// if it has finished with a useful value, without exceeding initialAccountLimit tickets. See journal/client-priority.md.
const (
	bulkAccountLimit = initialAccountLimit - 1
	// interactiveLifetime is how long a finished account counts.
	interactiveLifetime = 2 * time.Second
)

// recentAccounts is a set whose elements expire. The zero value ignores additions.
type recentAccounts struct {
	now     time.Duration
	addedAt map[Account]time.Duration
	// bulkCapacity is what the accounts with backlogs divide while these are more numerous.
	bulkCapacity int
}

func (r *recentAccounts) addAccount(account Account) {
	if r.addedAt != nil {
		r.addedAt[account] = r.now
	}
}

// TrackInteractiveAccounts must be called a few times a second. A Queue counts none before the first call.
func (q *Queue[T]) TrackInteractiveAccounts(now time.Duration, bulkCapacity int) {
	recent := &q.interactive
	if recent.addedAt == nil {
		recent.addedAt = map[Account]time.Duration{}
	}
	recent.now, recent.bulkCapacity = now, bulkCapacity
	maps.DeleteFunc(recent.addedAt, func(_ Account, addedAt time.Duration) bool { return now-addedAt > interactiveLifetime })
}

// getMaxLimit returns the value up to which a useful ticket raises the account's limit.
func (a *accountQueue[T]) getMaxLimit() int {
	interactive := a.queue.getInteractive()
	if !a.isBulk() || len(interactive.addedAt) <= 1 {
		return maxAccountLimit
	}
	if count := max(1, a.queue.countBackloggedAccounts()); len(interactive.addedAt) > count {
		return max(bulkAccountLimit, interactive.bulkCapacity/count)
	}
	return maxAccountLimit
}

func (q *Queue[T]) getInteractive() *recentAccounts {
	if q.shared != nil {
		return &q.shared.direct.interactive
	}
	return &q.interactive
}

// countBackloggedAccounts covers all shares. It omits an account whose tickets are all in flight.
func (q *Queue[T]) countBackloggedAccounts() int {
	count := func(q *Queue[T]) int { return len(q.orders[byTurn]) }
	if q.shared != nil {
		return q.shared.sumCounts(count)
	}
	return count(q)
}
