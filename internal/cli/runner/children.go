package runner

import (
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// A reaper waits for every child of this process, including the orphans that the first process of a container inherits.
// Nothing else in the process may wait for one.
type reaper struct {
	mutex sync.Mutex
	// exits is by process ID.
	exits map[int]chan<- childExit
}

type childExit struct {
	status   syscall.WaitStatus
	reapedAt time.Time
}

func startReaper() *reaper {
	r, signals := &reaper{exits: map[int]chan<- childExit{}}, make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGCHLD)
	go func() {
		for range signals {
			r.reapChildren()
		}
	}()
	return r
}

// startChild replaces command.Start and command.Wait. The streams of command are files or nil.
func (r *reaper) startChild(command *exec.Cmd) (<-chan childExit, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := command.Start(); err != nil {
		return nil, err
	}
	exit := make(chan childExit, 1)
	r.exits[command.Process.Pid] = exit
	return exit, nil
}

func (r *reaper) reapChildren() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for {
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil) // It fails only without children.
		if pid <= 0 {
			return
		}
		if exit := r.exits[pid]; exit != nil {
			exit <- childExit{status, time.Now()}
			delete(r.exits, pid)
		}
	}
}

// A shell is a script whose standard input ends with this process at the latest.
type shell struct {
	process *os.Process
	input   *os.File
	exit    <-chan childExit
}

// startShell returns nil if it fails, as without /bin/sh.
func (r *reaper) startShell(script string, attributes *syscall.SysProcAttr) *shell {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil
	}
	defer reader.Close()
	command := exec.Command("/bin/sh", "-c", script)
	command.Env, command.Stdin, command.SysProcAttr = []string{}, reader, attributes
	exit, err := r.startChild(command)
	if err != nil {
		writer.Close()
		return nil
	}
	return &shell{command.Process, writer, exit}
}

// stop ends the input of s, and waits for its exit.
func (s *shell) stop() childExit {
	s.input.Close()
	_ = s.process.Signal(syscall.SIGCONT) // Job control may have stopped it.
	_ = s.process.Release()               // This closes its descriptor, and fails only on Windows.
	return <-s.exit
}
