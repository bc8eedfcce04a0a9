# Telling a loss from a fork

## Problem

After a loss, correct members have cosigned two branches. An auditor that cannot see the recovery names them as culprits. Records beside the chain
could always be [withheld](bugs/audit/missing-recovery-record-accuses-members.md), and nothing signed gave their number.

A recovery is now a link, without which no later head verifies. That settles the common case, and left three others.

## Which head can a recovery explain?

Members keep their keys through a recovery, and a cosignature covers only a tree and a time. Whoever writes a file can therefore claim any epoch for it.
The chain's own test, by epoch and size, would let a liar pair a correct member's old cosignature with a later epoch.

| Test | Result |
|---|---|
| The claimed epoch | Forgeable, as above |
| The time | Needs correct clocks. Dates caused several bugs of the old recovery |
| The size is within the plan's range | Right for committed heads. A member that did not sign the plan may have executed further, and with two liars makes four cosigners |
| **The seal's generation if its inclusion is proven; else the size for a committed head; else whether a cosigner's key outlived the recovery** | No assumption on clocks or on the file's author |

The price is that a false cosignature without its seal is unprovable between a recovery and that member's next key rotation, a week by default.
A correct member may have signed the same bytes with the same key on the dropped branch, so no test of that file can do better. To require a rotation after each recovery
would not help: a liar does not comply, and its key stays. Only [fresh keys in the link](recovery-as-a-link.md) would, and those lost for other reasons.

## Who were the admins?

A link verifies under the admins of its own control record, since the lost entries may have replaced them. Five colluders can therefore forge a link with
admins of their own, and the log looks the same. A warning would let an audit pass after a takeover. Reporting misbehaviour would accuse a legitimate
recovery. Requiring the former admins' signatures would forbid destroying a retired key. The auditor stops at that entry as incomplete, and prints the keys.
The operator knows who the admins were, and passes `--accept-recovery`, as for a gap.

## Recoveries from before state version 4

Only a correct member's answer shows that no record exists, so a contradiction needs three answers. Requiring those for every log lost: five colluders would
simply not answer, and no fork could be proven from mirrors. Two proven seals of version 4 exclude an old recovery, and so does a genesis of version 4.

If most members' size records are damaged too, the plan's range may be too short. A checkpoint from after that recovery can then contradict a longer mirror of the dropped branch.
A head without a seal therefore [proves nothing](bugs/recovery/loss-of-unknown-size-reuses-indexes.md) until a quorum attests the generation.

## What was deleted

The auditor tracked the last resharing or retirement that a restore could not cross, and warned about mirrors from before it: five warnings in 92 lines.
The key directories now supply all of that. It warns only when a restore would have to replace the root.

## The rules as built

A recovery is a link of the epoch chain, so every source of the recovered log has it. The auditor checks that the log continues its kept tree, with
exactly the padding of its plan. A lossless recovery needs nothing from you.

| Situation | Result |
|---|---|
| A source, a `--head` file or the previous audit has a committed head that a recovery has dropped | `loss` and exit code 6, without evidence: correct members have cosigned both branches. Every later pass repeats it from `loss.json`. Keep the directory, and audit in a new one |
| The auditor replays a [loss](../docs/runbooks/recovery.md#accepting-a-loss), and has no dropped head | A warning with the range and the admins |
| The admins of the kept tree have not signed a recovery | Exit code 4 at that entry, and `admins_verified: false` in a `loss`. Either the lost entries replaced the admins, or five members have forged the link. If the printed keys were the admins, pass `--accept-recovery` once |
| A head without a quorum's signatures, beyond a kept tree | It proves nothing without its seal, until its cosigners have rotated their keys |

No command reads from a source whose head a recovery has dropped, if another source has that link.

A recovery from before state version 4 is a record beside the chain, which a source can withhold. If the genesis has an earlier version, a
contradiction that no record explains is therefore proof only once three members have listed their records, or if both heads have seals of version 4.
Until then the pass is incomplete, and later passes compare those heads again.

A receipt has a seal, and a checkpoint does not. A checkpoint that contradicts the log may follow a recovery that the sources lack, so it is proof only once a quorum of members
attests in the sources' generation. With `--skip-members` the pass is incomplete.

An evidence file with two such seals needs no further check. For other heads, `evidence verify` asks the members and each `--log` for recoveries that the file lacks:

| Answer | Exit code |
|---|---|
| A recovery by the genesis admins explains the heads | 1 |
| A recovery by other keys, which it prints, explains them | 4 |
| No recovery does. With `--skip-members`, or if fewer than three members answer, the output says that one is not excluded. | 0 |

### Pruned logs

A new auditor starts from the oldest snapshot that a source offers, and the state before that rests on a quorum's
signatures. The snapshot must be in the log, and older than both the retention in force and that of the genesis.
If the retention was raised before the pruned entries had expired, each pass exits with 4 until they are older than the raised one.
The recoveries before that snapshot rest on the same signatures.
Five colluders can thus falsify such a recovery, or the age of entries that no auditor saw, so keep one auditor running.

Any other gap stops the replay, and every pass exits with 4: entries were pruned while a resumed auditor was away,
or the retention is now shorter than in the genesis. Add a mirror that has the entries as `--log`. If there is none,
check that the pruning was intended, and pass the `--accept-gap INDEX` that the error names.
