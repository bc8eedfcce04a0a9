# A promise of other members could conflict with a later control record

Fixed. It cost availability only. The model found it in 11 steps, and `sim.TestPromiseOfOtherMembersAdmitsALaterControlRecord` reproduces it.

## Execution

1. A member executes a key rotation or a change of the members, whose link never forms. A recovery plan with that control record gets some signatures.
2. The link of an earlier plan, which lacks the change, was withheld and now arrives. Its generation starts.
3. The admins sign a third plan, on top of that link, with the record of step 1. Further members sign it, and so insist on those members.
4. Meanwhile other members execute a batch of the new generation that changes the control record, and lose it.

The signers of step 3 refused a plan with the record of step 4, and its executors refused one with the record of step 1. With three on each side, or one and two silent liars, no recovery completed.

## Cause

Two records of one branch are always ordered. A member that had signed for other members carried its record to another branch, where that no longer holds.
The carried record was also fragile: a restart replaced it by the executed one if the log was longer than the plan's control size, and the member then forgot those members.

## Fix

A promise keeps only the members of each plan, apart from the control record. A later plan lists them as `other_members`, and its link needs a quorum of them.
That plan may lack a key rotation of a link that it replaces, so a member keeps the replaced key until the generation has a head. [recovery-as-a-link.md](../../recovery-as-a-link.md#overlapping-plans-with-other-members) has the options.
