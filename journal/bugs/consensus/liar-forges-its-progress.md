# A signer that forged its log size was never charged for late shares

**Found by** an independent tester of signing. The [ranking by cosignatures](../../stalled-signers.md) introduced it, and no release has it.

**Symptom.** Two liars delayed their shares by 40 ms, and stayed the first choice. With a slot every 100 ms they delayed 165 to 200 of 200 sessions of one coordinator.
The whole simulator showed less, since other entry replicas sign the same request: at most 225 in place of 199 ms at p99, with sites 70 ms apart.

**Cause.** A late share counted from its signer's report of the targets, and a late report counted as a pause. The sizes are unverified, and two claims avoided both charges:

- A size that the log never reaches. No later report was due, so a session had none to count from.
- Size 0 before each true one, which then counted as the first and was free. Repetitions of it removed the lag from the average.

**Fix.** Only an increase of the size is a report. A session counts from its own start for a signer that has already reported its targets. A reconnection resets the size, at most once a minute, since a recovery can shorten a log.

**Cost.** None known.

**Test.** `issuer.TestSignerThatForgesItsReportsAndDelaysItsSharesIsAvoided`. The liar's behaviours are `claim-progress` and `reset-progress`.
