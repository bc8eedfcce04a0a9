# A cloned host replaces the original's endpoint

**Found by.** A review of the known issues.

**How it shows.** A clone with the original's host key and instance IDs registers its own address, and the log accepts that.
The agents [detect the conflict](../../endpoint-conflicts.md) and become unready, and the endpoint alternates between them.

**Cause.** Nothing that the cluster receives distinguishes a clone from the original after a reboot with a new address.

**Failed attempt.** An agent derived a [sender ID](names-shared-host-heartbeats.md) from the boot ID and the inode of its state directory, since clones
share a stored ID or the machine's. The log refused changes by another agent until the first was marked down. That stopped clones, but treated every
reboot and move as one, and [was undone](names-sender-regressions.md). Only the original's silence distinguishes the two, and proving it takes
21 s, or over 2 minutes while the members abstain. Any refusal therefore delays a rebooted agent's changes and withdrawals by that long.

**Fix.** Each process has [its own registration](../../incarnations.md). Neither keeps the other's dead endpoints, the name no longer alternates, and it returns
to the original when the clone dies. That the clone takes over while it lives cannot be fixed, and is a [limit of the trust model](../../../docs/trust-model.md#limits).

**Test.** `TestOriginalResolvesAgainAfterItsCloneDies` in `internal/state`.
