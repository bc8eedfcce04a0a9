# `audit --once` refused the directory of a running auditor

**Found by** an independent tester of the tools. There was no script.

**How it showed.** The manual says to keep an auditor running, and the runbook for a compromised host starts with `audit --once`. Together they gave `directory is in use by another process`.

**Cause.** Every audit took the directory's lock.

**Fix.** With `--once`, an audit that finds the lock taken starts from the saved state, makes its own pass with its own sources, and stores only evidence. It then waits until
the running auditor's index covers its result, so that the next `host report` does. It exits with 4 if that index does not grow for 2 minutes.

Handing over the lock between two passes would be simpler, but the running auditor would miss the alerts for the entries in between. For the same reason `--watch`, `--accept-gap` and
`--accept-recovery` are still refused in such a directory, now with the remedy: their effect depends on a state that this run does not own.

**Cost.** A second copy of the state in memory, and a wait of up to the running auditor's `--interval`.

**Test.** `TestSinglePassSharesTheDirectoryOfARunningAuditor` in `internal/log/audit`, and `TestAuditorFollowsTheCluster` in `test/audit`.
