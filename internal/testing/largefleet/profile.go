package largefleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"runtime/trace"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
)

const (
	// profileVariable holds the path of a process's profiles, without their suffixes. SIGUSR1 starts the CPU profile, and SIGUSR2 writes both.
	profileVariable                     = "SEPTET_FLEET_PROFILE"
	profileTimeout, metricsTimeout      = 10 * time.Second, time.Second
	cpuProfileSuffix, heapProfileSuffix = ".pprof", ".heap"
	// traceVariable holds the time from the start of a CPU profile to an execution trace of traceDuration.
	traceVariable, traceSuffix, traceDuration = "SEPTET_FLEET_TRACE", ".trace", time.Second
)

// ServeProfileRequests lets the parent of this process profile it.
func ServeProfileRequests() {
	path := os.Getenv(profileVariable)
	if path == "" {
		return
	}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		var profile bytes.Buffer
		for received := range signals {
			var err error
			if pprof.StopCPUProfile(); received == syscall.SIGUSR1 {
				profile.Reset()
				err = pprof.StartCPUProfile(&profile)
				scheduleTrace(path)
			} else {
				var heap bytes.Buffer
				err = errors.Join(pprof.WriteHeapProfile(&heap), disk.WritePath(path+cpuProfileSuffix, profile.Bytes(), 0o644), disk.WritePath(path+heapProfileSuffix, heap.Bytes(), 0o644))
			}
			if err != nil {
				fmt.Fprintln(os.Stderr, "profile:", err)
			}
		}
	}()
}

// scheduleTrace writes an execution trace, whose name has the Unix time, if traceVariable is set.
func scheduleTrace(path string) {
	delay, err := time.ParseDuration(os.Getenv(traceVariable))
	if err != nil {
		return
	}
	time.AfterFunc(delay, func() {
		var buffer bytes.Buffer
		err := trace.Start(&buffer)
		if err == nil {
			time.Sleep(traceDuration)
			trace.Stop()
			err = disk.WritePath(fmt.Sprintf("%s-%d%s", path, time.Now().Unix(), traceSuffix), buffer.Bytes(), 0o644)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "trace:", err)
		}
	})
}

func (m *machine) getProfileSetting(r role) string {
	if m.ProfileDirectory == "" || !r.isProfiled() {
		return profileVariable + "="
	}
	return profileVariable + "=" + filepath.Join(m.ProfileDirectory, r.getName())
}

// isProfiled holds for every replica, since each may lead or be faulty, and for one process of each other kind.
func (r role) isProfiled() bool {
	return r.kind == replicaRole || r.kind == relayRole && r.number == 1 || r.kind == shardRole && r.number == 0
}

// startProfiles profiles this machine's processes for which isProfiled holds, until the call of its result.
func (m *machine) startProfiles(current *phase) (stop func() error) {
	profiled := slices.DeleteFunc(slices.Clone(m.roles), func(r role) bool { return m.ProfileDirectory == "" || !r.isProfiled() })
	signalAll := func(sent syscall.Signal) {
		profiled = slices.DeleteFunc(profiled, func(r role) bool { // A paused process would write its profile in the next phase.
			process := m.getProcess(r)
			return !process.Running() || isPaused(process.PID()) || syscall.Kill(process.PID(), sent) != nil
		})
	}
	if current.Kind == restartPhase && len(profiled) > 0 {
		time.Sleep(time.Second) // The signal would end a process that has only just started.
	}
	signalAll(syscall.SIGUSR1)
	return func() (err error) {
		signalAll(syscall.SIGUSR2)
		deadline := time.Now().Add(profileTimeout)
		for _, r := range profiled {
			for _, suffix := range []string{cpuProfileSuffix, heapProfileSuffix} {
				rename := func() error {
					return os.Rename(filepath.Join(m.ProfileDirectory, r.getName()+suffix), filepath.Join(m.ProfileDirectory, current.Name+"-"+r.getName()+suffix))
				}
				renameErr := rename()
				for ; renameErr != nil && time.Now().Before(deadline); renameErr = rename() {
					time.Sleep(pollInterval)
				}
				err = errors.Join(err, renameErr)
			}
		}
		return err
	}
}

// saveMetrics writes PHASE-NAME.metrics for each replica and relay of this machine that responds.
func (m *machine) saveMetrics(ctx context.Context, current *phase) error {
	ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
	defer cancel()
	var fetches errgroup.Group
	for _, r := range m.roles {
		if m.ProfileDirectory != "" && r.isServer() {
			fetches.Go(func() error {
				if text, err := devcluster.FetchURL(ctx, m.layout.getStatusURL(r)+"/metrics"); err == nil {
					return os.WriteFile(filepath.Join(m.ProfileDirectory, current.Name+"-"+r.getName()+".metrics"), text, 0o644)
				}
				return nil
			})
		}
	}
	return fetches.Wait()
}
