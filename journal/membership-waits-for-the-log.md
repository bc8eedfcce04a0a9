# A membership waits for the log

## Problem

A new member served from a snapshot and fetched the history in the background, and a removed member stopped
being a source at once. Four changes by the runbook, with no fault and each approved by `safe-to-stop`, left
no member with any of 2,000,000 entries. Status said "2 more may fail". The test that replaced all seven members
passed, because its log was short enough to replay.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A step in the runbook, or only a lower margin | The change activates by itself, and removes the sources before anybody stops a machine. |
| Removed members stay sources for a while | Their keys are retired for a reason, and their machines may be gone. |
| A new logged operation, "I hold the log" | It is a new state rule, so a cluster of state version 1 would stay exposed. |
| **A member of a pending membership withholds its ceremony steps until it holds the log** | Chosen. The ceremony already needs every recipient, so no rule changes. |

The rule covers remaining members too. Otherwise the last two holders could be removed while five wiped members backfill.

Holding the log means every hash, every entry from a replay start on, and that replay start, all durable. My first
definition was "no tile is missing". That is true up to a second before the fetched tiles are synced, and it is
true of a member that has entries but no snapshot from which they replay.

A cluster that has already lost entries could never change its members under this rule. So a member also proceeds
once a quorum reports lacking the log and no peer has supplied a tile for a minute. The margin stays negative.

## Where a backfill ends

It used to end when every peer had refused a bundle that was expired or below the replay start. That failed in three ways:

| Fault | Fix |
|---|---|
| One liar could serve pruned bundles back to the genesis. | Members announce their first index. Backfill ends at the (f+1)-th largest, which a correct member has pruned. |
| After a raise of the retention, a returning member waited for bundles that nobody had. | The same rule, which needs no age. The refusal counter and the age limit are gone. |
| A joiner has no snapshots between its replay start and the present, so each rejoin passed on an older start. | A replica whose start expired more than two periods ago fetches a later one, and prunes behind it. |

Log age is the leader's word within a bound, so pruning also requires that the snapshot's batch time is a retention
old by the replica's own clock. It verifies the file's checksum and head, and no longer restores the state.

## Result

The same four changes of seven processes with 2,000,000 entries took 18 s in one run. No member then lacked a tile.

## Speed of the backfill

After `septet-fleet storm --instances 800000 --hosts 2000` on `septet dev`, one replica was started with an empty data directory. It installed a
snapshot from six sources after 4.1 s, and had the 194 MB of the log at most 2 s later. That is one run on loopback, sampled each second.

## The rules as built

The first key generation and every resharing run through the log. Each recipient posts an encryption
key per dealer, five dealers post dealings, and each recipient stores its share and acknowledges, or
proves a dealer wrong. A sharing activates when **all** its members have acknowledged. Until then
the old one serves, and `septet status` names who is missing. A membership change activates together
with its sharing and supersedes a pending one, so a dead or withholding member can be replaced.
A member that lacks its shares, or its seed for the pending ceremony, requests a new resharing.

An acknowledgement for a membership change also says that its sender runs and holds the retained log, and is valid for 5 s. All members must
acknowledge within 5 s; after a slower round they all acknowledge again. For slow links, the validity doubles with each expiry and the
round's window with each repetition, up to 40 s. A member also waits for up to one window for a peer that it does not hear.
The old shares are erased only once the new membership has signed a head.

A replica **holds the retained log** if it durably stores every hash, a replay start or the genesis, and every entry after
that. Until then it adds nothing to the margin, `septet status` shows its progress, and a pending membership that includes it
does not activate. The exception is a log that is already lost: for a minute, every member has said that it lacks part of it, and none has
supplied a tile. If the admins sign the change with `--accept-log-loss`, a quorum's word suffices, and what only absent members hold is given up.

Missing tiles come from all members at once, hashes first and newest first. Entries that more than f members have pruned are skipped.
After an admin recovery, one member's pruning suffices for entries that no member stores, if a later snapshot and the log after it prove
that they expired under the retention then in force.
A source gives each peer 32 MiB/s, or 8 MiB/s while any client waits, and after a burst of 4 s a quarter of a core.

With seven processes on loopback on a busy 32-core machine, an empty replica fetched 2,000,000 entries (about 500 MB, from
`logbench graft`) within 3.0–4.5 s of its start, in three runs. With four threads per process and no clients, it sustained
about 100 MiB/s over 8,000,000 entries (1,300 MiB), in one run.
