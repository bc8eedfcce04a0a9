# `septet run` reset ignored signals, and died of SIGRTMIN

**Found by** an independent tester who replayed the bug reports of similar products (`reports-run-ignored-signals-reset`, `reports-run-sigrtmin-kills-command`).

**How it showed.** The command had the default action for SIGINT, SIGQUIT and SIGPIPE, which its caller ignored. Signal 34 ended `septet run`, and so the command.

**Cause.** `main` called `Notify` before the runner asked whether SIGINT was ignored. For every signal but that and SIGHUP, Go's runtime replaces the action before any Go
code runs, and keeps the old one private. It installs no handler for signal 34. My first reading was that both need cgo or assembly, which was wrong.

**Fix of the ignored signals.** The runner asks for SIGHUP and SIGINT at initialization. Signals are ignored only while the command starts, and passed on afterwards, since the
command may install a handler. For the others:

| Option | Result |
|---|---|
| Read `runtime.fwdSig` through `go:linkname` | The linker refuses it. |
| Read the parent's `SigIgn` | Wrong after an `exec`, and for systemd. |
| Start a second process that looks | `exec` has already reset the handled signals. |
| **Ask the runtime's handler** | Chosen. After `signal.Ignore` it applies the inherited action. A forked copy reinstalls that handler and sends itself the signal, and survives only if the caller ignored it. |

**Fix of signal 34.**

| Option | Result |
|---|---|
| Copy the runtime's action to it | By reading: the handler applies the inherited action, and the process dies. |
| Block it, with signalfd or `sigtimedwait` | By reading: each new thread unblocks it. |
| **A Go function as the kernel's handler** | Chosen. It is `nosplit`, runs on the signal stack that the runtime gives each thread, and only writes a byte to a pipe. |

**Cost.** Eleven short-lived forks at each start. Both parts rely on behaviour of the runtime that is not documented, so the tests must pass with each new Go release.
They pass with and without cgo, with `-race`, and without optimization. On arm64 both were run only under QEMU.

**Remainder.** The command does not inherit an ignored SIGTERM, since the runner would lose one that arrives while it probes. Nor does it inherit the real-time signals from 35 on,
which would take 30 more forks, or those of faults and of the runtime. macOS inherits only SIGHUP, SIGINT and those of job control, since Go cannot fork there without `exec`.

**Test.** `TestCommandInheritsAnIgnoredInterrupt`, `TestCommandInheritsExactlyTheIgnoredSignals` and `TestCommandGetsTheFirstRealTimeSignal` in `internal/cli/runner`.
