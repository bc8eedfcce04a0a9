# Revocations after a signed loss

**Problem.** A recovery from an old mirror returned to a state in which a revoked host was enrolled and a revoked certificate valid.
The admins had to remember and repeat each revocation, and the revoked host could renew until they did.

| Option | Result |
|---|---|
| Members store the signed requests, and the plan has those that three report | Unsafe as a rule for the planner alone: two liars and two lagging members hide a confirmed entry from it. A signed request also proves too little and too much. Its operator may exist only in the lost entries, and a liar can add one that was refused. |
| Members submit their stored requests after the recovery | No bound on their number. But the cluster serves the wrong state until a quorum has reported, which is why [the tallies](recovery-as-a-link.md) were deleted. |
| **The state keeps the latest operations, and the control record has them** | Chosen. That record is already stored before each cosignature, protected against a rollback, and adopted in the first batch. A member that has joined by a snapshot has the list too. |

**What is recorded.** Every operation that may end an authority: the five revocations, `DeleteGroup`, and `SetGroup` and `SetOperator` for an
existing name. Telling a narrower grant from a wider one needs a rule for each field, and repeating a wider one is right too while the list has all lost entries. Creations
are not recorded, since they would evict revocations.

**What a recovery repeats.** Each element whose index is not in the kept tree, with the admins' scope, on the kept state.

| The lost entries also had | The recovery |
|---|---|
| The enrolment of the revoked host | stores a tombstone, which bars every earlier token for that name. It revokes each token of the host that was unusable after the revocation, since the loss returns its uses. |
| The lease of the revoked instance | stores a blocked tombstone for the recorded host. |
| The creation of the group or operator | does nothing. |
| Operations that the list lacks, since they were evicted or precede the raise | repeats no `SetGroup`, which [could reach hosts that never had its grant](bugs/recovery/repeated-grant-reaches-a-deleted-group.md). |
| Indexes beyond the padding, after a loss of unknown size | lowers them, or a later recovery would repeat them on a host that has since enrolled again. |

The auditor indexes each repeated operation at the recovery entry, so `log search` and `host report` show it.

**Pages.** The list has 16 KiB, since the plan must fit in one entry of 64 KiB. The revocation of a host with a name of 10 characters takes
24 bytes, or 32 with a token, so [a loss undid all but the latest 500](bugs/recovery/loss-undoes-the-oldest-revocations.md). The list now moves its oldest elements to a hash chain of pages.

| Option | Result |
|---|---|
| Members submit the pages as requests after the recovery | No change of the planner. But lookups would return revoked hosts meanwhile, and without a page the cluster could neither continue nor have told the admins. |
| End every enrolment if the list is incomplete | Safe, and any operator could make a recovery cost the whole fleet. |
| Pages only in the key directories | A member that joins by a snapshot would lack them. |
| **Pages in the state and the key directories, which the first batch of the recovery logs** | Chosen. |

A member stores the pages of a record before that record, so the signers of a link include a correct member that has them. The record authenticates them by hash.
The planner fetches them, and states in the plan how far back they reach. A member signs only once it holds them all, and the planner supplies those that it lacks.
One that has not signed and lacks a page does not pad its log. The planner [goes on supplying it](bugs/recovery/members-without-pages-stall-a-signed-recovery.md) until the first head, with which it can catch up. A plan with a control source has no pages, since the admins see only the record's own list.

**Limit.** The state keeps 384 pages, which one batch can hold. That is about 98,000 hosts, and more entries than a loss can have without a new root. Without a limit, an operator
could fill every key directory. The request names whatever precedes the oldest page as lost: `state.TestRequestNamesTheRevocationsBeforeTheOldestPageAsLost`.
An operator can still cause that, with 384 changes of a group that each exceed 8 KiB.
The revocations by moves are not recorded, since the recovery returns the instance to the host that had it.

A repeated `SetGroup` that widens a grant also reaches a host key whose rotation the loss has undone, until the host repeats that. Repeating only the narrower part would not end this,
since the operators would then repeat the rest, and it would cut hosts off from their services meanwhile. A key that has leaked needs `host revoke`, which is repeated.

**Cost.** The pages take up to 3 MiB of the state and of each key directory, or 13 MiB with the longest grants. Each batch with such an operation rewrites the record in every key directory, with one fsync, and 16 KiB of the state. A recovery link
grows by up to 16 KiB, and leaves that much less for extra roots. Each such batch also waits for the [confirmation](proving-the-control-record.md#confirmed-records) of its record.
