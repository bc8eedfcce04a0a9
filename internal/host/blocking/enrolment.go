package blocking

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// enrolmentPollInterval is the mean time between two checks for a recent commit, and the timeout of a renewal.
	enrolmentPollInterval    = 10 * time.Minute
	enrolmentRenewalInterval = schema.MinAbsence / 4
)

// MaintainEnrolment keeps the host from counting as absent until ctx is done, and then returns nil, or until
// Close, and then returns ErrClosed. It logs a request only if the client has committed none as the host since its start, or for six hours.
func (c *Client) MaintainEnrolment(ctx context.Context) error {
	if c.getHostKey() == nil {
		return ErrNoHostKey
	}
	boundContext, cancel := c.bindContext(ctx)
	defer cancel()
	renewWhileIdle(boundContext, func() bool { return c.hasHostCommit.Swap(false) }, c.renewEnrolment)
	if ctx.Err() == nil {
		return ErrClosed
	}
	return nil
}

// renewWhileIdle calls renew at each poll, unless takeCommit has returned true within enrolmentRenewalInterval.
func renewWhileIdle(ctx context.Context, takeCommit func() bool, renew func(context.Context)) {
	var renewAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(enrolmentPollInterval/2 + rand.N(enrolmentPollInterval)):
		}
		if takeCommit() {
			renewAt = time.Now().Add(enrolmentRenewalInterval)
		} else if time.Now().After(renewAt) {
			renew(ctx)
		}
	}
}

func (c *Client) renewEnrolment(ctx context.Context) {
	callCtx, cancel := context.WithTimeout(ctx, enrolmentPollInterval)
	defer cancel()
	head, err := c.getRecentHead(callCtx)
	if err == nil && head.Seal.StateVersion > 1 {
		_, err = c.executeAsHost(callCtx, &schema.RenewEnrolment{}, checkCommit)
	}
	if err != nil && ctx.Err() == nil {
		c.config.Logger.Warn("cannot renew the host's enrolment", "error", err)
	}
}

// IsHostKeyDenied reports whether f+1 members deny the host key a read before f+1 serve it. An ordinary read would
// end with the first reply, which a lying member can give to any key.
func (c *Client) IsHostKeyDenied(ctx context.Context) bool {
	head, err := c.GetHead(ctx)
	if err == nil {
		err = newCall(c, &protocol.GetReceipt{Index: head.Size - 1}, func(*protocol.Committed) error {
			return schema.Refuse(schema.Conflict, "it serves the host key")
		}).run(ctx)
	}
	return IsRejected(err, schema.Unauthorized)
}
