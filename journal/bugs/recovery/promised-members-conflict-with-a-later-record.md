# A promise of other members can conflict with a later control record

Open. It costs availability only. `model/check.sh` shows it as `known-deadlock`, in 11 steps; it has not been reproduced in the simulator.

## Execution

1. A member executes a key rotation or a change of the members, whose link never forms. A recovery plan with that control record gets some signatures.
2. The link of an earlier plan, which lacks the change, was withheld and now arrives. Its generation starts.
3. The admins sign a third plan, on top of that link, with the record of step 1. Further members sign it, and so insist on those members.
4. Meanwhile another member executes a batch of the new generation that changes the control record.

The signers of step 3 refuse a plan with the record of step 4, and its executors refuse one with the record of step 1. If neither side and the
undecided members are a quorum, no recovery completes. With seven correct members that needs three on each side; with two silent liars, one.

## Cause

Two records of one branch are always ordered. A member that has signed for other members carries its record to another branch, where that no longer holds.
[Two cheaper rules](../../recovery-model.md) removed the executions with two plans. This one needs three.

## Workaround

Give `--control-from` a member of the larger side, and `--abandon` the other side, if that has at most two members.

## Fix

Do not carry the record. A promise keeps only the memberships that the member has signed for, a plan lists those, and its link needs a quorum of each. Keys are then erased
only under a head of the chain's generation. The model of commit "Model the recovery link exhaustively" has these rules. It held in 8,684,854 states with three generations, and in 21,173,592 with
three plans and a change of the members after a recovery. It changes the link's format, every verifier and the time of each key's erasure.
