package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peers"
)

// keyProbeInterval is how often the key directory is tested. Nothing else may write there until a
// leader fails, and a failure of that write would then take a second member.
const keyProbeInterval = 10 * time.Second

// The diskHealth finds the faults of the two directories that no write has reported.
type diskHealth struct {
	scheduler    sched.Scheduler
	logger       *slog.Logger
	monitor      *disk.Monitor
	keyDirectory disk.FS
	// getDataDirectoryFault is that of Config, and is not nil.
	getDataDirectoryFault func() error
	// getDataMark returns what a probe writes.
	getDataMark func() keystore.DataMark

	isChecking bool
	nextProbe  time.Duration

	probeErr     error
	deletedFiles []string
	// restoreCount counts the times that deleted secrets were stored again.
	restoreCount uint64
}

// newDiskHealth replaces the directories of config with monitored ones.
func newDiskHealth(config *Config, scheduler sched.Scheduler) *diskHealth {
	monitor := disk.NewMonitor(scheduler.Now)
	config.KeyDirectory, config.DataDirectory = monitor.Wrap(config.KeyDirectory, "keys"), monitor.Wrap(config.DataDirectory, "data")
	if config.GetDataDirectoryFault == nil {
		config.GetDataDirectoryFault = func() error { return nil }
	}
	return &diskHealth{
		scheduler: scheduler, logger: config.Logger, monitor: monitor, keyDirectory: config.KeyDirectory,
		getDataDirectoryFault: config.GetDataDirectoryFault, nextProbe: scheduler.Now() + keyProbeInterval,
	}
}

// checkFiles updates the findings and syncs marks, off the loop. If the secrets were deleted it stores keys
// again, since no peer has a copy.
func (d *diskHealth) checkFiles(keys *keystore.Store, marks *sizeMarks) {
	if d.isChecking {
		return
	}
	d.isChecking = true
	now, probeErr, dataMark := d.scheduler.Now(), d.probeErr, d.getDataMark()
	isProbeDue := now >= d.nextProbe || probeErr != nil
	if isProbeDue {
		d.nextProbe = now + keyProbeInterval
	}
	var deletedFiles []string
	var hasKeys bool
	d.scheduler.Go(sched.Urgent, func() {
		deletedFiles, hasKeys = d.monitor.ListDeletedFiles(), keystore.HasKeys(d.keyDirectory)
		if isProbeDue {
			probeErr = keystore.WriteDataMark(d.keyDirectory, dataMark)
		}
		probeErr = cmp.Or(probeErr, marks.takeFailure())
	}, func() {
		d.isChecking, d.deletedFiles, d.probeErr = false, deletedFiles, probeErr
		if !hasKeys {
			d.restoreKeys(keys)
		}
	})
}

func (d *diskHealth) restoreKeys(keys *keystore.Store) {
	d.probeErr = keys.Rewrite()
	if d.probeErr != nil {
		d.deletedFiles = append(d.deletedFiles, "keys/secrets")
		return
	}
	d.restoreCount++
	d.logger.Warn("keys/secrets was deleted, and has been stored again from memory")
}

func (d *diskHealth) isStalled() bool { return d.monitor.MeasureStall() >= peers.SilenceTimeout }

func (d *diskHealth) getImpairments() health.Impairments {
	return health.CannotWrite.If(d.isStalled() || d.probeErr != nil) | health.CannotRestart.If(len(d.deletedFiles) > 0 || d.getDataDirectoryFault() != nil)
}

func (d *diskHealth) listCauses() (causes []string) {
	if d.isStalled() {
		causes = append(causes, fmt.Sprintf("a write has been blocked for %v", d.monitor.MeasureStall().Round(time.Second)))
	}
	if d.probeErr != nil {
		causes = append(causes, "the key directory is not writable: "+d.probeErr.Error())
	}
	if err := d.getDataDirectoryFault(); err != nil {
		causes = append(causes, err.Error())
	}
	for _, path := range d.deletedFiles {
		causes = append(causes, path+" was deleted")
	}
	return causes
}
