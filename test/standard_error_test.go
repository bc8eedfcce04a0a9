package test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// openUnreadPipe returns the writing end of a pipe that is full, and whose reader is closed if isBroken is set.
func openUnreadPipe(t *testing.T, isBroken bool) *os.File {
	reader, writer, err := os.Pipe()
	harness.Check(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	for writtenLength := 0; writtenLength == 0; {
		harness.Check(t, writer.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
		writtenLength, err = writer.Write(make([]byte, 4<<20))
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the write returned %v, expected it to fill the pipe", err)
		}
	}
	if isBroken {
		harness.Check(t, reader.Close())
	}
	return writer
}

func TestDaemonsWorkAndStopWhileStandardErrorIsNotRead(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	var daemons []*exec.Cmd
	startDaemon := func(isPipeBroken bool, arguments ...string) {
		daemon := exec.CommandContext(t.Context(), cluster.Executable, arguments...)
		daemon.Stderr = openUnreadPipe(t, isPipeBroken)
		harness.Check(t, daemon.Start())
		daemons = append(daemons, daemon)
	}
	// The quorum needs both restarted replicas.
	cluster.KillReplicas(4, 5, 6, 7)
	startDaemon(false, "replica", "run", "--config", cluster.Path("r4", "replica.toml"))
	startDaemon(true, "replica", "run", "--config", cluster.Path("r5", "replica.toml"))
	startDaemon(false, "agent", "--config", cluster.HostConfigPath())
	harness.WaitUntil(t, "the agent delivers a certificate", func() error {
		return cluster.RunSeptet("cert", "verify", cluster.Path(devcluster.ExampleInstance.Service)).Match(0)
	})
	for _, daemon := range daemons {
		harness.Check(t, daemon.Process.Signal(syscall.SIGTERM))
		defer time.AfterFunc(harness.Timeout, func() { _ = daemon.Process.Kill() }).Stop()
	}
	for _, daemon := range daemons {
		harness.Check(t, daemon.Wait())
	}
}
