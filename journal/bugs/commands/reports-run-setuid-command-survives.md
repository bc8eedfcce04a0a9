# A command that changed its user outlived a killed `septet run`

**Found by** an independent tester who replayed the bug reports of similar products (`reports-run-setuid-command-survives`).

**How it showed.** The command still ran 6 s after SIGKILL of its parent.

**Cause.** The kernel clears the parent-death signal at each change of credentials.

**Fix.** A watchdog in its own process group kills the command when its pipe closes without a last line.

**Cost.** One `sh` for each command. Without `/bin/sh`, only the parent-death signal remains.

**Test.** `TestCommandOfAnotherUserEndsWithAKilledRunner` in `internal/cli/runner`.
