package agent

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// Go starts a process with vfork(2), and cannot preempt that thread before the child's execve(2) has loaded the program. If that
// or the child's chdir(2) hangs, the next garbage collection stops every goroutine. So the reload server starts only
// its own executable, as a launcher, which enters the workload's directory and replaces itself with the workload's program.

const (
	// launcherName is the first argument of a launcher. The command follows it.
	launcherName = "septet-reload-command"
	// launcherDirectoryDescriptor is that of the first element of exec.Cmd.ExtraFiles.
	launcherDirectoryDescriptor = 3
	// launcherFailureCode is the exit code of a shell for a command that it cannot find.
	launcherFailureCode = 127
)

// init makes any program that contains the agent its reload server and its launcher.
func init() {
	if len(os.Args) == 1 && os.Args[0] == reloadServerName {
		serveReloadCommands()
		os.Exit(0)
	}
	if len(os.Args) > 1 && os.Args[0] == launcherName {
		fmt.Fprintln(os.Stderr, describeCommandError(os.Args[1:], executeInDirectory(os.Args[1:])))
		os.Exit(launcherFailureCode)
	}
}

// newLauncherCommand returns a command that runs arguments in directory.
func newLauncherCommand(ctx context.Context, directory *os.File, arguments []string) (*exec.Cmd, error) {
	executable, err := findOwnExecutable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Args[0], command.ExtraFiles = launcherName, []*os.File{directory}
	return command, nil
}

// executeInDirectory returns only if it fails.
func executeInDirectory(arguments []string) error {
	syscall.CloseOnExec(launcherDirectoryDescriptor)
	if err := syscall.Fchdir(launcherDirectoryDescriptor); err != nil {
		return err
	}
	path, err := exec.LookPath(arguments[0])
	if err != nil {
		return err
	}
	return syscall.Exec(path, arguments, os.Environ())
}
