# A membership activated while a new member lacked bundles

The [random simulation](../../random-simulation.md) found it, in seeds 7666011, 7479096, 7342035, 7604080, 7089036 and 7160016 of 100,000.

## Cause

A new member held the log when it acknowledged its shares. Its sources then refused entries, so it followed the log by a snapshot,
which left a bundle to the backfill. In three of the seeds that was less than 100 ms before the activation, so a recent confirmation alone cannot fix it.

## Fix

While its acknowledgement may count, a new member installs no snapshot that would skip a bundle; it replays. The condition derives from
its durable log, so it holds across a restart. It ends with the activation, or once the committed head is 10 s of log age ahead: by then
the acknowledgement has expired or its [round](loop-activates-without-new-members.md) is too old. Before state version 3 the last sender
sees the member's `lacks_log` instead.

Forbidding every snapshot lost on paper: a member whose sources serve no entries would see each new round too late, for ever.
Members that vote are not restricted, since a quorum may need their catch-up.

The checker used to look every 20 ms, and so could blame a snapshot that followed the activation. It now also looks at the moment a replica enters an epoch.

## Cost

A new member whose sources refuse entries can be up to 10 s behind. It does not vote yet.

## Test

The seeds mean other histories after the change, so they were turned into `sim.TestNewMemberKeepsTheLogUntilItsActivation` first. Its cases are the
seeds' shapes: the snapshot follows the logged acknowledgement, overtakes one in flight, follows a restart, or precedes a power loss.
