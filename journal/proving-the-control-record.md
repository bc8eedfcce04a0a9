# Proving the control record of a recovery

**Problem.** A member signed any plan whose control record claimed to be as late as its own. Whoever wrote the request could
[add a root](bugs/recovery/request-hides-extra-root.md), or return to an earlier record by claiming a larger size.

**Rules.** A member signs a record other than its own only if both hold.

1. The claimed size is beyond its own log. A lossless plan never passes, since each signer of the ended epoch holds the kept tree. This needs no new
   message, so it also applies under state version 4, at each member that runs this release.
2. From state version 5 on, more than f members have signed that record at that size or a later one, in this generation. One of them is correct, and stores only
   what it has executed. The size is signed, or an old report would prove an old record at any size. The version of either record enables the rule, so a plan cannot lower it.

An auditor checks the first rule against its replay. For a loss it cannot: the entries are gone, and the link's quorum is its proof that three correct members have checked.
The state machine does not refuse such a plan, since a signed link must never stop a replica.

**Why `--control-from` remains.** Five members take part, and one reports a record that the other four lack.

| Execution | The reporter | The other four | The two absent members |
|---|---|---|---|
| The change was confirmed | is correct | are two liars that deny it, and two correct members that lag | have executed it |
| It never existed | lies | are correct | are correct |

The correct members have the same inputs in both. A head would tell them apart, but a client can hold one that no participant has. To take the record is wrong in the second, and to
drop it undoes a confirmed change in the first. So a recovery either waits for a further member, or somebody with other knowledge decides. The admins' signed request
is no proof either: it shows that they wanted the change, not that the log took it, and members and ceremonies change the record without one.

That argument holds while a member cosigns without a proof of its record. From state version 5 on it does not: see [below](#confirmed-records).
It still holds where a member has no valid proof.

The plan then names that member, `request show` prints `TRUST`, members require its report, and auditors warn. A forged record then needs
a lying member and the admins' signatures on that line.

**State version 4.** Replicas of 717bba9d neither sign nor parse a report, so a plan with a loss can still claim a later record. Signers refuse one that [would add a CA](bugs/recovery/record-of-version-4-adds-a-ca.md).

**Cost.** One signature in each status, and up to 1.2 KB in the request file.

## Confirmed records

**Problem.** Since revocations are in the record, [one that was in flight](bugs/recovery/uncommitted-control-change-blocks-recovery.md) at an outage could need `--control-from`.

| Option | Result |
|---|---|
| Prove the change by its commit certificate | That signs the payload, and the record also depends on the batches before it, which may be lost. |
| Take a record on one member's word if only its revocations differ | A liar could add a `SetGroup` or revoke a fleet. |
| Store only the confirmed record | One fsync fewer. But every rule on the executed record would change, and a damaged file would no longer fall back to the stricter one. |
| **Store both, and sign nothing for a record before it is confirmed** | Chosen. |

**Rules.** A member that executes a batch with a new record sends its peers a `ControlReport`, and repeats that at each poll until the batch commits. It *confirms* the record by
storing it with the reports of more than f members, its own included, or once it knows that the record is committed. Until then it neither cosigns that batch or a later one, nor releases a share for them.
The first record of a generation or of state version 5 is confirmed without reports, and so is one that a start finds missing from the key directory.

A member's *floor* for a plan is the later of its confirmed record and the record of the plan's kept tree. It checks a plan whose record precedes its executed one against the floor, by the same rules.
It has no floor if it lacks the state of the kept tree, or if a link shows a later record. The status has the floor and its reports, and the planner pools those.

**Safety.**

1. A committed head has a quorum of cosigners, each of which had stored that head's record, or a later one, as confirmed. The signers of a link include a correct one of them. Its floor is at least
   as late, and it signs only that record or one that more than f members place at a larger size. So no link undoes a committed change.
2. A member that joins later stores a committed record as confirmed before it cosigns, so the argument carries over a change of the members.
3. A certificate needs five shares, so three correct members have confirmed the record under which it was made, as they had stored it before. Without that rule, a recovery could drop a longer lifetime and end the certificate's revocation early.
4. The first head of a recovery commits the kept tree, and each correct signer's floor has that tree's record. So no kept change is undone.
5. A report says that a record was in force at a size, which is true of any executed batch, and `PrepareRecovery` gives one to anybody. Sending them gives a liar nothing new.

**Liveness.** Five correct members execute each decided batch, and each needs two other reports. A member that has restarted knows only that its record is in force at the end of its log, so a repeated report names the sender's whole log.
In a recovery, the latest floor of the correct participants is either the kept record, which all of them report, or has a correct cosigner among them that holds its proof.

**What remains.** `--control-from` is still needed if a committed change is held by at most two participants, and their proofs fail: the key directory's record was lost, or the change has rotated the key of a reporter.
Five correct participants include three cosigners, so the second case needs liars.

**Cost.** A batch that changes the record waits for the reports of the two nearest peers and for a second fsync of the key directory, and so do the batches behind it. Other batches send and store nothing more.
The file holds two records.
