# One signal to the process group reached the command twice

**Found by** an independent tester who replayed the bug reports of similar products (`reports-run-group-signal-doubled`).

**How it showed.** The command got two deliveries of a supervisor's SIGTERM.

**Cause.** The probe for group signals ran only with a terminal, and only for SIGINT and SIGQUIT.

**Fix.** It always runs, and decides for every signal. A probe that has died over 5 s earlier is disregarded, so that a signal to it alone cannot swallow a later one. My first version forgot the probe's
signal if another one was handled first, which the test showed in 3 of 5 runs.

**Cost.** One `sh` for each command, and one more for each signal. Without `/bin/sh`, or for a second group signal that precedes the probe's replacement, the copy is still passed on.

**Test.** `TestSignalToTheGroupReachesTheCommandOnceWithoutATerminal` in `internal/cli/runner`.
