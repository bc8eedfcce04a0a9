package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/config"
)

const (
	reloadTimeout = 30 * time.Second
	// maxClockStep is how much younger than its pid file a process may appear, since the two times
	// come from different clocks.
	maxClockStep = time.Minute
)

// A reloadSignal is the state of the signal for one write of the files.
type reloadSignal struct {
	// isPending is set while the signalled process may have discarded the signal, as HAProxy does during a reload.
	isPending bool
	// signalledPID and startedAt identify that process.
	signalledPID int
	startedAt    time.Duration
}

// A signalTarget describes a process with respect to one signal.
type signalTarget struct {
	// startedAt distinguishes processes with the same ID.
	startedAt time.Duration
	// isBlocked refers to the main thread.
	isCaught, isBlocked bool
}

func (t signalTarget) isHandled() bool { return t.isCaught && !t.isBlocked }

// reloadWorkload tells a workload that its files have changed.
func reloadWorkload(ctx context.Context, settings *config.Files, signal *reloadSignal) error {
	return errors.Join(runReloadCommand(ctx, settings), signal.sendSignal(settings, false))
}

func runReloadCommand(ctx context.Context, settings *config.Files) error {
	arguments := settings.ReloadCommand
	if len(arguments) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reloadTimeout)
	defer cancel()
	// The command starts from the descriptor, since the workload may replace the directory with a link at any time.
	directory, err := new(pathResolver).openElement(settings.Directory, searchFlags)
	if err != nil {
		return fmt.Errorf("reload command %q: %w", arguments, err)
	}
	defer directory.Close()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Env = getDescriptorPath(directory), append(os.Environ(), "PWD="+directory.Name())
	// A timeout ends the command's children too. After its exit they remain, since one may be the server.
	groupID, stopLeader := startGroupLeader()
	defer stopLeader()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: groupID}
	command.Cancel = func() error {
		if groupID != 0 {
			_ = syscall.Kill(-groupID, syscall.SIGKILL) // The leader is unreaped, so the ID has not been reused.
		}
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails unless the command leads a group.
		return command.Process.Kill()
	}
	output, err := runWithBoundedOutput(command)
	if err != nil {
		return fmt.Errorf("reload command %q: %w: %s", arguments, err, bytes.TrimSpace(output))
	}
	return nil
}

// startGroupLeader creates a process group for a command to join, or returns groupID 0. A command that led
// its group could not call setsid(2), and setsid(1) would fork and hide the exit status.
func startGroupLeader() (groupID int, stopLeader func()) {
	leader := exec.Command("cat")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := leader.StdinPipe(); err != nil || leader.Start() != nil {
		return 0, func() {}
	}
	return leader.Process.Pid, func() { _, _ = leader.Process.Kill(), leader.Wait() }
}

// sendSignal succeeds if the workload is not running. With isRetry, it signals only the process that has survived
// the first signal. The masks do not show that another would: the Go runtime and bash catch HUP, and exit on it.
func (s *reloadSignal) sendSignal(settings *config.Files, isRetry bool) error {
	if settings.PIDFile == "" {
		return nil
	}
	pid, pidFile, err := readPIDFile(settings.PIDFile)
	if err != nil || pid == 0 {
		return err
	}
	// On Linux this holds a pidfd, so the process that is checked is the one that is signalled.
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer process.Release() //nolint:errcheck // It cannot fail on Unix.
	// A reload that begins after this inspection reads the new files.
	target, err := inspectSignalTarget(pid, settings.ParseReloadSignal())
	if err == nil {
		if isRetry {
			s.isPending = pid == s.signalledPID && target.startedAt == s.startedAt
			if !s.isPending || !target.isHandled() {
				return nil
			}
		}
		err = checkSignalTarget(pid, pidFile)
	}
	if err == nil {
		err = process.Signal(settings.ParseReloadSignal())
	}
	if err == nil {
		*s = reloadSignal{isPending: !target.isHandled(), signalledPID: pid, startedAt: target.startedAt}
	} else if !errors.Is(process.Signal(syscall.Signal(0)), os.ErrProcessDone) {
		return fmt.Errorf("%s: signal %s was not sent to process %d: %w", settings.PIDFile, settings.ReloadSignal, pid, err)
	}
	return nil
}

// readPIDFile returns pid 0 if the file is absent or blank, as it is while a workload starts.
func readPIDFile(path string) (pid int, info fs.FileInfo, err error) {
	file, info, err := new(pathResolver).openRegularFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	text, err := config.ReadTextFrom(path, file)
	if err != nil || strings.TrimSpace(text) == "" {
		return 0, nil, err
	}
	pid, ok := parsePID(text)
	if !ok {
		return 0, nil, fmt.Errorf("%s: the first line is not a positive process ID", path)
	}
	return pid, info, nil
}

// parsePID parses the first line. It rejects zero and negative IDs, which would signal whole process groups.
func parsePID(text string) (pid int, ok bool) {
	line, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
	parsed, err := strconv.ParseInt(strings.TrimSpace(line), 10, 32)
	return int(parsed), err == nil && parsed > 0
}

// checkSignalTarget fails unless the process belongs to whoever can write pidFile, and was running
// when it was written. The agent thus lends no workload its right to signal.
func checkSignalTarget(pid int, pidFile fs.FileInfo) error {
	process, startTime, err := inspectProcess(pid)
	switch file := getOwnership(pidFile); {
	case err != nil:
		return err
	case pidFile.Mode()&0o002 != 0:
		return errors.New("every user can write the file")
	case pidFile.Mode()&0o020 != 0 && file.groupID != process.groupID:
		return fmt.Errorf("group %d can write the file, but the process has group %d", file.groupID, process.groupID)
	case !isPrivileged(file.userID) && file.userID != process.userID:
		return fmt.Errorf("user %d owns the file, but the process has user %d", file.userID, process.userID)
	case startTime.Sub(pidFile.ModTime()) > maxClockStep:
		return fmt.Errorf("it started %v after the file was written; remove the file if it is stale, or else touch it", startTime.Sub(pidFile.ModTime()).Round(time.Second))
	default:
		return nil
	}
}
