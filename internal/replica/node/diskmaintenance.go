package node

import (
	"errors"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxUncompressedEntries take about 80 MiB of memory.
	maxUncompressedEntries = 200_000
	// scrubTileCount tiles are verified per maintenance run: 120 million entries in about 4 hours.
	scrubTileCount = 64
	scrubPassPause = 10 * time.Second
)

// The diskMaintenance does the background work on the disk: it compresses the log, saves heads,
// and finds damage.
type diskMaintenance struct {
	*Node
	maintaining               bool
	savedHead, savedPublished *schema.Head
	// areHeadsDue forces a rewrite of the heads, which have no checksum.
	areHeadsDue    bool
	compressedSize int64
	nextScrub      time.Duration
}

func (c *diskMaintenance) restore(stored *ledger.Stored) {
	c.savedHead, c.savedPublished = stored.Head, stored.Published
}

func (c *diskMaintenance) maintain() {
	if c.maintaining {
		return
	}
	c.maintaining = true
	// New entries are durable in the log's journal. Their compression can wait for a backlog to drain.
	isIdle := !c.intake.isBusy()
	compress := isIdle || c.executor.tree.Size-c.compressedSize >= maxUncompressedEntries
	if compress {
		c.compressedSize = c.executor.tree.Size
	}
	head, published := c.committer.head, c.publisher.head
	heads := &ledger.Heads{Committed: head, Published: published, Cosigned: c.committer.listNewestCosigned()}
	saveHeads := head != nil && (head != c.savedHead || published != c.savedPublished || c.areHeadsDue)
	c.areHeadsDue = false
	scrub := isIdle && c.scheduler.Now() >= c.nextScrub
	var passCompleted bool
	var err error
	c.scheduler.Go(sched.Urgent, func() {
		if compress {
			err = c.ledger.Log.Maintain()
		}
		if err == nil && saveHeads {
			err = c.ledger.SaveHeads(heads)
		}
		if err == nil && scrub {
			passCompleted, err = c.ledger.Log.Scrub(scrubTileCount)
		}
	}, func() {
		c.maintaining, c.savedHead, c.savedPublished = false, head, published
		if c.succeeded(err) && passCompleted {
			c.nextScrub = c.scheduler.Now() + scrubPassPause
		}
	})
}

// scrubSmallFiles restores from memory the files that start-up reads whole. It runs on the loop, so
// that it overlaps with none of their writes.
func (c *diskMaintenance) scrubSmallFiles() {
	c.areHeadsDue = true
	err := errors.Join(c.ledger.ScrubChain(c.chain), c.evidence.scrub())
	c.succeeded(errors.Join(err, c.ledger.RunScrub("secrets in the key directory", c.keys.Scrub)))
	if !c.consensus.writing {
		scrubViewMark := func() (bool, error) { return keystore.ScrubViewMark(c.config.KeyDirectory, c.consensus.viewMark) }
		c.succeeded(c.ledger.RunScrub("view in the key directory", scrubViewMark))
	}
}
