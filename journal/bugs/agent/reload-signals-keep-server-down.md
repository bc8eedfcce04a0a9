# A series of revocations keeps a server down that reloads slowly on `reload_signal`

**Found by** an independent tester of [the pause after a reload command](reload-revocations-keep-server-down.md).

**Symptom.** With one revocation a second anywhere in the cluster, gunicorn with an application that loads in 2 s answered nothing for 31 s.
At 17dd522 it answered every request.

**Cause.** Writes that are followed by a signal are 1 s apart instead of 5 s. At each SIGHUP gunicorn replaces its workers, also those that are still loading.

**Fix.** The pause after a command also follows a signal, as at 17dd522. The first fix had assumed that a signal is cheap.

**Cost.** A second CRL reaches the files of such an instance as late as at 17dd522.

**Test.** `agent.TestRevocationsLeaveAPauseAfterAReloadSignal`.

**Later.** This mechanism and its tests were removed, when [the agent stopped guessing](../../agent-refusals.md).
