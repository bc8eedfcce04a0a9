package acme

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// accountTimeout bounds a change of an account, which otherwise lasts while its client waits. It is below the listener's write timeout.
	accountTimeout = 50 * time.Second
	// maintenanceTimeout bounds any other operation on the account directory.
	maintenanceTimeout = 10 * time.Second
)

// errDiskRequired makes the Server repeat a request once it has acquired the diskGuard.
var errDiskRequired = errors.New("the request needs the account directory")

// A diskGuard runs the operations on the account directory one at a time and without Server.mutex, so that a slow or hung
// volume delays only the requests that need it. Only its holder changes which accounts a binding has.
type diskGuard struct {
	logger      *slog.Logger
	serverMutex *sync.Mutex
	// semaphore is full from acquire until release, and until an abandoned operation has ended.
	semaphore  chan struct{}
	acquiredAt atomic.Pointer[time.Time]
	// abandoned, unless nil, is closed when the holder's abandoned operation and its rollback have ended.
	abandoned chan struct{}
}

// acquire waits until the present holder has had the guard for timeout, so calls fail at once while the volume hangs.
// With a timeout of 0 it does not wait, and the caller may hold Server.mutex.
func (g *diskGuard) acquire(ctx context.Context, timeout time.Duration) error {
	for {
		select {
		case g.semaphore <- struct{}{}:
			g.acquiredAt.Store(new(time.Now()))
			return nil
		default:
		}
		var heldFor time.Duration
		if acquiredAt := g.acquiredAt.Load(); acquiredAt != nil {
			heldFor = time.Since(*acquiredAt)
		}
		if heldFor >= timeout || ctx.Err() != nil {
			return fmt.Errorf("an operation on the ACME account directory has been pending for %v", heldFor.Round(time.Second))
		}
		select {
		case g.semaphore <- struct{}{}:
			g.acquiredAt.Store(new(time.Now()))
			return nil
		case <-time.After(timeout - heldFor):
		case <-ctx.Done():
		}
	}
}

func (g *diskGuard) release() {
	releaseSemaphore := func() {
		g.acquiredAt.Store(nil)
		<-g.semaphore
	}
	if abandoned := g.abandoned; abandoned != nil {
		g.abandoned = nil
		go func() { <-abandoned; releaseSemaphore() }()
	} else {
		releaseSemaphore()
	}
}

// runOperation returns the result of operation, or abandons it after timeout or with ctx. It then continues, and is followed by
// rollback unless that is nil; the caller must start no other. The caller holds the guard and Server.mutex, which is unlocked meanwhile.
func (g *diskGuard) runOperation(ctx context.Context, timeout time.Duration, operation, rollback func() error) error {
	g.serverMutex.Unlock()
	defer g.serverMutex.Lock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, isAbandoned, ended := make(chan error), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		select {
		case result <- operation():
		case <-isAbandoned:
			if rollback == nil {
				return
			}
			if err := rollback(); err != nil {
				g.logger.Warn("cannot roll back an abandoned write of ACME accounts", "error", err)
			}
		}
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		g.abandoned = ended
		close(isAbandoned)
		return fmt.Errorf("wait for the ACME account directory: %w", ctx.Err())
	}
}
