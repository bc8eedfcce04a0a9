package trust

import (
	"context"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/names"
)

// quorumPollInterval separates the polls of a client whose syncs do not confirm its CRL.
const quorumPollInterval = time.Second

// A Follower knows until when the CRL of Client was the latest. A sync confirms that, or else a poll of a quorum, since a
// revoked controller may not sync and must still publish its own revocation. It is safe for concurrent use.
type Follower struct {
	Client *blocking.Client

	mutex       sync.Mutex
	confirmedAt time.Time
}

// Run returns when ctx ends.
func (f *Follower) Run(ctx context.Context) {
	go f.Client.WatchListState(ctx, func() {}) // The client fetches the CRL only while that is watched.
	f.Client.FollowRSALists()
	wait.UntilWithContext(ctx, f.pollQuorum, quorumPollInterval)
}

func (f *Follower) pollQuorum(ctx context.Context) {
	if list, isCurrent := f.Client.RevocationList(); list == nil || isCurrent {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxListAge)
	defer cancel()
	core := f.Client.Core()
	// Former members must not form the quorum.
	if _, err := blocking.Await(ctx, f.Client, core.Reader.GetChain); err != nil {
		return
	}
	startedAt := time.Now()
	if _, err := blocking.Await(ctx, f.Client, core.Revocations.PollLatest); err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.advanceConfirmation(startedAt)
	}
}

// advanceConfirmation requires the mutex.
func (f *Follower) advanceConfirmation(confirmedAt time.Time) {
	if confirmedAt.After(f.confirmedAt) {
		f.confirmedAt = confirmedAt
	}
}

// getList returns the held CRL, which has every revocation before confirmedAt. That is zero before the first confirmation.
func (f *Follower) getList() (list *revocation.List, confirmedAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	list, isCurrent := f.Client.RevocationList()
	if isCurrent {
		f.advanceConfirmation(now.Add(-names.MaxStaleness))
	}
	return list, f.confirmedAt
}

// isSynced reports whether a quorum has answered a sync in the last 5 seconds. The CRL that it announces may be on its way.
func (f *Follower) isSynced() bool {
	_, err := f.Client.Core().Lookups.Lookup(names.RevocationListQuery)
	return err == nil
}

// DependsOnPolls reports whether a poll has confirmed the CRL in the last 5 seconds, and no sync has.
func (f *Follower) DependsOnPolls() bool {
	_, confirmedAt := f.getList()
	return !f.isSynced() && time.Since(confirmedAt) < names.MaxStaleness
}
