package runner

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// roleVariable makes the test binary act as `septet run`, or as a command that prints its signals.
const roleVariable = "SEPTET_TEST_ROLE"

func newRoleCommand(role string) *exec.Cmd {
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), roleVariable+"="+role), os.Stderr
	return command
}

func TestMain(m *testing.M) {
	switch os.Getenv(roleVariable) {
	case "runner":
		signal.Notify(make(chan os.Signal, 1), syscall.SIGINT) // as in the program's main function
		command := newRoleCommand("command")
		if len(os.Args) > 1 {
			command = exec.Command(os.Args[1], os.Args[2:]...)
		}
		command.Stdout = os.Stdout
		os.Exit(PropagateStatus(testutil.Must(runCommand(context.Background(), command))))
	case "setuid":
		if syscall.Setuid(65534) != nil {
			os.Exit(1)
		}
		fallthrough
	case "command":
		signals := make(chan os.Signal, 16)
		signal.Notify(signals, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGWINCH, syscall.SIGUSR1, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGXCPU)
		fmt.Println("ready")
		for received := range signals {
			fmt.Println(received)
		}
	}
	os.Exit(m.Run())
}

func openTerminal(t *testing.T) (master, terminal *os.File) {
	master = testutil.Must(os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0))
	testutil.RequireNoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	number := testutil.Must(unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN))
	terminal = testutil.Must(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0))
	t.Cleanup(func() { terminal.Close(); master.Close() })
	return master, terminal
}

// startRunner returns a function that requires the next line of the command's output, or its end if expected is empty.
func startRunner(t *testing.T, runner *exec.Cmd) (requireLine func(expected string)) {
	output := testutil.Must(runner.StdoutPipe()).(*os.File)
	testutil.RequireNoError(t, runner.Start())
	t.Cleanup(func() { _, _ = runner.Process.Kill(), runner.Wait() })
	lines := bufio.NewScanner(output)
	return func(expected string) {
		t.Helper()
		_ = output.SetReadDeadline(time.Now().Add(30 * time.Second))
		if lines.Scan(); lines.Err() != nil || lines.Text() != expected {
			t.Fatalf("the command has printed %q with error %v, expected %q", lines.Text(), lines.Err(), expected)
		}
	}
}

func newScriptRunner(script string) *exec.Cmd {
	runner := newRoleCommand("runner")
	runner.Args = append(runner.Args, "sh", "-c", script)
	return runner
}

func requireRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		testutil.SkipForMissingRequirement(t, "the test needs root")
	}
}

func TestCommandInTheForegroundGetsEachSignalOnce(t *testing.T) {
	for _, test := range []struct {
		key               string
		signal            syscall.Signal
		isInputRedirected bool
	}{{"\x03", syscall.SIGINT, false}, {"\x1c", syscall.SIGQUIT, false}, {"\x03", syscall.SIGINT, true}} {
		t.Run(fmt.Sprint(test.signal, ",isInputRedirected=", test.isInputRedirected), func(t *testing.T) {
			master, terminal := openTerminal(t)
			runner := newRoleCommand("runner")
			runner.ExtraFiles, runner.SysProcAttr = []*os.File{terminal}, &syscall.SysProcAttr{Setsid: true, Setctty: true, Ctty: 3}
			if !test.isInputRedirected {
				runner.Stdin = terminal
			}
			requireLine := startRunner(t, runner)
			sendSignal := func(sent syscall.Signal) {
				t.Helper()
				testutil.RequireNoError(t, runner.Process.Signal(sent))
				requireLine(sent.String())
			}
			requireLine("ready")
			sendSignal(test.signal)
			sendSignal(test.signal)
			// The key comes last, since a later kill(2) could merge with its signal while the runner has that pending.
			testutil.Must(master.WriteString(test.key))
			requireLine(test.signal.String())
			sendSignal(syscall.SIGUSR1) // A duplicate would precede it.
			sendSignal(syscall.SIGWINCH)
		})
	}
}

func TestSignalToTheGroupReachesTheCommandOnceWithoutATerminal(t *testing.T) {
	for _, sent := range []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
		runner := newRoleCommand("runner")
		runner.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		requireLine := startRunner(t, runner)
		requireLine("ready")
		testutil.RequireNoError(t, runner.Process.Signal(syscall.SIGSTOP)) // A duplicate then cannot merge with the pending original.
		testutil.RequireNoError(t, syscall.Kill(-runner.Process.Pid, sent))
		requireLine(sent.String())
		testutil.RequireNoError(t, runner.Process.Signal(syscall.SIGCONT))
		for _, later := range []syscall.Signal{syscall.SIGXCPU, syscall.SIGUSR1} { // A duplicate would precede one of them.
			testutil.RequireNoError(t, runner.Process.Signal(later))
			requireLine(later.String())
		}
	}
}

func TestRunnerEndsWithTheSignalThatHasEndedTheCommand(t *testing.T) {
	for script, expected := range map[string]string{"kill -TERM $$": "signal: terminated", "exit 143": "exit status 143", "kill -KILL $$": "exit status 137"} {
		if err := newScriptRunner(script).Run(); err == nil || err.Error() != expected {
			t.Errorf("the result for %q is %v, expected %s", script, err, expected)
		}
	}
}

func TestCommandInheritsAnIgnoredInterrupt(t *testing.T) {
	runner := newRoleCommand("runner")
	runner.Path, runner.Args = "/bin/sh", []string{"sh", "-c", `trap '' HUP INT; exec "$0" sh -c 'kill -HUP $$; kill -INT $$; echo ignored'`, runner.Path}
	startRunner(t, runner)("ignored")
}

func TestKnownBugCommandDoesNotInheritAnIgnoredTermination(t *testing.T) {
	const prefix, printMask = "trap '' TERM 35; exec ", "grep SigIgn /proc/self/status"
	expected := testutil.Must(exec.Command("/bin/sh", "-c", prefix+printMask).Output())
	runner := newRoleCommand("runner")
	runner.Path, runner.Args = "/bin/sh", []string{"sh", "-c", prefix + `"$0" ` + printMask, runner.Path}
	if output := testutil.Must(runner.Output()); string(output) == string(expected) {
		t.Error("the command ignores both signals, so the bug is fixed: invert this test, and remove the known issue")
	}
}

func TestCommandInheritsExactlyTheIgnoredSignals(t *testing.T) {
	const printMask = "grep SigIgn /proc/self/status"
	for _, names := range []string{"HUP", "QUIT PIPE", "PIPE USR2 XFSZ 34", "INT QUIT ABRT USR1 ALRM XCPU VTALRM IO PWR"} {
		prefix := "trap '' " + names + "; exec "
		expected := testutil.Must(exec.Command("/bin/sh", "-c", prefix+printMask).Output())
		runner := newRoleCommand("runner")
		runner.Path, runner.Args = "/bin/sh", []string{"sh", "-c", prefix + `"$0" ` + printMask, runner.Path}
		if output := testutil.Must(runner.Output()); string(output) != string(expected) {
			t.Errorf("with %s ignored the command prints %q, expected %q", names, output, expected)
		}
	}
}

func TestCommandGetsTheFirstRealTimeSignal(t *testing.T) {
	runner := newScriptRunner(`trap 'echo received' 34; echo ready; while :; do sleep 0.01; done`)
	requireLine := startRunner(t, runner)
	requireLine("ready")
	for range 20 {
		testutil.RequireNoError(t, runner.Process.Signal(syscall.Signal(34)))
		requireLine("received")
	}
}

// The runner needs a new shell for each signal, so it passes on a burst slowly.
func TestBurstOfTheFirstRealTimeSignalDropsNoOther(t *testing.T) {
	runner := newScriptRunner(`trap 'trap "" 34; echo first' 34; trap 'echo terminated' TERM; echo ready; while :; do sleep 0.01; done`)
	requireLine := startRunner(t, runner)
	requireLine("ready")
	testutil.RequireNoError(t, runner.Process.Signal(reservedSignal))
	requireLine("first")
	for range 500 {
		testutil.RequireNoError(t, runner.Process.Signal(reservedSignal))
	}
	time.Sleep(50 * time.Millisecond) // The runner's queue fills.
	testutil.RequireNoError(t, runner.Process.Signal(syscall.SIGTERM))
	requireLine("terminated")
}

func TestCommandOfAnotherUserEndsWithAKilledRunner(t *testing.T) {
	requireRoot(t)
	runner := newScriptRunner(roleVariable + "=setuid exec " + os.Args[0])
	requireLine := startRunner(t, runner)
	requireLine("ready")
	testutil.RequireNoError(t, runner.Process.Signal(syscall.SIGUSR1)) // The runner passes on signals once it has informed the watchdog.
	requireLine(syscall.SIGUSR1.String())
	testutil.RequireNoError(t, runner.Process.Kill())
	requireLine("")
}

func TestFirstProcessReapsOrphans(t *testing.T) {
	requireRoot(t)
	runner := newScriptRunner(`pid=$(sleep 0.1 >&- & echo $!); while kill -0 "$pid"; do sleep 0.1; done; echo reaped`)
	runner.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	startRunner(t, runner)("reaped")
}

func TestRunnerLeavesNoOrphans(t *testing.T) {
	requireRoot(t)
	runner := newRoleCommand("runner")
	// Process 1 is sleep, which reaps nothing. The target -1 is every process but that and the caller, including zombies.
	script := `{ "$0" true; kill -0 -1 2>&- && echo orphans || echo none; } & exec sleep 60`
	runner.Path, runner.Args = "/bin/sh", []string{"sh", "-c", script, runner.Path}
	runner.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	startRunner(t, runner)("none")
}

func TestSignalsLeakNoDescriptors(t *testing.T) {
	const signalCount = 40
	runner := newRoleCommand("runner")
	runner.Env = append(runner.Env, "GOGC=off") // A collection would close them.
	requireLine := startRunner(t, runner)
	requireLine("ready")
	countDescriptors := func() int { return len(testutil.Must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", runner.Process.Pid)))) }
	initialCount := countDescriptors()
	for range signalCount {
		testutil.RequireNoError(t, runner.Process.Signal(syscall.SIGUSR1))
		requireLine(syscall.SIGUSR1.String())
	}
	if count := countDescriptors(); count >= initialCount+signalCount/2 {
		t.Errorf("the runner has %d descriptors after %d signals, and had %d", count, signalCount, initialCount)
	}
}
