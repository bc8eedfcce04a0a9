# A replica on a full disk

**Problem.** The manual promises reads from a replica whose disk is full, and pruning as a remedy. Three testers' scripts showed that it served nothing after
some restarts, refused reads that need no quorum, and never pruned. Each write of a start had its own tolerance for a full disk, and each fix had missed the next write.

## Starting

| Option | Result |
|---|---|
| Tolerate the failure of one more write | Not built. A start can also mark a learner, replace the WAL, truncate the log for a recovery, rotate a key and create directories, and later steps read what earlier ones wrote. |
| Defer every write until the first vote | Not built. It needs a second implementation of those steps, on data in memory. |
| **Run the same start on an overlay** | Chosen. If a start fails for lack of space, the next one gets both directories behind `disk.NewOverlay`, which keeps changes in memory. |

Such a node fails at the end of `Start`, before it has heard a peer, so it signs nothing for what is not durable. It serves what an ordinary start would have served. The
directories stay as after a crash in the failed start, from which the next ordinary start continues. A start on a full disk can take twice as long, since it may replay the log twice.

## Serving

To clients, a read-only replica is one without a quorum. It answers every call that needs no write, signature or peer, so the name server, the CRL cache and the dial grants
keep their timers. It refuses a sync with a nonce at once, so that the resolver moves on. It calls no unknown key unauthorized, since its state may be old, and it delays its CRL for 2 s
so that a healthy replica answers first.

It hears no peer, so it learns of an admin recovery by the survey [below](#pruning). It then starts again on an overlay with that chain, and does in memory what any replica does
with the link. Nothing of that is durable, and a start with space gets the link from its peers.

## Pruning

| Option | Result |
|---|---|
| Release a reserve file, catch up and prune | Not built. The catch-up may exceed any reserve, and another program may take the space first. |
| Follow the peers' announcements | Not built. The replica cannot store links, so it loses each peer at that peer's daily key rotation. |
| A quorum-signed head that proves the expiry | Not built. A head has the log age, but not the retention, which may have changed in entries that the replica lacks. |
| **Ask the members as a client does** | Chosen. Every 5 s it follows the epoch chain in memory, and reads `first_index` from the status of each member that proves its current key. |

It prunes up to the newest own snapshot within the (f+1)th largest index. A correct member has pruned that far, by both log age and its own clock, so f liars cannot make
the replica remove an entry early. `AbandonBundles` relies on the same evidence. The index is bounded by the kept size of each recovery that the replica has not applied, since its log may be the only
copy of the dropped entries. A member of 717bba9d reports no index, which counts as 0.

The node is closed meanwhile, since its log has failed and its directory may be an overlay. Old snapshots and segments are removed before the log's checkpoint is replaced, so this needs
no free space. After a crash between the two, or if another program takes the freed space, the segments count as missing until `AbandonBundles` or the retry drops them.

If fewer than a quorum can write, no shorter retention commits and the log does not age. Only an operator can then free space.

## A snapshot that does not fit

It took all free space until its write failed, so an append in that instant stopped a replica that had room for hours of entries. A long CRL could do the same.

| Option | Result |
|---|---|
| Leave a reserve, by `statfs` | Not built. It is another threshold, and `statfs` does not show a user's quota. |
| **The other write takes the space** | Chosen. `disk.Preemptor` empties the optional file, and repeats a `write`, `creat` or `rename` that has failed for lack of space. It covers the key directory too. |

Beside a file that filled a small volume again and again for 6 s, 148 of 1,410 synced appends failed on ext4, and 49,845 of 424,403 on tmpfs. With the `Preemptor`, none of 2,061 and 251,353 did.
Two attempts to show the race on a real replica did not hit it.

Repeating a failed `write` is safe, unlike repeating an `fsync`. On a file system that reports the lack only at `fsync`, such as NFS, the replica still becomes read-only, and restarts 2 s later.

## Inodes

The probe for free space created one file, and a replica needs several temporary ones at once. With one free inode it could restart and fail every 2 s. The probe now holds nine.
