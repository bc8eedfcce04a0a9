package relay

import (
	"cmp"
	"container/list"

	"github.com/lomafreight/septet/internal/base/sched"
)

// Up to maxJobsPerTurn jobs of one account start together. Requests that share a signature then reach a replica in one
// frame, are verified once, and are answered in one frame. See journal/signed-groups.md.
const maxJobsPerTurn = 16

// An account may run initialAccountLimit jobs, and limitStep more for each that has succeeded, as at a replica. So requests that the replicas
// refuse, and therefore serve slowly, cannot fill the relay's share of the nearest replica.
const initialAccountLimit, limitStep = 2 * maxJobsPerTurn, 2

// A fairWindow bounds the jobs that run at one time. Accounts take turns, and one may run as many jobs as the window
// has free, so a host whose jobs never end leaves room for the others. The caller bounds the queued jobs.
//
// The turns follow deficit round robin: an account gains a credit of one job in each round, and starts its jobs when the
// credit covers all of them. So an account with one job waits for one job of each other account, on average.
type fairWindow[T any] struct {
	scheduler sched.Scheduler
	capacity  int
	// start takes a job that has entered the window. It must be removed when it has ended.
	start func(*job[T])

	accounts map[string]*windowAccount
	// turns holds each *windowAccount with a queued job, except for those that await the end of one of their own.
	turns list.List
	// urgentTurns replaces turns for the accounts whose only job has come from addUrgentJob. They go first.
	urgentTurns               list.List
	queuedCount, runningCount int
	// sharedLoad counts the jobs, up to maxJobsPerTurn of each account.
	sharedLoad int
	filling    sched.DeferredCall
	// creditedCount counts the accounts that have received their initial credit.
	creditedCount int
}

type windowAccount struct {
	name                string
	queued              list.List
	runningCount, limit int
	// load is its part of sharedLoad.
	load int
	// turn is nil unless the account is in turns or, if isUrgent is set, in urgentTurns.
	turn     *list.Element
	isUrgent bool
	// credit counts the rounds since its last jobs started. It is valid once hasCredit is set.
	credit    int
	hasCredit bool
}

// A job is queued while it has an element, and otherwise runs until its account is nil.
type job[T any] struct {
	value   T
	account *windowAccount
	element *list.Element
}

func (j *job[T]) isQueued() bool { return j.element != nil }

func newFairWindow[T any](scheduler sched.Scheduler, capacity int, start func(*job[T])) *fairWindow[T] {
	return &fairWindow[T]{scheduler: scheduler, capacity: capacity, start: start, accounts: map[string]*windowAccount{}}
}

// getLoad returns the number of jobs that delay one of the account: all its own, and a turn's worth of each other account's.
func (w *fairWindow[T]) getLoad(accountName string) int {
	if account := w.accounts[accountName]; account != nil {
		return w.sharedLoad - account.load + account.queued.Len() + account.runningCount
	}
	return w.sharedLoad
}

// addJob queues value. It starts after the callbacks that are already queued, at the earliest.
func (w *fairWindow[T]) addJob(accountName string, value T) *job[T] {
	account := w.accounts[accountName]
	if account == nil {
		account = &windowAccount{name: accountName, limit: initialAccountLimit}
		w.accounts[accountName] = account
	}
	added := &job[T]{value: value, account: account}
	added.element = account.queued.PushBack(added)
	w.queuedCount++
	w.updateAccount(account)
	return added
}

// addUrgentJob is addJob, but the first job of an account overtakes the others' backlog, until a second follows.
func (w *fairWindow[T]) addUrgentJob(accountName string, value T) *job[T] {
	isFirst := w.accounts[accountName] == nil
	added := w.addJob(accountName, value)
	if isFirst {
		w.setTurn(added.account, &w.urgentTurns)
	}
	return added
}

// setTurn moves account to the end of turns, or out of both lists if that is nil.
func (w *fairWindow[T]) setTurn(account *windowAccount, turns *list.List) {
	if account.turn != nil { // Remove ignores an element of another list.
		w.turns.Remove(account.turn)
		w.urgentTurns.Remove(account.turn)
	}
	if account.turn, account.isUrgent = nil, turns == &w.urgentTurns; turns != nil {
		account.turn = turns.PushBack(account)
	}
}

// recordOutcome precedes the removal of a running job.
func (j *job[T]) recordOutcome(hasSucceeded bool) {
	if hasSucceeded {
		j.account.limit += limitStep
	} else {
		j.account.limit = max(j.account.limit/2, initialAccountLimit)
	}
}

// removeJob ends a queued or running job. Later calls have no effect.
func (w *fairWindow[T]) removeJob(removed *job[T]) {
	account := removed.account
	switch {
	case account == nil:
		return
	case removed.isQueued():
		account.queued.Remove(removed.element)
		w.queuedCount--
	default:
		account.runningCount--
		w.runningCount--
	}
	removed.account, removed.element = nil, nil
	w.updateAccount(account)
}

func (w *fairWindow[T]) updateAccount(account *windowAccount) {
	switch hasQueued := account.queued.Len() > 0; {
	case !hasQueued:
		w.setTurn(account, nil)
	case account.turn == nil || account.isUrgent:
		w.setTurn(account, &w.turns)
	}
	load := min(account.queued.Len()+account.runningCount, maxJobsPerTurn)
	if w.sharedLoad, account.load = w.sharedLoad+load-account.load, load; load == 0 {
		delete(w.accounts, account.name)
	}
	if w.mayStartTurn() {
		w.filling.Request(w.scheduler, w.fillWindow)
	}
}

// mayStartTurn waits until the window has room for a whole turn. A full window would otherwise give each account
// the single slot that has just become free.
func (w *fairWindow[T]) mayStartTurn() bool {
	freeCount := w.capacity - w.runningCount
	if w.urgentTurns.Len() > 0 {
		return freeCount > 0
	}
	return w.turns.Len() > 0 && freeCount > min(2*maxJobsPerTurn, w.capacity/maxJobsPerTurn)
}

// countStartableJobs returns the size of the account's next turn, after which it runs at most as many jobs as are free.
func (w *fairWindow[T]) countStartableJobs(account *windowAccount) int {
	freeCount := w.capacity - w.runningCount
	return min(maxJobsPerTurn, account.queued.Len(), account.limit-account.runningCount, (freeCount-account.runningCount+1)/2)
}

// addCredit reports whether the account's credit now covers jobCount jobs, and if so spends it. The initial credits are
// spread evenly, or all accounts of a burst would start in the same round.
func (w *fairWindow[T]) addCredit(account *windowAccount, jobCount int) bool {
	if !account.hasCredit {
		account.credit, account.hasCredit = w.creditedCount%jobCount, true
		w.creditedCount++
	}
	account.credit++
	if account.credit < jobCount {
		return false
	}
	account.credit = 0
	return true
}

func (w *fairWindow[T]) fillWindow() {
	var started []*job[T]
	for w.mayStartTurn() {
		account := cmp.Or(w.urgentTurns.Front(), w.turns.Front()).Value.(*windowAccount)
		jobCount := w.countStartableJobs(account)
		if jobCount > 0 && !w.addCredit(account, jobCount) {
			w.turns.MoveToBack(account.turn) // An urgent account has one job, which its credit always covers.
			continue
		}
		for range jobCount {
			next := account.queued.Remove(account.queued.Front()).(*job[T])
			next.element = nil
			started = append(started, next)
			account.runningCount++
			w.runningCount++
			w.queuedCount--
		}
		if w.countStartableJobs(account) > 0 {
			w.setTurn(account, &w.turns)
		} else {
			w.setTurn(account, nil)
		}
	}
	for _, next := range started {
		if next.account != nil {
			w.start(next)
		}
	}
}
