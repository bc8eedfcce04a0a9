package env

import (
	"io"
	"log/slog"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/verify"
)

const (
	// TickInterval drives the timers of consensus and of the leader's monitor.
	TickInterval = 10 * time.Millisecond
	// PollInterval drives announcements, retransmission and renewal.
	PollInterval = 100 * time.Millisecond
	// MaintenanceInterval drives the background work on the disk.
	MaintenanceInterval = time.Second
	// ScrubPassPause separates two passes of a scrub.
	ScrubPassPause = 10 * time.Second
)

// An Env is what every component of one replica runs on.
type Env struct {
	// Name is the replica's member name.
	Name string
	// Scheduler drops all callbacks once the replica has stopped.
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	// Random is read on the loop only.
	Random io.Reader
	// Ledger is appended to only through the executor of package ordering.
	Ledger *ledger.Ledger
	// GetChain returns the verified, durable epoch chain, which is immutable.
	GetChain func() *verify.Chain
	// StopOnError stops the replica permanently if err is not nil, and reports whether it was not.
	StopOnError func(err error) bool
	IsStopped   func() bool
}

// IsDue reports whether the time *next has come, and if so moves it to interval from now.
func (e *Env) IsDue(next *time.Duration, interval time.Duration) bool {
	now := e.Scheduler.Now()
	if now < *next {
		return false
	}
	*next = now + interval
	return true
}
