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
