package blocking

import (
	"context"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The state forgets a committed request when it expires, so a refusal as expired does not say whether
// the request has committed. This file decides their outcome, and headcheck.go keeps them rare.

// maxSearchedEntries bounds the entries that are read to decide the outcome of one request.
const maxSearchedEntries = 64

// newOutcomeUnknownError returns the error for a request that was sent. It keeps only the text of a cause
// that is no *UnavailableError, since a *RejectedError in it would say that the log is unchanged.
func (c *Client) newOutcomeUnknownError(request *schema.Request, cause error) error {
	if _, isUnavailable := errors.AsType[*UnavailableError](cause); !isUnavailable {
		cause = c.newUnavailableError(errors.New(cause.Error()), nil, 0)
	}
	unknown := &OutcomeUnknownError{Request: request, Cause: cause}
	if unconfirmed, isUnconfirmed := errors.AsType[*unconfirmedRejectionError](cause); isUnconfirmed {
		unknown.Rejection = unconfirmed.rejection
	}
	return unknown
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
