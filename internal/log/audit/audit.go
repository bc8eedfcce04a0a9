// Package audit checks the log without trusting any replica, given the genesis hash and a source.
//
// A pass collects the heads of the sources, of the members and of files, proves that each is a
// prefix of the largest served head, and replays the new entries with every signature check. It
// succeeds only if a quorum of members attests that this head is the latest.
//
// Invariants: misbehaviour is reported only with evidence that verifies offline, and stays
// reported while that file exists. Whatever could not be checked is an error of its own, never a
// success. The saved state is always a replayed prefix of a committed head.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// saveInterval bounds the work that a crash loses, and so the alerts that are repeated after it.
const saveInterval = time.Minute

var (
	// ErrMisbehaviour reports proof of a fork, of an invalid entry or of a Loss.
	ErrMisbehaviour = errors.New("the log is proven faulty")
	// ErrIncomplete reports entries or heads that could not be checked.
	ErrIncomplete = errors.New("the audit is incomplete")
)

// Config configures an Auditor.
type Config struct {
	Client *logclient.Client
	// Directory holds the saved state, the search index and the evidence.
	Directory string
	// MayShareDirectory lets Open succeed while another Auditor has Directory open. This one then starts from the saved state,
	// and stores only evidence. Open ignores it with WatchedServices, AcceptedGapEnd or AcceptedRecoveries, which need a state of their own.
	MayShareDirectory bool
	// HeadPaths are checkpoints, receipts and directories of them. Each pass reads them again.
	HeadPaths []string
	// CachedHeads has the result of ReadHeadFile for those HeadPaths that can be read only once, such as pipes.
	CachedHeads map[string][]byte
	// WatchedServices are patterns of services whose certificates cause an Alert.
	WatchedServices []string
	// SkipMembers leaves out the members' heads and attestations, so the audited head may be old.
	SkipMembers bool
	// AcceptedGapEnd is an index before which the operator lets pruned entries go unchecked.
	AcceptedGapEnd int64
	// AcceptedRecoveries holds the generations of recoveries whose signers the operator knows to have been the admins.
	AcceptedRecoveries []uint64
	// OnEvent gets an Alert, Gap, Progress, Warning, Loss or Misbehaviour. Calls do not overlap.
	OnEvent func(Event)
	// GetOutputError, if not nil, reports an event that OnEvent could not deliver. No state is saved after that,
	// so the next run repeats the event.
	GetOutputError func() error
}

// An Auditor is an open state directory. It is not safe for concurrent use.
type Auditor struct {
	Config
	directory disk.Directory
	// lock and index are nil if another Auditor has the directory open.
	lock  io.Closer
	index *indexWriter

	// chain verifies head, and view is the state after a prefix of head. All are nil at first.
	chain *verify.Chain
	head  *schema.Head
	view  *state.View
	// machine is at view between passes, unless failure is set.
	machine *state.Machine
	failure error
	// firstIndex starts the entries that have been replayed without a gap.
	firstIndex int64
	// unexpiredGapAge is the log age at firstIndex, or 0 once the entries before that have expired or the operator has accepted the gap.
	unexpiredGapAge time.Duration
	// adminTerms ends at view. Only the last one is saved.
	adminTerms []adminTerm
	// unconfirmed holds heads of a quorum that were larger than any served tree, and those of keepPassedBoundaries and keepUnexplainedHead.
	unconfirmed []schema.Head
	// isCatchingUp is set until a replay first reaches the head of the sources.
	isCatchingUp bool
	// pendingAlertCount counts the alerts that no Summary has reported.
	pendingAlertCount int64

	// savedAt is zero until there is a state file, so a search works soon after the first start.
	savedAt time.Time
	isDirty bool
}

// Open creates or resumes the state in config.Directory, and locks it.
func Open(config Config) (_ *Auditor, err error) {
	a := &Auditor{Config: config, isCatchingUp: true}
	a.directory, err = disk.MakeDirectory(config.Directory)
	if err != nil {
		return nil, err
	}
	a.lock, err = a.directory.Lock()
	if errors.Is(err, disk.ErrLocked) && config.MayShareDirectory {
		return a, a.openShared(err)
	}
	if err != nil {
		return nil, err
	}
	err = a.load()
	if err == nil {
		a.index, err = openIndexWriter(a.directory, a.getSize())
	}
	if err != nil {
		return nil, errors.Join(err, a.lock.Close())
	}
	return a, nil
}

// Close saves the state and releases the directory.
func (a *Auditor) Close() error {
	if a.isShared() {
		return a.checkOutput()
	}
	return errors.Join(a.save(), a.lock.Close())
}

// getSize returns the number of entries that are behind the Auditor.
func (a *Auditor) getSize() int64 {
	if a.view == nil {
		return 0
	}
	return a.view.LogSize()
}

// RunPass audits the log up to its latest head. An error that matches ErrMisbehaviour is final.
// After one that matches ErrIncomplete, a later pass may succeed.
func (a *Auditor) RunPass(ctx context.Context) (*Summary, error) {
	if err := cmp.Or(a.failure, a.checkStoredEvidence()); err != nil {
		return nil, err
	}
	summary := new(Summary)
	var err error
	// A source that prunes during the pass has a later head, which justifies that.
	a.Client.Retry(ctx, func() bool {
		err = a.auditLatest(ctx, summary)
		return !logclient.IsPruned(err)
	})
	if errors.Is(err, logclient.ErrUnavailable) && !errors.Is(err, ErrIncomplete) {
		err = fmt.Errorf("%w after %d entries: %w", ErrIncomplete, a.getSize(), err)
	}
	if saveErr := a.saveIfDue(); saveErr != nil {
		return nil, saveErr
	}
	if err == nil && a.isShared() {
		err = a.waitForSharedIndex(ctx, sharedIndexTimeout)
	}
	if err != nil {
		return nil, err
	}
	summary.Tree, summary.Epoch, summary.FirstIndex = a.head.Tree, a.chain.Epoch(), a.firstIndex
	summary.AlertCount, a.pendingAlertCount = a.pendingAlertCount, 0
	a.isDirty = a.isDirty || summary.AlertCount > 0
	return summary, nil
}

// auditLatest replays what the sources serve even if the pass is then incomplete.
func (a *Auditor) auditLatest(ctx context.Context, summary *Summary) error {
	files, unreadableErr, err := a.readHeadFiles()
	if err != nil {
		return err
	}
	logEnd, witnesses, err := a.collectHeads(ctx, files)
	if err != nil {
		return err
	}
	a.warnAboutOldSources(logEnd)
	remaining, err := a.checkRecoveries(ctx, logEnd.Tree, witnesses, summary)
	if err != nil {
		a.keepPassedBoundaries(ctx, logEnd.Tree, witnesses)
		return err
	}
	compared, err := a.compareHeads(ctx, logEnd, remaining)
	if err != nil {
		return err
	}
	if compared.extendsPrevious {
		if err := a.replayRetained(ctx, logEnd.Tree, summary); err != nil {
			return err
		}
		if a.isCatchingUp {
			a.isCatchingUp, a.isDirty = false, true
		}
	}
	if err := errors.Join(unreadableErr, compared.unresolvedErr, logEnd.FreshnessErr, a.checkGapExpiry()); err != nil {
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	summary.Consistent = compared.consistent
	return nil
}
