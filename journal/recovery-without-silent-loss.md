# A recovery that loses nothing silently

## Problem

[Voting after a recovery](voting-after-a-recovery.md) ends with a limit: a batch can still be dropped. Trials on
real processes showed that this was the normal case, not a corner. All seven were killed under load, and three data
directories emptied.

| Trial | Result | Cause |
|---|---|---|
| `septet recover` with the newest receipt | Refused in 20 of 30, although all four survivors held its entries | Heads are saved once a second. The request named a tree, and nobody had its cosignatures. |
| No receipt, two holders paused for 3 s | The log forked | Three learners and two lagging survivors are a quorum for a view change. |
| Those two down | 290 committed entries dropped, exit code 0 | The command only counted unreachable members. |
| Afterwards | Agents answered SERVFAIL until restarted | A resolver accepts only heads that extend its own, and could not tell a recovery from a fork. |

## Keeping what survivors hold

| Option | Result |
|---|---|
| Name the largest tree that a survivor has executed | Not built. An uncommitted tree is one member's word, and a liar could supply any entries. |
| Let the command wait until all survivors answer | Necessary, but they can pause a moment later. |
| A NewView with all seven view changes | Not built. It changes the message, and needs every learner too. |
| A NewView with the view change of every survivor that the admins name | **Chosen.** Survivors are fewer than a quorum, so it fits in the five. Prepared certificates prove themselves. |

My first thought was to apply the rule to the first view only. That view may end before the batch is prepared again, and
the next could drop it. So it holds for the whole epoch, which the first learner's rotation ends. The price is that one
survivor can block the recovery. A later recovery that abandons it takes over, and status names whom the cluster waits for.

The command gives the receipts' heads to the members before it writes the request. A member takes a head only if it has
executed that tree. Any other head would become a catch-up target that nobody can serve, and block every recovery.

## Proving a loss to clients

A client knows the members from the epoch chain, but only the genesis admins.

| Option | Result |
|---|---|
| Put the recovery in the seal or the membership | It could not be withheld, but released agents could not parse the chain. |
| A state proof of the admins under the recovered head | Retired admin keys and an old head could rewind any client. |
| Members endorse the recovery when they accept it | Both branches continue one epoch under the same keys. A liar could pair the record with the dropped branch's boundary. |
| Tell the branches apart by time | Safety would rest on wall clocks. |
| Members endorse the recovery, its admins and the boundary that follows it | **Chosen.** They sign just before a rotation erases the old key. |

To drop epochs, a client needs f+1 endorsing keys that are still current in its own chain. Those exist, because a key that
was rotated on the dropped branch is erased, and five others were needed to resume.

A client proves no inclusion for what it holds. It replaces everything from the recovered epoch after the recovered size. That
needlessly renews the few certificates between the recovery and the first rotation, and needs no call that a liar could spoil.
Since a replica can withhold a record, a client asks each replica that it uses once per epoch, and after a refusal.

## State that outlives the dropped branch

A later reading found three halts, each reproduced in the simulator.

| Halt | Cause | Rule now |
|---|---|---|
| A recovery 10 ms after a resharing was refused for erased shares | The check used the saved head, which is up to a second old. Saving it before the erasure would not help, since the erasing member is the one that loses its data. | The check uses the latest sharing that a named survivor has executed. |
| The abandoned members could not be replaced | Key directories held seeds of dropped ceremonies, and their members waited for the log to reach those. | A member whose own renewal has committed knows that its state is current, and discards seeds that are ahead of it. |
| One dropped head stopped an empty replica, also after the recovery | It verifies until the replica has the next link, and the contradiction was taken for its own. | A head that was only a catch-up target is discarded. |

Clients had two faults as well:

- `GetRecoveries` waited for the replica's authentication, which waited for it. A connection to a replica with a new key stalled
  for 5 s, and 1 of 5,236 lookups was refused while all keys rotated. The reply verifies itself, so the call no longer waits.
- A dropped head that is smaller than the recovery's boundary still verifies. One replica could give it to a resolver in a sync
  without a nonce, and no later head extended it. Checking only a resolver's first head was not enough, since a dropped head
  extends a kept one. Of an epoch that has ended, a resolver now adopts only the boundary.

A second reading reproduced five more.

| Fault | Rule now | Options that lost |
|---|---|---|
| Five members lost their WALs and kept logs of different lengths. No view change carried the longer logs' batches over, and the replicas split 3 to 4. | In the recovered epoch, a leader proposes its executed, uncommitted batches again, rebuilt from their entries, and a member prepares no other batch in a slot that it has executed. Backups therefore accept a past time and another proposer in that epoch. | Truncating to the saved head loses up to a second of issued entries. Fetching the longest log lets a liar give each member another. Neither was built. |
| A restored log ended one acknowledgement short of a ceremony that the dropped branch had superseded. It activated, six members had overwritten its shares, and they erased the old ones: the CA key was lost. | A member keeps its last eight superseded sets of shares until a sharing that is as new activates. | Refusing the recovery gives up a cluster whose key is intact. Requesting a new ceremony is a race against the acknowledgement. |
| A lying survivor got a recovery to before a resharing accepted. The members rotated their signing keys, after which the later log could not be restored either. | A member does not rotate in a log whose shares it has erased. | Requiring f+1 survivors' claims refuses a recovery in which only two hold the batch. |
| Dropped links stopped an empty replica. | It replaces the links, unless its log goes beyond the recovered tree. | |
| An empty replica that reached only an abandoned member fetched its dropped entries. | A learner too fetches only after it has heard from a quorum. | |

## Past times in the recovered epoch

Accepting any past time was thought to let a leader only stop the log's time. But the state takes a large step back for a clock
correction, so alternating old and current times added 10 min 20 s of log age in 64 slots, in a unit test of one backup.

| Option | Result |
|---|---|
| Accept a past time only for a batch that the backup has executed | Not built. Three holders are no quorum, and they prepare nothing else, so the cluster would halt. |
| Remember the latest time that the backup has voted for | Not built. It must survive restarts, and exclude proposals that a view change has dropped. |
| Accept a past time only in the slot after the backup's log, and not before that log's time | Chosen. It needs no new state. Backups that lack the old batches decide them one at a time. |

## A head whose entries are lost

A survivor may know a head whose five holders have all failed. In the simulator the learners were still catching up after 30 s,
and refused every recovery. If that head ended an epoch, they fetched no entry at all.

| Option | Result |
|---|---|
| Restart all members at once | The first remedy. It discards a head in memory, but not one in a WAL or in the epoch chain. |
| Forget a head after a timeout | Not built. A partition would lose committed entries without the admins' signatures. |
| Discard the heads that the recovery gives up | Chosen. Status reports the awaited head, so `septet recover` demands `--accept-loss` and signs its size. |

Until the epoch ends, a member ignores a head that its log lacks and that is dated before the recovery. A survivor with
such a checkpoint has pruned its votes for the slots that are decided again, so it resets its WAL and abstains like a learner.

## A liar that holds the dropped branch

A learner needs the log to know the admins. At first, a catch-up whose goal no peer announced lowered that goal to a peer's head.
That trusted announcements, and the other rules trusted any head that verifies. Each fault below has a test that failed.

| Fault | Rule now | Options that lost, none of them built |
|---|---|---|
| A liar announced the lost size and withheld the entries. The learners fetched nothing, and status showed no awaited head. | A goal that at most f peers announce after a second is unconfirmed. Each peer is then also asked for the entries toward its own head. | Only raising the threshold to f+1: a liar could lower the one goal to a tiny head, for one batch a second. |
| A head above the signed size, sent before or after the submission, blocked the recovery. A liar has one for each dropped batch. | A member that has accepted a recovery waits for no earlier-dated head. One that it knew before needs a signed loss of any size, or an abandoned member. | Another recovery for each head. |
| A survivor committed an executed batch after the plan was made, and the learners refused its checkpoint. | Members fetch toward the own head of any member that is not abandoned, and nothing waits for it. | Making it the target lets a lying survivor stall again. Agreeing on such heads needs a reliable broadcast. |
| A dropped head below the boundary verifies forever. As the goal of a lagging replica, it made every correct reply fail its proof. | A goal of an ended epoch becomes that epoch's boundary. | |
| A dropped head could stop a replica of the recovered branch as the proof of a contradiction, or become its published checkpoint. | The first needs a head that no recovery may have dropped, and the second one that is in the log. | |
| A liar told `septet recover` that it held the lost head, which became the recovery's tree. | The command waits until more than f members hold the largest head, and otherwise names its claimants. | Taking the third largest head gives up a slow catch-up's entries. |
| Emptied learners refused a recovery just after a resharing that only other learners' logs held. | The check for erased shares counts every member that is not abandoned. | |
| A survivor that claimed to vote and withheld its view change blocked the recovery, while status said "serving". | Each leader whose view did not start names the survivors that it lacked. | A timeout would drop a slow survivor's entries without the admins' signatures. |

A third reading found that the catch-up itself damaged logs before any recovery was signed.

| Fault | Rule now | Options that lost |
|---|---|---|
| A liar sent 799 of a lost head's 801 entries. All five participants, survivors too, had over 256 uncommitted batches, and the learners could commit no kept head. | Toward a head that at most f peers announce, a replica replays fewer than 256 slots. Otherwise a learner takes a snapshot, which is atomic. | Truncating the log must also undo cosignatures. Buffering the entries takes up to 500,000 per peer in memory. |
| A liar sent a lost head's snapshot and no tiles. It replaced the survivors' right edge, and so erased their last entries. | A member that has its data skips entries only with more than f sources that are not learners, and otherwise replays. The command waits for the survivors. | Counting a learner after its backfill was tried: without a quorum, it went on reporting `lacks_log`. |
| After the recovery, a learner that reached only a liar fetched the snapshot of a dropped head. | A snapshot is at least as large as the last recovery's boundary. | |

## Limits

- A faulty survivor blocks the recovery until the admins abandon it.
- Dropped batches and snapshots from a liar still halted a recovery. [A truncation](truncation-at-a-recovery.md) now undoes them, and replaces the limit of 256 slots.
- A survivor that lags by more than the retention cannot catch up from only f holders. It must be abandoned or emptied.
- A batch that no WAL holds [stalls the recovery](bugs/consensus/leader-replaces-executed-batch.md) if a faulty member or a survivor's certificates contradict it.
  Only the last 256 uncommitted batches of a log can be proposed again.
- Until the first rotation ends the recovered epoch, a faulty leader can keep the log's time from advancing [for a minute](bugs/recovery/recovery-stopped-log-time.md), or count the outage
  as log age, by two heartbeat intervals per executed slot until it is replaced.
- A batch that corrected the clock backwards, and that only logs hold, can be proposed again only if a quorum holds it.
- A recovery without terms, from the first release's command, reaches no survivor, so its view changes still reserve slots.
- A lost certificate stays valid until it expires. It cannot be revoked, and its serial number is used again.
- A recovery cannot go back before a share refresh, because the earlier shares are erased. The members refuse it.
- Offline, two heads of the two branches still verify as a fork: see [evidence files](evidence-format.md).

## A recovery that is planned while a survivor starts

Chaos seed 7101 planned a recovery 50 ms after its survivors had heard from a quorum. They still reported their stored head of 1,502 entries, and
adopted the checkpoint of 1,562 in their write-ahead logs only when they began to vote. The recovery gave up that head, so the learners refused
every view change. A replica now commits that checkpoint at its start, if it has executed it. Having `septet recover` wait for the survivors'
phase would have left the same gap to any other caller.
