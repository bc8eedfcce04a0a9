package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/redact"
	"github.com/lomafreight/septet/internal/config"
)

const reloadTimeout = 30 * time.Second

// runReloadCommand tells a workload that its files have changed.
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
		return fmt.Errorf("reload command %q: %w", redact.MaskCommand(arguments)[0], err)
	}
	defer directory.Close()
	return sharedReloadServer.runCommand(ctx, directory, arguments)
}

// runInProcessGroup runs a reload command in the reload server.
func runInProcessGroup(ctx context.Context, directory *os.File, arguments, environment []string) error {
	command, err := newLauncherCommand(ctx, directory, arguments)
	if err != nil {
		return fmt.Errorf("reload command %w", describeCommandError(arguments, err))
	}
	command.Env = environment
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
		return fmt.Errorf("reload command %w: %s", describeCommandError(arguments, err), redact.MaskURLs(string(bytes.TrimSpace(output))))
	}
	return nil
}

// describeCommandError names the program of command and the cause of err. The result is logged and served at /readyz, so
// it omits the arguments, which package exec quotes if they are in the first element.
func describeCommandError(command []string, err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return fmt.Errorf("%q: %w", redact.MaskCommand(command)[0], err)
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
