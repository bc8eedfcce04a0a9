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

That argument holds while a member cosigns without a proof of its record. If it first had to store the reports of more than f members, the reporter of the first
execution could show them, and a record without them could be dropped. That would add a round trip to every batch that changes the record, which includes each
revocation. It was not built.

The plan therefore names that member, `request show` prints `TRUST`, members require its report, and auditors warn. A forged record then needs
a lying member and the admins' signatures on that line.

**State version 4.** Replicas of 717bba9d neither sign nor parse a report, so a plan with a loss can still claim a later record. That record cannot add an extra root.

**Cost.** One signature in each status, and up to 1.2 KB in the request file.
