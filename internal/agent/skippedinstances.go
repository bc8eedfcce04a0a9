package agent

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/schema"
)

const (
	skippedFileName       = "skipped-instances.json"
	skippedSaveRetryDelay = 30 * time.Second
)

// skippedInstances stores the rejected or newly added instances that have no usable certificate, so that
// they do not block a caller's other SVIDs after a restart without a quorum.
type skippedInstances struct {
	// initial has the names that the file had at the start. It is immutable.
	initial map[schema.InstanceName]bool
	current atomic.Pointer[[]schema.InstanceName]
	// saveTask writes current, so that a hung disk blocks no reload. It is nil without a state directory.
	saveTask *workqueue.Task
}

func loadSkippedInstances(stateDirectory string, logger *slog.Logger) *skippedInstances {
	s := &skippedInstances{initial: map[schema.InstanceName]bool{}}
	if stateDirectory == "" {
		return s
	}
	var names []schema.InstanceName
	path := filepath.Join(stateDirectory, skippedFileName)
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &names)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the skipped instances; the Workload API awaits them again", "path", path, "error", err)
	}
	for _, name := range names {
		s.initial[name] = true
	}
	s.current.Store(&names)
	s.saveTask = workqueue.New(1).NewTask(func() {
		data, _ := json.Marshal(s.current.Load()) // It has only strings.
		if err := disk.WritePath(path, data, 0o600); err != nil {
			logger.Warn("cannot store the skipped instances", "path", path, "error", err)
			s.saveTask.ScheduleAfter(skippedSaveRetryDelay)
		}
	})
	return s
}

// storeNames writes names in the background if they have changed.
func (s *skippedInstances) storeNames(names []schema.InstanceName) {
	if s.saveTask != nil && !slices.Equal(*s.current.Swap(&names), names) {
		s.saveTask.Schedule()
	}
}
