# `safe-to-stop` permitted a stop that ended RSA signing

**Found by** an independent tester. Scripts: `operator-safe-to-stop-ends-rsa`.

**How it showed.** After two replacements five members held a share of the RSA root. `safe-to-stop` passed one of them, and RSA issuance then timed
out.

**Cause.** It counted only the members of the consensus quorum.

**Fix.** The rule of the quorum and its spares also applies to the healthy holders of each key that may sign: pending, active, or a retiring root,
which signs its CRL. A member without a share may stop, and so may any member if the key already lacks its threshold.

**Cost.** With five holders, the command refuses each of them until the key has retired. It also waits while no majority reports the same keys.

**Test.** `TestCheckStopKeepsTheThresholdOfEachRSAKey` in `internal/cli/doctor`.
