package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/schema"
)

const (
	skippedFileName       = "skipped-instances.json"
	skippedSaveRetryDelay = 30 * time.Second
)

// skippedInstances stores the rejected or newly added instances in whose place a later one is a caller's default SVID,
// so that they do not block that SVID after a restart without a quorum.
type skippedInstances struct {
	// initial has the names that the file had at the start. It is immutable.
	initial map[schema.InstanceName]bool
	// path is empty without a state directory.
	path   string
	logger *slog.Logger
	// writeFile is replaced in tests.
	writeFile func(path string, data []byte, mode fs.FileMode) error
	// saveTask runs saveNames, so that a hung disk blocks no reload. Only that function uses savedNames.
	saveTask   *workqueue.Task
	savedNames []schema.InstanceName

	// mutex also guards the svidRecord of each instance.
	mutex sync.Mutex
	names []schema.InstanceName
	// saved, unless nil, is closed when the save of names has ended, or stopTimeout after their change.
	saved <-chan struct{}
	// saveCallbacks are called when the next save ends.
	saveCallbacks []context.CancelFunc
}

// An svidStatus is what skippedInstances needs to know of an instance.
type svidStatus uint8

const (
	svidUsable svidStatus = iota + 1
	svidAwaited
	// svidSkippable is that of a rejected or newly added instance without a usable certificate.
	svidSkippable
)

// An svidRecord is the latest status of an instance, with skippedInstances.saved as of its change.
type svidRecord struct {
	status svidStatus
	saved  <-chan struct{}
}

func loadSkippedInstances(stateDirectory string, logger *slog.Logger) *skippedInstances {
	s := &skippedInstances{initial: map[schema.InstanceName]bool{}, logger: logger, writeFile: disk.WritePath}
	s.saveTask = workqueue.New(1).NewTask(s.saveNames)
	if stateDirectory == "" {
		return s
	}
	s.path = filepath.Join(stateDirectory, skippedFileName)
	data, err := os.ReadFile(s.path)
	if err == nil {
		err = json.Unmarshal(data, &s.names)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the skipped instances; the Workload API awaits them again", "path", s.path, "error", err)
	}
	for _, name := range s.names {
		s.initial[name] = true
	}
	s.savedNames = s.names
	return s
}

// observeRejections records the rejections that no call of the Workload API has observed, and stores the skipped instances in the background.
func (a *agent) observeRejections() {
	a.skipped.mutex.Lock()
	defer a.skipped.mutex.Unlock()
	a.skipped.recordInstances(a.instanceSet.Load())
}

// saveSVIDStatus waits at most stopTimeout until the file reflects the status of i, so that a restart does not undo what a caller has seen.
func (i *instance) saveSVIDStatus() {
	s := i.agent.skipped
	s.mutex.Lock()
	if i.observeSVIDStatus() != i.svidRecord.status {
		s.recordInstances(i.agent.instanceSet.Load())
	}
	saved := i.svidRecord.saved
	s.mutex.Unlock()
	if saved != nil {
		<-saved
	}
}

// recordInstances updates names and each svidRecord, and schedules the save. The caller holds the mutex.
func (s *skippedInstances) recordInstances(set *instanceSet) {
	statuses := make([]svidStatus, len(set.instances))
	for index, i := range set.instances {
		if i.service.Workload != nil {
			statuses[index] = i.observeSVIDStatus()
		}
	}
	hasLaterSVID := func(index int) bool {
		for laterIndex := index + 1; laterIndex < len(statuses); laterIndex++ {
			if statuses[laterIndex] == svidUsable && set.hasCommonCaller(index, laterIndex) {
				return true
			}
		}
		return false
	}
	var names []schema.InstanceName
	for index, i := range set.instances {
		if name := i.service.InstanceName(); statuses[index] == svidSkippable && (hasLaterSVID(index) || slices.Contains(s.names, name)) {
			names = append(names, name)
		}
	}
	if !slices.Equal(names, s.names) {
		save, endSave := context.WithTimeout(context.Background(), stopTimeout)
		s.names, s.saved, s.saveCallbacks = names, save.Done(), append(s.saveCallbacks, endSave)
		s.saveTask.Schedule()
	}
	for index, i := range set.instances {
		if statuses[index] != i.svidRecord.status {
			i.svidRecord = svidRecord{statuses[index], s.saved}
		}
	}
}

func (s *skippedInstances) saveNames() {
	s.mutex.Lock()
	names, callbacks := s.names, s.saveCallbacks
	s.saveCallbacks = nil
	s.mutex.Unlock()
	if s.path != "" && !slices.Equal(names, s.savedNames) {
		s.writeNames(names)
	}
	for _, endSave := range callbacks {
		endSave()
	}
}

func (s *skippedInstances) writeNames(names []schema.InstanceName) {
	data, _ := json.Marshal(names) // It has only strings.
	err := s.writeFile(s.path, data, 0o600)
	if err == nil {
		s.savedNames = names
		return
	}
	s.logger.Warn("cannot store the skipped instances", "path", s.path, "error", err)
	s.saveTask.ScheduleAfter(skippedSaveRetryDelay)
	// A stale entry would change a default SVID, and a removal succeeds on a full disk.
	isStale := func(name schema.InstanceName) bool { return !slices.Contains(names, name) }
	if slices.ContainsFunc(s.savedNames, isStale) && os.Remove(s.path) == nil {
		s.savedNames = nil
	}
}

// close ends the retries, and waits at most stopTimeout for the last save.
func (s *skippedInstances) close() {
	if _, err := callWithTimeout(stopTimeout, func() any { s.saveTask.Close(); s.saveNames(); return nil }); err != nil {
		s.logger.Warn("a write of the skipped instances is still running", "path", s.path, "error", err)
	}
}
