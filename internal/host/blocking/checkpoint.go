package blocking

import (
	"context"
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// GetCheckpoint returns a head with an origin signature, which stock note verifiers require. It is
// at least as large as that of GetHead while a quorum can sign, and otherwise the largest on offer.
func (c *Client) GetCheckpoint(ctx context.Context) (*schema.Head, error) {
	committed, err := c.GetHead(ctx)
	if err != nil || committed.OriginSignature != nil {
		return committed, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var largest *schema.Head
	err = newCall(c, &protocol.GetCheckpoint{}, func(reply *protocol.CheckpointReply) error {
		if reply.OriginSignature == nil {
			return errors.New("checkpoint has no origin signature")
		}
		if err := c.Chain().VerifyHead(&reply.Head); err != nil {
			return err
		}
		if largest == nil {
			time.AfterFunc(statusTimeout, cancel)
		}
		if largest == nil || reply.Size > largest.Size {
			largest = &reply.Head
		}
		if largest.Size < committed.Size {
			return schema.Refuse(schema.Unavailable, "checkpoint has size %d, expected at least %d", reply.Size, committed.Size)
		}
		return nil
	}).run(ctx)
	if largest == nil {
		return nil, err
	}
	return largest, nil
}
