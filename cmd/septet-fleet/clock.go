package main

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/sched"
)

// An offsetClock is a Scheduler whose wall clock is wrong by the duration in a file.
type offsetClock struct {
	sched.Scheduler
	path   string
	offset atomic.Int64
}

// WallTime is safe for concurrent use.
func (c *offsetClock) WallTime() time.Time {
	return c.Scheduler.WallTime().Add(time.Duration(c.offset.Load()))
}

// readOffset keeps the previous offset after an error. A missing file means no offset.
func (c *offsetClock) readOffset() error {
	text, err := os.ReadFile(c.path)
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte("0")
	} else if err != nil {
		return err
	}
	offset, err := time.ParseDuration(strings.TrimSpace(string(text)))
	if err == nil {
		c.offset.Store(int64(offset))
	}
	return err
}
