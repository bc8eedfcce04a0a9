package blocking

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/schema"
)

// A request expires relative to the head that dates it, so a stale or lying replica could make it expire before
// it is sent. This file makes the client sign only with a head that is recent, or that f+1 members cannot improve.

var errOldHead = &schema.Refusal{Code: schema.Expired, Reason: "its latest head may be too old to date a request"}

// An ageSample is the log's age at a boot time. Age does not gain on real time, so a later head that has kept
// pace with the boot clock is as recent as the sample was.
type ageSample struct{ age, bootTime time.Duration }

func newAgeSample(head *schema.Head) *ageSample { return &ageSample{head.Seal.Age, sched.BootTime()} }

// measureLag returns by how much less the age has advanced than the boot clock, from s to later.
func (s *ageSample) measureLag(later *ageSample) time.Duration {
	return later.bootTime - s.bootTime - (later.age - s.age)
}

// A headCheck is the state of replaceOldHead.
type headCheck struct {
	fetches singleflight.Group

	mutex sync.Mutex
	// reference is nil until a head has been accepted. unconfirmed is that of a fetch that too few members answered.
	reference, unconfirmed *ageSample
}

// checkRecent returns errOldHead if head may have used up half of validity. Only a client without a reference consults the wall clock.
func (h *headCheck) checkRecent(head *schema.Head, validity time.Duration) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sample := newAgeSample(head)
	if h.reference == nil {
		if time.Since(head.Seal.Time.Time()).Abs() > validity/8 {
			return errOldHead
		}
		h.reference = sample
	}
	lag := h.reference.measureLag(sample)
	if lag > validity/2 {
		return errOldHead
	}
	if lag < 0 {
		h.reference = sample
	}
	h.unconfirmed = nil
	return nil
}

// recordFetch takes the head after a fetch that has found no recent one, and reports whether it becomes the reference.
// Unless isConfirmed by f+1 members, it must have kept pace since an earlier fetch: the client may reach only one replica.
func (h *headCheck) recordFetch(head *schema.Head, validity time.Duration, isConfirmed bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sample := newAgeSample(head)
	isAdvancing := h.unconfirmed != nil && sample.age > h.unconfirmed.age && h.unconfirmed.measureLag(sample) <= validity/2
	if isConfirmed || isAdvancing {
		h.reference, h.unconfirmed = sample, nil
		return true
	}
	h.unconfirmed = sample
	return false
}

// replaceOldHead returns once the client's head may date a request. The client must have a head.
func (c *Client) replaceOldHead(ctx context.Context) error {
	checkHead := func() error { return c.headCheck.checkRecent(c.Head(), c.config.Validity) }
	for startedAt := time.Now(); checkHead() != nil; {
		done := c.headCheck.fetches.DoChan("", func() (any, error) {
			fetchContext, cancel := context.WithTimeout(c.lifetime, statusTimeout)
			defer cancel()
			err := c.fetchChain(fetchContext, checkHead)
			if err != nil && c.headCheck.recordFetch(c.Head(), c.config.Validity, IsRejected(err, errOldHead.Code)) {
				return nil, nil
			}
			return nil, err
		})
		select {
		case result := <-done:
			if !errors.Is(result.Err, context.DeadlineExceeded) {
				return result.Err
			}
		case <-ctx.Done():
			return c.newWaitError(context.Cause(ctx), startedAt)
		}
	}
	return nil
}
