# An old `septet recover` made new replicas drop confirmed entries

**Found by** an independent tester of backup, restore and upgrade.

**Symptom.** With two holders of a certificate down, the first release's `septet recover` succeeded without any flag. The log resumed without
the certificate, and the auditor reported a fork.

**Cause.** Replicas still accepted a recovery of format version 1. It has no terms, so it waits for no survivor, signs for no loss and leaves no record.

**Fix.** A replica refuses it and says to upgrade the command. The check is in the replica because only that reaches an old command line. The branches
for a recovery without terms are deleted. Five simulator tests built such recoveries through one helper, which now adds the terms that the command would.

**Cost.** A recovery needs a command line that knows `--accept-loss`.

**Test.** `sim.RecoveryWithoutTermsIsRefused`.
