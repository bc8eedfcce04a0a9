# Repairing a snapshot that no peer has

## Problem

Snapshots were treated as derived data: a damaged one was ignored. That is true of the newest, but
the replay start cannot be derived, because the entries before it are pruned. With it damaged, a replica
served no usable `/snapshot` for up to 11 days, and nothing noticed until someone asked for it. The process test
had a branch that excused snapshots, and it never pruned.

Reading the code showed a larger case of the same gap. A replica that joined a pruned log backfilled
the entries but had no snapshot before them for 90 days. Replacing every member within 90 days would have left
no replay start at all.

A tile is the same on every replica; a snapshot is not. Each replica saves one at its own committed head, at its own
maintenance tick. In a live cluster at 400 certificates a second, the seven replay starts had six different sizes, from
112,438 to 112,516. A replica that is down when a period begins is further off.

## Options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| All replicas snapshot at the first seal of a period, and a repair copies the file | The file starts with a quorum-signed head, and not every seal gets one. Existing directories would still differ. |
| The source replays from its own snapshot to the requested size | It fails if every peer starts later, there may be no head for that size, and a faulty peer could order days of replay. |
| The source restores the file in memory and offers it like its current state | The least code, but each request costs the source about 2 s and a second copy of the state. |
| Take only a peer's snapshot at or after the first stored entry | It fails if every peer starts earlier, and the only other way out is to prune entries that are too young. |
| **Take any peer's snapshot in a range of log ages, and fetch the pruned bundles after it** | Chosen. |

## Choice

One new request asks for a stored snapshot. The chunks, their proofs and the rotation of sources are
those of the state transfer; the source reads each chunk from its file. The bundles come through the tile repair.

- **The need is derived, not recorded.** "Entries are pruned and no intact snapshot is old enough" covers damage,
  deletion and joining. The damaged file is the only marker, and the scrub finds it again after a crash. The
  simulator cuts the power at each of the 28 disk operations of a repair.
- **Any older snapshot counts as progress.** A test for "old enough" needs the retention in the snapshot's state, which is
  known only after the download. A cluster without any replay start would then download forever.
- **The first index moves down one verified bundle at a time, and the snapshot is stored last.** My first plan lowered it
  at once and listed the bundles as missing. A liar could then offer a genuine snapshot whose entries nobody has,
  and after a raise of the retention nothing would be allowed to give those entries up again.
- **The offered head must be in the replica's own log**, since the keys of an old epoch may have leaked.
- An offer is at most three retentions old, so that a liar cannot fill the disk with genuine history.

## Measurements

`septet dev` and the generator shared 3 cores, at a load average of 20 to 40. The replay start had 26 MB. Each run is 15 s at
15 certificates a second, without and with a repair in turn, on three different replicas.

| | Without | With a repair |
|---|---|---|
| p50, ms | 21.8, 23.1, 18.2 | 21.9, 22.5, 25.7 |
| p99, ms | 36.2, 32.5, 32.9 | 42.2, 48.0, 50.6 |
| Processor seconds of that replica | 2.8, 3.1, 2.5 | 5.6, 4.6, 5.7 |
| Seconds from detection to the stored file | | 3.7, 2.3, 3.8 |

The p99 rises by 6 to 18 ms when seven replicas share three cores. A repair does not start while requests are queued.

## What I got wrong

- **My first live run repaired nothing.** I had raised the retention to hold the replay start in place. The next snapshot
  was then old enough by the retention in its own state, so the replica deleted the damaged file and stopped. Auditors
  accepted that, but skipped 7,000 retained entries. The simulator and the process test had both passed, since they asked only
  whether an auditor succeeds. A damaged replay start is now fetched regardless, and the process test requires a peer's file.
- **A replica that joined after such a raise waited for bundles that its peers had pruned**, for up to the new
  retention. It now gives them up once every peer has refused them and it holds a replay start after them.
  Before, one empty reply from a liar was enough to give up expired entries.

## Found on the way

- After the retention was shortened, every new auditor and mirror refused the log, because it compared the snapshot's age with the
  old retention in that snapshot. From 90 to 30 days that lasts 30 days, and the disk-full runbook recommends the change. They now
  search the entries after the snapshot for it. A proof of the current parameters would be cheaper, but needs a new
  path on replicas and in mirrors.
- A flipped bit in `secrets` meant replacing the member, even if it happened while the intact keys were in memory. The scrub
  now rewrites the file. At start, trying each bit against the SHA-256 corrects one flip without a change of format.
- Evidence files were never verified after they were written. Some of their bytes do not affect the proof: my first test flipped one
  of those, and start-up rightly kept the file.
- The write-ahead log is still verified only at start. Damage there costs one key rotation, and compaction rewrites the file every 32 MiB.
- Lowering the retention, pruning and raising it again left every member with `lacks_log` for up to the longer retention: the oldest
  snapshot was too young by both the current value and its own. Recording each past retention would need new state. A replica prunes only
  what it or a correct peer found expired, so a snapshot in the first stored bundle now counts as a replay start at any age.
- Pruning ran only after a snapshot was saved, so a shorter retention freed nothing on a disk with no room for one. It now also runs before.

## The repair of each file

| File | Found by | Repair |
|---|---|---|
| `log/hashes-L`, `log/entries/S` | Read, scrub | The tile is fetched from peers. |
| `log/checkpoint`, `log/journal-N` | Start | Each scrub pass rewrites them from memory. At start the log is cut to a valid prefix, and the replica catches up as a [learner](../docs/protocol.md#lost-data). |
| `snapshots/SIZE-AGE` | Read, scrub | See [below](#snapshots). |
| `wal` | Start | The replica continues as a learner until its key has rotated. |
| `data-mark`, in the key directory | Start | Start corrects one flipped bit, and it is rewritten every 10 s. It lets a replica recognize [a late volume](../docs/runbooks/lost-data.md#a-volume-that-is-mounted-late). Without it a learner stays one. |
| `log-size`, `peak-log-size` and `wal-size`, in the key directory | Start | Start corrects one flipped bit, or omits that check. The next append rewrites them. A learner without the first two signs only a recovery with a loss. |
| `record`, in the key directory | Start, scrub | It holds the [control record and the promise](recovery-as-a-link.md#what-a-member-remembers), and is rewritten from memory. Start corrects one flipped bit. With more damage it takes the control record from the log, and the member counts as faulty in a recovery. |
| `chain`, in the key directory | Start, scrub | It is rewritten from memory or from the data directory. It links an earlier mirror to the current keys. |
| `recoveries`, in either directory | Start | It is ignored. It holds the records of recoveries before state version 4, and is never written. Without it, the member accepts a mirror of a branch that those have dropped. |
| `suspect-key`, in the key directory | Start, scrub | If it is unreadable at start, the replica rotates its signing key. It is rewritten from memory. |
| `chain` | Start, scrub | It is rewritten from memory. Start keeps the links before the damage, and takes the others from the key directory, or from peers before the replica votes. |
| `served-head` | Start | It is ignored, and the next read of `/checkpoint` rewrites it. It keeps that checkpoint from shrinking after a restart. If a full disk refuses the write, the last stored checkpoint is served. |
| `publication` | Start | It is ignored, and rewritten once a quorum has signed the CRLs again. It holds the CRLs and the roots for stale reads after a restart. |
| `dropped-branch` | Never | Only its presence counts. It marks a log that has contradicted a committed head, which the log listener then withholds. |
| `heads`, `genesis-hash` | Start; scrub for `genesis-hash` | They are rewritten from memory and from the configuration. |
| `evidence/MEMBER.KIND` | Start, scrub | It is rewritten from memory, or at start fetched from a peer that holds the same kind of proof against that member. It stays listed meanwhile. |
| `secrets`, in the key directory | Start, scrub | It is rewritten from memory. No peer has a copy, so start corrects one flipped bit from the checksum. With more damage, the admins must [replace the member](../docs/runbooks/replace-member.md). |

The tile scrub verifies 64 tiles a second, which is 120 million entries in about 4 hours. The
snapshot scrub reads 1 MiB/s, and ends each pass with the small files. Both pause for 10 s between passes.

### Snapshots

A replica saves a snapshot after about 100,000 entries, or after one entry per 32 leaves of its tries if that is more. A backlog of requests
postpones it to 800,000. It keeps its newest snapshot and the first of each period, which is an eighth of the
retention. Once entries are pruned, the oldest is the **replay start**, which `/snapshot` serves.

| Missing snapshot | Replacement |
|---|---|
| Damaged, of the current period | A new snapshot of the state in memory |
| Damaged, of an earlier period | A peer's snapshot of the same period |
| The replay start: damaged, deleted, or never stored because the replica joined a pruned log | A peer's oldest snapshot, until one precedes every retained entry |
| One to prune behind, after the replica has missed periods | A peer's expired snapshot that is newer than its own |

A peer's snapshot is verified chunk by chunk against a quorum-signed head that is in the replica's
own log. Peers save snapshots at different sizes. If the fetched one is before the first stored entry,
the entries in between are fetched first, and `/first-index` decreases. If it is later, pruning moves up
to it only once it is older than the retention. The damaged file stays until it is replaced, so
a crash only restarts the repair. Peers are asked in turn, with a pause after each round that doubles from
1 s to 1 minute.

With seven replicas on 3 busy cores and 15 certificates a second, three repairs of a 26 MB replay start
took 2.3–3.8 s from detection and 1.5–3.1 s of processor time. Over 15 s the p99 of issuance was 42–51 ms, against
33–36 ms without a repair.

If the newest snapshot is damaged at start, replay begins at an older one or the genesis, or the
replica fetches the current state from peers.
