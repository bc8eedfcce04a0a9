# After Ctrl-C, a script continued with the command after `septet run`

**Found by** an independent tester who replayed the bug reports of similar products (`reports-run-ctrl-c-continues-script`).

**How it showed.** bash ran the next step, and exited with 0.

**Cause.** A death by signal became the exit code 128+N, from which bash concludes that the command has handled the interrupt.

**Fix.** After its cleanup, `septet run` raises the SIGHUP, SIGINT or SIGTERM that has ended the command. Other signals stay exit codes: Go handles them itself, and a core dump would hold the key.

**Cost.** A parent that is not a shell sees the signal instead of 129, 130 or 143.

**Test.** `TestRunnerEndsWithTheSignalThatHasEndedTheCommand` in `internal/cli/runner`.
