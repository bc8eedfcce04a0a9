package logstore

import (
	"io/fs"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// Each write to a file of a slowDirectory takes a millisecond.
type slowDirectory struct{ disk.FS }

type slowFile struct{ disk.File }

func (d slowDirectory) Create(name string, mode fs.FileMode) (disk.File, error) {
	file, err := d.FS.Create(name, mode)
	return slowFile{file}, err
}

func (d slowDirectory) Sub(name string) (disk.FS, error) {
	subdirectory, err := d.FS.Sub(name)
	return slowDirectory{subdirectory}, err
}

func (f slowFile) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(time.Millisecond)
	return f.File.WriteAt(data, offset)
}

func TestThrottleSlowsMaintainUnlessAppendWaitsForIt(t *testing.T) {
	// An encoder has a channel, which is unusable outside the bubble that has created it. Two collections empty the pool.
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		measureMaintain := func(isThrottled bool, pendingBytes int64) time.Duration {
			store := openStore(t, slowDirectory{memdisk.New(1)})
			testutil.RequireErrorIs(t, appendUntil(store, 8*TileWidth), nil)
			store.window.Load().pendingBytes = pendingBytes
			store.Throttle.Set(isThrottled)
			start := time.Now()
			testutil.RequireErrorIs(t, store.Maintain(), nil)
			return time.Since(start)
		}
		unthrottled := measureMaintain(false, maxPendingBytes)
		if duration := measureMaintain(true, maxPendingBytes); duration <= unthrottled {
			t.Errorf("at maxPendingBytes Maintain takes %v, expected more than %v", duration, unthrottled)
		}
		if duration := measureMaintain(true, maxPendingBytes+1); duration != unthrottled {
			t.Errorf("above maxPendingBytes Maintain takes %v, expected %v", duration, unthrottled)
		}
	})
}
