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
		command := newRoleCommand("command")
		command.Stdout = os.Stdout
		os.Exit(testutil.Must(runCommand(context.Background(), command)))
	case "command":
		signals := make(chan os.Signal, 16)
		signal.Notify(signals, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGWINCH, syscall.SIGUSR1)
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
			output := testutil.Must(runner.StdoutPipe()).(*os.File)
			testutil.RequireNoError(t, runner.Start())
			defer func() { _, _ = runner.Process.Kill(), runner.Wait() }()
			lines := bufio.NewScanner(output)
			requireLine := func(expected string) {
				t.Helper()
				if _ = output.SetReadDeadline(time.Now().Add(30 * time.Second)); !lines.Scan() || lines.Text() != expected {
					t.Fatalf("the command has printed %q with error %v, expected %q", lines.Text(), lines.Err(), expected)
				}
			}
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
