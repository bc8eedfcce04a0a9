# Some commands exited with 0 although their output was not written

Reported for `septet key generate >/dev/full`, which did not repeat: `printResult` returns the error, and that command exits with 1.
A developer's search for other writes found the cases below.

**Symptom.** With standard output on `/dev/full`, `config create` and the help exited with 0. `--version` exited with 2, as if its flag were invalid.

**Cause.** Cobra's `Printf` and help discard write errors. So did the last line of `audit --once`.

**Fix.** `cli.Run` records the first write error, and a command that has otherwise succeeded exits with 1. A closed pipe, or a command that a signal has ended, as every daemon is, behaves as before.

**Tests.** `cli.FailedWriteToStandardOutputFailsTheCommand`, `cli.UncheckedWriteErrorIsIgnoredAfterAClosedPipeOrASignal`.
