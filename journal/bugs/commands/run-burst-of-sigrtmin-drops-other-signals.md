# A burst of SIGRTMIN made `septet run` drop other signals

**Found by** an independent tester of [the fix for that signal](reports-run-signals-that-go-hides.md).

**How it showed.** After 200,000 SIGRTMIN the runner passed them on for over 40 s. A SIGTERM that followed a burst of 500 never reached the command.

**Cause.** The signal's pipe holds 65,536 of them, and its reader kept the channel of `signal.Notify` full. That drops a signal for which it has no room.

**Fix.** SIGRTMIN has a channel of its own. The runner still needs a new shell for each signal, so a burst takes as long as before.

**Test.** `TestBurstOfTheFirstRealTimeSignalDropsNoOther` in `internal/cli/runner`.
