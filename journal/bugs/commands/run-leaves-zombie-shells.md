# Each `septet run` left a zombie in a container

**Found by** an independent tester of the fixes of `septet run`. No release had it without a terminal.

**How it showed.** Under a process 1 that reaps nothing, such as the `sleep` of a CI container, five runs left five zombie shells. 717bba9d left none.
Each signal also kept a descriptor until the next garbage collection: 215 after 200 signals.

**Cause.** The fixes of signals start two shells for every command, and `septet run` exited without waiting for them. Nothing released the `os.Process` of a reaped shell.

**Fix.** `runCommand` ends both and waits, and the end of a shell releases it. It now passes on signals in its own goroutine, so that no signal starts a shell after that.

**Cost.** None.

**Test.** `TestRunnerLeavesNoOrphans` and `TestSignalsLeakNoDescriptors` in `internal/cli/runner`.
