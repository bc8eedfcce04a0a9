# A delayed acknowledgement activated a membership without a quorum

An independent tester of the self-hosting loop found it. The last acknowledgement of a replacement was held in the network for 25 s.
Meanwhile both new members were destroyed and an old one failed. It then committed, the cluster halted with six of seven old members
running, and only five disks held shares of the CA key.

## Cause

The sender checked the pending membership when it signed the request, which then stayed valid for 5 minutes. Every member erased
its old shares as soon as the activating batch committed.

## Fix

- The acknowledgement of a membership change is valid for 5 s of log age. That is the sender's choice, so it protects state versions 1 and 2 too.
- [Rounds](loop-activates-without-new-members.md) bound the age of the other acknowledgements.
- Members, the removed ones included, keep the old shares until they know a head of the new epoch. Three failures within the last seconds can
  still halt the new membership, but the CA key then has its seven old shares. No command uses them; a recovery from them was not tried.

## Cost

In an idle cluster the latest head can be 10 s old, so a late member's first acknowledgement may expire. It sends another 100 ms later.
Old shares live for one more batch.

## Tests

`sim.TestDelayedAcknowledgementActivatesNoMembership` at each state version, and `sim.TestOldSharesAreKeptUntilTheNewMembershipSignsAHead`.
The first attempt at a test dropped only `Forward` messages, and never held the acknowledgement back: a request also travels in `Bundle` and `Watch`.
