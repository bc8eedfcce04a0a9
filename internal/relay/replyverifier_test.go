package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
)

// A jobCounter numbers the jobs of its scheduler, and knows the one whose result it delivers.
type jobCounter struct {
	sched.Virtual
	startedCount, currentJob int
}

func (c *jobCounter) Go(class sched.Class, work, done func()) {
	c.startedCount++
	number := c.startedCount
	c.Virtual.Go(class, work, func() {
		c.currentJob = number
		done()
	})
}

func TestRepliesOfOneAccountAreVerifiedInOneJob(t *testing.T) {
	const accountCount, groupSize = 40, 10
	clock, jobByAccount, doneCount := new(jobCounter), map[string]int{}, 0
	verifier := replyVerifier{scheduler: clock}
	for number := range accountCount * groupSize {
		account, isVerified := fmt.Sprint(number%accountCount), false
		verifier.addCheck(account, func() { isVerified = true }, func() {
			if earlier, found := jobByAccount[account]; !isVerified || found && earlier != clock.currentJob {
				t.Errorf("a check of account %s has ended in job %d with isVerified %t, expected job %d and true", account, clock.currentJob, isVerified, earlier)
			}
			jobByAccount[account] = clock.currentJob
			doneCount++
		})
	}
	clock.RunFor(time.Second)
	if doneCount != accountCount*groupSize || clock.startedCount != accountCount/4 {
		t.Errorf("%d checks have ended in %d jobs, expected %d in %d", doneCount, clock.startedCount, accountCount*groupSize, accountCount/4)
	}
}
