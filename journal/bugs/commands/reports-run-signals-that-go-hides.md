# `septet run` resets ignored signals, and dies of SIGRTMIN (open)

**Found by** an independent tester who replayed the bug reports of similar products (`reports-run-ignored-signals-reset`, `reports-run-sigrtmin-kills-command`).

**How it showed.** The command had the default action for SIGINT, SIGQUIT and SIGPIPE, which its caller ignored. Signal 34 ended `septet run`, and so the command.

**Fixed part.** `main` called `Notify` before the runner asked whether SIGINT was ignored. It now asks at initialization. SIGHUP and SIGINT are ignored only while the command
starts, and passed on afterwards, since the command may install a handler. The test is `TestCommandInheritsAnIgnoredInterrupt` in `internal/cli/runner`.

**Open.** Go's runtime replaces every other action before any Go code runs, and keeps the old ones private. It installs no handler for signal 34, and unblocks that on every thread,
which also rules out signalfd. By reading the runtime, both need cgo or assembly. Neither was tried.
