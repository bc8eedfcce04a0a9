# A snapshot below the replica's own log

## Problem

A review looked for waits that only a later commit can end, and found one. A replica that installs a peer's
snapshot votes at once and saves the snapshot up to a second later. If it restarts in between, its log has a gap
that it cannot replay, so it needs a snapshot again. It asked for one at least as large as its log.

Its log may end with a batch that is executed and not committed. With two members down, that batch needs this
replica's cosignature, and the replica needed the batch's commit. `sim.FifthReplicaRestartsBetweenInstallingAndSavingASnapshot`
halted with four replicas at committed size 320 and the fifth waiting for 322, after two stopped members and one
restart. The earlier test of a power loss at every write of an installation had six other members running, and
the random histories stop two members only after the last crash.

## Options

| Option | Result |
|---|---|
| Save the snapshot before voting | Not built: it delays every catch-up by the write, and a damaged snapshot file would still cause the same wait. |
| Accept a snapshot of the largest committed head, and replay the own entries after it | Built first, and passed the test. By argument it still halts if the three honest cosigners of that head all restart in the window, since nobody else has its state. |
| Accept any snapshot from which the own log replays | Chosen. |

A liar can now offer a genuine old head, from which the log does not replay. That wastes one download, raises the
minimum size, and passes the turn to the next source. The rule that a snapshot is within 250,000 entries of the
committed size still bounds the replay.
