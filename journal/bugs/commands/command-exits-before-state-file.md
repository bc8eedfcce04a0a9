# A command exited before a slow write of its state file had ended

**Found by** a review of [the timeout of `Close`](../client/hung-state-blocks-close.md), which caused it.

**How it showed.** With each `fdatasync` delayed by 22 s, `septet status` exited with 0, and left `state/.create-*` and no state file.

**Cause.** A call waits 5 s for the write and `Close` 15 s. The exit then aborted it. Only daemons need that bound.

**Fix.** After `Close`, a command waits for the write until SIGINT or SIGTERM. The output of a success comes first, and an error afterwards. `septet doctor` keeps the bound, since it
prints its report afterwards and must finish on a hung volume.

**Wrong guess.** A delay of `fsync` alone did not show it, since only the directory is synced with that call.

**Cost.** A hung state directory blocks the exit of a command, as in 17dd522.

**Test.** `client.CloseOfACommandWaitsForAWriteUntilItsContextEnds`.
