package ordering

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// Each sender has up to maxVerificationJobs jobs, of VerificationChunk/2 requests each.
	maxVerificationJobs = 8
	// cacheGenerationCost, in units of admission.MeasureCost, covers what correct members have in a leader's pool.
	cacheGenerationCost = 4 * admission.MaxWindowCost
	// decidedSender stands for the sender of a batch that must be executed whatever it holds.
	decidedSender schema.MemberID = 0
)

// A verifier runs the stateless checks on the requests that peers send, off the loop.
//
// A correct member has checked every request that it forwards or proposes, so one invalid request
// proves its sender faulty. Each sender has its own queue and jobs: a faulty one spoils no other's
// batch, and its own requests are rejected unchecked for peers.MuteDuration.
type verifier struct {
	scheduler  sched.Scheduler
	genesis    schema.Hash
	queues     map[schema.MemberID]*verificationQueue
	signatures state.SignatureCache
}

type verificationQueue struct {
	sender schema.MemberID
	items  []verificationItem
	// cost is that of items, in units of admission.MeasureCost.
	cost     int
	jobCount int
	// validJobCount counts the jobs since the last invalid request. Each allows one more concurrent job.
	validJobCount int
	rejectedUntil time.Duration
}

type verificationItem struct {
	*Request
	task *verificationTask
}

type verificationTask struct {
	remainingCount int
	isRejected     bool
	done           func(isAccepted bool)
}

func newVerifier(scheduler sched.Scheduler, genesis schema.Hash) *verifier {
	return &verifier{scheduler: scheduler, genesis: genesis, queues: map[schema.MemberID]*verificationQueue{}}
}

func (v *verifier) getQueue(sender schema.MemberID) *verificationQueue {
	if v.queues[sender] == nil {
		v.queues[sender] = &verificationQueue{sender: sender}
	}
	return v.queues[sender]
}

// hasCapacity reports whether sender is not rejected, and has less waiting than a correct member can.
func (v *verifier) hasCapacity(sender schema.MemberID) bool {
	queue := v.getQueue(sender)
	return v.scheduler.Now() >= queue.rejectedUntil && queue.cost < admission.MaxWindowCost
}

// verifyRequests sets the verified field of requests, which must not be empty, and calls done later.
// Unless isAccepted, sender is faulty and those fields are unspecified. It accepts decidedSender always.
func (v *verifier) verifyRequests(sender schema.MemberID, requests []*Request, done func(isAccepted bool)) *verificationTask {
	queue, task := v.getQueue(sender), &verificationTask{remainingCount: len(requests), done: done}
	if v.scheduler.Now() < queue.rejectedUntil {
		v.scheduler.After(0, func() { done(false) })
		return task
	}
	for _, r := range requests {
		queue.addItem(verificationItem{r, task})
	}
	v.startJobs(queue)
	return task
}

// expediteRequests moves the waiting items of sender for task to the queue of decidedSender. Task may be nil.
func (v *verifier) expediteRequests(sender schema.MemberID, task *verificationTask) {
	source, target := v.getQueue(sender), v.getQueue(decidedSender)
	if source == target || task == nil || task.remainingCount == 0 {
		return
	}
	isOfTask := func(item verificationItem) bool { return item.task == task }
	for _, item := range source.items {
		if isOfTask(item) {
			source.cost -= admission.MeasureCost(len(item.Encoded))
			target.addItem(item)
		}
	}
	source.items = slices.DeleteFunc(source.items, isOfTask)
	v.startJobs(target)
}

func (v *verifier) startJobs(queue *verificationQueue) {
	for len(queue.items) > 0 && queue.jobCount < min(1+queue.validJobCount, maxVerificationJobs) {
		items := queue.takeItems(VerificationChunk / 2)
		queue.jobCount++
		v.scheduler.Go(sched.Urgent, func() {
			encoded := make([][]byte, len(items))
			for i, item := range items {
				encoded[i] = item.Encoded
			}
			for i, verified := range v.signatures.VerifyRequests(v.genesis, encoded) {
				items[i].Verified = verified
			}
		}, func() { v.finishJob(queue, items) })
	}
}

func (v *verifier) finishJob(queue *verificationQueue, items []verificationItem) {
	queue.jobCount--
	queue.validJobCount++
	isRejected := queue.sender != decidedSender && slices.ContainsFunc(items, func(item verificationItem) bool { return item.Verified.Refusal != nil })
	if isRejected {
		queue.validJobCount, queue.rejectedUntil = 0, v.scheduler.Now()+peers.MuteDuration
		items = append(items, queue.takeItems(len(queue.items))...)
	}
	for _, item := range items {
		task := item.task
		task.remainingCount, task.isRejected = task.remainingCount-1, task.isRejected || isRejected
		if task.remainingCount == 0 {
			task.done(!task.isRejected)
		}
	}
	v.startJobs(queue)
}

func (q *verificationQueue) addItem(item verificationItem) {
	q.items = append(q.items, item)
	q.cost += admission.MeasureCost(len(item.Encoded))
}

func (q *verificationQueue) takeItems(maxCount int) []verificationItem {
	items := slices.Clone(q.items[:min(len(q.items), maxCount)])
	clear(q.items[:len(items)])
	q.items = q.items[len(items):]
	for _, item := range items {
		q.cost -= admission.MeasureCost(len(item.Encoded))
	}
	return items
}

// A requestCache holds two generations of verified requests by digest, so that a request is checked
// once although it is watched, forwarded and proposed. The zero value is ready to use.
type requestCache struct {
	current, previous map[schema.Hash]*Request
	currentCost       int
}

func (c *requestCache) addRequest(added *Request) {
	if c.current == nil || c.currentCost >= cacheGenerationCost {
		c.current, c.previous, c.currentCost = make(map[schema.Hash]*Request, len(c.current)), c.current, 0
	}
	c.current[added.Digest] = added
	c.currentCost += admission.MeasureCost(len(added.Encoded))
}

func (c *requestCache) findRequest(digest schema.Hash) *Request {
	if found := c.current[digest]; found != nil {
		return found
	}
	return c.previous[digest]
}
