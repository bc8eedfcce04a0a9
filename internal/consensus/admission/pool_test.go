package admission

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func addRequest(pool *Pool, sender schema.MemberID, request string, isUrgent bool) bool {
	return pool.Add(sender, sha256.Sum256([]byte(request)), []byte(request), nil, isUrgent)
}

// addBacklog adds count distinct requests, which all appear as "-" in a batch.
func addBacklog(pool *Pool, sender schema.MemberID, count int) {
	for i := range count {
		pool.Add(sender, sha256.Sum256(fmt.Append(nil, i)), []byte("-"), nil, false)
	}
}

func expectBatch(t *testing.T, pool *Pool, maxRequests, maxBytes int, expected string) {
	t.Helper()
	if batch := string(slices.Concat(pool.TakeBatch(maxRequests, maxBytes, nil)...)); batch != expected {
		t.Errorf("batch is %q, expected %q", batch, expected)
	}
}

func TestPoolServesSendersInTurnAndUrgentRequestsFirst(t *testing.T) {
	var pool Pool
	addBacklog(&pool, 1, 2*MaxSenderCost)
	if pool.Len() != MaxSenderCost {
		t.Fatalf("pool holds %d requests of one sender, expected %d", pool.Len(), MaxSenderCost)
	}
	addRequest(&pool, 2, "b", false)
	addRequest(&pool, 3, "u", true)
	addRequest(&pool, 4, "u", true)
	expectBatch(t, &pool, 5, 100, "u---b")
	expectBatch(t, &pool, 100, 7, "-------")
}

func TestPoolProposesARequestOnceUntilItsSlotHasExecuted(t *testing.T) {
	var pool Pool
	addRequest(&pool, 1, "a", false)
	addRequest(&pool, 2, "a", true)
	expectBatch(t, &pool, 100, 100, "a")
	pool.AssignSlot(5)
	if sender := pool.FindSender(sha256.Sum256([]byte("a"))); sender != 2 {
		t.Errorf("FindSender returns %d, expected 2", sender)
	}
	pool.ForgetProposed(4)
	if addRequest(&pool, 3, "a", false) || addRequest(&pool, 3, "a", true) || pool.Len() != 0 {
		t.Error("pool accepted a duplicate of a proposed request")
	}
	pool.ForgetProposed(5)
	if !addRequest(&pool, 3, "a", false) || pool.Len() != 1 {
		t.Error("pool refused a request whose slot has executed")
	}
}

func TestPoolDoesNotDelayARequestBehindAnotherSendersCopy(t *testing.T) {
	var pool Pool
	addBacklog(&pool, 1, 5)
	addRequest(&pool, 1, "b", false)
	addRequest(&pool, 2, "b", false)
	expectBatch(t, &pool, 2, 100, "-b")
	expectBatch(t, &pool, 100, 100, "----")
}

func TestPoolCountsProposedRequestsAgainstTheirSender(t *testing.T) {
	var pool Pool
	addBacklog(&pool, 1, MaxSenderCost)
	pool.TakeBatch(MaxSenderCost, 1<<20, nil)
	pool.AssignSlot(1)
	if addRequest(&pool, 1, "a", false) || !addRequest(&pool, 1, "u", true) {
		t.Error("expected a full normal lane, and room in the urgent one")
	}
	pool.ForgetProposed(1)
	if !addRequest(&pool, 1, "a", false) {
		t.Error("the normal lane is full after its requests have executed")
	}
}

func TestPoolOmitsTheRequestsOfACarriedOverBatch(t *testing.T) {
	var pool Pool
	addBacklog(&pool, 1, MaxSenderCost-1)
	addRequest(&pool, 1, "a", false)
	digests := []schema.Hash{sha256.Sum256([]byte("a")), sha256.Sum256([]byte("b"))}
	pool.MarkProposed(5, digests)
	pool.MarkProposed(5, digests)
	if addRequest(&pool, 2, "b", false) || pool.Len() != MaxSenderCost-1 || pool.FindSender(digests[0]) != 0 {
		t.Errorf("%d requests wait, expected %d and no sender of a marked one", pool.Len(), MaxSenderCost-1)
	}
	expectBatch(t, &pool, 2*MaxSenderCost, 1<<20, strings.Repeat("-", MaxSenderCost-1))
	pool.AssignSlot(6)
	pool.ForgetProposed(6)
	addBacklog(&pool, 1, 2*MaxSenderCost)
	if pool.Len() != MaxSenderCost {
		t.Errorf("the sender's window holds %d requests, expected %d", pool.Len(), MaxSenderCost)
	}
}

func TestPoolKeepsPostponedRequestsInOrderAndForgetsDiscardedOnes(t *testing.T) {
	var pool Pool
	addLimited := func(sender schema.MemberID, request string) {
		pool.Add(sender, sha256.Sum256([]byte(request)), []byte(request), new(schema.Request), false)
	}
	takeBatch := func() string {
		freeCount := 2
		batch := pool.TakeBatch(100, 100, func(sender schema.MemberID, _ *schema.Request, _ bool) Selection {
			switch {
			case sender == 3:
				return Discard
			case freeCount == 0:
				return Postpone
			}
			freeCount--
			return Take
		})
		return string(slices.Concat(batch...))
	}
	for _, request := range []string{"A", "B", "C", "D"} {
		addLimited(1, request)
	}
	addRequest(&pool, 1, "e", false)
	addLimited(2, "F")
	addLimited(3, "D")
	addLimited(3, "G")
	for _, expected := range []string{"AeF", "BC", "D"} {
		if batch := takeBatch(); batch != expected {
			t.Errorf("batch is %q, expected %q", batch, expected)
		}
	}
	if pool.Len() != 0 {
		t.Errorf("pool holds %d requests, expected 0", pool.Len())
	}
}

func TestPoolBoundsTheLimitedRequestsOfAWindow(t *testing.T) {
	var pool Pool
	number := 0
	countAdded := func() (count int) {
		for range 2 * maxLimitedCount {
			if number++; pool.Add(1, sha256.Sum256(fmt.Append(nil, number)), []byte("-"), new(schema.Request), false) {
				count++
			}
		}
		return count
	}
	initialCount, selections := countAdded(), []Selection{Take, Postpone, Discard}
	pool.TakeFirst(func(schema.MemberID, schema.Hash) bool { return true })
	pool.TakeBatch(100, 100, func(schema.MemberID, *schema.Request, bool) Selection {
		if len(selections) == 0 {
			return Postpone
		}
		defer func() { selections = selections[1:] }()
		return selections[0]
	})
	if laterCount := countAdded(); initialCount != maxLimitedCount || laterCount != 3 || !addRequest(&pool, 1, "other", false) {
		t.Errorf("pool took %d limited requests and then %d, expected %d and 3, and any other", initialCount, laterCount, maxLimitedCount)
	}
}
