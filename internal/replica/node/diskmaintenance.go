package node

import (
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/signing"
)

const (
	// maxUncompressedEntries take about 80 MiB of memory.
	maxUncompressedEntries = 200_000
	// scrubTileCount tiles are verified per maintenance run: 120 million entries in about 4 hours.
	scrubTileCount = 64
)

// The diskMaintenance does the background work on the disk: it compresses the log, saves heads
// and signed CRLs, and finds damage.
type diskMaintenance struct {
	env.Env
	keys        *keystore.Store
	isBusy      func() bool
	executor    *ordering.Executor
	publisher   *commit.Publisher
	evidence    *commit.EvidenceStore
	revocations *signing.RevocationCache

	maintaining      bool
	savedPublication *ledger.SignedPublication
	compressedSize   int64
	nextScrub        time.Duration
}

// mayDeferCompression reports whether a backlog goes first. New entries are durable in the log's journal.
func (c *diskMaintenance) mayDeferCompression() bool {
	// The end of a backfill cannot wait: a recovery counts only complete logs as sources, and the requests of a halted cluster never drain.
	return c.isBusy() && !c.Ledger.Log.HasUnsavedFills() && c.executor.GetSize()-c.compressedSize < maxUncompressedEntries
}

// updateThrottle slows a running compression that would not start now.
func (c *diskMaintenance) updateThrottle() {
	c.Ledger.Log.Throttle.Set(c.maintaining && c.mayDeferCompression())
}

func (c *diskMaintenance) maintainLog() {
	c.publisher.SaveHeads()
	if c.maintaining {
		return
	}
	c.maintaining = true
	compress := !c.mayDeferCompression()
	size := c.executor.GetSize()
	scrub := c.Scheduler.Now() >= c.nextScrub
	publication := c.findUnsavedPublication()
	var passCompleted, isPublicationSaved bool
	var err error
	c.Scheduler.Go(sched.Urgent, func() {
		if compress {
			err = c.Ledger.Log.Maintain()
		}
		if err == nil && publication != nil {
			err = c.Ledger.SavePublication(publication)
			if isPublicationSaved = err == nil; disk.IsFull(err) {
				err = nil // A long CRL may not fit while the log still does. The next run retries.
			}
		}
		if err == nil && scrub {
			passCompleted, err = c.Ledger.Log.Scrub(scrubTileCount)
		}
	}, func() {
		c.maintaining = false
		if c.updateThrottle(); compress {
			c.compressedSize = size
		}
		if isPublicationSaved {
			c.savedPublication = publication
		}
		if !c.StopOnError(err) && passCompleted {
			c.nextScrub = c.Scheduler.Now() + env.ScrubPassPause
		}
	})
}

// findUnsavedPublication returns the served publication, or nil if it is the stored one.
func (c *diskMaintenance) findUnsavedPublication() *ledger.SignedPublication {
	if latest := c.revocations.GetLatest(); latest != c.savedPublication {
		return latest
	}
	return nil
}

// flushLog does what the next maintainLog would, so that a start after a clean stop serves the same checkpoint and CRL.
func (c *diskMaintenance) flushLog() (err error) {
	c.Ledger.Log.Throttle.Set(false)
	if heads := c.publisher.CollectHeads(); heads.Committed != nil {
		err = c.Ledger.SaveHeads(heads)
	}
	if err == nil {
		err = c.Ledger.Log.Maintain()
	}
	if publication := c.findUnsavedPublication(); err == nil && publication != nil {
		err = c.Ledger.SavePublication(publication)
	}
	if disk.IsFull(err) {
		return nil // the journal holds every entry
	}
	return err
}

// scrubSmallFiles restores from memory the files that start-up reads whole. It runs on the loop, so
// that it overlaps with none of their writes.
func (c *diskMaintenance) scrubSmallFiles() {
	c.publisher.RequestRewrite()
	err := errors.Join(c.Ledger.ScrubChain(c.GetChain()), c.evidence.Scrub())
	c.StopOnError(errors.Join(err, c.Ledger.RunScrub("secrets in the key directory", c.keys.Scrub)))
	c.StopOnError(c.Ledger.RunScrub("chain in the key directory", func() (bool, error) { return c.keys.ScrubChain(c.GetChain()) }))
}
