package largefleet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
)

const (
	// profileVariable holds the path of a process's CPU profile. SIGUSR1 starts that, and SIGUSR2 writes it.
	profileVariable = "SEPTET_FLEET_PROFILE"
	// profiledReplica is neither faulty by default nor in the lost datacenter.
	profiledReplica = 3
	profileTimeout  = 10 * time.Second
)

// ServeProfileRequests lets the coordinator that has started this process profile it.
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
			} else {
				err = disk.WritePath(path, profile.Bytes(), 0o644)
			}
			if err != nil {
				fmt.Fprintln(os.Stderr, "profile:", err)
			}
		}
	}()
}

func (r *runner) getProfilePath(name string) string {
	return filepath.Join(r.ProfileDirectory, name+".new")
}

func (r *runner) getProfileSetting(name string) string {
	if r.ProfileDirectory == "" {
		return profileVariable + "="
	}
	return profileVariable + "=" + r.getProfilePath(name)
}

// startProfiles profiles one process of each role until the call of its result.
func (r *runner) startProfiles(current *phase) (stop func() error) {
	if r.ProfileDirectory == "" {
		return func() error { return nil }
	}
	type profiled struct {
		role, name string
		pid        int
	}
	processes := []profiled{{"replica", devcluster.ReplicaName(profiledReplica), r.cluster.Replica(profiledReplica).PID()}, {"shard", "shard0", r.shards[0].command.Process.Pid}}
	if r.RelayCount > 0 {
		processes = append(processes, profiled{"relay", devcluster.RelayName(1), r.cluster.Relay(1).PID()})
	}
	signalAll := func(sent syscall.Signal) {
		for _, process := range processes {
			_ = syscall.Kill(process.pid, sent) // The profile of a process that has exited is missed below.
		}
	}
	if current.Kind == restartPhase {
		time.Sleep(time.Second) // The signal would end a process that has only just started.
	}
	signalAll(syscall.SIGUSR1)
	return func() (err error) {
		signalAll(syscall.SIGUSR2)
		deadline := time.Now().Add(profileTimeout)
		for _, process := range processes {
			rename := func() error {
				return os.Rename(r.getProfilePath(process.name), filepath.Join(r.ProfileDirectory, current.Name+"-"+process.role+".pprof"))
			}
			renameErr := rename()
			for ; renameErr != nil && time.Now().Before(deadline); renameErr = rename() {
				time.Sleep(pollInterval)
			}
			err = errors.Join(err, renameErr)
		}
		return err
	}
}
