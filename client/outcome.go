package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The state forgets a committed request when it expires, so a refusal as expired does not say whether
// the request has committed. This file keeps such refusals rare, and decides their outcome.

// maxSearchedEntries bounds the entries that are read to decide the outcome of one request.
const maxSearchedEntries = 64

// newOutcomeUnknownError returns the error for a request that was sent. It keeps only the text of a cause
// that is no *UnavailableError, since a *RejectedError in it would say that the log is unchanged.
func (c *Client) newOutcomeUnknownError(request *schema.Request, cause error) error {
	if _, isUnavailable := errors.AsType[*UnavailableError](cause); !isUnavailable {
		cause = c.newUnavailableError(errors.New(cause.Error()), nil, 0)
	}
	return &OutcomeUnknownError{Request: request, Cause: cause}
}

// resolveExpiry decides the outcome of a request that was sent after sentHead, and rejected as expired.
// It returns the request's receipt, rejection if the call has not changed the log, or an *OutcomeUnknownError.
func (c *Client) resolveExpiry(ctx context.Context, sentHead *schema.Head, request *schema.Request, check commitCheck, rejection error) (*schema.Receipt, error) {
	receipt, err := c.searchLog(ctx, sentHead, request)
	if receipt != nil {
		if err = check(c.Chain(), request, &protocol.Committed{Receipt: *receipt}); err == nil {
			return receipt, nil
		}
		err = fmt.Errorf("the request has committed at index %d, and expired before its certificate arrived", receipt.Index)
	}
	if err != nil {
		return nil, c.newOutcomeUnknownError(request, err)
	}
	return nil, rejection
}

// searchLog returns the receipt of request if it follows start, or nil if the log's age has passed its expiry without it.
func (c *Client) searchLog(ctx context.Context, start *schema.Head, request *schema.Request) (_ *schema.Receipt, err error) {
	id, head := request.ID(c.config.GenesisHash), start
	for index, age := start.Size, start.Seal.Age; age <= request.Expiry; index++ {
		if index == head.Size {
			if head, err = c.getLargerHead(ctx, index); err != nil {
				return nil, err
			}
		}
		if head.Size-start.Size > maxSearchedEntries {
			return nil, fmt.Errorf("the request expired before its result arrived, and may have committed at an index from %d on", start.Size)
		}
		receipt, entry, err := c.GetReceipt(ctx, index)
		if err != nil {
			return nil, err
		}
		if seal, isSeal := entry.(*schema.Seal); isSeal {
			age = seal.Age
		} else if logged := schema.RequestOf(entry); logged != nil && logged.ID(c.config.GenesisHash) == id {
			return receipt, nil
		}
	}
	return nil, nil
}

// A headCheck is the state of replaceOldHead.
type headCheck struct {
	fetches singleflight.Group
	// dueAt is the boot time of the earliest next check.
	dueAt atomic.Int64
}

// replaceOldHead asks up to f+1 members for a later head if the client's seems to have used up half of a
// request's validity, so that a stale or lying replica cannot make requests expire. The wall clock
// only decides whether to ask: a wrong one costs f+1 calls in each quarter of the validity.
func (c *Client) replaceOldHead(ctx context.Context) {
	checkTime := func() error {
		if sealTime := c.Head().Seal.Time.Time(); time.Since(sealTime).Abs() > c.config.Validity/2 {
			return schema.Refuse(schema.Expired, "latest head is dated %v", sealTime)
		}
		return nil
	}
	if checkTime() == nil || sched.BootTime() < time.Duration(c.headCheck.dueAt.Load()) {
		return
	}
	done := c.headCheck.fetches.DoChan("", func() (any, error) {
		fetchContext, cancel := context.WithTimeout(c.lifetime, statusTimeout)
		defer cancel()
		err := c.fetchChain(fetchContext, checkTime)
		c.headCheck.dueAt.Store(int64(sched.BootTime() + c.config.Validity/4))
		return nil, err
	})
	select {
	case <-done: // After an error the client holds the latest head that it can get.
	case <-ctx.Done():
	}
}
