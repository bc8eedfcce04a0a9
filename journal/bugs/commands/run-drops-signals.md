# `septet run` passed on only eight signals

**Found by** sending each signal to `septet run`.

**How it showed.** `SIGABRT`, which systemd's watchdog sends, ended it with exit code 2, and so killed the command. `SIGPWR` and `SIGRTMIN+3`, which stop a container's init, were dropped.

**Cause.** It passed on a list of eight signals.

**Fix.** It passes on every signal that it can catch, except those of job control, of its child and its output, and of the Go runtime.

**Remainder.** `kill -INT` and `kill -QUIT` are still dropped in a terminal's foreground: see [septet run](../../septet-run.md).

**Test.** `TestWorkloads/RunPassesOnUncommonSignals` in `test/workloads`.
