package replica

import (
	"context"
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
)

const (
	spaceProbeInterval = 2 * time.Second
	// minFreeSpace is what the data directory must accept before a read-only replica starts again.
	minFreeSpace = 16 << 20
)

var errSpaceFreed = errors.New("the disk has free space again")

// handleFailure ends the process, unless only a lack of space has stopped the node. It then serves
// reads, and stops with errSpaceFreed once both directories accept writes.
func (p *process) handleFailure(err error, keys, data disk.FS) {
	if !disk.IsFull(err) {
		p.stop(err)
		return
	}
	p.background.Go(func() {
		p.logger.Error("serving only reads until the disk has free space", "error", err)
		p.stop(waitForSpace(p.ctx, keys, data))
	})
}

// waitForSpace returns errSpaceFreed once both directories accept writes, or nil once ctx is done.
func waitForSpace(ctx context.Context, keys, data disk.FS) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(spaceProbeInterval):
		}
		if disk.ProbeWrite(keys, 1) == nil && disk.ProbeWrite(data, minFreeSpace) == nil {
			return errSpaceFreed
		}
	}
}
