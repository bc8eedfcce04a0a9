package acme

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

// diskTimeout bounds how long one operation on the account directory holds Server.mutex.
const diskTimeout = 10 * time.Second

var errDiskTimeout = fmt.Errorf("an operation on the ACME account directory has been pending for over %v", diskTimeout)

// A diskGuard runs the operations on the account directory one at a time, so that a hung volume stops no order.
type diskGuard struct {
	logger *slog.Logger
	// isOverdue is set from a timeout until that operation and its rollback have ended.
	isOverdue atomic.Bool
}

// runOperation returns the result of operation, or errDiskTimeout. An operation that has timed out continues,
// and is followed by rollback unless that is nil. Calls fail at once meanwhile. The caller holds Server.mutex.
func (g *diskGuard) runOperation(operation, rollback func() error) error {
	if g.isOverdue.Load() {
		return errDiskTimeout
	}
	result, timedOut := make(chan error), make(chan struct{})
	go func() {
		select {
		case result <- operation():
		case <-timedOut:
			defer g.isOverdue.Store(false)
			if rollback == nil {
				return
			}
			if err := rollback(); err != nil {
				g.logger.Warn("cannot roll back a write of ACME accounts that has timed out", "error", err)
			}
		}
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(diskTimeout):
		g.isOverdue.Store(true)
		close(timedOut)
		return errDiskTimeout
	}
}
